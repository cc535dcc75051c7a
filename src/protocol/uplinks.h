#pragma once

#include "protocol/blame/outlook.h"
#include "protocol/plans/meter.h"

namespace relaymesh::protocol {

/// Which of a gateway's own relays are out just now. They are the thinnest cut of nearly every session, and a session
/// that seldom sends has no traffic of its own to show that they have failed.
class Uplinks {
 public:
  /// A relay has fallen silent or is heard again. Connections that come and go are not reported.
  using Listener = std::function<void(NodeId relay, bool is_silent)>;

  Uplinks(Exchange& exchange, Outlook& outlook, Meter& meter, Listener changed);

  /// There are batches about, so for a while a quiet relay is asked whether it is there.
  void on_traffic();
  void on_heard(NodeId relay);
  void set_silent(NodeId relay, bool is_silent);
  void on_new_map() { findings_.clear(); }
  /// Whether the relays that are out at this end exceed the session's surplus by themselves.
  [[nodiscard]] bool cut_off(const network::Session& session) const;

  /// If this is set, another worker does the asking, and says which relays are silent.
  Task wake_lookout;

 private:
  struct Uplink {
    int quiet_ticks = 0;  ///< Ticks and not time, so that this node's own pause silences no one.
    bool is_silent = false;
    Instant heard;  ///< By any worker, as of the last tick.
  };

  /// A search is too dear to repeat for each generation.
  struct Finding {
    planner::Conditions out;
    bool is_cut_off = false;
  };

  [[nodiscard]] bool is_out(NodeId relay) const;
  void on_tick();
  void ask(NodeId relay);

  Exchange& exchange_;
  NodeContext& context_;
  Outlook& outlook_;
  Meter& meter_;
  Listener changed_;
  std::map<NodeId, Uplink> uplinks_;
  mutable std::map<std::pair<NodeId, NodeId>, Finding> findings_;  ///< By session.
  Instant awake_until_;
  Timer timer_;
};

}  // namespace relaymesh::protocol
