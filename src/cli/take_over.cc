#include <fmt/ranges.h>

#include <thread>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/group_status.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;
using bank::count_at;
using bank::flag_at;
using bank::list_at;
using bank::text_at;

constexpr Duration kPatience = 60s;
constexpr Duration kLookInterval = 100ms;
constexpr const char* kWhatMayBeLost =
    "The survivors keep every batch that one of them or a peer holds. While two sites confirmed, that is all of them.\n"
    "A batch that the stopped members accepted alone, and did not deliver, is unknown to the group: send again every\n"
    "batch that has no receipt. It is listed as in doubt if those members return, and lost if their disks are.\n"
    "A batch that was collected through them alone may be offered again.\n"
    "If they are only cut off, they go on accepting batches that they cannot deliver, and give stale answers.\n";

struct TakeOverOptions {
  GatewayAccess gateway;
  std::vector<std::string> sites;
  std::set<unsigned> members;
};

Result<std::set<unsigned>> stated_as_stopped(const TakeOverOptions& options, const json::value& group) {
  std::set<unsigned> stopped = options.members;
  for (const std::string& site : options.sites) {
    bool is_known = false;
    for (const char* list : {"/members", "/left_behind"}) {
      for (const json::value& member : list_at(group, list)) {
        if (site.empty() || text_at(member, "/site") != site || text_at(member, "/address").empty()) continue;
        is_known = true;
        stopped.insert(count_at(member, "/member"));
      }
    }
    if (!is_known) return fail("the group has no site {:?}", site);
  }
  return stopped;
}

/// The options that would name the other members that do not answer: a whole site where none of it does.
std::set<std::string> missing_statements(const json::value& group, const std::set<unsigned>& stopped) {
  const json::array& members = list_at(group, "/members");
  std::set<std::string> missing;
  for (const json::value& member : members) {
    const uint64_t number = count_at(member, "/member");
    if (flag_at(member, "/answers") || text_at(member, "/address").empty() || stopped.contains(number)) continue;
    const std::string site = text_at(member, "/site");
    const bool site_answers = std::ranges::any_of(members, [&](const json::value& other) {
      return text_at(other, "/site") == site && flag_at(other, "/answers");
    });
    missing.insert(site.empty() || site_answers ? fmt::format("--stopped-member {}", number)
                                                : "--stopped-site " + site);
  }
  return missing;
}

Status await_service(bank::Client& client) {
  const auto is_served = [](const json::value& shard) { return flag_at(shard, "/served"); };
  for (Duration waited{};; waited += kLookInterval) {
    RM_ASSIGN(const json::value group, client.get("/v1/group", "/shards"));
    const bool is_over =
        text_at(group, "/waits_for").empty() && std::ranges::all_of(list_at(group, "/shards"), is_served);
    if (is_over || waited >= kPatience) return print_group_status(group, false);
    std::this_thread::sleep_for(kLookInterval);
  }
}

Status take_over(const TakeOverOptions& options) {
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  // Any other might be on the wrong side of a partition.
  if (gateway.url.find(',') != std::string::npos)
    return fail("give --gateway the one URL of a member that is to go on");
  RM_ASSIGN(bank::Client client, bank::Client::create(gateway));
  RM_ASSIGN(const json::value group, client.get("/v1/group", "/shards"));
  RM_ASSIGN(const std::set<unsigned> stopped, stated_as_stopped(options, group));
  fmt::print("{}\n", kWhatMayBeLost);
  std::fflush(stdout);
  if (const std::set<std::string> missing = missing_statements(group, stopped); !missing.empty()) {
    return fail(
        "nothing has changed. Make sure that the members which do not answer are stopped, and state that with {}",
        fmt::join(missing, " "));
  }
  RM_TRY(client.post("/v1/group/takeover", {{"stopped", json::array(stopped.begin(), stopped.end())}}));
  fmt::print("The members that answer have taken over.\n\n");
  return await_service(client);
}

}  // namespace

void add_take_over(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("take-over", "Have the members that answer go on with no majority");
  command.footer(fmt::format(
      "{}\nExample:\n  relaymesh group take-over --gateway https://gw1:7480 --stopped-site south --stopped-site west",
      kWhatMayBeLost));
  const auto options = std::make_shared<TakeOverOptions>();
  command.add_option("--stopped-site", options->sites, "You state that every member in this site is stopped")
      ->type_name("SITE");
  command.add_option("--stopped-member", options->members, "You state that this member is stopped")
      ->type_name("NUMBER")
      ->check(CLI::Range(1U, unsigned{group::kMaxMembers}));
  options->gateway.add_options(command);
  on_run(command, [options] { return take_over(*options); });
}

}  // namespace relaymesh::cli
