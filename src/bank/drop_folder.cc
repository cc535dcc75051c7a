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
/// How long a writer may take over its rename, or over its marker after that.
constexpr Duration kWritersPatience = 60s;
/// The longest step of the kernel's clock for files.
constexpr int64_t kClockTickNs = 10'000'000;

/// The names under which editors, browsers, rsync and SFTP clients write.
bool is_temporary(std::string_view name) {
  static constexpr std::array<std::string_view, 7> kSuffixes{".part", ".partial",    ".filepart",  ".tmp",
                                                             "~",     ".crdownload", kMarkerSuffix};
  return name.starts_with('.') || name.starts_with("~$") ||
         std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return boost::iends_with(name, suffix); });
}

bool is_remote(const struct statfs& system) {
  static constexpr std::array<uint32_t, 3> kRemote{NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC};
  return std::ranges::count(kRemote, static_cast<uint32_t>(system.f_type)) > 0;
}

/// Whether the watch hears of every write there. A file system of any other kind may be shared with other machines.
bool is_surely_local(const fs::path& folder) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  static constexpr std::array<uint32_t, 7> kLocal{EXT4_SUPER_MAGIC,     XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                  F2FS_SUPER_MAGIC,     kZfsMagic,       TMPFS_MAGIC,
                                                  OVERLAYFS_SUPER_MAGIC};
  struct statfs system {};
  return ::statfs(folder.c_str(), &system) == 0 && std::ranges::count(kLocal, static_cast<uint32_t>(system.f_type)) > 0;
}

enum class Writers { kNone, kSome, kRemote, kHidden };

