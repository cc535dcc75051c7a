#include "protocol/sending/flow_control.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr uint64_t kMostUnsentBytes = 4 * kMaxGenerationBytes;
/// The frames of a generation cost the mesh as much processor time as this many bytes do.
constexpr uint64_t kGenerationLoadBytes = 128 << 10;
constexpr double kLeastFullGenerationBytes = 4 * kGenerationLoadBytes;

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
  return !stream_.is_overtaken(oldest) &&
         session_.context.now() > oldest.sent + oldest.first_planned + 2 * DelayWindow::kTarget;
}

bool FlowControl::window_has_room(const LivePlan& plan, size_t bytes) const {
  const uint64_t used = stream_.window_bytes();
  if (used == 0) return true;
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

void FlowControl::on_landing(const Landing& landing) {
  is_stalled_ = false;
  if (!landing.late_by) return;
  const Instant now = session_.context.now();
  const Delay delay{landing.first_sent, *landing.late_by};
  window_.on_delay(delay, load_bytes_, now);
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
