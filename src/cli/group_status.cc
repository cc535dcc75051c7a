#include "cli/group_status.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>

#include "bank/client/fields.h"
#include "cli/text_table.h"

namespace relaymesh::cli {
namespace {

namespace json = boost::json;

uint64_t number(const json::value& row, std::string_view key) { return row.at(key).to_number<uint64_t>(); }
std::string text(const json::value& row, std::string_view key) {
  return row.at(key).is_null() ? "" : json::value_to<std::string>(row.at(key));
}

/// A gateway of 0.3.3 has no such key.
bool has_sites(const json::value& group) {
  return group.as_object().contains("sites") && !group.at("sites").as_array().empty();
}

void print_members(const json::value& group) {
  const json::array& shards = group.at("shards").as_array();
  std::vector<TextRow> rows{{"member", "address", "state", "owns", "second holder of"}};
  if (has_sites(group)) rows.back().emplace_back("site");
  for (const json::value& member : group.at("members").as_array()) {
    const auto holds_as = [&](std::string_view role) {
      return std::to_string(std::ranges::count_if(shards, [&](const json::value& shard) {
        return shard.at("served").as_bool() && shard.at(role) == member.at("member");
      }));
    };
    std::string state = member.at("has_caught_up").as_bool() ? "up" : "catching up";
    // Earlier releases leave it out.
    if (const json::value* failed = member.as_object().if_contains("has_failed");
        failed != nullptr && failed->as_bool())
      state = "failed";
    if (!member.at("answers").as_bool()) state = "does not answer";
    const std::string address = text(member, "address");
    rows.push_back({std::to_string(number(member, "member")), address.empty() ? "being removed" : address, state,
                    holds_as("owner"), holds_as("second")});
    if (has_sites(group))
      rows.back().push_back(text(member, "site") + (member.at("witness").as_bool() ? " (witness)" : ""));
  }
  print_table(rows);
}

/// Shards with the same trouble share a line.
void print_troubles(const json::value& group) {
  std::map<std::string, std::pair<size_t, std::vector<std::string>>> troubles;
  for (const json::value& shard : group.at("shards").as_array()) {
    const bool served = shard.at("served").as_bool();
    const uint64_t wanted = has_sites(group) ? number(shard, "wanted_copies") : group::kCopies;
    std::string trouble = (served ? "" : "not served: ") + text(shard, "problem");
    if (trouble.empty() && number(shard, "copies") < wanted)
      trouble = fmt::format("only {} of {} copies", number(shard, "copies"), wanted);
    if (trouble.empty()) continue;
    auto& [shards, peers] = troubles[trouble];
    ++shards;
    for (const json::value& peer : shard.at("peers").as_array()) peers.emplace_back(peer.as_string());
  }
  fmt::print("\n");
  if (const std::string waits = text(group, "waits_for"); !waits.empty()) {
    fmt::print("Member {} takes no part yet: {}\n", number(group, "member"), waits);
  }
  if (const std::string problem = text(group, "register_problem"); !problem.empty()) {
    fmt::print("{}: {}\n",
               bank::list_at(group, "/left_behind").empty()
                   ? "No shard can change its owner"
                   : "Until the members that were left behind are back or removed, the group does without etcd",
               problem);
  }
  for (const json::value& member : bank::list_at(group, "/left_behind")) {
    fmt::print("Member {} at {} was left behind by a takeover. It rejoins when it starts, unless it is removed.\n",
               number(member, "member"), text(member, "address"));
  }
  for (const json::value& member : group.at("members").as_array()) {
    if (member.as_object().contains("problem") && !text(member, "problem").empty())
      fmt::print("Member {} is impaired: {}\n", number(member, "member"), text(member, "problem"));
    if (bank::flag_at(member, "/has_leftovers"))
      fmt::print("Member {} has batches from before a takeover. Run `relaymesh leftovers list` there.\n",
                 number(member, "member"));
  }
  for (const auto& [trouble, where] : troubles) {
    fmt::print("{} shards, {}. Their peers: {}\n", where.first, trouble,
               where.second.empty() ? "none" : fmt::format("{}", fmt::join(where.second, ", ")));
  }
  if (troubles.empty())
    fmt::print("Every shard is served, and has three copies{}.\n", has_sites(group) ? " or more" : "");
  if (!has_sites(group)) return;
  const std::string problem = text(group, "site_problem");
  fmt::print("{}.\n", problem.empty() ? "The group can lose any one site"
                                      : "The group may not survive the loss of a site: " + problem);
}

}  // namespace

std::vector<group::Listing> listings_in_status(const json::value& answer) {
  try {
    std::vector<group::Listing> listings;
    for (const json::value& member : answer.at("members").as_array()) {
      listings.push_back({.member = static_cast<group::MemberId>(number(member, "member")),
                          .is_removed = text(member, "address").empty(),
                          .site = text(member, "site"),
                          .is_witness = member.at("witness").as_bool()});
    }
    return listings;
  } catch (const std::exception&) {
    return {};
  }
}

Status print_group_status(const json::value& answer, bool as_json) {
  try {
    if (as_json) {
      fmt::print("{}\n", json::serialize(answer));
    } else {
      print_members(answer);
      print_troubles(answer);
    }
    const auto unserved = std::ranges::count_if(answer.at("shards").as_array(),
                                                [](const json::value& shard) { return !shard.at("served").as_bool(); });
    if (unserved > 0) return fail("{} shards are not served", unserved);
    return {};
  } catch (const std::exception& error) {
    return fail("the answer is not a group's status: {}", error.what());
  }
}

}  // namespace relaymesh::cli
