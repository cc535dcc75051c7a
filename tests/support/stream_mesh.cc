#include "support/stream_mesh.h"

#include <cmath>
#include <utility>

#include "planner/refine.h"
#include "planner/thinnest_cut.h"
#include "support/stream_pattern.h"

namespace relaymesh::testing {

StreamMesh::Bank::Bank(StreamMesh& owner, NodeId id) : node(owner.mesh.spawn(id)), source_(owner), sink_(owner) {
  endpoint =
      protocol::Endpoint::create(node, node, *this, owner.mesh.map(), owner.mesh.credentials(id), owner.options_);
  node.start(*endpoint);
}

void StreamMesh::Bank::Source::on_open(protocol::SendChannel& opened) {
  channel = &opened;
  written = mesh.delivered_bytes;
  on_room();
}

void StreamMesh::Bank::Source::on_room() {
  while (channel != nullptr && written < mesh.offered_bytes && channel->room() > 0) {
    const Buffer piece = stream_at(written, mesh.offered_bytes - written);
    written += piece.size();
    channel->write(piece, mesh.offered_bytes - written);
  }
}

void StreamMesh::Bank::Sink::on_data(Buffer bytes) {
  if (!is_stream_at(mesh.delivered_bytes, bytes.view())) ++mesh.wrong_pieces;
  mesh.delivered_bytes += bytes.size();
  mesh.longest_stall = std::max(mesh.longest_stall, mesh.mesh.time.now() - mesh.progressed_);
  mesh.progressed_ = mesh.mesh.time.now();
  const size_t kept = mesh.delivered_bytes < mesh.offered_bytes ? std::min(mesh.sink_keeps_bytes, bytes.size()) : 0;
  channel->consumed(bytes.size() + std::exchange(kept_bytes, kept) - kept);
}

StreamMesh::StreamMesh(const network::Network& network, const network::Session& session,
                       protocol::EndpointOptions options, uint64_t seed, std::optional<PacketFaults> packets)
    : session(session),
      mesh({network.nodes(), network.links(), {session}}, seed, packets),
      options_(options),
      advice_(planner::refine(mesh.network(), session)),
      random_(Random::from_seed(seed)) {
  mesh.on_send = [this](const VirtualNode& from, NodeId to, const wire::Frame& frame) { meter(from, to, frame); };
  for (size_t node = 0; node < network.nodes().size(); ++node) {
    if (network.is_relay(static_cast<NodeId>(node))) start(static_cast<NodeId>(node));
  }
  mesh.time.run_for(1s);
  start(session.to);
  start(session.from);
  mesh.time.run_until([this] { return channel() != nullptr; }, 5s);
}

StreamMesh::~StreamMesh() {
  for (auto& [id, relay] : relays_) relay.node->kill(true);
  for (auto& [id, processes] : banks_) {
    for (auto& bank : processes) bank->node.kill(true);
  }
}

void StreamMesh::meter(const VirtualNode& from, NodeId to, const wire::Frame& frame) {
  const auto relay = relays_.find(from.id());
  if (relay != relays_.end() &&
      std::exchange(relay->second.unplanned_bytes, from.unplanned_bytes) != from.unplanned_bytes)
    return;
  const network::Link& link = mesh.network().link(*mesh.network().link_between(from.id(), to));
  billed_bytes += frame.size() + wire::kLinkOverheadBytes;
  dollars += link.price_per_gb * static_cast<double>(frame.size() + wire::kLinkOverheadBytes) / 1e9;
}

void StreamMesh::start(NodeId node) {
  if (!mesh.network().is_relay(node)) {
    banks_[node].push_back(std::make_unique<Bank>(*this, node));
    if (node == session.from) RM_CHECK(sender().endpoint->advise(advice_).has_value());
    return;
  }
  VirtualNode& process = mesh.spawn(node);
  relays_[node] = {&process,
                   adversary::BadRelay::create(process, process, process, mesh.map(), mesh.credentials(node))};
  process.start(*relays_[node].core);
}

void StreamMesh::publish(const std::function<void(network::Map&)>& change) {
  mesh.change_map(change);
  for (auto& [id, relay] : relays_) {
    if (relay.node->alive()) relay.core->set_map(mesh.map(), mesh.credentials(id));
  }
  for (auto& [id, processes] : banks_) {
    if (processes.back()->node.alive()) processes.back()->endpoint->set_map(mesh.map(), mesh.credentials(id));
  }
}

void StreamMesh::kill(NodeId node) {
  (mesh.network().is_relay(node) ? process(node) : banks_.at(node).back()->node).kill();
}

void StreamMesh::misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour) {
  relays_.at(relay).core->set_misbehaviour(misbehaviour);
}

void StreamMesh::offer(uint64_t bytes) {
  if (delivered_bytes == offered_bytes) progressed_ = mesh.time.now();
  offered_bytes += bytes;
  if (sender().node.alive()) sender().source_.on_room();
}

void StreamMesh::run_traffic(Duration duration, double mbps, const Task& tick) {
  constexpr Duration kTick = 10ms;
  constexpr double kLeastBytes = 2e3;
  constexpr double kMostBytes = 2e6;
  const double mean_bytes = (kMostBytes - kLeastBytes) / std::log(kMostBytes / kLeastBytes);
  const double batches_per_tick = mbps * 1e6 / 8 * to_seconds(kTick) / mean_bytes;
  for (Duration done{}; done < duration; done += kTick) {
    for (int batch = 0; batch < static_cast<int>(std::ceil(batches_per_tick)); ++batch) {
      if (random_.fraction() >= batches_per_tick - batch) break;
      offer(static_cast<uint64_t>(kLeastBytes * std::pow(kMostBytes / kLeastBytes, random_.fraction())));
    }
    mesh.time.run_for(kTick);
    if (tick) tick();
  }
}

bool StreamMesh::drain(Duration limit) {
  return mesh.time.run_until([this] { return delivered_bytes == offered_bytes; }, limit) && wrong_pieces == 0;
}

bool StreamMesh::plan_uses(NodeId relay) {
  return std::ranges::count(report().plan.links, relay, &planner::PlanLink::to) > 0;
}

std::vector<NodeId> StreamMesh::thinnest_cut() {
  return planner::thinnest_cut(mesh.network(), session, report().plan).relays;
}

}  // namespace relaymesh::testing
