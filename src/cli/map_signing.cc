#include "cli/map_signing.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <iostream>

#include "admin/approval.h"
#include "admin/enrolment.h"
#include "admin/map_changes.h"
#include "admin/map_effect.h"
#include "base/files.h"
#include "cli/period_options.h"
#include "network/network_files.h"
#include "network/signed_map.h"
#include "node/key_file.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

constexpr size_t kShortListLines = 40;

struct SigningOptions {
  std::string folder;
  std::string previous;
  bool recoding = false;
  bool all = false;
  std::string key_file;
  std::string operator_key_file;
  std::string map_file;
  bool accept_infeasible = false;
  bool accept_weaker = false;
  std::string mesh;
  uint32_t wire_version = 0;
  std::string new_quorum_file;
  bool start_over = false;
  bool yes = false;
};

auto about(const std::string& path) {
  return [&path](const Error& error) { return Error{path + ": " + error.message}; };
}

void print_list(std::string_view title, const std::vector<std::string>& lines, bool all) {
  if (lines.empty()) return;
  fmt::print("\n{}:\n", title);
  const size_t shown = all ? lines.size() : std::min(lines.size(), kShortListLines);
  for (size_t i = 0; i < shown; ++i) fmt::print("  {}\n", lines[i]);
  if (shown < lines.size()) fmt::print("  and {} more, which --all lists\n", lines.size() - shown);
}

void print_effect(const admin::Effect& effect, const SigningOptions& options) {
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
  row("dollars a month", 2, &admin::Forecast::dollars_per_month);
  print_list("Newly infeasible", effect.newly_infeasible, options.all);
  print_list("Newly slowed", effect.newly_slowed, options.all);
  print_list("Still on draining relays", effect.still_draining, options.all);
}

Result<network::Map> draft_map(const SigningOptions& options, const network::Map& previous) {
  RM_ASSIGN(network::Map map, admin::build_map(options.folder, previous, wall_time()));
  if (options.wire_version != 0) map.wire_version = options.wire_version;
  // An older node would otherwise take the map, and ignore its channels.
  map.wire_version = network::wire_version_needed(map);
  return map;
}

/// What a signer must accept by name.
struct Objections {
  size_t weaker = 0;
  size_t newly_infeasible = 0;
};

Objections compare(const SigningOptions& options, const network::Map& previous, const network::Map& map) {
  const admin::Changes changes = admin::compare_maps(previous, map);
  const size_t count = changes.weaker.size() + changes.notable.size() + changes.routine.size();
  fmt::print("Version {} of the map would make {} change{}.\n", map.version, count, count == 1 ? "" : "s");
  print_list("WEAKER PROTECTION", changes.weaker, true);
  print_list("Changes to read", changes.notable, true);
  if (options.all || changes.routine.size() <= kShortListLines) {
    print_list("Routine changes", changes.routine, true);
  } else {
    print_list("Routine changes, which --all lists", changes.routine_in_short, false);
  }
  const admin::Effect effect = admin::forecast_effect(previous, map, options.recoding);
  print_effect(effect, options);
  print_list("Warnings", admin::list_warnings(previous, map), true);
  // A long list has scrolled off the screen by now.
  if (!changes.weaker.empty()) fmt::print("\nThis map WEAKENS PROTECTION. The first list above says how.\n");
  return {changes.weaker.size(), effect.newly_infeasible.size()};
}

Status check_accepted(const SigningOptions& options, const Objections& objections) {
  std::vector<std::string_view> causes;
  std::vector<std::string_view> flags;
  if (objections.weaker > 0 && !options.accept_weaker) {
    causes.emplace_back("protection would be weaker");
    flags.emplace_back("--accept-weaker");
  }
  if (objections.newly_infeasible > 0 && !options.accept_infeasible) {
    causes.emplace_back("sessions would be refused");
    flags.emplace_back("--accept-infeasible");
  }
  if (causes.empty()) return {};
  return fail("nothing is signed, since {}; to sign all the same, add {}", fmt::join(causes, " and "),
              fmt::join(flags, " "));
}

Result<admin::Signatory> signatory_of(const SigningOptions& options, const std::vector<crypto::Signer>& signers) {
  admin::Signatory signatory;
  for (const crypto::Signer& signer : signers) signatory.own.keys.push_back(signer.public_key());
  if (!options.operator_key_file.empty()) {
    RM_ASSIGN(signatory.operator_keys, node::read_operator_keys(options.operator_key_file));
  }
  return signatory;
}

