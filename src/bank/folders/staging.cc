#include "bank/folders/staging.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "bank/client/file_names.h"
#include "bank/client/stop_guard.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr char kDraft = '_';
/// With the boot, it names the note of a group on the move.
constexpr std::string_view kMovingNote = "moving-in-boot-";
/// The same file between groups, so that a disk with no room for another file can still be emptied.
constexpr std::string_view kRestingNote = "resting";

/// Moves a batch's draft to the path that `place` gives for its file's name.
Result<fs::path> name_draft(const SavedBatch& batch, const std::function<fs::path(const std::string&)>& place) {
  fs::path path = place(numbered_name(batch.seq, file_name_for(batch.name), kStaged));
  if (move_file(batch.file, path)) return path;
  // These are how SMB, FAT and others refuse a character.
  if (errno == ENOENT || errno == EINVAL || errno == EILSEQ)
    path = place(numbered_name(batch.seq, plain_file_name_for(batch.name), kStaged));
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

/// If the kernel does not name its boot, each process counts as another.
const std::string& note_of_this_boot() {
  static const std::string name = [] {
    std::string boot = to_hex(Random::from_system().array<16>());
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    return std::string(kMovingNote) + boot;
  }();
  return name;
}

Status rename_note(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0) return {};
  if (errno != ENOENT) return cannot("rename", from);
  RM_TRY(open_to_write(to));
  return {};
}

}  // namespace

fs::path with_separator(const NumberedFile& file, char separator) {
  return file.path.parent_path() / numbered_name(file.number, file.name, separator);
}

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

bool Staging::is_with_bank(const Batch& batch, const fs::path& file) const {
  const auto is_in = [&](const fs::path& folder) {
    return !folder.empty() && compare_bytes(batch, folder / file.filename()) == Likeness::kSame;
  };
  return !is_shared() && (is_in(inbox_.view) || is_in(inbox_.done));
}

Status Staging::discard(const Cursor& cursor) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    if (file.separator == kDraft || (file.separator == kStaged && cursor.wants(file.number)))
      RM_TRY(remove_file(file.path));
  }
  return {};
}

Result<SeqSet> Staging::waiting(bool with_unannounced) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  SeqSet batches;
  for (const NumberedFile& file : files) {
    if (file.separator == kStaged || (with_unannounced && file.separator == kUnannounced)) batches += file.number;
  }
  return batches;
}

Status Staging::doubt_announcements(const SeqSet& batches) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    if (file.separator == kUnannounced && boost::icl::contains(batches, file.number))
      RM_TRY(rename_note(file.path, with_separator(file, kMaybeAnnounced)));
  }
  return {};
}

Status Staging::drop_through(uint64_t seq) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    if (file.number <= seq) RM_TRY(remove_file(file.path));
  }
  return {};
}

Status Staging::recover() const {
  const SeqSet undone = mend_half_moves();
  RM_ASSIGN(auto notes, list_names(inbox_.own));
  std::erase_if(notes, [](const std::string& name) { return !name.starts_with(kMovingNote); });
  if (notes.empty()) std::ignore = open_to_write(inbox_.own / kRestingNote);
  std::erase(notes, note_of_this_boot());
  if (notes.empty()) return {};

  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  // There, an importer's own sync can store that a file has left the inbox, and not that it had come.
  bool may_have_moved = is_on_btrfs(inbox_.own);
  for (const NumberedFile& file : files) {
    if (file.separator == kUnannounced) RM_TRY(rename_note(file.path, with_separator(file, kMaybeAnnounced)));
    if (file.separator != kStaged || !may_have_moved) continue;
    if (!boost::icl::contains(undone, file.number)) RM_TRY(open_to_write(with_separator(file, kMaybeShown)));
    // Each move is synced before its file is announced, and so before the next.
    may_have_moved = !announce_;
  }
  RM_TRY(sync_folder(inbox_.own));
  for (const std::string& note : notes) RM_TRY(rename_note(inbox_.own / note, inbox_.own / kRestingNote));
  return {};
}

SeqSet Staging::mend_half_moves() const {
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
  return undone;
}

