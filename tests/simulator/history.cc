#include "simulator/history.h"

#include "simulator/world.h"

namespace relaymesh::simulator {

using Code = custody::Refusal::Code;

History::History(NodeId from, std::string channel, const network::Map& map, const DiskLoss& sender,
                 const DiskLoss& receiver, Log& log)
    : from(from), channel(std::move(channel)), map_(map), sender_(sender), receiver_(receiver), log_(log) {}

void History::on_pending(Batch& batch, Instant sent) {
  if (sender_.none_since(batch.pending_sent) && batch.pending_answered != Instant::max()) return;
  batch.pending_sent = sent;
  batch.pending_answered = log_.now();
}

void History::on_receipt(Batch& batch, const custody::Receipt& receipt) {
  log_.demand(receipt.id == batch.id() && receipt.channel == channel && custody::verify(receipt, map_).has_value(),
              Property::kExactness, "the receipt for {} does not verify", batch.id());
  check_exactness(batch, receipt.bytes, receipt.sha256);
  check_place(batch, receipt.seq, receipt.chain);
  if (!batch.has_receipt()) batch.receipted = last_news_ = log_.now();
  note_stored(receipt.seq, batch.first_sent);
}

void History::on_put_refused(Batch& batch, const custody::Refusal& refusal, Instant sent) {
  const bool is_unwanted = refusal.code == unknown() || refusal.code == Code::kClosing;
  const bool passing = refusal.code == Code::kCatchingUp || refusal.code == Code::kSpoolFull ||
                       refusal.code == Code::kDiskFailed || refusal.code == Code::kPredecessorMissing ||
                       (is_unwanted && may_be_removed_);
  // A disk that has failed may have kept it.
  batch.is_withdrawn = batch.is_optional && batch.submissions == 1 && refusal.code != Code::kDiskFailed;
  const bool is_held = batch.pending_answered < sent && sender_.none_since(batch.pending_sent);
  log_.demand(!is_unwanted || !is_held, Property::kSight, "{} was accepted, and is now refused: {}", batch.id(),
              refusal.message);
  log_.demand(passing || may_fork_, refusal.code == Code::kForked ? Property::kFence : Property::kOrder,
              "{} was refused: {}", batch.id(), refusal.message);
}

void History::on_release(uint64_t seq, const Released& released, Instant asked) {
  const auto batch = std::ranges::find(batches, released.info.id, &Batch::id);
  log_.demand(batch != batches.end(), Property::kExactness, "{} was released but never submitted", released.info.id);
  if (batch == batches.end()) return;
  log_.demand(std::ranges::equal(released.bytes, batch->bytes.view()), Property::kExactness,
              "{} was released with other bytes", batch->id());
  log_.demand(!batch->is_withdrawn, Property::kRefusal, "{} was refused, and yet delivered", batch->id());
  check_exactness(*batch, released.info.bytes, released.info.sha256);
  log_.demand(released.info.seq == seq, Property::kOrder, "number {} was released as number {}", released.info.seq,
              seq);
  check_place(*batch, seq, released.info.chain);
  if (!batch->released) {
    check_order(*batch);
    last_news_ = log_.now();
  }
  batch->released = true;
  note_stored(seq, asked);
}

void History::on_nothing_newer(uint64_t seq, Instant asked, bool confirmed) {
  // A reader that accepts a stale answer may get one from a process that has not yet heard of its clone.
  if (may_fork_ || (!confirmed && !receiver_.none_since(asked))) return;
  for (const Batch& batch : batches) {
    log_.demand(batch.seq < seq || batch.receipted >= asked, Property::kFence,
                "the receiver has nothing from number {} on, though {} has a receipt for {}", seq, batch.id(),
                batch.seq);
  }
}

void History::on_get_refused(uint64_t seq, const custody::Refusal& refusal, Instant asked, bool confirmed,
                             uint64_t stored) {
  // The same goes for a chain that was read from that clone.
  const bool passing =
      refusal.code == Code::kCatchingUp || refusal.code == Code::kDiskFailed ||
      (refusal.code == unknown() && may_be_removed_ && !must_hold(seq, asked)) ||
      (refusal.code == Code::kForked && !confirmed && !receiver_.none_since(asked) && stored < seq - 1);
  log_.demand(passing || may_fork_, refusal.code == Code::kForked ? Property::kFence : Property::kDurability,
              "number {} from {} was refused: {}", seq, index(from), refusal.message);
}

void History::check_sender(const custody::Custody& custody) {
  const uint64_t collected = custody.outbox_stats({other_bank(from), channel}).collected_seq;
  log_.demand(collected <= collected_ || may_fork_, Property::kRefusal,
              "the sender takes number {} for collected, and the bank has said only {}", collected, collected_);
}

void History::check_receiver(const custody::Custody& custody) {
  const uint64_t collected = custody.inbox_stats({from, channel}).collected_seq;
  log_.demand(collected <= collected_ || may_fork_, Property::kRefusal,
              "the receiver takes number {} for collected, and its bank has said only {}", collected, collected_);
}

void History::on_sender_start(const custody::Custody& custody) {
  for (const Batch& batch : batches) {
    if (may_fork_ || batch.pending_answered == Instant::max() || !sender_.none_since(batch.pending_sent)) continue;
    log_.demand(custody.knows({other_bank(from), channel}, batch.id()), Property::kDurability,
                "the sender answered that {} was pending, and lost it", batch.id());
  }
}

void History::on_receiver_start(const custody::Custody& custody) {
  const uint64_t stored = custody.inbox_stats({from, channel}).last_seq;
  for (const auto& [seq, since] : stored_since_) {
    log_.demand(seq <= stored || may_fork_ || !receiver_.none_since(since), Property::kDurability,
                "the receiver acknowledged or released number {} from {}, and restarted with {}", seq, index(from),
                stored);
  }
}

void History::check_exactness(const Batch& batch, uint64_t bytes, const crypto::Digest& sha256) {
  log_.demand(bytes == batch.bytes.size() && sha256 == crypto::sha256(batch.bytes.view()), Property::kExactness,
              "{} is described with the wrong size or hash", batch.id());
}

void History::check_place(Batch& batch, uint64_t seq, const crypto::Digest& chain) {
  if (may_fork_) return;
  const auto& [id, known_chain] = places_.try_emplace(seq, batch.id(), chain).first->second;
  log_.demand(id == batch.id() && chain == known_chain, Property::kOrder, "number {} is both {} and {}", seq, id,
              batch.id());
  log_.demand(batch.seq == 0 || batch.seq == seq, Property::kOrder, "{} is both number {} and {}", batch.id(),
              batch.seq, seq);
  batch.seq = seq;
}

void History::check_order(const Batch& batch) {
  for (const Batch& earlier : batches) {
    const bool comes_first = earlier.receipted < batch.first_sent || earlier.id() == batch.submission.after ||
                             (earlier.pending_answered < batch.first_sent && sender_.none_since(earlier.pending_sent));
    log_.demand(earlier.released || !comes_first || may_fork_, Property::kOrder, "{} was released before {}",
                batch.id(), earlier.id());
  }
}

bool History::must_hold(uint64_t seq, Instant asked) const {
  const auto since = stored_since_.find(seq);
  return since != stored_since_.end() && receiver_.none_since(since->second) &&
         std::ranges::any_of(batches, [&](const Batch& batch) { return batch.seq == seq && batch.receipted < asked; });
}

void History::note_stored(uint64_t seq, Instant since) {
  Instant& known = stored_since_.try_emplace(seq, since).first->second;
  known = std::max(known, since);
}

}  // namespace relaymesh::simulator
