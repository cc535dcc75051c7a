#include <fmt/format.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/files.h"
#include "cli/commands.h"
#include "cli/run.h"
#include "network/authority.h"
#include "network/signed_map.h"
#include "node/audit/audit_check.h"
#include "node/key_file.h"
#include "node/map_files.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using node::AuditHead;

/// A role may be in the middle of a write or a rotation, which looks like a fault for a moment.
constexpr int kLooks = 3;
constexpr Duration kBetweenLooks = 200ms;
constexpr int kUnsignedLinesStatus = 3;

struct AuditOptions {
  std::vector<std::string> files;
  std::vector<std::string> heads;
  std::vector<std::string> keys;
  std::string map_file;
  std::string operator_key_file;
  uint64_t accepted_unsigned_lines = 0;
};

/// Of a log whose chain is whole.
struct AuditPassed {
  std::string text;
  uint64_t unchained_lines = 0;
};

Result<std::vector<AuditHead>> read_heads(const AuditOptions& options) {
  std::vector<AuditHead> heads;
  for (const std::string& path : options.heads) {
    RM_ASSIGN(heads.emplace_back(), AuditHead::read(path));
  }
  const fs::path latest = node::latest_head_path(options.files.front());
  for (const fs::path& path : {latest, node::synced_head_path(options.files.front())}) {
    std::error_code error;
    if (!fs::exists(path, error) && !heads.empty()) continue;
    const Result<AuditHead> head = AuditHead::read(path);
    if (!head)
      return fail("{}. Without a head nothing shows where the log ends: give a copy with --head", head.error().message);
    heads.push_back(*head);
  }
  for (const AuditHead& head : heads) {
    if (head.author != heads.front().author)
      return fail("the heads are those of {:?} and of {:?}", heads.front().author, head.author);
  }
  return heads;
}

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  using Chars = std::istreambuf_iterator<char>;
  std::error_code error;
  if (fs::file_size(one, error) != fs::file_size(other, error) || error) return false;
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  return first && second && std::equal(Chars(first), Chars(), Chars(second), Chars());
}

Result<std::vector<node::AuditCheck::File>> open_files(const AuditOptions& options) {
  std::error_code error;
  std::set<fs::path> paths;
  for (size_t age = 0; age <= node::kMostOldAuditFiles; ++age) {
    const fs::path path = node::rotated_path(options.files.front(), age);
    if (fs::exists(path, error)) paths.insert(fs::weakly_canonical(path, error));
  }
  const std::set<fs::path> kept = paths;
  for (const std::string& name : std::span(options.files).subspan(1)) {
    const bool is_copy = std::ranges::any_of(paths, [&](const fs::path& path) { return have_same_bytes(path, name); });
    if (!is_copy) paths.insert(fs::weakly_canonical(name, error));
  }
  std::vector<node::AuditCheck::File> files;
  for (const fs::path& path : paths) {
    files.push_back({path.string(), std::make_unique<std::ifstream>(path, std::ios::binary), !kept.contains(path),
                     path == fs::weakly_canonical(options.files.front(), error)});
    if (!*files.back().lines) return cannot("read", path);
  }
  return files;
}

Status check_against_map(const network::Map& map, const std::string& author, const crypto::PublicKey& key) {
  const std::optional<NodeId> node = map.network.find_node(author);
  const auto standing = node ? map.enrolment(*node).standing(key) : network::KeyStanding::kUnknown;
  if (standing == network::KeyStanding::kAccepted || standing == network::KeyStanding::kRetired) return {};
  return fail("it is signed by {}, which {}", to_hex(key),
              standing == network::KeyStanding::kRevoked
                  ? "is revoked"
                  : "is not among the keys that were given or that the map has for this node");
}

Result<network::Map> read_map(const AuditOptions& options) {
  if (options.operator_key_file.empty() || (!options.keys.empty() && options.map_file.empty())) {
    if (!options.keys.empty()) return network::Map();
    return fail("give --operator-key for a node's log, or --key for a coordinator's");
  }
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(options.operator_key_file));
  const auto read = [&](const fs::path& path) -> Result<network::Map> {
    RM_ASSIGN(const Bytes bytes, read_file(path, network::kMaxSignedMapBytes));
    return network::verify_map(bytes, operator_keys);
  };
  if (!options.map_file.empty()) return read(options.map_file);
  const node::MapSettings role{.data_dir = fs::path(options.files.front()).parent_path()};
  RM_ASSIGN(network::Map map, read(node::kept_map_path(role)));
  Result<network::Map> later_keys = read(node::kept_keys_path(role));
  if (later_keys && network::check_succession(map, *later_keys)) return later_keys;
  return map;
}

