#pragma once

#include <set>

#include "protocol/hop/backlog_watch.h"
#include "protocol/hop/courier.h"
#include "protocol/hop/plan_table.h"

namespace relaymesh::protocol {

/// The authentic reports that came back from a trace, the origin's own first.
struct TraceResult {
  std::vector<wire::HopReport> hops;
  /// An earlier result of this trace stopped short, at a hop that had not yet been answered.
  bool late = false;
  /// The size of the reply that arrived.
  size_t reply_bytes = 0;
  /// The last of those hops was answered, but with a report that is not authentic.
  bool is_spoilt = false;
};

/// Starts traces, and answers those that pass through. Each hop waits a bounded time for the rest, so a reply
/// always comes back from as far as the route works. It does not wait for a link that is down or silent, and
/// waits less for one whose acknowledgement is overdue.
class Tracer {
 public:
  using Callback = std::function<void(const TraceResult&)>;

  Tracer(NodeContext& context, Courier& courier, const PlanTable& plans, const wire::Links& links);

  /// Calls back once, later, and again for each late reply. Returns the envelope as it left.
  wire::Envelope start(wire::Route route, const wire::TraceQuery& query, Callback callback);

  /// The envelope has been admitted.
  void on_trace(wire::Envelope envelope);
  void on_reply(NodeId neighbour, const wire::TraceReply& reply, size_t bytes);
  void on_link_down(NodeId neighbour);
  void on_link_silent(NodeId neighbour, bool silent);

 private:
  using Key = std::pair<NodeId, wire::Stamp>;
  struct Pending {
    wire::Route route;
    size_t place = 0;
    wire::HopReport report;
    Instant since;
    Instant gives_up;
    Callback callback;        ///< Only at the origin.
    wire::Member member = 0;  ///< The origin's.
    size_t replies_left = 0;
    bool answered = false;
    std::unique_ptr<Timer> timer;
  };

  [[nodiscard]] wire::HopReport observe(const wire::Route& route, size_t place, const wire::TraceQuery& query) const;
  /// If the origin has too many, gives up its oldest trace, unless that has yet to be answered at all.
  bool make_room_for(NodeId origin);
  void await(const Key& key, Pending pending, const wire::TraceQuery& query);
  [[nodiscard]] Duration overdue_for(const Pending& pending) const;
  void on_timeout(const Key& key);
  void forget(Pending& pending, bool expects_more);
  void answer(const Key& key, Pending& pending, const Bytes& inner);
  void deliver(const Key& key, const Pending& pending, Bytes layers, bool late);

  NodeContext& context_;
  Courier& courier_;
  const PlanTable& plans_;
  const wire::Links& links_;
  std::set<NodeId> silent_;
  std::map<NodeId, BacklogWatch> backlogs_;
  std::map<Key, Pending> pending_;
  std::unordered_map<NodeId, size_t> pending_by_origin_;
};

}  // namespace relaymesh::protocol
