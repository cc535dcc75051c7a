#pragma once

#include <span>
#include <unordered_map>

#include "base/time.h"
#include "network/network.h"
#include "protocol/blame/link_ends.h"

namespace relaymesh::protocol {

/// The nodes that have lately answered late. One starved machine moves no gauge of the whole mesh, and its nodes look
/// like dead ones but for this: they do answer. A relay that feigns it only delays its own tests.
class SlowNodes {
 public:
  /// A valid answer across this link took this much longer than it should.
  void on_answer(const network::Network& network, LinkEnds link, Duration lag, Instant now);
  [[nodiscard]] bool was_slow_since(NodeId node, Instant since) const;
  /// Whether a test may take this route now, and if so counts it. A slow node gets one in the time that it takes to
  /// answer one, so however many links fail near it, each gateway adds about one test to its backlog.
  bool admit_test(std::span<const NodeId> route, Instant now);
  [[nodiscard]] bool is_calm() const { return late_.empty(); }
  /// The longest lag just now at these nodes that z relays cannot have caused.
  [[nodiscard]] Duration lag_at(const network::Network& network, std::span<const NodeId> nodes, uint32_t z,
                                Instant now) const;

 private:
  struct Slowness {
    Duration lag{};
    Instant slow;  ///< When it last answered late.
    Instant heard;
    Instant tested;
  };

  struct LateAnswer {
    LinkEnds link;
    Duration lag{};
    Instant until;
  };

  std::unordered_map<NodeId, Slowness> nodes_;
  std::vector<LateAnswer> late_;  ///< The newest on each link, longest first.
};

}  // namespace relaymesh::protocol
