#include <boost/json/serialize.hpp>
#include <thread>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/run.h"

namespace relaymesh::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLongestRequest = 10s;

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
  if (options.exact) return latest;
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

/// The last answer, once it is final or the time is up.
Result<bank::Answer> await_decision(bank::Client& client, const WithdrawOptions& options) {
  for (const auto deadline = Clock::now() + from_seconds(options.wait_seconds);;) {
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
  const auto refuse_namesake = [&](const std::string& later) -> Status {
    if (later.empty()) return {};
    return fail(
        "{0:?} is the id of an earlier batch. The latest file of that name has the id {1:?}: withdraw that, or "
        "give --exact for the earlier one",
        options.id, later);
  };
  const Result<std::string> namesake = find_later_namesake(client, options);
  RM_TRY(refuse_namesake(namesake.value_or("")));
  RM_ASSIGN(const bank::Answer answer, await_decision(client, options));
  // If the gateway was catching up, the first search failed. It can list its batches now, so search again.
  if (!namesake && answer.status == 200) RM_TRY(find_later_namesake(client, options).and_then(refuse_namesake));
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
