#pragma once

#include "protocol/plans/meter.h"

namespace relaymesh::protocol {

/// A node for which the map lists several keys may hold any one of them, and drops what is authenticated for another.
/// So a gateway asks each such node on its routes, under one key after another, and the answer's MAC tells the keyring.
/// A question that goes unanswered is evidence of nothing.
class KeyFinder {
 public:
  KeyFinder(Exchange& exchange, Meter& meter);
  KeyFinder(const KeyFinder&) = delete;
  KeyFinder& operator=(const KeyFinder&) = delete;
  ~KeyFinder() { exchange_.courier.on_sent = {}; }

  void on_new_map();
  /// A link into it has failed, so its last answer may no longer hold.
  void doubt(NodeId node);

 private:
  struct Search {
    Instant next;
    size_t unanswered = 0;
  };

  void on_sent(const wire::Route& route);
  void ask(const wire::Route& route);

  Exchange& exchange_;
  NodeContext& context_;
  Meter& meter_;
  std::map<NodeId, Search> searches_;
  std::vector<wire::Route> due_;  ///< Each ends at a node to ask.
  Timer timer_;
};

}  // namespace relaymesh::protocol
