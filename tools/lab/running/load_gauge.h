#pragma once

#include "lab/running/mesh.h"

namespace relaymesh::lab {

/// Measures what this host's processors and each node's threads do, from now until a time in the trace. A node that is
/// restarted meanwhile counts only for its last process.
class LoadGauge {
 public:
  LoadGauge(Mesh& mesh, double until_ms);

  [[nodiscard]] bool is_read() const { return readings_.size() == 2; }
  [[nodiscard]] HostLoad load() const;

 private:
  struct Reading;

  void read();

  Mesh& mesh_;
  std::vector<std::shared_ptr<const Reading>> readings_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::lab
