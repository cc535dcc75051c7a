#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "cli/gateway_access.h"

namespace relaymesh::cli {
namespace {

struct StatementOptions {
  GatewayAccess gateway;
  PeerChannel peer;
  std::optional<uint64_t> through;
};

Status print_statement(const StatementOptions& options, const std::string& direction) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  boost::json::object body;
  if (options.through) body["through"] = *options.through;
  RM_ASSIGN(const boost::json::value statement,
            client.ask(bank::peer_path("statements", options.peer, direction), body, "/signature"));
  fmt::print("{}\n", boost::json::serialize(statement));
  return {};
}

CLI::App& add_direction(CLI::App& parent, const char* name, const char* description, StatementOptions& options) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("PEER", options.peer.peer, "The other bank")->required();
  add_channel_option(command, options.peer.channel);
  options.gateway.add_options(command);
  return command;
}

}  // namespace

void add_statement(CLI::App& app) {
  CLI::App& statement = *app.add_subcommand("statement", "Sign how far a session went, as it leaves the map");
  statement.require_subcommand(1);
  statement.footer(
      "Give the output to the operator, who puts it in the map. A restored disk then knows what it lacks.\n\n"
      "Examples:\n"
      "  relaymesh statement to bank-02 > bank-01-to-bank-02.json\n"
      "  relaymesh statement from bank-03 --through 1207 > bank-01-from-bank-03.json");
  const auto options = std::make_shared<StatementOptions>();
  on_run(add_direction(statement, "to", "As the sender, once it is closing and empty, or has just left", *options),
         [options] { return print_statement(*options, "/sent"); });
  CLI::App& receiving = add_direction(statement, "from", "As the receiver, once it has left the map", *options);
  receiving
      .add_option("--through", options->through,
                  "Its last batch, by receipts that you have compared. This disk then waits for none that it lacks")
      ->check(CLI::NonNegativeNumber.description(""))
      ->type_name("SEQ");
  on_run(receiving, [options] { return print_statement(*options, "/received"); });
}

}  // namespace relaymesh::cli
