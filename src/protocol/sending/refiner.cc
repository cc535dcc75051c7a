#include "protocol/sending/refiner.h"

#include <utility>

#include "planner/refine.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLookEvery = 1500ms;
constexpr uint32_t kLooksWhileChanging = 3;
/// Between two looks. Below it a session has few generations that are large enough to recode.
constexpr uint64_t kLeastStreamBytes = 2 << 20;
/// Between tries for one session, which recoding may not help at all.
constexpr Duration kFirstWait = 10s;
constexpr Duration kLongestWait = 10min;
constexpr int kRestPerRun = 8;

}  // namespace

Refiner::Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders)
    : runtime_(runtime), outlook_(outlook), senders_(senders), timer_(runtime, [this] { on_timer(); }) {}

void Refiner::wake() { timer_.set_within(kLookEvery); }

void Refiner::on_timer() {
  const Instant now = runtime_.now();
  std::optional<std::pair<double, NodeId>> dearest;
  for (const auto& [peer, sender] : senders_) {
    Record& record = records_[peer];
    const uint64_t bytes = sender->stream_bytes() -
                           std::min(sender->stream_bytes(), std::exchange(record.stream_bytes, sender->stream_bytes()));
    if (bytes > 0) wake();
    const auto before = std::exchange(record.stand_in, sender->book().stand_in());
    record.looks = record.stand_in ? record.looks + 1 : 0;
    const bool lasting = record.looks >= (before == record.stand_in ? 2 : kLooksWhileChanging);
    if (!lasting || bytes < kLeastStreamBytes || now < record.next_try) continue;
    dearest =
        std::max(dearest, std::optional(std::pair(static_cast<double>(bytes) * sender->book().usual_cost(), peer)));
  }
  if (dearest && free_at_ && now >= *free_at_) refine(dearest->second);
}

void Refiner::refine(NodeId peer) {
  const Instant began = runtime_.now();
  Record& record = records_[peer];
  record.wait = began > record.next_try + record.wait ? kFirstWait : std::min(2 * record.wait, kLongestWait);
  record.next_try = began + record.wait;
  free_at_.reset();
  const PlanBook& book = senders_.at(peer)->book();
  planner::Conditions conditions = outlook_.conditions(book.usual_cost());
  // The LP would spread over every doubtful relay that saves a little, and the next failure would undo its work.
  for (const auto& [relay, surcharge] : conditions.relay_surcharges) {
    if (std::ranges::count(record.stand_in->links, relay, &planner::PlanLink::to) == 0)
      conditions.closed_relays.insert(relay);
  }
  auto refined = std::make_shared<planner::Advice>();
  runtime_.offload(
      Work::kBackground,
      [refined, map = outlook_.map(), session = book.session(), conditions] {
        *refined = planner::refine(map->network, session, conditions);
      },
      lifetime_.guard([this, peer, refined, began] {
        free_at_ = runtime_.now() + kRestPerRun * (runtime_.now() - began);
        if (const auto sender = senders_.find(peer); sender != senders_.end()) sender->second->take_refined(*refined);
      }));
}

}  // namespace relaymesh::protocol
