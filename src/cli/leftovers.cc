#include "gateway/leftovers.h"

#include <boost/json/serialize.hpp>
#include <sstream>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"
#include "cli/text_table.h"
#include "custody/receipts/receipt.h"
#include "group/founding/founding.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;
using gateway::Leftover;

struct LeftoversOptions {
  GatewayAccess gateway;
  std::string data_dir = "/var/lib/relaymesh/gateway";
  bool json = false;
  PeerChannel with;
  std::vector<std::string> ids;
  bool all = false;
};

/// A leftover that the group is not known to have.
struct Doubt : Leftover {
  /// The group knows a batch that is named or awaited, and may lack only its bytes. One that is suspected goes only if
  /// the staff name it.
  enum class Knowledge : uint8_t { kUnknown, kSuspected, kNamed, kAwaited };

  std::string obstacle;  ///< To sending it.
  Knowledge knowledge = Knowledge::kUnknown;
  bool is_stopped = false;         ///< It will never go, so no later one waits for it.
  bool follows_forgotten = false;  ///< The batch that it is `After` was delivered, but the gateway would not know it.

  [[nodiscard]] bool is_awaited() const { return knowledge == Knowledge::kAwaited; }
  [[nodiscard]] bool has_number() const { return knowledge >= Knowledge::kNamed; }
};

bool is_outbound(const Leftover& one) { return one.side == custody::Side::kOutbox; }
std::string session_of(const Leftover& one) { return (is_outbound(one) ? "to " : "from ") + one.with.label(); }
custody::StopTerms terms_of(const Leftover& one) { return one.details.stop_terms().value_or(custody::StopTerms{}); }

/// The SHA-256 of the group's batches, by id.
using Hashes = std::map<std::string, std::string>;
using Batches = std::map<std::string, bank::Batch>;

/// What an outbox says of some leftovers.
struct Sent {
  Batches batches;
  /// By a leftover's file, what became of the batch that it is `After`, if only the vault knows.
  std::map<std::filesystem::path, custody::Fate> forgotten_predecessors;
  /// By id, why one that it lacks may not be new to it.
  std::map<std::string, std::string_view> suspicions;
};

/// The receipts of one id among the batches whose ids the outbox has forgotten, the oldest first.
struct Vaulted {
  std::vector<custody::Receipt> receipts;
  bool may_lack_some = false;
};

Result<Vaulted> search_vault(bank::Client& client, const PeerChannel& to, const std::string& id) {
  Vaulted found;
  std::string after;
  do {
    const std::string query =
        fmt::format("/sent?bundle={:064}&id={}&after={}", 0, io::percent_encode(id), io::percent_encode(after));
    RM_ASSIGN(const json::value page, client.get(bank::peer_path("archive", to, query), "/lines"));
    std::istringstream lines(bank::text_at(page, "/lines"));
    for (std::string line; std::getline(lines, line);) {
      if (Result<custody::Receipt> receipt = custody::parse_receipt(line); receipt && receipt->id == id)
        found.receipts.push_back(std::move(*receipt));
    }
    found.may_lack_some = found.may_lack_some || bank::flag_at(page, "/may_lack_some");
    after = bank::text_at(page, "/next");
    // After the unnamed channel, the pages go on to the others.
  } while (!after.empty() && after.find(':') == std::string::npos);
  return found;
}

Status find_forgotten_predecessor(bank::Client& client, const Leftover& one, Sent& sent) {
  RM_ASSIGN(const Vaulted found, search_vault(client, one.with, terms_of(one).after));
  for (const custody::Receipt& receipt : found.receipts) {
    if (one.predecessor_seq > 0 ? receipt.seq >= one.predecessor_seq : receipt.seq < one.seq)
      sent.forgotten_predecessors[one.file] = receipt.fate();
  }
  return {};
}

Status find_forgotten(bank::Client& client, const Leftover& one, Sent& sent) {
  RM_ASSIGN(const Vaulted found, search_vault(client, one.with, one.id));
  bool is_suspect = found.may_lack_some;
  for (const custody::Receipt& receipt : found.receipts) {
    if (to_hex(receipt.sha256) != one.sha256) continue;
    // An earlier number is an earlier batch of that id, or the bank's own repeat after the takeover.
    is_suspect = true;
    if (receipt.seq < one.seq) continue;
    sent.batches[one.id] = {.id = one.id,
                            .sha256 = one.sha256,
                            .chain = to_hex(receipt.chain),
                            .outcome = is_stopped(receipt.fate()) ? std::string(name_of(receipt.fate())) : ""};
  }
  if (is_suspect) sent.suspicions[one.id] = "the group may have delivered and forgotten it";
  return {};
}

