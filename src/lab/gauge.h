#pragma once

#include "lab/mesh.h"
#include "lab/meters.h"
#include "lab/socket_counters.h"

namespace relaymesh::lab {

/// Measures this host's nodes over a window that opens when this is made.
class Gauge {
 public:
  Gauge(Mesh& mesh, Duration sample_resources_every);

  /// Call it before a fault that closes connections.
  void count_sockets();
  HostTotals close();

 private:
  void tick();
  [[nodiscard]] double cpu_seconds(Role role) const;

  Mesh& mesh_;
  Duration sample_every_;
  Instant next_sample_;
  std::shared_ptr<SocketCounters> sockets_;
  uint64_t kernel_bytes_;
  Meters meters_;
  double opened_ms_;
  double relays_cpu_seconds_;
  double gateways_cpu_seconds_;
  double lab_cpu_seconds_;
  std::vector<ResourceSample> samples_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::lab
