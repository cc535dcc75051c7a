#pragma once

#include <deque>
#include <map>
#include <set>

#include "network/network.h"
#include "simulator/log.h"

namespace relaymesh::simulator {

/// How long links truly hold their frames, whatever the gateways make of it.
class Delays {
 public:
  Delays(const network::Network& network, const Log& log) : network_(network), log_(log) {}

  void on_send(NodeId from, NodeId to) { on_their_way_[{from, to}].push_back(log_.now()); }
  void on_arrival(NodeId from, NodeId to);
  /// What was on its way is lost.
  void on_link_down(NodeId one, NodeId other);

  /// Whether `more` relays, beside the faulty ones, have an end of every link that has just been far behind.
  [[nodiscard]] bool are_explained_by(const std::set<NodeId>& faulty, size_t more) const;

 private:
  using Ends = std::pair<NodeId, NodeId>;
  struct Worst {
    Duration delay{};
    Instant ended;
  };

  /// The longest lately, of what has arrived and what has not.
  [[nodiscard]] Duration delay(Ends link) const;

  const network::Network& network_;
  const Log& log_;
  std::map<Ends, std::deque<Instant>> on_their_way_;
  std::map<Ends, Worst> worst_;
};

}  // namespace relaymesh::simulator
