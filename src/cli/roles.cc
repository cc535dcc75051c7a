#include <csignal>

#include "cli/commands.h"
#include "coordinator/role.h"
#include "coordinator/settings.h"
#include "gateway/api/api.h"
#include "gateway/role.h"
#include "gateway/settings.h"
#include "group/network/etcd_register.h"
#include "node/check.h"
#include "node/client_proof.h"
#include "node/coordinator_client.h"
#include "node/key_file.h"
#include "node/map_files.h"
#include "node/membership.h"
#include "relay/role.h"
#include "relay/settings.h"

namespace relaymesh::cli {
namespace {

using RunRole = std::function<Status(io::EventLoop&, const std::filesystem::path& settings_file)>;

/// Returns a sentence on the map.
using CheckRole = Result<std::string> (*)(const std::filesystem::path& settings_file);

Result<std::string> check_gateway(const std::filesystem::path& path) {
  RM_ASSIGN(const gateway::Settings settings, gateway::load_settings(path));
  RM_TRY(node::check_api(settings.node.api, {gateway::kScopes.begin(), gateway::kScopes.end()}));
  if (settings.group.member != 0) {
    io::EventLoop never_run;
    const node::EtcdSettings& etcd = settings.group.etcd;
    RM_TRY(node::EtcdRegister::create(never_run, etcd));
    RM_TRY(node::with_proof({}, {.certificate_file = etcd.certificate_file, .key_file = etcd.key_file}));
  }
  return node::check_node(settings.node, network::NodeKind::kSite);
}

Result<std::string> check_relay(const std::filesystem::path& path) {
  RM_ASSIGN(const node::NodeSettings settings, relay::load_settings(path));
  RM_TRY(node::check_api(settings.api, {}));
  return node::check_node(settings, network::NodeKind::kRelay);
}

Result<std::string> check_coordinator(const std::filesystem::path& path) {
  RM_ASSIGN(const coordinator::Settings settings, coordinator::load_settings(path));
  RM_TRY(node::check_api(settings.api, {coordinator::kScopes.begin(), coordinator::kScopes.end()}));
  if (!settings.key_file.empty()) RM_TRY(node::read_private_keys(settings.key_file));
  io::EventLoop never_run;
  const node::PrivateKeys no_keys;
  RM_TRY(node::CoordinatorClient::create(never_run, settings.peers, no_keys));
  RM_ASSIGN(const node::SignedMap found, node::load_map(settings));
  RM_TRY(node::newer_map_file(settings, {found.map}));
  return fmt::format("It has version {} of the map.", found.map->version);
}

void add_role(CLI::App& app, const std::string& name, const std::string& description, CheckRole check, RunRole run) {
  CLI::App& command = *app.add_subcommand(name, description);
  const auto settings = std::make_shared<std::string>();
  command.add_option("SETTINGS", *settings, "Its TOML file")->required();
  const CLI::Option* only_check =
      command.add_flag("--check")->description("Check the settings and the files that they name, and do not start");
  command.footer(fmt::format(
      "SIGHUP makes it read its keys, tokens, certificate and map file again. SIGINT and SIGTERM stop it.\n\n"
      "Example:\n"
      "  cp /usr/share/relaymesh/examples/{0}.toml /etc/relaymesh/\n"
      "  relaymesh {0} /etc/relaymesh/{0}.toml",
      name));
  on_run(command, [settings, only_check, check, run = std::move(run)]() -> Status {
    if (only_check->count() > 0) {
      return check(*settings).map([&](const std::string& map) { fmt::print("{} is sound. {}\n", *settings, map); });
    }
    for (bool runs = true; runs; runs = node::take_request_to_restart()) {
      io::EventLoop loop;
      // A SIGHUP that comes during start-up then waits for the role's own task, and does not kill the process.
      loop.on_signals({SIGHUP}, [] {});
      RM_TRY(run(loop, *settings));
    }
    return {};
  });
}

}  // namespace

void add_roles(CLI::App& app) {
  add_role(app, "gateway", "Run a bank's gateway", check_gateway,
           [](auto& loop, auto& file) { return gateway::run(loop, file); });
  add_role(app, "relay", "Run a carrier's relay", check_relay,
           [](auto& loop, auto& file) { return relay::run(loop, file); });
  add_role(app, "coordinator", "Serve the map, the advice, the ledger and the dashboard", check_coordinator,
           [](auto& loop, auto& file) { return coordinator::run(loop, file); });
}

}  // namespace relaymesh::cli
