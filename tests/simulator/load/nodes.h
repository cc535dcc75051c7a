#pragma once

#include "protocol/endpoint.h"
#include "simulator/load/carriage.h"
#include "simulator/load/crowd.h"
#include "simulator/load/delays.h"
#include "simulator/load/stream.h"
#include "support/virtual_mesh.h"

namespace relaymesh::simulator {

/// A crowd's processes: real relays, and gateways' transports under streams. The carriage sees all that they do.
class Nodes {
 public:
  Nodes(testing::VirtualMesh& mesh, const Crowd& crowd, Carriage& carriage, Log& log);
  ~Nodes();

  void start(NodeId node);
  void kill(NodeId relay, bool silently);
  void allow_loss(const network::Link& link) { carriage_.allow_loss(link.from, link.to); }
  void misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour);

  [[nodiscard]] testing::VirtualNode& process(NodeId node) const;
  [[nodiscard]] protocol::Endpoint& endpoint(NodeId bank) const;
  [[nodiscard]] protocol::NodeCounters counters(NodeId node) const;
  /// Of every frame and its time.
  crypto::Digest fingerprint() { return traffic_.finish(); }

  std::deque<Stream> streams;  ///< For each session.
  Delays delays;

 private:
  class Node;

  testing::VirtualMesh& mesh_;
  const Crowd& crowd_;
  Carriage& carriage_;
  Log& log_;
  crypto::Sha256 traffic_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace relaymesh::simulator
