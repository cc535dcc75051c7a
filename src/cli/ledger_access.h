#pragma once

#include "admin/ledger.h"
#include "cli/coordinator_access.h"

namespace relaymesh::cli {

/// How a command reads the ledger.
class LedgerAccess {
 public:
  /// Gives `--operator-key`, which `open` needs.
  CLI::Option* add_options(CLI::App& command);
  /// This object outlives the ledger.
  Result<admin::Ledger> open();

 private:
  CoordinatorAccess coordinator_;
  std::string operator_key_file_;
};

/// On standard error.
void print_findings(const admin::Findings& findings);
/// How much of the period lies before `until`.
double seconds_of(admin::Period period, WallTime until);

}  // namespace relaymesh::cli
