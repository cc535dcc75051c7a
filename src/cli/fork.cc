#include <boost/json/serialize.hpp>
#include <thread>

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
using bank::text_at;

constexpr Duration kOutcomesPatience = 10s;

struct ForkOptions {
  GatewayAccess gateway;
  PeerChannel peer;
  bool json = false;
  std::vector<std::string> resend;
  bool resend_all = false;
  bool drop_all = false;
};

/// A batch that was stopped, or is being withdrawn, has no receipt.
std::string receipt_of(const json::value& batch) {
  if (const std::string outcome = text_at(batch, "/outcome"); !outcome.empty()) return "no: " + outcome;
  if (flag_at(batch, "/withdrawn")) return "no: withdrawn";
  return flag_at(batch, "/had_receipt") ? "yes" : "no";
}

void print_fork(const PeerChannel& peer, const json::value& fork) {
  fmt::print("The session to {} is stopped: {}\nThe chains agree through batch {}, and {} has {}.\n\n", peer.label(),
             text_at(fork, "/reason"), count_at(fork, "/agreed_through"), peer.peer,
             count_at(fork, "/receiver_through"));
  if (list_at(fork, "/in_doubt").empty()) return fmt::print("No batch is in doubt.\n");
  std::vector<TextRow> rows{{"SEQ", "SIZE", "HAD RECEIPT", "CAN RESEND", "SHA-256", "ID"}};
  for (const json::value& batch : list_at(fork, "/in_doubt")) {
    rows.push_back({std::to_string(count_at(batch, "/seq")), format_bytes(bank::number_at(batch, "/bytes")),
                    receipt_of(batch), flag_at(batch, "/can_resend") ? "yes" : "no",
                    text_at(batch, "/sha256").substr(0, 16), text_at(batch, "/id")});
  }
  print_table(rows);
  fmt::print(
      "\nAsk {0} which of these it has processed, then resend the others:\n"
      "  relaymesh fork resolve {1} --resend ID...\n",
      peer.peer, peer.arguments());
}

Status list(const ForkOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const json::value fork, client.fork(options.peer));
  if (options.json) {
    fmt::print("{}\n", json::serialize(fork));
  } else if (flag_at(fork, "/ends_by_itself")) {
    fmt::print("The session to {} waits: {}.\n", options.peer.label(), text_at(fork, "/reason"));
  } else if (flag_at(fork, "/forked")) {
    print_fork(options.peer, fork);
  } else {
    fmt::print("The session to {} is not forked.\n", options.peer.label());
  }
  return {};
}

/// A batch in doubt, and what is to become of it.
struct Decision {
  std::string id;
  std::string sha256;
  bool is_resent = false;
  /// It, or one that it may be `After`, is withdrawn or has an expiry. Only its outcome tells whether it is delivered.
  bool may_be_stopped = false;
};

using Kept = std::map<std::string, bank::Batch>;

/// Those of them that the outbox has, by id.
Result<Kept> find_kept(bank::Client& client, const PeerChannel& peer, const std::vector<Decision>& decisions) {
  std::vector<std::string> ids;
  ids.reserve(decisions.size());
  for (const Decision& decision : decisions) ids.push_back(decision.id);
  RM_ASSIGN(const bank::Page page, client.find_sent(peer, ids));
  Kept kept;
  for (const bank::Batch& batch : page.batches) kept[batch.id] = batch;
  for (const Decision& decision : decisions) {
    if (kept[decision.id].sha256 != decision.sha256) kept.erase(decision.id);
  }
  return kept;
}

/// Whether the outbox has the batches that were to be resent, and no others but stopped ones.
Result<bool> is_carried_out(bank::Client& client, const PeerChannel& peer, const std::vector<Decision>& decisions) {
  RM_ASSIGN(const auto kept, find_kept(client, peer, decisions));
  return std::ranges::all_of(decisions, [&](const Decision& one) {
    const auto batch = kept.find(one.id);
    return batch == kept.end() ? !one.is_resent : one.is_resent || !batch->second.outcome.empty();
  });
}

/// The client repeats a request whose answer is lost, so a refusal may be of the repeat. The gateway's state tells.
Status carry_out(bank::Client& client, const PeerChannel& peer, const json::value& resend,
                 const std::vector<Decision>& decisions) {
  const Result<bank::Answer> answer = client.offer(bank::peer_path("forks", peer, "/resolve"), {{"resend", resend}});
  if (answer && answer->succeeded()) return {};
  if (answer && answer->status / 100 == 4 && !answer->code().empty()) {
    const Result<json::value> fork = client.fork(peer);
    if (fork && flag_at(*fork, "/forked")) return answer->refusal();
    if (fork && is_carried_out(client, peer, decisions).value_or(false)) return {};
  }
  for (const Decision& decision : decisions) fmt::print("in doubt   {}\n", decision.id);
  return fail(
      "{0}. The fork may have been resolved all the same. If `relaymesh fork list {1}` no longer shows it, "
      "`relaymesh trace {1} ID` tells which of these batches are sent",
      answer ? answer->refusal().value().message : answer.error().message, peer.arguments());
}

