#include "bank/folders/staging.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "bank/client/file_names.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr char kDraft = '_';
constexpr char kWhole = '-';
constexpr char kStandIn = '=';
/// In an empty note, which keeps a file held through a reboot.
constexpr char kNote = '#';

/// Moves a batch's draft to the path that `place` gives for its file's name.
Result<fs::path> name_draft(const SavedBatch& batch, const std::function<fs::path(const std::string&)>& place) {
  fs::path path = place(numbered_name(batch.seq, file_name_for(batch.name), kWhole));
  if (move_file(batch.file, path)) return path;
  // These are how SMB, FAT and others refuse a character.
  if (errno == ENOENT || errno == EINVAL || errno == EILSEQ)
    path = place(numbered_name(batch.seq, plain_file_name_for(batch.name), kWhole));
  RM_TRY(move_file(batch.file, path));
  return path;
}

/// NFS cannot rename without replacing, so the collectors of one folder take turns to choose a name.
Result<Descriptor> await_turn(const fs::path& folder) {
  const fs::path path = folder / ".relaymesh-turn";
  Descriptor turn(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  // It may be another user's.
  if (!turn.valid()) turn = Descriptor(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!turn.valid() || ::flock(turn.get(), LOCK_EX) != 0) return cannot("lock", path);
  return turn;
}

/// On the clock that dates files.
int64_t boot_time_ns() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  return (now - up.tv_sec * 1s - up.tv_nsec * 1ns) / 1ns;
}

}  // namespace

std::function<fs::path(uint64_t)> Staging::drafts() const {
  return [this, name = to_hex(Random::from_system().array<8>())](uint64_t seq) {
    return inbox_.own / numbered_name(seq, name, kDraft);
  };
}

Result<fs::path> Staging::stage(const SavedBatch& batch) const {
  return name_draft(batch, [&](const std::string& file) { return inbox_.own / file; });
}

Result<fs::path> Staging::hold(const SavedBatch& batch) const {
  return name_draft(batch, [&](const std::string& file) {
    // An earlier try may have left the same batch.
    if (std::error_code absent; compare_bytes(batch, inbox_.held() / file) == Likeness::kSame)
      fs::remove(inbox_.held() / file, absent);
    return free_path(inbox_.held(), file);
  });
}

Result<bool> Staging::has_twin(const Batch& batch, const fs::path& staged) const {
  RM_ASSIGN(const Likeness held, compare_bytes(batch, inbox_.held() / staged.filename()));
  if (held == Likeness::kSame) return true;
  const Result<Likeness> in_view = compare_bytes(batch, inbox_.view / staged.filename());
  // Another peer's twin is another batch.
  if (in_view == Likeness::kAbsent || is_shared()) return false;
  RM_TRY(in_view);
  return in_view == Likeness::kSame;
}

Status Staging::discard(const Cursor& cursor) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    if (file.separator == kDraft || (file.separator == kWhole && cursor.wants(file.number)))
      RM_TRY(remove_file(file.path));
  }
  return {};
}

Status Staging::mend_half_moves() const {
  SeqSet undone;
  for (const auto& [from, to] :
       {std::pair(inbox_.own, inbox_.done), {inbox_.own, inbox_.view}, {inbox_.view, inbox_.done}}) {
    if (to.empty()) continue;
    for (const NumberedFile& file : list_numbered(from).value_or(std::vector<NumberedFile>())) {
      const fs::path moved = to / file.path.filename();
      std::error_code unknown;
      if (!stamp_of(moved) || fs::hard_link_count(moved, unknown) < 2 || !fs::equivalent(file.path, moved, unknown))
        continue;
      // No file is announced until its move is whole on the disk, so that one is undone.
      const bool undoes = announce_ && to == inbox_.view;
      if (::unlink((undoes ? moved : file.path).c_str()) == 0 && undoes) undone += file.number;
    }
  }
  return is_on_btrfs(inbox_.own) ? check_untaken(undone) : Status();
}

