#include <boost/json/serialize.hpp>
#include <thread>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/run.h"

namespace relaymesh::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLongestRequest = 10s;
/// Hot folders that run report several times within this.
constexpr Duration kFoldersPatience = 10s;

struct WithdrawOptions {
  GatewayAccess gateway;
  PeerChannel peer;
  std::string id;
  double wait_seconds = 60;
  bool json = false;
  bool exact = false;
};

/// The hot folders use a file's name as its id, but choose another id when a name is used again. Returns the id of the
/// latest later batch whose file name is `options.id`, or an empty string if there is none.
Result<std::string> find_later_namesake(bank::Client& client, const WithdrawOptions& options) {
  std::string latest;
  RM_ASSIGN(bank::Page page, client.find_sent(options.peer, {&options.id, 1}));
  while (!page.batches.empty() && page.batches.back().seq != page.accepted_through) {
    const std::string next = bank::peer_path("outbox", options.peer, fmt::format("?after={}", page.batches.back().seq));
    RM_ASSIGN(page, client.get(next, "/batches").and_then(bank::parse_page));
    for (const bank::Batch& batch : page.batches) {
      if (batch.name == options.id) latest = batch.id;
    }
  }
  return latest;
}

/// What the hot folders had at some time since the command began.
enum class LaterFile : uint8_t { kNone, kWaits, kUnknown };

/// Nothing if the answer rests on an earlier look at the hot folders, or on none. `elapsed` is of the command, as the
/// question was put.
std::optional<LaterFile> later_file_in(const boost::json::value& answer, Clock::duration elapsed) {
  if (bank::flag_at(answer, "/later_file_waits")) return LaterFile::kWaits;
  const boost::json::value* age = answer.is_object() ? answer.get_object().if_contains("folders_seen_ms_ago") : nullptr;
  // The bank has none.
  if (age == nullptr) return LaterFile::kNone;
  const std::chrono::duration<double, std::milli> since_look(bank::number_at(*age, ""));
  return age->is_number() && since_look <= elapsed ? std::optional(LaterFile::kNone) : std::nullopt;
}

/// Waits for the hot folders to look again, if the bank has any.
LaterFile ask_hot_folders(bank::Client& client, const WithdrawOptions& options, const std::string& batch_id) {
  const std::string id = io::percent_encode(batch_id);
  for (const Clock::time_point began = Clock::now();; std::this_thread::sleep_for(100ms)) {
    const Clock::duration elapsed = Clock::now() - began;
    Result<bank::Answer> answer = client.look(bank::peer_path("outbox", options.peer, "?id=" + id));
    const bool catches_up = answer && answer->code() == "catching_up";
    if (catches_up) answer = client.look(bank::peer_path("trace", options.peer, "/" + id));
    if (!answer) return LaterFile::kUnknown;
    if (answer->succeeded() || bank::has(answer->body, "/later_file_waits")) {
      if (const std::optional<LaterFile> later = later_file_in(answer->body, elapsed)) return *later;
    } else if (!catches_up && !bank::will_pass(answer->code())) {
      return LaterFile::kUnknown;
    }
    if (elapsed >= kFoldersPatience) return LaterFile::kUnknown;
  }
}

