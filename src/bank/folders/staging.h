#pragma once

#include "bank/folders/inbox.h"

namespace relaymesh::bank {

/// With the peer, it names a private folder inside the folder itself, which other peers may share.
inline constexpr std::string_view kCollectorPrefix = ".relaymesh-from-";

/// Tells of a file that has come into view, and then calls `record`. Until that call, the next run tells of it too.
using Announce = std::function<Status(const std::filesystem::path& file, const std::function<Status()>& record)>;

/// A collector's files on their way from its private folder into view. Each is first a draft, `SEQ_RANDOM`, and once
/// it is whole, `SEQ-NAME`. An empty `SEQ=NAME` stands for it from just before its move until it is announced.
class Staging {
 public:
  Staging(Inbox inbox, Announce announce) : inbox_(std::move(inbox)), announce_(std::move(announce)) {}

  /// No other drafts have had these names, so none that an earlier run left half written can be taken for one.
  [[nodiscard]] std::function<std::filesystem::path(uint64_t seq)> drafts() const;
  Result<std::filesystem::path> stage(const SavedBatch& batch) const;
  /// Straight to the held folder.
  Result<std::filesystem::path> hold(const SavedBatch& batch) const;
  /// Whether the bank has the file already, as when the cursor was lost and the folder was not.
  [[nodiscard]] Result<bool> has_twin(const Batch& batch, const std::filesystem::path& staged) const;
  /// Removes the drafts, and the files that the cursor has yet to pass.
  Status discard(const Cursor& cursor) const;
  /// A loss of power can leave a file that was being moved with both its names, as on btrfs. This takes one away.
  /// It fails for as long as a staged file's other name seems to have been taken by the bank.
  Status mend_half_moves() const;
  /// Shows and announces every staged file, in order. Adds the new files to `shown`, and takes from `unshown`.
  Status show(std::vector<std::filesystem::path>& shown, SeqSet& unshown) const;

 private:
  /// To move or remove one of a file's names changes the file. Nothing else should have, since the machine started.
  Status check_untaken(const SeqSet& undone) const;
  /// Whether another peer's batches come into the same folder.
  [[nodiscard]] bool is_shared() const;
  /// Gives the file's stand-in.
  [[nodiscard]] Result<NumberedFile> move_into_view(const NumberedFile& file, bool shared) const;
  Status announce(const NumberedFile& stand_in, std::vector<std::filesystem::path>& shown) const;

  Inbox inbox_;
  Announce announce_;
};

}  // namespace relaymesh::bank
