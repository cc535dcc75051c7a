#pragma once

#include <stop_token>

#include "planner/routes.h"

namespace relaymesh::planner {

/// What has failed. What only one bank finds counts only for the sessions that it sends.
struct Trouble {
  Conditions shared;
  std::map<NodeId, Conditions> by_sender;
  /// Those of the shared relays that run, and are closed on the banks' word.
  std::set<NodeId> suspects;

  /// The other shared relays.
  [[nodiscard]] std::set<NodeId> down() const;
  /// The closures of both kinds.
  [[nodiscard]] Conditions for_sender(NodeId sender) const;
  bool operator==(const Trouble&) const = default;
};

bool is_closed(const network::Network& network, const Conditions& closed, NodeId from, NodeId to);

/// How many more of its relays, or carriers, may fail before a session is refused, given how many separate its banks on
/// the map and now. It is refused once z or fewer do, and more than z have failed. Negative if it is already.
int64_t spare_failures(uint32_t z, size_t on_the_map, size_t now);

struct Slack {
  /// As above, for each of the network's sessions.
  std::vector<int64_t> spare_failures;
  /// The sessions that failures have left with none to spare, counted at the bank whose own relays are too few, or
  /// else at both.
  std::map<NodeId, size_t> at_risk;
};

/// Follows one network, which outlives it, and counts again only for the sessions whose routes a failure touches.
class SlackFinder {
 public:
  /// Slack is counted no higher.
  static constexpr size_t kMostSpare = 8;

  SlackFinder(const network::Network& network, const Conditions& by_map) : graph_(network, by_map) {}

  /// After a stop, what it gives is not whole.
  Slack find(const Trouble& trouble, const std::stop_token& stop = {});

 private:
  struct Known {
    size_t on_the_map = 0;
    Connectivity last;
  };

  PricedGraph graph_;
  std::vector<Known> known_;
};

}  // namespace relaymesh::planner
