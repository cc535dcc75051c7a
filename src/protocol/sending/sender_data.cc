#include "protocol/sending/sender.h"
#include "protocol/work.h"

// How a sender cuts, paces and sends generations.

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostUnsentBytes = 4 * kMaxGenerationBytes;
constexpr uint64_t kLeastWindowBytes = 2 * kMaxGenerationBytes;
/// Shared by a gateway's sessions. Each takes at most half of what the others leave.
constexpr uint64_t kGatewayWindowBytes = 200 << 20;
/// How long a small generation waits for company, if batches come often enough that it is likely to get some.
constexpr Duration kLinger = 20ms;
/// How long a generation waits for bytes that the disk has promised.
constexpr Duration kDiskLinger = 100ms;
constexpr Duration kPlanRenewal = 1h;
constexpr size_t kMaxRecentPlans = 16;
constexpr Duration kDueSlack = 120ms;
constexpr uint32_t kMostBackOffDoublings = 3;

/// The size of each of the fewest equal parts that are no larger than `most`.
size_t even_part(uint64_t total, size_t most) {
  const uint64_t parts = (total + most - 1) / most;
  return (total + parts - 1) / parts;
}

}  // namespace

size_t Sender::room() const { return kMostUnsentBytes - std::min(kMostUnsentBytes, stream_.unsent_bytes()); }

void Sender::write(Buffer bytes, uint64_t following) {
  const Instant now = context_.now();
  if (stream_.following_bytes() == 0 && now > written_)
    write_gap_ += (std::min<Duration>(now - written_, 1s) - write_gap_) / 4;
  written_ = now;
  totals_.stream_bytes += bytes.size();
  services_.on_traffic();
  stream_.write(std::move(bytes), following, now);
  pump_timer_.set_within(0ms);
}

void Sender::pump() {
  if (caller_.epoch() == nullptr) return;
  review(context_.now());
  const bool was_full = room() == 0;
  while (book_->state() != SessionState::kInfeasible && send_next()) {
  }
  watch();
  if (was_full && room() > 0) source_->on_room();
}

bool Sender::stands_by() const {
  return book_->session().surplus == network::Surplus::kStandby && context_.now() >= alert_until_ &&
         book_->state() == SessionState::kProtected;
}

bool Sender::send_next() {
  const size_t lost = stream_.lost_bytes();
  if (lost == 0 && stream_.unsent_bytes() == 0) return false;
  const uint64_t total = lost > 0 ? lost : stream_.unsent_bytes() + stream_.following_bytes();
  const size_t wanted = even_part(total, kMaxGenerationBytes);
  const bool single_route = lost == 0 && stands_by();
  Candidate& candidate = single_route ? book_->standby() : book_->choose(wanted);
  const size_t most = most_generation_bytes(candidate.plan, candidate.bottleneck_mbps);
  size_t bytes = even_part(total, most);
  const Instant when = std::max(pacer_.next_sending(), lost > 0 ? Instant() : ripe_at(bytes, most));
  if (when > context_.now()) {
    pump_timer_.set_by(when);
    return false;
  }
  const std::shared_ptr<LivePlan> plan = live_plan(candidate);
  if (lost == 0) {
    bytes = std::min(bytes, stream_.unsent_bytes());
    if (!window_has_room(*plan, bytes)) return false;
  }
  if (single_route && !book_->choose(0).live) {
    // An empty generation installs the full plan at every relay, ready for when it is needed.
    transmit(live_plan(book_->choose(0)), 0, {}, Meter::Use::kControl);
  }
  launch(plan, bytes);
  return true;
}

Instant Sender::ripe_at(size_t generation_bytes, size_t most_bytes) const {
  if (stream_.unsent_bytes() < generation_bytes) return stream_.unsent_since() + kDiskLinger;
  const bool wants_company = generation_bytes < most_bytes / 2 && write_gap_ < 3 * kLinger;
  return wants_company ? stream_.unsent_since() + kLinger : Instant();
}

bool Sender::window_has_room(const LivePlan& plan, size_t bytes) const {
  const uint64_t used = stream_.window_bytes();
  const uint64_t others = std::min(services_.in_flight_bytes - used, kGatewayWindowBytes);
  const uint64_t share = std::max(kLeastWindowBytes, (kGatewayWindowBytes - others) / 2);
  const uint64_t paced = pacer_.window_bytes(plan.bottleneck_mbps, plan.layout.delay + routes_.round_trip() / 2);
  return used == 0 || used + bytes <= std::min({share, paced, wire::kMaxWindowBytes});
}

std::shared_ptr<LivePlan> Sender::live_plan(Candidate& candidate) {
  // The wall clock counts too: a plan that was signed while it was behind has expired for everyone else.
  if (!candidate.live || context_.now() - candidate.live->signed_at > kPlanRenewal ||
      candidate.live->installed->expires - context_.runtime.wall_time() < wire::kPlanLifetime - kPlanRenewal) {
    candidate.live = std::make_shared<LivePlan>(services_.exchange, book_->session(), candidate.plan, caller_.epoch());
  }
  if (recent_plans_.try_emplace(candidate.live->id(), candidate.live).second &&
      recent_plans_.size() > kMaxRecentPlans) {
    recent_plans_.erase(
        std::ranges::min_element(recent_plans_, {}, [](auto& entry) { return entry.second->signed_at; }));
  }
  return candidate.live;
}

void Sender::launch(const std::shared_ptr<LivePlan>& plan, size_t bytes) {
  const Instant now = context_.now();
  auto& [offset, flight] = stream_.launch(bytes);
  const bool resent = flight.sendings > 1;
  if (!resent) services_.in_flight_bytes += bytes;
  flight.plan = plan->id();
  flight.sent = now;
  const Duration planned = plan->layout.worst_delay * (4 + patience()) / 4 + routes_.round_trip() / 2;
  const uint32_t doublings = std::min(flight.sendings - 1, kMostBackOffDoublings);
  flight.due = now + std::max(planned, pacer_.longest_round_trip()) + kDueSlack * (1 << doublings);
  flight.generation = transmit(plan, offset, flight.bytes, resent ? Meter::Use::kResend : Meter::Use::kData);
  pacer_.on_sent(bytes, plan->bottleneck_mbps, now);
  quiet_polls_ = 0;
  ++totals_.generations;
  totals_.recoded_generations += plan->layout.plan.recoded ? 1 : 0;
  totals_.resent_generations += resent ? 1 : 0;
}

uint64_t Sender::transmit(const std::shared_ptr<LivePlan>& plan, uint64_t offset, const Rope& bytes, Meter::Use use) {
  Bytes prefix = wire::encode_segment_header({offset, offset + bytes.size()});
  const wire::GenerationHeader header{plan->take_number(context_.now()),
                                      plan->coder->geometry_for(prefix.size() + bytes.size()), patience(),
                                      use == Meter::Use::kResend};
  services_.meter.count_generation(peer_, *plan, header, bytes.size(), use);
  run_coding(
      context_.runtime, bytes.size(),
      [coder = plan->coder, header, prefix = std::move(prefix), bytes,
       random = std::make_shared<Random>(context_.runtime.random().fork())] {
        std::vector<ByteView> plain{prefix};
        for (const Buffer& piece : bytes.pieces()) plain.push_back(piece.view());
        return coder->code(header, std::move(plain), *random);
      },
      lifetime_.guard([header, weak = std::weak_ptr(plan)](std::vector<coding::Symbols> outputs) {
        if (const auto live = weak.lock()) live->station().emit(header, std::move(outputs));
      }));
  return header.number;
}

}  // namespace relaymesh::protocol
