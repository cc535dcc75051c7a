#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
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

/// With more peers than this, each table and list is cut to a few lines.
constexpr size_t kMostPeersInFull = 20;
constexpr size_t kBriefLines = 8;
constexpr size_t kBriefEvidence = 2;
/// The idle sender of a large mesh may be this quiet too, so the state then says only what is known.
constexpr double kLeastShownSilenceSeconds = 10;

struct StatusOptions {
  GatewayAccess gateway;
  std::string peer;
  std::string channel;
  bool json = false;
  bool all = false;
};

enum class Trouble : uint8_t { kNone, kSome, kStopped };

struct PeerRow {
  TextRow cells;
  Trouble trouble = Trouble::kNone;
  double waiting = 0;
  double carried = 0;
};

/// If not all fit, shows the worst and then the busiest.
void print_peers(const TextRow& titles, std::vector<PeerRow> peers, size_t most) {
  if (peers.size() > most) {
    std::ranges::stable_sort(peers, std::greater(),
                             [](const PeerRow& peer) { return std::tuple(peer.trouble, peer.waiting, peer.carried); });
  }
  std::vector<TextRow> rows{titles};
  size_t hidden_troubles = 0;
  for (PeerRow& peer : peers) {
    if (rows.size() <= most) {
      rows.push_back(std::move(peer.cells));
    } else if (peer.trouble != Trouble::kNone) {
      ++hidden_troubles;
    }
  }
  fmt::print("\n");
  print_table(rows);
  if (peers.size() <= most) return;
  fmt::print("and {} more, {} in trouble. --all lists them.\n", peers.size() - most,
             hidden_troubles == 0 ? "none" : std::to_string(hidden_troubles));
}

std::string describe_plan(const json::value& session) {
  const size_t links = list_at(session, "/plan/links").size();
  if (links == 0) return "none";
  return fmt::format("{}, {} links{}", text_at(session, "/plan/kind"), links,
                     flag_at(session, "/standing_by") ? ", standing by" : "");
}

std::string problem_of(const json::value& session) {
  if (!bank::has(session, "/problem")) return "";
  return fmt::format("{}: {}", text_at(session, "/problem/explanation"), text_at(session, "/problem/next_step"));
}

std::string describe_degraded(const json::value& session) {
  std::vector<std::string> cut;
  for (const json::value& relay : list_at(session, "/cut")) cut.push_back(text_at(relay, ""));
  for (const json::value& link : list_at(session, "/cut_links"))
    cut.push_back(text_at(link, "/from") + " > " + text_at(link, "/to"));
  const std::string_view verb = flag_at(session, "/cut_has_failed") ? "restore" : "limited by";
  return "still sending, with less surplus than z asks" +
         (cut.empty() ? "" : fmt::format(" ({} {})", verb, fmt::join(cut, ", ")));
}

/// What the state means for the bank, unless all is well.
std::string explain(const json::value& session) {
  std::vector<std::string> parts;
  const bool has_problem = bank::has(session, "/problem");
  if (has_problem) {
    parts.push_back(problem_of(session));
  } else if (text_at(session, "/state") == "degraded") {
    parts.push_back(describe_degraded(session));
  } else if (const std::string hold = text_at(session, "/held_by"); hold != "none") {
    parts.push_back("held by: " + hold);
  }
  if (const std::string code = text_at(session, "/refusing"); !code.empty()) {
    parts.push_back(fmt::format("new batches are refused ({})", code));
  } else if (has_problem) {
    parts.emplace_back("batches wait in the spool");
  }
  if (const uint64_t stopped = count_at(session, "/stopped_batches"); stopped > 0)
    parts.push_back(fmt::format("{} stopped with no receipt, since the gateway started", stopped));
  const double ahead = number_at(session, "/peer_clock_ahead_seconds");
  if (ahead != 0) parts.push_back(fmt::format("its clock is out by {:+.0f} s", ahead));
  return fmt::to_string(fmt::join(parts, "; "));
}

