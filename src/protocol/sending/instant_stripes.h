#pragma once

#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// The plan for the small batches of a session's instant channels, as `planner::instant_stripes` finds it. Another
/// stands in while a failure touches it. Nothing is reserved on its links, so it takes only what they carry at once.
class InstantStripes {
 public:
  explicit InstantStripes(Outbound& session) : session_(session) {}

  /// Null if there are none, or they are busy.
  Candidate* find();
  void on_sent(const Candidate& stripes, size_t bytes);

 private:
  void search(const planner::PricedGraph& graph, std::optional<Candidate>& kept) const;

  Outbound& session_;
  network::MapPtr map_;
  std::optional<Candidate> usual_;
  std::optional<Candidate> stand_in_;
  std::optional<uint64_t> searched_version_;  ///< The outlook's, for the stand-in.
  Instant busy_until_;
};

}  // namespace relaymesh::protocol
