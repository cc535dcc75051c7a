// How an inbox's leases outlive its disk. The first claim of each begins a turn, which the sender stores and shows
// again on every new channel. A disk that does not know that turn has gone back. See journal/collector-lease.md.

#include "custody/inbox/collector_lease.h"
#include "custody/inbox/receiver.h"

namespace relaymesh::custody {
namespace {

/// For the sender to store a turn that may go on without that.
constexpr Duration kTurnPatience = 2s;

/// The last batch that a collector can have had before this start.
uint64_t last_before_start(const Position& position, uint64_t durable_at_start) {
  return std::max(position.forked ? 0 : position.furthest().seq, durable_at_start);
}

}  // namespace

bool CollectorLease::needs_sender(const std::string& collector) const {
  const LeaseRecord& lease = book_.lease();
  const std::optional<Position>& position = receiver_.position();
  const bool keeps_turns = position ? position->turn.has_value() : lease.kept_turn > 0;
  const bool is_change = lease.turn.number > 0 && lease.turn.alias != alias_of(collector);
  const bool lacks_turn = keeps_turns && (is_change || lease.kept_turn < lease.awaited_turn);
  return (lacks_turn || lease.copy == CopyState::kHeld) && !receiver_.is_stopped();
}

tl::unexpected<Refusal> CollectorLease::refuse_without_sender() const {
  if (book_.lease().copy == CopyState::kHeld) {
    return refuse(Refusal::Code::kCatchingUp,
                  "this store was restored or copied, and {} does not answer to say which collector ran last. Wait for "
                  "it, or if this is that collector, run `relaymesh files take-over {}`",
                  book_.label(), book_.key().with.arguments());
  }
  return refuse(
      Refusal::Code::kCatchingUp,
      "{} does not answer, and it must store a change of collector, in case this gateway loses its disk. Wait "
      "for it, start the last collector again, or run `relaymesh files take-over {}`",
      book_.label(), book_.key().with.arguments());
}

void CollectorLease::waive_sender() { is_waived_ = true; }

void CollectorLease::before_claim(const std::string& collector, Reply<void> go_on) {
  if (!receiver_.position() && !receiver_.has_all() && !receiver_.is_stopped()) {
    const Deadline deadline(started_at_ + kConfirmationPatience);
    // A batch that has come since the start shows that the sender is there, and its position is on the way.
    const bool is_coming = receiver_.durable() > durable_at_start_;
    if (is_coming || awaiting_sender_.may_wait(deadline)) {
      return awaiting_sender_.add(0, is_coming ? context_.runtime.now() + kConfirmationPatience : deadline, [=, this] {
        if (is_coming && !receiver_.position()) return go_on(context_.refuse_catching_up(book_.label()));
        before_claim(collector, go_on);
      });
    }
  }
  if (is_waived_ || !needs_sender(collector)) return go_on({});
  // A turn that the sender may or may not have stored holds up the last collector too, so none is begun in vain.
  receiver_.await_echo(
      [this, go_on](bool was_echoed) { go_on(was_echoed ? Outcome<void>() : refuse_without_sender()); });
}

void CollectorLease::store_claim(LeaseRecord lease, Reply<void> reply) {
  const bool is_needed = needs_sender(lease.collector) && !std::exchange(is_waived_, false);
  const bool begins = !std::exchange(lease.turn_runs, true);
  // A sender that has yet to store the last turn is probably away.
  const bool waits = is_needed || (begins && lease.kept_turn >= lease.turn.number && receiver_.has_link());
  if (begins) {
    lease.turn = {std::min(lease.turn.number + 1, kMaxSeq), alias_of(lease.collector),
                  lease.handed.by_others_than(lease.collector)};
  }
  if (lease.copy == CopyState::kHeld) lease.copy = CopyState::kWaived;
  lease.awaited_turn = is_needed ? lease.turn.number : 0;
  const Instant deadline = context_.runtime.now() + (is_needed ? kConfirmationPatience : kTurnPatience);
  book_.set_lease(std::move(lease));
  context_.reply_when_durable([=, this, turn = book_.lease().turn](const Outcome<void>& synced) {
    if (synced) receiver_.show_turn(turn);
    synced&& waits ? await_turn(turn.number, deadline, reply) : reply(synced);
  });
}

void CollectorLease::await_turn(uint64_t number, Instant deadline, Reply<void> reply) {
  const LeaseRecord& lease = book_.lease();
  const std::optional<Position>& position = receiver_.position();
  if (lease.kept_turn >= number || (position && !position->turn)) return reply({});
  if (awaiting_sender_.may_wait(deadline))
    return awaiting_sender_.add(number, deadline, [=, this] { await_turn(number, deadline, reply); });
  reply(lease.awaited_turn >= number ? refuse_without_sender() : Outcome<void>());
}

void CollectorLease::follow_folder() {
  const std::string& identity = context_.options.folder_identity;
  const bool is_heard = receiver_.position().has_value();
  const bool has_moved = !identity.empty() && book_.lease().folder_identity != identity;
  if (!(has_moved || (is_heard && book_.lease().copy != CopyState::kSettled)) || !check_writable()) return;
  LeaseRecord lease = book_.lease();
  if (has_moved && !std::exchange(lease.folder_identity, identity).empty()) {
    lease.copy = CopyState::kHeld;
    // The last collector, or an inbox's first, may have run while the sender was away.
    lease.lost_through = std::max(lease.lost_through, durable_at_start_);
    if (HandedOver& handed = lease.handed; lease.turn_runs && lease.kept_turn > 0) {
      // `handed` may still name the collector before the holder, which could not have come back without the sender.
      handed.add(lease.collector, lease.claimed, durable_at_start_, new_stamp());
    } else if (!handed.by.empty()) {
      handed.presumed = std::max(handed.presumed, durable_at_start_);
      handed.stamp = new_stamp();
    }
  }
  book_.set_lease(lease);
  if (!is_heard || std::exchange(lease.copy, CopyState::kSettled) == CopyState::kSettled) return;
  // That run may also have had batches that the copy lacks, and only the sender knows how many there were.
  const uint64_t through = last_before_start(*receiver_.position(), durable_at_start_);
  lease.lost_through = std::max(lease.lost_through, through);
  if (lease.turn.number > 0) restore_turn(lease, book_.lease().turn, through);
  book_.set_lease(std::move(lease));
}

void CollectorLease::follow_senders_turn() {
  const std::optional<Position>& position = receiver_.position();
  if (!position) return;
  follow_folder();
  const CollectorTurn kept = position->turn.value_or(CollectorTurn{});
  if (kept.number > book_.lease().kept_turn) {
    LeaseRecord lease = book_.lease();
    // A collector hands over in order, so its later turn covers an earlier one.
    if (kept.number > lease.turn.number || kept.alias != lease.turn.alias || kept.others != lease.turn.others) {
      restore_turn(lease, kept, last_before_start(*position, durable_at_start_));
      lease.awaited_turn = 0;
    }
    lease.kept_turn = kept.number;
    is_waived_ = false;
    book_.set_lease(std::move(lease));
    context_.store->when_durable([this, turn = book_.lease().turn] {
      if (!context_.failed()) receiver_.show_turn(turn);
    });
  }
  awaiting_sender_.wake(0, position->turn ? book_.lease().kept_turn : kMaxSeq);
}

void CollectorLease::restore_turn(LeaseRecord& lease, const CollectorTurn& turn, uint64_t through) const {
  HandedOver known = handed_so_far();
  if (alias_of(known.by) == turn.alias) known.by = turn.alias;
  const Reach others = known.by_others_than(turn.alias);
  // The sender's turn accounts for all that this disk knows, unless there were claims that the sender never heard of.
  const bool knows_more =
      lease.kept_turn < std::max<uint64_t>(lease.turn.number, 1) && others.through > 0 && others != turn.others;
  lease.handed = {
      .by = turn.alias,
      .claimed = known.by == turn.alias ? known.claimed : Reach{},
      .presumed = through,
      .stamp = new_stamp(),
      .by_earlier = knows_more ? Reach{std::max(others.through, turn.others.through), new_stamp()} : turn.others};
  lease.lost_through = std::max(lease.lost_through, through);
  // Its holder was granted it without this news.
  lease.term = {};
  lease.claimed = {};
  lease.turn = turn;
  lease.turn_runs = false;
}

}  // namespace relaymesh::custody
