#include "protocol/sending/spillway.h"

#include "planner/certifier.h"
#include "planner/stripes.h"

namespace relaymesh::protocol {
namespace {

/// The stripes are planned for the own plan's bottleneck, or this. Any slower would hardly shorten the wait.
constexpr double kLeastMbps = 120;
/// The rest is for headers.
constexpr double kPaceShare = 0.9;
/// Of their rate. Links with less room are cheap and nearly full, and every session that spills would take them.
constexpr double kLeastRoom = 0.25;
constexpr Duration kLeastPlanningGap = 1s;

/// The bill is promised in bytes too, and a longer way may be no dearer.
double premium_in_bytes(const Candidate& spill, const Candidate& own) { return spill.link_bytes / own.link_bytes - 1; }

}  // namespace

Candidate* Spillway::beside(Duration wait, bool is_queueing) {
  const PlanBook& book = *session_.book;
  Services& services = session_.services;
  const bool knows_the_spare = book.advice() && book.advice()->unreserved;
  if (!knows_the_spare || book.falls_short() || !services.options.replanning || !services.spill.pays_for(wait)) {
    return nullptr;
  }
  const auto exposure =
      stripes_ && map_ == services.outlook.map() ? services.outlook.exposure(stripes_->plan) : std::nullopt;
  if (!exposure) stripes_.reset();
  if ((!exposure || *exposure > stripes_->exposure) && session_.context.now() - made_ >= kLeastPlanningGap &&
      turns_.is_free(PlanningTurns::Haste::kIdle))
    turns_.run([this] { make(); });
  // Links that are mostly unreserved queue in a rush on one bank, whose own links every plan must cross.
  if (!stripes_ || (is_queueing && !has_full_links_)) return nullptr;
  const Candidate& own = book.choose(kMaxGenerationBytes);
  const double premium = std::max(stripes_->full_size_dollars / std::max(own.full_size_dollars, 1e-12) - 1,
                                  premium_in_bytes(*stripes_, own));
  return services.spill.pays_for(wait, premium) ? &*stripes_ : nullptr;
}

void Spillway::make() {
  const PlanBook& book = *session_.book;
  Outlook& outlook = session_.services.outlook;
  const Instant began = made_ = session_.context.now();
  map_ = outlook.map();
  const Candidate& own = book.choose(kMaxGenerationBytes);
  network::Session spilling = book.as_reserved();
  planner::Room room = book.room();
  planner::Load held = planner::load_of(outlook.network(), spilling, book.advised_plan());
  planner::cover(held, planner::load_of(outlook.network(), spilling, own.plan));
  has_full_links_ = std::ranges::any_of(
      held, [&](const auto& at) { return room[at.first] - at.second < outlook.whole().capacity()[at.first] / 2; });
  planner::cover(held, planner::load_of(outlook.network(), at_rate(spilling, own.bottleneck_mbps), own.plan));
  for (const auto& [place, mbps] : held) room[place] = std::max(0.0, room[place] - mbps);
  const double wanted_mbps = std::max(kLeastMbps, own.bottleneck_mbps);
  for (const double mbps : {wanted_mbps, wanted_mbps / 2, wanted_mbps / 4}) {
    spilling.mbps = mbps;
    planner::Room wide = room;
    std::ranges::replace_if(
        wide.link_mbps, [&](double left) { return left < kLeastRoom * mbps; }, 0);
    auto plan = planner::plan_stripes(outlook.working(book.usual_cost()), spilling, wide);
    if (!plan) continue;
    RM_CHECK(planner::certify(outlook.network(), spilling, *plan).has_value());
    mbps_ = kPaceShare * mbps;
    if (!stripes_ || stripes_->plan != *plan) stripes_.emplace(outlook.network(), std::move(*plan));
    stripes_->exposure = outlook.exposure(stripes_->plan).value_or(0);
    break;
  }
  session_.services.planning.spend(began, session_.context.now());
}

void Spillway::on_sent(const Candidate& used, const Candidate& usual, size_t bytes) {
  SpillAllowance& allowance = session_.services.spill;
  const double dollars = usual.tariff.dollars(bytes);
  allowance.earn(dollars, bytes);
  if (!stripes_ || &used != &*stripes_) return;
  allowance.spend(std::max(used.tariff.dollars(bytes) - dollars, premium_in_bytes(used, usual) * dollars));
  next_sending_ = session_.context.now() + from_seconds(static_cast<double>(bytes) * 8 / (mbps_ * 1e6));
}

}  // namespace relaymesh::protocol
