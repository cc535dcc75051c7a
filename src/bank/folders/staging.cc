#include "bank/folders/staging.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "bank/client/file_names.h"
#include "bank/client/stop_guard.h"
#include "bank/client/volume.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr char kDraft = '_';
/// With the mounting, it names the note of a group on the move.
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

std::string moving_note_in(const fs::path& folder) { return std::string(kMovingNote) + mounting_of(folder); }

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

Result<bool> Staging::has_twin(const Batch& batch, const fs::path& staged, bool or_held) const {
  RM_ASSIGN(const Likeness held, or_held ? compare_bytes(batch, inbox_.held() / staged.filename()) : Likeness::kAbsent);
  if (held == Likeness::kSame) return true;
  const Result<Likeness> in_view = compare_bytes(batch, inbox_.view / staged.filename());
  // Another peer's twin is another batch.
  if (in_view == Likeness::kAbsent || is_shared()) return false;
  RM_TRY(in_view);
  return in_view == Likeness::kSame;
}

Result<bool> Staging::adopt_twin(uint64_t seq, const fs::path& staged) const {
  const NumberedFile file{seq, kStaged, staged.filename().string().substr(numbered_name(seq, "").size()), staged};
  RM_ASSIGN(const auto unannounced, look_at(with_separator(file, kUnannounced)));
  if (!unannounced) RM_TRY(open_to_write(with_separator(file, kMaybeAnnounced)));
  RM_TRY(remove_file(staged));
  return unannounced.has_value();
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

Result<SeqSet> Staging::handed_over() const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  SeqSet marked;
  SeqSet staged;
  for (const NumberedFile& file : files) {
    if (file.separator == kHandedOver) marked += file.number;
    if (file.separator == kStaged) staged += file.number;
  }
  return marked - staged;
}

Status Staging::forget_hand_overs(const Cursor& saved) const {
  RM_ASSIGN(const auto files, list_numbered(inbox_.own));
  for (const NumberedFile& file : files) {
    if (file.separator == kHandedOver && !boost::icl::contains(saved.unshown, file.number) && !saved.wants(file.number))
      RM_TRY(remove_file(file.path));
  }
  return {};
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
  std::erase(notes, moving_note_in(inbox_.own));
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
      if (!undoes && from == inbox_.own && file.separator == kStaged)
        std::ignore = open_to_write(with_separator(file, kHandedOver));
      if (::unlink((undoes ? moved : file.path).c_str()) == 0 && undoes) undone += file.number;
    }
  }
  return undone;
}

Status Staging::show(const SeqSet& due, std::vector<fs::path>& shown, SeqSet& unmoved) const {
  RM_ASSIGN(auto listed, list_numbered(inbox_.own));
  std::map<uint64_t, NumberedFile> waiting;
  for (NumberedFile& file : listed) {
    if (file.separator == kStaged || (file.separator == kUnannounced && !waiting.contains(file.number)))
      waiting[file.number] = std::move(file);
  }
  std::vector<NumberedFile> files;
  for (auto seq = boost::icl::elements_begin(due); seq != boost::icl::elements_end(due) && waiting.contains(*seq);
       ++seq)
    files.push_back(std::move(waiting[*seq]));
  if (files.empty() && !is_absent(inbox_.own / kRestingNote)) return {};
  const fs::path note = inbox_.own / moving_note_in(inbox_.own);
  if (files.empty() && is_absent(note)) return {};

  const StopGuard guard;
  RM_TRY(rename_note(inbox_.own / kRestingNote, note));
  // Elsewhere it need only be stored before the first announcement, and is.
  if (is_on_btrfs(inbox_.own)) {
    RM_TRY(sync_folder(inbox_.own));
    // Moves out of a folder that is in btrfs's log are logged too, and can leave a name that an importer has moved on.
    if (!announce_) RM_TRY(sync_volume(inbox_.own));
  }
  Status moved = show_each(files, note, shown, unmoved);
  const Status synced = sync_moves(inbox_.own, inbox_.view);
  const Status ended = synced && !is_absent(note) ? rename_note(note, inbox_.own / kRestingNote) : synced;
  return moved ? ended : moved;
}

