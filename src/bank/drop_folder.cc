#include "bank/drop_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>
#include <set>

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerSuffix = ".ready";
/// A writer's marker may follow its file by a moment.
constexpr Duration kQuietBeforeNotice = 1s;

/// The names under which editors, browsers, rsync and SFTP clients write.
bool is_temporary(std::string_view name) {
  static constexpr std::array<std::string_view, 7> kSuffixes{".part", ".partial",    ".filepart",  ".tmp",
                                                             "~",     ".crdownload", kMarkerSuffix};
  return name.starts_with('.') || name.starts_with("~$") ||
         std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return boost::iends_with(name, suffix); });
}

enum class Writers { kNone, kSome, kRemote, kHidden };

/// The kernel grants a read lease only while nobody has the file open for writing, and then makes a new writer
/// wait until the descriptor is closed. It grants one only to the file's owner, or with CAP_LEASE.
Writers take_lease(const Descriptor& file) {
  // NFS and SMB clients refuse every lease that the server has not delegated, as if there were a writer.
  static constexpr std::array<uint32_t, 3> kRemote{NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC};
  struct statfs system {};
  if (::fstatfs(file.get(), &system) == 0 && std::ranges::count(kRemote, static_cast<uint32_t>(system.f_type)) > 0) {
    return Writers::kRemote;
  }
  // A waiting writer raises SIGIO, which would end the process. SIGURG is ignored.
  if (::fcntl(file.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0)
    return Writers::kNone;
  return errno == EAGAIN ? Writers::kSome : Writers::kHidden;
}

/// A marker that is left over from an earlier file, or was made too soon, says nothing of what was written after it.
bool vouches_for(const FileStamp& marker, const FileStamp& file) {
  return marker.changed_ns >= std::min(file.written_ns, file.changed_ns);
}

fs::path marker_of(const fs::path& path) { return path.string().append(kMarkerSuffix); }

}  // namespace

Result<std::vector<std::string>> DropFolder::complete(Instant now) {
  // A listing can miss a file that arrives meanwhile and still show a later one, which must not overtake it. So only
  // what was there before the listing counts.
  RM_ASSIGN(watched_, watch_.watch(folder_));
  const RenameWatch::Renames renames = watch_.renames(watched_);
  RM_ASSIGN(const FolderStamp before, stamp_of_folder(folder_));
  RM_ASSIGN(const auto listed, list_names(folder_));
  RM_ASSIGN(const FolderStamp after, stamp_of_folder(folder_));
  const std::set<std::string> names(listed.begin(), listed.end());

  std::map<std::string, Sighting> seen;
  std::vector<std::tuple<int64_t, uint64_t, std::string>> arrivals;
  for (const std::string& name : names) {
    if (is_temporary(name)) continue;
    Sighting& sighting = seen[name] = {.stamp = stamp_of(folder_ / name), .since = now};
    if (const auto earlier = seen_.find(name); earlier != seen_.end() && earlier->second.stamp == sighting.stamp) {
      sighting.since = earlier->second.since;
    }
    if (const auto renamed = renames.find(name); renamed != renames.end()) sighting.rename = renamed->second;
    auto marker = names.contains(marker_of(name)) ? stamp_of(marker_of(folder_ / name)) : std::nullopt;
    if (marker && after.changed_ns != before.changed_ns && marker->changed_ns > before.changed_ns) marker.reset();
    judge(name, marker, now, sighting);
    if (sighting.stamp && sighting.word != Word::kNone) {
      arrivals.emplace_back(sighting.stamp->changed_ns, sighting.rename, name);
    }
  }
  seen_ = std::move(seen);

  std::ranges::sort(arrivals);
  std::vector<std::string> complete;
  complete.reserve(arrivals.size());
  for (auto& [changed_ns, rename, name] : arrivals) {
    if (seen_.at(name).word == Word::kSettling) break;
    complete.push_back(std::move(name));
  }
  return complete;
}

void DropFolder::judge(const std::string& name, const std::optional<FileStamp>& marker, Instant now,
                       Sighting& sighting) const {
  std::string& why = sighting.why_it_waits;
  if (!sighting.stamp) {
    why = "it is not a regular file";
  } else if (marker && vouches_for(*marker, *sighting.stamp)) {
    sighting.word = Word::kMarked;
  } else if (rules_.require_marker && !marker) {
    why = fmt::format("create {}{} beside it when it is complete", name, kMarkerSuffix);
  } else if (!rules_.require_marker && sighting.rename != 0) {
    sighting.word = Word::kRenamed;
  } else if (!rules_.require_marker && rules_.settle) {
    sighting.word = now - sighting.since >= *rules_.settle ? Word::kSettled : Word::kSettling;
  } else if (marker) {
    why = fmt::format("it was written after {}{}: touch that again if the file is complete", name, kMarkerSuffix);
  } else {
    why = fmt::format(
        "it was not seen to be renamed into the folder, so it may be half written. If it is complete, create {}{} "
        "beside it. Next time, write it as {}.part and then rename it",
        name, kMarkerSuffix, name);
  }
}

Result<bool> DropFolder::take(const std::string& name, const fs::path& destination) {
  Sighting& sighting = seen_.at(name);
  const auto leave = [&](std::string why) {
    sighting.why_it_waits = std::move(why);
    return false;
  };
  const fs::path path = folder_ / name;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.valid()) return leave(cannot("read", path).value().message);
  const Writers writers = take_lease(file);
  if (writers == Writers::kSome) return leave("a process has it open for writing");
  if (writers == Writers::kHidden && sighting.word == Word::kSettled) {
    return leave(fmt::format("cannot tell whether it is still being written: create {}{} beside it when it is complete",
                             name, kMarkerSuffix));
  }
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp || stamp != sighting.stamp) return false;
  if (sighting.word == Word::kRenamed && !watch_.is_renamed(watched_, name, sighting.rename)) return false;

  RM_TRY(move_file(path, destination));
  const bool is_same = stamp_of(destination).value_or(FileStamp()).inode == stamp->inode;
  if (!is_same || (writers == Writers::kNone && ::fcntl(file.get(), F_GETLEASE) != F_RDLCK)) {
    // A writer opened or replaced it just before the move. A link puts it back with no rename to vouch for it.
    const fs::path back = free_path(folder_, name);
    if (::link(destination.c_str(), back.c_str()) != 0 || ::unlink(destination.c_str()) != 0) {
      RM_TRY(move_file(destination, back));
    }
    return false;
  }
  ::unlink(marker_of(path).c_str());
  seen_.erase(name);
  return true;
}

Notices::Reasons DropFolder::waiting(Instant now) const {
  Notices::Reasons reasons;
  for (const auto& [name, sighting] : seen_) {
    if (!sighting.why_it_waits.empty() && now - sighting.since >= kQuietBeforeNotice) {
      reasons[name] = sighting.why_it_waits;
    }
  }
  return reasons;
}

}  // namespace relaymesh::bank
