#include "simulator/wiretap.h"

#include "base/codec.h"
#include "protocol/hop/keyring.h"

namespace relaymesh::simulator {

Wiretap::Wiretap(testing::VirtualMesh& mesh, const Fleet& fleet, Log& log) : mesh_(mesh), fleet_(fleet), log_(log) {
  mesh.on_send = [this](const auto& from, NodeId to, const wire::Frame& frame) { on_send(from, to, frame); };
  mesh.on_arrival = [this](NodeId from, const Buffer& frame) { on_arrival(from, frame); };
}

Wiretap::~Wiretap() {
  mesh_.on_send = nullptr;
  mesh_.on_arrival = nullptr;
}

void Wiretap::on_arrival(NodeId from, const Buffer& frame) {
  if (log_.violation() || !wire::summarise(frame.view())) return;
  const auto parsed = wire::parse_frame(frame);
  if (!parsed) return;
  const auto& symbols = std::get<wire::SymbolsFrame>(*parsed);
  const auto plan = plans_.find(symbols.plan);
  if (plan == plans_.end() || symbols.edge >= plan->second.edges.size()) return;
  ++inputs_[{symbols.plan, plan->second.edges[symbols.edge].to, symbols.generation.number}];
  if (!fleet_.settings().endpoint.replanning && !fleet_.was_ever_bad(from)) bad_luck.on_arrived(plan->second, symbols);
}

void Wiretap::on_send(const testing::VirtualNode& from, NodeId to, const wire::Frame& frame) {
  traffic_.update(Writer().varint(log_.now().time_since_epoch().count()).varint(index(to)).view());
  traffic_.update(frame.head);
  const bool is_rogues_plan = from.id() == fleet_.world().rogue && wire::is_plan(frame.head);
  if (fleet_.was_ever_bad(from.id()) && !is_rogues_plan) return;
  const auto parsed = wire::parse_frame(wire::join(frame));
  if (!parsed)
    return log_.demand(is_rogues_plan, Property::kContainment, "{} sent a malformed frame", index(from.id()));
  if (const auto* plan = std::get_if<wire::SignedPlan>(&*parsed);
      plan != nullptr && plan->plan.vertices.front() == from.id()) {
    plans_.emplace(wire::id_of(wire::hash_of(plan->plan)), plan->plan);
  }
  if (const auto* symbols = std::get_if<wire::SymbolsFrame>(&*parsed)) check_symbols(from, *symbols);
}

void Wiretap::check_symbols(const testing::VirtualNode& from, const wire::SymbolsFrame& frame) {
  const auto plan = plans_.find(frame.plan);
  if (plan == plans_.end() || frame.edge >= plan->second.edges.size()) {
    return log_.demand(false, Property::kContainment, "{} sent symbols that no bank planned", index(from.id()));
  }
  const wire::Edge& edge = plan->second.edges[frame.edge];
  const bool valid = frame.symbols.count <= edge.symbols &&
                     key_for(frame.plan, edge.to).verify(wire::tagged_bytes(frame.generation), frame.symbols);
  log_.demand(valid, Property::kContainment, "{} passed on spoilt symbols", index(from.id()));
  // A mixer that said it might may top up, with one generation in all, and no more often than inputs came. Nothing else
  // goes again.
  const bool is_mixed = plan->second.recoded && edge.from != 0;
  const int inputs = inputs_[{frame.plan, edge.from, frame.generation.number}];
  Sendings& sendings = sendings_[{&from, frame.plan, frame.edge, frame.generation.number}];
  const uint32_t topped_up = sendings.frames == 0 ? 0 : sendings.topped_up_symbols + frame.symbols.count;
  const bool may_send = sendings.frames == 0 || (sendings.promised_more && sendings.frames < inputs &&
                                                 topped_up <= plan->second.source_symbols);
  sendings = {sendings.frames + 1, topped_up, is_mixed && (frame.marks & wire::kMarkMore) != 0};
  log_.demand(may_send, Property::kContainment, "{} sent generation {} twice", index(from.id()),
              frame.generation.number);
  if (!fleet_.settings().endpoint.replanning) bad_luck.on_sent(plan->second, frame);
  if (frame.edge != 0) return;
  log_.note("{} {} generation {} of plan {:04x}, {} x {} bytes", index(from.id()),
            frame.generation.resent ? "resends" : "sends", frame.generation.number, static_cast<uint16_t>(frame.plan),
            frame.generation.geometry.source_symbols, frame.generation.geometry.symbol_bytes);
  ++generations;
  recoded_generations += plan->second.recoded ? 1 : 0;
  resent_generations += frame.generation.resent ? 1 : 0;
}

const coding::TagKey& Wiretap::key_for(wire::PlanId id, size_t vertex) {
  if (const auto known = keys_.find({id, vertex}); known != keys_.end()) return known->second;
  const wire::Plan& plan = plans_.at(id);
  const std::pair nodes{plan.vertices.front(), plan.vertices[vertex]};
  if (!secrets_.contains(nodes)) {
    secrets_[nodes] = protocol::Keyring(mesh_.map(), mesh_.credentials(nodes.first)).secrets(nodes.second).front();
  }
  return keys_.try_emplace({id, vertex}, protocol::tag_key(secrets_[nodes], wire::hash_of(plan), vertex)).first->second;
}

}  // namespace relaymesh::simulator
