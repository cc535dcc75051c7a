#pragma once

#include <map>

#include "protocol/hop/link_queue.h"

namespace relaymesh::protocol {

/// One peer's symbols for a bank whose member has given that peer up, until the next claims it. Each relay hears of the
/// claim in its own time, so the peer may be sending to the new owner already, and counting on this route.
class Unclaimed {
 public:
  Unclaimed(Tally& tally, Instant since) : tally_(tally), since_(since) {}
  Unclaimed(const Unclaimed&) = delete;
  Unclaimed& operator=(const Unclaimed&) = delete;
  ~Unclaimed() {
    for (size_t left = symbols_.size(); left > 0; --left) tally_.drop(Drop::kLinkDown);
  }

  [[nodiscard]] Instant since() const { return since_; }

  /// They have the same room as in a queue.
  void hold(const Flow& flow, wire::Frame symbols, wire::PlanId id, const wire::Frame& plan) {
    if (room_.is_exceeded_by(flow.from)) return tally_.drop(Drop::kShed);
    if (plans_.try_emplace(id, plan).second) room_.add(flow, footprint(plan));
    room_.add(flow, footprint(symbols));
    symbols_.emplace_back(flow, std::move(symbols));
  }

  void pass_to(LinkQueue& queue, Ends session) {
    for (auto& [id, plan] : std::exchange(plans_, {})) queue.send_control(std::move(plan), session);
    for (auto& [flow, frame] : std::exchange(symbols_, {})) queue.send_symbols(flow, std::move(frame));
  }

 private:
  Tally& tally_;
  Instant since_;
  std::map<wire::PlanId, wire::Frame> plans_;
  std::vector<std::pair<Flow, wire::Frame>> symbols_;
  Room room_;
};

}  // namespace relaymesh::protocol
