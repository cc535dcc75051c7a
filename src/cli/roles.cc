#include "cli/commands.h"
#include "coordinator/role.h"
#include "gateway/role.h"
#include "relay/role.h"

namespace relaymesh::cli {
namespace {

using RunRole = std::function<Status(io::EventLoop&, const std::filesystem::path& settings_file)>;

void add_role(CLI::App& app, const std::string& name, const std::string& description, RunRole run) {
  CLI::App& command = *app.add_subcommand(name, description);
  const auto settings = std::make_shared<std::string>();
  command.add_option("SETTINGS", *settings, "Its TOML file")->required();
  command.footer(
      fmt::format("SIGHUP makes it read its keys and its map file again. SIGINT and SIGTERM stop it.\n\n"
                  "Example:\n"
                  "  cp /usr/share/relaymesh/examples/{0}.toml /etc/relaymesh/\n"
                  "  relaymesh {0} /etc/relaymesh/{0}.toml",
                  name));
  on_run(command, [settings, run = std::move(run)] {
    io::EventLoop loop;
    return run(loop, *settings);
  });
}

}  // namespace

void add_roles(CLI::App& app) {
  add_role(app, "gateway", "Run a bank's gateway", [](auto& loop, auto& file) { return gateway::run(loop, file); });
  add_role(app, "relay", "Run a carrier's relay", [](auto& loop, auto& file) { return relay::run(loop, file); });
  add_role(app, "coordinator", "Serve the map, the advice, the ledger and the dashboard",
           [](auto& loop, auto& file) { return coordinator::run(loop, file); });
}

}  // namespace relaymesh::cli
