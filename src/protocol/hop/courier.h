#pragma once

#include "base/token_bucket.h"
#include "protocol/hop/context.h"

namespace relaymesh::protocol {

/// Where an envelope stands on its route once it has reached a node.
inline size_t place_of(const wire::Envelope& envelope) { return envelope.route.size() - envelope.macs.size(); }

/// Fills in every MAC, as the envelope's origin.
void write_macs(Keyring& keyring, wire::Envelope& envelope);

/// Carries control messages along the routes that their origins choose. Each hop checks origin and freshness,
/// and limits each origin apart, and within that what it sends to each bank.
class Courier {
 public:
  explicit Courier(NodeContext& context) : context_(context) {}

  /// Sends from this node, the first of the route. Returns the envelope as it left. `member` is as in
  /// `wire::member_of`.
  wire::Envelope send(wire::Route route, Bytes body, wire::Cargo cargo = wire::Cargo::kMessage,
                      wire::Member member = 0);

  /// Whether to act on an envelope from a neighbour. `bytes` is the size of its frame.
  bool admit(NodeId neighbour, const wire::Envelope& envelope, size_t bytes);
  /// Passes on an admitted envelope that has further to go.
  void forward(wire::Envelope envelope);

  /// When this bank last had an envelope from that one whose date agreed with its clock. So no replay of an old one
  /// counts, though a restart here has forgotten it.
  [[nodiscard]] std::optional<Instant> last_heard(NodeId from) const;

  /// Sees the route of each envelope that starts here. It must send none itself.
  std::function<void(const wire::Route&)> on_sent;

 private:
  [[nodiscard]] bool is_plain(const wire::Route& route) const;
  [[nodiscard]] Ends owner_of(const wire::Envelope& envelope) const;
  [[nodiscard]] bool is_timely_message_from_a_peer(const wire::Envelope& envelope) const;
  void pass_on(const wire::Envelope& envelope);
  std::optional<Drop> fault_in(NodeId neighbour, const wire::Envelope& envelope, size_t bytes);

  NodeContext& context_;
  uint64_t sent_ = 0;
  std::unordered_map<NodeId, Instant> last_heard_;
  Buckets<std::pair<NodeId, NodeId>, SplitBudget> budgets_;  ///< By origin and neighbour.
};

}  // namespace relaymesh::protocol
