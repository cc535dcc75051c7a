#pragma once

#include "lab/links/meters.h"
#include "lab/running/mesh.h"

namespace relaymesh::lab {

/// Measures this host's nodes over a window that opens when this is made.
class Gauge {
 public:
  Gauge(Mesh& mesh, Duration sample_resources_every);

  /// Ends the window for all but the meters.
  HostTotals close();
  void close_meters(HostTotals& totals);

 private:
  void tick();
  LinkTotals read_meters();
  [[nodiscard]] uint64_t received_bytes() const;
  [[nodiscard]] double cpu_seconds(Role role) const;

  Mesh& mesh_;
  Duration sample_every_;
  uint64_t kernel_bytes_;
  Meters meters_;
  double opened_ms_;
  double relays_cpu_seconds_;
  double gateways_cpu_seconds_;
  double lab_cpu_seconds_;
  std::vector<ResourceSample> samples_;
  std::vector<MeterReading> readings_;
  Timer timer_;
  Timer meter_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::lab
