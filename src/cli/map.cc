#include "admin/enrolment.h"
#include "admin/map_changes.h"
#include "admin/map_export.h"
#include "base/files.h"
#include "cli/coordinator_access.h"
#include "cli/period_options.h"
#include "network/network_files.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::cli {
namespace {

constexpr size_t kShortListLines = 40;

struct Options {
  std::string folder;
  std::string previous;
  bool recoding = false;
  bool all = false;
  std::string key_file;
  std::string operator_key_file;
  std::string map_file;
  bool accept_infeasible = false;
  std::string mesh;
  uint32_t wire_version = 0;
  uint64_t version = 0;
  std::string node;
  std::string view_file;
  CoordinatorAccess coordinator;
};

void print_list(std::string_view title, const std::vector<std::string>& lines, bool all) {
  if (lines.empty()) return;
  fmt::print("\n{}:\n", title);
  const size_t shown = all ? lines.size() : std::min(lines.size(), kShortListLines);
  for (size_t i = 0; i < shown; ++i) fmt::print("  {}\n", lines[i]);
  if (shown < lines.size()) fmt::print("  and {} more, which --all lists\n", lines.size() - shown);
}

void print_effect(const admin::Effect& effect, const Options& options) {
  const auto row = [&](std::string_view name, int decimals, auto member) {
    fmt::print("  {:<20}{:>12.{}f}{:>12.{}f}\n", name, static_cast<double>(effect.before.*member), decimals,
               static_cast<double>(effect.after.*member), decimals);
  };
  fmt::print("\n{:<22}{:>12}{:>12}\n", options.recoding ? "With recoding:" : "On stripes:", "before", "after");
  row("sessions", 0, &admin::Forecast::sessions);
  row("infeasible", 0, &admin::Forecast::infeasible);
  row("slowed", 0, &admin::Forecast::slowed);
  row("reserved Mbit/s", 1, &admin::Forecast::reserved_mbps);
  row("dollars an hour", 4, &admin::Forecast::dollars_per_hour);
  print_list("Newly infeasible", effect.newly_infeasible, options.all);
  print_list("Newly slowed", effect.newly_slowed, options.all);
  print_list("Still on draining relays", effect.still_draining, options.all);
}

Result<network::Map> read_map(const std::string& path) {
  if (path.empty()) return network::Map();
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
  return network::inspect_map(bytes).map_error([&](const Error& error) { return Error{path + ": " + error.message}; });
}

struct Draft {
  network::Map map;
  admin::Effect effect;
};

Result<Draft> compare(const Options& options, const network::Map& previous) {
  RM_ASSIGN(network::Map map, admin::build_map(options.folder, previous, wall_time()));
  if (options.wire_version != 0) map.wire_version = options.wire_version;
  const std::vector<std::string> changes = admin::list_changes(previous, map);
  fmt::print("Version {} of the map would make {} change{}.\n", map.version, changes.size(),
             changes.size() == 1 ? "" : "s");
  print_list("Changes", changes, options.all);
  admin::Effect effect = admin::forecast_effect(previous, map, options.recoding);
  print_effect(effect, options);
  const std::vector<std::string> warnings = admin::list_warnings(previous, map);
  print_list("Warnings", warnings, options.all);
  return Draft{std::move(map), std::move(effect)};
}

/// The next version inherits ids and former keys from it, so it must be the operator's own.
Result<network::Map> read_own_previous(const Options& options, const std::vector<crypto::Identity>& keys) {
  if (options.previous.empty()) return network::Map();
  std::vector<crypto::PublicKey> signers;
  if (!options.operator_key_file.empty()) {
    RM_ASSIGN(signers, node::read_public_keys(options.operator_key_file));
  }
  for (const crypto::Identity& key : keys) signers.push_back(key.public_key());
  RM_ASSIGN(const Bytes bytes, read_file(options.previous, network::kMaxSignedMapBytes));
  return network::verify_map(bytes, signers).map_error([&](const Error& error) {
    return Error{
        fmt::format("{}: {}. If an earlier key signed it, give --operator-key", options.previous, error.message)};
  });
}

Status sign(const Options& options) {
  RM_ASSIGN(const auto keys, node::read_private_keys(options.key_file));
  std::error_code error;
  if (std::filesystem::exists(options.map_file, error) &&
      !std::filesystem::equivalent(options.map_file, options.previous, error)) {
    return fail("{0} exists; pass `--previous {0}` to follow it, or name another file", options.map_file);
  }
  RM_ASSIGN(const network::Map previous, read_own_previous(options, keys));
  if (!options.mesh.empty() && !previous.mesh.empty() && options.mesh != previous.mesh) {
    return fail("{} is a map of the mesh '{}', not '{}'", options.previous, previous.mesh, options.mesh);
  }
  RM_ASSIGN(Draft draft, compare(options, previous));
  if (draft.map.mesh.empty()) {
    draft.map.mesh = options.mesh.empty() ? to_hex(Random::from_system().array<6>()) : options.mesh;
  }
  if (!draft.effect.newly_infeasible.empty() && !options.accept_infeasible) {
    return fail("nothing is signed, since sessions would be refused; to sign all the same, add --accept-infeasible");
  }
  RM_TRY(replace_file(options.map_file, network::sign_map(draft.map, keys.back())));
  fmt::print("\nSigned version {} as {}.\n", draft.map.version, options.map_file);
  return {};
}

Status publish(Options& options) {
  RM_ASSIGN(const network::Map map, read_map(options.map_file));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  RM_TRY(options.coordinator.call({.method = "PUT", .target = "/v1/map", .body = Buffer::copy_of(bytes)}));
  fmt::print("Published version {}.\n", map.version);
  return {};
}

Status fetch(Options& options) {
  RM_ASSIGN(const auto operator_keys, node::read_public_keys(options.operator_key_file));
  const std::string target = options.version == 0 ? "/v1/map" : fmt::format("/v1/maps/{}", options.version);
  RM_ASSIGN(const Buffer bytes, options.coordinator.call({.target = target}));
  RM_ASSIGN(const network::Map map, network::verify_map(bytes.view(), operator_keys));
  if (map.view_of || (options.version != 0 && map.version != options.version)) {
    return fail("the coordinator answered with another map than was asked for");
  }
  if (std::error_code error; std::filesystem::exists(options.map_file, error)) {
    RM_ASSIGN(const network::Map held, read_map(options.map_file));
    if ((!held.mesh.empty() && held.mesh != map.mesh && !map.mesh.empty()) ||
        (held.version == map.version && held.root != map.root) || (options.version != 0 && held.root != map.root)) {
      return fail("{} is another map than the coordinator's version {}; name another file", options.map_file,
                  map.version);
    }
    if (held.version > map.version) {
      return fail("{} is version {}, and the coordinator has only {}; publish yours", options.map_file, held.version,
                  map.version);
    }
  }
  RM_TRY(replace_file(options.map_file, bytes.view()));
  fmt::print("Saved version {} as {}.\n", map.version, options.map_file);
  return {};
}

Status write_view(const Options& options) {
  RM_ASSIGN(network::Map map, read_map(options.map_file));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  const std::optional<NodeId> node = map.network.find_node(options.node);
  if (!node) return fail("{} has no node named '{}'", options.map_file, options.node);
  if (map.view_of) return fail("{} is already a view; give the whole map", options.map_file);
  if (!map.salted_planning_digest)
    return fail("{} is in format 1, which has no views; sign the next version", options.map_file);
  if (std::error_code error; std::filesystem::exists(options.view_file, error) &&
                             !read_map(options.view_file).value_or(network::Map()).view_of) {
    return fail("{} exists, and is not a view; name another file", options.view_file);
  }
  const NodeId holder = map.enrolment(*node).keys.empty() ? network::kOutsider : *node;
  const network::MapViews views(std::make_shared<const network::Map>(std::move(map)), Buffer::copy_of(bytes));
  return replace_file(options.view_file, views.joined(holder).view());
}

CLI::App& add_draft_command(CLI::App& map, const char* name, const char* description, Options& options) {
  CLI::App& command = *map.add_subcommand(name, description);
  command.add_option("NETWORK", options.folder, "A folder with nodes.csv, links.csv, sessions.csv and enrolments.csv")
      ->required();
  command.add_option("--previous", options.previous, "The signed map in use. Only the first map has none");
  command.add_flag("--recoding", options.recoding, "Forecast with recoded plans too, which takes longer");
  command.add_option("--wire-version", options.wire_version,
                     "Turn on this version of the wire, once every node has it");
  command.add_flag("--all", options.all, "List every change");
  return command;
}

}  // namespace

