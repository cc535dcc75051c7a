#include "base/files.h"
#include "cli/ledger_access.h"
#include "cli/period_options.h"
#include "cli/plan_output.h"
#include "network/network_files.h"
#include "planner/drawing.h"

namespace relaymesh::cli {
namespace {

struct PlanOptions {
  std::string folder;
  planner::Question question;
  std::string unit;
  std::string each;
  std::string candidates_file;
  std::string svg_file;
  int ledger_days = 0;
  LedgerAccess ledger;
  bool json = false;
};

Status write_drawing(const network::Network& network, const planner::Finding& finding, const std::string& file) {
  const auto& advice = finding.verdict.advice;
  if (!advice) return fail("the session is infeasible, so there is nothing to draw in {}", file);
  const std::string svg = draw_svg(network, at_rate(finding.session, advice->reserved_mbps), advice->plans.front());
  return replace_file(file, as_bytes(svg));
}

Result<network::Network> load(const std::string& folder, planner::Conditions& conditions) {
  RM_ASSIGN(network::Network read, network::load_network(folder));
  RM_ASSIGN(const std::vector<network::NodeState> states, network::load_states(folder, read));
  for (size_t place = 0; place < states.size(); ++place) {
    const auto node = static_cast<NodeId>(place);
    if (states[place] == network::NodeState::kRevoked && read.is_relay(node)) conditions.closed_relays.insert(node);
    if (states[place] == network::NodeState::kDraining) conditions.draining_relays.insert(node);
  }
  return read;
}

Status read_payload(PlanOptions& options, const network::Network& network, WallTime now, admin::PayloadByDay& payload) {
  RM_ASSIGN(admin::Ledger ledger, options.ledger.open());
  const node::Day today = node::day_of(now);
  const auto add = [&](const admin::CheckedPage& checked) { payload.add(ledger.map(), checked); };
  RM_ASSIGN(const admin::Findings findings,
            ledger.read({today - std::chrono::days(options.ledger_days - 1), today}, now, add));
  print_findings(findings);
  if (!findings.lacks.empty())
    fmt::print(stderr, "The ledger is incomplete, so some measured rates, and the month's cost, are too low.\n");
  options.question.measured_gb_per_month = payload.gb_per_month(network, ledger.map(), now);
  return {};
}

Status plan(PlanOptions& options) {
  if (!options.unit.empty()) {
    options.question.unit = options.unit == "carrier" ? network::FailureUnit::kCarrier : network::FailureUnit::kRelay;
  }
  RM_ASSIGN(const network::Network network, load(options.folder, options.question.as_it_is));
  if (!options.each.empty())
    options.question.each = options.each == "carrier" ? planner::LossKind::kCarrier : planner::LossKind::kRegion;
  network::Candidates candidates;
  if (options.question.suggest > 0) {
    RM_ASSIGN(candidates, network::load_candidates(options.candidates_file, options.folder, network));
    options.question.candidates = candidates.pairs;
  }
  if (candidates.known_links > 0) {
    fmt::print(stderr, "relaymesh: warning: leaving out {} candidates that are in links.csv already\n",
               candidates.known_links);
  }
  admin::PayloadByDay payload;
  const WallTime now = wall_time();
  if (options.ledger_days > 0) RM_TRY(read_payload(options, network, now, payload));
  RM_ASSIGN(const planner::Study study, planner::study(network, options.question));
  const MeasuredRates measured =
      options.ledger_days > 0 ? MeasuredRates(payload.beside(network, options.question, study, now)) : std::nullopt;
  (options.json ? print_study_json : print_study)(network, study, measured);
  return options.svg_file.empty() ? Status() : write_drawing(network, study.findings.front(), options.svg_file);
}

}  // namespace

void add_plan(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("plan", "Allocate routes and surplus for a network's sessions, offline");
  const auto options = std::make_shared<PlanOptions>();
  planner::Question& question = options->question;
  const CLI::Validator named([](const std::string& name) { return name.empty() ? "give a bank's id" : ""; }, "");
  const CLI::Validator is_number(
      [](const std::string& text) { return network::parse_number(text) ? "" : "give a number"; }, "");
  command
      .add_option("NETWORK", options->folder,
                  "A folder with nodes.csv, links.csv, sessions.csv and perhaps enrolments.csv")
      ->required();
  auto* from = command.add_option("--from", question.from, "Show only this bank's outgoing sessions")->check(named);
  auto* to = command.add_option("--to", question.to, "Show only this bank's incoming sessions")->check(named);
  command.add_option("--z", question.z, "What if the sessions shown had to survive this many failures?")
      ->check(CLI::Range(0U, network::kMaxZ));
  command.add_option("--unit", options->unit, "What if their z counted this?")
      ->check(CLI::IsMember({"relay", "carrier"}));
  command
      .add_option("--without", question.without,
                  "What if this node, link FROM>TO, carrier:NAME, region:NAME or tag:NAME were lost? Repeatable")
      ->allow_extra_args(false);
  command.add_option("--each", options->each, "What if each of these were lost in turn?")
      ->check(CLI::IsMember({"carrier", "region"}));
  command.add_option("--scale", question.scale, "What if every rate and volume were this many times as high?")
      ->check(CLI::Range(1e-6, 1e6) & is_number);
  auto* suggest =
      command.add_option("--suggest", question.suggest, "Rank this many of the candidates by what they save")
          ->check(CLI::Range(1, 10'000));
  suggest->needs(
      command.add_option("--candidates", options->candidates_file, "Links that could be rented, as in links.csv")
          ->needs(suggest));
  command
      .add_option("--ledger", options->ledger_days,
                  "Take the volumes from this many days of the ledger, and compare the declared rates")
      ->check(CLI::Range(1, 366));
  options->ledger.add_options(command);
  command.add_flag("--alone", question.alone, "Ignore the other sessions' load");
  command.add_flag("!--no-recoding", question.recoding, "Use stripes only");
  command.add_flag("--prove", question.prove,
                   "Work out a close lower bound even for many sessions, which takes longer");
  command.add_option("--threads", question.threads, "Default: one for each core")->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->json, "Print JSON");
  command.add_option("--svg", options->svg_file, "Draw the session's routes in this file")->needs(from)->needs(to);
  command.footer(
      "An infeasible session is an answer, so the exit status is still 0.\n\n"
      "Examples:\n"
      "  relaymesh plan network\n"
      "  relaymesh plan network --from bank-01 --to bank-04 --alone --svg routes.svg\n"
      "  relaymesh plan network --no-recoding --without carrier:oak\n"
      "  relaymesh plan network --each carrier\n"
      "  relaymesh plan network --no-recoding --scale 3\n"
      "  relaymesh plan network --suggest 10 --candidates quotes.csv\n"
      "  relaymesh plan network --ledger 30 --operator-key operator.pub\n"
      "  relaymesh plan network --from bank-01 --z 2");
  on_run(command, [options] { return plan(*options); });
}

}  // namespace relaymesh::cli
