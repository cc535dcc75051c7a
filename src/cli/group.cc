#include <boost/json.hpp>
#include <charconv>

#include "cli/gateway_access.h"
#include "cli/group_status.h"
#include "gateway/settings.h"
#include "group/election/sites.h"
#include "group/founding/founding.h"
#include "io/address.h"

namespace relaymesh::cli {
namespace {

struct GroupOptions {
  std::string settings_file;
  std::vector<std::string> members;
  std::vector<std::string> witnesses;
  GatewayAccess gateway;
  bool json = false;
  std::string listing;
  bool is_witness = false;
  unsigned member = 0;
};

Result<group::Listing> parse_listing(std::string_view text, bool is_witness) {
  unsigned number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  const size_t at = std::min(text.find('@'), text.size());
  const std::string_view after(rest, text.begin() + at);
  if (error != std::errc() || number < 1 || number > group::kMaxMembers || !after.starts_with('=') ||
      !io::parse_host_port(after.substr(1)) || text.ends_with('@')) {
    return fail("'{}': write NUMBER=HOST:PORT or NUMBER=HOST:PORT@SITE, with a number from 1 to {}", text,
                group::kMaxMembers);
  }
  return group::Listing{.member = static_cast<group::MemberId>(number),
                        .address = std::string(after.substr(1)),
                        .site = std::string(text.substr(std::min(at + 1, text.size()))),
                        .is_witness = is_witness};
}

/// With no key that it does not need, since a gateway of 0.3.3 refuses those.
boost::json::object body_of(const group::Listing& listing) {
  boost::json::object body{{"address", listing.address}};
  if (!listing.site.empty()) body["site"] = listing.site;
  if (listing.is_witness) body["witness"] = true;
  return body;
}

void warn_of_weakness(std::vector<group::Listing> listings) {
  if (const std::string weakness = group::Sites({std::move(listings)}).weakness(); !weakness.empty())
    fmt::print("These members cannot survive the loss of a site: {}.\n", weakness);
}

/// The change has been made, so a failure here is none of the command's.
void warn_of_weakness(bank::Client& client) {
  const Result<boost::json::value> answer = client.get("/v1/group", "/sites");
  if (answer) warn_of_weakness(listings_in_status(*answer));
}

Status create_while_serving(const GroupOptions& options, const std::vector<group::Listing>& listings) {
  boost::json::array members;
  for (const group::Listing& listing : listings)
    members.emplace_back(body_of(listing)).get_object()["member"] = listing.member;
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

Status create_while_stopped(const GroupOptions& options, const std::vector<group::Listing>& listings) {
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

Status create(const GroupOptions& options) {
  std::vector<group::Listing> listings;
  for (const std::string& member : options.members) {
    RM_ASSIGN(listings.emplace_back(), parse_listing(member, false));
  }
  for (const std::string& witness : options.witnesses) {
    RM_ASSIGN(listings.emplace_back(), parse_listing(witness, true));
  }
  RM_TRY(options.settings_file.empty() ? create_while_serving(options, listings)
                                       : create_while_stopped(options, listings));
  warn_of_weakness(std::move(listings));
  return {};
}

Status show_status(const GroupOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const boost::json::value answer, client.get("/v1/group", "/shards"));
  return print_group_status(answer, options.json);
}

Status add_member(const GroupOptions& options) {
  RM_ASSIGN(const group::Listing listing, parse_listing(options.listing, options.is_witness));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_TRY(client.post(fmt::format("/v1/group/members/{}", listing.member), body_of(listing), "PUT"));
  fmt::print("Member {} is listed at {}. It takes {} once it has caught up.\n", listing.member, listing.address,
             listing.is_witness ? "part" : "its share");
  warn_of_weakness(client);
  return {};
}

Status remove_member(const GroupOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_TRY(client.post(fmt::format("/v1/group/members/{}", options.member), boost::json::object(), "DELETE"));
  fmt::print("Member {} is handing its shards on. Stop it once `relaymesh group status` no longer lists it.\n",
             options.member);
  warn_of_weakness(client);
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
      "  relaymesh group add 4=gw4:7401\n"
      "  relaymesh group add 5=gw5:7401@paris --witness");
  const auto options = std::make_shared<GroupOptions>();

  CLI::App& creating =
      *group.add_subcommand("create", "Make the lone gateway the first member of a group, with no stop");
  creating.add_option("SETTINGS", options->settings_file, "Only if it is not running: this member's TOML file");
  creating.add_option("--member", options->members, "NUMBER=HOST:PORT[@SITE], for each of three members or more")
      ->required()
      ->allow_extra_args(false);
  creating
      .add_option("--witness", options->witnesses,
                  "NUMBER=HOST:PORT@SITE, for a member that votes and holds no batches")
      ->allow_extra_args(false);
  options->gateway.add_options(creating);
  on_run(creating, [options] { return create(*options); });

  const auto add = [&](const char* name, const char* description, Status (*action)(const GroupOptions&)) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    options->gateway.add_options(command);
    on_run(command, [options, action] { return action(*options); });
    return command;
  };
  add("status", "Show the members and their shards. Exits with 1 if a shard is not served", show_status)
      .add_flag("--json", options->json, "Print the answer of GET /v1/group");
  CLI::App& adding = add("add", "Add a member, or change its address or site", add_member);
  adding.add_option("MEMBER", options->listing, "NUMBER=HOST:PORT[@SITE]")->required();
  adding.add_flag("--witness", options->is_witness, "It votes, and holds no batches");
  add("remove", "Remove a member, running or not", remove_member)
      .add_option("NUMBER", options->member, "The member")
      ->required()
      ->check(CLI::Range(1U, unsigned{group::kMaxMembers}));
  add_take_over(group);
}

}  // namespace relaymesh::cli
