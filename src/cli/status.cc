#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "bank/fields.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"
#include "cli/text_table.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;
using bank::count_at;
using bank::flag_at;
using bank::list_at;
using bank::number_at;
using bank::text_at;

struct StatusOptions {
  GatewayAccess gateway;
  std::string peer;
  bool json = false;
};

std::string describe_plan(const json::value& session) {
  const size_t links = list_at(session, "/plan/links").size();
  if (links == 0) return "none";
  return fmt::format("{}, {} links{}", text_at(session, "/plan/kind"), links,
                     flag_at(session, "/standing_by") ? ", standing by" : "");
}

/// What the state means for the bank, unless all is well.
std::string explain(const json::value& session) {
  const std::string state = text_at(session, "/state");
  const std::string to = text_at(session, "/to");
  std::vector<std::string> cut;
  for (const json::value& relay : list_at(session, "/cut")) cut.push_back(text_at(relay, ""));
  const std::string limit = cut.empty() ? "" : fmt::format(" (limited by {})", fmt::join(cut, ", "));
  if (state == "forked") return fmt::format("stopped: see `relaymesh fork list {}`", to);
  if (state == "infeasible") return fmt::format("too few routes{}: new batches are refused", limit);
  if (state == "degraded") return fmt::format("still sending, with less surplus than z asks{}", limit);
  if (state == "peer_down") return "the other gateway does not answer: batches wait in the spool";
  return flag_at(session, "/catching_up") ? "comparing chains with the other gateway" : "";
}

void print_outbound(const json::array& sessions) {
  std::vector<TextRow> rows{{"TO", "STATE", "Z", "PLAN", "RECEIPTS", "PENDING", "BILLED", ""}};
  for (const json::value& session : sessions) {
    const uint64_t pending = count_at(session, "/backlog/batches");
    rows.push_back(
        {text_at(session, "/to"), text_at(session, "/state"), std::to_string(count_at(session, "/z")),
         describe_plan(session), std::to_string(count_at(session, "/receipted_through")),
         pending == 0 ? "0" : fmt::format("{} ({})", pending, format_bytes(number_at(session, "/backlog/bytes"))),
         fmt::format("${:.4f}", number_at(session, "/dollars/total")), explain(session)});
  }
  fmt::print("\n");
  print_table(rows);
}

std::string inbound_state(const json::value& session) {
  for (const char* flag : {"forked", "full", "catching_up", "connected"}) {
    if (flag_at(session, fmt::format("/{}", flag))) return flag;
  }
  return "not connected";
}

void print_inbound(const json::array& sessions) {
  std::vector<TextRow> rows{{"FROM", "STATE", "STORED", "COLLECTED", "UNDECODABLE"}};
  for (const json::value& session : sessions) {
    rows.push_back(
        {text_at(session, "/from"), inbound_state(session), std::to_string(count_at(session, "/stored_through")),
         std::to_string(count_at(session, "/collected_through")), std::to_string(count_at(session, "/undecodable"))});
  }
  fmt::print("\n");
  print_table(rows);
}

void print_plan(const json::value& session) {
  std::vector<TextRow> rows{{"LINK", fmt::format("SYMBOLS FOR {}", count_at(session, "/plan/source_symbols"))}};
  for (const json::value& link : list_at(session, "/plan/links")) {
    rows.push_back({text_at(link, "/from") + " > " + text_at(link, "/to"), std::to_string(count_at(link, "/symbols"))});
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

void print_evidence(const json::array& links) {
  for (const json::value& link : links) {
    fmt::print("  {} > {}: {}, {:.0f} s ago\n", text_at(link, "/from"), text_at(link, "/to"), text_at(link, "/fault"),
               number_at(link, "/age_ms") / 1000);
  }
}

void print_faults(const json::value& view) {
  if (const json::array& links = list_at(view, "/failing_links"); !links.empty()) {
    fmt::print("\nFailing links:\n");
    print_evidence(links);
  }
  for (const json::value& suspect : list_at(view, "/suspects")) {
    fmt::print("\nSuspect relay {}:\n", text_at(suspect, "/relay"));
    print_evidence(list_at(suspect, "/evidence"));
  }
  if (const std::string failure = text_at(view, "/disk_failure"); !failure.empty()) {
    fmt::print("\nThe disk has failed, and nothing is confirmed until a restart: {}\n", failure);
  }
}

Status show_status(const StatusOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  const std::string query = options.peer.empty() ? "" : "?peer=" + io::percent_encode(options.peer);
  RM_ASSIGN(const json::value view, client.get("/v1/sessions" + query));
  if (options.json) {
    fmt::print("{}\n", json::serialize(view));
    return {};
  }
  fmt::print("Gateway of {}, on map version {}\n", text_at(view, "/gateway"), count_at(view, "/map_version"));
  const json::array& sessions = list_at(view, "/sessions");
  if (!sessions.empty()) print_outbound(sessions);
  if (!list_at(view, "/inbound").empty()) print_inbound(list_at(view, "/inbound"));
  if (!options.peer.empty() && !sessions.empty()) print_plan(sessions.front());
  print_faults(view);
  return {};
}

}  // namespace

void add_status(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show a gateway's sessions, backlogs, bill and suspects");
  const auto options = std::make_shared<StatusOptions>();
  command.add_option("PEER", options->peer, "Only this bank, with the plan's links");
  command.add_flag("--json", options->json, "Print the answer of GET /v1/sessions");
  options->gateway.add_options(command);
  command.footer(
      "The bill counts from the gateway's start.\n\n"
      "Examples:\n"
      "  relaymesh status\n"
      "  relaymesh status bank-02 --gateway https://gateway.example:7480 --token-file api.token");
  on_run(command, [options] { return show_status(*options); });
}

}  // namespace relaymesh::cli