bool is_undecided(const Decision& one, const Kept& kept) {
  const auto batch = kept.find(one.id);
  return one.is_resent && one.may_be_stopped && (batch == kept.end() || batch->second.is_pending);
}

std::string_view word_for(const Decision& one, const Kept& kept) {
  // The gateway keeps a batch that was not named only to stop it.
  if (!one.is_resent) return kept.contains(one.id) ? "stopped" : "dropped";
  if (is_undecided(one, kept)) return "undecided";
  return kept.contains(one.id) && !kept.at(one.id).outcome.empty() ? "stopped" : "resending";
}

void print_outcomes(bank::Client& client, const PeerChannel& peer, const std::vector<Decision>& decisions) {
  Kept kept;
  const auto has_undecided = [&] {
    return std::ranges::any_of(decisions, [&](const Decision& one) { return is_undecided(one, kept); });
  };
  for (const auto deadline = std::chrono::steady_clock::now() + kOutcomesPatience;;
       std::this_thread::sleep_for(200ms)) {
    if (Result<Kept> found = find_kept(client, peer, decisions)) kept = std::move(*found);
    if (!has_undecided() || std::chrono::steady_clock::now() >= deadline) break;
  }
  for (const Decision& one : decisions) fmt::print("{:9}  {}\n", word_for(one, kept), one.id);
  if (has_undecided())
    fmt::print("An undecided batch may be delivered or stopped: `relaymesh trace {} ID` will tell.\n",
               peer.arguments());
}

Status resolve(const ForkOptions& options) {
  // The parser counts a flag that is set to false as a decision.
  if (options.resend.empty() && !options.resend_all && !options.drop_all)
    return fail("give one of --resend, --resend-all and --drop-all");
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const json::value fork, client.fork(options.peer));
  if (!flag_at(fork, "/forked")) return fail("the session to {} is not forked", options.peer.label());

  const std::set<std::string> named(options.resend.begin(), options.resend.end());
  std::vector<Decision> decisions;
  bool may_be_stopped = false;
  for (const json::value& batch : list_at(fork, "/in_doubt")) {
    may_be_stopped |= flag_at(batch, "/withdrawn") || bank::has(batch, "/outcome") || bank::has(batch, "/expires_at");
    const std::string id = text_at(batch, "/id");
    const bool is_resent = flag_at(batch, "/can_resend") && (options.resend_all || named.contains(id));
    decisions.push_back({id, text_at(batch, "/sha256"), is_resent, may_be_stopped});
  }
  const json::value resend = options.resend_all ? json::value("all") : json::array(named.begin(), named.end());
  RM_TRY(carry_out(client, options.peer, resend, decisions));
  print_outcomes(client, options.peer, decisions);
  fmt::print("The session goes on from the chain of {}.\n", options.peer.peer);
  return {};
}

CLI::App& add_action(CLI::App& parent, const std::string& name, const std::string& description, ForkOptions& options) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("PEER", options.peer.peer, "The receiving bank")->required();
  add_channel_option(command, options.peer.channel);
  options.gateway.add_options(command);
  return command;
}

}  // namespace

void add_fork(CLI::App& app) {
  CLI::App& fork = *app.add_subcommand("fork", "List the batches in doubt after a fork, and resolve it");
  fork.require_subcommand(1);
  fork.footer(
      "Run it at the sending bank.\n\n"
      "Examples:\n"
      "  relaymesh fork list bank-02\n"
      "  relaymesh fork resolve bank-02 --resend close-0105-7.xml close-0105-8.xml");
  const auto options = std::make_shared<ForkOptions>();

  CLI::App& listing = add_action(fork, "list", "Show why a session is stopped, and the batches in doubt", *options);
  listing.add_flag("--json", options->json, "Print the answer of GET /v1/forks/PEER");
  on_run(listing, [options] { return list(*options); });

  CLI::App& resolving = add_action(fork, "resolve", "Take the receiver's chain as the truth, and go on", *options);
  CLI::App& decision = *resolving.add_option_group("Decision");
  decision.add_option("--resend", options->resend, "Send these again in their old order, and drop the others")
      ->type_name("ID");
  decision.add_flag("--resend-all", options->resend_all, "Send again all that can be");
  decision.add_flag("--drop-all", options->drop_all, "Send none again");
  decision.require_option(1);
  on_run(resolving, [options] { return resolve(*options); });
}

}  // namespace relaymesh::cli
