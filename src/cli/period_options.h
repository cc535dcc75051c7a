#pragma once

#include "admin/period.h"
#include "cli/commands.h"

namespace relaymesh::cli {

WallTime wall_time();

/// `--from` and `--to`.
class PeriodOptions {
 public:
  /// This object outlives the command.
  void add_options(CLI::App& command);
  [[nodiscard]] Result<admin::Period> resolve() const;

 private:
  std::string from_;
  std::string to_;
};

}  // namespace relaymesh::cli
