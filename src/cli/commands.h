#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace relaymesh::cli {

/// Makes `action` the body of a subcommand. An error is printed, and the program exits with status 1.
void on_run(CLI::App& command, std::function<Status()> action);

// Each adds its subcommands to the program, from the file of the same name.
void add_plan(CLI::App& app);
void add_send(CLI::App& app);
void add_receive(CLI::App& app);
void add_status(CLI::App& app);
void add_folders(CLI::App& app);
void add_fork(CLI::App& app);
void add_roles(CLI::App& app);
void add_key(CLI::App& app);
void add_map(CLI::App& app);
void add_bill(CLI::App& app);
void add_store(CLI::App& app);
void add_receipt(CLI::App& app);
void add_lab(CLI::App& app);

}  // namespace relaymesh::cli
