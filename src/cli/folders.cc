#include "bank/hot_folders.h"
#include "cli/gateway_access.h"

namespace relaymesh::cli {
namespace {

struct FoldersOptions {
  GatewayAccess gateway;
  std::string root;
  double settle_seconds = 0;
  bool require_ready = false;
};

Status serve(const FoldersOptions& options) {
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  bank::DropRules rules{.require_marker = options.require_ready};
  if (options.settle_seconds > 0) rules.settle = from_seconds(options.settle_seconds);
  return bank::serve_hot_folders(gateway, options.root, rules);
}

}  // namespace

void add_folders(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("folders", "Send and receive through hot folders, until stopped");
  const auto options = std::make_shared<FoldersOptions>();
  command.add_option("ROOT", options->root, "The folder that holds them all")->required();
  command
      .add_option("--settle", options->settle_seconds,
                  "Also take a file that is written in place, once it has been unchanged for this long. If its writer "
                  "dies, half of it is sent")
      ->check(CLI::Range(0.1, 86400.0).description(""))
      ->type_name("SECONDS");
  command.add_flag("--require-ready", options->require_ready, "Take a file only once NAME.ready is beside it");
  options->gateway.add_options(command);
  command.footer(
      "Under ROOT:\n"
      "  outbox/PEER   rename files into here, or create NAME.ready beside each\n"
      "  sent/PEER     files that the peer has stored, with their receipts in receipts/PEER\n"
      "  failed/PEER   files that were refused, or are duplicates\n"
      "  reasons/PEER  why a file failed, or waits\n"
      "  inbox/PEER    the peer's batches, named SEQ-NAME; remove each to collect it\n\n"
      "Example:\n"
      "  relaymesh folders /srv/relaymesh");
  on_run(command, [options] { return serve(*options); });
}

}  // namespace relaymesh::cli
