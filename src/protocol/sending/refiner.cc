#include "protocol/sending/refiner.h"

#include <utility>

#include "planner/refine.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLookEvery = 3s;
/// Between two looks. Below it a session has few generations that are large enough to recode.
constexpr uint64_t kLeastStreamBytes = 2 << 20;

}  // namespace

Refiner::Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders)
    : runtime_(runtime), outlook_(outlook), senders_(senders), timer_(runtime, [this] { on_timer(); }) {}

void Refiner::wake() { timer_.set_within(kLookEvery); }

void Refiner::on_timer() {
  const planner::Conditions closures = outlook_.lasting_closures(runtime_.now());
  std::optional<std::pair<double, NodeId>> dearest;
  for (const auto& [peer, sender] : senders_) {
    const uint64_t bytes = sender->stream_bytes() - std::exchange(stream_bytes_[peer], sender->stream_bytes());
    if (bytes > 0) wake();
    if (bytes < kLeastStreamBytes || !sender->book().would_gain_by_refining(closures) ||
        tried_[peer] == std::pair(outlook_.map()->version + 1, closures)) {
      continue;
    }
    dearest =
        std::max(dearest, std::optional(std::pair(static_cast<double>(bytes) * sender->book().usual_cost(), peer)));
  }
  if (dearest && !running_) refine(dearest->second, closures);
}

void Refiner::refine(NodeId peer, planner::Conditions closures) {
  running_ = true;
  tried_[peer] = {outlook_.map()->version + 1, closures};
  auto refined = std::make_shared<planner::Advice>();
  runtime_.offload(
      Work::kBackground,
      [refined, map = outlook_.map(), session = senders_.at(peer)->book().session(), closures = std::move(closures)] {
        *refined = planner::refine(map->network, session, closures);
      },
      lifetime_.guard([this, peer, refined] {
        running_ = false;
        if (const auto sender = senders_.find(peer); sender != senders_.end()) sender->second->take_refined(*refined);
      }));
}

}  // namespace relaymesh::protocol
