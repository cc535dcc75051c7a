#include "simulator/load/nodes.h"

#include "base/codec.h"

namespace relaymesh::simulator {

/// Stands between one process's links and its core.
class Nodes::Node final : public wire::LinkListener, public protocol::EndpointOwner {
 public:
  Node(Nodes& all, NodeId id) : process(all.mesh_.spawn(id)), all_(all), id_(id) {
    const testing::VirtualMesh& mesh = all.mesh_;
    const auto on_taken = std::bind_front(&Carriage::on_taken, &all.carriage_);
    if (mesh.network().is_relay(id)) {
      relay = adversary::BadRelay::create(process, process, process, mesh.map(), mesh.credentials(id));
      relay->observe(on_taken);
    } else {
      endpoint =
          protocol::Endpoint::create(process, process, *this, mesh.map(), mesh.credentials(id), {.refining = false});
      endpoint->observe(on_taken);
    }
    for (const planner::Advice& advice : all.crowd_.advice) {
      if (advice.from == id) RM_CHECK(endpoint->advise(advice).has_value());
    }
    process.start(*this);
  }

  testing::VirtualNode& process;
  std::unique_ptr<adversary::BadRelay> relay;
  std::unique_ptr<protocol::Endpoint> endpoint;

 private:
  [[nodiscard]] wire::LinkListener& core() const {
    return relay ? *relay : static_cast<wire::LinkListener&>(*endpoint);
  }

  void on_link_up(NodeId neighbour) override {
    all_.carriage_.on_link(id_, neighbour, true);
    core().on_link_up(neighbour);
  }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override {
    all_.log_.note("{} loses its link to {}", index(id_), index(neighbour));
    all_.delays.on_link_down(id_, neighbour);
    all_.carriage_.on_link(id_, neighbour, false);
    core().on_link_down(neighbour, loss);
  }
  void on_frame(NodeId neighbour, Buffer frame) override {
    all_.delays.on_arrival(neighbour, id_);
    all_.carriage_.on_arrival(id_, neighbour, frame);
    core().on_frame(neighbour, std::move(frame));
  }
  void on_writable(NodeId neighbour) override { core().on_writable(neighbour); }
  void on_link_silent(NodeId neighbour, bool silent) override { core().on_link_silent(neighbour, silent); }

  protocol::StreamSource& source_for(NodeId to) override { return stream(id_, to); }
  protocol::StreamSink& sink_for(NodeId from) override { return stream(from, id_); }
  void on_session_state(NodeId to, protocol::SessionState state) override {
    constexpr std::array kNames{"protected", "degraded", "infeasible", "peer_down"};
    all_.log_.note("{}>{} is {}", index(id_), index(to), kNames[static_cast<size_t>(state)]);
  }
  void on_replanned(NodeId to, Duration /*took*/) override {
    all_.log_.note("{}>{} has a new plan", index(id_), index(to));
  }
  void on_displaced() override {}

  Stream& stream(NodeId from, NodeId to) {
    const network::Network& network = all_.crowd_.network;
    return all_.streams[network.find_session(from, to) - network.sessions().data()];
  }

  Nodes& all_;
  NodeId id_;
};

Nodes::Nodes(testing::VirtualMesh& mesh, const Crowd& crowd, Carriage& carriage, Log& log)
    : streams(crowd.advice.size(), Stream(log)),
      delays(crowd.network, log),
      mesh_(mesh),
      crowd_(crowd),
      carriage_(carriage),
      log_(log),
      nodes_(crowd.network.nodes().size()) {
  mesh.on_send = [this](const testing::VirtualNode& from, NodeId to, const wire::Frame& frame) {
    traffic_.update(Writer().varint(log_.now().time_since_epoch().count()).raw(frame.head).view());
    delays.on_send(from.id(), to);
    carriage_.on_send(from.id(), frame);
  };
}

Nodes::~Nodes() {
  for (const auto& node : nodes_) node->process.kill(true);
}

void Nodes::start(NodeId node) { nodes_[index(node)] = std::make_unique<Node>(*this, node); }

void Nodes::kill(NodeId relay, bool silently) {
  process(relay).kill(silently);
  for (const NodeId neighbour : crowd_.network.neighbours(relay)) {
    carriage_.allow_loss(relay, neighbour);
    carriage_.on_link(relay, neighbour, false);
  }
}

void Nodes::misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour) {
  process(relay).post(
      [core = nodes_[index(relay)]->relay.get(), misbehaviour] { core->set_misbehaviour(misbehaviour); });
}

testing::VirtualNode& Nodes::process(NodeId node) const { return nodes_[index(node)]->process; }

protocol::Endpoint& Nodes::endpoint(NodeId bank) const { return *nodes_[index(bank)]->endpoint; }

protocol::NodeCounters Nodes::counters(NodeId node) const {
  return crowd_.network.is_relay(node) ? nodes_[index(node)]->relay->counters() : endpoint(node).counters();
}

}  // namespace relaymesh::simulator
