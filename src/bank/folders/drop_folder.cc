#include "bank/folders/drop_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>
#include <thread>

#include "bank/folders/checksum.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

/// A checksum may follow its file by a moment.
constexpr Duration kQuietBeforeNotice = 1s;
/// How long a writer may take over its rename, or over the file that follows a checksum.
constexpr Duration kWritersPatience = 60s;
constexpr uint64_t kBytesHashedInMs = 1'000'000;

/// Checksums, markers, and the names under which editors, browsers and SFTP clients write.
bool is_no_batch(std::string_view name) {
  static constexpr std::array<std::string_view, 8> kSuffixes{".part", ".partial",    ".filepart",   ".tmp",
                                                             "~",     ".crdownload", kMarkerSuffix, kChecksumSuffix};
  return name.starts_with("~$") ||
         std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return boost::iends_with(name, suffix); });
}

sigset_t wake_signal() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGURG);
  return signals;
}

/// The folder's next new name leaves this thread a signal. Unlike inotify, that has no limit for each user to share
/// among a thousand peers. If it fails, files only wait for the next look.
Descriptor watch(const fs::path& folder) {
  const sigset_t signals = wake_signal();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Descriptor watched(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const f_owner_ex owner{F_OWNER_TID, ::gettid()};
  if (::fcntl(watched.get(), F_SETSIG, SIGURG) == 0 && ::fcntl(watched.get(), F_SETOWN_EX, &owner) == 0)
    ::fcntl(watched.get(), F_NOTIFY, DN_CREATE);
  return watched;
}

}  // namespace

DropFolder::DropFolder(fs::path folder, DropRules rules, fs::path note)
    : folder_(std::move(folder)), rules_(std::move(rules)), copied_(folder_, std::move(note)) {
  if (const auto names = is_absent(folder_) ? std::vector<std::string>() : list_names(folder_))
    names_at_start_.emplace(names->begin(), names->end());
}

bool DropFolder::await_change(Duration most) {
  const sigset_t signals = wake_signal();
  const timespec limit{most / 1s, (most % 1s) / 1ns};
  if (::sigtimedwait(&signals, nullptr, &limit) <= 0) return false;
  // A checksum that has just been made is still empty.
  std::this_thread::sleep_for(2ms);
  return true;
}

Result<std::vector<std::string>> DropFolder::ready(const ReadClock& clock) {
  RM_TRY(make_folder(folder_));
  watch_ = watch(folder_);
  // A look is no snapshot: it can find a file ready, and miss one that was so earlier. The next look cannot miss that.
  RM_TRY(look(clock));
  if (std::ranges::any_of(seen_, [&](const auto& file) { return file.second.ready_since == looks_; }))
    RM_TRY(look(clock));

  std::vector<std::tuple<int64_t, std::string_view, uint64_t>> order;
  for (const auto& [name, file] : seen_) {
    const int64_t came_ns = std::min(file.stamp.value_or(FileStamp()).changed_ns, rules_.upgraded_ns);
    if (file.ready_since != 0) order.emplace_back(came_ns, name, file.ready_since);
  }
  std::ranges::sort(order);
  // So a file stays until a look has followed, and while a lower one stays that may have been ready before it.
  uint64_t first_to_stay = looks_ + 1;
  std::vector<std::string> names;
  for (const auto& [came_ns, name, ready_since] : order) {
    if (ready_since + 1 < first_to_stay) {
      names.emplace_back(name);
    } else {
      first_to_stay = std::min(first_to_stay, ready_since);
    }
  }
  return names;
}

Status DropFolder::look(const ReadClock& clock) {
  ++looks_;
  RM_ASSIGN(auto names, list_names(folder_));
  std::ranges::sort(names);
  // A bank that makes its outbox anew under running folders brings new files, and not those that waited.
  RM_TRY(copied_.follow(names, [this](const std::string& name) { return !has_listed_ || seen_.contains(name); }));
  std::map<std::string, Sighting> seen;
  for (const std::string& name : names) {
    const auto stem = seen.find(name.substr(0, name.rfind('.')));
    if (stem != seen.end() && boost::iends_with(name, kChecksumSuffix)) {
      stem->second.checksum = name;
    } else if (!name.starts_with('.') && (stem == seen.end() || !name.ends_with(kMarkerSuffix))) {
      seen.insert(seen_.extract(name));
      const bool is_found = names_at_start_ ? names_at_start_->contains(name) : !has_listed_;
      const auto [file, is_new] = seen.try_emplace(name, Sighting{.since = now_, .is_found = is_found});
      file->second.checksum.clear();
      if (is_new && has_listed_ && !seen_.contains(name + std::string(kMarkerSuffix)))
        file->second.marker.note_both_absent();
    }
  }
  seen_ = std::move(seen);
  has_listed_ = true;
  names_at_start_.reset();
  Status outcome;
  for (auto& [name, file] : seen_) {
    now_ = clock();
    const Result<bool> verdict = judge(name, file, clock);
    if (!verdict) file.why_it_waits = verdict.error().message;
    // A passing fault of the disk must not cost a file its place.
    if (!std::exchange(file.had_fault, !verdict) && !verdict) outcome = tl::unexpected(verdict.error());
    const bool is_ready = verdict.value_or(false);
    if (!is_ready || file.ready_since == 0) file.ready_since = is_ready ? looks_ : 0;
  }
  return outcome;
}

