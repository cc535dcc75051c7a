#include <boost/json.hpp>
#include <charconv>

#include "cli/gateway_access.h"
#include "cli/group_status.h"
#include "gateway/settings.h"
#include "group/founding/founding.h"
#include "io/address.h"

namespace relaymesh::cli {
namespace {

struct Options {
  std::string settings_file;
  std::vector<std::string> members;
  GatewayAccess gateway;
  bool json = false;
  std::string listing;
  unsigned member = 0;
};

Result<group::Listing> parse_listing(std::string_view text) {
  unsigned number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view after(rest, text.end());
  if (error != std::errc() || number < 1 || number > group::kMaxMembers || !after.starts_with('=') ||
      !io::parse_host_port(after.substr(1))) {
    return fail("'{}': write NUMBER=HOST:PORT, with a number from 1 to {}", text, group::kMaxMembers);
  }
  return group::Listing{static_cast<group::MemberId>(number), std::string(after.substr(1))};
}

Status create_while_serving(const Options& options, const std::vector<group::Listing>& listings) {
  boost::json::array members;
  for (const group::Listing& listing : listings)
    members.push_back({{"member", listing.member}, {"address", listing.address}});
  const std::string body = boost::json::serialize(boost::json::object{{"members", std::move(members)}});
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  if (gateway.url.find(',') != std::string::npos) return fail("give --gateway the one URL of the lone gateway");
  RM_ASSIGN(io::BlockingHttpClient client, io::BlockingHttpClient::create(gateway));
  while (true) {
    const auto response =
        client.call({.method = "PUT", .target = "/v1/group?wait=20", .body = Buffer::copy_of(as_bytes(body))});
    if (!response)
      return fail("no answer from the gateway at {}. If it is stopped, give its SETTINGS", response.error().message);
    if (response->status == 204) break;
    boost::json::error_code error;
    const bank::Answer answer{response->status, boost::json::parse(response->body_text(), error)};
    const boost::json::value* copied = answer.body.find_pointer("/copied_bytes", error);
    if (answer.status != 202 || copied == nullptr) return answer.refusal();
    fmt::print(stderr, "Copied {:.1f} GB. The gateway goes on with it if this command is ended.\n",
               copied->to_number<double>(error) / 1e9);
  }
  fmt::print(
      "The gateway holds the new group, and serves. Start the other {} members.\n"
      "Delete {} in its data_dir once every shard has three copies.\n",
      listings.size() - 1, node::kStoreBeforeGroup);
  return {};
}

Status create(const Options& options) {
  std::vector<group::Listing> listings;
  for (const std::string& member : options.members) {
    RM_ASSIGN(listings.emplace_back(), parse_listing(member));
  }
  if (options.settings_file.empty()) return create_while_serving(options, listings);
  RM_ASSIGN(const gateway::Settings settings, gateway::load_settings(options.settings_file));
  if (settings.group.member == 0) return fail("{} has no [group] table", options.settings_file);
  RM_TRY(node::check_etcd_is_fresh(settings.group.etcd));
  RM_ASSIGN(const bool had_store, node::found_group(settings.node, settings.group.member, listings));
  fmt::print("Member {} holds the new group. Start it, and the other {}.\n", settings.group.member,
             listings.size() - 1);
  if (had_store) {
    fmt::print("It has every batch of the lone gateway. Delete {} once every shard has three copies.\n",
               (settings.node.data_dir / node::kStoreBeforeGroup).string());
  }
  return {};
}

Status show_status(const Options& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const boost::json::value answer, client.get("/v1/group", "/shards"));
  return print_group_status(answer, options.json);
}

Status add_member(const Options& options) {
  RM_ASSIGN(const group::Listing listing, parse_listing(options.listing));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_TRY(client.post(fmt::format("/v1/group/members/{}", listing.member), {{"address", listing.address}}, "PUT"));
  fmt::print("Member {} is listed at {}. It takes its share once it has caught up.\n", listing.member, listing.address);
  return {};
}

Status remove_member(const Options& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_TRY(client.post(fmt::format("/v1/group/members/{}", options.member), boost::json::object(), "DELETE"));
  fmt::print("Member {} is handing its shards on. Stop it once `relaymesh group status` no longer lists it.\n",
             options.member);
  return {};
}

}  // namespace

void add_group(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("group", "Run a bank on several machines");
  group.require_subcommand(1);
  group.footer(
      "Examples:\n"
      "  relaymesh group create --member 1=gw1:7401 --member 2=gw2:7401 --member 3=gw3:7401\n"
      "  relaymesh group status\n"
      "  relaymesh group add 4=gw4:7401");
  const auto options = std::make_shared<Options>();

  CLI::App& creating =
      *group.add_subcommand("create", "Make the lone gateway the first member of a group, with no stop");
  creating.add_option("SETTINGS", options->settings_file, "Only if it is not running: this member's TOML file");
  creating.add_option("--member", options->members, "NUMBER=HOST:PORT, for each of three members or more")
      ->required()
      ->allow_extra_args(false);
  options->gateway.add_options(creating);
  on_run(creating, [options] { return create(*options); });

  const auto add = [&](const char* name, const char* description, Status (*action)(const Options&)) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    options->gateway.add_options(command);
    on_run(command, [options, action] { return action(*options); });
    return command;
  };
  add("status", "Show the members and their shards. Exits with 1 if a shard is not served", show_status)
      .add_flag("--json", options->json, "Print the answer of GET /v1/group");
  add("add", "Add a member, or change its address", add_member)
      .add_option("MEMBER", options->listing, "NUMBER=HOST:PORT")
      ->required();
  add("remove", "Remove a member, running or not", remove_member)
      .add_option("NUMBER", options->member, "The member")
      ->required()
      ->check(CLI::Range(1U, unsigned{group::kMaxMembers}));
}

}  // namespace relaymesh::cli
