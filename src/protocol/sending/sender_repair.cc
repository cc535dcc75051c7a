#include <utility>

#include "protocol/sending/sender.h"

// How a sender reacts to acknowledgements and to silence. It resends only what an acknowledgement shows to be
// missing, so a receiver that is down, or whose acknowledgements are lost, costs polls and not data.

namespace relaymesh::protocol {
namespace {

constexpr Duration kQuietSlack = 130ms;
constexpr uint32_t kMostQuietDoublings = 3;
constexpr Duration kFirstAuditGap = 150ms;
constexpr Duration kLongestAuditGap = 800ms;
constexpr Duration kAuditCalm = 2s;
/// A relay's word on lateness can only double the waits. Losses can stretch them further.
constexpr uint8_t kMostPatienceOnHearsay = 4;
constexpr uint8_t kMostPatience = 16;
constexpr Duration kPatienceDecay = 1s;
constexpr Duration kFirstAlert = 10s;
constexpr Duration kLongestAlert = 10min;

}  // namespace

void Sender::on_ack(const wire::Ack& ack) {
  const Instant now = context_.now();
  const uint64_t window = stream_.window_bytes();
  if (const auto sent = stream_.acknowledge(ack); sent && quiet_polls_ == 0) pacer_.on_round_trip(now - *sent);
  services_.in_flight_bytes -= window - stream_.window_bytes();
  if (stream_.window_bytes() < window) quiet_polls_ = 0;

  if (std::exchange(congestion_marks_, ack.congestion_marks) < ack.congestion_marks) {
    pacer_.on_congestion(now);
    // The generation before the oldest in flight has gone the whole way, so every hop can speak of it.
    if (pacer_.is_held_down(now) && !stream_.flights().empty()) {
      const Flight& oldest = stream_.flights().begin()->second;
      if (oldest.generation > 0) audit(oldest.plan, oldest.generation - 1);
    }
  }
  for (const wire::Trouble& trouble : ack.troubles) on_trouble(trouble);
  const auto is_overdue = [&](const Flight& flight) {
    if (flight.due > now) return false;
    audit(flight.plan, flight.generation);
    return true;
  };
  if (stream_.lose_if(is_overdue) > 0) {
    pacer_.on_congestion(now);
    on_loss();
  }
  quiet_timer_.cancel();
  pump();
}

void Sender::on_trouble(const wire::Trouble& trouble) {
  audit(trouble.plan, trouble.generation);
  raise_alert();
  if (!trouble.undecodable) return;
  // Links that were muted, or a sealing that failed, spoil only this nonce.
  if (const auto plan = recent_plans_.find(trouble.plan); plan != recent_plans_.end()) book_->renew(*plan->second);
  const auto is_it = [&](const Flight& flight) {
    // What fails again waits for its timer, so a mesh that decodes nothing is not flooded.
    return flight.plan == trouble.plan && flight.generation == trouble.generation && flight.sendings < 3;
  };
  if (stream_.lose_if(is_it) > 0) on_loss();
}

void Sender::on_loss() {
  raise_patience(kMostPatience);
  raise_alert();
}

void Sender::audit(wire::PlanId id, uint64_t generation) {
  const Instant now = context_.now();
  const auto plan = recent_plans_.find(id);
  if (now < next_audit_ || plan == recent_plans_.end()) return;
  const auto listener =
      lifetime_.guard([this, weak = std::weak_ptr(plan->second)](LinkEnds link, const Verdict& verdict) {
        on_verdict(weak, link, verdict);
      });
  if (!services_.auditor.audit(peer_, *plan->second, generation, listener)) return;
  audit_gap_ = now - next_audit_ > kAuditCalm ? kFirstAuditGap : std::min(audit_gap_ * 5 / 4, kLongestAuditGap);
  next_audit_ = now + audit_gap_;
}

void Sender::on_verdict(const std::weak_ptr<LivePlan>& plan, LinkEnds link, const Verdict& verdict) {
  // A relay stays deaf to a link for the life of the plan in which a tag failed there.
  if (const auto live = plan.lock(); live && verdict.fault == LinkFault::kCorrupt) book_->renew(*live);
  if (verdict.late) raise_patience(kMostPatienceOnHearsay);
  if (verdict.congested && link.from != context_.self() && pacer_.is_held_down(context_.now()))
    services_.health.slow(link);
}

void Sender::raise_alert() {
  const Instant now = context_.now();
  // An attacker who waits for each alert to end makes the next one longer.
  if (now >= alert_until_)
    alert_time_ =
        now - alert_until_ < kLongestAlert ? std::clamp(2 * alert_time_, kFirstAlert, kLongestAlert) : kFirstAlert;
  alert_until_ = now + alert_time_;
}

uint8_t Sender::patience() const {
  return patience_ - std::min<int64_t>(patience_, (context_.now() - patience_raised_) / kPatienceDecay);
}

void Sender::raise_patience(uint8_t most) {
  if (patience() >= most || context_.now() - patience_raised_ < pacer_.round_trip()) return;
  patience_ = std::min<int>(most, patience() + 2);
  patience_raised_ = context_.now();
}

void Sender::watch() {
  const bool wants_word = services_.health.wants_word_from(peer_) || book_->falls_short();
  if (caller_.epoch() == nullptr || !(awaits_status_ || stream_.window_bytes() > 0 || wants_word)) {
    return quiet_timer_.cancel();
  }
  const Duration usual = std::max(pacer_.longest_round_trip(), routes_.round_trip()) + kQuietSlack;
  // With nothing in flight it only waits on the receiver's disk, which may take long.
  const bool idle = stream_.flights().empty() && !wants_word;
  quiet_timer_.set_within(usual * (idle ? 1 << std::min(quiet_polls_, kMostQuietDoublings) : 1));
}

void Sender::on_quiet() {
  ++quiet_polls_;
  if (!stream_.flights().empty()) {
    const Flight& oldest = stream_.flights().begin()->second;
    if (context_.now() >= oldest.due) audit(oldest.plan, oldest.generation);
    if (stands_by()) {
      audit(oldest.plan, oldest.generation);
      stream_.lose_if([](const Flight&) { return true; });
      raise_alert();
      pump_timer_.set_within(0ms);
    }
  }
  caller_.poll();
}

}  // namespace relaymesh::protocol
