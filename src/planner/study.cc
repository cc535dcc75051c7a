#include "planner/study.h"

#include "planner/billing.h"
#include "planner/by_name.h"
#include "planner/lower_bound.h"
#include "planner/parallel.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;

Result<std::optional<NodeId>> bank_named(const Network& network, const std::string& name) {
  if (name.empty()) return std::nullopt;
  const auto bank = network.find_node(name);
  if (!bank || network.is_relay(*bank))
    return fail("'{}' is not a site in nodes.csv; --from and --to name banks", name);
  return bank;
}

/// The sessions to plan, and the places among them of those to report.
struct Selection {
  std::vector<Session> planned;
  std::vector<size_t> reported;
};

Result<Selection> select(const Network& network, const Question& question) {
  RM_ASSIGN(const auto from, bank_named(network, question.from));
  RM_ASSIGN(const auto to, bank_named(network, question.to));
  if (from && from == to) return fail("--from and --to are both '{}'; name two banks", question.from);
  std::vector<Session> sessions = network.sessions();
  if (from && to && network.find_session(*from, *to) == nullptr) sessions.push_back({.from = *from, .to = *to, .z = 1});

  Selection selection;
  for (Session& session : sessions) {
    const auto measured = question.measured_gb_per_month.find({session.from, session.to});
    if (measured != question.measured_gb_per_month.end()) session.gb_per_month = measured->second;
    const bool selected = session.from == from.value_or(session.from) && session.to == to.value_or(session.to);
    if (selected) selection.reported.push_back(selection.planned.size());
    if (selected || !question.alone) selection.planned.push_back(session);
  }
  return selection;
}

VolumeSource volume_source(const Question& question, const Session& session) {
  if (question.measured_gb_per_month.contains({session.from, session.to})) return VolumeSource::kLedger;
  return session.gb_per_month ? VolumeSource::kDeclared : VolumeSource::kAssumed;
}

std::optional<double> planned_per_gb(const Network& network, const Verdict& verdict) {
  if (!verdict.advice) return std::nullopt;
  return cost_per_gb(network, verdict.advice->plans.front());
}

std::optional<double> stripes_per_gb(const PricedGraph& graph, Session session, network::FailureUnit unit) {
  session.unit = unit;
  const auto plan = plan_stripes(graph, session);
  return plan ? std::optional(cost_per_gb(graph.network(), *plan)) : std::nullopt;
}

void add_comparisons(const PricedGraph& graph, bool both_units, Finding& finding) {
  finding.baselines = baselines(graph, finding.session);
  if (finding.verdict.advice) finding.instant = instant_price(graph, finding.session);
  if (finding.verdict.advice && !is_in_time(graph.network(), finding.session, finding.verdict.advice->plans[0].stripes))
    finding.quickest_ms = quickest_ms(graph, finding.session);
  if (!both_units && finding.session.unit == network::FailureUnit::kRelay) return;
  finding.by_relay_per_gb = stripes_per_gb(graph, finding.session, network::FailureUnit::kRelay);
  finding.by_carrier_per_gb = stripes_per_gb(graph, finding.session, network::FailureUnit::kCarrier);
}

/// The mean by reserved rate, over the findings that have a value. If none reserves any rate, they count alike.
template <typename Value>
double mean_of(const std::vector<Finding>& findings, Value value_of) {
  constexpr double kLeastWeight = 1e-12;
  double sum = 0;
  double weights = 0;
  for (const Finding& finding : findings) {
    if (!finding.verdict.advice) continue;
    if (const std::optional<double> value = value_of(finding)) {
      const double weight = std::max(finding.verdict.advice->reserved_mbps, kLeastWeight);
      sum += weight * *value;
      weights += weight;
    }
  }
  return weights > 0 ? sum / weights : 0;
}

Totals totals_of(const Network& network, const std::vector<Finding>& findings) {
  Totals totals;
  for (const Finding& finding : findings) {
    if (!finding.verdict.advice) continue;
    ++totals.feasible;
    totals.recoded += finding.verdict.advice->plans.front().kind == PlanKind::kRecoded ? 1 : 0;
    totals.slowed += finding.verdict.slowed_by ? 1 : 0;
    const Advice& advice = *finding.verdict.advice;
    totals.mbps += advice.reserved_mbps;
    totals.dollars_per_hour += dollars_per_hour(network, finding.session, advice);
    if (finding.instant) totals.leases_dollars_per_month += finding.instant->lease_dollars_per_month();
  }
  totals.planned_per_gb = mean_of(findings, [&](const Finding& at) { return planned_per_gb(network, at.verdict); });
  totals.optimum_per_gb = mean_of(findings, [](const Finding& at) { return at.verdict.advice->optimum_per_gb; });
  for (const auto scheme :
       {&Baselines::one_path_per_gb, &Baselines::z_plus_1_copies_per_gb, &Baselines::three_copies_per_gb}) {
    totals.baselines.*scheme = mean_of(findings, [&](const Finding& at) { return at.baselines.*scheme; });
  }
  return totals;
}

