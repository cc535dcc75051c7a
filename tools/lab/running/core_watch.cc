#include "lab/running/core_watch.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kLinkCheckInterval = 100ms;
constexpr Duration kCountDropsEvery = 1s;

}  // namespace

CoreWatch::CoreWatch(Runtime& runtime, Witness& witness, NodeSlot* slot, const network::Network& network, NodeId self,
                     std::function<protocol::NodeCounters()> counters)
    : witness_(witness),
      slot_(slot),
      network_(network),
      self_(self),
      counters_(std::move(counters)),
      link_check_(runtime, [this] { check_links(); }),
      drop_check_(runtime, [this] { count_drops(); }) {
  if (slot != nullptr) link_check_.set_after(0s);
  drop_check_.set_after(0s);
}

void CoreWatch::check_links() {
  for (const protocol::LinkCounters& link : counters_().links) {
    if (link.up) std::erase(unlinked_, link.neighbour);
  }
  const bool lacks_relay = std::ranges::any_of(unlinked_, [&](NodeId id) { return network_.is_relay(id); });
  slot_->stage = lacks_relay ? Stage::kServing : unlinked_.empty() ? Stage::kLinked : Stage::kLinkedToRelays;
  if (!unlinked_.empty() && witness_.board().now_ms() < 0) link_check_.set_after(kLinkCheckInterval);
}

void CoreWatch::count_drops() {
  const double from_ms = std::exchange(drops_counted_ms_, witness_.board().now_ms());
  for (const auto& [reason, frames] : counters_().dropped_frames) {
    const uint64_t before = std::exchange(dropped_frames_[reason], frames);
    if (frames > before && drops_counted_ms_ > 0)
      witness_.notes().drops.push_back({from_ms, drops_counted_ms_, self_, reason, frames - before});
  }
  drop_check_.set_after(kCountDropsEvery);
}

}  // namespace relaymesh::lab
