#include "lab/links/tap.h"

#include <algorithm>

#include "lab/banks/payload.h"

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
  if (meters != nullptr) {
    if (wire::is_plan(frame.head)) learn(frame);
    const auto symbols = wire::summarise(frame.head);
    if (!symbols) border_.check(frame, neighbour);
    if (const KnownPlan* known = symbols ? find(symbols->plan) : nullptr) border_.check(known->plan, neighbour);
    std::atomic<uint64_t>* meter = symbols ? account_for(*symbols, *meters) : &meters->control_bytes;
    if (meter != nullptr) *meter += frame.size() + wire::kLinkOverheadBytes;
  }
  if (frame.member == 0) note_written(neighbour, frame);
  links_.send(neighbour, std::move(frame));
}

void Tap::note_written(NodeId neighbour, const wire::Frame& frame) {
  Written& written = written_.obtain(neighbour);
  const uint64_t held_bytes = written.by_end.empty() ? 0 : links_.measures(neighbour).held_bytes;
  while (!written.by_end.empty() && written.by_end.front().first + held_bytes <= written.bytes)
    written.by_end.pop_front();
  written.bytes += frame.size();
  if (const auto symbols = wire::summarise(frame.head); symbols && sample_of(*symbols))
    written.by_end.emplace_back(written.bytes, *symbols);
}

void Tap::note_unsent(NodeId neighbour, std::span<const ByteView> heads) {
  const Written written = std::exchange(written_.obtain(neighbour), {});
  for (const auto& [end, symbols] : written.by_end) strand(symbols);
  for (const ByteView head : heads) {
    if (const auto symbols = wire::summarise(head)) strand(*symbols);
  }
}

void Tap::strand(const wire::SymbolsSummary& symbols) {
  if (const auto sample = sample_of(symbols))
    witness_.notes().strandings.push_back({witness_.board().now_ms(), *sample, symbols.edge});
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

const Tap::KnownPlan* Tap::find(wire::PlanId id) {
  const auto found = plans_.find(id);
  if (found == plans_.end()) return nullptr;
  found->second.used_ms = witness_.board().now_ms();
  return &found->second;
}

std::atomic<uint64_t>* Tap::account_for(const wire::SymbolsSummary& symbols, LinkSlot& meters) {
  const KnownPlan* known = find(symbols.plan);
  if (known == nullptr || symbols.edge >= known->plan.edges.size()) return nullptr;
  if (!known->session || known->plan.lifetime == wire::kProbeLifetime) return &meters.control_bytes;
  const SessionIndex index = *known->session;
  const network::Session& session = network_.sessions()[index];
  const bool full_surplus = session.z > 0 && session.surplus == network::Surplus::kFull;

  const uint8_t vertex = known->plan.edges[symbols.edge].from;
  if (vertex == 0) sending_.insert(index);
  const Board& board = witness_.board();
  if (const NodeId self = known->plan.vertices[vertex]; network_.has(self)) {
    board.node(self).sent_data_at = board.instant(known->used_ms);
  }
  if (const auto sample = sample_of(symbols);
      sample && full_surplus && vertex == 0 && std::exchange(last_launch_, *sample) != *sample) {
    witness_.notes().launches.push_back({known->used_ms, *sample, index, known->plan, known->since_ms});
  }
  if (symbols.generation.resent) return &meters.repair_bytes;
  return known->mixes[vertex] ? &meters.recoded_bytes : nullptr;
}

std::optional<uint64_t> Tap::sample_of(const wire::SymbolsSummary& symbols) const {
  const uint32_t one_in = witness_.board().header().sample_one_in;
  const uint64_t id = noise(static_cast<uint64_t>(symbols.plan), symbols.generation.number);
  return one_in != 0 && id % one_in == 0 ? std::optional(id) : std::nullopt;
}

void Tap::on_accepted(const wire::SymbolsSummary& symbols) {
  if (const auto sample = sample_of(symbols))
    witness_.notes().crossings.push_back({*sample, symbols.edge, symbols.count});
}

void Tap::on_seized(const wire::SymbolsSummary& symbols) {
  if (const auto sample = sample_of(symbols)) witness_.notes().seizures.push_back({*sample, symbols.edge});
}

std::vector<SessionIndex> Tap::take_sending() {
  const std::set<SessionIndex> sending = std::exchange(sending_, {});
  return {sending.begin(), sending.end()};
}

}  // namespace relaymesh::lab