Status Staging::check_untaken(const SeqSet& undone) const {
  const int64_t booted_ns = boot_time_ns();
  const auto is_as_at_boot = [&](const fs::path& path) {
    return stamp_of(path).value_or(FileStamp()).changed_ns < booted_ns;
  };
  RM_ASSIGN(const std::optional<Cursor> cursor, load_cursor(inbox_.cursor()));
  RM_ASSIGN(const auto all, list_numbered(inbox_.own));
  const auto note_of = [&](const NumberedFile& file) { return inbox_.own / numbered_name(file.number, "held", kNote); };
  const auto is_held = [&](const NumberedFile& file) {
    if (file.separator != kWhole || !cursor || cursor->wants(file.number)) return false;
    if (stamp_of(note_of(file))) return true;
    // A backup by hard links, a restore or a `chmod -R` changes the cursor too.
    return !boost::icl::contains(undone, file.number) && !is_as_at_boot(file.path) && is_as_at_boot(inbox_.cursor());
  };
  std::vector<NumberedFile> files;
  std::ranges::copy_if(all, std::back_inserter(files), is_held);
  if (files.empty()) {
    for (const NumberedFile& file : all) {
      if (file.separator == kNote) RM_TRY(remove_file(file.path));
    }
    return {};
  }
  for (const NumberedFile& file : files) RM_TRY(open_to_write(note_of(file)));
  RM_TRY(sync_folder(inbox_.own));
  return fail(
      "the bank may have had {}{} already, as power was lost during its move to {}. Later files wait: import any that "
      "it lacks, and remove each from that first folder",
      files.front().path.string(),
      files.size() > 1 ? " and those through " + files.back().path.filename().string() : "", inbox_.view.string());
}

Status Staging::show(std::vector<fs::path>& shown, SeqSet& unshown) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  if (files.empty()) return {};
  for (const NumberedFile& stand_in : files) {
    if (stand_in.separator != kStandIn) continue;
    const auto is_unmoved = [&](const NumberedFile& file) {
      return file.number == stand_in.number && file.separator == kWhole;
    };
    const fs::path path = inbox_.view / numbered_name(stand_in.number, stand_in.name);
    RM_ASSIGN(const auto in_view, look_at(path));
    if (!announce_ || !in_view || std::ranges::any_of(files, is_unmoved)) {
      RM_TRY(remove_file(stand_in.path));
      continue;
    }
    io::log_warning("file_announced_late",
                    {{"file", path.string()}, {"reason", "a run ended as it told of this file, and may have done so"}});
    RM_TRY(announce(stand_in, shown));
  }

  const bool shared = is_shared();
  for (const NumberedFile& file : files) {
    if (file.separator != kWhole) continue;
    RM_ASSIGN(const NumberedFile stand_in, move_into_view(file, shared));
    unshown -= file.number;
    RM_TRY(announce(stand_in, shown));
  }
  return sync_moves(inbox_.own, inbox_.view);
}

bool Staging::is_shared() const {
  const std::string own = inbox_.own.filename();
  if (!own.starts_with(kCollectorPrefix)) return false;
  const auto is_another = [&](const std::string& name) { return name.starts_with(kCollectorPrefix) && name != own; };
  const auto names = list_names(inbox_.view);
  return !names || std::ranges::any_of(*names, is_another);
}

Result<NumberedFile> Staging::move_into_view(const NumberedFile& file, bool shared) const {
  RM_ASSIGN(const Descriptor turn, shared ? await_turn(inbox_.view) : Descriptor());
  const size_t number_bytes = numbered_name(file.number, "").size();
  while (true) {
    const fs::path free = free_path(inbox_.view, file.path.filename());
    NumberedFile stand_in{file.number, kStandIn, free.filename().string().substr(number_bytes)};
    stand_in.path = inbox_.own / numbered_name(file.number, stand_in.name, kStandIn);
    if (announce_) RM_TRY(open_to_write(stand_in.path));
    const Status moved = move_file(file.path, free);
    if (moved) return stand_in;
    const bool was_taken = errno == EEXIST;
    RM_TRY(remove_file(stand_in.path));
    if (!was_taken) return tl::unexpected(moved.error());
  }
}

Status Staging::announce(const NumberedFile& stand_in, std::vector<fs::path>& shown) const {
  const fs::path& path = shown.emplace_back(inbox_.view / numbered_name(stand_in.number, stand_in.name));
  if (!announce_) return {};
  // Or a loss of power could stage it again, with all before it, and they would be announced as new.
  RM_TRY(sync_moves(inbox_.own, inbox_.view));
  return announce_(path, [&] { return remove_file(stand_in.path); });
}

}  // namespace relaymesh::bank
