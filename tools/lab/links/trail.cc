#include "lab/links/trail.h"

#include <algorithm>

#include "lab/banks/payload.h"

namespace relaymesh::lab {
namespace {

std::pair<NodeId, NodeId> banks_of(const wire::Plan& plan) { return {plan.vertices.front(), plan.vertices.back()}; }

bool is_on_same_edge(const wire::SymbolsSummary& one, const wire::SymbolsSummary& other) {
  return one.plan == other.plan && one.edge == other.edge;
}

}  // namespace

std::optional<uint64_t> Trail::sample_of(const wire::SymbolsSummary& symbols) const {
  const uint32_t one_in = witness_.board().header().sample_one_in;
  const uint64_t id = noise(static_cast<uint64_t>(symbols.plan), symbols.generation.number);
  return one_in != 0 && id % one_in == 0 ? std::optional(id) : std::nullopt;
}

void Trail::note(const wire::SymbolsSummary& symbols, Whereabouts where) {
  if (const auto sample = sample_of(symbols))
    witness_.notes().sightings.push_back({witness_.board().now_ms(), *sample, symbols.edge, where});
}

void Trail::expect(const wire::Plan& plan, uint8_t vertex, bool mixes, wire::SymbolsSummary symbols) {
  Duration wait{};
  for (const wire::Edge& edge : plan.edges) {
    if (mixes && edge.to == vertex)
      wait = std::max(wait, wire::stretch(edge.wait_ms * 1ms, symbols.generation.patience));
  }
  for (size_t edge = 0; edge < plan.edges.size(); ++edge) {
    if (plan.edges[edge].from != vertex) continue;
    symbols.edge = edge;
    outlets_.obtain(plan.vertices[plan.edges[edge].to])
        .owed.push_back({symbols, banks_of(plan), witness_.board().now_ms(), runtime_.now() + wait});
  }
  timer_.set_within(kSightEvery);
}

void Trail::on_written(NodeId neighbour, const wire::Frame& frame, const std::optional<wire::SymbolsSummary>& symbols) {
  Outlet& outlet = outlets_.obtain(neighbour);
  if (frame.member == 0) {
    forget_delivered(neighbour, outlet);
    outlet.written_bytes += frame.size();
    if (symbols && sample_of(*symbols)) outlet.written.emplace_back(outlet.written_bytes, *symbols);
  }
  if (!symbols) return;
  note(*symbols, Whereabouts::kWritten);
  if (frame.member != 0) note(*symbols, Whereabouts::kPassed);
  if (!outlet.written.empty()) timer_.set_within(kSightEvery);
  std::erase_if(outlet.owed, [&](const Owed& owed) {
    return is_on_same_edge(owed.symbols, *symbols) && owed.symbols.generation.number == symbols->generation.number;
  });
}

void Trail::on_passing(NodeId neighbour, const wire::Plan& plan, double since_ms, const wire::SymbolsSummary& symbols) {
  std::erase_if(outlets_.obtain(neighbour).owed, [&](const Owed& owed) {
    const bool came_later = is_on_same_edge(owed.symbols, symbols)
                                ? owed.symbols.generation.number < symbols.generation.number
                                : owed.banks == banks_of(plan) && owed.since_ms < since_ms;
    if (!came_later || owed.mixed_by > runtime_.now()) return false;
    note(owed.symbols, Whereabouts::kDropped);
    return true;
  });
}

void Trail::on_link_down(NodeId neighbour, std::span<const ByteView> queued_heads) {
  const auto strand = [&](const wire::SymbolsSummary& symbols) {
    if (const auto sample = sample_of(symbols))
      witness_.notes().strandings.push_back({witness_.board().now_ms(), *sample, symbols.edge});
  };
  const Outlet outlet = std::exchange(outlets_.obtain(neighbour), {});
  for (const Owed& owed : outlet.owed) note(owed.symbols, Whereabouts::kDropped);
  for (const auto& [end, symbols] : outlet.written) strand(symbols);
  for (const ByteView head : queued_heads) {
    if (const auto symbols = wire::summarise(head)) strand(*symbols);
  }
}

void Trail::forget_delivered(NodeId neighbour, Outlet& outlet) {
  const uint64_t held_bytes = outlet.written.empty() ? 0 : links_.measures(neighbour).held_bytes;
  for (; !outlet.written.empty() && outlet.written.front().first + held_bytes <= outlet.written_bytes;
       outlet.written.pop_front())
    note(outlet.written.front().second, Whereabouts::kPassed);
}

void Trail::look() {
  for (const NodeId neighbour : outlets_.nodes()) {
    Outlet& outlet = outlets_.obtain(neighbour);
    forget_delivered(neighbour, outlet);
    for (const auto& [end, symbols] : outlet.written) note(symbols, Whereabouts::kOnLink);
    std::erase_if(outlet.owed, [&](const Owed& owed) {
      const bool waits = owed.mixed_by > runtime_.now() || links_.measures(neighbour).held_bytes > 0;
      note(owed.symbols, waits ? Whereabouts::kQueued : Whereabouts::kDropped);
      return !waits;
    });
    if (!outlet.owed.empty() || !outlet.written.empty()) timer_.set_within(kSightEvery);
  }
}

}  // namespace relaymesh::lab