Result<AuditPassed> look(const AuditOptions& options, const network::Map& map) {
  node::AuditCheck check;
  RM_ASSIGN(check.heads, read_heads(options));
  RM_ASSIGN(check.files, open_files(options));
  const std::string author = check.heads.front().author;
  check.check_key = [&](const crypto::PublicKey& key) {
    return std::ranges::count(options.keys, key, node::parse_public_key) > 0 ? Status()
                                                                             : check_against_map(map, author, key);
  };
  const node::AuditReport report = node::check_audit_log(std::move(check));
  if (!report.faults.empty())
    return fail("the audit log is not as it was written.\n{}", fmt::join(report.faults, "\n"));
  if (report.unsigned_lines > 0) {
    return fail(
        "nothing signs the {} lines after line {}. They were added, or a crash cut them short: the next start removes "
        "those",
        report.unsigned_lines, report.last_signed_line);
  }
  std::string text =
      fmt::format("{}: lines {} to {} of the audit log of {}.\n",
                  report.unchained_lines > options.accepted_unsigned_lines ? "Valid only in part" : "Valid",
                  report.first_line, report.last_signed_line, author.empty() ? "a coordinator" : author);
  if (report.first_line > 1) text += "The earlier lines were rotated away. To check those too, name their files.\n";
  if (report.unchained_lines > 0)
    text += fmt::format("Nothing signs the {} lines before them, which are in the form of 0.3.3.\n",
                        report.unchained_lines);
  if (report.lost_lines > 0)
    text += fmt::format("It says that the lines of {} requests could not be written.\n", report.lost_lines);
  return AuditPassed{text, report.unchained_lines};
}

Status conclude_audit(const AuditOptions& options, const AuditPassed& passed) {
  fmt::print("{}", passed.text);
  if (passed.unchained_lines <= options.accepted_unsigned_lines) return {};
  RM_TRY(flush_output());
  fmt::print(stderr,
             "relaymesh: it is not known whether the unsigned lines are as they were written. Compare them with a copy "
             "from before the upgrade, and then give --accept-unsigned {}\n",
             passed.unchained_lines);
  throw CLI::RuntimeError(kUnsignedLinesStatus);
}

Status verify(const AuditOptions& options) {
  RM_ASSIGN(const network::Map map, read_map(options));
  const auto head = [&] { return read_file(node::latest_head_path(options.files.front()), 1 << 20).value_or(Bytes()); };
  for (int looks = 1;; ++looks) {
    const Bytes before = head();
    const Result<AuditPassed> verdict = look(options, map);
    if (!verdict) std::this_thread::sleep_for(kBetweenLooks);
    if (verdict || looks == kLooks || head() == before)
      return verdict.and_then([&](const AuditPassed& passed) { return conclude_audit(options, passed); });
  }
}

}  // namespace

void add_audit(CLI::App& app) {
  CLI::App& audit = *app.add_subcommand("audit", "Work with a role's audit log");
  audit.require_subcommand(1);
  CLI::App& command = *audit.add_subcommand("verify", "Find any line that was changed, added or removed");
  command.footer(
      "It exits with status 1 unless the log is as it was written, and with 3 if unsigned lines of 0.3.3 precede "
      "it.\n\n"
      "Example:\n"
      "  relaymesh audit verify /var/lib/relaymesh/gateway/audit.log --operator-key operator.pub");
  const auto options = std::make_shared<AuditOptions>();
  command
      .add_option("LOG", options->files,
                  "The log, whose rotated files are read too, and then any copies of earlier ones")
      ->required();
  command.add_option("--operator-key", options->operator_key_file, "The file of the operator's public keys")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE");
  command.add_option("--map", options->map_file,
                     "A signed map with the node's keys, instead of the one beside the log");
  command.add_option("--key", options->keys, "A public key that may sign it, such as a coordinator's")
      ->allow_extra_args(false)
      ->check(
          [](const std::string& text) { return node::parse_public_key(text) ? "" : "must be 64 hexadecimal digits"; });
  command.add_option("--head", options->heads, "A copy of a head that was kept elsewhere. The log must reach it")
      ->allow_extra_args(false);
  command
      .add_option("--accept-unsigned", options->accepted_unsigned_lines,
                  "Exit with 0 though up to this many unsigned lines precede the chain")
      ->check(CLI::NonNegativeNumber);
  on_run(command, [options] { return verify(*options); });
}

}  // namespace relaymesh::cli
