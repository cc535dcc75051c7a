#include "lab/judging/timings.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "lab/judging/journey.h"
#include "lab/judging/rush.h"

namespace relaymesh::lab {
namespace {

/// One session's part of the record, each list in order of time.
struct History {
  std::vector<const Submission*> accepted;
  std::vector<const Submission*> refused;
  std::vector<const SessionView*> views;
  std::vector<double> progress_ms;
  Peaks gaps_ms;  ///< From each moment of progress to the next.

  /// The first view after that time.
  [[nodiscard]] auto view_after(double at_ms) const {
    return std::ranges::upper_bound(views, at_ms, {}, &SessionView::at_ms);
  }

  [[nodiscard]] std::vector<const planner::Plan*> plans_during(double from_ms, double until_ms) const {
    std::vector<const planner::Plan*> plans;
    auto view = view_after(from_ms);
    if (view != views.begin()) --view;
    for (; view != views.end() && (*view)->at_ms <= until_ms; ++view) plans.push_back(&(*view)->plan);
    return plans;
  }

  [[nodiscard]] double longest_gap(double from_ms, double until_ms) const {
    const size_t first = std::ranges::upper_bound(progress_ms, from_ms) - progress_ms.begin();
    const size_t end = std::ranges::lower_bound(progress_ms, until_ms) - progress_ms.begin();
    if (first >= end) return std::max(0.0, until_ms - from_ms);
    return std::max({progress_ms[first] - from_ms, gaps_ms.highest(first, end - 1), until_ms - progress_ms[end - 1]});
  }

