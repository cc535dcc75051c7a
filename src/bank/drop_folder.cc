#include "bank/drop_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>

#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerSuffix = ".ready";

/// The names under which editors, browsers, rsync and SFTP clients write.
bool is_temporary(std::string_view name) {
  static constexpr std::array<std::string_view, 7> kSuffixes{".part", ".partial",    ".filepart",  ".tmp",
                                                             "~",     ".crdownload", kMarkerSuffix};
  return name.starts_with('.') || name.starts_with("~$") ||
         std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return boost::iends_with(name, suffix); });
}

enum class Writers { kNone, kSome, kUnknown };

/// The kernel grants a read lease only while nobody has the file open for writing, and then makes a new writer
/// wait until the descriptor is closed. It grants one only to the file's owner, or with CAP_LEASE.
Writers take_lease(const Descriptor& file) {
  // NFS and SMB clients refuse every lease that the server has not delegated, as if there were a writer.
  static constexpr std::array<uint32_t, 3> kRemote{NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC};
  struct statfs system {};
  if (::fstatfs(file.get(), &system) != 0 || std::ranges::count(kRemote, static_cast<uint32_t>(system.f_type)) > 0) {
    return Writers::kUnknown;
  }
  // A waiting writer raises SIGIO, which would end the process. SIGURG is ignored.
  if (::fcntl(file.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0)
    return Writers::kNone;
  return errno == EAGAIN ? Writers::kSome : Writers::kUnknown;
}

}  // namespace

Result<std::vector<std::string>> DropFolder::settled(Instant now) {
  RM_ASSIGN(const auto names, list_names(folder_));
  const std::set<std::string> present(names.begin(), names.end());
  std::erase_if(explained_, [&](const std::string& name) { return !present.contains(name); });

  std::map<std::string, Sighting> seen;
  std::vector<std::pair<int64_t, std::string>> arrivals;
  for (const std::string& name : names) {
    if (is_temporary(name)) continue;
    const std::optional<FileStamp> stamp = stamp_of(folder_ / name);
    if (!stamp) {
      leave(name, "it is not a regular file");
      continue;
    }
    const auto before = seen_.find(name);
    seen[name] = before != seen_.end() && before->second.stamp == *stamp ? before->second : Sighting{*stamp, now};
    arrivals.emplace_back(stamp->changed_ns, name);
  }
  seen_ = std::move(seen);

  // A listing can miss a file that arrives meanwhile and still show a later one, which must not overtake it.
  std::ranges::sort(arrivals);
  std::vector<std::string> settled;
  for (auto& [changed_ns, name] : arrivals) {
    if (now - seen_.at(name).since < rules_.settle) break;
    settled.push_back(std::move(name));
  }
  return settled;
}

Result<bool> DropFolder::take(const std::string& name, const fs::path& destination) {
  const fs::path path = folder_ / name;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.valid()) {
    if (errno != ENOENT) leave(name, cannot("read", path).value().message);
    return false;
  }
  const Writers writers = take_lease(file);
  if (writers == Writers::kSome || stamp_of(file) != seen_.at(name).stamp) return false;

  const fs::path marker = path.string().append(kMarkerSuffix);
  const bool marked = stamp_of(marker).has_value();
  if (!marked && rules_.require_marker) return false;
  if (!marked && writers == Writers::kUnknown) {
    leave(name, "cannot tell whether it is still being written: create NAME.ready beside it when it is complete");
    return false;
  }

  if (::fsync(file.get()) != 0) return cannot("sync", path);
  // The marker goes first, so that a crash never leaves it to vouch for the next file of that name.
  if (marked && ::unlink(marker.c_str()) != 0) return cannot("remove", marker);
  RM_TRY(move_file(path, destination));
  if (writers == Writers::kNone && ::fcntl(file.get(), F_GETLEASE) != F_RDLCK) {
    // A writer opened it just before the move.
    RM_TRY(move_file(destination, free_path(folder_, name)));
    return false;
  }
  return true;
}

void DropFolder::leave(const std::string& name, std::string_view why) {
  if (!explained_.insert(name).second) return;
  io::log_warning("file_left_in_outbox", {{"file", (folder_ / name).string()}, {"reason", why}});
}

}  // namespace relaymesh::bank
