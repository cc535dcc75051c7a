#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "cli/plan_output.h"
#include "planner/billing.h"
#include "planner/plan_json.h"
#include "planner/thinnest_cut.h"
#include "protocol/plans/layout.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;

void add_baselines(const planner::Baselines& baselines, json::object& out) {
  out["one_path_per_gb"] = baselines.one_path_per_gb;
  out["z_plus_1_copies_per_gb"] = baselines.z_plus_1_copies_per_gb;
  out["three_copies_per_gb"] = baselines.three_copies_per_gb;
}

json::object times_json(const network::Network& network, const network::Session& session, const planner::Plan& plan) {
  const protocol::TimeToDecode time = protocol::time_to_decode(network, session, plan);
  return {{"kind", name_of(plan.kind)}, {"usual_ms", to_ms(time.usual)}, {"worst_ms", to_ms(time.worst)}};
}

json::object instant_json(const network::Network& network, const network::Session& session,
                          const planner::InstantPrice& price) {
  json::object out = plan_json(network, price.stripes);
  out.insert({{"survives_one_more", price.survives_one_more},
              {"per_gb", price.each_byte.dollars * 1e9},
              {"per_million_batches", price.each_batch.dollars * 1e6},
              {"lease_dollars_per_month", price.lease_dollars_per_month()},
              {"time_to_decode", times_json(network, session, price.stripes)}});
  return out;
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
  out["running_per_gb"] = running_per_gb(network, finding.session, advice);
  if (finding.session.surplus == network::Surplus::kStandby) {
    out["standby_route"] = json::value_from(network.names(standby_route(network, advice.plans.back())));
  }
  if (!finding.draining_in_use.empty())
    out["needs_draining"] = json::value_from(network.names(finding.draining_in_use));
  const planner::CostParts parts = cost_parts(network, plan);
  out["parts_per_gb"] = {
      {"uplinks", parts.uplinks}, {"between_relays", parts.between_relays}, {"downlinks", parts.downlinks}};
  add_baselines(finding.baselines, out);
  out["thinnest_cut"] = json::value_from(network.names(thinnest_cut(network, finding.session, plan).relays));
  json::array& times = out["times_to_decode"].emplace_array();
  for (const planner::Plan& each : advice.plans) times.push_back(times_json(network, finding.session, each));
  if (finding.quickest_ms) out["over_max_ms"] = {{"quickest_ms", *finding.quickest_ms}};
  if (finding.instant) out["instant"] = instant_json(network, finding.session, *finding.instant);
  for (auto& field : plan_json(network, plan)) out[field.key()] = std::move(field.value());
}

json::object session_json(const network::Network& network, const planner::Finding& finding) {
  const network::Session& session = finding.session;
  json::object out{{"from", network.node(session.from).name},
                   {"to", network.node(session.to).name},
                   {"z", session.z},
                   {"unit", name_of(session.unit)},
                   {"surplus", name_of(session.surplus)},
                   {"declared_mbps", session.mbps},
                   {"gb_per_month", planner::gb_per_month(session)},
                   {"volume_from", planner::kVolumeSourceNames.at(static_cast<size_t>(finding.volume_from))}};
  if (finding.verdict.advice) {
    add_advice(network, finding, out);
  } else {
    const planner::Refusal& refusal = finding.verdict.advice.error();
    out["status"] = "infeasible";
    out["reason"] = name_of(refusal.reason);
    if (refusal.reason != planner::RefusalReason::kNotFound) out["most_mbps"] = refusal.most_mbps;
    out["cut"] = json::value_from(network.names(refusal.cut));
  }
  if (finding.by_relay_per_gb) out["stripes_by_relay_per_gb"] = *finding.by_relay_per_gb;
  if (finding.by_carrier_per_gb) out["stripes_by_carrier_per_gb"] = *finding.by_carrier_per_gb;
  if (finding.before_per_gb) out["before_per_gb"] = *finding.before_per_gb;
  if (finding.stalls) out["stalls"] = true;
  return out;
}

json::object ends_json(const network::Network& network, const auto& item) {
  return {{"from", network.node(item.from).name}, {"to", network.node(item.to).name}};
}

void add_usage(const network::Network& network, const planner::Usage& usage, json::object& out) {
  json::array links;
  for (const LinkId id : usage.links_by(&planner::Usage::share)) {
    json::object link = ends_json(network, network.link(id));
    link.insert(
        {{"share", usage.share(id)}, {"mbps", usage.mbps(id)}, {"dollars_per_month", usage.dollars_per_month(id)}});
    links.push_back(std::move(link));
  }
  out["fullest_links"] = std::move(links);
  json::array carriers;
  for (const auto& [name, carrier] : usage.carriers()) {
    carriers.push_back({{"carrier", name},
                        {"traffic_dollars_per_month", carrier.dollars_per_month},
                        {"commit_dollars_per_month", carrier.commit},
                        {"dollars_per_month", carrier.paid()}});
  }
  out["carriers"] = std::move(carriers);
}

