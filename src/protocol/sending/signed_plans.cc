#include "protocol/sending/signed_plans.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostPlans = 16;
constexpr Duration kPlanRenewal = 1h;

}  // namespace

std::shared_ptr<LivePlan> SignedPlans::signed_form(Candidate& candidate) {
  const NodeContext& context = session_.context;
  if (!candidate.live || candidate.live->is_retired || context.now() - candidate.live->signed_at > kPlanRenewal) {
    candidate.live =
        std::make_shared<LivePlan>(session_.services.exchange, session_.book->session(), candidate.plan, &epoch_);
    session_.services.meter.count_plan(session_.peer, *candidate.live);
  }
  // A plan that only this holds is of no use once it cannot be audited, and it has a key for each of its relays.
  std::erase_if(plans_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && !entry.second->is_remembered(context.now());
  });
  if (plans_.try_emplace(candidate.live->id(), candidate.live).second && plans_.size() > kMostPlans)
    plans_.erase(std::ranges::min_element(plans_, {}, [](auto& entry) { return entry.second->signed_at; }));
  return candidate.live;
}

void SignedPlans::renew(wire::PlanId id, Duration least_age) {
  const auto plan = plans_.find(id);
  if (plan != plans_.end() && session_.context.now() - plan->second->signed_at >= least_age)
    plan->second->is_retired = true;
}

Instant SignedPlans::sent_at(wire::PlanId id, uint64_t generation) const {
  const Instant now = session_.context.now();
  const auto plan = plans_.find(id);
  const auto sent = plan != plans_.end() ? plan->second->sent_at(generation, now) : std::nullopt;
  return sent.value_or(now - wire::kGenerationMemory / 2);
}

bool SignedPlans::crosses(wire::PlanId id, const std::function<bool(const LinkRecord&)>& is_such) const {
  const auto plan = plans_.find(id);
  if (plan == plans_.end()) return false;
  const wire::Plan& laid = plan->second->layout.plan;
  return std::ranges::any_of(laid.edges, [&](const wire::Edge& edge) {
    const LinkRecord* record = session_.services.health.find({laid.vertices[edge.from], laid.vertices[edge.to]});
    return record != nullptr && is_such(*record);
  });
}

bool SignedPlans::has_failed(wire::PlanId id) const { return crosses(id, &LinkRecord::is_failing); }

bool SignedPlans::is_broken(wire::PlanId id) const {
  return crosses(id, [](const LinkRecord& link) {
    return link.is_reported() || (link.fails_tests() && link.gravest_fault() != LinkFault::kSilent);
  });
}

bool SignedPlans::is_severed(wire::PlanId id) const {
  const auto plan = plans_.find(id);
  // In a congested mesh most of what is closed is only late.
  if (plan == plans_.end() || session_.services.health.is_congested_to(session_.peer)) return false;
  const wire::Plan& laid = plan->second->layout.plan;
  std::vector<int> room;
  for (const wire::Edge& edge : laid.edges)
    room.push_back(
        session_.services.outlook.is_closed(laid.vertices[edge.from], laid.vertices[edge.to]) ? 0 : edge.symbols);
  return !carries_a_generation(laid, std::move(room));
}

Instant SignedPlans::failed_mixers_done() const {
  Instant done;
  for (const auto& [id, plan] : plans_) {
    if (plan->layout.plan.recoded && has_failed(id))
      done = std::max(done, plan->last_sent() + plan->layout.worst_delay);
  }
  return done;
}

void SignedPlans::audit(wire::PlanId id, uint64_t generation, Cause cause, uint64_t sound_inputs) {
  const Instant now = session_.context.now();
  const auto plan = plans_.find(id);
  const bool is_urgent = cause == Cause::kLoss && !session_.services.health.is_congested_to(session_.peer);
  BackOff& gap = cause == Cause::kNarrow ? narrow_gap_ : is_urgent ? loss_gap_ : audit_gap_;
  if (gap.is_on(now) || plan == plans_.end() || (!session_.book->uses(*plan->second) && has_failed(id))) return;
  const auto listener = lifetime_.guard([this, id, cause](const wire::Route& route, std::span<const Verdict> verdicts) {
    for (size_t hop = 0; hop < verdicts.size(); ++hop) {
      if (verdicts[hop].fault) wants_full_audit_ = false;
      // A forger that has passed one check can pass it again, until the keys change.
      if (verdicts[hop].fault == LinkFault::kCorrupt) renew(id, 0s);
      // Any burst queues for a while, so a queue raises a link's price only if it has held the session down.
      if (verdicts[hop].congested && cause >= Cause::kStanding)
        session_.services.health.slow({route[hop], route[hop + 1]}, cause == Cause::kNarrow);
    }
  });
  if (wants_full_audit_) sound_inputs = 0;
  if (!session_.services.auditor.audit(session_.peer, *plan->second, generation, is_urgent, listener, sound_inputs))
    return;
  gap.start(now);
  wants_full_audit_ = sound_inputs != 0;
}

void SignedPlans::trace_promises(wire::PlanId id, uint64_t generation) {
  const auto plan = plans_.find(id);
  if (promise_gap_.is_on(session_.context.now()) || plan == plans_.end() || !plan->second->layout.plan.recoded ||
      !session_.book->uses(*plan->second) || has_failed(id) || session_.services.health.is_congested_to(session_.peer))
    return;
  const auto trail = std::make_shared<PromiseTrail>(plan->second->layout.plan);
  const auto listener = [this, trail, before = last_trail_](const wire::Route& route,
                                                            std::span<const Verdict> verdicts) {
    trail->add(route, verdicts);
    const LinkSet earlier = before ? before->sources() : LinkSet{};
    for (const LinkEnds link : trail->sources()) {
      if (earlier.contains(link)) session_.book->shun(link, session_.context.now());
    }
  };
  if (!session_.services.auditor.audit(session_.peer, *plan->second, generation, false, lifetime_.guard(listener)))
    return;
  promise_gap_.start(session_.context.now());
  last_trail_ = trail;
}

}  // namespace relaymesh::protocol
