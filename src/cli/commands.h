#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace relaymesh::cli {

/// Makes `action` the body of a subcommand. An error is printed, and the program exits with status 1.
void on_run(CLI::App& command, std::function<Status()> action);

/// Runs the subcommand of `app` that the command line names, and returns the exit status.
int run(CLI::App& app, int argc, char** argv);

/// Replaces this process with the program of that name in its own folder. Returns only if that fails.
Status become(std::string_view name, std::vector<std::string> words);

inline constexpr const char* kLabDescription = "Run a whole mesh on this machine, with emulated links and faults";

// Each adds its subcommands to the program, from the file of the same name.
void add_plan(CLI::App& app);
void add_send(CLI::App& app);
void add_withdraw(CLI::App& app);
void add_receive(CLI::App& app);
void add_status(CLI::App& app);
void add_trace(CLI::App& app);
void add_folders(CLI::App& app);
void add_files(CLI::App& app);
void add_fork(CLI::App& app);
void add_statement(CLI::App& app);
void add_group(CLI::App& app);
void add_take_over(CLI::App& group);
void add_leftovers(CLI::App& app);
void add_roles(CLI::App& app);
void add_key(CLI::App& app);
void add_map(CLI::App& app);
void add_may_stop(CLI::App& app);
void add_history(CLI::App& app);
void add_bill(CLI::App& app);
void add_incidents(CLI::App& app);
void add_store(CLI::App& app);
void add_receipt(CLI::App& app);
void add_audit(CLI::App& app);
void add_bundle(CLI::App& app);
void add_lab(CLI::App& app);

}  // namespace relaymesh::cli
