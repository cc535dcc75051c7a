#pragma once

#include "protocol/back_off.h"
#include "protocol/sending/services.h"

namespace relaymesh::protocol {

/// The routes that one session's control messages take: z+1 disjoint ones, and one more while any of them
/// loses acknowledgements. The receiver may use one alone, until an acknowledgement is late.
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
  bool on_copy(const wire::Route& route, uint64_t nonce, bool alone = false);
  /// An acknowledgement is late. Returns whether one route may be the cause, and a poll must ask for all.
  bool distrust_one();
  /// From when one alone may be used.
  [[nodiscard]] Instant alone_from() const { return distrust_.until(); }
  /// Whether what was sent then may have been acknowledged by one route alone.
  [[nodiscard]] bool may_be_alone(Instant sent) const;
  void on_new_epoch();

 private:
  [[nodiscard]] std::vector<wire::Route> choose(const planner::RouteQuery& query) const;

  Services& services_;
  NodeId peer_;
  network::Policy policy_;
  std::vector<wire::Route> routes_;
  /// For each route, since when another has brought an acknowledgement and it has brought none.
  std::vector<std::optional<Instant>> behind_since_;
  double usual_cost_ = 1;
  Duration round_trip_{};
  Duration least_latency_{};
  uint64_t newest_nonce_ = 0;
  std::optional<uint64_t> reviewed_version_;
  bool detoured_ = false;
  Instant chosen_;
  Instant widened_until_;
  bool widened_ = false;
  Instant distrusted_;
  BackOff distrust_{3s, 1min};
};

}  // namespace relaymesh::protocol
