#include <fmt/format.h>

#include <algorithm>

#include "cli/plan_output.h"
#include "cli/text_table.h"
#include "planner/billing.h"
#include "planner/thinnest_cut.h"
#include "protocol/plans/layout.h"

namespace relaymesh::cli {
namespace {

using network::Network;
using planner::Finding;
using planner::Plan;

std::string price(double per_gb) { return fmt::format("${:.5f}/GB", per_gb); }

std::string ratio(double part, double whole) { return whole > 0 ? fmt::format("{:.2f}", part / whole) : "-"; }

std::string change(double before_per_gb, double after_per_gb) {
  return before_per_gb > 0 ? fmt::format("{:+.2f}%", 100 * (after_per_gb / before_per_gb - 1)) : "-";
}

std::string listed(const Network& network, const std::vector<NodeId>& nodes) {
  constexpr size_t kMostNames = 8;
  const auto names = network.names(std::span(nodes).first(std::min(nodes.size(), kMostNames)));
  const std::string more = nodes.size() > kMostNames ? fmt::format(" and {} more", nodes.size() - kMostNames) : "";
  return fmt::format("{}{}", fmt::join(names, ", "), more);
}

std::string pair_of(const Network& network, const network::Session& session) {
  return network.node(session.from).name + " > " + network.node(session.to).name;
}

bool counts_carriers(const network::Session& session) { return session.unit == network::FailureUnit::kCarrier; }

std::string cause_of(const Network& network, const network::Session& session, const planner::Refusal& refusal) {
  const std::string cut = listed(network, refusal.cut);
  switch (refusal.reason) {
    case planner::RefusalReason::kCapacity:
      return fmt::format(
          "with z = {}, no plan carries over {:.6g} of its {:g} Mbit/s, even alone. The limit is at {}. "
          "Add capacity, or lower the rate",
          session.z, refusal.most_mbps, session.mbps, cut.empty() ? network.node(session.from).name : cut);
    case planner::RefusalReason::kNotFound:
      return "the search gave up. A plan may exist, but it found none within its budget and a plan's limits. Lower z, "
             "or add shorter routes through other carriers";
    case planner::RefusalReason::kPolicy:
      return fmt::format(
          "its policy leaves too few relays for {:g} Mbit/s with z = {}{}. Widen `only` or `avoid`, or add a "
          "route that they allow",
          session.mbps, session.z, cut.empty() ? "" : ". The limit is at " + cut);
    case planner::RefusalReason::kCut:
      break;
  }
  if (cut.empty()) return "no route through relays joins the banks. Add links";
  return fmt::format("losing {} separates the banks, and z is {}. Add a route through another {}, or lower z", cut,
                     session.z, name_of(session.unit));
}

/// Empty if the session has all that it asked for.
std::string trouble(const Network& network, const Finding& finding) {
  const auto& advice = finding.verdict.advice;
  if (!advice) {
    return (finding.before_per_gb ? "would become infeasible: " : "infeasible: ") +
           cause_of(network, finding.session, advice.error());
  }
  std::vector<std::string> notes;
  if (finding.stalls) notes.emplace_back("would stall until it re-plans");
  if (const auto& place = finding.verdict.slowed_by) {
    notes.push_back(fmt::format("slowed to {:g} of {:g} Mbit/s, because {} is full", advice->reserved_mbps,
                                finding.session.mbps, planner::name_of(network, *place)));
  }
  if (const double most = finding.session.max_ms.value_or(0); finding.quickest_ms > most) {
    notes.push_back(
        fmt::format("over its max_ms of {:g}: it needs {} disjoint routes, and the quickest found take up to "
                    "{:g} ms. Raise max_ms, lower z, or add shorter links",
                    most, finding.session.z + 1, *finding.quickest_ms));
  } else if (finding.quickest_ms) {
    notes.push_back(
        fmt::format("over its max_ms of {:g}: routes of {:g} ms exist, but none that quick were found with "
                    "room for its rate. Add capacity, or lower the rate",
                    most, *finding.quickest_ms));
  }
  if (!finding.draining_in_use.empty())
    notes.push_back("still needs the draining " + listed(network, finding.draining_in_use));
  return fmt::format("{}", fmt::join(notes, ", and "));
}

void print_routes(const Network& network, const Plan& plan, std::string_view title = "Routes") {
  fmt::print("  {:13} {}, in symbols for every {} of payload\n", title, name_of(plan.kind), plan.source_symbols);
  for (const planner::Stripe& stripe : plan.stripes) {
    fmt::print("    {:3}  {}\n", stripe.symbols, fmt::join(network.names(stripe.route), " > "));
  }
  if (plan.kind == planner::PlanKind::kStripes) return;
  for (const planner::PlanNode& node : nodes_of(plan)) {
    std::vector<std::string> sent;
    for (const planner::PlanLink& link : plan.links) {
      if (link.from == node.id) sent.push_back(fmt::format("{} to {}", link.symbols, network.node(link.to).name));
    }
    if (sent.empty()) continue;
    fmt::print("    {} {} {}\n", network.node(node.id).name, node.recodes ? "recodes" : "sends", fmt::join(sent, ", "));
  }
}

void print_time(const Network& network, const network::Session& session, const Plan& plan, std::string_view which) {
  const protocol::TimeToDecode time = protocol::time_to_decode(network, session, plan);
  fmt::print("  Decodes       within {:.1f} ms, and {:.1f} ms after any {} {}{}\n", to_ms(time.usual),
             to_ms(time.worst), session.z, session.z == 1 ? "failure" : "failures", which);
}

void print_instant(const Network& network, const network::Session& session, const planner::InstantPrice& instant) {
  print_routes(network, instant.stripes, "Instant");
  fmt::print("                {}\n", instant.survives_one_more ? "They survive one relay more than z"
                                                               : "The map has no routes that survive one relay more");
  print_time(network, session, instant.stripes, ", on the instant stripes");
  fmt::print("  Instant cost  {} and ${:.4f} a million for small batches, and ${:.4f} a month for the lease\n",
             price(instant.each_byte.dollars * 1e9), instant.each_batch.dollars * 1e6,
             instant.lease_dollars_per_month());
}

void print_costs(double planned_per_gb, double optimum_per_gb, const planner::Baselines& baselines) {
  fmt::print("  Cost          {}, {} of three copies (optimum in fractions of a symbol: {})\n", price(planned_per_gb),
             ratio(planned_per_gb, baselines.three_copies_per_gb), price(optimum_per_gb));
  fmt::print("  Compare       three copies {}, z+1 copies {}, one path {}\n", price(baselines.three_copies_per_gb),
             price(baselines.z_plus_1_copies_per_gb), price(baselines.one_path_per_gb));
}

void print_in_full(const Network& network, const Finding& finding) {
  const network::Session& session = finding.session;
  fmt::print("{}: {:g} Mbit/s, z = {}{}{}\n", pair_of(network, session), session.mbps, session.z,
             counts_carriers(session) ? " in carriers" : "",
             session.surplus == network::Surplus::kStandby ? ", standby" : "");
  if (const std::string text = trouble(network, finding); !text.empty()) fmt::print("  Status        {}.\n", text);
  if (finding.verdict.advice) {
    const Plan& plan = finding.verdict.advice->plans.front();
    print_routes(network, plan);
    const planner::ThinnestCut cut = thinnest_cut(network, session, plan);
    if (!cut.relays.empty()) {
      fmt::print("  Thinnest cut  without {}, {} symbols arrive for every {}\n", listed(network, cut.relays),
                 cut.symbols_left, plan.source_symbols);
    }
    const std::vector<Plan>& plans = finding.verdict.advice->plans;
    print_time(network, session, plan, "");
    for (const Plan& lesser : std::span(plans).subspan(1)) {
      print_time(network, session, lesser,
                 fmt::format(", for small generations: {}, {} links", name_of(lesser.kind), lesser.links.size()));
    }
    const double cost = cost_per_gb(network, plan);
    print_costs(cost, finding.verdict.advice->optimum_per_gb, finding.baselines);
    const planner::CostParts parts = cost_parts(network, plan);
    fmt::print("  Of which      uplinks {}, between relays {}, downlinks {}\n", price(parts.uplinks),
               price(parts.between_relays), price(parts.downlinks));
    if (session.surplus == network::Surplus::kStandby) {
      const planner::Advice& advice = *finding.verdict.advice;
      fmt::print("  On standby    {} along {}, until something fails\n",
                 price(running_per_gb(network, session, advice)),
                 fmt::join(network.names(standby_route(network, advice.plans.back())), " > "));
    }
    if (const auto& before = finding.before_per_gb) {
      fmt::print("  Change        {} from {}\n", change(*before, cost), price(*before));
    }
    if (finding.instant) print_instant(network, session, *finding.instant);
  }
  if (finding.by_relay_per_gb) {
    fmt::print("  Stripes alone {} with z in relays, {} with z in carriers\n", price(*finding.by_relay_per_gb),
               finding.by_carrier_per_gb ? price(*finding.by_carrier_per_gb) : "infeasible");
  }
  fmt::print("\n");
}

TextRow row_of(const Network& network, const Finding& finding) {
  const Plan& plan = finding.verdict.advice->plans.front();
  const double cost = cost_per_gb(network, plan);
  std::string notes = listed(network, thinnest_cut(network, finding.session, plan).relays);
  if (finding.by_relay_per_gb) notes += fmt::format(" (carriers; by relay {})", price(*finding.by_relay_per_gb));
  if (finding.session.surplus == network::Surplus::kStandby) {
    notes += fmt::format(" (on standby {})", price(running_per_gb(network, finding.session, *finding.verdict.advice)));
  }
  if (finding.instant) notes += fmt::format(" (instant {})", price(finding.instant->each_byte.dollars * 1e9));
  return {pair_of(network, finding.session),
          std::to_string(finding.session.z),
          fmt::format("{:.3f}", finding.verdict.advice->reserved_mbps),
          fmt::format("{}, {} links", name_of(plan.kind), plan.links.size()),
          fmt::format("{:.5f}{}", cost, finding.before_per_gb ? " " + change(*finding.before_per_gb, cost) : ""),
          ratio(cost, finding.baselines.three_copies_per_gb),
          fmt::format("{:.0f}", to_ms(protocol::time_to_decode(network, finding.session, plan).worst)),
          notes};
}

void print_in_brief(const Network& network, const std::vector<Finding>& findings) {
  std::vector<TextRow> rows{{"SESSION", "Z", "MBIT/S", "PLAN", "$/GB", "OF 3 COPIES", "WORST MS", "THINNEST CUT"}};
  std::string troubles;
  for (const Finding& finding : findings) {
    if (finding.verdict.advice) rows.push_back(row_of(network, finding));
    if (const std::string text = trouble(network, finding); !text.empty()) {
      troubles += fmt::format("{} {}.\n", pair_of(network, finding.session), text);
    }
  }
  if (rows.size() > 1) print_table(rows);
  fmt::print("\n{}Add --from and --to for a session's routes.\n\n", troubles);
}

void print_totals(const Network& network, const planner::Study& study) {
  const planner::Totals& totals = study.totals;
  fmt::print("In all: {} feasible ({} recoded, {} slowed), {} infeasible, {:.1f} Mbit/s reserved\n", totals.feasible,
             totals.recoded, totals.slowed, study.findings.size() - totals.feasible, totals.mbps);
  if (totals.feasible > 0) print_costs(totals.planned_per_gb, totals.optimum_per_gb, totals.baselines);
  if (study.stripes_per_gb > 0) {
    fmt::print("  Running       ${:.4f} an hour at the reserved rates, while nothing fails\n", totals.dollars_per_hour);
    if (totals.leases_dollars_per_month > 0)
      fmt::print("  Instant       ${:.4f} a month more to keep the leases\n", totals.leases_dollars_per_month);
    fmt::print("  Lower bound   {} for the {} planned, and their optimum is {} from it: {}\n",
               price(study.lower_bound_per_gb), study.sessions_planned,
               change(study.lower_bound_per_gb, study.optimum_per_gb),
               study.optimum_is_proven() ? "proven within 1%" : "it may not be within 1% of the least possible");
    if (study.proving_may_help) fmt::print("                Add --prove for a closer bound.\n");
    if (!network.contracts().empty())
      fmt::print("                These bounds leave out the commits, which the plans spend first.\n");
    fmt::print("  Stripes only  {} for the {} planned, {} from the lower bound of {}\n", price(study.stripes_per_gb),
               study.sessions_planned, change(study.stripes_bound_per_gb, study.stripes_per_gb),
               price(study.stripes_bound_per_gb));
    fmt::print(
        "                It bounds all stripes at these rates, in any fractions, with z in relays. Recoding can beat "
        "it.\n");
  }
  if (const auto& what_if = study.change) {
    const auto lost =
        std::ranges::count_if(study.findings, [](const Finding& at) { return at.before_per_gb && !at.verdict.advice; });
    fmt::print("  What if       {} would become infeasible", lost);
    if (what_if->before_per_gb > 0) {
      fmt::print(", and the rest would go from {} to {} ({})", price(what_if->before_per_gb),
                 price(what_if->after_per_gb), change(what_if->before_per_gb, what_if->after_per_gb));
    }
    fmt::print("\n");
    if (const auto stalled = std::ranges::count(study.findings, true, &Finding::stalls); stalled > 0) {
      fmt::print("                {} would stall at once, until they re-plan\n", stalled);
    }
  }
}

}  // namespace

void print_study(const Network& network, const planner::Study& study, const MeasuredRates& measured) {
  if (study.findings.size() <= planner::Study::kFewSessions) {
    for (const Finding& finding : study.findings) print_in_full(network, finding);
  } else {
    print_in_brief(network, study.findings);
  }
  print_totals(network, study);
  print_whole_network(network, study);
  if (measured) print_measured_rates(*measured);
}

}  // namespace relaymesh::cli
