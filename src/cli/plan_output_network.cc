#include <fmt/format.h>

#include "cli/plan_output.h"
#include "cli/text_table.h"

namespace relaymesh::cli {
namespace {

using network::Network;
using planner::Usage;

constexpr size_t kLinksShown = 5;
constexpr size_t kSessionsShown = 3;

std::string dollars(double amount) { return fmt::format("{:.2f}", amount); }

void print_section(const std::vector<TextRow>& rows) {
  fmt::print("\n");
  print_table(rows);
}

void print_volumes(const planner::Study& study) {
  const auto [assumed, declared, measured] = study.sessions_by_volume_source;
  const auto line = [](size_t sessions, std::string_view source) {
    if (sessions > 0) fmt::print("  {} session{} {}\n", sessions, sessions == 1 ? "" : "s", source);
  };
  fmt::print("\nCapacity follows the declared rates. Money follows a month's volume, which is {:.1f} GB:\n",
             study.gb_per_month);
  line(measured, "as the ledger measured");
  line(declared, "as gb_per_month declares");
  line(assumed, fmt::format("ASSUMED to send at the declared rate for {} hour a day. Give gb_per_month, or --ledger",
                            planner::kAssumedHoursADay));
}

void print_carriers(const Network& network, const planner::Study& study) {
  std::vector<TextRow> rows{{"CARRIER", "TRAFFIC $/MONTH", "COMMIT", "PAID"}};
  for (const auto& [name, carrier] : study.usage.carriers()) {
    rows.push_back({name.empty() ? "(none)" : name, dollars(carrier.dollars_per_month),
                    carrier.commit > 0 ? dollars(carrier.commit) : "-", dollars(carrier.paid())});
  }
  rows.push_back({"All", "", "", dollars(study.usage.paid_per_month())});
  print_section(rows);
  if (network.contracts().empty()) return;
  fmt::print("With these commits, no stripes carry these volumes for under ${} a month.\n",
             dollars(study.stripes_bound_per_month));
}

void print_links(const Network& network, const Usage& usage, const std::string& title,
                 const std::vector<LinkId>& links) {
  std::vector<TextRow> rows{{title, "MBIT/S", "FULL", "$/MONTH"}};
  for (const LinkId link : std::span(links).first(std::min(links.size(), kLinksShown))) {
    rows.push_back({planner::name_of(network, link), fmt::format("{:.1f}", usage.mbps(link)),
                    fmt::format("{:.0f}%", 100 * usage.share(link)), dollars(usage.dollars_per_month(link))});
  }
  print_section(rows);
}

void print_losses(const Network& network, const planner::Study& study) {
  std::vector<TextRow> rows{{"WITHOUT", "STALL AT ONCE", "THEN SLOWED", "STRIPES $/GB", "THEN INFEASIBLE"}};
  for (const planner::Loss& loss : study.losses) {
    std::string infeasible = std::to_string(loss.infeasible.size());
    for (size_t at = 0; at < std::min(loss.infeasible.size(), kSessionsShown); ++at) {
      const network::Session& session = study.findings[loss.infeasible[at]].session;
      infeasible += fmt::format("{} {} > {}", at == 0 ? ":" : ",", network.node(session.from).name,
                                network.node(session.to).name);
    }
    if (loss.infeasible.size() > kSessionsShown) infeasible += ", ...";
    rows.push_back({loss.name, std::to_string(loss.stalled.size()), std::to_string(loss.slowed.size()),
                    fmt::format("{:.5f}", loss.stripes_per_gb), infeasible});
  }
  print_section(rows);
  fmt::print("Add --json for every session's name, or --without for one loss in full.\n");
}

void print_suggestions(const Network& network, const planner::Study& study, const planner::Suggestions& suggestions) {
  if (suggestions.best_first.empty()) return fmt::print("\nNo candidate saves more than its fee.\n");
  std::vector<TextRow> rows{{"RENT", "SAVES $/GB", "SAVES $/MONTH", "MAKES FEASIBLE"}};
  for (const planner::Suggestion& suggestion : suggestions.best_first) {
    const std::vector<network::Link>& links = suggestion.candidate->links;
    rows.push_back({fmt::format("{} {} {}", network.node(links.front().from).name, links.size() > 1 ? "<>" : ">",
                                network.node(links.front().to).name),
                    fmt::format("{:.6f}", suggestion.saves_per_gb), dollars(suggestion.saves_per_month),
                    std::to_string(suggestion.makes_feasible)});
  }
  print_section(rows);
  fmt::print("Savings are after fees. With them all, the optimum goes from ${:.5f}/GB to ${:.5f}/GB.\n",
             study.optimum_per_gb, suggestions.optimum_per_gb);
}

}  // namespace

void print_measured_rates(std::span<const admin::MeasuredRate> rates) {
  const auto figure = [](std::optional<double> amount) { return amount ? fmt::format("{:.4g}", *amount) : "-"; };
  std::vector<TextRow> rows{
      {"BY THE LEDGER", "DECLARED MBIT/S", "MEAN", "BUSIEST DAY GB", "HOURS AT DECLARED", "GB/MONTH", "$/MONTH"}};
  admin::MeasuredRate all{.declared_mbps = 0, .dollars_per_month = 0};
  size_t idle = 0;
  for (const admin::MeasuredRate& rate : rates) {
    all.declared_mbps = all.declared_mbps.value_or(0) + rate.declared_mbps.value_or(0);
    all.dollars_per_month = all.dollars_per_month.value_or(0) + rate.dollars_per_month.value_or(0);
    all.mean_mbps += rate.mean_mbps;
    idle += rate.busiest_day_gb == 0 ? 1 : 0;
    if (rows.size() > planner::Study::kFewSessions) continue;
    rows.push_back({rate.from + " > " + rate.to, figure(rate.declared_mbps), figure(rate.mean_mbps),
                    figure(rate.busiest_day_gb), figure(rate.hours_at_declared()),
                    fmt::format("{:.1f}", rate.gb_per_month()),
                    rate.dollars_per_month ? dollars(*rate.dollars_per_month) : "-"});
  }
  rows.push_back({"All", figure(all.declared_mbps), figure(all.mean_mbps), "", "",
                  fmt::format("{:.1f}", all.gb_per_month()), dollars(all.dollars_per_month.value_or(0))});
  print_section(rows);
  fmt::print(
      "{} of {} sessions carried nothing.{}\n", idle, rates.size(),
      rates.size() > planner::Study::kFewSessions ? " Those above need the most hours; --json has them all." : "");
}

void print_whole_network(const Network& network, const planner::Study& study) {
  if (const std::vector<LinkId> fullest = study.usage.links_by(&Usage::share); !fullest.empty()) {
    print_volumes(study);
    print_carriers(network, study);
    print_links(network, study.usage, "DEAREST LINKS", study.usage.links_by(&Usage::dollars_per_month));
    print_links(network, study.usage, "FULLEST LINKS", fullest);
  }
  if (const auto& first = study.first_slowing) {
    fmt::print("The first session slows at about {:.3g} times the declared rates{}.\n", first->scale,
               first->place ? ", when " + planner::name_of(network, *first->place) + " is full" : "");
  }
  if (!study.losses.empty()) print_losses(network, study);
  if (study.suggestions) print_suggestions(network, study, *study.suggestions);
}

}  // namespace relaymesh::cli
