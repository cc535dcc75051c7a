#include "protocol/sending/refiner.h"

#include <utility>

#include "planner/refine.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kLookEvery = 1500ms;
/// A failure is lasting once the same plan has stood in for this long. A relay that restarts is back sooner.
constexpr uint32_t kLooksUntilLasting = 5;
constexpr uint32_t kLooksWithoutAdvice = 2;
/// Between two looks. Below it a session has few generations that are large enough to recode.
constexpr uint64_t kLeastStreamBytes = 2 << 20;
/// Between tries for one session, which recoding may not help at all.
constexpr Duration kFirstWait = 10s;
constexpr Duration kLongestWait = 10min;
/// Mending takes as long as relays take over some sixty frames. Below this rate it would not save what those are worth.
constexpr double kLeastMendedBytesPerLook = 1e6;
constexpr Duration kGlanceEvery = 20ms;
constexpr Duration kFirstMendingWait = 200ms;
constexpr Duration kLongestMendingWait = 10s;

}  // namespace

Refiner::Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders)
    : runtime_(runtime), outlook_(outlook), senders_(senders), timer_(runtime, [this] { on_timer(); }) {}

void Refiner::wake() {
  timer_.set_within(kLookEvery);
  if (runtime_.now() >= next_glance_ && !solving_ && runtime_.now() >= duty_.free_at()) mend_the_dearest();
}

void Refiner::on_timer() {
  const Instant now = runtime_.now();
  std::optional<std::pair<double, NodeId>> dearest;
  for (const auto& [peer, sender] : senders_) {
    Record& record = records_[peer];
    const uint64_t bytes = record.bytes_since(*sender);
    record.stream_bytes = sender->stream_bytes();
    if (bytes > 0) timer_.set_within(kLookEvery);
    record.bytes_per_look += (static_cast<double>(bytes) - record.bytes_per_look) / 3;
    const planner::Plan* stand_in = sender->book().stand_in();
    const auto before = std::exchange(record.stand_in, stand_in != nullptr ? std::optional(*stand_in) : std::nullopt);
    const bool is_advised = sender->book().advice().has_value();
    record.looks = stand_in == nullptr ? 0 : is_advised && before != record.stand_in ? 1 : record.looks + 1;
    const bool lasting = record.looks >= (is_advised ? kLooksUntilLasting : kLooksWithoutAdvice);
    if (!lasting || bytes < kLeastStreamBytes || now < record.next_try) continue;
    dearest =
        std::max(dearest, std::optional(std::pair(static_cast<double>(bytes) * sender->book().usual_cost(), peer)));
  }
  if (dearest && !solving_ && now >= duty_.free_at()) refine(dearest->second);
}

void Refiner::refine(NodeId peer) {
  const Instant began = runtime_.now();
  Record& record = records_[peer];
  record.wait = began > record.next_try + record.wait ? kFirstWait : std::min(2 * record.wait, kLongestWait);
  record.next_try = began + record.wait;
  const PlanBook& book = senders_.at(peer)->book();
  planner::Conditions conditions = book.conditions();
  // The LP would spread over every doubtful relay that saves a little, and the next failure would undo its work.
  for (const auto& [relay, surcharge] : conditions.relay_surcharges) {
    if (book.heeds_every_doubt() && std::ranges::count(record.stand_in->links, relay, &planner::PlanLink::to) == 0)
      conditions.closed_relays.insert(relay);
  }
  solve(peer, [map = outlook_.map(), session = book.as_reserved(), conditions, room = book.room()] {
    const auto stripes = planner::plan_stripes(planner::PricedGraph(map->network, conditions), session, room);
    if (!stripes) return std::vector<planner::Plan>();
    return planner::refine_within(map->network, session, *stripes, conditions, room).plans;
  });
}

void Refiner::mend_the_dearest() {
  const Instant now = runtime_.now();
  next_glance_ = now + kGlanceEvery;
  std::optional<std::pair<double, NodeId>> dearest;
  for (const auto& [peer, sender] : senders_) {
    const Record& record = records_[peer];
    // A session that has only just become busy has no history to show it.
    const double bytes = std::max(record.bytes_per_look, static_cast<double>(record.bytes_since(*sender)) / 2);
    if (bytes < kLeastMendedBytesPerLook || now < record.next_mending || !sender->book().wants_mending()) continue;
    dearest = std::max(dearest, std::optional(std::pair(bytes * sender->book().usual_cost(), peer)));
  }
  if (dearest) mend(dearest->second);
}

void Refiner::mend(NodeId peer) {
  Record& record = records_[peer];
  record.mending_wait = std::clamp(2 * record.mending_wait, kFirstMendingWait, kLongestMendingWait);
  record.next_mending = runtime_.now() + record.mending_wait;
  const PlanBook& book = senders_.at(peer)->book();
  solve(peer, [map = outlook_.map(), session = book.as_reserved(), broken = book.advised_plan(),
               conditions = book.conditions(),
               room = book.room()] { return planner::mend(map->network, session, broken, conditions, room); });
}

void Refiner::solve(NodeId peer, std::function<std::vector<planner::Plan>()> lp) {
  solving_ = true;
  auto refined = std::make_shared<planner::Advice>();
  runtime_.offload(
      Work::kBackground, [refined, lp = std::move(lp)] { refined->plans = lp(); },
      lifetime_.guard([this, peer, refined, began = runtime_.now()] {
        solving_ = false;
        duty_.spend(began, runtime_.now());
        const auto sender = senders_.find(peer);
        if (sender == senders_.end()) return;
        sender->second->take_refined(*refined);
        if (!sender->second->book().wants_mending()) records_[peer].mending_wait = {};
      }));
}

}  // namespace relaymesh::protocol
