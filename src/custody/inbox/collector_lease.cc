#include "custody/inbox/collector_lease.h"

#include "custody/inbox/receiver.h"

namespace relaymesh::custody {
namespace {

/// A waiter can raise the numbers this far, which leaves as many again that it may quote.
constexpr uint64_t kMostLostLease = kMostStamp / 2;

}  // namespace

CollectorLease::CollectorLease(StoreContext& context, InboxBook& book, Receiver& receiver)
    : context_(context),
      book_(book),
      receiver_(receiver),
      awaiting_sender_(context.runtime),
      durable_at_start_(book.last()),
      alias_at_start_(book.lease().turn.alias),
      started_at_(context.runtime.now()),
      heard_at_(started_at_) {}

LeaseStatus CollectorLease::status() const {
  const LeaseRecord& lease = book_.lease();
  return {{lease.number, lease.collector}, std::max(heard_at_ + lease.term - context_.runtime.now(), Duration())};
}

bool CollectorLease::is_latest(const LeaseId& id) const {
  return id.number == book_.lease().number && id.collector == book_.lease().collector;
}

bool CollectorLease::stands(const LeaseId& id) const { return is_latest(id) && book_.lease().term > Duration(); }

uint64_t CollectorLease::last_readable() const { return std::max(receiver_.durable(), receiver_.once_released().seq); }

uint64_t CollectorLease::new_stamp() const { return 1 + context_.runtime.random().below(kMostStamp); }

uint64_t CollectorLease::within_chain(uint64_t through) const {
  // Any further claim is from a chain that both gateways have lost, whose numbers new batches will have.
  return receiver_.has_all() ? std::min(through, receiver_.durable()) : through;
}

void CollectorLease::follow_receiver() {
  if (receiver_.has_all() && !last_at_start_) last_at_start_ = receiver_.durable();
  follow_senders_turn();
  follow_start();
  if (receiver_.position()) {
    follow_missed_collection();
    awaiting_sender_.wake(0, book_.lease().kept_turn);
  }
  const LeaseRecord& stored = book_.lease();
  const uint64_t furthest = std::max({stored.claimed.through, stored.handed.claimed.through, stored.handed.presumed,
                                      stored.handed.by_earlier.through});
  const uint64_t lost = std::max(stored.lost_through, receiver_.once_released().seq);
  if (within_chain(furthest) == furthest && lost == stored.lost_through) return;
  // This is stored ahead of the refill, since a later start would find nothing lacking.
  LeaseRecord lease = stored;
  lease.lost_through = lost;
  HandedOver& handed = lease.handed;
  for (uint64_t* through :
       {&lease.claimed.through, &handed.claimed.through, &handed.presumed, &handed.by_earlier.through})
    *through = within_chain(*through);
  if (check_writable()) book_.set_lease(std::move(lease));
}

HandedOver CollectorLease::handed_so_far() const {
  const LeaseRecord& lease = book_.lease();
  HandedOver handed = lease.handed;
  if (lease.term == Duration()) return handed;
  // The lease's claim may be older than what a start has presumed, and then does not cover it.
  const uint64_t presumed = handed.by == lease.collector ? handed.presumed : 0;
  const uint64_t before_start = lacks_claims_ ? std::max(last_at_start_.value_or(last_readable()), presumed) : 0;
  handed.add(lease.collector, lease.claimed, std::max(before_start, lease.makes_claims ? 0 : last_readable()),
             new_stamp());
  return handed;
}

Outcome<void> CollectorLease::check_writable() const {
  if (context_.displaced) return context_.refuse_catching_up(book_.label());
  return context_.check_disk();
}

bool CollectorLease::resumes(const LeaseRequest& request) const {
  const LeaseRecord& last = book_.lease();
  return request.after == 0 && (last.number == 0 ? request.stamp != 0 : request.collector == last.collector);
}

std::optional<Outcome<CollectorLease::Taken>> CollectorLease::obstacle_to(const LeaseRequest& request) {
  if (const Outcome<void> writable = check_writable(); !writable) return tl::unexpected(writable.error());
  if (resumes(request)) return std::nullopt;
  if (const LeaseStatus held = status(); held.held_for > Duration()) return held;
  // This disk has lost the lease that was waited for. Its holder gets a term in which to come back.
  const Duration grace = started_at_ + request.term - context_.runtime.now();
  if (request.after > book_.lease().number && grace > Duration()) return LeaseStatus{.held_for = grace};
  // It must wait until this gateway knows whether its disk has gone back.
  if (receiver_.settled_collection()) return std::nullopt;
  if (start_ == Start::kCaughtUp || context_.runtime.now() < started_at_ + kConfirmationPatience)
    return context_.refuse_catching_up(book_.label());
  if (!use_waiver(request.collector)) return refuse_without_sender(request.collector, Refusal::Code::kCatchingUp);
  go_on_unaided();
  return std::nullopt;
}

void CollectorLease::take(const LeaseRequest& request, Reply<Taken> reply) {
  follow_start();
  follow_missed_collection();
  if ((request.through == 0 && request.stamp != 0) || obstacle_to(request)) return grant(request, std::move(reply));
  const auto go_on = [this, request, reply = std::move(reply)](const Outcome<void>& free) {
    free ? grant(request, reply) : reply(tl::unexpected(free.error()));
  };
  request.through == 0 ? await_start(request.collector, go_on) : before_claim(request.collector, go_on);
}

void CollectorLease::grant(const LeaseRequest& request, Reply<Taken> reply) {
  if (const auto obstacle = obstacle_to(request)) return reply(*obstacle);
  const LeaseRecord& last = book_.lease();
  LeaseRecord next = last;
  HandedOver& handed = next.handed = handed_so_far();
  if (handed.by == alias_of(request.collector)) handed.by = request.collector;
  if (request.after > last.number) handed.add("", {}, last_readable(), new_stamp());
  LeaseGrant grant{.number = std::max(last.number, std::min(request.after, kMostLostLease)) + 1,
                   .others = handed.by_others_than(request.collector),
                   .claimed = handed.by == request.collector ? handed.claimed : Reach{},
                   .lost_through = last.lost_through};
  // The last collector needs to hear what is presumed of it only if it has lost its position, and its stamp with that.
  // Its claims then say nothing of what it had before, so the presumption becomes one that they cannot take back.
  if (request.stamp == 0 && handed.by == request.collector) {
    grant.lost_through = std::max(grant.lost_through, handed.presumed);
    handed.claimed.through = std::max(handed.claimed.through, handed.presumed);
  }
  if (grant.claimed.stamp == 0) grant.claimed.stamp = request.stamp;
  if (request.collector != last.collector) {
    context_.on_event({Event::Level::kInfo, "collector_changed", book_.label(),
                       fmt::format("{} has lease {}", request.collector, grant.number)});
    next.turn_runs = false;
  }
  // Until this start has caught up, it cannot tell how far the earlier run could have come.
  lacks_claims_ = lacks_claims_ && resumes(request) && last.term > Duration() && !last_at_start_;
  std::tie(next.number, next.collector, next.term) = std::tie(grant.number, request.collector, request.term);
  next.makes_claims = request.through.has_value();
  next.claimed = {within_chain(request.through.value_or(0)), grant.claimed.stamp};
  heard_at_ = context_.runtime.now();
  const auto answer = [grant, reply = std::move(reply)](const Outcome<void>& stored) {
    stored ? reply(grant) : reply(tl::unexpected(stored.error()));
  };
  if (request.through != 0) return store_claim(std::move(next), answer);
  book_.set_lease(std::move(next));
  context_.reply_when_durable(answer);
}

void CollectorLease::renew(const LeaseId& id, Reach claim, Reply<bool> reply) {
  if (context_.displaced) return reply(context_.refuse_catching_up(book_.label()));
  if (!stands(id)) return reply(false);
  heard_at_ = context_.runtime.now();
  // A holder that makes no claims hands over for as long as its lease is renewed.
  if (claim.through == 0) return book_.lease().makes_claims ? reply(true) : before_collection(id, std::move(reply));
  before_claim(id.collector, [this, id, claim, reply = std::move(reply)](const Outcome<void>& free) {
    free ? record_claim(id, claim, reply) : reply(tl::unexpected(free.error()));
  });
}

void CollectorLease::before_collection(const LeaseId& id, Reply<bool> reply) {
  if (!stands(id)) return reply(false);
  await_start(id.collector, [this, id, reply = std::move(reply)](const Outcome<void>& free) {
    reply(free.map([&] { return stands(id); }));
  });
}

void CollectorLease::record_claim(const LeaseId& id, Reach claim, Reply<bool> reply) {
  if (!stands(id)) return reply(false);
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  LeaseRecord lease = book_.lease();
  // A lower one has been overtaken on its way.
  if (claim.through >= lease.claimed.through)
    lease.claimed = {within_chain(claim.through), claim.stamp != 0 ? claim.stamp : lease.claimed.stamp};
  store_claim(std::move(lease),
              [reply = std::move(reply)](const Outcome<void>& stored) { reply(stored.map([] { return true; })); });
}

void CollectorLease::release(const LeaseId& id, uint64_t through, Reply<bool> reply) {
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  if (!is_latest(id)) return reply(false);
  if (stands(id)) {
    LeaseRecord released = book_.lease();
    released.term = {};
    released.turn_runs = false;
    const Reach claim{within_chain(through), std::exchange(released.claimed, {}).stamp};
    released.handed.add(id.collector, claim, 0, new_stamp());
    book_.set_lease(std::move(released));
  }
  context_.reply_when_durable(
      [reply = std::move(reply)](const Outcome<void>& synced) { reply(synced.map([] { return true; })); });
}

}  // namespace relaymesh::custody
