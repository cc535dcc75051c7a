#include "cli/commands.h"
#include "gateway/role.h"

namespace relaymesh::cli {

void add_gateway(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("gateway", "Run a bank's gateway");
  const auto settings = std::make_shared<std::string>();
  command.add_option("SETTINGS", *settings, "Its TOML file")->required();
  command.footer(
      "SIGHUP reads the keys and the map file again. SIGINT and SIGTERM stop it.\n\n"
      "Example:\n"
      "  relaymesh gateway /etc/relaymesh/gateway.toml");
  on_run(command, [settings] {
    io::EventLoop loop;
    return gateway::run(loop, *settings);
  });
}

}  // namespace relaymesh::cli
