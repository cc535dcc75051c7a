#include "cli/folder_choices.h"
#include "cli/gateway_access.h"

namespace relaymesh::cli {
namespace {

struct FoldersOptions {
  GatewayAccess gateway;
  FolderChoices choices;
  std::string root;
};

Status serve(const FoldersOptions& options) {
  RM_ASSIGN(bank::FolderRules rules, options.choices.rules_for(options.root));
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  return bank::serve_hot_folders(gateway, options.root, std::move(rules));
}

}  // namespace

void add_folders(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("folders", "Send and receive through hot folders, until stopped");
  const auto options = std::make_shared<FoldersOptions>();
  command.add_option("ROOT", options->root, "The folder that holds them all")->required();
  options->choices.add_options(command);
  options->gateway.add_options(command);
  command.footer(
      "Under ROOT:\n"
      "  outbox/PEER   put each file here, with the output of sha256sum as NAME.sha256\n"
      "  sent/PEER     files that the peer has stored, with their receipts in receipts/PEER\n"
      "  failed/PEER   files that were refused, or are duplicates\n"
      "  reasons/PEER  why a file failed, or waits\n"
      "  inbox/PEER    the peer's batches, named SEQ-NAME\n"
      "  done/PEER     move each of those here once it is imported, which collects it\n\n"
      "A rule for sending may be for only some FILES: PEER, PATTERN or PEER/PATTERN. The narrowest wins.\n\n"
      "Examples:\n"
      "  relaymesh folders /srv/relaymesh\n"
      "  relaymesh folders /srv/relaymesh --require-ready=bank-02 --settle 'bank-03/*.xml=30' --collect "
      "bank-03=removed");
  on_run(command, [options] { return serve(*options); });
}

}  // namespace relaymesh::cli
