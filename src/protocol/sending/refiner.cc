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
/// Smaller stakes leave the second half of a burst of work to those above this.
constexpr double kHighStake = 4;
constexpr Duration kKeptForHighStakes = 400ms;
constexpr Duration kMendedFor = 10s;
/// One failed uplink breaks the plans of all a gateway's sessions at once.
constexpr size_t kMostMends = 4;

}  // namespace

Refiner::Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders)
    : runtime_(runtime), outlook_(outlook), senders_(senders), timer_(runtime, [this] { on_timer(); }) {}

void Refiner::wake() { timer_.set_within(kLookEvery); }

bool Refiner::may_recode(const PlanBook& book) const {
  return !book.advice() || std::ranges::any_of(senders_, [](const auto& sender) {
    const PlanBook& other = sender.second->book();
    return other.advice() &&
           std::ranges::count(other.advice()->plans, planner::PlanKind::kRecoded, &planner::Plan::kind) > 0;
  });
}

void Refiner::on_timer() {
  const Instant now = runtime_.now();
  std::optional<std::pair<double, NodeId>> dearest;
  for (const auto& [peer, sender] : senders_) {
    Record& record = records_[peer];
    const uint64_t bytes = sender->stream_bytes() - std::min(sender->stream_bytes(), record.stream_bytes);
    record.stream_bytes = sender->stream_bytes();
    if (bytes > 0) timer_.set_within(kLookEvery);
    const planner::Plan* stand_in = sender->book().stand_in();
    const auto before = std::exchange(record.stand_in, stand_in != nullptr ? std::optional(*stand_in) : std::nullopt);
    const bool is_advised = sender->book().advice().has_value();
    record.looks = stand_in == nullptr ? 0 : is_advised && before != record.stand_in ? 1 : record.looks + 1;
    const bool lasting = record.looks >= (is_advised ? kLooksUntilLasting : kLooksWithoutAdvice);
    if (!lasting || bytes < kLeastStreamBytes || record.refining.is_on(now) || !may_recode(sender->book())) continue;
    dearest =
        std::max(dearest, std::optional(std::pair(static_cast<double>(bytes) * sender->book().usual_cost(), peer)));
  }
  if (dearest && solving_.empty() && now >= duty_.free_at()) refine(dearest->second);
}

void Refiner::refine(NodeId peer) {
  Record& record = records_[peer];
  record.refining.start(runtime_.now());
  const PlanBook& book = senders_.at(peer)->book();
  planner::Conditions conditions = book.conditions();
  // The LP would spread over every doubtful relay that saves a little, and the next failure would undo its work.
  for (const auto& [relay, surcharge] : conditions.relay_surcharges) {
    if (book.heeds_every_doubt() && std::ranges::count(record.stand_in->links, relay, &planner::PlanLink::to) == 0)
      conditions.closed_relays.insert(relay);
  }
  solve(peer, [map = outlook_.map(), session = book.as_reserved(), conditions, room = book.fair_room()] {
    const auto stripes = planner::plan_stripes(planner::PricedGraph(map->network, conditions), session, room);
    if (!stripes) return std::vector<planner::Plan>();
    return planner::refine_within(map->network, session, *stripes, conditions, room).plans;
  });
}

bool Refiner::mend(NodeId peer, double stake) {
  if (const auto own = solving_.find(peer); own != solving_.end()) return own->second;
  const Instant now = runtime_.now();
  const Instant free_at = duty_.free_at() + (stake < kHighStake ? kKeptForHighStakes : 0ms);
  if (stake < 1 || now < free_at || solving_.size() >= kMostMends) return false;
  const PlanBook& book = senders_.at(peer)->book();
  if (!may_recode(book)) return false;
  std::vector<planner::Place> damage = book.damage();
  std::vector<Mended>& mended = records_[peer].mended;
  std::erase_if(mended, [&](const Mended& earlier) {
    return earlier.map != outlook_.map() || now >= earlier.when + kMendedFor ||
           (earlier.damage == damage && !outlook_.exposure(earlier.outcome));
  });
  if (std::ranges::count(mended, damage, &Mended::damage) > 0) return false;
  mended.push_back({std::move(damage), book.choose(kMaxGenerationBytes).plan, outlook_.map(), now});
  solving_[peer] = true;
  solve(peer, [map = outlook_.map(), session = book.as_reserved(), broken = book.advised_plan(),
               conditions = book.conditions(),
               room = book.fair_room()] { return planner::mend(map->network, session, broken, conditions, room); });
  return true;
}

void Refiner::solve(NodeId peer, std::function<std::vector<planner::Plan>()> lp) {
  solving_.try_emplace(peer, false);
  auto refined = std::make_shared<planner::Advice>();
  runtime_.offload(
      Work::kBackground, [refined, lp = std::move(lp)] { refined->plans = lp(); },
      lifetime_.guard([this, peer, refined, began = runtime_.now()] {
        if (solving_.extract(peer).mapped() && !refined->plans.empty())
          records_[peer].mended.back().outcome = refined->plans.front();
        duty_.spend(began, runtime_.now());
        const auto sender = senders_.find(peer);
        if (sender != senders_.end()) sender->second->take_refined(*refined);
      }));
}

}  // namespace relaymesh::protocol