Result<Hashes> find_sent(bank::Client& client, std::span<const Leftover> session, Sent& sent) {
  std::set<std::string> ids;
  for (const Leftover& one : session) ids.insert({one.id, terms_of(one).after});
  ids.erase("");
  RM_ASSIGN(const bank::Page page, client.find_sent(session.front().with, std::vector(ids.begin(), ids.end())));
  for (const bank::Batch& batch : page.batches) sent.batches[batch.id] = batch;
  for (const bank::Batch& batch : page.batches) ids.erase(batch.id);
  for (const Leftover& one : session) {
    if (page.forgotten_through >= std::max<uint64_t>(one.predecessor_seq, 1) && ids.contains(terms_of(one).after))
      RM_TRY(find_forgotten_predecessor(client, one, sent));
    // The bank may have sent it again under the number of an earlier leftover.
    if (page.forgotten_through >= one.first_seq && ids.contains(one.id)) RM_TRY(find_forgotten(client, one, sent));
    if (page.names_as_dropped(one.sha256)) sent.suspicions[one.id] = "it was dropped when a fork was resolved";
  }
  Hashes hashes;
  for (const auto& [id, batch] : sent.batches) hashes[id] = batch.sha256;
  return hashes;
}

Result<Hashes> find_received(bank::Client& client, std::span<const Leftover> session) {
  Hashes hashes;
  // A chain that is the group's vouches for all the batches before it in the same copy.
  std::set<std::filesystem::path> proven;
  for (auto one = session.rbegin(); one != session.rend(); ++one) {
    if (one->id.empty()) continue;
    if (proven.contains(one->file.parent_path())) {
      hashes.emplace(one->id, one->sha256);
      continue;
    }
    RM_ASSIGN(const json::value page,
              client.get(bank::peer_path("inbox", one->with, "?id=" + io::percent_encode(one->id)), "/batches"));
    hashes.emplace(one->id, bank::text_at(page, "/batches/0/sha256"));
    if (bank::text_at(page, "/batches/0/chain") == one->chain) proven.insert(one->file.parent_path());
  }
  return hashes;
}

std::string obstacle_to(const Leftover& one, const Result<std::string>& groups_hash) {
  if (!groups_hash) return "the group may have it: " + groups_hash.error().message;
  if (!groups_hash->empty()) return "the group has other bytes under its id";
  return is_outbound(one) || !one.problem.empty() ? one.problem : "only its sender can";
}

/// For a batch that was withdrawn on this disk, and that the group has not stopped.
std::string lost_withdrawal(const Leftover& one, const bank::Batch& groups) {
  if (!groups.is_pending) return fmt::format("it was withdrawn, but {} has stored it", one.with.peer);
  return fmt::format("it was withdrawn, which the group may not know. Run `relaymesh withdraw {} --exact {:?}`",
                     one.with.arguments(), one.id);
}

/// Why a batch that the group lacks must never go, or nothing. `known` has the group's, and the earlier ones that can.
std::string why_stopped(const Leftover& one, Hashes& known, Sent& sent) {
  if (one.is_withdrawn) return "it was withdrawn";
  if (!is_outbound(one)) return "";
  const custody::StopTerms terms = terms_of(one);
  // It could only be stopped. Even with no receipt here, the peer may have read it.
  if (terms.expires_at &&
      *terms.expires_at <= std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()))
    return fmt::format("it has expired. Ask {} whether it imported it, before you pay again", one.with.peer);
  const auto forgotten = sent.forgotten_predecessors.find(one.file);
  const bool is_forgotten = forgotten != sent.forgotten_predecessors.end();
  if (!terms.after.empty() && !is_forgotten && known[terms.after].empty())
    return fmt::format("it is After {:?}, which the group lacks and this member cannot send", terms.after);
  if (is_forgotten ? is_stopped(forgotten->second) : !sent.batches[terms.after].outcome.empty())
    return fmt::format("it is After {:?}, which was stopped", terms.after);
  return "";
}