Change change_of(const Network& network, const std::vector<Finding>& findings) {
  const auto after = [&](const Finding& at) {
    return at.before_per_gb ? planned_per_gb(network, at.verdict) : std::nullopt;
  };
  return {mean_of(findings, [](const Finding& at) { return at.before_per_gb; }), mean_of(findings, after)};
}

/// Keeps the sessions that are reported, by their places among the findings.
void keep_reported(const std::vector<size_t>& reported, std::vector<size_t>& sessions) {
  std::erase_if(sessions, [&](size_t at) { return !std::ranges::binary_search(reported, at); });
  for (size_t& at : sessions) at = std::ranges::lower_bound(reported, at) - reported.begin();
}

void answer_for_all(const Network& planned, const AllocationOptions& options, const Allocation& allocation,
                    const Question& question, Study& study) {
  study.sessions_planned = planned.sessions().size();
  study.stripes_per_gb = allocation.stripes_per_gb;
  study.stripes_bound_per_gb = allocation.stripes_bound_per_gb;
  study.stripes_bound_per_month = allocation.stripes_bound_per_month;
  study.optimum_per_gb = optimum_per_gb(allocation);
  study.lower_bound_per_gb = lower_bound_per_gb(planned, options, allocation, question.prove);
  study.proving_may_help =
      !study.optimum_is_proven() && options.recoding && !question.prove && !is_quick_to_prove(planned);
  for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
    const Session& session = planned.sessions()[at];
    const auto& advice = allocation.verdicts[at].advice;
    if (!advice) continue;
    study.usage.add(running_plan(planned, session, *advice), advice->reserved_mbps, gb_per_month(session));
    study.gb_per_month += gb_per_month(session);
    ++study.sessions_by_volume_source.at(static_cast<size_t>(volume_source(question, session)));
  }
  if (question.each) study.losses = each_loss(planned, options, allocation, *question.each);
  if (question.suggest > 0)
    study.suggestions = suggest(planned, options, allocation, question.candidates, question.suggest);
}

}  // namespace

Result<Study> study(const Network& network, const Question& question) {
  RM_ASSIGN(const Selection selection, select(network, question));
  const AllocationOptions as_it_is{.alone = question.alone,
                                   .recoding = question.recoding,
                                   .threads = question.threads,
                                   .conditions = question.as_it_is};
  AllocationOptions options = as_it_is;
  for (const std::string& name : question.without) {
    if (!close_named(network, name, options.conditions)) {
      return fail(
          "--without {}: the network has no such thing; give a node's id, a link as FROM>TO, carrier:NAME, "
          "region:NAME or tag:NAME",
          name);
    }
  }
  std::vector<Session> sessions = selection.planned;
  for (const size_t at : selection.reported) {
    sessions[at].z = question.z.value_or(sessions[at].z);
    sessions[at].unit = question.unit.value_or(sessions[at].unit);
  }

  Study study{Usage(network)};
  if (question.scale) {
    study.first_slowing = first_slowing_by_name({network.nodes(), network.links(), sessions}, options);
    for (Session& session : sessions) {
      session.mbps *= *question.scale;
      if (session.gb_per_month) *session.gb_per_month *= *question.scale;
    }
  }
  const Network planned(network.nodes(), network.links(), sessions, network.contracts());
  Allocation allocation = allocate_by_name(planned, options);
  answer_for_all(planned, options, allocation, question, study);
  for (Loss& loss : study.losses) {
    for (std::vector<size_t>* listed : {&loss.stalled, &loss.infeasible, &loss.slowed})
      keep_reported(selection.reported, *listed);
  }
  for (const size_t at : selection.reported) {
    std::vector<NodeId> draining = draining_in_use(options.conditions, allocation.verdicts[at]);
    study.findings.push_back({sessions[at], std::move(allocation.verdicts[at]), {}, std::move(draining)});
    study.findings.back().volume_from = volume_source(question, sessions[at]);
  }
  const PricedGraph graph(network, options.conditions);
  parallel_for(study.findings.size(), question.threads, [&](size_t at) {
    add_comparisons(graph, study.findings.size() <= Study::kFewSessions, study.findings[at]);
  });
  study.totals = totals_of(network, study.findings);

  if (question.z || question.unit || !question.without.empty()) {
    const Allocation before =
        allocate_by_name(Network(network.nodes(), network.links(), selection.planned, network.contracts()), as_it_is);
    for (size_t at = 0; at < study.findings.size(); ++at) {
      Finding& finding = study.findings[at];
      const Verdict& was = before.verdicts[selection.reported[at]];
      finding.before_per_gb = planned_per_gb(network, was);
      finding.stalls = was.advice && stalls(network, finding.session, *was.advice, options.conditions);
    }
    study.change = change_of(network, study.findings);
  }
  return study;
}

}  // namespace relaymesh::planner
