#include "simulator/load/carriage.h"

namespace relaymesh::simulator {

void Carriage::on_link(NodeId node, NodeId neighbour, bool up) {
  if (up) return void(up_since_[{node, neighbour}] = log_.now());
  log_.demand(bad_.contains(node) || bad_.contains(neighbour) || may_end_.contains(std::minmax(node, neighbour)),
              Property::kCarriage, "{} lost its connection to {} through load alone", index(node), index(neighbour));
  up_since_.erase({node, neighbour});
  resumed_[{node, neighbour}].clear();
  const auto ends = [&](const auto& entry) { return entry.second.node == node && entry.second.neighbour == neighbour; };
  std::erase_if(debts_, ends);
  std::erase_if(untaken_, ends);
}

void Carriage::on_send(NodeId node, const wire::Frame& frame) {
  if (bad_.contains(node)) return;
  if (wire::is_plan(frame.head)) {
    const wire::Plan plan = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(frame)).value()).plan;
    if (plan.vertices.front() == node) plans_.emplace(wire::id_of(wire::hash_of(plan)), plan);
  }
  const auto sent = wire::summarise(frame.head);
  if (!sent) return;
  const wire::Plan& plan = plans_.at(sent->plan);
  const wire::GenerationHeader& generation = sent->generation;
  if (plan.vertices.front() == node && passages_.try_emplace({sent->plan, generation.number, 0}).second) {
    log_.note("{}>{} {} generation {} of plan {:04x}, {} x {} bytes", index(node), index(plan.vertices.back()),
              generation.resent ? "resends" : "sends", generation.number, static_cast<uint16_t>(sent->plan),
              generation.geometry.source_symbols, generation.geometry.symbol_bytes);
    owe(sent->plan, generation.number, 0);
  }
  if (const auto link = resumed_.find({node, plan.vertices[plan.edges[sent->edge].to]}); link != resumed_.end())
    link->second.try_emplace(sent->plan, generation.number);
  if (const auto debt = debts_.extract({sent->plan, generation.number, sent->edge})) {
    longest_wait = std::max(longest_wait, log_.now() - debt.mapped().since);
    paid_.insert(debt.key());
  }
}

void Carriage::on_arrival(NodeId node, NodeId neighbour, const Buffer& frame) {
  const auto parsed = !bad_.contains(node) && wire::summarise(frame.view()) ? wire::parse_frame(frame) : std::nullopt;
  if (!parsed) return;
  const auto& arrival = std::get<wire::SymbolsFrame>(*parsed);
  const Spot edge{arrival.plan, arrival.generation.number, arrival.edge};
  if (bad_.contains(neighbour) || !paid_.contains(edge)) return void(unowed_ = {edge, arrival.symbols});
  // A node need not wait for a link that is down.
  const auto passage =
      passages_.find({arrival.plan, arrival.generation.number, plans_.at(arrival.plan).edges[arrival.edge].to});
  if (passage != passages_.end() && passage->second.began < up_since_.at({node, neighbour}))
    return void(unowed_ = {edge, arrival.symbols});
  untaken_.emplace(edge, Debt{node, neighbour, log_.now(), arrival.symbols});
}

void Carriage::on_taken(const wire::SymbolsSummary& frame) {
  const Spot spot{frame.plan, frame.generation.number, frame.edge};
  const auto debt = untaken_.extract(spot);
  if (!debt && unowed_.first != spot) return;
  const size_t vertex = plans_.at(frame.plan).edges[frame.edge].to;
  Passage& passage =
      passages_.try_emplace({frame.plan, frame.generation.number, vertex}, Passage{log_.now()}).first->second;
  const bool is_new = passage.known.add(debt ? debt.mapped().symbols : unowed_.second) > 0;
  if (debt && is_new) owe(frame.plan, frame.generation.number, vertex);
}

bool Carriage::was_up_for(const Debt& debt, wire::PlanId id, uint64_t generation) const {
  const auto link = resumed_.find({debt.node, debt.neighbour});
  return link == resumed_.end() || (link->second.contains(id) && link->second.at(id) <= generation);
}

void Carriage::owe(wire::PlanId id, uint64_t generation, size_t vertex) {
  const wire::Plan& plan = plans_.at(id);
  for (size_t edge = 0; edge < plan.edges.size(); ++edge) {
    const Debt debt{plan.vertices[vertex], plan.vertices[plan.edges[edge].to], log_.now()};
    if (plan.edges[edge].from == vertex && !bad_.contains(debt.neighbour) &&
        up_since_.contains({debt.node, debt.neighbour}) && (vertex > 0 || was_up_for(debt, id, generation)))
      debts_.try_emplace({id, generation, edge}, debt);
  }
}

std::pair<NodeId, std::string> Carriage::oldest_debt() const {
  const auto oldest = [](const auto& debts) {
    return *std::ranges::min_element(debts, {}, [](const auto& entry) { return entry.second.since; });
  };
  const auto [spot, debt] = untaken_.empty() ? oldest(debts_) : oldest(untaken_);
  return {debt.node, fmt::format("never {} {} generation {} of plan {:04x}, which it had {:.3f} s ago",
                                 untaken_.empty() ? "passed to" : "took from", index(debt.neighbour), std::get<1>(spot),
                                 static_cast<uint16_t>(std::get<0>(spot)), to_seconds(log_.now() - debt.since))};
}

}  // namespace relaymesh::simulator