/// None if the signer's file lacks the signer, as one from before a start over does.
network::OperatorKeys keys_that_sign(const admin::Signatory& signatory) {
  return signatory.operator_keys.present.has(signatory.own.keys.back()) ? signatory.operator_keys
                                                                        : network::OperatorKeys();
}

Result<Bytes> read_if_named(const std::string& path) {
  return path.empty() ? Bytes() : read_file(path, network::kMaxSignedMapBytes);
}

/// Encloses the previous map for as long as someone has yet to sign.
Status save(const SigningOptions& options, const admin::Signatory& signatory, ByteView signed_map, ByteView previous) {
  RM_ASSIGN(const network::Map map, network::inspect_map(signed_map));
  const Status complete = signatory.check_complete(map, network::inspect_map(previous).value_or(network::Map()));
  RM_ASSIGN(const Bytes file,
            network::with_enclosure(signed_map, complete ? Bytes() : network::without_enclosure(previous)));
  RM_TRY(replace_file(options.map_file, file));
  fmt::print("\nSigned version {} as {}.\n", map.version, options.map_file);
  if (!complete) fmt::print("It is not ready to publish, since {}.\n", complete.error().message);
  return {};
}

Status sign(const SigningOptions& options) {
  RM_ASSIGN(const auto signers, node::open_signers(options.key_file));
  RM_ASSIGN(const admin::Signatory signatory, signatory_of(options, signers));
  std::error_code error;
  if (std::filesystem::exists(options.map_file, error) &&
      !std::filesystem::equivalent(options.map_file, options.previous, error)) {
    return fail("{0} exists; pass `--previous {0}` to follow it, or name another file", options.map_file);
  }
  RM_ASSIGN(const Bytes signed_previous, read_if_named(options.previous));
  network::Map previous;
  if (!options.previous.empty()) {
    RM_ASSIGN(previous, network::inspect_map(signed_previous).map_error(about(options.previous)));
    RM_TRY(signatory.check_vouched_for(previous).map_error(about(options.previous)));
  }
  if (!options.mesh.empty() && !previous.mesh.empty() && options.mesh != previous.mesh) {
    return fail("{} is a map of the mesh '{}', not '{}'", options.previous, previous.mesh, options.mesh);
  }
  RM_ASSIGN(network::Map map, draft_map(options, previous));
  Random random = Random::from_system();
  if (map.mesh.empty()) map.mesh = options.mesh.empty() ? to_hex(random.array<6>()) : options.mesh;
  if (options.start_over) map.lineage = {};
  if (!options.new_quorum_file.empty()) {
    RM_ASSIGN(const network::OperatorKeys next, node::read_operator_keys(options.new_quorum_file));
    RM_TRY(signatory.hand_over(map, previous, next.present));
  }
  RM_TRY(signatory.check_counts_for(map));
  map.operator_keys = keys_that_sign(signatory);
  RM_TRY(check_accepted(options, compare(options, previous, map)));
  RM_ASSIGN(const Bytes signed_map, network::sign_map(map, signers.back(), random.array<32>()));
  return save(options, signatory, signed_map, signed_previous);
}

void print_signers(const network::Map& map) {
  fmt::print("Version {} of the mesh {:?}, with the root {}, is signed by:\n", map.version, map.mesh, to_hex(map.root));
  for (const network::Approval& approval : map.approvals) fmt::print("  {}\n", to_hex(approval.key));
}

Status show_for_approval(const SigningOptions& options, const admin::Signatory& signatory, const network::Map& map,
                         ByteView signed_previous) {
  print_signers(map);
  if (signed_previous.empty()) {
    if (map.version > 1) fmt::print("This is all that it holds. To see only what it changes, give --previous.\n");
    compare(options, {}, map);
    if (map.version > 1) fmt::print("\nWARNING: without --previous, it is not known whether protection is weaker.\n");
    return {};
  }
  RM_ASSIGN(const network::Map previous, network::inspect_map(signed_previous));
  RM_TRY(admin::check_follows_directly(previous, map));
  print_signers(previous);
  const Objections objections = compare(options, previous, map);
  if (const Status vouched = signatory.check_approved(previous); !vouched) {
    fmt::print("\nWARNING: nothing shows that version {} was approved, so it could hide a change: {}.\n",
               previous.version, vouched.error().message);
    print_list("All that the new map holds", admin::list_changes({}, map), true);
  }
  return check_accepted(options, {.weaker = objections.weaker});
}