void print_compression(const json::array& sessions) {
  double streamed = 0;
  double saved = 0;
  double saving = 0;
  std::vector<std::string> limited;
  for (const json::value& session : sessions) {
    streamed += number_at(session, "/streamed_batch_bytes");
    saved += number_at(session, "/compression_saved_bytes");
    saving += number_at(session, "/compression_would_save_bytes");
    if (bank::flag_at(session, "/compression_limited_by_peer")) limited.push_back(text_at(session, "/to"));
  }
  saving = std::min(saving, streamed - saved);
  if (!limited.empty()) {
    fmt::print("\nThese peers allow less compression than this bank chose: {:.300}\n",
               fmt::to_string(fmt::join(limited, ", ")));
  }
  if (saved > 0) {
    fmt::print("\nCompression has saved {}, or {:.0f}% of the {} sent.\n", format_bytes(saved), 100 * saved / streamed,
               format_bytes(streamed));
  }
  if (saving <= streamed / 100) return;
  fmt::print("\nSome text goes uncompressed. Full compression would have saved about {:.0f}% of the {} sent: see {}.\n",
             100 * saving / streamed, format_bytes(streamed), "batches.compression");
}

/// Prints the first of the items, and says how many more there are.
template <typename Print>
void print_some(const json::array& items, size_t most, Print print) {
  for (size_t at = 0; at < std::min(items.size(), most); ++at) print(items[at]);
  if (items.size() > most) fmt::print("  and {} more\n", items.size() - most);
}

void print_folders(const json::value& view, size_t most) {
  if (!bank::has(view, "/hot_folders")) return;
  std::vector<PeerRow> rows;
  for (const json::value& peer : list_at(view, "/hot_folders/peers")) {
    const bool needs_help = count_at(peer, "/failed_files") + count_at(peer, "/vanished_files") > 0;
    PeerRow& row = rows.emplace_back(PeerRow{{text_at(peer, "/peer")}, needs_help ? Trouble::kSome : Trouble::kNone});
    for (const char* count :
         {"/waiting_files", "/sending_files", "/failed_files", "/unread_files", "/vanished_files"}) {
      row.cells.push_back(std::to_string(count_at(peer, count)));
      row.waiting += number_at(peer, count);
    }
    const std::string oldest = text_at(peer, "/oldest_unread");
    row.cells.push_back(oldest.empty() ? "" : fmt::format("nothing more is collected before {}", oldest));
  }
  print_peers({"HOT FOLDERS", "WAITING", "SENDING", "FAILED", "UNREAD", "VANISHED", ""}, std::move(rows), most);
  print_some(list_at(view, "/hot_folders/problems"), most,
             [](const json::value& problem) { fmt::print("  {}\n", text_at(problem, "")); });
  if (const double age = number_at(view, "/hot_folders/age_ms") / 1000; age > 10) {
    fmt::print("The hot folders last reported {:.0f} s ago, and may have stopped.\n", age);
  }
}

Trouble outbound_trouble(const json::value& session) {
  if (!text_at(session, "/refusing").empty()) return Trouble::kStopped;
  return bank::has(session, "/problem") || text_at(session, "/state") != "protected" ? Trouble::kSome : Trouble::kNone;
}

void print_outbound(const json::array& sessions, size_t most) {
  std::vector<PeerRow> rows;
  for (const json::value& session : sessions) {
    const uint64_t pending = count_at(session, "/backlog/batches");
    const double bytes = number_at(session, "/backlog/bytes");
    const double dollars = number_at(session, "/dollars/total");
    TextRow cells{text_at(session, "/to"),
                  text_at(session, "/state"),
                  std::to_string(count_at(session, "/z")),
                  describe_plan(session),
                  std::to_string(count_at(session, "/receipted_through")),
                  pending == 0 ? "0" : fmt::format("{} ({})", pending, format_bytes(bytes)),
                  bank::has(session, "/channel") ? "" : fmt::format("${:.4f}", dollars),
                  explain(session)};
    rows.push_back({std::move(cells), outbound_trouble(session), bytes, dollars});
  }
  print_peers({"TO", "STATE", "Z", "PLAN", "RECEIPTS", "PENDING", "BILLED", ""}, std::move(rows), most);
}

std::string inbound_state(const json::value& session) {
  for (const char* flag : {"removed", "forked", "full", "catching_up"}) {
    if (flag_at(session, fmt::format("/{}", flag))) return flag;
  }
  const double silence = number_at(session, "/silent_ms") / 1000;
  if (silence >= kLeastShownSilenceSeconds) return fmt::format("not heard for {:.0f} s", silence);
  return flag_at(session, "/connected") ? "connected" : "not connected";
}

