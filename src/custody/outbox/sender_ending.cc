// A sender whose channel is leaving the map, or has left it: its final statement, the receiver's, and a fork that can
// no longer be found again from the peer.

#include "custody/outbox/sender.h"
#include "custody/recovery/ending.h"

namespace relaymesh::custody {

void Sender::take_ending() {
  const Ending ending = ending_of(context_, book_);
  const bool has_left = map_status_ == MapStatus::kRemoved;
  // This gateway may have been stopped for as long as the channel was away.
  if (has_left || ending.version > book_.last_end().version) book_.set_last_end({ending.version, last_offered()});
  // A stream that has begun could not pass the mark on.
  if (book_.forked() || (link_ && !has_left)) return;
  for (const Mark& mark : ending.marks()) {
    if (mark.seq > book_.collected() && mark.seq <= book_.receipted()) take_mark(mark);
  }
}

void Sender::tell_of_last_end(Position& position) const {
  if (book_.last_end() == OutboxBook::LastEnd{}) return;
  const uint64_t at_end = std::min(book_.last_end().sent, last_offered());
  position.perhaps_collected = at_end > book_.collected() ? at_end : 0;
}

Outcome<std::string> Sender::final_statement() const {
  using enum Refusal::Code;
  const bool is_closing = map_status_ == MapStatus::kClosing;
  if (!is_closing && map_status_ != MapStatus::kRemoved) {
    return refuse(kInvalid, "the session to {} still takes batches. Ask the operator to close it first", book_.label());
  }
  if (forked()) return refuse(kForked, "the session to {} is forked, so its last batch is in doubt", book_.label());
  if (!is_settled() && is_closing) return context_.refuse_catching_up(book_.label());
  if (!is_settled()) {
    return refuse(kCatchingUp,
                  "the session to {} left the map before this gateway compared chains, so its disk may be an old one. "
                  "Only that bank can give the statement now",
                  book_.label());
  }
  if (is_closing && book_.receipted() < book_.last()) {
    return refuse(kCatchingUp, "the session to {} has receipts through batch {} of {}. Try again once it is empty",
                  book_.label(), book_.receipted(), book_.last());
  }
  // A closing session's last batch is final only if the very next map drops it.
  const uint64_t ended_by = context_.map->version + (is_closing ? 1 : 0);
  return sign_final_statement(context_, book_, {ended_by, book_.receipted(), book_.collected()}, book_.mark());
}

Fork Sender::stored_fork(uint64_t after, size_t most) const {
  Fork fork{.reason = "it was forked when it left the map. The fork can be resolved once the operator brings it back",
            .agreed_seq = book_.doubted_after()};
  uint64_t seq = std::max({after, book_.doubted_after(), book_.chain().base().seq});
  while (seq < book_.last() && fork.in_doubt.size() < most) {
    Read<BatchInfo> batch = book_.chain().info(++seq);
    if (!batch) break;
    fork.in_doubt.push_back(
        {.batch = std::move(*batch), .had_receipt = seq <= book_.receipted() && !book_.is_stopped(seq)});
  }
  return fork;
}

}  // namespace relaymesh::custody