Status Staging::show(uint64_t end, std::vector<fs::path>& shown, SeqSet& unshown) const {
  RM_ASSIGN(auto files, list_numbered(inbox_.own));
  std::erase_if(files, [&](const NumberedFile& file) {
    return file.number >= end || (file.separator != kStaged && file.separator != kUnannounced);
  });
  const fs::path note = inbox_.own / note_of_this_boot();
  if (files.empty() && is_absent(note)) return {};

  const bool is_btrfs = is_on_btrfs(inbox_.own);
  std::optional<StopGuard> guard;
  if (announce_ || is_btrfs) {
    guard.emplace();
    RM_TRY(rename_note(inbox_.own / kRestingNote, note));
    // Elsewhere it need only be stored before the first announcement, and is.
    if (is_btrfs) RM_TRY(sync_folder(inbox_.own));
  }
  Status moved = show_each(files, shown, unshown);
  const Status synced = sync_moves(inbox_.own, inbox_.view);
  const Status ended = synced && !is_absent(note) ? rename_note(note, inbox_.own / kRestingNote) : synced;
  return moved ? ended : moved;
}

Status Staging::show_each(const std::vector<NumberedFile>& files, std::vector<fs::path>& shown, SeqSet& unshown) const {
  std::vector<NumberedFile> staged;
  std::ranges::copy_if(files, std::back_inserter(staged), [](const auto& file) { return file.separator == kStaged; });
  for (const NumberedFile& stand_in : files) {
    if (stand_in.separator != kUnannounced) continue;
    RM_ASSIGN(const auto in_view, look_at(inbox_.view / numbered_name(stand_in.number, stand_in.name)));
    const bool is_due = announce_ && in_view && std::ranges::count(staged, stand_in.number, &NumberedFile::number) == 0;
    RM_TRY(is_due ? announce({&stand_in, 1}, shown) : remove_file(stand_in.path));
  }
  const bool shared = is_shared();
  for (std::span<const NumberedFile> rest = staged; !rest.empty();) {
    if (StopGuard::is_stop_asked()) return fail("stopped");
    std::vector<NumberedFile> run;
    Status moved;
    for (const size_t length = run_length(rest); moved && run.size() < length;) {
      moved = move_into_view(rest[run.size()], shared).map([&](NumberedFile stand_in) {
        unshown -= stand_in.number;
        run.push_back(std::move(stand_in));
      });
    }
    if (!run.empty()) RM_TRY(announce(run, shown));
    RM_TRY(moved);
    rest = rest.subspan(run.size());
  }
  return {};
}

size_t Staging::run_length(std::span<const NumberedFile> staged) const {
  // On btrfs, `recover` counts on one move at a time.
  if (!room_ || staged.size() == 1 || is_on_btrfs(inbox_.own)) return 1;
  // A file that waited in view for a stalled reader would be in doubt at the next collector, even after a clean stop.
  const size_t room = room_();
  size_t length = 0;
  for (size_t bytes = 0; length < std::min(staged.size(), kMostFilesInRun); ++length) {
    // Its path in view is shorter than this one, which has the private folder in it.
    bytes += staged[length].path.native().size();
    if (bytes > room) break;
  }
  return std::max<size_t>(length, 1);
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
    NumberedFile stand_in{file.number, kUnannounced, free.filename().string().substr(number_bytes)};
    stand_in.path = inbox_.own / numbered_name(file.number, stand_in.name, kUnannounced);
    // A further name of the note costs far less than a new file, where the file system allows one.
    if (announce_ && ::link((inbox_.own / note_of_this_boot()).c_str(), stand_in.path.c_str()) != 0)
      RM_TRY(open_to_write(stand_in.path));
    const Status moved = move_file(file.path, free);
    if (moved) return stand_in;
    const bool was_taken = errno == EEXIST;
    RM_TRY(remove_file(stand_in.path));
    if (!was_taken) return tl::unexpected(moved.error());
  }
}

Status Staging::announce(std::span<const NumberedFile> stand_ins, std::vector<fs::path>& shown) const {
  // Or a loss of power could stage them again, with all before them, and they would be announced as new.
  if (announce_) RM_TRY(sync_moves(inbox_.own, inbox_.view));
  for (const NumberedFile& stand_in : stand_ins) {
    const fs::path& path = shown.emplace_back(inbox_.view / numbered_name(stand_in.number, stand_in.name));
    if (!announce_) continue;
    const fs::path begun = with_separator(stand_in, kMaybeAnnounced);
    if (Status announced = announce_(path, [&] { return rename_note(stand_in.path, begun); }); !announced) {
      std::ignore = move_file(begun, stand_in.path);
      return announced;
    }
    RM_TRY(remove_file(begun));
  }
  return {};
}

}  // namespace relaymesh::bank
