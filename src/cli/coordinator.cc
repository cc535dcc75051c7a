#include "cli/commands.h"
#include "coordinator/role.h"

namespace relaymesh::cli {

void add_coordinator(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("coordinator", "Serve the map, the advice, the ledger and the dashboard");
  const auto settings = std::make_shared<std::string>();
  command.add_option("SETTINGS", *settings, "Its TOML file")->required();
  command.footer(
      "It takes a new map from `relaymesh map publish`, or from its map file at SIGHUP.\n\n"
      "Example:\n"
      "  relaymesh coordinator /etc/relaymesh/coordinator.toml");
  on_run(command, [settings] {
    io::EventLoop loop;
    return coordinator::run(loop, *settings);
  });
}

}  // namespace relaymesh::cli