/// A damaged store still lists the batches that it cannot read. For a shard that is not served, requests wait or fail.
Status check_shard(const json::value& group, std::string_view peer) {
  for (const json::value& shard : bank::list_at(group, "/shards")) {
    const std::string problem = bank::text_at(shard, "/problem");
    if (bank::flag_at(shard, "/served") && !problem.empty() &&
        std::ranges::count(bank::list_at(shard, "/peers"), json::value(peer)) > 0)
      return fail("{}", problem);
  }
  return {};
}

/// An outbox learns names from its peer before it has their bytes, and the peer's disk may be lost in between.
bool has_all_its_bytes(bank::Client& client, const PeerChannel& to) {
  const auto is_whole = [](const json::value& outbox) {
    return !bank::flag_at(outbox, "/catching_up") && bank::text_at(outbox, "/state") != "forked" &&
           bank::count_at(outbox, "/batches_to_fetch") == 0;
  };
  const json::value view =
      client.get("/v1/sessions?peer=" + io::percent_encode(to.peer), "/sessions").value_or(json::value());
  for (const json::value& session : bank::list_at(view, "/sessions")) {
    if (to.channel.empty()) return is_whole(session);
    for (const json::value& channel : bank::list_at(session, "/channels")) {
      if (bank::text_at(channel, "/channel") == to.channel) return is_whole(channel);
    }
  }
  return false;
}

/// Those that a forked session waits for, since neither bank has their bytes.
Hashes find_awaited(bank::Client& client, const PeerChannel& to) {
  const json::value fork = client.fork(to).value_or(json::value());
  Hashes hashes;
  for (const json::value& batch : bank::list_at(fork, "/in_doubt")) {
    if (!bank::flag_at(batch, "/can_resend")) hashes[bank::text_at(batch, "/id")] = bank::text_at(batch, "/sha256");
  }
  return hashes;
}

/// Removes the leftovers that the group has, and returns the rest.
Result<std::vector<Doubt>> sift(const LeftoversOptions& options, bank::Client& client) {
  if (std::error_code error; !is_directory(std::filesystem::path(options.data_dir) / node::kGroupFolder, error))
    return fail("{} is no member's data_dir that you may read. Run this on the member, as root, or give --data-dir",
                options.data_dir);
  RM_ASSIGN(const std::vector<Leftover> all, gateway::list_leftovers(options.data_dir));
  RM_ASSIGN(const json::value group, client.get("/v1/group", "/shards"));
  client.accept_stale_answers();
  std::vector<Doubt> doubts;
  for (std::span rest = all; !rest.empty();) {
    const std::span session(rest.begin(), std::ranges::find_if(rest, [&](const Leftover& one) {
                              return one.side != rest.front().side || one.with != rest.front().with;
                            }));
    rest = rest.subspan(session.size());
    Sent outbox;
    Batches& sent = outbox.batches;
    Result<Hashes> hashes = check_shard(group, session.front().with.peer).and_then([&] {
      return is_outbound(session.front()) ? find_sent(client, session, outbox) : find_received(client, session);
    });
    // Only now, since it may have learned those names a moment ago.
    const bool has_bytes = hashes && (!is_outbound(session.front()) || has_all_its_bytes(client, session.front().with));
    Hashes awaited = !hashes && is_outbound(session.front()) ? find_awaited(client, session.front().with) : Hashes();
    Hashes known = hashes.value_or(Hashes());
    for (const Leftover& one : session) {
      const Result<std::string> hash = hashes.map([&](Hashes& groups) { return groups[one.id]; });
      // The group took the bank's own resend for a first try, so a void would say nothing of this copy.
      const bank::Batch resend = sent[one.id].chain != one.chain ? sent[one.id] : bank::Batch();
      if (one.problem.empty() && awaited[one.id] == one.sha256) {
        doubts.push_back({one, "", Doubt::Knowledge::kAwaited});
      } else if (std::string why = hash && hash->empty() ? why_stopped(one, known, outbox) : ""; !why.empty()) {
        doubts.push_back({one, std::move(why), Doubt::Knowledge::kUnknown, true});
      } else if (hash == "" && one.problem.empty() && outbox.suspicions.contains(one.id)) {
        known[one.id] = one.sha256;
        why = fmt::format("{}. If {} lacks it and should get it, send it by its id", outbox.suspicions[one.id],
                          one.with.peer);
        doubts.push_back({one, std::move(why), Doubt::Knowledge::kSuspected});
      } else if (hash != one.sha256) {
        known[one.id] = one.sha256;
        doubts.push_back({one, obstacle_to(one, hash)});
      } else if (one.is_withdrawn && is_outbound(one) && sent[one.id].outcome.empty()) {
        doubts.push_back({one, lost_withdrawal(one, sent[one.id]), Doubt::Knowledge::kNamed, true});
      } else if (resend.outcome == "void") {
        why =
            fmt::format("only its resend is void. Ask {} whether it imported it, before you pay again", one.with.peer);
        doubts.push_back({one, std::move(why), Doubt::Knowledge::kNamed, true});
      } else if ((has_bytes && !(resend.is_pending && one.details.stop_terms())) || !one.problem.empty()) {
        RM_TRY(gateway::remove_leftover(one));
      } else {
        doubts.push_back({one, "", Doubt::Knowledge::kNamed});
      }
      if (!doubts.empty() && doubts.back().file == one.file)
        doubts.back().follows_forgotten = outbox.forgotten_predecessors.contains(one.file);
    }
  }
  return doubts;
}

