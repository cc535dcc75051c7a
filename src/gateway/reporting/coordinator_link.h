#pragma once

#include "ledger/page.h"
#include "node/membership.h"
#include "node/messages.h"
#include "protocol/endpoint.h"

namespace relaymesh::node {

/// All that a gateway does with the coordinator, besides following the map. It hands advice to the endpoint, from
/// disk at first, reports the gateway's status, and keeps and posts its ledger. It is the only caller of
/// `Endpoint::advise` and `Endpoint::take_usage`. Without a coordinator, it still keeps the ledger.
class CoordinatorLink {
 public:
  /// What only the gateway knows. `backlogs` is called once more as the link is destroyed.
  struct Facts {
    /// Sessions that have left the map too.
    std::function<std::vector<Backlog>()> backlogs;
    /// Adds the links, the inboxes, and the state of the disk and the group. May be empty.
    std::function<void(NodeStatus&)> describe;
    uint32_t member = 0;  ///< Zero for a bank of one gateway.
    /// Those of its group that answer. Like `backlogs`, it is called once more at the end.
    std::function<Boots()> members = [] { return Boots(); };
    WallTime started;  ///< What its incarnations were drawn with.
    /// All of its group, whether they answer or not.
    std::function<std::set<uint32_t>()> listed = [] { return std::set<uint32_t>(); };
  };

  /// Call it after giving `membership` the listener that calls `Endpoint::set_map`. The arguments outlive the result.
  static std::unique_ptr<CoordinatorLink> create(io::EventLoop& loop, Membership& membership,
                                                 protocol::Endpoint& endpoint, Facts facts);
  /// Writes the last counts to the ledger.
  virtual ~CoordinatorLink() = default;

  /// Writes the counts so far to the ledger, as it does every second. A store that closes takes its own with it.
  virtual void count() = 0;
  virtual void write_metrics(io::Metrics& metrics) const = 0;
};

}  // namespace relaymesh::node
