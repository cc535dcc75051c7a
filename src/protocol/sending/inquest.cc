#include "protocol/sending/inquest.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostPlans = 16;
constexpr Duration kFirstGap = 150ms;
constexpr Duration kLongestGap = 800ms;
/// After this long without an audit, the gap starts afresh.
constexpr Duration kCalm = 2s;

}  // namespace

void Inquest::remember(const std::shared_ptr<LivePlan>& plan) {
  // A plan that only this holds is of no use once it cannot be audited, and it has a key for each of its relays.
  std::erase_if(plans_, [now = session_.context.now()](const auto& entry) {
    return entry.second.use_count() == 1 && !entry.second->is_remembered(now);
  });
  if (!plans_.try_emplace(plan->id(), plan).second || plans_.size() <= kMostPlans) return;
  plans_.erase(std::ranges::min_element(plans_, {}, [](auto& entry) { return entry.second->signed_at; }));
}

void Inquest::renew(wire::PlanId id, Duration least_age) {
  const auto plan = plans_.find(id);

  if (plan != plans_.end() && session_.context.now() - plan->second->signed_at >= least_age)
    session_.book->renew(*plan->second);
}

bool Inquest::is_failing(const wire::Plan& plan, const wire::Edge& edge) const {
  return session_.services.health.is_failing({plan.vertices[edge.from], plan.vertices[edge.to]});
}

bool Inquest::is_explained(wire::PlanId id) const {
  const auto plan = plans_.find(id);
  if (plan == plans_.end() || session_.book->uses(*plan->second)) return false;
  const wire::Plan& laid = plan->second->layout.plan;
  return std::ranges::any_of(laid.edges, [&](const wire::Edge& edge) { return is_failing(laid, edge); });
}

bool Inquest::is_severed(wire::PlanId id) const {
  if (!is_explained(id)) return false;
  const wire::Plan& laid = plans_.at(id)->layout.plan;
  // The most symbols that can reach each vertex. It is exact for stripes, and may be too high behind mixers.
  std::vector<uint32_t> most(laid.vertices.size());
  most.front() = laid.source_symbols;
  for (size_t vertex = 0; vertex < most.size(); ++vertex) {
    for (const wire::Edge& edge : laid.edges) {
      if (edge.from == vertex && !is_failing(laid, edge))
        most[edge.to] += std::min<uint32_t>(most[vertex], edge.symbols);
    }
  }
  return most.back() < laid.source_symbols;
}

void Inquest::audit(wire::PlanId id, uint64_t generation) {
  const Instant now = session_.context.now();
  const auto plan = plans_.find(id);
  if (now < next_audit_ || plan == plans_.end() || is_explained(id)) return;
  const auto listener =
      lifetime_.guard([this, id](LinkEnds link, const Verdict& verdict) { on_verdict(id, link, verdict); });
  if (!session_.services.auditor.audit(session_.peer, *plan->second, generation, listener)) return;
  const bool calm = now - next_audit_ > kCalm;
  gap_ = calm ? kFirstGap : std::min(gap_ * 5 / 4, kLongestGap);
  next_audit_ = now + gap_;
  if (complaints_ && !calm) weigh_complaints();
  complaints_.reset();
  if (!pacer_.is_held_down(now)) return;
  complaints_.emplace();
  saw_a_queue_ = false;
  next_audit_ += pacer_.round_trip();
}

void Inquest::on_verdict(wire::PlanId id, LinkEnds link, const Verdict& verdict) {
  // A forger that has passed one check can pass it again, until the keys change.
  if (verdict.fault == LinkFault::kCorrupt) renew(id, 0s);
  if (verdict.late) session_.patience.on_hearsay(session_.context.now(), pacer_.round_trip());
  // Marks tell of a deep queue only once their symbols are through it.
  if (verdict.congested && !verdict.carried) pacer_.on_jam(session_.context.now());
  saw_a_queue_ = saw_a_queue_ || verdict.congested;
  if (complaints_ && (verdict.congested || verdict.fault == LinkFault::kSlow)) complaints_->insert(link);
}

void Inquest::weigh_complaints() {
  std::set<NodeId> complainers;
  for (LinkEnds link : *complaints_) complainers.insert(link.from == session_.context.self() ? link.to : link.from);
  if (complainers.size() > session_.book->session().z || session_.services.health.is_lagging()) return;
  // So few may all be lying. The session takes back its reserved rate, and moves off their links.
  pacer_.insist(session_.context.now(), !complainers.empty() && !saw_a_queue_);
  for (LinkEnds link : *complaints_) session_.services.health.slow(link);
}

}  // namespace relaymesh::protocol