json::value view_of(const Doubt& doubt) {
  return {{is_outbound(doubt) ? "to" : "from", doubt.with.peer},
          {"channel", doubt.with.channel},
          {"id", doubt.id},
          {"bytes", doubt.bytes},
          {"sha256", doubt.sha256},
          {"had_receipt", doubt.had_receipt},
          {"can_send", doubt.obstacle.empty()},
          {"obstacle", doubt.obstacle},
          {"file", doubt.file.string()}};
}

Status list(const LeftoversOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const std::vector<Doubt> doubts, sift(options, client));
  json::array views;
  std::vector<TextRow> rows{{"SESSION", "SIZE", "HAD RECEIPT", "SHA-256", "ID", "CAN SEND"}};
  for (const Doubt& doubt : doubts) {
    views.push_back(view_of(doubt));
    rows.push_back({session_of(doubt), format_bytes(static_cast<double>(doubt.bytes)), doubt.had_receipt ? "yes" : "no",
                    doubt.sha256.substr(0, 16), doubt.id, doubt.obstacle.empty() ? "yes" : "no: " + doubt.obstacle});
  }
  if (options.json) {
    fmt::print("{}\n", json::serialize(json::object{{"in_doubt", std::move(views)}}));
  } else if (doubts.empty()) {
    fmt::print("No batch on this member is in doubt.\n");
  } else {
    print_table(rows);
    fmt::print(
        "\nThe group does not know these, or may lack their bytes.\n"
        "Check each against your records, then:\n"
        "  relaymesh leftovers send PEER ID...\n"
        "  relaymesh leftovers drop PEER ID...\n");
  }
  return {};
}

bool is_chosen(const LeftoversOptions& options, const Doubt& doubt) {
  return (options.with.peer.empty() || doubt.with == options.with) &&
         (options.all || std::ranges::count(options.ids, doubt.id) > 0);
}

/// All the doubts, once it has checked that those which are named are among them.
Result<std::vector<Doubt>> sift_for_choice(const LeftoversOptions& options, bank::Client& client) {
  if (options.all == !options.ids.empty()) return fail("give a PEER and the ids, or --all");
  RM_ASSIGN(std::vector<Doubt> doubts, sift(options, client));
  for (const std::string& id : options.ids) {
    if (std::ranges::none_of(doubts, [&](const Doubt& doubt) { return doubt.id == id && is_chosen(options, doubt); }))
      return fail("{:?} is no batch of {} that is in doubt here", id, options.with.label());
  }
  return doubts;
}

