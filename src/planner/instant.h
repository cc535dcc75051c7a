#pragma once

#include <optional>

#include "planner/plan.h"
#include "planner/priced_graph.h"

// What a session pays for having instant channels. See journal/instant-channels.md.

namespace relaymesh::planner {

/// A larger batch of an instant channel takes the session's usual plans, and its turn.
inline constexpr size_t kMostInstantBytes = 128 << 10;

/// A few equal stripes for small instant batches, which survive one relay more than the session's z. None if the graph
/// has too few routes for that, or if z counts carriers.
std::optional<Plan> instant_stripes(const PricedGraph& graph, const network::Session& session);

/// In IP bytes.
struct LinkCost {
  double dollars = 0;
  double link_bytes = 0;

  void add(const LinkCost& other, double times = 1) {
    dollars += times * other.dollars;
    link_bytes += times * other.link_bytes;
  }
};

/// While nothing fails.
struct InstantPrice {
  Plan stripes;
  bool survives_one_more = false;
  LinkCost each_byte;  ///< Of a small batch.
  /// Its frames, signatures and acknowledgement, which it shares with no other.
  LinkCost each_batch;
  /// The rounds that keep the lease, when no batch does.
  LinkCost each_second;

  [[nodiscard]] double lease_dollars_per_month() const;
};

/// None if the session has no instant channel, or no plan.
std::optional<InstantPrice> instant_price(const PricedGraph& graph, const network::Session& session);

}  // namespace relaymesh::planner
