#include "protocol/sending/plan_book.h"

#include <cmath>
#include <utility>

#include "planner/certifier.h"
#include "protocol/sending/top_up_cost.h"

namespace relaymesh::protocol {
namespace {

/// Stripes that still work are improved upon only after the first of these, so a flapping relay causes no storm. The
/// second holds once they have cost the third over the advised ones, in bytes on an average link.
constexpr Duration kLeastRepairGap = 2s;
constexpr Duration kLeastDearRepairGap = 250ms;
constexpr double kRepairWorthBytes = 100'000;
constexpr size_t kMaxAdvisedPlans = 16;
/// How much dearer later maps may make advice, beside stripes.
constexpr double kMostDrift = 1.02;
/// A session that falls short is dear to assess, and its plan already has every route there is.
constexpr Duration kLeastShortfallGap = 100ms;
/// At the declared rate.
constexpr Duration kLongBacklog = 500ms;
constexpr Duration kKeepsReserveFor = 10s;
/// An attacker on the move comes back, so plans made for earlier failures are kept. Each generation weighs the best
/// few.
constexpr size_t kMostRefinedPlans = 32;
constexpr size_t kMostRefinedInUse = 3;
/// What checking a new plan costs a relay, in frames.
constexpr double kInstallFrames = 0.5;
/// Mending at z = 1 takes as long as relays take over forty frames, and wins back half of what stripes cost.
constexpr double kMendingWorthBytes = 2 * 40 * 2000;
/// As a share of that, where the stand-in is recoded already.
constexpr double kLeftToWin = 0.25;
/// Of the stripes' cost, by recoding, where no advice says.
constexpr double kLikelySaving = 0.1;
/// Only recoded traffic can show whether a link still brings top-ups, and each try costs a few generations' worth.
constexpr Duration kFirstShun = 15s;
constexpr Duration kLongestShun = 10min;
constexpr double kNotableRise = 1.1;
/// Rounding can make a plan like the optimum this much dearer than the cheapest.
constexpr double kAsCheap = 1.04;
/// In a smaller generation, the headers on further links take about as many bytes as those links would save.
constexpr size_t kLeastWeighedBytes = 15'000;
/// In units of the usual cost. One symbol brings all the top-ups, so mending uses the link only where it must.
constexpr double kShunSurcharge = 4;

bool is_stripes(const std::shared_ptr<Candidate>& candidate) {
  return candidate->plan.kind == planner::PlanKind::kStripes;
}

/// How many backlogs a plan that is not yet installed may expect to carry. Advice outlasts what stands in for it.
double likely_uses(const Backlog& backlog, bool is_advised) {
  const auto so_far = static_cast<double>(backlog.generations_so_far);
  return is_advised ? 2 + so_far / 4 : 1 + so_far / 16;
}

}  // namespace

PlanBook::PlanBook(Outlook& outlook, const network::Session& session, bool recoding)
    : outlook_(outlook), session_(session), recoding_(recoding && !session.max_ms) {
  auto stripes = planner::plan_stripes(outlook.whole(), session);
  if (!stripes) {
    map_cut_ = stripes.error().cut;
    return;
  }
  map_is_feasible_ = true;
  needs_draining_ = outlook.drains(*stripes);
  usual_cost_ = std::max(usual_cost_, planner::cost_per_gb(outlook.network(), *stripes));
  doubt_cost_ = usual_cost_;
  link_price_per_gb_ = usual_cost_ / planner::link_bytes(*stripes);
  claim_ = planner::CapacityClaim(outlook.network(), session, {&*stripes, 1}, nullptr);
  usable_ = preferred_ = {own_candidate(std::move(*stripes))};
}

bool PlanBook::carry_over(const network::Network& before) {
  const network::Network& network = outlook_.network();
  const auto breaks = [&](const planner::Plan& plan) {
    return !outlook_.map_allows(plan) || std::ranges::any_of(plan.links, [&](const planner::PlanLink& link) {
      return !network.find_link(link.from, link.to) || network.node(link.to) != before.node(link.to);
    });
  };
  const auto is_broken = [&](const auto& candidate) { return breaks(candidate->plan); };
  std::erase_if(usable_, is_broken);
  if (std::ranges::any_of(preferred_, is_broken)) preferred_ = usable_;
  if (advice_ && std::ranges::any_of(advice_->plans, breaks)) advice_.reset();
  keeps_reserve_until_.reset();
  wants_its_reserve_ = false;
  refined_.clear();
  shunned_.clear();
  unavoidable_.clear();
  repair_.reset();
  standby_.reset();
  return !usable_.empty();
}

std::shared_ptr<Candidate> PlanBook::held(const planner::Plan& plan) const {
  for (const auto& candidate : usable_) {
    if (candidate->plan == plan) return candidate;
  }
  return repair_ && repair_->plan == plan ? repair_ : nullptr;
}

Result<std::shared_ptr<Candidate>> PlanBook::candidate_for(planner::Plan plan) const {
  if (std::shared_ptr<Candidate> same = held(plan)) return same;
  RM_TRY(planner::certify(outlook_.network(), session_, plan));
  return std::make_shared<Candidate>(outlook_.network(), std::move(plan));
}

std::shared_ptr<Candidate> PlanBook::own_candidate(planner::Plan stripes) const {
  auto candidate = candidate_for(std::move(stripes));
  RM_CHECK(candidate.has_value());
  return *candidate;
}

Result<PlanBook::Candidates> PlanBook::certified(const planner::Advice& advice) const {
  if (advice.plans.size() > kMaxAdvisedPlans) return fail("it has over {} plans for one session", kMaxAdvisedPlans);
  Candidates candidates;
  for (const planner::Plan& plan : advice.plans) {
    RM_ASSIGN(auto candidate, candidate_for(plan));
    if (!needs_draining_ && outlook_.drains(plan)) continue;
    if (recoding_ || is_stripes(candidate)) candidates.push_back(std::move(candidate));
  }
  return candidates;
}

Status PlanBook::advise(const planner::Advice& advice) {
  RM_ASSIGN(Candidates candidates, certified(advice));
  advice_ = advice;
  claim_ = planner::CapacityClaim(outlook_.network(), as_reserved(), advice.plans, advice.unreserved);
  advice_per_gb_ = advice.plans.empty() ? 0 : planner::cost_per_gb(outlook_.network(), advice.plans.front());
  advice_share_of_stripes_ = advice_per_gb_ / usual_cost_;
  // Where capacity binds, the allocator can fit what stripes alone cannot. Advice for another map may not.
  const auto meets_the_cut_condition = [&](const auto& candidate) {
    return outlook_.map_allows(candidate->plan) && planner::fits(session_.mbps, candidate->bottleneck_mbps);
  };
  if (candidates.empty() || (!map_is_feasible_ && std::ranges::none_of(candidates, meets_the_cut_condition))) return {};
  map_is_feasible_ = true;
  preferred_ = std::move(candidates);
  if (usable_.empty()) std::ranges::copy_if(preferred_, std::back_inserter(usable_), meets_the_cut_condition);
  for (const auto& candidate : preferred_) candidate->has_room.reset();
  refined_.clear();
  reviewed_version_.reset();
  return {};
}

std::optional<PlanBook::Legacy> PlanBook::legacy() const {
  if (!advice_) return std::nullopt;
  return Legacy{*advice_, session_.mbps, advice_per_gb_, advice_share_of_stripes_};
}

void PlanBook::inherit(Legacy legacy) {
  planner::Advice& advice = legacy.advice;
  const auto carries_its_rate = [&](const planner::Plan& plan) {
    const auto candidate = candidate_for(plan);
    return candidate && planner::fits(advice.reserved_mbps, (*candidate)->bottleneck_mbps);
  };
  if (advice.plans.empty() || session_.mbps != legacy.declared_mbps ||
      !std::ranges::all_of(advice.plans, carries_its_rate))
    return;
  const double per_gb = planner::cost_per_gb(outlook_.network(), advice.plans.front());
  if (map_is_feasible_ && per_gb > usual_cost_ * legacy.share_of_stripes * kMostDrift) return;
  if (legacy.dollars_per_gb > 0) advice.optimum_per_gb *= per_gb / legacy.dollars_per_gb;
  if (advise(advice)) advice_share_of_stripes_ = legacy.share_of_stripes;
}

Status PlanBook::take_refined(const planner::Advice& refined) {
  RM_ASSIGN(const Candidates newest, certified(refined));
  std::erase_if(refined_, [&](const auto& candidate) { return std::ranges::count(newest, candidate) > 0; });
  refined_.insert(refined_.begin(), newest.begin(), newest.end());
  refined_.resize(std::min(refined_.size(), kMostRefinedPlans));
  stand_in_dollars_ = 0;
  reviewed_version_.reset();
  return {};
}

void PlanBook::shun(LinkEnds link, Instant now) {
  if (!outlook_.network().find_link(link.from, link.to) || shunned_.contains(link)) return;
  std::erase_if(shuns_, [&](const auto& entry) {
    return !shunned_.contains(entry.first) && now > entry.second.time.until() + kLongestShun;
  });
  shuns_.try_emplace(link, Shun{{kFirstShun, kLongestShun}, TopUpCost::kFearedShare}).first->second.time.start(now);
  shunned_.insert(link);
  make_stale();
}

void PlanBook::note_top_ups(double share) {
  for (const LinkEnds link : shunned_) {
    double& known = shuns_.at(link).top_up_share;
    if (share < kNotableRise * known) continue;
    known = share;
    make_stale();
  }
}

void PlanBook::try_shunned(bool on_trial) {
  if (std::exchange(tries_shunned_, on_trial) != on_trial && !shunned_.empty()) make_stale();
}

std::vector<planner::Place> PlanBook::damage() const {
  const planner::Conditions& doubts = outlook_.doubts();
  std::vector<planner::Place> places(doubts.closed_relays.begin(), doubts.closed_relays.end());
  for (const LinkId id : doubts.closed_links) {
    const network::Link& link = outlook_.network().link(id);
    if (!doubts.closed_relays.contains(link.from) && !doubts.closed_relays.contains(link.to)) places.emplace_back(id);
  }
  std::erase_if(places, [&](planner::Place place) { return !claim_.held().contains(place); });
  for (const LinkEnds link : shunned_) places.emplace_back(*outlook_.network().find_link(link.from, link.to));
  return places;
}

double PlanBook::cost_of_standing_in(const Candidate& candidate, size_t bytes) const {
  const Candidate& best = choose(kMaxGenerationBytes);
  // A generation that is too small for one recoded plan would be for another, unless doubts have tipped it.
  if (best.plan.kind != candidate.plan.kind && best.exposure <= candidate.exposure) return 0;
  if (!recoding_ || (advice_ && !advice_->may_recode) || (falls_short_ && unavoidable_.empty())) return 0;
  const bool is_recoded = candidate.plan.kind == planner::PlanKind::kRecoded;
  if (!advice_) return is_recoded ? 0 : kLikelySaving * candidate.tariff.dollars(bytes);
  if ((is_recoded && &best == preferred_.front().get()) || exposure(advised_plan()) == 0.0) return 0;
  return (is_recoded ? kLeftToWin : 1) *
         std::max(0.0, candidate.tariff.dollars(bytes) - preferred_.front()->tariff.dollars(bytes));
}

double PlanBook::stake_in_mending(const Candidate& picked, const Backlog& backlog) const {
  const double dollars = cost_of_standing_in(picked, backlog.bytes);
  if (dollars == 0) return 0;
  const double worth_bytes = kMendingWorthBytes * std::pow(std::max(session_.z, 1U), 2);
  return (stand_in_dollars_ + dollars) / (link_price_per_gb_ * worth_bytes / 1e9);
}

network::Session PlanBook::as_reserved() const {
  // Never above the declared rate, whatever the advice says.
  const bool is_slowed = advice_ && advice_->reserved_mbps > 0 && advice_->reserved_mbps < session_.mbps;
  return at_rate(session_, is_slowed ? advice_->reserved_mbps : session_.mbps);
}

planner::Room PlanBook::fair_room() const {
  return advice_ && shares_ ? claim_.room(outlook_.network(), outlook_.whole().capacity(), *shares_) : room();
}

bool PlanBook::is_reserved(const Candidate& candidate) const {
  return std::ranges::any_of(preferred_, [&](const auto& advised) { return advised.get() == &candidate; });
}

double PlanBook::floor_mbps(Candidate& candidate) const {
  const network::Session reserved = as_reserved();
  if (!candidate.has_room) {
    const auto fits = [&](const auto& at) {
      return planner::fits(at.second, claim_.whole_mbps(outlook_.whole().capacity(), at.first));
    };
    candidate.has_room = is_reserved(candidate) ||
                         std::ranges::all_of(planner::load_of(outlook_.network(), reserved, candidate.plan), fits);
  }
  return *candidate.has_room ? std::min(reserved.mbps, candidate.bottleneck_mbps) : 0;
}

double PlanBook::least_mbps(Candidate& candidate) const {
  if (const double floor = floor_mbps(candidate); floor > 0) return floor;
  const double most = std::min(as_reserved().mbps, candidate.bottleneck_mbps);
  double mbps = most;
  for (const planner::PlanLink& link : candidate.plan.links)
    mbps = std::min(
        mbps, assured_mbps(planner::link_id(outlook_.network(), link)) * candidate.plan.source_symbols / link.symbols);
  // A plan of last resort may have no share at all.
  return std::max(mbps, most / 4);
}

bool PlanBook::is_stale(Instant now) const {
  if (falls_short() && reviewed_version_ && now < *reviewed_ + kLeastShortfallGap) return false;
  if (keeps_reserve_until_ ? now >= *keeps_reserve_until_ : wants_its_reserve_) return true;
  if (std::ranges::any_of(shunned_, [&](LinkEnds link) { return may_return(link, now); })) return true;
  return map_is_feasible_ &&
         (reviewed_version_ != outlook_.version() || (repair_ && !falls_short_ && may_improve_repair(now)));
}

bool PlanBook::still_works() const {
  const auto is_open = [&](const auto& candidate) { return outlook_.exposure(candidate->plan).has_value(); };
  return reviewed_version_ && !falls_short_ && std::ranges::all_of(usable_, is_open);
}

double PlanBook::credence() const {
  if (outlook_.doubts().link_surcharges.empty()) return 1;
  const network::Network& network = outlook_.network();
  std::vector<bool> in_a_plan(network.nodes().size());
  for (const Candidates& candidates : {preferred_, repair_ ? Candidates{repair_} : Candidates{}}) {
    for (const auto& candidate : candidates) {
      for (const planner::PlanLink& link : candidate->plan.links) in_a_plan[index(link.to)] = link.to != session_.to;
    }
  }
  // Links that share no relay need a culprit each, so z bad relays alone can never make this more than z.
  std::vector<bool> counted(in_a_plan.size());
  double culprits = 0;
  for (const auto& [id, surcharge] : outlook_.doubts().link_surcharges) {
    const network::Link& link = network.link(id);
    const size_t from = index(link.from);
    const size_t to = index(link.to);
    if (!(in_a_plan[from] || in_a_plan[to]) || counted[from] || counted[to]) continue;
    counted[from] = network.is_relay(link.from);
    counted[to] = network.is_relay(link.to);
    ++culprits;
  }
  const double most_bad = std::max(session_.z, 1U);
  return std::pow(most_bad / std::max(culprits, most_bad), 3);
}

planner::Conditions PlanBook::conditions() const {
  planner::Conditions conditions = outlook_.conditions(doubt_cost_);
  const auto is_its_link = [&](LinkId id) {
    return is_unavoidable(outlook_.network().link(id).from, outlook_.network().link(id).to);
  };
  std::erase_if(conditions.closed_links, is_its_link);
  std::erase_if(conditions.link_surcharges, [&](const auto& entry) { return is_its_link(entry.first); });
  for (const NodeId relay : unavoidable_) {
    conditions.closed_relays.erase(relay);
    conditions.relay_surcharges.erase(relay);
  }
  for (const LinkEnds link : shunned_)
    conditions.link_surcharges[*outlook_.network().find_link(link.from, link.to)] += kShunSurcharge * usual_cost_;
  return conditions;
}

std::optional<double> PlanBook::exposure(const planner::Plan& plan) const {
  if (unavoidable_.empty() && shunned_.empty()) return outlook_.exposure(plan);
  planner::Plan rest = plan;
  std::erase_if(rest.links, [&](const planner::PlanLink& link) { return is_unavoidable(link.from, link.to); });
  const std::optional<double> doubts = outlook_.exposure(rest);
  if (!doubts || tries_shunned_ || plan.kind != planner::PlanKind::kRecoded) return doubts;
  double share = 0;
  for (const planner::PlanLink& link : plan.links) {
    if (shunned_.contains({link.from, link.to})) share = std::max(share, shuns_.at({link.from, link.to}).top_up_share);
  }
  return *doubts + share * planner::cost_per_gb(outlook_.network(), plan) / usual_cost_;
}

void PlanBook::add_open(const Candidates& candidates, size_t most) {
  const size_t others = usable_.size();
  for (const auto& candidate : candidates) {
    const auto surcharge = exposure(candidate->plan);
    if (!surcharge) continue;
    candidate->exposure = *surcharge;
    usable_.push_back(candidate);
  }
  if (usable_.size() - others <= most) return;
  std::ranges::stable_sort(std::span(usable_).subspan(others), {},
                           [&](const auto& candidate) { return price_of(*candidate, kMaxGenerationBytes); });
  usable_.resize(others + most);
}

bool PlanBook::review(Instant now, const Delegate& delegate) {
  if (!is_stale(now)) return false;
  const Candidates before = std::exchange(usable_, {});
  unavoidable_.clear();
  if (std::erase_if(shunned_, [&](LinkEnds link) { return may_return(link, now); }) > 0) make_stale();
  add_open(preferred_);
  const bool has_clean_stripes = std::ranges::any_of(
      usable_, [](const auto& candidate) { return is_stripes(candidate) && candidate->exposure == 0; });
  const bool is_touched = usable_.size() < preferred_.size() ||
                          std::ranges::any_of(usable_, [](const auto& candidate) { return candidate->exposure > 0; });
  doubt_cost_ = is_touched ? usual_cost_ * credence() : usual_cost_;
  is_touched ? claim_.displace(outlook_.network(), outlook_.doubts()) : claim_.settle();
  if (!advice_ || is_touched) add_open(refined_, kMostRefinedInUse);
  if (has_clean_stripes || (!is_touched && !usable_.empty())) {
    repair_.reset();
    shares_ = 1;
  } else if (!repair(now, delegate)) {
    usable_ = before;
    return false;
  }
  found_.reset();
  reviewed_ = now;
  reviewed_version_ = outlook_.version();

  if (std::exchange(wants_its_reserve_, false)) keeps_reserve_until_ = now + kKeepsReserveFor;
  if (keeps_reserve_until_ && (now >= *keeps_reserve_until_ || !only_advice_has_room())) keeps_reserve_until_.reset();
  falls_short_ = usable_.empty() || keeps_reserve_until_;
  if (falls_short_) fall_short();
  bool lost_a_plan = false;
  for (const auto& candidate : before) {
    if (std::ranges::count(usable_, candidate) > 0) continue;
    lost_a_plan = lost_a_plan || !outlook_.exposure(candidate->plan);
    // The session returns to its advice, which the relays will still have.
    if (!is_reserved(*candidate)) candidate->live.reset();
  }
  return lost_a_plan && !falls_short_;
}

std::optional<Repair> PlanBook::find_repair(const Delegate& delegate) {
  std::optional<Repair> found = std::exchange(found_, std::nullopt);
  const bool is_current = found && found->outlook_version == outlook_.version();
  if (is_current || (found && found->stripes && outlook_.exposure(found->stripes->plan))) return found;
  const RepairSearch search{outlook_.snapshot(doubt_cost_), outlook_.version(), session_, as_reserved().mbps,
                            advice_ && advice_->unreserved ? std::optional(claim_) : std::nullopt};
  // Failures that come faster than the answers must not leave it with none.
  if (!found && delegate && delegate(search)) return std::nullopt;
  return search.run();
}

bool PlanBook::may_improve_repair(Instant now) const {
  const bool is_dear = repair_dollars_ > link_price_per_gb_ * kRepairWorthBytes / 1e9;
  return repair_version_ != outlook_.version() && now >= repaired_ + (is_dear ? kLeastDearRepairGap : kLeastRepairGap);
}

bool PlanBook::repair(Instant now, const Delegate& delegate) {
  const auto exposure = repair_ ? outlook_.exposure(repair_->plan) : std::nullopt;
  if (!exposure || *exposure > repair_exposure_ || may_improve_repair(now)) {
    const std::optional<Repair> found = find_repair(delegate);
    if (!found) return false;
    repair_version_ = found->outlook_version;
    shares_ = found->shares;
    repaired_ = now;
    repair_dollars_ = 0;
    if (!found->stripes) return true;
    const std::shared_ptr<Candidate> same = held(found->stripes->plan);
    repair_ = same ? same : found->stripes;
    repair_exposure_ = outlook_.exposure(repair_->plan).value_or(0);
  }
  if (std::ranges::count(usable_, repair_) == 0) add_open({repair_});
  return true;
}

bool PlanBook::only_advice_has_room() const {
  if (!advice_ || shares_ || !repair_ || outlook_.exposure(preferred_.back()->plan) ||
      planner::fits(as_reserved().mbps, floor_mbps(*repair_)))
    return false;
  const planner::Plan& advised = preferred_.back()->plan;
  uint32_t open_symbols = 0;
  const auto is_too_narrow = [&](NodeId from, NodeId to) {
    const LinkRecord* record = outlook_.health().find({from, to});
    return record != nullptr && record->is_too_narrow();
  };
  for (const planner::Stripe& stripe : advised.stripes) {
    if (outlook_.exposure(planner::plan_of_stripes(1, {stripe})) &&
        std::ranges::adjacent_find(stripe.route, is_too_narrow) == stripe.route.end())
      open_symbols += stripe.symbols;
  }
  return open_symbols >= advised.source_symbols && outlook_.map_allows(advised);
}

void PlanBook::fall_short() {
  if (keeps_reserve_until_) return void(usable_ = {preferred_.back()});
  auto stripes = planner::plan_stripes(outlook_.hopeful(usual_cost_), session_);
  if (stripes) repair_ = own_candidate(std::move(*stripes));
  usable_ = {stripes ? repair_ : preferred_.front()};
  if (stripes) unavoidable_ = outlook_.failures_within_surplus(repair_->plan, session_);
  if (unavoidable_.empty()) return;
  repair_->exposure = exposure(repair_->plan).value_or(0);
  add_open(preferred_);
  add_open(refined_, kMostRefinedInUse);
}

double PlanBook::price_of(const Candidate& candidate, size_t generation_bytes) const {
  const bool is_full = generation_bytes == kMaxGenerationBytes;
  return (is_full ? candidate.full_size_dollars : candidate.tariff.dollars(generation_bytes)) +
         candidate.exposure * doubt_cost_ * static_cast<double>(generation_bytes) / 1e9;
}

Candidate& PlanBook::choose(size_t generation_bytes) const {
  return **std::ranges::min_element(usable_, {},
                                    [&](const auto& candidate) { return price_of(*candidate, generation_bytes); });
}

double PlanBook::fewest_link_bytes() const {
  const Candidate& cheapest = choose(kMaxGenerationBytes);
  double fewest = cheapest.link_bytes;
  for (const auto& other : usable_) {
    if (price_of(*other, kMaxGenerationBytes) < kAsCheap * price_of(cheapest, kMaxGenerationBytes))
      fewest = std::min(fewest, other->link_bytes);
  }
  return std::max(fewest, advice_ ? advice_->optimum_link_bytes : 0);
}

double PlanBook::price_with_frames(const Candidate& candidate, const Backlog& backlog) const {
  const size_t most = std::min(candidate.most_bytes, backlog.most_generation_bytes);
  const uint64_t generations = std::max<uint64_t>(1, (backlog.bytes + most - 1) / most);
  const double frames =
      link_price_per_gb_ * backlog.frame_worth_bytes / 1e9 * static_cast<double>(candidate.plan.links.size());
  const double install = candidate.live ? 0 : candidate.install_dollars + kInstallFrames * frames;
  const size_t bytes = backlog.bytes / generations;
  const bool is_topped_up = backlog.top_up_share > 0 && candidate.plan.kind == planner::PlanKind::kRecoded;
  const double top_ups = is_topped_up ? backlog.top_up_share * candidate.tariff.dollars(bytes) : 0;
  const double weight =
      bytes < kLeastWeighedBytes ? 1 : planner::weight_of_bytes(candidate.link_bytes, fewest_link_bytes());
  return static_cast<double>(generations) * (weight * price_of(candidate, bytes) + top_ups + frames) +
         install / likely_uses(backlog, is_reserved(candidate));
}

Candidate* PlanBook::late_stripes(const Candidate& open, const Backlog& backlog) {
  const auto own = std::ranges::find_if(preferred_, is_stripes);
  if (falls_short_ || own == preferred_.end() || std::ranges::count(usable_, *own) > 0) return nullptr;
  Candidate& stripes = **own;
  if (!outlook_.is_only_late(stripes.plan)) return nullptr;
  stripes.exposure = outlook_.surcharge(stripes.plan);
  return price_with_frames(stripes, backlog) < price_with_frames(open, backlog) ? &stripes : nullptr;
}

Candidate& PlanBook::pick(const Backlog& backlog) {
  const bool is_long = static_cast<double>(backlog.bytes) * 8 > session_.mbps * 1e6 * to_seconds(kLongBacklog);
  wants_its_reserve_ = wants_its_reserve_ || (is_long && only_advice_has_room());
  Candidate& best = **std::ranges::min_element(
      usable_, {}, [&](const auto& candidate) { return price_with_frames(*candidate, backlog); });
  Candidate* late = late_stripes(best, backlog);
  return late != nullptr ? *late : best;
}

void PlanBook::note_sent(const Candidate& candidate, size_t generation_bytes) {
  stand_in_dollars_ += cost_of_standing_in(candidate, generation_bytes);
  if (&candidate == preferred_.front().get()) stand_in_dollars_ = 0;
  if (&candidate == repair_.get())
    repair_dollars_ += candidate.tariff.dollars(generation_bytes) - preferred_.back()->tariff.dollars(generation_bytes);
}

Candidate& PlanBook::plainest(size_t generation_bytes) const {
  return **std::ranges::min_element(usable_, {}, [&](const auto& candidate) {
    return std::pair(!is_stripes(candidate), price_of(*candidate, generation_bytes));
  });
}

Candidate& PlanBook::standby() {
  Candidate& stripes = plainest(kMaxGenerationBytes);
  if (stripes.plan.kind != planner::PlanKind::kStripes) return stripes;
  planner::Plan plan = planner::plan_of_stripes(1, {{planner::standby_route(outlook_.network(), stripes.plan), 1}});
  if (!standby_ || standby_->plan != plan) standby_ = std::make_shared<Candidate>(outlook_.network(), std::move(plan));
  return *standby_;
}

bool PlanBook::uses(const LivePlan& live) const {
  const auto has_it = [&](const auto& candidate) { return candidate && candidate->live.get() == &live; };
  return has_it(standby_) || std::ranges::any_of(usable_, has_it);
}

void PlanBook::renew_all() {
  for (const auto& candidate : usable_) candidate->live.reset();
  for (const auto& candidate : preferred_) candidate->live.reset();
  standby_.reset();
}

}  // namespace relaymesh::protocol
