#include "cli/ledger_access.h"

#include <fmt/format.h>

#include "node/coordinator_client.h"
#include "node/operator_keys_file.h"

namespace relaymesh::cli {
namespace {

/// For a map, or for one bank's pages of a day.
constexpr size_t kMaxAnswerBytes = size_t{1} << 28;

}  // namespace

CLI::Option* LedgerAccess::add_options(CLI::App& command) {
  coordinator_.add_options(command);
  return command.add_option("--operator-key", operator_key_file_, "The file of the operator's public keys")
      ->envname("RELAYMESH_OPERATOR_KEY_FILE");
}

Result<admin::Ledger> LedgerAccess::open() {
  if (operator_key_file_.empty()) return fail("the ledger is checked against the operator's keys: give --operator-key");
  RM_ASSIGN(const auto operator_keys, node::read_operator_keys(operator_key_file_));
  const auto get = [this](const std::string& target) -> Result<Result<Buffer>> {
    auto answer = coordinator_.ask({.target = target, .max_gathered_bytes = kMaxAnswerBytes});
    // An answer that is too large, or cut short, says nothing of the next one, so long as the coordinator is there.
    if (!answer && !coordinator_.ask({.target = "/healthz"})) return tl::unexpected(answer.error());
    return Result<Result<Buffer>>(tl::in_place, node::successful_body(std::move(answer)));
  };
  return admin::Ledger::open(get, operator_keys);
}

void print_findings(const admin::Findings& findings) {
  for (const std::string& note : findings.notes) fmt::print(stderr, "Note: {}.\n", note);
  for (const std::string& lack : findings.lacks) fmt::print(stderr, "Missing: {}.\n", lack);
}

double seconds_of(admin::Period period, WallTime until) {
  const WallTime end = std::min<WallTime>(period.last + std::chrono::days(1), until);
  return std::max(std::chrono::duration<double>(end - WallTime(period.first)).count(), 0.0);
}

}  // namespace relaymesh::cli
