#include "bank/folders/marker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/time.h"

namespace relaymesh::bank {
namespace {

/// Zero if its file system does not say.
int64_t born_ns(const std::filesystem::path& path) {
  struct statx facts {};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &facts);
  return (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime.tv_sec * (1s / 1ns) + facts.stx_btime.tv_nsec : 0;
}

bool is_dated_ahead(const FileStamp& stamp) { return stamp.written_ns > stamp.changed_ns; }

}  // namespace

Result<bool> Marker::follows(const std::filesystem::path& file, const FileStamp& stamp) {
  const std::filesystem::path path = file.string().append(kMarkerSuffix);
  RM_ASSIGN(const std::optional<FileStamp> found, look_at(path));
  const std::optional<Look> before = std::exchange(last_, std::nullopt);
  if (!found) return false;
  const FileStamp marker = *found;
  const auto judge = [&] {
    const int64_t written_ns = std::min(stamp.written_ns, stamp.changed_ns);
    const int64_t made_ns = born_ns(path);
    if (std::min(marker.changed_ns, std::max(made_ns, marker.written_ns)) < written_ns) return false;
    if (made_ns >= written_ns || marker.written_ns == marker.changed_ns) return true;
    if (!before) {
      // One that is older than its file was left by another.
      if (made_ns < born_ns(file)) return false;
      // A date ahead says nothing of a rewrite, but two such dates are those of copies from a fast clock.
      return made_ns == 0 || !is_dated_ahead(marker) || is_dated_ahead(stamp);
    }
    const bool is_same_file = before->file.has_same_writes(stamp);
    // A copy that keeps its original's date gets that last.
    if (stamp.written_ns < before->file.written_ns && marker == before->marker) return true;
    if (before->marker.has_same_writes(marker)) return before->followed && is_same_file;
    return is_same_file || marker.written_ns < marker.changed_ns;
  };
  return last_.emplace(Look{stamp, marker, judge()}).followed;
}

}  // namespace relaymesh::bank