json::array losses_json(const network::Network& network, const planner::Study& study) {
  const auto listed = [&](const std::vector<size_t>& places) {
    json::array sessions;
    for (const size_t at : places) sessions.push_back(ends_json(network, study.findings[at].session));
    return sessions;
  };
  json::array losses;
  for (const planner::Loss& loss : study.losses) {
    losses.push_back({{"without", loss.name},
                      {"stalled", listed(loss.stalled)},
                      {"infeasible", listed(loss.infeasible)},
                      {"slowed", listed(loss.slowed)},
                      {"stripes_per_gb", loss.stripes_per_gb}});
  }
  return losses;
}

json::array suggestions_json(const network::Network& network, const planner::Suggestions& suggestions) {
  json::array list;
  for (const planner::Suggestion& suggestion : suggestions.best_first) {
    json::object item = ends_json(network, suggestion.candidate->links.front());
    item.insert({{"saves_per_gb", suggestion.saves_per_gb},
                 {"saves_per_month", suggestion.saves_per_month},
                 {"makes_feasible", suggestion.makes_feasible}});
    list.push_back(std::move(item));
  }
  return list;
}

json::array measured_json(std::span<const admin::MeasuredRate> rates) {
  json::array list;
  for (const admin::MeasuredRate& rate : rates) {
    json::object item{{"from", rate.from},
                      {"to", rate.to},
                      {"mean_mbps", rate.mean_mbps},
                      {"gb_per_month", rate.gb_per_month()},
                      {"busiest_day_gb", rate.busiest_day_gb}};
    for (const auto& [name, figure] : {std::pair{"declared_mbps", rate.declared_mbps},
                                       {"hours_at_declared", rate.hours_at_declared()},
                                       {"dollars_per_month", rate.dollars_per_month}}) {
      if (figure) item[name] = *figure;
    }
    list.push_back(std::move(item));
  }
  return list;
}

}  // namespace

void print_study_json(const network::Network& network, const planner::Study& study, const MeasuredRates& measured) {
  json::array sessions;
  for (const planner::Finding& finding : study.findings) sessions.push_back(session_json(network, finding));
  json::object totals{{"feasible", study.totals.feasible},
                      {"infeasible", study.findings.size() - study.totals.feasible},
                      {"slowed", study.totals.slowed},
                      {"mbps", study.totals.mbps},
                      {"planned_per_gb", study.totals.planned_per_gb},
                      {"optimum_per_gb", study.totals.optimum_per_gb},
                      {"dollars_per_hour", study.totals.dollars_per_hour},
                      {"gb_per_month", study.gb_per_month},
                      {"dollars_per_month", study.usage.paid_per_month()},
                      {"lower_bound_per_gb", study.lower_bound_per_gb},
                      {"optimum_proven", study.optimum_is_proven()},
                      {"stripes_per_gb", study.stripes_per_gb},
                      {"stripes_bound_per_gb", study.stripes_bound_per_gb}};
  json::object sources;
  for (size_t source = 0; source < planner::kVolumeSourceNames.size(); ++source)
    sources[planner::kVolumeSourceNames.at(source)] = study.sessions_by_volume_source.at(source);
  totals["volumes_from"] = std::move(sources);
  add_baselines(study.totals.baselines, totals);
  if (!network.contracts().empty()) totals["stripes_bound_per_month"] = study.stripes_bound_per_month;
  if (study.suggestions) totals["optimum_with_suggestions_per_gb"] = study.suggestions->optimum_per_gb;
  json::object out;
  out["sessions"] = std::move(sessions);
  out["totals"] = std::move(totals);
  add_usage(network, study.usage, out);
  if (const auto& first = study.first_slowing) {
    out["first_slowing"] = {{"scale", first->scale},
                            {"at", first->place ? planner::name_of(network, *first->place) : ""}};
  }
  if (!study.losses.empty()) out["losses"] = losses_json(network, study);
  if (study.suggestions) out["suggestions"] = suggestions_json(network, *study.suggestions);
  if (measured) out["ledger"] = measured_json(*measured);
  if (const auto& change = study.change) {
    out["what_if"] = {{"before_per_gb", change->before_per_gb}, {"after_per_gb", change->after_per_gb}};
  }
  fmt::print("{}\n", json::serialize(out));
}

}  // namespace relaymesh::cli