/// Fails unless the id is known to name the latest file of that name, if it names any.
Status check_is_latest(bank::Client& client, const WithdrawOptions& options, Clock::time_point deadline) {
  // They come first, since a file goes from there to the gateway.
  const LaterFile in_folders = ask_hot_folders(client, options, options.id);
  for (;; std::this_thread::sleep_for(500ms)) {
    Result<std::string> later = find_later_namesake(client, options);
    const bool catches_up = !later && client.gateway_catches_up();
    // A token that may not trace has only the list.
    const std::string target = bank::peer_path("trace", options.peer, "/" + io::percent_encode(options.id));
    const boost::json::value trace = client.look(target).value_or(bank::Answer()).body;
    // The disk's word will do. Any later file that an old disk lacks has reached the peer, behind the earlier batch.
    if (const std::string latest = bank::text_at(trace, "/latest_id"); catches_up && !latest.empty())
      later = latest == options.id ? "" : latest;
    // The file that waits may be that very batch, or come after it.
    if (!later.value_or("").empty() &&
        (in_folders != LaterFile::kWaits || ask_hot_folders(client, options, *later) == LaterFile::kNone)) {
      return fail(
          "{0:?} is the id of an earlier batch. The latest file of that name has the id {1:?}: withdraw that, or "
          "give --exact for the earlier one",
          options.id, *later);
    }
    if (in_folders == LaterFile::kWaits || bank::flag_at(trace, "/later_file_waits")) {
      return fail(
          "the latest file with the name of {:?} is not known to be accepted, so nothing was withdrawn: take it out of "
          "the hot folders, or give --exact for an earlier batch that has this id",
          options.id);
    }
    if (later && in_folders == LaterFile::kNone) return {};
    if (later) {
      return fail(
          "{0} is not known to be void, and nothing was withdrawn: the hot folders have not said whether a later file "
          "has that name. Look in outbox/{1} and sending/{1}. If there is none, give --exact",
          options.id, options.peer.label());
    }
    if (!catches_up || Clock::now() >= deadline) {
      return fail(
          "{0} is not known to be void, and nothing was withdrawn, since a later file may have that name: {1}. If {0} "
          "is the batch's own id, give --exact",
          options.id, later.error().message);
    }
  }
}

/// The last answer, once it is final or the time is up.
Result<bank::Answer> await_decision(bank::Client& client, const WithdrawOptions& options, Clock::time_point deadline) {
  while (true) {
    const auto left = std::chrono::duration_cast<Duration>(deadline - Clock::now());
    Result<bank::Answer> answer =
        client.withdraw(options.peer, options.id, std::clamp<Duration>(left, 0s, kLongestRequest));
    if (!answer || Clock::now() >= deadline || (answer->status != 202 && !bank::will_pass(answer->code())))
      return answer;
    if (answer->status != 202) std::this_thread::sleep_for(500ms);
  }
}

Status withdraw(const WithdrawOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  // The peer may be down, so accept the gateway's list of batches without waiting for the peer to confirm it.
  client.accept_stale_answers();
  const Clock::time_point deadline = Clock::now() + from_seconds(options.wait_seconds);
  if (!options.exact) RM_TRY(check_is_latest(client, options, deadline));
  RM_ASSIGN(const bank::Answer answer, await_decision(client, options, deadline));
  if (options.json) fmt::print("{}\n", boost::json::serialize(answer.body));
  if (answer.status == 202) {
    return fail(
        "{} is not known to be void yet. The gateway has stored your wish, and {} decides once it is reached: run the "
        "same command again for the answer",
        options.id, options.peer.peer);
  }
  if (answer.status == 405) return fail("this gateway is too old to withdraw a batch");
  if (!answer.succeeded()) {
    return fail("{} is not {}: {}", options.id, answer.code() == "too_late" ? "void" : "known to be void",
                answer.refusal().value().message);
  }
  if (!options.json) {
    fmt::print("{}: void. {} has not had batch {}, accepted at {}, and never will\n", options.id, options.peer.label(),
               bank::count_at(answer.body, "/seq"), bank::text_at(answer.body, "/proof/accepted_at"));
  }
  return flush_output();
}

}  // namespace

void add_withdraw(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("withdraw", "Ask for a batch to be stopped before the other bank has it");
  const auto options = std::make_shared<WithdrawOptions>();
  command.add_option("PEER", options->peer.peer, "The receiving bank")->required();
  add_channel_option(command, options->peer.channel, "The batch's channel, which the map marks as stoppable");
  command.add_option("ID", options->id, "The batch's id")->required();
  command.add_option("--wait", options->wait_seconds, "How long to wait for the other bank's decision")
      ->check(CLI::Range(0.0, 1e6).description(""))
      ->type_name("SECONDS")
      ->capture_default_str();
  command.add_flag("--exact", options->exact, "Go on though a later batch's file has ID as its name");
  command.add_flag("--json", options->json, "Print the answer, with its signed proof or receipt");
  options->gateway.add_options(command);
  command.footer(
      "It exits with status 0 only if the other bank has signed that the batch is void. It is safe to run again.\n\n"
      "Example:\n"
      "  relaymesh withdraw bank-02 --channel files close-0105-7.xml");
  on_run(command, [options] { return withdraw(*options); });
}

}  // namespace relaymesh::cli
