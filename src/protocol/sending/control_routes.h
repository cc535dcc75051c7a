#pragma once

#include "protocol/sending/services.h"

namespace relaymesh::protocol {

/// The routes that one session's control messages take: z+1 disjoint ones, and one more while any of them
/// loses acknowledgements.
class ControlRoutes {
 public:
  /// The first try that takes every disjoint route of the map.
  static constexpr uint32_t kTryByDetours = 2;

  ControlRoutes(Services& services, NodeId peer);

  /// Routes from the sender. None if the map has none.
  [[nodiscard]] const std::vector<wire::Route>& usual() const { return routes_; }
  /// For the given try, from zero. Later tries use every disjoint route there is: the likeliest, then random ones, by
  /// turns.
  [[nodiscard]] std::vector<wire::Route> for_try(uint32_t tries) const;
  /// Of the slowest, which may be the only one that works.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// Of the fastest, one way.
  [[nodiscard]] Duration least_latency() const { return least_latency_; }

  /// Moves off closed links, and then off doubtful ones too. Returns whether the routes changed.
  bool review(const network::Session& session, double usual_cost);
  void on_new_map();
  /// A copy of an acknowledgement came by this route. Returns whether it is one of the usual.
  bool on_copy(const wire::Route& route, uint64_t nonce);
  /// This many of them, or all, have each brought a copy since then.
  [[nodiscard]] Instant heard_by(size_t routes) const;
  void on_new_epoch();

 private:
  [[nodiscard]] std::vector<wire::Route> choose(const planner::RouteQuery& query) const;

  Services& services_;
  NodeId peer_;
  network::Policy policy_;
  std::vector<wire::Route> routes_;
  /// For each route, since when another has brought an acknowledgement and it has brought none.
  std::vector<std::optional<Instant>> behind_since_;
  std::vector<Instant> heard_;  ///< Its latest copy.
  double usual_cost_ = 1;
  Duration round_trip_{};
  Duration least_latency_{};
  uint64_t newest_nonce_ = 0;
  std::optional<uint64_t> reviewed_version_;
  bool detoured_ = false;
  Instant chosen_;
  Instant widened_until_;
  bool widened_ = false;
};

}  // namespace relaymesh::protocol
