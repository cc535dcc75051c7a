#pragma once

#include <deque>
#include <map>

#include "planner/priced_graph.h"
#include "protocol/hop/courier.h"
#include "wire/link_state.h"

namespace relaymesh::protocol {

/// A change in what a node says of itself. It is authentic, but only that node's word, and may have been held back.
struct News {
  enum class Kind : uint8_t {
    kDown,
    kUp,        ///< It no longer says that the link is down, or its word has lapsed. That alone proves nothing.
    kDraining,  ///< It has been told to stop, and forwards for a few seconds more.
    kServing,   ///< It no longer says so.
  };

  NodeId reporter{};
  NodeId neighbour{};  ///< The reporter again, unless the news is of a link.
  Kind kind = Kind::kDown;
};

class NewsListener {
 public:
  virtual ~NewsListener() = default;

  /// The table's queries already show it.
  virtual void on_news(const News& /*news*/) {}
  /// Once for each time that the relay tells of them.
  virtual void on_top_ups(NodeId /*relay*/, const wire::TopUps& /*sent*/) {}
  /// A watch as it left, or news as it arrived, for the ledger.
  virtual void on_news_traffic(const wire::Envelope& /*envelope*/) {}
};

/// A gateway's watches on the nodes that its plans cross, and what those nodes last said.
///
/// News comes back by z+1 disjoint routes that the watch names, so z relays cannot stop it. It names that watch, and
/// lapses with it by this gateway's own clock, so a relay cannot keep old news alive either.
class NewsTable {
 public:
  /// A relay has no listener, and watches no one.
  NewsTable(NodeContext& context, Courier& courier, NewsListener* listener);

  /// Watches the node while the result lives, and for a minute at least. One watch serves every session that crosses
  /// the node, so its routes obey all their policies.
  std::shared_ptr<void> watch(NodeId node, uint32_t z, network::FailureUnit unit = network::FailureUnit::kRelay,
                              const network::Policy& policy = {});

  /// Whether either end says so.
  [[nodiscard]] bool is_down(NodeId a, NodeId b) const;
  [[nodiscard]] bool is_draining(NodeId node) const;
  /// One way: the map's, or more if either end has measured more, up to a cap that leaves a liar little to gain.
  [[nodiscard]] Duration latency(NodeId a, NodeId b) const;

  /// The envelope has been admitted, and ends here.
  void on_link_state(const wire::Envelope& envelope);
  /// A link or session of this node is back, so the node may have restarted and forgotten its watchers.
  void on_back(NodeId node);

  /// If this is set, another worker's table sends the watches, and this one is given a copy of each state.
  std::function<void(std::function<void(NewsTable&)> wish)> ask_lookout;
  void copy_state(NodeId node, const wire::LinkState& state);
  /// Sees each new state before the listener does. It may be empty.
  std::function<void(NodeId, const wire::LinkState&)> on_state;

 private:
  struct Sent {
    uint64_t serial = 0;
    Instant when;
  };
  struct Watched {
    uint32_t z = 0;
    network::FailureUnit unit = network::FailureUnit::kRelay;
    /// Of the sessions that have asked for it.
    std::vector<network::Policy> policies;
    std::weak_ptr<void> holder;
    Instant wanted_until;
    Instant due;
    Duration retry_gap{};
    std::optional<Instant> owes_news_by;  ///< A neighbour that it says is down seems to be back.
    std::deque<Sent> watches;             ///< The last few, oldest first.
    wire::LinkState state;
    Sent answered;                               ///< The watch that `state` came under.
    std::pair<uint64_t, uint64_t> top_ups_told;  ///< The serials of the watch, and of the last word on top-ups.
    TokenBucket changes{2 * wire::kNewsPerSecond, 4 * wire::kNewsPerSecond};
  };

  [[nodiscard]] const wire::LinkState* state_of(NodeId node) const;
  std::vector<wire::Route> routes_to(NodeId node, const Watched& watched);
  void send_watch(NodeId node, Watched& watched);
  void retry(Watched& watched);
  void adopt(NodeId node, Watched& watched, wire::LinkState state);
  void on_timer();

  NodeContext& context_;
  Courier& courier_;
  NewsListener* listener_;
  std::map<NodeId, Watched> watched_;
  std::map<NodeId, wire::LinkState> copies_;
  uint64_t serial_;
  network::MapPtr map_;  ///< The one that the graph refers to.
  std::optional<planner::PricedGraph> graph_;
  Timer timer_;
};

}  // namespace relaymesh::protocol