/// The kernel grants a read lease only while nobody has the file open for writing, and then makes a new writer
/// wait until the descriptor is closed. It grants one only to the file's owner, or with CAP_LEASE.
Writers take_lease(const Descriptor& file) {
  // NFS and SMB clients refuse every lease that the server has not delegated, as if there were a writer.
  if (struct statfs system{}; ::fstatfs(file.get(), &system) == 0 && is_remote(system)) return Writers::kRemote;
  // A waiting writer raises SIGIO, which would end the process. SIGURG is ignored.
  if (::fcntl(file.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0)
    return Writers::kNone;
  return errno == EAGAIN ? Writers::kSome : Writers::kHidden;
}

/// `rsync --partial` renames in what it has when it is interrupted, and tells so only by this date.
bool is_dated_as_partial(const FileStamp& file) { return file.written_ns / 1'000'000'000 == 0; }

/// A marker that is left over from an earlier file, or was made too soon, says nothing of what was written after it.
/// `was_written_later` is the watch's word, which holds whatever date the writer has given the file.
bool vouches_for(int64_t marked_ns, const FileStamp& file, bool was_written_later) {
  const bool trusts_date = !was_written_later && !is_dated_as_partial(file);
  return marked_ns >= (trusts_date ? std::min(file.written_ns, file.changed_ns) : file.changed_ns);
}

fs::path marker_of(const fs::path& path) { return path.string().append(kMarkerSuffix); }

/// Whether it was given its original's date, as by `tar` or `cp -p`.
bool has_kept_date(const fs::path& path, const FileStamp& stamp) { return stamp.written_ns < born_ns(path); }

/// A chmod moves a marker's change time too, so that counts only for one that was seen to come after its file.
int64_t time_of_marker(const fs::path& path, const FileStamp& file, const FileStamp& marker, bool came_last) {
  if (came_last) return marker.changed_ns;
  // A copy's marker may be a copy too. Its birth then says nothing, unless it is all there is: some archives date
  // everything 1970.
  const bool is_copy = has_kept_date(path, file) && !(is_dated_as_partial(file) && is_dated_as_partial(marker));
  return std::min(marker.changed_ns, std::max(marker.written_ns, is_copy ? 0 : born_ns(marker_of(path))));
}

/// Places in the watch's order, as in a sighting.
struct Arrivals {
  uint64_t file = 0;
  uint64_t marker = 0;
  uint64_t naming = 0;
};

/// `sftp -p` and `tar` date a file that they have cut short as the whole one. Their buffers and a full disk all end at
/// a multiple of 512 bytes, and nothing else shows it.
bool may_be_cut_short(const FileStamp& file) { return file.bytes % 512 == 0; }

/// For two that came unseen. A small file and the marker after it are often born in one tick, and a chmod of the file
/// then looks like a write. Within a tick, inodes are mostly given out in order.
bool seems_marked_first(const fs::path& path, const FileStamp& file, const FileStamp& marker) {
  constexpr uint64_t kSmallFileBytes = 64 * 1024;
  const int64_t begun_ns = born_ns(path);
  if (marker.changed_ns != begun_ns) return marker.changed_ns < begun_ns;
  return file.bytes > kSmallFileBytes && (file.changed_ns > begun_ns || marker.inode < file.inode);
}

bool is_marked(const fs::path& path, const FileStamp& file, const FileStamp& marker, const Arrivals& arrivals) {
  bool was_written_later = arrivals.file > arrivals.marker && arrivals.naming == 0;
  if (arrivals.file == 0 && arrivals.marker == 0 && may_be_cut_short(file) && has_kept_date(marker_of(path), marker)) {
    was_written_later = seems_marked_first(path, file, marker);
  } else if (was_written_later && !may_be_cut_short(file) && has_kept_date(marker_of(path), marker)) {
    // An archive brings the two in any order, and their dates tell which was made first. Some date both 1970. What
    // rsync dates so is renamed in, and this file was not.
    if (arrivals.marker != 0 && is_dated_as_partial(file) && is_dated_as_partial(marker)) return true;
    was_written_later = false;
  }
  return vouches_for(time_of_marker(path, file, marker, arrivals.marker > arrivals.file), file, was_written_later);
}

/// When the folder's names last changed. `cp -a` and `rsync` set its date back, which shows in the files born since.
int64_t time_of_last_naming(const fs::path& folder, const FolderStamp& stamp, const std::set<std::string>& names) {
  int64_t named_ns = stamp.written_ns;
  if (stamp.changed_ns == stamp.written_ns) return named_ns;
  for (const std::string& name : names) named_ns = std::max(named_ns, born_ns(folder / name));
  return named_ns;
}

uint64_t place_in(const RenameWatch::Renames& places, const std::string& name) {
  const auto found = places.find(name);
  return found != places.end() ? found->second : 0;
}

}  // namespace

Result<std::vector<std::string>> DropFolder::complete(Instant now) {
  // A listing can miss a file that arrives meanwhile and still show a later one, which must not overtake it. So only
  // a word from before one moment counts, of whatever kind, and that is before the listing.
  RM_ASSIGN(watched_, watch_.watch(folder_));
  const uint64_t last_place = watch_.begin_look(watched_);
  const RenameWatch::Renames unwritten = watch_.unwritten(watched_);
  const RenameWatch::Renames renames = watch_.renames(watched_);
  RM_ASSIGN(const FolderStamp before, stamp_of_folder(folder_));
  RM_ASSIGN(const auto listed, list_names(folder_));
  RM_ASSIGN(const FolderStamp after, stamp_of_folder(folder_));
  const std::set<std::string> names(listed.begin(), listed.end());
  const RenameWatch::Renames arrivals = watch_.arrivals(watched_);

  // Another machine may write without changing a file's size or date, and only the change time then shows it.
  const bool sees_writes = is_surely_local(folder_);
  const int64_t named_ns = time_of_last_naming(folder_, after, names);

  looked_at_ = now;
  std::erase_if(unmarked_, [&](const auto& taken) {
    const bool has_marker = names.contains(marker_of(taken.first));
    if (has_marker) remove_spent_marker(taken.first);
    return has_marker || names.contains(taken.first) || now - taken.second > kWritersPatience;
  });

  std::map<std::string, Sighting> seen;
  for (const std::string& name : names) {
    if (name.starts_with('.')) continue;
    if (name.ends_with(kMarkerSuffix) && names.contains(name.substr(0, name.size() - kMarkerSuffix.size()))) continue;
    Sighting& sighting = seen[name] = {.since = now};
    RM_ASSIGN(sighting.stamp, look_at(folder_ / name));
    sighting.naming = place_in(unwritten, name);
    if (sighting.naming > last_place) sighting.naming = 0;
    sighting.is_renamed = sighting.naming != 0 && renames.contains(name);
    sighting.arrival = place_in(arrivals, name);
    const FileStamp stamp = sighting.stamp.value_or(FileStamp());
    sighting.arrived_ns = stamp.changed_ns;
    if (const auto found = seen_.find(name); found != seen_.end()) {
      const Sighting& earlier = found->second;
      const bool is_unwritten = earlier.stamp && sighting.stamp && earlier.stamp->has_same_writes(*sighting.stamp) &&
                                earlier.arrival == sighting.arrival;
      if (earlier.stamp == sighting.stamp || (is_unwritten && sees_writes)) sighting.since = earlier.since;
      if (is_unwritten) sighting.arrived_ns = earlier.arrived_ns;
    }
    const uint64_t marker_arrival = place_in(arrivals, marker_of(name));
    if (names.contains(marker_of(name)) && std::max(sighting.arrival, marker_arrival) <= last_place) {
      const fs::path path = folder_ / name;
      RM_ASSIGN(const std::optional<FileStamp> marker, look_at(marker_of(path)));
      if (marker) {
        sighting.has_marker = true;
        sighting.marker_may_be_new =
            marker_arrival == 0 && after.changed_ns != before.changed_ns && marker->changed_ns > before.changed_ns;
        sighting.is_vouched_for = is_marked(
            path, stamp, *marker, {.file = sighting.arrival, .marker = marker_arrival, .naming = sighting.naming});
        // A change after the last one of the folder's names was no move.
        const bool may_have_moved = marker->changed_ns <= named_ns + kClockTickNs;
        const int64_t marker_arrived_ns =
            may_have_moved ? marker->changed_ns
                           : std::min(marker->changed_ns, std::max(marker->written_ns, born_ns(marker_of(path))));
        if (sighting.arrival == 0 && sighting.is_vouched_for)
          sighting.arrived_ns = std::min(sighting.arrived_ns, marker_arrived_ns);
      }
    }
    judge(name, now, sighting);
  }
  seen_ = std::move(seen);
  return complete_in_order();
}

// A file's change time is that of its arrival, or of a later chmod or link. So it is only a bound, and so are the times
// of its marker and of each file that the watch saw come after it.
std::vector<std::string> DropFolder::complete_in_order() const {
  struct Place {
    int64_t arrived_ns;
    uint64_t arrival;
    std::string_view name;
    bool is_settling;
  };
  std::vector<Place> places;
  for (const auto& [name, sighting] : seen_) {
    if (sighting.word == Word::kNone) continue;
    places.push_back({sighting.arrived_ns, sighting.arrival, name, sighting.word == Word::kSettling});
  }
  std::ranges::sort(places, std::greater(), &Place::arrival);
  for (size_t i = 1; i < places.size() && places[i].arrival != 0; ++i) {
    places[i].arrived_ns = std::min(places[i].arrived_ns, places[i - 1].arrived_ns);
  }
  std::ranges::sort(places, {},
                    [](const Place& place) { return std::tie(place.arrived_ns, place.arrival, place.name); });
  std::vector<std::string> complete;
  for (const Place& place : places) {
    if (place.is_settling) break;
    complete.emplace_back(place.name);
  }
  return complete;
}

void DropFolder::judge(const std::string& name, Instant now, Sighting& sighting) const {
  const bool marker = sighting.has_marker;
  std::string& why = sighting.why_it_waits;
  if (is_temporary(name)) {
    if (now - sighting.since >= kWritersPatience) {
      why = "its name is that of a temporary file, or of a marker. If it is a complete batch, give it another name";
    }
  } else if (!sighting.stamp) {
    why = "it is not a regular file";
  } else if (sighting.is_vouched_for) {
    sighting.word = sighting.marker_may_be_new ? Word::kSettling : Word::kMarked;
  } else if (is_dated_as_partial(*sighting.stamp)) {
    why = fmt::format(
        "it is dated 1970, as an interrupted `rsync --partial` leaves half a file. Copy it again, or if it is "
        "complete, touch {}{}",
        name, kMarkerSuffix);
  } else if (rules_.require_marker && !marker) {
    why = fmt::format("create {}{} beside it when it is complete", name, kMarkerSuffix);
  } else if (!rules_.require_marker && sighting.is_renamed) {
    sighting.word = Word::kRenamed;
  } else if (!rules_.require_marker && rules_.settle) {
    sighting.word = now - sighting.since >= *rules_.settle ? Word::kSettled : Word::kSettling;
  } else if (!rules_.require_marker && sighting.naming != 0 && sighting.stamp->links == 1 &&
             (sighting.stamp->bytes > 0 || watch_.outlived_draft(watched_, name))) {
    // So it was written under another name, which is gone. An empty one could otherwise just have been made here.
    sighting.word = Word::kLinked;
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
  if (!file.valid()) {
    const bool is_its_own = errno == EACCES || errno == EPERM || errno == ENOENT || errno == ELOOP || errno == EAGAIN;
    const auto fault = cannot("read", path);
    return is_its_own ? Result<bool>(leave(fault.value().message)) : fault;
  }
  const Writers writers = take_lease(file);
  if (writers == Writers::kSome) return leave("a process has it open for writing");
  // A write is reported only as it ends, so a file that seems to be linked in may be in the middle of its first.
  if ((writers == Writers::kHidden && sighting.word == Word::kSettled) ||
      (writers != Writers::kNone && sighting.word == Word::kLinked)) {
    return leave(fmt::format("cannot tell whether it is still being written: create {}{} beside it when it is complete",
                             name, kMarkerSuffix));
  }
  const std::optional<FileStamp> stamp = stamp_of(file);
  if (!stamp) return fail("cannot read {}, or it is no longer a regular file", path.string());
  if (!stamp->has_same_writes(this->stamp(name))) return false;
  const bool is_watched = sighting.word == Word::kRenamed || sighting.word == Word::kLinked;
  if (is_watched && !watch_.is_unwritten(watched_, name, sighting.naming)) return false;

  if (const Status moved = move_file(path, destination); !moved) {
    // It is immutable, or another user's in a sticky folder, or a mount point, or open elsewhere over SMB.
    if (errno != EPERM && errno != EBUSY) return tl::unexpected(moved.error());
    return leave(moved.error().message + ". Let this user move it, or remove it");
  }
  RM_ASSIGN(const std::optional<FileStamp> moved, look_at(destination));
  if (moved.value_or(FileStamp()).inode != stamp->inode ||
      (writers == Writers::kNone && ::fcntl(file.get(), F_GETLEASE) != F_RDLCK)) {
    // A writer opened or replaced it just before the move.
    const fs::path back = free_path(folder_, name);
    RM_TRY(move_file(destination, back));
    watch_.disown(watched_, back.filename());
    return false;
  }
  remove_spent_marker(name);
  if (!sighting.has_marker) unmarked_[name] = looked_at_;
  seen_.erase(name);
  return true;
}

void DropFolder::remove_spent_marker(const std::string& name) const {
  // A marker follows its file, so they are looked for in the other order.
  const fs::path marker = marker_of(folder_ / name);
  if (stamp_of(marker) && !look_at(folder_ / name).value_or(FileStamp())) ::unlink(marker.c_str());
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