Result<bool> DropFolder::judge(const std::string& name, Sighting& file, const ReadClock& clock) {
  using enum SendRule::Kind;
  if (now_ < file.move_again_at) return false;
  file.why_it_waits.clear();
  const auto waits = [&](std::string why) {
    file.why_it_waits = std::move(why);
    return false;
  };
  const fs::path path = folder_ / name;
  const std::optional<FileStamp> before = file.stamp;
  RM_ASSIGN(file.stamp, look_at(path));
  if (!file.stamp) return waits("it is not a regular file");
  const FileStamp stamp = *file.stamp;
  const bool was_written = !before || !before->has_same_writes(stamp);
  if (was_written) file.since = now_ = clock();
  if (was_written && before) file.is_found = false;
  if (is_no_batch(name)) {
    if (now_ - file.since < kWritersPatience) return false;
    return waits("it is named as a temporary file is, or as a checksum or marker with no file. Rename or delete it");
  }
  const SendRule rule = rules_.rule_for(name);
  if (rule.kind == kChecksum && file.checksum.empty()) {
    return waits(fmt::format("it has no checksum: run `sha256sum` on the original, into {}{}", name, kChecksumSuffix));
  }
  if (rule.kind == kMarker) {
    RM_ASSIGN(const bool is_marked, file.marker.follows(path, stamp));
    if (!is_marked || copied_.has(name))
      return waits(fmt::format("it has no {}{} whose dates show that it came after the last write: touch that", name,
                               kMarkerSuffix));
  }
  if (!may_read(path)) return waits(cannot("read", path).value().message);
  // A checksum vouches even for an open file, but one that grows is not read again and again.
  const bool may_grow = now_ - file.since < std::min<Duration>(kWritersPatience, stamp.bytes / kBytesHashedInMs * 1ms);
  if ((rule.kind != kChecksum || may_grow) && writers_of(path) == Writers::kSome)
    return waits("a process has it open for writing");
  RM_ASSIGN(const bool is_hashed, hash(name, file, clock));
  if (!is_hashed) return false;
  if (!file.checksum.empty()) {
    if (!stamp_of(folder_ / file.checksum)) return waits("its checksum is not a regular file");
    const Result<std::string> wanted = read_checksum(folder_ / file.checksum, name);
    if (!wanted) return waits(wanted.error().message);
    if (*wanted != to_hex(file.content.sha256))
      return waits(fmt::format("it does not match {}, so it may be half written: copy both again", file.checksum));
  }
  return now_ - file.since >= rule.settle;
}

Result<bool> DropFolder::hash(const std::string& name, Sighting& file, const ReadClock& clock) {
  // A stamp can miss a write, within one tick or through a mapping. So a file that stays is read ever more rarely.
  if (file.content.stamp == file.stamp && now_ < file.hash_again_at) return true;
  const Result<Content> content = hash_file(folder_ / name);
  const FileStamp after = content ? content->stamp : stamp_of(folder_ / name).value_or(FileStamp());
  if (!after.has_same_writes(file.stamp.value_or(FileStamp()))) return false;
  RM_TRY(content);
  if (file.content.stamp != FileStamp() && file.content.sha256 != content->sha256) file.since = now_ = clock();
  file.content = *content;
  file.hash_again_at = now_ + std::max<Duration>(1s, now_ - file.since);
  return true;
}

Result<bool> DropFolder::take(const std::string& name, const fs::path& to, const fs::path& checksum_to) {
  Sighting& file = seen_.at(name);
  const fs::path path = folder_ / name;
  const Content content = file.content;
  if (!content.stamp.has_same_writes(stamp_of(path).value_or(FileStamp())))
    return fail("{} changed just as it was to be taken", path.string());
  // The checksum goes first, so that it never meets the next file of this name.
  Status moved = file.checksum.empty() ? write_text(checksum_to, to_hex(content.sha256))
                                       : move_file(folder_ / file.checksum, checksum_to);
  if (moved) moved = move_file(path, to);
  if (moved) {
    ::unlink(path.string().append(kMarkerSuffix).c_str());
    seen_.erase(name);
    return true;
  }
  // It is immutable, or another user's in a sticky folder, or a mount point, or open elsewhere over SMB.
  const bool is_own_fault = errno == EPERM || errno == EBUSY;
  if (file.checksum.empty() || !move_file(checksum_to, folder_ / file.checksum)) ::unlink(checksum_to.c_str());
  if (!is_own_fault) return tl::unexpected(moved.error());
  file.why_it_waits = "this user cannot move it, or its checksum. Allow that, or remove it";
  file.move_again_at = now_ + 1s;
  return false;
}

bool DropFolder::has_found_files() const {
  return std::ranges::any_of(seen_, [](const auto& file) { return file.second.is_found && !is_no_batch(file.first); });
}

Notices::Reasons DropFolder::waiting() const {
  Notices::Reasons reasons;
  for (const auto& [name, file] : seen_) {
    if (!file.why_it_waits.empty() && now_ - file.since >= kQuietBeforeNotice) reasons[name] = file.why_it_waits;
  }
  return reasons;
}

}  // namespace relaymesh::bank
