#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "network/map.h"
#include "wire/frames.h"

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

/// Sees each frame of symbols that a node has verified and taken, even if it came too late to be of use.
using SymbolsObserver = std::function<void(const wire::SymbolsSummary&)>;

/// The relay's core: verifies, then forwards or recodes.
class Relay : public wire::LinkListener {
 public:
  static std::unique_ptr<Relay> create(Runtime& runtime, wire::Links& links, network::MapPtr map,
                                       network::Credentials credentials);

  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  [[nodiscard]] virtual NodeCounters counters() const = 0;
  /// Tells the gateways that it is about to stop, and goes on forwarding. Calls back once, later, when their traffic
  /// has left it or has had a few seconds to.
  virtual void drain(Task drained) = 0;
  virtual void observe(SymbolsObserver observer) = 0;
};

}  // namespace relaymesh::protocol