Status send_one(bank::Client& client, const Doubt& doubt, bool is_named) {
  if (!doubt.obstacle.empty() && !(is_named && doubt.knowledge == Doubt::Knowledge::kSuspected))
    return fail("{}", doubt.obstacle);
  RM_ASSIGN(const bank::Content content, bank::hash_file(doubt.file));
  if (to_hex(content.sha256) != doubt.sha256) return fail("{} has changed", doubt.file.string());
  const custody::StopTerms terms = terms_of(doubt);
  const bank::Submission submission{.id = doubt.id,
                                    .file = doubt.file,
                                    .content = content,
                                    .name = doubt.name,
                                    .properties = doubt.details.properties(),
                                    .expires_at = terms.expires_at,
                                    .needs_predecessor = true,
                                    .was_sent_before = true};
  const bank::Submitted submitted =
      client.submit(doubt.with, {&submission, 1}, doubt.follows_forgotten ? "" : terms.after);
  // The fork lasts until the last of them has come.
  if (!doubt.is_awaited() || submitted.code != "forked") RM_TRY(submitted.stop);
  // The answer to a repeat does not show that its bytes were taken.
  return doubt.has_number() ? Status() : gateway::remove_leftover(doubt);
}

Status send(const LeftoversOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const std::vector<Doubt> doubts, sift_for_choice(options, client));
  // A batch may have named the one before it in `After`. One that is awaited has its number already.
  std::map<std::string, std::string> held_up_by;
  bool is_any_left = false;
  bool is_any_awaited = false;
  for (const Doubt& doubt : doubts) {
    if (!is_chosen(options, doubt)) {
      if (!doubt.has_number() && !doubt.is_stopped) held_up_by.emplace(session_of(doubt), doubt.id);
      continue;
    }
    const auto earlier = held_up_by.find(session_of(doubt));
    const bool must_wait = earlier != held_up_by.end() && !doubt.is_awaited() && !doubt.is_stopped;
    const Status sent = must_wait ? fail("it follows {:?}, which must be sent or dropped first", earlier->second)
                                  : send_one(client, doubt, !options.all);
    is_any_left = is_any_left || !sent;
    is_any_awaited = is_any_awaited || doubt.is_awaited();
    if (!sent && !doubt.is_stopped) held_up_by.emplace(session_of(doubt), doubt.id);
    const char* success = doubt.is_awaited() ? "offered to its forked session" : "accepted";
    fmt::print("{} {}: {}\n", doubt.id, session_of(doubt), sent ? success : "not sent: " + sent.error().message);
  }
  if (is_any_awaited)
    return fail("a session was forked. Run this again once `relaymesh fork list` shows that that has ended");
  return is_any_left ? fail("some batches are still in doubt") : Status();
}

Status drop(const LeftoversOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const std::vector<Doubt> doubts, sift_for_choice(options, client));
  for (const Doubt& doubt : doubts) {
    if (!is_chosen(options, doubt)) continue;
    RM_TRY(gateway::remove_leftover(doubt));
    fmt::print("{} {}: dropped\n", doubt.id, session_of(doubt));
  }
  return {};
}

}  // namespace

void add_leftovers(CLI::App& app) {
  CLI::App& leftovers = *app.add_subcommand("leftovers", "Send or drop the batches that a takeover left in doubt");
  leftovers.require_subcommand(1);
  leftovers.footer(
      "Run it on each member that `group status` names. Each action first deletes the leftovers that the group has.\n\n"
      "Examples:\n"
      "  relaymesh leftovers list\n"
      "  relaymesh leftovers send bank-02 close-0105-7.xml\n"
      "  relaymesh leftovers drop --all");
  const auto options = std::make_shared<LeftoversOptions>();
  const auto add = [&](const char* name, const char* description,
                       Status (*action)(const LeftoversOptions&)) -> CLI::App& {
    CLI::App& command = *leftovers.add_subcommand(name, description);
    command.add_option("--data-dir", options->data_dir, "This member's")->type_name("FOLDER")->capture_default_str();
    options->gateway.add_options(command);
    on_run(command, [options, action] { return action(*options); });
    return command;
  };
  add("list", "Show the batches in doubt", list).add_flag("--json", options->json, "Print JSON, with each one's file");
  for (CLI::App* command :
       {&add("send", "Give them to the group, in their old order", send), &add("drop", "Delete them", drop)}) {
    CLI::Option* peer = command->add_option("PEER", options->with.peer, "The other bank");
    add_channel_option(*command, options->with.channel)->needs(peer);
    command->add_option("ID", options->ids, "The batches");
    command->add_flag("--all", options->all, "All of that bank and channel, or with no PEER, all");
  }
}

}  // namespace relaymesh::cli
