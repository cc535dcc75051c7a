// How an inbox's leases outlive its disk. A start cannot tell a restart from a restore, so three rules hold:
//
// 1. The first claim of each lease begins a turn, which the sender stores and shows on every new channel. Unless it is
//    the last turn's collector, it hands over nothing before that.
// 2. After a start, no lease claims or collects until the sender is heard, unless the store is a live one. Nor is one
//    granted to a collector with no position.
// 3. The last turn's collector is then presumed to have had every batch so far, since it can run without the sender.
//
// So every other collector is told of all that may have been handed over, and the last has its own position.
// tests/models/lease.cc has the rules, and journal/start-catches-up.md the reasons.

#include "custody/inbox/collector_lease.h"
#include "custody/inbox/receiver.h"

namespace relaymesh::custody {
namespace {

/// For the sender to store a turn that may go on without that.
constexpr Duration kTurnPatience = 2s;
/// For the staff to start the collector that they mean, or to see its refusal and answer it.
constexpr Duration kWaiverLife = 10min;
constexpr size_t kMostTurnedAway = 8;

/// The last batch that a collector can have had before this start. A fork only puts off the return of those past it.
uint64_t last_before_start(const Position& position, uint64_t durable_at_start) {
  return std::max(position.furthest().seq, durable_at_start);
}

/// Its holder was granted it without news of what others may have handed over, and must ask again.
void end_for_news(LeaseRecord& lease) {
  lease.term = {};
  lease.claimed = {};
  lease.turn_runs = false;
}

/// Under no name, so that the last collector is told too. Its own claim stays, by which it knows its position.
LeaseRecord with_doubt_for_all(LeaseRecord lease, HandedOver handed, Reach doubt, uint64_t stamp) {
  handed.by_earlier = {std::max(handed.by_earlier.through, doubt.through), doubt.stamp};
  handed.stamp = stamp;
  lease.handed = std::move(handed);
  end_for_news(lease);
  return lease;
}

}  // namespace

bool CollectorLease::needs_sender(const std::string& collector) const {
  const LeaseRecord& lease = book_.lease();
  if (receiver_.is_stopped()) return false;
  return lease.turn.alias != alias_of(collector) || lease.kept_turn < lease.awaited_turn;
}

tl::unexpected<Refusal> CollectorLease::refuse_without_sender(const std::string& collector, Refusal::Code code) {
  turned_away_[collector] = context_.runtime.now();
  if (turned_away_.size() > kMostTurnedAway)
    turned_away_.erase(std::ranges::min_element(turned_away_, {}, [](const auto& one) { return one.second; }));
  const std::string command =
      fmt::format("`relaymesh files take-over {} --collector {:?}`", book_.key().with.arguments(), collector);
  if (start_ != Start::kCaughtUp) {
    return refuse(code,
                  "this gateway has started, and {} does not answer to say which collector ran last. Wait for it, or "
                  "if you know that this one did, run {}",
                  book_.label(), command);
  }
  return refuse(code,
                "{} does not answer, and it must store each new collector, in case this gateway loses its disk. Wait "
                "for it, start the last collector again, or run {}",
                book_.label(), command);
}

Outcome<void> CollectorLease::waive_sender(const std::string& collector) {
  const Instant now = context_.runtime.now();
  std::erase_if(turned_away_, [now](const auto& one) { return one.second + kWaiverLife < now; });
  if (collector.empty() && turned_away_.size() > 1) {
    std::string names;
    for (const auto& [name, at] : turned_away_) names += fmt::format(" {:?}", name);
    return refuse(Refusal::Code::kInvalid, "several collectors wait for {}, so name the one that may go on:{}",
                  book_.label(), names);
  }
  waiver_ = {collector, now + kWaiverLife};
  turned_away_.erase(collector);
  receiver_.vouch_for_outcomes();
  return {};
}

bool CollectorLease::use_waiver(const std::string& collector) {
  if (context_.runtime.now() > waiver_.lapses_at || (!waiver_.collector.empty() && waiver_.collector != collector))
    return false;
  waiver_ = {collector, Instant::max()};
  turned_away_.erase(collector);
  return true;
}

void CollectorLease::await_start(const std::string& collector, Reply<void> go_on) {
  follow_start();
  follow_missed_collection();
  if (start_ == Start::kCaughtUp || receiver_.is_stopped()) return go_on({});
  const Deadline deadline(started_at_ + kConfirmationPatience);
  // A batch that has come since the start shows that the sender is there, and its position is on the way.
  const bool is_coming = receiver_.durable() > durable_at_start_ && receiver_.has_link();
  const auto conclude = [=, this] {
    if (start_ == Start::kCaughtUp || receiver_.is_stopped()) return go_on({});
    if (!use_waiver(collector)) return go_on(refuse_without_sender(collector, Refusal::Code::kCatchingUp));
    go_on_unaided();
    go_on({});
  };
  const bool is_waived = waiver_.collector == collector && start_ == Start::kUnaided;
  if (is_waived || !(is_coming || awaiting_sender_.may_wait(deadline))) return conclude();
  awaiting_sender_.add(0, is_coming ? context_.runtime.now() + kConfirmationPatience : deadline, conclude);
}

void CollectorLease::before_claim(const std::string& collector, Reply<void> go_on) {
  await_start(collector, [this, collector, go_on = std::move(go_on)](const Outcome<void>& started) {
    if (!started || !needs_sender(collector) || use_waiver(collector)) return go_on(started);
    // A turn that the sender may or may not have stored holds up the last collector too, so none is begun in vain.
    receiver_.await_echo([this, collector, go_on](bool was_echoed) {
      go_on(was_echoed ? Outcome<void>() : refuse_without_sender(collector, Refusal::Code::kCatchingUp));
    });
  });
}

void CollectorLease::store_claim(LeaseRecord lease, Reply<void> reply) {
  const bool is_needed = needs_sender(lease.collector) && !use_waiver(lease.collector);
  const bool begins = !std::exchange(lease.turn_runs, true);
  // A sender that has yet to store the last turn is probably away.
  const bool waits = is_needed || (begins && lease.kept_turn >= lease.turn.number && receiver_.has_link());
  if (begins) {
    lease.turn = {std::min(lease.turn.number + 1, kMaxSeq), alias_of(lease.collector),
                  lease.handed.by_others_than(lease.collector)};
  }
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
  if (lease.kept_turn >= number) {
    // The next owner must not take the turn for one that is still awaited.
    return lease.awaited_turn >= number ? context_.reply_when_durable(std::move(reply)) : reply({});
  }
  if (awaiting_sender_.may_wait(deadline))
    return awaiting_sender_.add(number, deadline, [=, this] { await_turn(number, deadline, reply); });
  // The claim is stored, so this can be no plain refusal.
  reply(lease.awaited_turn >= number ? refuse_without_sender(lease.collector, Refusal::Code::kInDoubt)
                                     : Outcome<void>());
}

void CollectorLease::go_on_unaided() {
  if (start_ != Start::kUnheard) return;
  start_ = Start::kUnaided;
  presume_lost_run(durable_at_start_);
}

void CollectorLease::follow_start() {
  if (start_ == Start::kCaughtUp) return;
  const std::optional<Position>& position = receiver_.position();
  if (!position && !receiver_.has_live_store()) {
    if (receiver_.is_stopped()) go_on_unaided();
    return;
  }
  const bool was_unaided = std::exchange(start_, Start::kCaughtUp) == Start::kUnaided;
  turned_away_.clear();
  if (!position || receiver_.has_live_store()) return;
  const uint64_t through = last_before_start(*position, durable_at_start_);
  presume_lost_run(through);
  // The disk had gone back, and a collector may since have made its position from what that showed.
  if (was_unaided && position->receipted > durable_at_start_ && book_.lease().number > 0)
    book_.set_lease(with_doubt_for_all(book_.lease(), handed_so_far(), {through, new_stamp()}, new_stamp()));
}

void CollectorLease::presume_lost_run(uint64_t through) {
  if (alias_at_start_.empty() || through <= book_.collected()) return;
  LeaseRecord lease = book_.lease();
  if (lease.term > Duration() && alias_of(lease.collector) == alias_at_start_) {
    lease.handed.add(lease.collector, {0, lease.claimed.stamp}, through, new_stamp());
    return book_.set_lease(std::move(lease));
  }
  // Another holder has handed over only in a turn that this disk or the sender has, if the sender keeps any.
  if (lease.turn_runs || lease.kept_turn == 0) lease.handed = handed_so_far();
  HandedOver& handed = lease.handed;
  if (alias_of(handed.by) == alias_at_start_) handed.by = alias_at_start_;
  handed.add(alias_at_start_, {0, handed.by == alias_at_start_ ? handed.claimed.stamp : 0}, through, new_stamp());
  end_for_news(lease);
  book_.set_lease(std::move(lease));
}

void CollectorLease::follow_missed_collection() {
  const uint64_t missed = receiver_.missed_collection().value_or(0);
  if (missed <= missed_through_) return;
  missed_through_ = missed;
  book_.set_lease(with_doubt_for_all(book_.lease(), handed_so_far(), {missed, new_stamp()}, new_stamp()));
}

void CollectorLease::follow_senders_turn() {
  const std::optional<Position>& position = receiver_.position();
  if (!position) return;
  const CollectorTurn kept = position->turn;
  if (kept.number > book_.lease().kept_turn) {
    LeaseRecord lease = book_.lease();
    // A collector hands over in order, so its later turn covers an earlier one.
    if (kept.number > lease.turn.number || kept.alias != lease.turn.alias || kept.others != lease.turn.others) {
      restore_turn(lease, kept, last_before_start(*position, durable_at_start_));
      lease.awaited_turn = 0;
      start_ = Start::kCaughtUp;
    }
    lease.kept_turn = kept.number;
    waiver_ = {};
    turned_away_.clear();
    book_.set_lease(std::move(lease));
    context_.store->when_durable([this, turn = book_.lease().turn] {
      if (!context_.failed()) receiver_.show_turn(turn);
    });
  }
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
  end_for_news(lease);
  lease.turn = turn;
}

}  // namespace relaymesh::custody