Status Staging::show_each(std::span<const NumberedFile> files, const fs::path& note, std::vector<fs::path>& shown,
                          SeqSet& unmoved) const {
  const bool shared = is_shared();
  while (!files.empty()) {
    if (StopGuard::is_stop_asked()) return fail("stopped");
    const size_t length = run_length(files);
    std::vector<NumberedFile> run;
    Status moved;
    while (moved && run.size() < length) {
      const NumberedFile& file = files[run.size()];
      moved = (file.separator == kStaged ? move_into_view(file, shared, note, unmoved) : find_in_view(file))
                  .map([&](NumberedFile marker) { run.push_back(std::move(marker)); });
    }
    if (!run.empty()) RM_TRY(announce(run, shown));
    RM_TRY(moved);
    files = files.subspan(run.size());
  }
  return {};
}

size_t Staging::run_length(std::span<const NumberedFile> staged) const {
  // On btrfs, `recover` counts on one move at a time.
  if (!room_ || staged.size() == 1 || is_on_btrfs(inbox_.own)) return 1;
  // The files that wait in view for a stalled reader would be in doubt after a loss of power.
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

Result<NumberedFile> Staging::find_in_view(const NumberedFile& stand_in) const {
  const fs::path path = inbox_.view / numbered_name(stand_in.number, stand_in.name);
  RM_ASSIGN(const auto found, look_at(path));
  if (!found) return fail("{} went away before its path was printed", path.string());
  return stand_in;
}

Result<NumberedFile> Staging::move_into_view(const NumberedFile& file, bool shared, const fs::path& note,
                                             SeqSet& unmoved) const {
  RM_ASSIGN(const Descriptor turn, shared ? await_turn(inbox_.view) : Descriptor());
  const size_t number_bytes = numbered_name(file.number, "").size();
  while (true) {
    RM_ASSIGN(const auto before, look_at(file.path));
    if (!before) return fail("{} went away before it was shown", file.path.string());
    const fs::path free = free_path(inbox_.view, file.path.filename());
    NumberedFile marker{file.number, announce_ ? kUnannounced : kHandedOver,
                        free.filename().string().substr(number_bytes)};
    marker.path = inbox_.own / numbered_name(file.number, marker.name, marker.separator);
    // A further name of the note costs far less than a new file, where the file system allows one.
    if (::link(note.c_str(), marker.path.c_str()) != 0) RM_TRY(open_to_write(marker.path));
    unmoved -= file.number;
    const Status moved = move_file(file.path, free);
    const bool was_taken = !moved && errno == EEXIST;
    // On NFS, a move that fails may have had its effect. If both names are gone, the batch is left with no record.
    if (moved || (is_absent(file.path) && stamp_of(free))) return marker;
    RM_TRY(remove_file(marker.path));
    if (!was_taken || is_absent(file.path)) return tl::unexpected(moved.error());
  }
}

Status Staging::announce(std::span<const NumberedFile> stand_ins, std::vector<fs::path>& shown) const {
  // Or a loss of power could stage them again, with all before them, and they would be announced as new.
  if (announce_) RM_TRY(sync_moves(inbox_.own, inbox_.view));
  const auto in_view = [this](const NumberedFile& file) { return inbox_.view / numbered_name(file.number, file.name); };
  for (; !stand_ins.empty(); stand_ins = stand_ins.subspan(1)) {
    const NumberedFile& stand_in = stand_ins.front();
    const fs::path& path = shown.emplace_back(in_view(stand_in));
    if (!announce_) continue;
    const fs::path begun = with_separator(stand_in, kMaybeAnnounced);
    if (Status announced = announce_(path, [&] { return rename_note(stand_in.path, begun); }); !announced) {
      std::ignore = move_file(begun, stand_in.path);
      // Left in view, they would be in doubt as soon as an importer or a clean-up took them.
      for (const NumberedFile& untold : stand_ins)
        std::ignore = move_file(in_view(untold), with_separator(untold, kStaged));
      return announced;
    }
    RM_TRY(rename_note(begun, with_separator(stand_in, kHandedOver)));
  }
  return {};
}

}  // namespace relaymesh::bank
