#include "lab/links/tap.h"

#include <algorithm>

namespace relaymesh::lab {
namespace {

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

}  // namespace

void Tap::send(NodeId neighbour, wire::Frame frame) {
  // An unplanned frame is already down as rejected, and is part of no generation.
  LinkSlot* meters = shaper_.take_unplanned() ? nullptr : shaper_.meters(neighbour);
  const auto symbols = wire::summarise(frame.head);
  if (meters != nullptr) {
    if (wire::is_plan(frame.head)) learn(frame);
    if (!symbols) border_.check(frame, neighbour);
    if (const KnownPlan* known = symbols ? find(symbols->plan) : nullptr) {
      border_.check(known->plan, neighbour);
      trail_.on_passing(neighbour, known->plan, known->since_ms, *symbols);
    }
    std::atomic<uint64_t>* meter = symbols ? account_for(*symbols, *meters) : &meters->control_bytes;
    if (meter != nullptr) *meter += frame.size() + wire::kLinkOverheadBytes;
  }
  trail_.on_written(neighbour, frame, symbols);
  links_.send(neighbour, std::move(frame));
}

void Tap::learn(const wire::Frame& frame) {
  auto parsed = wire::parse_frame(wire::join(frame));
  auto* signed_plan = parsed ? std::get_if<wire::SignedPlan>(&*parsed) : nullptr;
  if (signed_plan == nullptr) return;
  const wire::Plan& plan = signed_plan->plan;
  const wire::PlanId id = wire::id_of(wire::hash_of(plan));
  if (find(id) != nullptr) return;
  const double now_ms = witness_.board().now_ms();
  if (now_ms >= sweep_at_ms_) {
    sweep_at_ms_ = now_ms + to_ms(kSweepEvery);
    erase_if(plans_, [&](const auto& entry) {
      return now_ms - entry.second.used_ms > to_ms(wire::idle_time_of(entry.second.plan));
    });
  }
  plans_[id] = {plan, find_session(network_, plan.vertices.front(), plan.vertices.back()), mixing_vertices(plan),
                now_ms, now_ms};
}

Tap::KnownPlan* Tap::find(wire::PlanId id) {
  const auto found = plans_.find(id);
  if (found == plans_.end()) return nullptr;
  found->second.used_ms = witness_.board().now_ms();
  return &found->second;
}

std::atomic<uint64_t>* Tap::account_for(const wire::SymbolsSummary& symbols, LinkSlot& meters) {
  KnownPlan* known = find(symbols.plan);
  if (known == nullptr || symbols.edge >= known->plan.edges.size()) return nullptr;
  if (!known->session || known->plan.lifetime == wire::kProbeLifetime) return &meters.control_bytes;
  const uint8_t vertex = known->plan.edges[symbols.edge].from;
  if (vertex == 0) note_launch(*known, *known->session, symbols);
  const Board& board = witness_.board();
  if (const NodeId self = known->plan.vertices[vertex]; network_.has(self)) {
    board.node(self).sent_data_at = board.instant(known->used_ms);
  }
  if (symbols.generation.resent) return &meters.repair_bytes;
  return known->mixes[vertex] ? &meters.recoded_bytes : nullptr;
}

void Tap::note_launch(KnownPlan& known, SessionIndex index, const wire::SymbolsSummary& symbols) {
  const wire::GenerationHeader& generation = symbols.generation;
  uint64_t& launched_bytes = sending_[index];
  if (!known.launched.insert(generation.number).second) return;
  if (!generation.resent)
    launched_bytes += uint64_t{generation.geometry.source_symbols} * generation.geometry.symbol_bytes;
  const network::Session& session = network_.sessions()[index];
  const auto sample = trail_.sample_of(symbols);
  if (!sample || session.z == 0 || session.surplus != network::Surplus::kFull) return;
  witness_.notes().launches.push_back({known.used_ms, *sample, index, known.plan, known.since_ms});
  trail_.expect(known.plan, 0, false, symbols);
}

void Tap::on_accepted(const wire::SymbolsSummary& symbols) {
  const auto sample = trail_.sample_of(symbols);
  if (!sample) return;
  witness_.notes().crossings.push_back({*sample, symbols.edge, symbols.count, witness_.board().now_ms()});
  if (const KnownPlan* known = find(symbols.plan); known != nullptr && symbols.edge < known->plan.edges.size()) {
    const uint8_t vertex = known->plan.edges[symbols.edge].to;
    trail_.expect(known->plan, vertex, known->mixes[vertex], symbols);
  }
}

void Tap::on_seized(const wire::SymbolsSummary& symbols) {
  if (const auto sample = trail_.sample_of(symbols)) witness_.notes().seizures.push_back({*sample, symbols.edge});
}

}  // namespace relaymesh::lab
