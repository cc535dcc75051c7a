#include "group/replication/replica.h"

#include <utility>

namespace relaymesh::group {

Replica::Replica(MemberContext& context, ShardId shard) : context_(context), shard_(shard) {
  if (pledge().copy != 0) copy_ = Copy::find(context, shard, pledge().copy);
}

Holding Replica::holding() const {
  return copy_ ? Holding{true, copy_->is_live, pledge().stamp, copy_->place(), copy_->is_damaged} : Holding{};
}

bool Replica::begin_feed(MemberId from, Shipment& first) {
  const bool is_afresh = first.from.tenure == 0;
  if (first.serial != 0 || (!is_afresh && (!holding().is_live || holding().place != first.from))) return false;
  // A disk that is over half full has no room for both. A holder's must stay until the new one is whole (rule 8).
  const bool is_void = is_afresh && (first.voids_old_copy || !holding().counts_for(pledge().record));
  const bool mends = is_void && copy_ && first.may_mend;
  const bool borrows = is_afresh && !is_void && first.may_mend && copy_->is_idle();
  is_void && !mends ? release() : end_feed();
  inflow_ = std::make_unique<Inflow>();
  inflow_->from = from;
  inflow_->applied = {.feed = first.feed, .is_adopted = !is_afresh, .is_mending = mends || borrows};
  store::SegmentLengths synced;
  for (const Operation& creation : first.filling) {
    if (const auto segment = store::segment_number(creation.name)) synced[*segment] = creation.offset;
  }
  if (mends) begin_mending(first);
  if (is_afresh && !mends) inflow_->fresh = std::make_unique<Copy>(context_, shard_, first.from.position);
  if (borrows) inflow_->fresh->borrow_from(*copy_, std::exchange(first.filling, {}));
  Copy& target = inflow_->fresh ? *inflow_->fresh : *copy_;
  target.begin_tenure(first.tenure);
  if (is_afresh) target.synced = {std::move(synced), first.synced_at};
  return true;
}

void Replica::begin_mending(Shipment& first) {
  Settled settled = std::exchange(copy_->found_settled, {});
  if (settled.term == first.closed_since && settled.position <= first.from.position)
    inflow_->applied.settled = std::move(settled.segments);
  copy_->is_partly_unread = !inflow_->applied.settled.empty();
  const Task go_on = copy_->begin_mending(first.from.position, std::exchange(first.filling, {}));
  if (is_half_mended()) return go_on();
  // It must never be found half mended under its old stamp.
  pledge().stamp = {};
  context_.book.save([this, go_on, id = copy_->id()] {
    half_mended_ = id;
    go_on();
  });
}

void Replica::tick() {
  if (!inflow_ || !inflow_->applied.is_adopted || inflow_->applied.stamp != Term{} ||
      inflow_->adoptions_under_way > 0 || inflow_->term != pledge().record.term) {
    return;
  }
  if (!copy_->is_partly_unread) return copy_->settle_segments(inflow_->term);
  // Nothing waits for it any more, so it has itself mended in full, which also finds rot.
  copy_->is_live = false;
  end_feed();
}

void Replica::end_feed() {
  if (inflow_) Copy::erase(std::move(inflow_->fresh));
  inflow_.reset();
}

void Replica::on_shipment(MemberId from, Shipment shipment) {
  const bool is_known = inflow_ && inflow_->applied.feed == shipment.feed;
  if (is_known ? shipment.serial != inflow_->shipments : !begin_feed(from, shipment)) {
    if (is_known) end_feed();
    return context_.send(from, Broken{shipment.topic, shipment.feed, holding()});
  }
  inflow_->term = shipment.topic.term;
  Copy& target = inflow_->fresh ? *inflow_->fresh : *copy_;
  if (shipment.briefing || shipment.serial == 0) target.briefing = shipment.briefing.value_or(Bytes());
  target.log.trim(shipment.keep_from);
  target.is_damaged |= shipment.is_damaged && !inflow_->applied.is_adopted;
  const auto applied = inflow_->lifetime.guard([this, &target, shipments = ++inflow_->shipments] {
    inflow_->applied.shipments = std::max(inflow_->applied.shipments, shipments);
    inflow_->applied.position = target.settled();
    inflow_->applied.free_bytes = target.free_bytes();
    inflow_->applied.size_bytes = target.size_bytes();
    acknowledge();
  });
  if (shipment.adoption != Adoption::kNone) return adopt(shipment.adoption, shipment.topic.term, applied);
  if (shipment.comparison && inflow_->applied.is_mending) {
    inflow_->applied.settled.clear();
    const auto answer = [this, serial = shipment.serial](Difference found) {
      found.serial = serial;
      std::vector<Difference>& latest = inflow_->applied.differences;
      if (latest.size() == kMostComparisons) latest.erase(latest.begin());
      latest.push_back(found);
    };
    target.compare(std::move(*shipment.comparison), inflow_->lifetime.guard(answer));
  }
  target.apply(std::move(shipment.operations), std::move(shipment.filling), applied);
}

void Replica::adopt(Adoption adoption, const Term& term, Task done) {
  const Term stamp = adoption == Adoption::kAsHolder ? term : Term{};
  ++inflow_->adoptions_under_way;
  const auto saved = inflow_->lifetime.guard([this, stamp, done = std::move(done)] {
    --inflow_->adoptions_under_way;
    inflow_->applied.is_adopted = true;
    inflow_->applied.is_mending = false;
    inflow_->applied.stamp = stamp;
    done();
  });
  Copy& target = inflow_->fresh ? *inflow_->fresh : *copy_;
  target.clear_stale_parts();
  target.finish(false, inflow_->lifetime.guard([this, term, stamp, saved] {
    if (term != pledge().promise) return end_feed();
    switch_to(inflow_->fresh ? std::move(inflow_->fresh) : std::move(copy_), stamp, saved);
  }));
  // A later term serves, so its old stamp counts for nothing. Syncs that queued meanwhile would hold a slow disk up.
  if (adoption == Adoption::kAsFollower) target.stop_syncing();
}

void Replica::stamp(const Term& term, bool is_open, Task done) {
  copy_->finish(is_open, [this, term, id = copy_->id(), done = std::move(done)] {
    if (term == pledge().promise && copy_ && copy_->id() == id) switch_to(std::move(copy_), term, done);
  });
}

void Replica::release() {
  end_feed();
  if (!copy_) return;
  // It may have taken the room that the pledges need.
  if (is_half_mended()) Copy::erase(std::move(copy_));
  switch_to(nullptr, {}, [] {});
}

void Replica::switch_to(std::unique_ptr<Copy> copy, const Term& stamp, Task done) {
  const auto old = std::make_shared<std::unique_ptr<Copy>>(std::exchange(copy_, std::move(copy)));
  if (copy_) copy_->is_live = true;
  half_mended_ = 0;
  pledge().copy = copy_ ? copy_->id() : 0;
  pledge().stamp = stamp;
  context_.book.save([this, old, id = pledge().copy, done = std::move(done)] {
    if (*old && copy_ && copy_->id() == id) copy_->keep_what_is_borrowed();
    Copy::erase(std::move(*old));
    done();
  });
}

void Replica::acknowledge() {
  // After a later promise, what this copy holds may already have been counted.
  if (inflow_->term != pledge().promise || inflow_->adoptions_under_way > 0) return;
  inflow_->applied.topic = {shard_, inflow_->term};
  context_.send(inflow_->from, inflow_->applied);
}

}  // namespace relaymesh::group
