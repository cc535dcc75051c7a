#include "protocol/sending/flow_control.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr uint64_t kMostUnsentBytes = 4 * kMaxGenerationBytes;
/// The frames of a generation cost the mesh as much processor time as this many bytes do.
constexpr uint64_t kGenerationLoadBytes = 128 << 10;
constexpr double kLeastFullGenerationBytes = 4 * kGenerationLoadBytes;
constexpr Duration kLongestPause = 1500ms;
/// While the delay is only suspected. An attacker who moves from relay to relay can cause that much.
constexpr Duration kLongestDoubtfulPause = 400ms;
constexpr Duration kCutOffPause = 50ms;

}  // namespace

FlowControl::FlowControl(Outbound& session, const SendStream& stream, const Pacer& pacer, Task on_turn)
    : session_(session),
      stream_(stream),
      pacer_(pacer),
      unsent_(session.services.unsent),
      unconsumed_(session.services.unconsumed),
      seat_(session.services.admission, std::move(on_turn)) {
  // Any less would allow the same one generation, and take longer to widen again.
  window_.set_least_bytes(kGenerationLoadBytes);
}

size_t FlowControl::room() const {
  const uint64_t most = std::min(kMostUnsentBytes, unsent_.most_bytes());
  return most - std::min<uint64_t>(most, stream_.unsent_bytes());
}

size_t FlowControl::most_generation_bytes() const {
  return static_cast<size_t>(std::clamp<double>(window_.bytes(), kLeastFullGenerationBytes, kMaxGenerationBytes));
}

bool FlowControl::is_blind() const {
  if (stream_.flights().empty()) return false;
  const Flight& oldest = stream_.flights().begin()->second;
  // Sending it again shows nothing of the queues.
  return newest_landed_ < oldest.first_sent &&
         session_.context.now() > oldest.first_sent + oldest.first_planned + 2 * DelayWindow::kTarget;
}

bool FlowControl::window_has_room(const LivePlan& plan, size_t bytes) const {
  const uint64_t used = stream_.window_bytes();
  if (used <= kMaxKeptBytes && stream_.flights().empty()) return true;
  if (is_blind()) return false;
  // Behind a silent relay generations wait in mixers, where they take no room on a link.
  const bool may_wait = plan.layout.plan.recoded && session_.alert.is_on(session_.context.now());
  const uint64_t paced = pacer_.window_bytes(plan.layout.delay + session_.routes.round_trip() / 2,
                                             may_wait ? plan.layout.worst_delay - plan.layout.delay : Duration{});
  return used + bytes <= std::min({unconsumed_.most_bytes(), paced, credit_bytes_}) &&
         static_cast<double>(load_bytes_) <= window_.bytes();
}

bool FlowControl::uplinks_are_backed_up(const LivePlan& plan) const {
  const wire::Plan& laid = plan.layout.plan;
  const auto backed_up = std::ranges::count_if(laid.edges, [&](const wire::Edge& edge) {
    return edge.from == 0 && session_.context.queues.is_backed_up(laid.vertices[edge.to]);
  });
  const Instant now = session_.context.now();
  return backed_up > (pacer_.insists(now) || pacer_.is_within_reserve(now) ? session_.book->session().z : 0);
}

Instant FlowControl::held_until() const {
  if (!session_.services.options.replanning) return paused_until_;
  const bool is_cut_off =
      session_.book->seems_infeasible() || session_.services.uplinks.cut_off(session_.book->session());
  return std::max({paused_until_, peer_cut_off_until_, is_cut_off ? session_.context.now() + kCutOffPause : Instant()});
}

void FlowControl::on_ack(const wire::Ack& ack) {
  const Instant now = session_.context.now();
  credit_bytes_ = ack.credit;
  peer_cut_off_until_ = ack.cut_off ? now + wire::kCutOffFor : Instant();
  // The other routes are acknowledged without the slowest, whose queue would grow until it was shed. One relay can
  // straggle on purpose, so it is waited for only while the session sees delay that z relays cannot cause.
  const bool sees_delay = is_delayed() || window_.was_late(now) || session_.routes.lag() > DelayWindow::kTarget;
  if (ack.straggled_ms == 0 || !sees_delay) return;
  // Something must land between two pauses, since only a landing can show that the delay is over.
  if (newest_landed_ >= paused_until_) paused_since_ = now;
  const Instant latest = paused_since_ + (is_delayed() ? kLongestPause : kLongestDoubtfulPause);
  paused_until_ = std::max(paused_until_, std::min<Instant>(now + ack.straggled_ms * 1ms / 2, latest));
}

void FlowControl::on_landing(const Landing& landing) {
  is_stalled_ = false;
  newest_landed_ = std::max(newest_landed_, landing.first_sent);
  const Instant now = session_.context.now();
  if (!landing.late_by) {
    // What was resent may have been lost or only slow, but late answers to traces tell which.
    const Duration lag = session_.routes.lag();
    if (lag > DelayWindow::kTarget) window_.on_delay({landing.first_sent, now - landing.first_sent}, load_bytes_, now);
    return;
  }
  const Delay delay{landing.first_sent, *landing.late_by};
  if (window_.is_borne_out(delay, now)) window_.on_delay(delay, load_bytes_, now);
  if (const auto queued = session_.services.admission.on_delay(session_.peer, delay, now))
    session_.services.health.on_queueing(*queued);
}

void FlowControl::update() {
  unsent_.hold(stream_.unsent_bytes());
  unconsumed_.hold(stream_.window_bytes());
  load_bytes_ = stream_.flight_bytes() + stream_.flights().size() * kGenerationLoadBytes;
  seat_.set_load(is_stalled_ ? 0 : load_bytes_);
}

}  // namespace relaymesh::protocol
