#pragma once

#include "bank/folders/inbox.h"

namespace relaymesh::bank {

/// What the staff have found out about a file in doubt.
enum class Settlement : uint8_t {
  /// The bank has had it.
  kDone,
  /// The bank lacks it.
  kAgain,
};

/// The batches of an inbox that the bank may or may not have had. No system call both hands over a file and records
/// that, so a kill or a loss of power can leave one, and so can another collector. Neither it nor a later batch is
/// shown, announced or collected until the staff settle it, or another collector collects it.
///
/// The cursor lists them. Each waits as a staged file, unless it was in view already. A settlement is an empty
/// `SEQ!done` or `SEQ!again` in the private folder, so it needs neither a gateway nor a running collector.
class Doubts {
 public:
  explicit Doubts(InboxFolders inbox) : inbox_(std::move(inbox)) {}

  /// For the collector. Adds the doubts that `Staging` has noted, and carries out the settlements of the batches that
  /// the cursor has passed. It calls `save` if that changes the cursor, and may be interrupted anywhere.
  Status review(const Cursor& cursor, const std::function<Status(Cursor)>& save) const;
  /// Withdraws any `again` or `fetch` for these batches that is yet to be carried out. The bank may have had them
  /// since.
  [[nodiscard]] Status reopen(const SeqSet& batches) const;
  /// Fails, and says what the staff can do, if the next batch to be handed over is in doubt.
  [[nodiscard]] Status check(const Cursor& cursor, const PeerChannel& peer) const;

  /// For the staff. Those of the saved cursor that have no settlement yet.
  [[nodiscard]] Result<SeqSet> unsettled() const;
  /// Their files' names. One that is yet to be fetched has only its number.
  [[nodiscard]] std::vector<std::string> names_of(const SeqSet& batches, size_t most) const;
  [[nodiscard]] Status settle(const SeqSet& batches, Settlement settlement) const;

 private:
  /// What the private folder has of one batch.
  struct Traces;

  [[nodiscard]] Result<std::map<uint64_t, Traces>> list_traces() const;
  [[nodiscard]] Result<bool> raises_doubt(uint64_t seq, const Traces& traces, const Cursor& cursor) const;
  [[nodiscard]] Result<bool> is_in_view(const NumberedFile& stand_in) const;
  Status carry_out(uint64_t seq, const Traces& traces, Cursor& next) const;

  InboxFolders inbox_;
};

}  // namespace relaymesh::bank
