#include "cli/run.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "base/descriptor.h"
#include "cli/commands.h"

namespace relaymesh::cli {
namespace {

/// CLI11 says only "A subcommand is required", whether it is missing or misspelt.
std::string describe_misuse(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().back();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(app, error);
  std::vector<std::string> names;
  for (const CLI::App* choice : command->get_subcommands({})) {
    if (const bool hidden = choice->get_group().empty(); !hidden) names.push_back(choice->get_name());
  }
  const std::vector<std::string> unknown = command->remaining();
  return fmt::format("{}. Choose from: {}\nRun with --help for more information.\n",
                     unknown.empty() ? "A subcommand is required" : fmt::format("'{}' is not a subcommand", unknown[0]),
                     fmt::join(names, ", "));
}

/// CLI11 reads the variables of every subcommand, even one that was not chosen. Where two share an object, the
/// variable of the one would overwrite the flag of the other. So a subcommand gets its variables once it is chosen.
void defer_variables(CLI::App& command, std::vector<std::pair<CLI::Option*, std::string>>& variables) {
  for (CLI::Option* option : command.get_options()) {
    variables.emplace_back(option, option->get_envname());
    option->envname("");
  }
  for (CLI::App* child : command.get_subcommands({})) {
    if (const bool is_option_group = child->get_name().empty(); is_option_group) {
      defer_variables(*child, variables);
      continue;
    }
    std::vector<std::pair<CLI::Option*, std::string>> own;
    defer_variables(*child, own);
    child->preparse_callback([own](size_t) {
      for (const auto& [option, name] : own) option->envname(name);
    });
  }
}

/// CLI11 reads `[a,b]` as a list and `++` as the end of a subcommand, and gives `--name=` the next word as its value.
/// It leaves them alone if they end in this, which no real argument can hold.
constexpr char kShield = '\0';

/// In reverse, as CLI11 takes them.
std::vector<std::string> shielded_arguments(int argc, char** argv) {
  std::vector<std::string> words;
  for (int i = argc - 1; i > 0; --i) {
    std::string& word = words.emplace_back(argv[i]);
    if (word.ends_with(']') || word.ends_with('=') || word == "++" || word == "%%") word += kShield;
  }
  return words;
}

/// Takes the shield off every value. An empty one is most likely an unset variable, and must not pass for "not given".
void take_values_as_typed(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (const bool is_flag = option->get_expected_min() == 0; is_flag) continue;
    option->transform([](std::string value) {
      if (value.ends_with(kShield)) value.pop_back();
      if (value.empty()) throw CLI::ValidationError("the value is empty");
      return value;
    });
  }
  for (CLI::App* child : command.get_subcommands({})) take_values_as_typed(*child);
}

/// CLI11 passes over an empty variable, so the default would take its place.
void refuse_empty_variables(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const char* value = option->get_envname().empty() ? nullptr : std::getenv(option->get_envname().c_str());
    if (option->count() == 0 && value != nullptr && *value == '\0')
      throw CLI::ValidationError(option->get_envname(), "the value is empty");
  }
  for (const CLI::App* child : command.get_subcommands({})) {
    if (const bool is_option_group = child->get_name().empty(); is_option_group) refuse_empty_variables(*child);
  }
}

/// The next file to be opened would take a closed stream's number, and the output with it. Writes to these fail.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

/// The kernel spares the first process of a container from every signal that it has no handler for.
void end_on_signals_as_init() {
  if (::getpid() != 1) return;
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    std::signal(number, [](int received) { ::_exit(128 + received); });
  }
}

int report(const Status& status) {
  if (!status) std::fputs(fmt::format("relaymesh: {}\n", status.error().message).c_str(), stderr);
  return status ? 0 : 1;
}

int parse_and_run(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(shielded_arguments(argc, argv));
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::system_error& error) {
    // As {fmt} reports a failed write.
    return report(fail("{}", error.what()));
  }
}

}  // namespace

Status flush_output() {
  if (std::fflush(stdout) != 0) return cannot("write", "the output");
  if (std::ferror(stdout) != 0) return fail("cannot write the output");
  return {};
}

void on_run(CLI::App& command, std::function<Status()> action) {
  command.callback([&command, action = std::move(action)] {
    refuse_empty_variables(command);
    if (report(action()) != 0) throw CLI::RuntimeError(1);
  });
}

int run(CLI::App& app, int argc, char** argv) {
  app.set_version_flag("--version", RELAYMESH_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_misuse);
  std::vector<std::pair<CLI::Option*, std::string>> unused;
  defer_variables(app, unused);
  take_values_as_typed(app);
  const int status = parse_and_run(app, argc, argv);
  return status != 0 ? status : report(flush_output());
}

int run(int argc, char** argv) {
  occupy_closed_streams();
  end_on_signals_as_init();
  CLI::App app("Carries settlement batches between banks through untrusted relays.", "relaymesh");
  add_plan(app);
  add_roles(app);
  add_key(app);
  add_map(app);
  add_may_stop(app);
  add_history(app);
  add_bill(app);
  add_incidents(app);
  add_store(app);
  add_receipt(app);
  add_bundle(app);
  add_audit(app);
  add_send(app);
  add_withdraw(app);
  add_receive(app);
  add_status(app);
  add_trace(app);
  add_folders(app);
  add_files(app);
  add_fork(app);
  add_statement(app);
  add_group(app);
  add_leftovers(app);
  add_lab(app);
  return run(app, argc, argv);
}

}  // namespace relaymesh::cli
