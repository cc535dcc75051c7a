#include "custody/inbox/collector_lease.h"

#include "custody/inbox/receiver.h"

namespace relaymesh::custody {
namespace {

/// A waiter can raise the numbers this far, which leaves as many again that it may quote.
constexpr uint64_t kMostLostLease = kMostStamp / 2;

}  // namespace

CollectorLease::CollectorLease(Context& context, InboxBook& book, const Receiver& receiver)
    : context_(context), book_(book), receiver_(receiver), started_at_(context.runtime.now()), heard_at_(started_at_) {}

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
  const uint64_t claimed = within_chain(book_.lease().claimed.through);
  const uint64_t lost = std::max(book_.lease().lost_through, receiver_.once_released().seq);
  if (claimed == book_.lease().claimed.through && lost == book_.lease().lost_through) return;
  // This is stored ahead of the refill, since a later start would find nothing lacking.
  LeaseRecord lease = book_.lease();
  std::tie(lease.claimed.through, lease.lost_through) = std::pair(claimed, lost);
  if (check_writable()) book_.set_lease(std::move(lease));
}

HandedOver CollectorLease::handed_so_far() const {
  const LeaseRecord& lease = book_.lease();
  HandedOver handed = lease.handed;
  if (lease.term == Duration()) return handed;
  const uint64_t before_start = lacks_claims_ ? last_at_start_.value_or(last_readable()) : 0;
  handed.add(lease.collector, lease.claimed, lease.makes_claims ? before_start : last_readable(), new_stamp());
  return handed;
}

Outcome<void> CollectorLease::check_writable() const {
  if (context_.displaced) return context_.refuse_catching_up(book_.label());
  return context_.check_disk();
}

void CollectorLease::take(const LeaseRequest& request, Reply<std::variant<LeaseGrant, LeaseStatus>> reply) {
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  const LeaseRecord& last = book_.lease();
  const Instant now = context_.runtime.now();
  // Any other must wait until this gateway knows whether its disk has gone back.
  const bool resumes =
      request.after == 0 && (last.number == 0 ? request.stamp != 0 : request.collector == last.collector);
  // This disk has lost the lease that was waited for. Its holder gets a term in which to come back.
  const bool has_lost_one = request.after > last.number;
  if (!resumes) {
    if (const LeaseStatus held = status(); held.held_for > Duration()) return reply(held);
    if (has_lost_one && now < started_at_ + request.term)
      return reply(LeaseStatus{.held_for = started_at_ + request.term - now});
    if (!receiver_.settled_collection()) return reply(context_.refuse_catching_up(book_.label()));
  }

  HandedOver handed = handed_so_far();
  if (has_lost_one) handed.add("", {}, last_readable(), new_stamp());
  LeaseGrant grant{.number = std::max(last.number, std::min(request.after, kMostLostLease)) + 1,
                   .others = handed.by_others_than(request.collector),
                   .claimed = handed.by == request.collector ? handed.claimed : Reach{},
                   .lost_through = last.lost_through};
  if (grant.claimed.stamp == 0) grant.claimed.stamp = request.stamp;
  if (request.collector != last.collector) {
    context_.on_event({Event::Level::kInfo, "collector_changed", book_.label(),
                       fmt::format("{} has lease {}", request.collector, grant.number)});
  }
  // Until this start has caught up, it cannot tell how far the earlier run could have come.
  lacks_claims_ = lacks_claims_ && resumes && last.term > Duration() && !last_at_start_;
  book_.set_lease({grant.number, request.collector, request.term, request.through.has_value(), std::move(handed),
                   Reach{within_chain(request.through.value_or(0)), grant.claimed.stamp}, grant.lost_through});
  heard_at_ = now;
  context_.reply_when_durable([grant, reply = std::move(reply)](const Outcome<void>& synced) {
    synced ? reply(grant) : reply(tl::unexpected(synced.error()));
  });
}

void CollectorLease::renew(const LeaseId& id, Reach claim, Reply<bool> reply) {
  if (context_.displaced) return reply(context_.refuse_catching_up(book_.label()));
  if (!stands(id)) return reply(false);
  heard_at_ = context_.runtime.now();
  if (claim.through == 0) return reply(true);
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  // A lower one has been overtaken on its way.
  if (LeaseRecord lease = book_.lease(); claim.through >= lease.claimed.through) {
    lease.claimed = {within_chain(claim.through), claim.stamp != 0 ? claim.stamp : lease.claimed.stamp};
    book_.set_lease(std::move(lease));
  }
  reply_once_synced(std::move(reply));
}

void CollectorLease::release(const LeaseId& id, uint64_t through, Reply<bool> reply) {
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  if (!is_latest(id)) return reply(false);
  if (stands(id)) {
    LeaseRecord released = book_.lease();
    released.term = {};
    const Reach claim{within_chain(through), std::exchange(released.claimed, {}).stamp};
    released.handed.add(id.collector, claim, 0, new_stamp());
    book_.set_lease(std::move(released));
  }
  reply_once_synced(std::move(reply));
}

void CollectorLease::reply_once_synced(Reply<bool> reply) {
  context_.reply_when_durable(
      [reply = std::move(reply)](const Outcome<void>& synced) { reply(synced.map([] { return true; })); });
}

}  // namespace relaymesh::custody
