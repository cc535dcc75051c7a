#include "bank/folders/marker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/time.h"

namespace relaymesh::bank {

int64_t born_ns(const std::filesystem::path& path) {
  struct statx facts {};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &facts);
  return (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime.tv_sec * (1s / 1ns) + facts.stx_btime.tv_nsec : 0;
}

Result<bool> Marker::follows(const std::filesystem::path& file, const FileStamp& stamp) {
  const std::filesystem::path path = file.string().append(kMarkerSuffix);
  RM_ASSIGN(const std::optional<FileStamp> found, look_at(path));
  const auto judge = [&](const FileStamp& marker) {
    const int64_t written_ns = std::min(stamp.written_ns, stamp.changed_ns);
    const int64_t made_ns = born_ns(path);
    if (std::min(marker.changed_ns, std::max(made_ns, marker.written_ns)) < written_ns) return false;
    if (marker.written_ns == marker.changed_ns) return true;
    // A copy of the whole folder renews every birth, and keeps only the order of the dates.
    const bool is_copy = stamp.written_ns < born_ns(file) || stamp.written_ns > stamp.changed_ns;
    if (made_ns >= written_ns && (!is_copy || marker.written_ns >= stamp.written_ns)) return true;
    if (!last_) return false;
    const bool is_same_file = last_->file.has_same_writes(stamp);
    if (const std::optional<FileStamp>& before = last_->marker) {
      // A copy that keeps its original's date gets that last.
      if (stamp.written_ns < last_->file.written_ns && marker == *before) return true;
      if (before->has_same_writes(marker)) return last_->followed && is_same_file;
    } else if (made_ns < born_ns(file)) {
      // One that is older than its file was left by another.
      return false;
    }
    // It has come or been touched since the last look. If the file was written then too, a date ahead hides the order.
    return is_same_file || marker.written_ns < marker.changed_ns;
  };
  const bool followed = found && judge(*found);
  last_ = Look{stamp, found, followed};
  return followed;
}

}  // namespace relaymesh::bank
