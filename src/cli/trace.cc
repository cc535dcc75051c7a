#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;
using bank::text_at;

struct TraceOptions {
  GatewayAccess gateway;
  PeerChannel peer;
  std::string id;
  std::string property;
  bool json = false;
};

void print_batch(const std::string& peer, const json::value& batch) {
  const std::string state = text_at(batch, "/state");
  fmt::print("Batch {} {} {}, {:?}, {}: {}\n", bank::count_at(batch, "/seq"),
             text_at(batch, "/direction") == "sent" ? "to" : "from",
             PeerChannel(peer, text_at(batch, "/channel")).label(), text_at(batch, "/id"),
             format_bytes(bank::number_at(batch, "/bytes")), state);
  fmt::print("  SHA-256:   {}\n", text_at(batch, "/sha256"));
  const std::string accepted = text_at(batch, "/accepted_at");
  fmt::print("  Accepted:  {}\n", accepted.empty() ? "not known" : accepted);
  if (bank::has(batch, "/stored_at")) fmt::print("  Stored:    {}\n", text_at(batch, "/stored_at"));
  if (bank::has(batch, "/expires_at")) fmt::print("  Expires:   {}\n", text_at(batch, "/expires_at"));
  if (bank::has(batch, "/properties")) fmt::print("  Properties: {}\n", json::serialize(batch.at("properties")));
  if (bank::has(batch, "/withdrawn")) fmt::print("  Withdrawn: asked for, and {} has yet to decide\n", peer);
  if (state == "pending") fmt::print("  Sent:      {}\n", format_bytes(bank::number_at(batch, "/sent_bytes")));
  if (bank::has(batch, "/delivery")) fmt::print("  Delivery:  not known, since {} has not answered\n", peer);
  fmt::print("  Cause:     {} ({})\n", text_at(batch, "/explanation"), text_at(batch, "/cause"));
  fmt::print("  Next step: {}\n", text_at(batch, "/next_step"));
}

Status trace(const TraceOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  const std::string query = options.property.empty() ? "" : "?property=" + io::percent_encode(options.property);
  RM_ASSIGN(
      const json::value found,
      client.get(bank::peer_path("trace", options.peer, "/" + io::percent_encode(options.id) + query), "/batches"));
  if (options.json) {
    fmt::print("{}\n", json::serialize(found));
  } else {
    for (const json::value& batch : bank::list_at(found, "/batches")) print_batch(options.peer.peer, batch);
    for (const json::value& warning : bank::list_at(found, "/warnings"))
      fmt::print("Warning: {}\n", text_at(warning, ""));
  }
  if (text_at(found, "/batches/0/state") == "in_doubt") return fail("the latest batch of that name is in doubt");
  return {};
}

}  // namespace

void add_trace(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("trace", "Say where a batch is, what it waits for, and what to do");
  const auto options = std::make_shared<TraceOptions>();
  command.add_option("PEER", options->peer.peer, "The other bank, in either direction")->required();
  add_channel_option(command, options->peer.channel, "Only this channel, and not all");
  command.add_option("ID", options->id, "The batch's id, or its file's name")->required();
  command.add_option("--property", options->property, "Look for batches with ID as the value of this property")
      ->type_name("NAME");
  command.add_flag("--json", options->json, "Print the answer of GET /v1/trace/PEER/ID");
  options->gateway.add_options(command);
  command.footer(
      "The latest batch of that name comes first. It exits with status 1 if the gateway knows none,\n"
      "or the latest is in doubt or was dropped.\n\n"
      "Examples:\n"
      "  relaymesh trace bank-02 close-0105-7.xml\n"
      "  relaymesh trace bank-02 --property correlation-id 8a562c67");
  on_run(command, [options] { return trace(*options); });
}

}  // namespace relaymesh::cli
