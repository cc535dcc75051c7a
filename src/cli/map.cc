#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "admin/map_export.h"
#include "base/files.h"
#include "cli/coordinator_access.h"
#include "cli/map_signing.h"
#include "cli/run.h"
#include "network/authority.h"
#include "network/signed_map.h"
#include "node/coordinator_client.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

struct MapOptions {
  std::string folder;
  std::string operator_key_file;
  std::string map_file;
  uint64_t version = 0;
  std::string node;
  std::string view_file;
  bool waits = false;
  int patience_seconds = 60;
  CoordinatorAccess coordinator;
};

/// The nodes, and the members of groups, that have not reported the coordinator's map, which must be that version.
Result<std::vector<std::string>> those_that_lack(Result<io::HttpResponse> nodes, uint64_t version) try {
  RM_ASSIGN(const Buffer body, node::successful_body(std::move(nodes)));
  const boost::json::value page = boost::json::parse(as_text(body.view()));
  if (page.at("map_version") != version)
    return fail("the coordinator now has version {}", boost::json::serialize(page.at("map_version")));
  std::vector<std::string> lacking;
  const auto check = [&](const boost::json::value& row, const std::string& name) {
    const boost::json::value* has = row.as_object().if_contains("has_this_map");
    if (has != nullptr && *has == true) return;
    lacking.push_back(fmt::format("{} ({}, {})", name, row.at("state").as_string().c_str(),
                                  has == nullptr ? "never heard" : "on version " + serialize(row.at("map_version"))));
  };
  for (const boost::json::value& node : page.at("nodes").as_array()) {
    const std::string name(node.at("name").as_string());
    const boost::json::value* members = node.as_object().if_contains("members");
    if (node.at("state") == "revoked") continue;
    if (members == nullptr || members->as_array().empty()) {
      check(node, name);
      continue;
    }
    for (const boost::json::value& member : members->as_array())
      check(member, fmt::format("member {} of {}", serialize(member.at("member")), name));
  }
  return lacking;
} catch (const std::exception& error) {
  return fail("the coordinator's list of nodes cannot be read: {}", error.what());
}

Status await_nodes(MapOptions& options, uint64_t version) {
  RM_TRY(flush_output());
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(options.patience_seconds);
  for (;; std::this_thread::sleep_for(500ms)) {
    Result<io::HttpResponse> nodes = options.coordinator.ask({.target = "/v1/nodes"});
    const bool is_forbidden = nodes && (nodes->status == 401 || nodes->status == 403);
    const Result<std::vector<std::string>> lacking = those_that_lack(std::move(nodes), version);
    if (lacking && lacking->empty()) break;
    if (!is_forbidden && std::chrono::steady_clock::now() < deadline) continue;
    if (!lacking) return fail("it is not known who has the map: {}", lacking.error().message);
    return fail("after {} s, these lack the map:\n  {}", options.patience_seconds, fmt::join(*lacking, "\n  "));
  }
  fmt::print("Every node has it.\n");
  return {};
}

Status publish(MapOptions& options) {
  RM_ASSIGN(const network::Map map, inspect_map_file(options.map_file));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  RM_TRY(options.coordinator.call(
      {.method = "PUT", .target = "/v1/map", .body = Buffer::copy_of(network::without_enclosure(bytes))}));
  fmt::print("Published version {}.\n", map.version);
  return options.waits ? await_nodes(options, map.version) : Status();
}

/// The newest map says who signed the earlier ones.
Result<network::OperatorKeys> keys_to_fetch_with(MapOptions& options) {
  RM_ASSIGN(const auto given, node::read_operator_keys(options.operator_key_file));
  if (options.version == 0) return given;
  RM_ASSIGN(const Buffer newest, options.coordinator.call({.target = "/v1/map"}));
  return network::verify_map(newest.view(), given).map(network::keys_for_earlier_maps).value_or(given);
}

Status fetch(MapOptions& options) {
  RM_ASSIGN(const auto operator_keys, keys_to_fetch_with(options));
  const std::string target = options.version == 0 ? "/v1/map" : fmt::format("/v1/maps/{}", options.version);
  RM_ASSIGN(const Buffer bytes, options.coordinator.call({.target = target}));
  RM_ASSIGN(const network::Map map, network::verify_map(bytes.view(), operator_keys));
  if (map.view_of || (options.version != 0 && map.version != options.version)) {
    return fail("the coordinator answered with another map than was asked for");
  }
  if (std::error_code error; std::filesystem::exists(options.map_file, error)) {
    RM_ASSIGN(const network::Map held, inspect_map_file(options.map_file));
    if ((!held.mesh.empty() && held.mesh != map.mesh && !map.mesh.empty()) ||
        (held.version == map.version && held.root != map.root) || (options.version != 0 && held.root != map.root)) {
      return fail("{} is another map than the coordinator's version {}; name another file", options.map_file,
                  map.version);
    }
    if (held.version > map.version) {
      return fail("{} is version {}, and the coordinator has only {}; publish yours", options.map_file, held.version,
                  map.version);
    }
    RM_TRY(network::check_keeps_handovers(held, map));
  }
  RM_TRY(replace_file(options.map_file, bytes.view()));
  fmt::print("Saved version {} as {}.\n", map.version, options.map_file);
  return {};
}

