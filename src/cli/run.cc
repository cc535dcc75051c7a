#include "cli/run.h"

#include <fmt/format.h>

#include "cli/commands.h"

namespace relaymesh::cli {
namespace {

/// CLI11 says only "A subcommand is required", whether it is missing or misspelt.
std::string describe_misuse(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().back();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(app, error);
  std::vector<std::string> names;
  for (const CLI::App* choice : command->get_subcommands({})) {
    if (const bool hidden = choice->get_group().empty(); !hidden) names.push_back(choice->get_name());
  }
  const std::vector<std::string> unknown = command->remaining();
  return fmt::format("{}. Choose from: {}\nRun with --help for more information.\n",
                     unknown.empty() ? "A subcommand is required" : fmt::format("'{}' is not a subcommand", unknown[0]),
                     fmt::join(names, ", "));
}

}  // namespace

void on_run(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      fmt::print(stderr, "relaymesh: {}\n", status.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

int run(int argc, char** argv) {
  CLI::App app("Carries settlement batches between banks through untrusted relays.", "relaymesh");
  app.set_version_flag("--version", RELAYMESH_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_misuse);
  add_plan(app);
  add_roles(app);
  add_key(app);
  add_map(app);
  add_bill(app);
  add_store(app);
  add_receipt(app);
  add_send(app);
  add_receive(app);
  add_status(app);
  add_folders(app);
  add_fork(app);
  add_lab(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace relaymesh::cli
