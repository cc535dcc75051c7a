#pragma once

#include "custody/intake.h"
#include "custody/messages.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Fetches back, over one channel, the uncollected batches that only the receiver holds, so that two copies exist
/// again.
class Fetcher {
 public:
  using Supply = std::function<void(uint64_t seq, store::PayloadPtr payload)>;

  Fetcher(Context& context, const Book& book, protocol::SendChannel& channel, Supply supply);

  /// Carries on, if the disk has room again.
  void advance();

 private:
  struct Piece {
    BytesQuestion question;
    bool is_last = false;
    std::optional<Buffer> bytes;
  };

  /// Nothing when there is no more to ask.
  std::optional<Piece> next_piece();
  void store_answers();
  void finish_batch();

  Context& context_;
  const Book& book_;
  protocol::SendChannel& channel_;
  Supply supply_;

  std::deque<Piece> asked_;
  /// The batch that is being asked for, or the last one looked at.
  BytesQuestion cursor_;
  uint64_t pieces_left_ = 0;
  bool asked_all_ = false;

  std::optional<Intake> intake_;
  uint64_t intake_seq_ = 0;
  bool intake_ended_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
