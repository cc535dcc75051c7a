#include "bank/hot_folders.h"
#include "cli/gateway_access.h"

namespace relaymesh::cli {
namespace {

struct FoldersOptions {
  GatewayAccess gateway;
  std::string root;
  double settle_seconds = to_seconds(bank::DropRules().settle);
  bool require_ready = false;
};

Status serve(const FoldersOptions& options) {
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  return bank::serve_hot_folders(gateway, options.root, {from_seconds(options.settle_seconds), options.require_ready});
}

}  // namespace

void add_folders(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("folders", "Send and receive through hot folders, until stopped");
  const auto options = std::make_shared<FoldersOptions>();
  command.add_option("ROOT", options->root, "The folder that holds them all")->required();
  command.add_option("--settle", options->settle_seconds, "How long a file must stay unchanged before it is taken")
      ->check(CLI::Range(0.1, 86400.0).description(""))
      ->type_name("SECONDS")
      ->capture_default_str();
  command.add_flag("--require-ready", options->require_ready, "Take a file only once NAME.ready is beside it");
  options->gateway.add_options(command);
  command.footer(
      "Under ROOT:\n"
      "  outbox/PEER   put files here; the name is the batch's id\n"
      "  sent/PEER     files that the peer has stored, with their receipts in receipts/PEER\n"
      "  failed/PEER   files that were refused, with the cause in reasons/PEER\n"
      "  inbox/PEER    the peer's batches, named SEQ-ID\n\n"
      "Example:\n"
      "  relaymesh folders /srv/relaymesh");
  on_run(command, [options] { return serve(*options); });
}

}  // namespace relaymesh::cli
