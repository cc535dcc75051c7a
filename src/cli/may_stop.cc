#include <fmt/format.h>

#include <boost/json.hpp>

#include "cli/coordinator_access.h"
#include "node/coordinator_client.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;

constexpr int kNotKnownStatus = 2;
constexpr size_t kMostNamedSessions = 10;

struct MayStopOptions {
  CoordinatorAccess coordinator;
  std::vector<std::string> relays;
  std::optional<int> most;
  bool as_json = false;
};

std::string describe_wait(const json::value& wait) {
  std::map<std::string, std::vector<std::string>> by_harm;
  for (const json::value& session : wait.at("sessions").as_array()) {
    const auto text = [&](std::string_view key) { return json::value_to<std::string>(session.at(key)); };
    by_harm[text("harm")].push_back(text("from") + ">" + text("to"));
  }
  std::string lines =
      fmt::format("{} must wait:\n", fmt::join(json::value_to<std::vector<std::string>>(wait.at("relays")), ", "));
  for (auto& [harm, sessions] : by_harm) {
    const size_t all = sessions.size();
    sessions.resize(std::min(all, kMostNamedSessions));
    lines += fmt::format("  {} session{} would be {}: {}{}\n", all, all == 1 ? "" : "s", harm,
                         fmt::join(sessions, ", "), all > sessions.size() ? ", and more that --json lists" : "");
  }
  return lines;
}

[[noreturn]] void say_not_known(std::string_view why) {
  fmt::print(stderr, "relaymesh: not known: {}\n", why);
  throw CLI::RuntimeError(kNotKnownStatus);
}

Status may_stop(MayStopOptions& options) {
  if (options.relays.empty() && !options.most) return fail("name the relays, or give --max");
  if (options.most && *options.most < 1) return fail("--max must be 1 or more");
  json::object question{{"relays", json::value_from(options.relays)}};
  if (options.most) question["max"] = *options.most;
  auto response = options.coordinator.ask(
      {.method = "POST", .target = "/v1/may-stop", .body = Buffer::copy_of(as_bytes(json::serialize(question)))});
  if (!response) say_not_known("the coordinator does not answer: " + response.error().message);
  if (response->status == 404) return fail("the coordinator is too old to answer this; upgrade it first");
  const bool may_pass = response->status == 429 || response->status >= 500;
  const Result<Buffer> body = node::successful_body(std::move(response));
  if (!body && may_pass) say_not_known(body.error().message);
  RM_TRY(body);
  try {
    const json::value answer = json::parse(as_text(body->view()));
    const auto relays = json::value_to<std::vector<std::string>>(answer.at("may_stop"));
    if (options.as_json) {
      fmt::print("{}\n", json::serialize(answer));
    } else {
      for (const std::string& relay : relays) fmt::print("{}{}\n", relay, options.most ? "" : " may stop");
      for (const json::value& wait : answer.at("must_wait").as_array()) fmt::print(stderr, "{}", describe_wait(wait));
    }
    if (!relays.empty()) return {};
  } catch (const std::exception& error) {
    say_not_known(fmt::format("the coordinator's answer cannot be read: {}", error.what()));
  }
  return fail("{}", options.most ? "none of them may stop now" : "that would harm some sessions");
}

}  // namespace

void add_may_stop(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("may-stop", "Ask whether relays may stop now, with no session refused or slowed");
  command.footer(
      "Exits with 0 if they may, 1 if not, and 2 if that is not known yet.\n"
      "Examples:\n"
      "  relaymesh may-stop oak-london-1 oak-paris-2\n"
      "  relaymesh may-stop --max 50 $(cat to-upgrade)");
  const auto options = std::make_shared<MayStopOptions>();
  command.add_option("RELAY", options->relays, "The relays that would stop together");
  command.add_option("--max", options->most,
                     "Instead, print up to so many of them, or of all relays, that may stop together");
  command.add_flag("--json", options->as_json, "Print the coordinator's whole answer");
  options->coordinator.add_options(command);
  on_run(command, [options] { return may_stop(*options); });
}

}  // namespace relaymesh::cli
