#pragma once

#include "bank/folders/inbox.h"

namespace relaymesh::bank {

/// A name in the private folder is a batch's number, a separator and a file name. The separator gives the batch's
/// state. `kStaged` is for the complete file, which waits to be shown. The others are for empty marker files.
inline constexpr char kStaged = '-';
/// Marks a *stand-in*, which exists from just before its file moves into view until the announcement begins.
inline constexpr char kUnannounced = '^';
/// The stand-in's announcement has begun, or power was lost, so the bank may have been told of the file.
inline constexpr char kMaybeAnnounced = '=';
/// The record of a hand-over, unless the staged file is still there. It lasts until the cursor has that record. A
/// stand-in becomes one once its file is announced. With no announcements, it is made just before the move into view.
inline constexpr char kHandedOver = '@';
/// Power was lost while the staged file may have been moving into view, so the bank may already have taken it.
inline constexpr char kMaybeShown = '#';

std::filesystem::path with_separator(const NumberedFile& file, char separator);

/// Tells the bank the path of a file that has come into view. It must call `begin` just before it does so. An error
/// means that nobody was told.
using Announce = std::function<Status(const std::filesystem::path& file, const std::function<Status()>& begin)>;
/// How many bytes of paths, each with a newline, can be announced now with no wait for their reader.
using Room = std::function<size_t()>;

/// The most files that move into view together, and share one sync, before the first is announced. A loss of power
/// leaves them all in doubt. See journal/shared-syncs.md.
inline constexpr size_t kMostFilesInRun = 64;

/// Moves the batches that a collector has downloaded from its private folder into *view*, the folder that the bank
/// reads, and announces each. A file is a *draft*, `SEQ_RANDOM`, while it is written, and is *staged*, as `SEQ-NAME`,
/// once it is whole.
///
/// The private folder shows how far each file has come, unless power was lost or the volume failed. To detect that, a
/// synced note names the volume's mounting while files are moving. A note of another mounting means that the move was
/// cut short. A clean stop by a signal leaves no such note.
class Staging {
 public:
  /// Without `room`, each file is announced before the next is shown.
  Staging(InboxFolders inbox, Announce announce, Room room = {})
      : inbox_(std::move(inbox)), announce_(std::move(announce)), room_(std::move(room)) {}

  /// Returns a function that names each batch's draft. The names are new, so a draft that an earlier run left half
  /// written cannot be mistaken for one of these.
  [[nodiscard]] std::function<std::filesystem::path(uint64_t seq)> drafts() const;
  Result<std::filesystem::path> stage(const SavedBatch& batch) const;
  /// Moves the batch's draft to the `held` folder, where it is not shown.
  Result<std::filesystem::path> hold(const SavedBatch& batch) const;
  /// Whether the file is in view already, or else held, as when the cursor was lost and the folder was not.
  [[nodiscard]] Result<bool> has_twin(const Batch& batch, const std::filesystem::path& staged, bool or_held) const;
  /// Lets the twin in view take the staged file's place. Says whether it is known never to have been announced.
  [[nodiscard]] Result<bool> adopt_twin(uint64_t seq, const std::filesystem::path& staged) const;
  /// Whether a file with the batch's name and bytes is in view or in `done`. False if other peers share the folder,
  /// since the file could be theirs.
  [[nodiscard]] bool is_with_bank(const Batch& batch, const std::filesystem::path& file) const;
  /// Removes every draft, and the staged files of the batches that the cursor still wants.
  Status discard(const Cursor& cursor) const;
  /// The batches that are staged, and those that are in view and yet to be announced.
  [[nodiscard]] Result<SeqSet> waiting(bool with_unannounced = true) const;
  /// The batches whose hand-overs the private folder records.
  [[nodiscard]] Result<SeqSet> handed_over() const;
  /// Removes those records, once the saved cursor has them.
  Status forget_hand_overs(const Cursor& saved) const;
  /// Changes the stand-ins of these batches from unannounced to maybe announced.
  Status doubt_announcements(const SeqSet& batches) const;
  /// Removes the private folder's files and markers for every batch up to and including `seq`.
  Status drop_through(uint64_t seq) const;
  /// After a loss of power, marks the files that may have come further than the disk shows.
  Status recover() const;
  /// Shows and announces the due batches, in order, until one is not there. Adds their files to `shown`. Takes a batch
  /// from `unmoved` as soon as its file may have moved.
  Status show(const SeqSet& due, std::vector<std::filesystem::path>& shown, SeqSet& unmoved) const;

 private:
  /// A loss of power during a move can leave a file under both its old and new names, as on btrfs. This removes one of
  /// the names, and returns the batches whose move into view it undid.
  [[nodiscard]] SeqSet mend_half_moves() const;
  Status show_each(std::span<const NumberedFile> files, const std::filesystem::path& note,
                   std::vector<std::filesystem::path>& shown, SeqSet& unmoved) const;
  /// Whether another peer's batches come into the same folder.
  [[nodiscard]] bool is_shared() const;
  /// Returns the stand-in, unless its file is gone.
  [[nodiscard]] Result<NumberedFile> find_in_view(const NumberedFile& stand_in) const;
  /// Moves a staged file into view under a free name, and returns its marker, which is a further name of `note`.
  [[nodiscard]] Result<NumberedFile> move_into_view(const NumberedFile& file, bool shared,
                                                    const std::filesystem::path& note, SeqSet& unmoved) const;
  /// How many files from the front may be in view before the first is announced. At least one.
  [[nodiscard]] size_t run_length(std::span<const NumberedFile> staged) const;
  /// If that fails, the files that nobody was told of are staged again.
  Status announce(std::span<const NumberedFile> stand_ins, std::vector<std::filesystem::path>& shown) const;

  InboxFolders inbox_;
  Announce announce_;
  Room room_;
};

}  // namespace relaymesh::bank