void add_map(CLI::App& app) {
  CLI::App& map = *app.add_subcommand("map", "Compare, sign and publish the map");
  map.require_subcommand(1);
  map.footer(
      "Examples:\n"
      "  relaymesh map compare network --previous mesh.map\n"
      "  relaymesh map sign network --previous mesh.map --key operator.key --output mesh.map\n"
      "  relaymesh map publish mesh.map --coordinator https://ops.example:7700 --token-file token");
  const auto options = std::make_shared<Options>();

  on_run(add_draft_command(map, "compare", "Show what a network's files would change, and cost", *options), [options] {
    return read_map(options->previous)
        .and_then([&](const network::Map& previous) { return compare(*options, previous); })
        .map([](const Draft&) {});
  });

  CLI::App& signing = add_draft_command(map, "sign", "Compare, then sign the next version", *options);
  signing.add_option("--key", options->key_file, "The operator's private key file. Its newest key signs")->required();
  signing.add_option("-o,--output", options->map_file, "Where to write the signed map")->required();
  signing
      .add_option("--operator-key", options->operator_key_file, "Public keys, if a lost one signed the previous map")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE");
  signing.add_option("--mesh", options->mesh, "Names the mesh for good, in its first map. The default is random")
      ->check([](const std::string& name) {
        return name.size() <= network::kMaxNameBytes ? ""
                                                     : fmt::format("is over {} bytes long", network::kMaxNameBytes);
      });
  signing.add_flag("--accept-infeasible", options->accept_infeasible, "Sign even if sessions become infeasible");
  on_run(signing, [options] { return sign(*options); });

  CLI::App& publishing = *map.add_subcommand("publish", "Give a signed map to the coordinator, and so to every node");
  publishing.add_option("MAP", options->map_file, "The signed map")->required();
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

  CLI::App& exporting = *map.add_subcommand("export", "Write a signed map out as the files that it was made from");
  exporting.add_option("MAP", options->map_file, "The signed map")->required();
  exporting.add_option("NETWORK", options->folder, "The folder to write to")->required();
  on_run(exporting, [options] {
    return read_map(options->map_file).and_then([&](const auto& read) {
      return admin::export_map(read, options->folder);
    });
  });
}

}  // namespace relaymesh::cli
