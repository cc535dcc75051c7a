#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "network/map.h"
#include "wire/link.h"

namespace relaymesh::protocol {

/// Totals since the start. Frame bytes exclude what the link adds.
struct LinkCounters {
  NodeId neighbour{};
  bool up = false;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t rejected_bytes = 0;
  uint64_t queued_bytes = 0;  ///< Now.
};

struct NodeCounters {
  std::vector<LinkCounters> links;
  std::map<std::string, uint64_t> dropped_frames;  ///< By reason.
  uint64_t plans = 0;                              ///< Now.
  uint64_t forwarded_bytes = 0;
  uint64_t recoded_bytes = 0;
  uint64_t missed_deadlines = 0;
};

/// The relay's core: verifies, then forwards or recodes.
class Relay : public wire::LinkListener {
 public:
  static std::unique_ptr<Relay> create(Runtime& runtime, wire::Links& links, network::MapPtr map,
                                       network::Credentials credentials);

  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  [[nodiscard]] virtual NodeCounters counters() const = 0;
};

}  // namespace relaymesh::protocol