  /// When the first gap of that length began.
  [[nodiscard]] double start_of_gap(double from_ms, double length_ms) const {
    auto next = std::ranges::upper_bound(progress_ms, from_ms);
    while (next != progress_ms.end() && *next - from_ms < length_ms) from_ms = *next++;
    return from_ms;
  }
};

std::vector<History> histories_of(const Workload& workload, const Record& record) {
  std::vector<History> histories(workload.by_session.size());
  for (const Submission& submission : record.submissions) {
    History& history = histories[workload.batches[submission.batch].session];
    (submission.accepted ? history.accepted : history.refused).push_back(&submission);
    if (submission.receipt_ms != kNever) history.progress_ms.push_back(submission.receipt_ms);
  }
  for (const SessionView& view : record.seen.views) histories[view.session].views.push_back(&view);
  for (const Activity& activity : record.seen.activity) {
    for (const SessionIndex session : activity.advancing) histories[session].progress_ms.push_back(activity.until_ms);
  }
  for (History& history : histories) {
    std::ranges::stable_sort(history.views, {}, &SessionView::at_ms);
    std::ranges::sort(history.progress_ms);
    std::vector<double> gaps_ms;
    for (size_t i = 1; i < history.progress_ms.size(); ++i) {
      gaps_ms.push_back(history.progress_ms[i] - history.progress_ms[i - 1]);
    }
    history.gaps_ms = Peaks(gaps_ms);
  }
  return histories;
}

class WaitList {
 public:
  void add(uint64_t bytes, double wait_ms, double stall_ms) {
    longest_stall_ms_ = std::max(longest_stall_ms_, stall_ms);
    all_.push_back(wait_ms);
    (bytes < 64'000 ? small_ : bytes < 1'000'000 ? medium_ : large_).push_back(wait_ms);
  }
  [[nodiscard]] Waits waits() const {
    return {Spread::of(all_), Spread::of(small_), Spread::of(medium_), Spread::of(large_), longest_stall_ms_};
  }

 private:
  std::vector<double> all_, small_, medium_, large_;
  double longest_stall_ms_ = 0;
};

bool is_within_z(const Workload& workload, Truth& truth, const History& history, const Batch& batch, double until_ms) {
  const std::vector<const planner::Plan*> plans = history.plans_during(batch.due_ms, until_ms);
  // A session with no plan has no faults on it, so the map must say whether it could have had one.
  const bool had_no_plan = std::ranges::any_of(plans, [](const planner::Plan* plan) { return plan->links.empty(); });
  if (had_no_plan && !truth.surely_feasible(batch.session, batch.due_ms - kGraceMs, batch.due_ms)) return false;
  const uint32_t z = workload.network.sessions()[batch.session].z;
  return !truth.more_faults_than(z, batch.session, plans, batch.due_ms, until_ms);
}

void measure_waits(const Workload& workload, const Record& record, const std::vector<History>& histories, Truth& truth,
                   Timings& timings) {
  const double closed_ms = record.hosts.front().closed_ms;
  WaitList all;
  WaitList within_z;
  WaitList in_rush;
  WaitList outside_rush;
  timings.rush_seconds = rush_seconds(workload);
  const auto add = [&](const Batch& batch, double wait_ms, double stall_ms) {
    all.add(batch.bytes, wait_ms, stall_ms);
    (timings.rush_seconds.contains(second_of(batch)) ? in_rush : outside_rush).add(batch.bytes, wait_ms, stall_ms);
  };
  WorstEpisodes stalls;
  WorstEpisodes batches;
  for (const History& history : histories) {
    for (const Submission* submission : history.accepted) {
      const Batch& batch = workload.batches[submission->batch];
      const bool acknowledged = submission->receipt_ms != kNever;
      const double until_ms = acknowledged ? submission->receipt_ms : closed_ms;
      const double wait_ms = until_ms - batch.due_ms;
      const double stall_ms = history.longest_gap(batch.due_ms, until_ms);
      if (acknowledged) timings.last_receipt_ms = std::max(timings.last_receipt_ms, until_ms);
      add(batch, wait_ms, stall_ms);
      if (stalls.would_keep(batch.session, stall_ms))
        stalls.offer({batch.session, history.start_of_gap(batch.due_ms, stall_ms), stall_ms});
      if (batches.would_keep(batch.session, wait_ms)) {
        batches.offer({batch.session, batch.due_ms, wait_ms,
                       fmt::format("{} bytes in {} attempts", batch.bytes, submission->attempts)});
      }
      if (is_within_z(workload, truth, history, batch, until_ms)) within_z.add(batch.bytes, wait_ms, stall_ms);
    }
    for (const Submission* submission : history.refused) {
      const Batch& batch = workload.batches[submission->batch];
      if (!truth.surely_infeasible(batch.session, closed_ms, closed_ms)) add(batch, closed_ms - batch.due_ms, 0);
    }
  }
  timings.waits = all.waits();
  timings.waits_within_z = within_z.waits();
  timings.waits_in_rush = in_rush.waits();
  timings.waits_outside_rush = outside_rush.waits();
  timings.worst_stalls = stalls.explain(workload.network, record, truth.spells());
  timings.slowest_batches = batches.explain(workload.network, record, truth.spells());
}

void measure_stripes(const network::Network& network, const Record& record, const Spells& spells, Timings& timings) {
  std::vector<double> all_ms;
  std::vector<double> without_faults_ms;
  WorstEpisodes latest;
  for (const Journey& journey : Journey::all_in(network, record)) {
    const std::optional<double> delay_ms = journey.delay_ms();
    if (!delay_ms) continue;
    const Launch& launch = journey.launch();
    all_ms.push_back(*delay_ms);
    const auto is_met = [&](const Spell& spell) { return touches(network, spell, launch.plan); };
    if (!spells.any_during(launch.at_ms - kGraceMs, launch.at_ms + *delay_ms, is_met))
      without_faults_ms.push_back(*delay_ms);
    latest.offer({launch.session, launch.at_ms, *delay_ms, journey.describe_slowest_leg(), &launch.plan});
  }
  timings.last_stripe = Spread::of(std::move(all_ms));
  timings.last_stripe_without_faults = Spread::of(std::move(without_faults_ms));
  timings.latest_stripes = latest.explain(network, record, spells);
}

/// Each relay that was named and when, in that order.
using Namings = std::set<std::pair<uint32_t, double>>;

class ResponseList {
 public:
  ResponseList(const Workload& workload, const Record& record) : workload_(workload), record_(record) {}

  void add(const Spell& spell, const std::vector<History>& histories, const Namings& namings) {
    ++response_.faults;
    const double until_ms = std::min(spell.until_ms, record_.hosts.front().closed_ms);
    for (const History& history : histories) add_session(spell, until_ms, history);
    const auto named = namings.lower_bound({spell.place, spell.from_ms});
    if (named != namings.end() && named->first == spell.place && named->second <= until_ms + kGraceMs) {
      named_ms_.push_back(named->second - spell.from_ms);
    }
  }

  [[nodiscard]] const std::vector<double>& rerouted_ms() const { return rerouted_ms_; }

  Response response() {
    response_.rerouted = Spread::of(rerouted_ms_);
    response_.named = Spread::of(named_ms_);
    return response_;
  }

