#pragma once

#include "planner/allocation.h"
#include "planner/sharing/reservations.h"
#include "planner/slack.h"
#include "planner/stop_proof.h"

namespace relaymesh::planner {

/// What a stop would do to one session. The worst is first.
struct Harm {
  enum class Kind : uint8_t {
    kRefused,
    kUnprotected,  ///< Its cut condition would fail, but z failures may explain that.
    kSlowed,       ///< No stripes were found for its rate in the capacity that the others leave.
  };

  Kind kind = Kind::kRefused;
  size_t session = 0;  ///< Its place in the network.
};
inline constexpr std::array<std::string_view, 3> kHarmNames{"refused", "unprotected", "slowed"};

/// Decides which relays may stop together. It keeps stripes for every session that avoid all that has failed or
/// stops, and that fit side by side, so each yes rests on a plan. A session that is already short of routes or of rate
/// must keep what it has, and the routes that it would have without any of the failures. The network outlives it.
/// Once `stop` is asked for, what it gives means nothing.
class StopPlanner {
 public:
  StopPlanner(const network::Network& network, const Conditions& by_map, const Allocation& allocation,
              const Trouble& trouble, size_t threads, std::stop_token stop = {});

  /// Counts these as stopped too, unless that harms some sessions.
  std::vector<Harm> try_stop(std::span<const NodeId> relays);

  struct Wave {
    std::vector<NodeId> relays;
    /// If there are none, what each candidate would do.
    std::map<NodeId, std::vector<Harm>> must_wait;
  };
  /// Stops up to `most` of them. Banks' own relays go first, since few of those can go in any one wave.
  Wave choose(std::vector<NodeId> candidates, size_t most);

  /// Those that the stops so far rest on. None crosses a relay that is down.
  [[nodiscard]] std::set<Route> routes() const;

 private:
  struct Stripes {
    Load load;
    std::vector<Route> routes;
  };
  struct Carried {
    network::Session session;  ///< With the z and the rate that it must keep.
    Stripes stripes;           ///< Empty if it has no route to lose.
    /// Only if it is short of routes: why the stops so far are harmless. Empty before the first.
    std::optional<StopProof> proof;
  };

  [[nodiscard]] Conditions closed_for(size_t session) const;
  [[nodiscard]] Room room_for(size_t session) const;
  [[nodiscard]] Connectivity count(size_t session, const Conditions& closed, size_t most) const;
  [[nodiscard]] bool strands_a_bank(NodeId relay) const;
  [[nodiscard]] Stripes stripes_of(size_t session, const Plan& plan) const;
  void hold(size_t session, Stripes stripes);
  /// Returns those for which it finds no stripes. They keep their old ones.
  std::vector<size_t> replan(std::vector<size_t> sessions);
  void settle_for_less(size_t session);
  [[nodiscard]] std::optional<StopProof> prove(size_t session) const;
  [[nodiscard]] Harm::Kind harm_to_routes(size_t session, size_t routes_left) const;
  [[nodiscard]] std::vector<Harm> describe(const std::set<size_t>& failed, const std::set<size_t>& unproved) const;
  /// Whether they have stopped. If not, it says why in `harms`, unless that is null.
  bool stop(std::span<const NodeId> relays, std::vector<Harm>* harms);

  const network::Network& network_;
  size_t threads_;
  std::stop_token stop_;
  PricedGraph whole_;
  PricedGraph working_;
  std::map<NodeId, Conditions> failed_;  ///< By sender.
  std::set<NodeId> down_;
  std::set<NodeId> stopped_;
  Reservations reservations_;
  std::vector<Carried> carried_;
};

}  // namespace relaymesh::planner
