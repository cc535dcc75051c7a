#pragma once

#include "protocol/planning_turns.h"
#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Stripes on links that no session has reserved, which take part of a burst that would wait long for the session's own
/// plan. They run beside that plan, at a pace of their own. What they cost beyond it comes out of the gateway's
/// `SpillAllowance`.
class Spillway {
 public:
  Spillway(Outbound& session, PlanningTurns& turns) : session_(session), turns_(turns) {}

  /// The stripes, if a backlog that the session's own plan takes this long to clear is worth them. They may not be
  /// ready yet.
  Candidate* beside(Duration wait, bool is_queueing);
  [[nodiscard]] Instant next_sending() const { return next_sending_; }
  /// Called for every new generation. `usual` is what would have carried it otherwise.
  void on_sent(const Candidate& used, const Candidate& usual, size_t bytes);

 private:
  void make();

  Outbound& session_;
  PlanningTurns& turns_;
  std::optional<Candidate> stripes_;
  network::MapPtr map_;  ///< That they were made for.
  double mbps_ = 0;
  bool has_full_links_ = false;  ///< The session's own plan crosses one that is over half reserved.
  Instant made_;
  Instant next_sending_;
};

}  // namespace relaymesh::protocol