 private:
  void add_session(const Spell& spell, double until_ms, const History& history) {
    const auto pending = std::ranges::upper_bound(history.accepted, spell.from_ms, {}, &Submission::receipt_ms);
    if (pending == history.accepted.end()) return;
    const double from_ms = std::max(spell.from_ms, workload_.batches[(*pending)->batch].due_ms);
    const auto uses_relay = [&](const SessionView* view) { return touches(workload_.network, spell, view->plan); };
    const auto later = history.view_after(from_ms);
    if (from_ms >= until_ms || later == history.views.begin() || !uses_relay(*(later - 1))) return;

    const auto too_late = history.view_after(until_ms);
    if (const auto moved = std::find_if_not(later, too_late, uses_relay); moved != too_late) {
      rerouted_ms_.push_back((*moved)->at_ms - from_ms);
      response_.rerouted_unprotected += (*moved)->state != protocol::SessionState::kProtected ? 1 : 0;
    } else {
      rerouted_ms_.push_back(until_ms - from_ms);
      ++(until_ms - from_ms >= kGraceMs ? response_.never_rerouted : response_.ended_first);
    }
  }

  const Workload& workload_;
  const Record& record_;
  Response response_;
  std::vector<double> rerouted_ms_;
  std::vector<double> named_ms_;
};

void measure_responses(const Workload& workload, const Record& record, const std::vector<History>& histories,
                       Timings& timings) {
  std::map<std::string, ResponseList> lists;
  Namings namings;
  for (const auto& [at_ms, relay] : record.seen.accusations) namings.emplace(index(relay), at_ms);
  const Spells spells(record.spells);
  for (const Spell& spell : spells.in_order()) {
    const auto node = static_cast<NodeId>(spell.place);
    if (spell.on_link || !workload.network.has(node) || !workload.network.is_relay(node)) continue;
    lists.try_emplace(spell.name, workload, record).first->second.add(spell, histories, namings);
  }
  std::vector<double> dead_ms;
  std::vector<double> silent_ms;
  for (auto& [name, list] : lists) {
    timings.responses[name] = list.response();
    if (name == "kill" || name == "wipe") append(dead_ms, list.rerouted_ms());
    if (name == "pause" || name == "cut" || name == "drop") append(silent_ms, list.rerouted_ms());
  }
  timings.leaving_dead = Spread::of(std::move(dead_ms));
  timings.leaving_silent = Spread::of(std::move(silent_ms));
}

std::map<std::string, Spread> measure_resuming(const Workload& workload, const Record& record,
                                               const std::vector<History>& histories) {
  constexpr double kSoonMs = 1000;
  std::map<std::string, std::vector<double>> waits_ms;
  for (const Spell& spell : record.spells) {
    for (SessionIndex index = 0; spell.member != 0 && index < histories.size(); ++index) {
      const network::Session& session = workload.network.sessions()[index];
      if (!touches(workload.network, spell, session.from, session.to)) continue;
      const std::vector<const Submission*>& accepted = histories[index].accepted;
      std::optional<double> longest_ms;
      for (auto sent = std::ranges::upper_bound(accepted, spell.from_ms, {}, &Submission::receipt_ms);
           sent != accepted.end(); ++sent) {
        const double from_ms = std::max(spell.from_ms, workload.batches[(*sent)->batch].due_ms);
        if (from_ms > spell.from_ms + kSoonMs) break;
        longest_ms =
            std::max(longest_ms.value_or(0), std::min((*sent)->receipt_ms, record.hosts.front().closed_ms) - from_ms);
      }
      if (longest_ms) waits_ms[spell.name].push_back(*longest_ms);
    }
  }
  std::map<std::string, Spread> resuming;
  for (auto& [name, waits] : waits_ms) resuming[name] = Spread::of(std::move(waits));
  return resuming;
}

}  // namespace

Spread Spread::of(std::vector<double> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto at = [&](double share) { return values[std::ceil(share * static_cast<double>(values.size())) - 1]; };
  return {values.size(), at(0.5), at(0.99), values.back()};
}

Timings measure_timings(const Workload& workload, const Record& record) {
  const std::vector<History> histories = histories_of(workload, record);
  Timings timings{.resuming = measure_resuming(workload, record, histories)};
  measure_responses(workload, record, histories, timings);
  Truth truth(workload.network, record);
  measure_waits(workload, record, histories, truth, timings);
  measure_stripes(workload.network, record, truth.spells(), timings);
  std::vector<double> replans_ms;
  for (const Replan& replan : record.seen.replans) {
    if (replan.at_ms >= 0) replans_ms.push_back(replan.took_ms);
  }
  timings.replans = Spread::of(std::move(replans_ms));
  return timings;
}

}  // namespace relaymesh::lab
