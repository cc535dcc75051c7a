#pragma once

#include <span>

#include "planner/conditions.h"
#include "planner/room.h"

namespace relaymesh::planner {

/// What one session may count on at each place: what it holds there, and its share of the *spare*, which nobody holds.
/// A place's holders divide its spare by what each holds. Sessions that a failure displaces divide all spare by what
/// each held at the relays that failed. Every gateway works that out alone, and either set of shares adds up to one.
class CapacityClaim {
 public:
  CapacityClaim() = default;
  /// `session` is at its reserved rate, and the plans are certified. `unreserved` is as in `Advice`.
  CapacityClaim(const network::Network& network, const network::Session& session, std::span<const Plan> plans,
                std::shared_ptr<const Load> unreserved);

  /// Takes the relays that these close or surcharge, at either end of a link, as the ones that failed.
  void displace(const network::Network& network, const Conditions& doubts);
  void settle() { displaced_share_ = 0; }

  [[nodiscard]] const Load& held() const { return held_; }
  /// With its share taken this many times, up to all of the spare.
  [[nodiscard]] double mbps(const network::Network& network, Place place, double shares = 1) const;
  /// `capacity` is the network's `idle_room`.
  [[nodiscard]] Room room(const network::Network& network, const Room& capacity, double shares = 1) const;
  /// With all of the spare, and the headroom too.
  [[nodiscard]] double whole_mbps(const Room& capacity, Place place) const;
  [[nodiscard]] Room whole_room(const network::Network& network, const Room& capacity) const;

 private:
  [[nodiscard]] const Load& listed() const;
  [[nodiscard]] double with_spare(double held, double reserved, double capacity, double shares) const;
  [[nodiscard]] double held_at(Place place) const;
  /// By all sessions. Where the advice does not say, the most that it can be.
  [[nodiscard]] double reserved_at(const network::Network& network, Place place) const;

  Load held_;
  std::shared_ptr<const Load> unreserved_;
  double displaced_share_ = 0;
};

}  // namespace relaymesh::planner