bool agrees(uint64_t version) {
  fmt::print("\nSign version {}? [y/N] ", version);
  std::ignore = std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  boost::algorithm::trim(answer);
  return boost::algorithm::iequals(answer, "y") || boost::algorithm::iequals(answer, "yes");
}

Status countersign(SigningOptions options) {
  options.all = true;
  RM_ASSIGN(const auto signers, node::open_signers(options.key_file));
  RM_ASSIGN(const admin::Signatory signatory, signatory_of(options, signers));
  RM_ASSIGN(const Bytes bytes, read_file(options.map_file, network::kMaxSignedMapBytes));
  RM_TRY(network::check_nothing_is_hidden(bytes).map_error(about(options.map_file)));
  RM_ASSIGN(network::Map map, network::inspect_map(bytes));
  map.operator_keys = keys_that_sign(signatory);
  RM_ASSIGN(const Bytes named, read_if_named(options.previous));
  const ByteView previous = options.previous.empty() ? network::enclosure_of(bytes) : named;
  RM_TRY(signatory.check_may_countersign(map, network::inspect_map(previous).value_or(network::Map())));
  RM_TRY(show_for_approval(options, signatory, map, previous));
  if (!options.yes && !agrees(map.version)) return fail("nothing is signed. A script answers with --yes");
  RM_ASSIGN(const Bytes signed_map, network::countersign_map(bytes, signers.back()));

  RM_ASSIGN(const Descriptor turn, node::lock_folder_of(options.map_file));
  if (read_file(options.map_file, network::kMaxSignedMapBytes).value_or(Bytes()) != bytes) {
    return fail("{} has changed meanwhile, so nothing is signed; run this again", options.map_file);
  }
  return save(options, signatory, signed_map, previous);
}

CLI::App& add_draft_command(CLI::App& map, const char* name, const char* description, SigningOptions& options) {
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

Result<network::Map> inspect_map_file(const std::string& path) {
  if (path.empty()) return network::Map();
  RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
  return network::inspect_map(bytes).map_error(about(path));
}

void add_map_signing(CLI::App& map) {
  const auto options = std::make_shared<SigningOptions>();
  on_run(add_draft_command(map, "compare", "Show what a network's files would change, and cost", *options), [options] {
    return inspect_map_file(options->previous).and_then([&](const network::Map& previous) {
      return draft_map(*options, previous).map([&](const auto& map) { compare(*options, previous, map); });
    });
  });

  CLI::App& signing = add_draft_command(map, "sign", "Compare, then sign the next version", *options);
  signing
      .add_option("--key", options->key_file,
                  "The operator's private key file, whose newest key signs, or a pkcs11: URI")
      ->required();
  signing.add_option("-o,--output", options->map_file, "Where to write the signed map")->required();
  signing
      .add_option("--operator-key", options->operator_key_file,
                  "The operator's public keys, if yours did not sign the previous map")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE");
  signing.add_option("--mesh", options->mesh, "Names the mesh for good, in its first map. The default is random")
      ->check([](const std::string& name) {
        return name.size() <= network::kMaxNameBytes ? ""
                                                     : fmt::format("is over {} bytes long", network::kMaxNameBytes);
      });
  signing.add_option("--hand-over-to", options->new_quorum_file,
                     "A file like operator.pub, with the keys that sign from now on");
  signing.add_flag("--start-over", options->start_over,
                   "Drop all handovers, once too many keys are lost. Every role then needs a new operator.pub");
  signing.add_flag("--accept-infeasible", options->accept_infeasible, "Sign even if sessions become infeasible");
  signing.add_flag("--accept-weaker", options->accept_weaker, "Sign even if protection becomes weaker");
  on_run(signing, [options] { return sign(*options); });

  CLI::App& second =
      *map.add_subcommand("countersign", "Show what a signed map changes, ask, and add a signature to it");
  second.add_option("MAP", options->map_file, "The signed map, which is changed in place")->required();
  second.add_option("--key", options->key_file, "Your private key file, whose newest key signs, or a pkcs11: URI")
      ->required();
  second
      .add_option("--operator-key", options->operator_key_file, "The operator's public keys, to check the previous map")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE");
  second.add_option("--previous", options->previous, "The map in use, instead of the copy that MAP encloses");
  second.add_flag("-y,--yes", options->yes, "Sign without asking");
  second.add_flag("--accept-weaker", options->accept_weaker, "Go on even if protection becomes weaker");
  on_run(second, [options] { return countersign(*options); });
}

}  // namespace relaymesh::cli
