#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "cli/plan_output.h"
#include "planner/plan_json.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;

void add_baselines(const planner::Baselines& baselines, json::object& out) {
  out["one_path_per_gb"] = baselines.one_path_per_gb;
  out["z_plus_1_copies_per_gb"] = baselines.z_plus_1_copies_per_gb;
  out["three_copies_per_gb"] = baselines.three_copies_per_gb;
}

void add_advice(const network::Network& network, const planner::Finding& finding, json::object& out) {
  const planner::Advice& advice = *finding.verdict.advice;
  const planner::Plan& plan = advice.plans.front();
  out["status"] = "feasible";
  out["mbps"] = advice.reserved_mbps;
  if (const auto& place = finding.verdict.slowed_by) out["slowed_by"] = planner::name_of(network, *place);
  out["optimum_per_gb"] = advice.optimum_per_gb;
  out["optimum_link_bytes"] = advice.optimum_link_bytes;
  out["planned_per_gb"] = cost_per_gb(network, plan);
  add_baselines(finding.baselines, out);
  out["thinnest_cut"] = json::value_from(network.names(thinnest_cut(network, finding.session, plan).relays));
  for (auto& field : plan_json(network, plan)) out[field.key()] = std::move(field.value());
}

json::object session_json(const network::Network& network, const planner::Finding& finding) {
  const network::Session& session = finding.session;
  json::object out{{"from", network.node(session.from).name},
                   {"to", network.node(session.to).name},
                   {"z", session.z},
                   {"unit", session.unit == network::FailureUnit::kCarrier ? "carrier" : "relay"},
                   {"declared_mbps", session.mbps}};
  if (finding.verdict.advice) {
    add_advice(network, finding, out);
  } else {
    const planner::Refusal& refusal = finding.verdict.advice.error();
    out["status"] = "infeasible";
    out["reason"] = refusal.reason == planner::RefusalReason::kCut ? "cut" : "capacity";
    out["cut"] = json::value_from(network.names(refusal.cut));
  }
  if (finding.by_relay_per_gb) out["stripes_by_relay_per_gb"] = *finding.by_relay_per_gb;
  if (finding.by_carrier_per_gb) out["stripes_by_carrier_per_gb"] = *finding.by_carrier_per_gb;
  if (finding.before_per_gb) out["before_per_gb"] = *finding.before_per_gb;
  return out;
}

}  // namespace

void print_study_json(const network::Network& network, const planner::Study& study) {
  json::array sessions;
  for (const planner::Finding& finding : study.findings) sessions.push_back(session_json(network, finding));
  json::object totals{{"feasible", study.totals.feasible},
                      {"infeasible", study.findings.size() - study.totals.feasible},
                      {"slowed", study.totals.slowed},
                      {"mbps", study.totals.mbps},
                      {"planned_per_gb", study.totals.planned_per_gb},
                      {"optimum_per_gb", study.totals.optimum_per_gb},
                      {"stripes_per_gb", study.stripes_per_gb},
                      {"stripes_bound_per_gb", study.stripes_bound_per_gb}};
  add_baselines(study.totals.baselines, totals);
  json::object out;
  out["sessions"] = std::move(sessions);
  out["totals"] = std::move(totals);
  if (const auto& change = study.change) {
    out["what_if"] = {{"before_per_gb", change->before_per_gb}, {"after_per_gb", change->after_per_gb}};
  }
  fmt::print("{}\n", json::serialize(out));
}

}  // namespace relaymesh::cli