Status write_view(const MapOptions& options) {
  RM_ASSIGN(network::Map map, inspect_map_file(options.map_file));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  const std::optional<NodeId> node = map.network.find_node(options.node);
  if (!node) return fail("{} has no node named '{}'", options.map_file, options.node);
  if (map.view_of) return fail("{} is already a view; give the whole map", options.map_file);
  if (!map.salted_planning_digest)
    return fail("{} is in format 1, which has no views; sign the next version", options.map_file);
  if (std::error_code error; std::filesystem::exists(options.view_file, error) &&
                             !inspect_map_file(options.view_file).value_or(network::Map()).view_of) {
    return fail("{} exists, and is not a view; name another file", options.view_file);
  }
  const NodeId holder = map.enrolment(*node).keys.empty() ? network::kOutsider : *node;
  const network::MapViews views(std::make_shared<const network::Map>(std::move(map)), Buffer::copy_of(bytes));
  return replace_file(options.view_file, views.joined(holder).view());
}

Status show_keys(const MapOptions& options) {
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  RM_ASSIGN(const network::Map map, network::verify_map(bytes, operator_keys));
  RM_TRY(network::check_authority(map, operator_keys.for_new_maps()));
  fmt::print("{}", node::to_text(network::keys_for_earlier_maps(map)));
  return {};
}

}  // namespace

void add_map(CLI::App& app) {
  CLI::App& map = *app.add_subcommand("map", "Compare, sign and publish the map");
  map.require_subcommand(1);
  map.footer(
      "Examples:\n"
      "  relaymesh map compare network --previous mesh.map\n"
      "  relaymesh map sign network --previous mesh.map --key operator.key --output mesh.map\n"
      "  relaymesh map countersign mesh.map --key second.key\n"
      "  relaymesh map publish mesh.map --coordinator https://ops.example:7700 --token-file token");
  const auto options = std::make_shared<MapOptions>();

  add_map_signing(map);

  CLI::App& publishing = *map.add_subcommand("publish", "Give a signed map to the coordinator, and so to every node");
  publishing.add_option("MAP", options->map_file, "The signed map")->required();
  CLI::Option* waiting =
      publishing.add_flag("--wait", options->waits, "End once every node has it, or name those that lack it");
  publishing.add_option("--timeout", options->patience_seconds, "How many seconds to wait")
      ->needs(waiting)
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  options->coordinator.add_options(publishing);
  on_run(publishing, [options] { return publish(*options); });

  CLI::App& fetching = *map.add_subcommand("fetch", "Save the coordinator's map, once its signature is checked");
  fetching.add_option("--operator-key", options->operator_key_file, "The file of the operator's public keys")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE")
      ->required();
  fetching.add_option("--map-version", options->version, "An earlier version, instead of the one in use");
  fetching.add_option("-o,--output", options->map_file, "Where to write it")->required();
  options->coordinator.add_options(fetching);
  on_run(fetching, [options] { return fetch(*options); });

  CLI::App& viewing =
      *map.add_subcommand("view", "Cut out the part of a signed map that one node needs, for its map_file");
  viewing.add_option("MAP", options->map_file, "The whole signed map")->required();
  viewing.add_option("NODE", options->node, "The relay or bank")->required();
  viewing.add_option("-o,--output", options->view_file, "Where to write the view")->required();
  on_run(viewing, [options] { return write_view(*options); });

  CLI::App& keys = *map.add_subcommand("keys", "Print the operator's keys as a map has them, as a new operator.pub");
  keys.add_option("MAP", options->map_file, "The newest signed map")->required();
  keys.add_option("--operator-key", options->operator_key_file, "The operator's public keys, of any time")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE")
      ->required();
  on_run(keys, [options] { return show_keys(*options); });

  CLI::App& exporting = *map.add_subcommand("export", "Write a signed map out as the files that it was made from");
  exporting.add_option("MAP", options->map_file, "The signed map")->required();
  exporting.add_option("NETWORK", options->folder, "The folder to write to")->required();
  on_run(exporting, [options] {
    return inspect_map_file(options->map_file).and_then([&](const auto& read) {
      return admin::export_map(read, options->folder);
    });
  });
}

}  // namespace relaymesh::cli
