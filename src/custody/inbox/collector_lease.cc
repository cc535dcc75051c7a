#include "custody/inbox/collector_lease.h"

#include "custody/inbox/receiver.h"

namespace relaymesh::custody {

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

void CollectorLease::follow_receiver() {
  if (!receiver_.has_all()) return;
  if (!last_at_start_) last_at_start_ = receiver_.durable();
  // Any further claim is from a chain that both gateways have lost, whose numbers new batches will have.
  claimed_ = std::min(claimed_, receiver_.durable());
}

HandedOver CollectorLease::handed_so_far() const {
  const LeaseRecord& lease = book_.lease();
  HandedOver handed = lease.handed;
  if (lease.term == Duration()) return handed;
  const uint64_t before_start = lacks_claims_ ? last_at_start_.value_or(last_readable()) : 0;
  handed.add(lease.collector, claimed_, lease.makes_claims ? before_start : last_readable());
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
  const bool resumes = request.after == 0 && (last.number == 0 || request.collector == last.collector);
  // This disk has lost the lease that was waited for. Its holder gets a term in which to come back.
  const bool has_lost_one = request.after > last.number;
  if (!resumes) {
    if (const LeaseStatus held = status(); held.held_for > Duration()) return reply(held);
    if (has_lost_one && now < started_at_ + request.term)
      return reply(LeaseStatus{.held_for = started_at_ + request.term - now});
    if (!receiver_.settled_collection()) return reply(context_.refuse_catching_up(book_.label()));
  }

  HandedOver handed = handed_so_far();
  if (has_lost_one) handed.add("", 0, last_readable());
  const LeaseGrant grant{.number = std::max(last.number, request.after) + 1,
                         .others_through = handed.by_others_than(request.collector),
                         .claimed_through = handed.by == request.collector ? handed.claimed : 0};
  if (request.collector != last.collector) {
    context_.on_event({Event::Level::kInfo, "collector_changed", book_.label(),
                       fmt::format("{} has lease {}", request.collector, grant.number)});
  }
  // Until this start has caught up, it cannot tell how far the earlier run could have come.
  lacks_claims_ = lacks_claims_ && resumes && last.term > Duration() && !last_at_start_;
  book_.set_lease({grant.number, request.collector, request.term, request.through.has_value(), std::move(handed)});
  heard_at_ = now;
  claimed_ = request.through.value_or(0);
  follow_receiver();
  context_.reply_when_durable([grant, reply = std::move(reply)](const Outcome<void>& synced) {
    synced ? reply(grant) : reply(tl::unexpected(synced.error()));
  });
}

Outcome<bool> CollectorLease::renew(const LeaseId& id, uint64_t through) {
  if (context_.displaced) return context_.refuse_catching_up(book_.label());
  if (!stands(id)) return false;
  heard_at_ = context_.runtime.now();
  claimed_ = std::max(claimed_, through);
  follow_receiver();
  return true;
}

void CollectorLease::release(const LeaseId& id, uint64_t through, Reply<bool> reply) {
  if (const Outcome<void> writable = check_writable(); !writable) return reply(tl::unexpected(writable.error()));
  if (!is_latest(id)) return reply(false);
  if (stands(id)) {
    claimed_ = through;
    follow_receiver();
    LeaseRecord released = book_.lease();
    released.term = {};
    released.handed.add(id.collector, claimed_, 0);
    book_.set_lease(std::move(released));
  }
  context_.reply_when_durable(
      [reply = std::move(reply)](const Outcome<void>& synced) { reply(synced.map([] { return true; })); });
}

}  // namespace relaymesh::custody
