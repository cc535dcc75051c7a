#include "lab/tap.h"

#include <algorithm>
#include <numeric>

#include "lab/payload.h"

namespace relaymesh::lab {
namespace {

constexpr size_t kLargestProbeBytes = 2048;
constexpr Duration kSweepEvery = 10s;

std::vector<bool> mixing_vertices(const wire::Plan& plan) {
  std::vector<bool> mixes(plan.vertices.size());
  for (size_t vertex = 1; plan.recoded && vertex < mixes.size(); ++vertex) {
    std::vector<uint8_t> inputs;
    std::vector<uint8_t> outputs;
    for (const wire::Edge& edge : plan.edges) {
      if (edge.to == vertex) inputs.push_back(edge.symbols);
      if (edge.from == vertex) outputs.push_back(edge.symbols);
    }
    mixes[vertex] = inputs.size() > 1 || inputs != outputs;
  }
  return mixes;
}

/// A probe is made to look like data, so all that marks it is one small symbol on a single path.
bool may_be_probe(const wire::Plan& plan, const wire::SymbolsSummary& symbols) {
  return plan.source_symbols == 1 && plan.edges.size() + 1 == plan.vertices.size() &&
         symbols.generation.geometry.symbol_bytes <= kLargestProbeBytes;
}

}  // namespace

void Tap::send(NodeId neighbour, wire::Frame frame) {
  // An unplanned frame is already down as rejected, and is part of no generation.
  LinkSlot* meters = shaper_.take_unplanned() ? nullptr : shaper_.meters(neighbour);
  if (meters != nullptr) {
    if (wire::is_plan(frame.head)) learn(neighbour, frame);
    const auto symbols = wire::summarise(frame.head);
    if (symbols) hold_early(neighbour, *symbols, frame.size());
    std::atomic<uint64_t>* meter = symbols ? account_for(*symbols, *meters) : &meters->control_bytes;
    if (meter != nullptr) *meter += frame.size() + wire::kLinkOverheadBytes;
  }
  links_.send(neighbour, std::move(frame));
}

void Tap::learn(NodeId neighbour, const wire::Frame& frame) {
  auto parsed = wire::parse_frame(wire::join(frame));
  auto* signed_plan = parsed ? std::get_if<wire::SignedPlan>(&*parsed) : nullptr;
  if (signed_plan == nullptr) return;
  const wire::Plan& plan = signed_plan->plan;
  const wire::PlanId id = wire::id_of(wire::hash_of(plan));
  release_early(neighbour, id);
  if (find(id) != nullptr) {
    auto& sent_to = plans_.at(id).sent_to;
    if (std::ranges::count(sent_to, neighbour) == 0) sent_to.push_back(neighbour);
    return;
  }
  const double now_ms = witness_.board().now_ms();
  if (now_ms >= sweep_at_ms_) {
    sweep_at_ms_ = now_ms + to_ms(kSweepEvery);
    erase_if(plans_, [&](const auto& entry) {
      return now_ms - entry.second.used_ms > to_ms(wire::idle_time_of(entry.second.plan));
    });
  }
  plans_[id] = {plan,
                find_session(network_, plan.vertices.front(), plan.vertices.back()),
                mixing_vertices(plan),
                now_ms,
                {neighbour}};
}

const Tap::KnownPlan* Tap::find(wire::PlanId id) {
  const auto found = plans_.find(id);
  if (found == plans_.end()) return nullptr;
  found->second.used_ms = witness_.board().now_ms();
  return &found->second;
}

std::atomic<uint64_t>* Tap::account_for(const wire::SymbolsSummary& symbols, LinkSlot& meters) {
  const KnownPlan* known = find(symbols.plan);
  if (known == nullptr || symbols.edge >= known->plan.edges.size()) return nullptr;
  if (!known->session) return &meters.control_bytes;
  const SessionIndex index = *known->session;
  const network::Session& session = network_.sessions()[index];
  const bool full_surplus = session.z > 0 && session.surplus == network::Surplus::kFull;
  if (may_be_probe(known->plan, symbols)) return full_surplus ? &meters.control_bytes : nullptr;

  const uint8_t vertex = known->plan.edges[symbols.edge].from;
  if (vertex == 0) sending_.insert(index);
  if (full_surplus) sample(symbols, *known, index);
  if (symbols.generation.resent) return &meters.repair_bytes;
  return known->mixes[vertex] ? &meters.recoded_bytes : nullptr;
}

std::optional<Crossing> Tap::sampled(const wire::SymbolsSummary& symbols) const {
  const uint32_t one_in = witness_.board().header().sample_one_in;
  const uint64_t id = noise(static_cast<uint64_t>(symbols.plan), symbols.generation.number);
  if (one_in == 0 || id % one_in != 0) return std::nullopt;
  return Crossing{id, symbols.edge, symbols.count};
}

void Tap::sample(const wire::SymbolsSummary& symbols, const KnownPlan& known, SessionIndex session) {
  const auto crossing = sampled(symbols);
  if (!crossing) return;
  const uint64_t id = crossing->sample;
  if (known.plan.edges[symbols.edge].from == 0 && std::exchange(last_launch_, id) != id) {
    witness_.notes().launches.push_back({witness_.board().now_ms(), id, session, known.plan});
  }
  witness_.notes().crossings.push_back(*crossing);
}

void Tap::hold_early(NodeId neighbour, const wire::SymbolsSummary& symbols, size_t bytes) {
  const KnownPlan* known = find(symbols.plan);
  if (known != nullptr && std::ranges::count(known->sent_to, neighbour) > 0) return;
  Held& held = held_[neighbour];
  if (!held.frames.take(Instant(from_ms(std::max(witness_.board().now_ms(), 0.0))))) return;
  // Those of a plan that went to another neighbour are counted as they leave, but they use up this one's limits too.
  held.early.push_back(
      {symbols.plan, witness_.board().now_ms(), bytes, known != nullptr ? std::nullopt : sampled(symbols)});
  drop_early(held.early);
}

void Tap::release_early(NodeId neighbour, wire::PlanId plan) {
  const auto held = held_.find(neighbour);
  if (held == held_.end()) return;
  drop_early(held->second.early);
  for (const Early& early : held->second.early) {
    if (early.plan == plan && early.crossing) witness_.notes().crossings.push_back(*early.crossing);
  }
  std::erase_if(held->second.early, [&](const Early& early) { return early.plan == plan; });
}

void Tap::drop_early(std::deque<Early>& early) const {
  size_t bytes = std::transform_reduce(early.begin(), early.end(), size_t{0}, std::plus(), std::mem_fn(&Early::bytes));
  const double oldest_ms = witness_.board().now_ms() - to_ms(wire::kEarlySymbolsFor);
  for (; !early.empty() && (bytes > wire::kMaxEarlyBytes || early.front().at_ms < oldest_ms); early.pop_front())
    bytes -= early.front().bytes;
}

std::vector<SessionIndex> Tap::take_sending() {
  const std::set<SessionIndex> sending = std::exchange(sending_, {});
  return {sending.begin(), sending.end()};
}

}  // namespace relaymesh::lab
