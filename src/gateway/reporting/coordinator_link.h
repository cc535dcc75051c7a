#pragma once

#include "gateway/reporting/advice_keeper.h"
#include "gateway/reporting/reading.h"
#include "ledger/page.h"
#include "node/membership.h"
#include "node/messages.h"

namespace relaymesh::node {

/// All that a gateway does with the coordinator, besides following the map. It hands advice to the workers, from
/// disk at first, reports the gateway's status, and keeps and posts its ledger. Without a coordinator, it still keeps
/// the ledger.
class CoordinatorLink {
 public:
  /// What only the gateway knows.
  struct Facts {
    /// Of all workers. Replies keep their order, and may come inside the call.
    std::function<void(Reading::Purpose, std::function<void(Reading)>)> read;
    /// Blocks for the replies that are due, as the link is destroyed.
    Task settle;
    AdviceKeeper::Advise advise;
    /// Adds the links, and the state of the group.
    std::function<void(NodeStatus&)> describe;
    uint32_t member = 0;  ///< Zero for a bank of one gateway.
    /// Those of its group that answer. It is called once more at the end.
    std::function<Boots()> members = [] { return Boots(); };
    WallTime started;  ///< What its incarnations were drawn with.
    /// All of its group, whether they answer or not.
    std::function<std::set<uint32_t>()> listed = [] { return std::set<uint32_t>(); };
    /// Has every worker probe its part of the routes.
    std::function<void(const std::vector<planner::Route>&, std::function<void(protocol::ProbedRoutes)>)> probe =
        [](const auto&, const auto& reply) { reply({}); };
  };

  /// Call it after giving `membership` the listener that tells the workers of a map. The arguments outlive the result.
  static std::unique_ptr<CoordinatorLink> create(io::EventLoop& loop, Membership& membership, Facts facts);
  /// Writes the last counts to the ledger.
  virtual ~CoordinatorLink() = default;

  /// Writes the counts so far to the ledger, as it does every second. A store that closes takes its own with it.
  virtual void count() = 0;
  virtual void write_metrics(io::Metrics& metrics) const = 0;
};

}  // namespace relaymesh::node
