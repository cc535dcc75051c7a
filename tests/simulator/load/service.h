#pragma once

#include "simulator/load/hardships.h"

namespace relaymesh::simulator {

/// Checks what the banks get of an overloaded mesh: `reserve`, `throughput`, `stall` and `blame`.
class Service {
 public:
  Service(const Crowd& crowd, const Nodes& nodes, const Hardships& hardships, Log& log);

  /// After each tick of the overload.
  void check(Duration tick, const std::set<NodeId>& bad);
  /// At its end.
  void check_throughput();
  /// Of what the plans in use could carry. Nothing if the overload was brief, or there are liars.
  [[nodiscard]] std::optional<double> share_carried() const;

  Duration longest_stall{};
  /// The furthest that a session fell behind its reserved rate.
  Duration most_behind{};

 private:
  struct Progress {
    uint64_t delivered = 0;
    Duration still{};
    Duration behind{};
  };

  /// Even if relays that are far behind count as faulty too.
  [[nodiscard]] bool is_within_z(std::set<NodeId> faulty) const;
  void check_stall(size_t session, uint64_t bytes, Duration tick);
  void check_reserve(size_t session, uint64_t bytes, Duration tick);
  [[nodiscard]] std::string name(size_t session) const;

  const Crowd& crowd_;
  const Nodes& nodes_;
  const Hardships& hardships_;
  Log& log_;
  std::vector<Progress> sessions_;
  Duration overloaded_{};
  double possible_bytes_ = 0;
  double carried_bytes_ = 0;
};

}  // namespace relaymesh::simulator