void print_inbound(const json::array& sessions, size_t most) {
  std::vector<PeerRow> rows;
  for (const json::value& session : sessions) {
    TextRow cells{text_at(session, "/from"),
                  inbound_state(session),
                  std::to_string(count_at(session, "/stored_through")),
                  std::to_string(count_at(session, "/collected_through")),
                  std::to_string(count_at(session, "/undecodable")),
                  problem_of(session)};
    const double stored = number_at(session, "/stored_through");
    const bool is_stopped = flag_at(session, "/forked") || flag_at(session, "/full");
    const Trouble lesser = bank::has(session, "/problem") ? Trouble::kSome : Trouble::kNone;
    rows.push_back({std::move(cells), is_stopped ? Trouble::kStopped : lesser,
                    stored - number_at(session, "/collected_through"), stored});
  }
  print_peers({"FROM", "STATE", "STORED", "COLLECTED", "UNDECODABLE", ""}, std::move(rows), most);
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

void print_evidence(const json::array& links, size_t most) {
  print_some(links, most, [](const json::value& link) {
    fmt::print("  {} > {}: {}, {:.0f} s ago\n", text_at(link, "/from"), text_at(link, "/to"), text_at(link, "/fault"),
               number_at(link, "/age_ms") / 1000);
  });
}

void print_faults(const json::value& view, size_t most, size_t most_evidence) {
  if (const json::array& links = list_at(view, "/failing_links"); !links.empty()) {
    fmt::print("\nFailing links:\n");
    print_evidence(links, most);
  }
  print_some(list_at(view, "/suspects"), most, [&](const json::value& suspect) {
    fmt::print("\nSuspect relay {}:\n", text_at(suspect, "/relay"));
    print_evidence(list_at(suspect, "/evidence"), most_evidence);
  });
  for (const json::value& problem : list_at(view, "/problems")) fmt::print("\nWarning: {}\n", text_at(problem, ""));
}

/// Each named channel follows its session, with that one's members where it has none of its own.
json::array with_channels(const json::array& sessions, const std::string& peer_key, const std::string& only) {
  json::array rows;
  for (const json::value& session : sessions) {
    if (only.empty()) rows.push_back(session);
    for (const json::value& channel : list_at(session, "/channels")) {
      const std::string name = text_at(channel, "/channel");
      if (!channel.is_object() || (!only.empty() && name != only)) continue;
      json::object row = channel.get_object();
      row[peer_key] = PeerChannel(text_at(session, "/" + peer_key), name).label();
      row.insert(session.get_object().begin(), session.get_object().end());
      rows.emplace_back(std::move(row));
    }
  }
  return rows;
}

Status show_status(const StatusOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  std::string query = options.peer.empty() ? "" : "?peer=" + io::percent_encode(options.peer);
  if (!options.channel.empty()) query += "&channel=" + options.channel;
  RM_ASSIGN(const json::value view, client.get("/v1/sessions" + query, "/sessions"));
  if (options.json) {
    fmt::print("{}\n", json::serialize(view));
    return {};
  }
  fmt::print("Gateway of {}, on map version {}\n", text_at(view, "/gateway"), count_at(view, "/map_version"));
  const json::array& sessions = list_at(view, "/sessions");
  const json::array& inbound = list_at(view, "/inbound");
  const bool is_brief = !options.all && std::max(sessions.size(), inbound.size()) > kMostPeersInFull;
  const size_t most = is_brief ? kBriefLines : SIZE_MAX;
  print_faults(view, most, is_brief ? kBriefEvidence : SIZE_MAX);
  if (!sessions.empty()) print_outbound(with_channels(sessions, "to", options.channel), most);
  if (!inbound.empty()) print_inbound(with_channels(inbound, "from", options.channel), most);
  if (!options.peer.empty() && !sessions.empty()) print_plan(sessions.front());
  print_folders(view, most);
  print_compression(with_channels(sessions, "to", options.channel));
  return {};
}

}  // namespace

void add_status(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show a gateway's sessions, backlogs, bill and suspects");
  const auto options = std::make_shared<StatusOptions>();
  CLI::Option* peer = command.add_option("PEER", options->peer, "Only this bank, with the plan's links");
  add_channel_option(command, options->channel, "Only this channel of that bank")->needs(peer);
  command.add_flag("--all", options->all, "List every peer, even if there are over 20");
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
