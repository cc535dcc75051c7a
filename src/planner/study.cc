#include "planner/study.h"

#include "planner/parallel.h"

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

/// Returns whether the name means anything.
bool close(const Network& network, std::string_view name, Conditions& conditions) {
  if (const auto node = network.find_node(name)) {
    conditions.closed_relays.insert(*node);
    return true;
  }
  bool found = false;
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (!network.is_relay(node) || name != "carrier:" + network.node(node).carrier) continue;
    conditions.closed_relays.insert(node);
    found = true;
  }
  for (size_t at = 0; at < network.links().size() && !found; ++at) {
    found = name == name_of(network, static_cast<LinkId>(at));
    if (found) conditions.closed_links.insert(static_cast<LinkId>(at));
  }
  return found;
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
  for (const Session& session : sessions) {
    const bool selected = session.from == from.value_or(session.from) && session.to == to.value_or(session.to);
    if (selected) selection.reported.push_back(selection.planned.size());
    if (selected || !question.alone) selection.planned.push_back(session);
  }
  return selection;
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
    totals.mbps += finding.verdict.advice->reserved_mbps;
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

}  // namespace

Result<Study> study(const Network& network, const Question& question) {
  RM_ASSIGN(const Selection selection, select(network, question));
  const AllocationOptions as_it_is{.alone = question.alone, .recoding = question.recoding, .threads = question.threads};
  AllocationOptions options = as_it_is;
  for (const std::string& name : question.without) {
    if (!close(network, name, options.conditions)) {
      return fail("--without {}: the network has no such thing; give a node's id, a link as FROM>TO, or carrier:NAME",
                  name);
    }
  }
  std::vector<Session> sessions = selection.planned;
  for (const size_t at : selection.reported) {
    sessions[at].z = question.z.value_or(sessions[at].z);
    sessions[at].unit = question.unit.value_or(sessions[at].unit);
  }

  Allocation allocation = allocate(Network(network.nodes(), network.links(), sessions), options);
  Study study{.sessions_planned = sessions.size(),
              .stripes_per_gb = allocation.stripes_per_gb,
              .stripes_bound_per_gb = allocation.stripes_bound_per_gb};
  for (const size_t at : selection.reported)
    study.findings.push_back({sessions[at], std::move(allocation.verdicts[at])});
  const PricedGraph graph(network, options.conditions);
  parallel_for(study.findings.size(), question.threads, [&](size_t at) {
    add_comparisons(graph, study.findings.size() <= Study::kFewSessions, study.findings[at]);
  });
  study.totals = totals_of(network, study.findings);

  if (question.z || question.unit || !question.without.empty()) {
    const Allocation before = allocate(Network(network.nodes(), network.links(), selection.planned), as_it_is);
    for (size_t at = 0; at < study.findings.size(); ++at) {
      study.findings[at].before_per_gb = planned_per_gb(network, before.verdicts[selection.reported[at]]);
    }
    study.change = change_of(network, study.findings);
  }
  return study;
}

}  // namespace relaymesh::planner
