#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "base/result.h"

namespace relaymesh::node {

/// Marks an answer to a status whose body is an order, in place of the name of the coordinator's run.
inline constexpr std::string_view kProbeOrderHeader = "Relaymesh-Probes";
inline constexpr size_t kMostOrderedRoutes = 100'000;

/// The routes of one bank that the coordinator wants probed, before it lets relays stop.
struct ProbeOrder {
  uint64_t id = 0;
  std::vector<std::vector<NodeId>> routes;
};

Bytes encode(const ProbeOrder& order);
/// The routes are not checked against any map.
Result<ProbeOrder> decode_probe_order(ByteView bytes);

}  // namespace relaymesh::node
