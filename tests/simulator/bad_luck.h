#pragma once

#include <functional>
#include <map>
#include <set>

#include "wire/frames.h"

namespace relaymesh::simulator {

/// Tells the one resend that a random code cannot avoid from all others. Even over GF(2^16), a full cut falls
/// short about once in 65,000 generations. That is taken to have happened only if every honest link of a recoded plan
/// delivered all that it could before the mixer at its end sent, and the receiver then lacked exactly one rank.
class BadLuck {
 public:
  /// These take the frames of honest nodes only.
  void on_sent(const wire::Plan& plan, const wire::SymbolsFrame& frame);
  void on_arrived(const wire::Plan& plan, const wire::SymbolsFrame& frame);

  /// Whether all that the bank has resent fits in one generation that fell short by chance.
  [[nodiscard]] bool explains_resends(NodeId bank, const std::function<bool(NodeId)>& is_bad) const;
  [[nodiscard]] uint64_t recoded_generations() const { return recoded_.size(); }

 private:
  struct Generation {
    const wire::Plan* plan = nullptr;
    size_t bytes = 0;
    std::set<uint8_t> vertices_that_sent;
    std::map<size_t, coding::Symbols> in_time;  ///< By edge.

    [[nodiscard]] uint32_t rank_at(size_t vertex) const;
  };

  static bool fell_short_by_chance(const Generation& generation, const std::function<bool(NodeId)>& is_bad);

  std::map<std::pair<wire::PlanId, uint64_t>, Generation> recoded_;
  std::map<NodeId, size_t> resent_bytes_;
};

}  // namespace relaymesh::simulator
