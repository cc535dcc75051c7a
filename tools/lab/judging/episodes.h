#pragma once

#include "lab/judging/spells.h"

namespace relaymesh::lab {

/// A time in which one session was slow, and what the lab saw of the cause.
struct Episode {
  SessionIndex session = 0;
  double from_ms = 0;
  double ms = 0;
  std::string what;
  /// The one plan that it concerns, if not all of its session's. It is needed only until the episode is explained.
  const wire::Plan* plan = nullptr;

  std::string sender;
  std::string receiver;
  /// For how long each thing held the session, the longest first.
  std::vector<std::pair<std::string, double>> held_by_ms;
  uint32_t plan_changes = 0;
  /// On its plans of that time, or in the grace before it.
  std::vector<std::string> faults;
};

/// Keeps the longest episode of each session.
class WorstEpisodes {
 public:
  [[nodiscard]] bool would_keep(SessionIndex session, double ms) const;
  void offer(Episode episode);
  /// The longest few, each with its causes filled in.
  [[nodiscard]] std::vector<Episode> explain(const network::Network& network, const Record& record,
                                             const Spells& spells) const;

 private:
  std::map<SessionIndex, Episode> by_session_;
};

std::string describe(const Episode& episode);

}  // namespace relaymesh::lab
