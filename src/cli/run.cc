#include "cli/run.h"

#include "cli/commands.h"

namespace relaymesh::cli {

void on_run(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      fmt::print(stderr, "relaymesh: {}\n", status.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

int run(int argc, char** argv) {
  CLI::App app("Carries settlement batches between banks through untrusted relays.", "relaymesh");
  app.set_version_flag("--version", RELAYMESH_VERSION);
  app.require_subcommand(1);
  add_plan(app);
  add_roles(app);
  add_key(app);
  add_map(app);
  add_bill(app);
  add_store(app);
  add_receipt(app);
  add_send(app);
  add_receive(app);
  add_status(app);
  add_folders(app);
  add_fork(app);
  add_lab(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace relaymesh::cli
