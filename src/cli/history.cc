#include <fmt/format.h>

#include <boost/json.hpp>

#include "admin/moment.h"
#include "cli/coordinator_access.h"

namespace relaymesh::cli {
namespace {

struct HistoryOptions {
  CoordinatorAccess coordinator;
  std::string from;
  std::string to;
  bool as_json = false;
};

/// Nothing if the text is empty. A day alone stands for its first second, or as `to` for its last.
Result<std::string> time_parameter(std::string_view name, const std::string& text) {
  if (text.empty()) return "";
  const std::optional<admin::Moment> moment = admin::parse_moment(text);
  if (!moment)
    return fail("--{} is '{}'; write YYYY-MM-DD, YYYY-MM-DDTHH:MM in UTC, or a time of RFC 3339", name, text);
  const auto time = name == "to" ? moment->until - (moment->is_day ? 1s : 0s) : moment->from;
  return fmt::format("{}={}&", name, time.time_since_epoch().count());
}

Status show_history(HistoryOptions& options) try {
  RM_ASSIGN(const std::string from, time_parameter("from", options.from));
  RM_ASSIGN(const std::string to, time_parameter("to", options.to));
  RM_ASSIGN(const Buffer body, options.coordinator.call({.target = "/v1/history?" + from + to}));
  const boost::json::value page = boost::json::parse(as_text(body.view()));
  if (options.as_json) {
    fmt::print("{}\n", serialize(page));
    return {};
  }
  const auto text = [](const boost::json::value& row, std::string_view key) {
    return boost::json::value_to<std::string>(row.at(key));
  };
  const boost::json::array& episodes = page.at("episodes").as_array();
  fmt::print("From {} to {}{}\n", text(page, "from"), text(page, "to"), episodes.empty() ? ", nothing failed." : ":");
  if (page.at("earlier_episodes") != 0)
    fmt::print("{} earlier episodes are left out. Ask for a shorter time.\n", serialize(page.at("earlier_episodes")));
  for (const boost::json::value& episode : episodes) {
    fmt::print("{}  {:>11}  {}\n", text(episode, "start"), episode.at("kind") == "map" ? "" : text(episode, "length"),
               text(episode, "what"));
    if (episode.as_object().contains("effect")) fmt::print("{:35}{}\n", "", text(episode, "effect"));
  }
  return {};
} catch (const std::exception& error) {
  return fail("cannot show the coordinator's history: {}", error.what());
}

}  // namespace

void add_history(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("history", "Show what failed, which banks waited, and what it cost");
  command.footer("Example:\n  relaymesh history --from 2027-01-08T16:00 --to 2027-01-08T19:00");
  const auto options = std::make_shared<HistoryOptions>();
  command.add_option("--from", options->from,
                     "A day or a time, in UTC unless it has an offset. Default: 24 hours before the end");
  command.add_option("--to", options->to, "The same. Default: now");
  command.add_flag("--json", options->as_json, "Print every node and bank too");
  options->coordinator.add_options(command);
  on_run(command, [options] { return show_history(*options); });
}

}  // namespace relaymesh::cli
