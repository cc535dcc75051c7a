#pragma once

#include "bank/folders/inbox.h"

namespace relaymesh::bank {

/// What follows the number in the names in a private folder. All but a staged file are empty.
inline constexpr char kStaged = '-';
/// A stand-in, from just before its file's move into view until the file is announced.
inline constexpr char kUnannounced = '^';
inline constexpr char kMaybeAnnounced = '=';
/// The staged file may have been in view too, and been taken from there.
inline constexpr char kMaybeShown = '#';

std::filesystem::path with_separator(const NumberedFile& file, char separator);

/// Tells of a file that has come into view, and calls `begin` just before. An error means that nobody was told.
using Announce = std::function<Status(const std::filesystem::path& file, const std::function<Status()>& begin)>;
/// How many bytes of paths, each with a newline, can be announced now with no wait for their reader.
using Room = std::function<size_t()>;

/// So many files may come into view and share a sync before the first is announced. A loss of power leaves them all in
/// doubt. See journal/shared-syncs.md.
inline constexpr size_t kMostFilesInRun = 64;

/// A collector's files on their way from its private folder into view. Each is first a draft, `SEQ_RANDOM`, and once
/// it is whole, `SEQ-NAME`.
///
/// The private folder shows how far each file has come, unless power was lost. So where that matters, a synced note
/// names the machine's boot for as long as a group is on the move. A stop by a signal leaves no note.
class Staging {
 public:
  /// Without `room`, each file is announced before the next is shown.
  Staging(InboxFolders inbox, Announce announce, Room room = {})
      : inbox_(std::move(inbox)), announce_(std::move(announce)), room_(std::move(room)) {}

  /// No other drafts have had these names, so none that an earlier run left half written can be taken for one.
  [[nodiscard]] std::function<std::filesystem::path(uint64_t seq)> drafts() const;
  Result<std::filesystem::path> stage(const SavedBatch& batch) const;
  /// Straight to the held folder.
  Result<std::filesystem::path> hold(const SavedBatch& batch) const;
  /// Whether the bank has the file already, as when the cursor was lost and the folder was not.
  [[nodiscard]] Result<bool> has_twin(const Batch& batch, const std::filesystem::path& staged) const;
  /// Whether a file of that name and those bytes is in view or in `done`, and can be no other peer's.
  [[nodiscard]] bool is_with_bank(const Batch& batch, const std::filesystem::path& file) const;
  /// Removes the drafts, and the files that the cursor has yet to pass.
  Status discard(const Cursor& cursor) const;
  /// The batches that are staged, and those that are in view and yet to be announced.
  [[nodiscard]] Result<SeqSet> waiting(bool with_unannounced = true) const;
  /// Those of these batches that are in view count as perhaps announced.
  Status doubt_announcements(const SeqSet& batches) const;
  /// Removes all that the private folder has of the batches through this one.
  Status drop_through(uint64_t seq) const;
  /// After a loss of power, marks the files that may have come further than the disk shows.
  Status recover() const;
  /// Shows and announces the staged files before `end`, in order. Adds them to `shown`, and takes them from `unshown`.
  Status show(uint64_t end, std::vector<std::filesystem::path>& shown, SeqSet& unshown) const;

 private:
  /// A file that was being moved may have both its names, as on btrfs. This takes one away, and gives the files that
  /// are staged again.
  [[nodiscard]] SeqSet mend_half_moves() const;
  Status show_each(const std::vector<NumberedFile>& files, std::vector<std::filesystem::path>& shown,
                   SeqSet& unshown) const;
  /// Whether another peer's batches come into the same folder.
  [[nodiscard]] bool is_shared() const;
  /// Gives the file's stand-in.
  [[nodiscard]] Result<NumberedFile> move_into_view(const NumberedFile& file, bool shared) const;
  /// How many files from the front may be in view before the first is announced. At least one.
  [[nodiscard]] size_t run_length(std::span<const NumberedFile> staged) const;
  Status announce(std::span<const NumberedFile> stand_ins, std::vector<std::filesystem::path>& shown) const;

  InboxFolders inbox_;
  Announce announce_;
  Room room_;
};

}  // namespace relaymesh::bank
