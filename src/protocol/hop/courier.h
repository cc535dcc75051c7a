#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/hop/context.h"
#include "protocol/hop/replay_guard.h"
#include "protocol/hop/token_bucket.h"

namespace relaymesh::protocol {

/// Where an envelope stands on its route once it has reached a node.
inline size_t place_of(const wire::Envelope& envelope) { return envelope.route.size() - envelope.macs.size(); }

/// Fills in every MAC, as the envelope's origin.
void write_macs(Keyring& keyring, wire::Envelope& envelope);

/// Carries control messages along the routes that their origins choose. Each hop checks origin and freshness,
/// and limits each origin apart.
class Courier {
 public:
  explicit Courier(Context& context);

  /// Sends from this node, the first of the route. Returns the envelope as it left.
  wire::Envelope send(wire::Route route, Bytes body, bool trace = false);

  /// Whether to act on an envelope from a neighbour. `bytes` is the size of its frame.
  bool admit(NodeId neighbour, const wire::Envelope& envelope, size_t bytes);
  /// Passes on an admitted envelope that has further to go.
  void forward(wire::Envelope envelope);

 private:
  std::optional<Drop> fault_in(NodeId neighbour, const wire::Envelope& envelope, size_t bytes);

  Context& context_;
  wire::Stamp last_stamp_;
  ReplayGuard replays_;
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, TokenBucket> budgets_;  ///< By origin and neighbour.
};

}  // namespace relaymesh::protocol
