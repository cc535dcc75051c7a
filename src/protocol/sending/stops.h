#pragma once

#include "protocol/blame/shortfall.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Where the traces of one round have stopped: for each route that has not answered, a link with a bad or late end.
///
/// They are a sample, whose size does not grow with the failures. A relay, or a carrier, that has stopped `kEnough`
/// links is taken to stop all of them, and the round tries no more of those.
class Stops {
 public:
  static constexpr size_t kEnough = 8;

  void add(const wire::Route& route, size_t hop) { stops_.emplace(route, LinkEnds{route[hop], route[hop + 1]}); }
  /// It has answered after all.
  void withdraw(const wire::Route& route) { stops_.erase(route); }

  /// Whether z bad relays, or carriers, would have been found by now.
  [[nodiscard]] bool is_full(uint32_t z) const { return stops_.size() >= 2 * kEnough * (z + 1); }
  [[nodiscard]] planner::Conditions failures(const network::Network& network, const network::Session& session) const;
  /// The route's links that leave, or enter, the same relay or carrier as a stop does.
  [[nodiscard]] std::set<LinkId> like_them(const network::Network& network, const network::Session& session,
                                           const wire::Route& route) const;
  /// Those that stopped on one of these links.
  [[nodiscard]] std::vector<wire::Route> routes_into(const network::Network& network,
                                                     const std::set<LinkId>& links) const;

 private:
  std::multimap<wire::Route, LinkEnds> stops_;
};

}  // namespace relaymesh::protocol
