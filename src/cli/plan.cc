#include "base/files.h"
#include "cli/commands.h"
#include "cli/plan_output.h"
#include "network/network_files.h"
#include "planner/drawing.h"

namespace relaymesh::cli {
namespace {

struct PlanOptions {
  std::string folder;
  planner::Question question;
  std::string unit;
  std::string svg_file;
  bool json = false;
};

Status write_drawing(const network::Network& network, const planner::Finding& finding, const std::string& file) {
  const auto& advice = finding.verdict.advice;
  if (!advice) return fail("the session is infeasible, so there is nothing to draw in {}", file);
  const std::string svg = draw_svg(network, at_rate(finding.session, advice->reserved_mbps), advice->plans.front());
  return replace_file(file, as_bytes(svg));
}

Status plan(PlanOptions options) {
  if (!options.unit.empty()) {
    options.question.unit = options.unit == "carrier" ? network::FailureUnit::kCarrier : network::FailureUnit::kRelay;
  }
  RM_ASSIGN(const network::Network network, network::load_network(options.folder));
  RM_ASSIGN(const planner::Study study, planner::study(network, options.question));
  (options.json ? print_study_json : print_study)(network, study);
  return options.svg_file.empty() ? Status() : write_drawing(network, study.findings.front(), options.svg_file);
}

}  // namespace

void add_plan(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("plan", "Allocate routes and surplus for a network's sessions, offline");
  const auto options = std::make_shared<PlanOptions>();
  planner::Question& question = options->question;
  const CLI::Validator named([](const std::string& name) { return name.empty() ? "give a bank's id" : ""; }, "");
  command.add_option("NETWORK", options->folder, "A folder with nodes.csv, links.csv and sessions.csv")->required();
  auto* from = command.add_option("--from", question.from, "Show only this bank's outgoing sessions")->check(named);
  auto* to = command.add_option("--to", question.to, "Show only this bank's incoming sessions")->check(named);
  command.add_option("--z", question.z, "What if the sessions shown had to survive this many failures?")
      ->check(CLI::Range(0U, network::kMaxZ));
  command.add_option("--unit", options->unit, "What if their z counted this?")
      ->check(CLI::IsMember({"relay", "carrier"}));
  command
      .add_option("--without", question.without,
                  "What if this node, link FROM>TO or carrier:NAME were lost? Repeatable")
      ->allow_extra_args(false);
  command.add_flag("--alone", question.alone, "Ignore the other sessions' load");
  command.add_flag("!--no-recoding", question.recoding, "Use stripes only");
  command.add_option("--threads", question.threads, "Default: one for each core")->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->json, "Print JSON");
  command.add_option("--svg", options->svg_file, "Draw the session's routes in this file")->needs(from)->needs(to);
  command.footer(
      "An infeasible session is an answer, so the exit status is still 0.\n\n"
      "Examples:\n"
      "  relaymesh plan network\n"
      "  relaymesh plan network --from bank-01 --to bank-04 --alone --svg routes.svg\n"
      "  relaymesh plan network --no-recoding --without carrier:oak\n"
      "  relaymesh plan network --from bank-01 --z 2");
  on_run(command, [options] { return plan(*options); });
}

}  // namespace relaymesh::cli
