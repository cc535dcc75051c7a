#include "simulator/bad_luck.h"

#include "coding/decoder.h"

namespace relaymesh::simulator {
namespace {

/// A generation's header, seal and padding take no more, and a resend may be cut into several.
constexpr size_t kMostOverheadBytes = 32 + coding::kMaxSourceSymbols;

}  // namespace

void BadLuck::on_sent(const wire::Plan& plan, const wire::SymbolsFrame& frame) {
  const size_t bytes = size_t{frame.generation.geometry.source_symbols} * frame.generation.geometry.symbol_bytes;
  if (frame.generation.resent && frame.edge == 0) {
    resent_bytes_[plan.vertices.front()] += bytes - std::min(bytes - 1, kMostOverheadBytes);
  }
  if (!plan.recoded) return;
  Generation& generation = recoded_[{frame.plan, frame.generation.number}];
  generation.plan = &plan;
  generation.bytes = bytes;
  generation.vertices_that_sent.insert(plan.edges[frame.edge].from);
}

void BadLuck::on_arrived(const wire::Plan& plan, const wire::SymbolsFrame& frame) {
  const auto found = recoded_.find({frame.plan, frame.generation.number});
  if (found == recoded_.end()) return;
  Generation& generation = found->second;
  const uint8_t vertex = plan.edges[frame.edge].to;
  if (!generation.vertices_that_sent.contains(vertex)) generation.in_time.emplace(frame.edge, frame.symbols);
}

uint32_t BadLuck::Generation::rank_at(size_t vertex) const {
  std::vector<coding::Symbols> inputs;
  for (const auto& [edge, symbols] : in_time) {
    if (plan->edges[edge].to == vertex) inputs.push_back(symbols);
  }
  return vertex == 0 ? plan->source_symbols : coding::rank(inputs);
}

bool BadLuck::fell_short_by_chance(const Generation& generation, const std::function<bool(NodeId)>& is_bad) {
  const wire::Plan& plan = *generation.plan;
  std::set<size_t> reached{0};
  for (size_t vertex = 0; vertex < plan.vertices.size(); ++vertex) {
    for (size_t number = 0; number < plan.edges.size() && reached.contains(vertex); ++number) {
      const wire::Edge& edge = plan.edges[number];
      if (edge.from != vertex || is_bad(plan.vertices[edge.to])) continue;
      const auto arrived = generation.in_time.find(number);
      const uint32_t owed = std::min<uint32_t>(edge.symbols, generation.rank_at(vertex));
      if (arrived == generation.in_time.end() || coding::rank({&arrived->second, 1}) < owed) return false;
      reached.insert(edge.to);
    }
  }
  return generation.rank_at(plan.vertices.size() - 1) + 1 == plan.source_symbols;
}

bool BadLuck::explains_resends(NodeId bank, const std::function<bool(NodeId)>& is_bad) const {
  const auto resent = resent_bytes_.find(bank);
  return std::ranges::any_of(recoded_, [&](const auto& entry) {
    const Generation& generation = entry.second;
    return generation.plan->vertices.front() == bank &&
           (resent == resent_bytes_.end() || resent->second <= generation.bytes) &&
           fell_short_by_chance(generation, is_bad);
  });
}

}  // namespace relaymesh::simulator
