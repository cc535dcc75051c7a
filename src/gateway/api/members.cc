#include <fmt/ranges.h>

#include "gateway/api/handlers.h"
#include "gateway/founding.h"
#include "io/address.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

constexpr std::string_view kOptionalKeys = R"(. A member may also have "site": "NAME" and "witness": true)";
constexpr std::array kSiteStates{"up", "catching_up", "lost"};

Group* find_group(const Call& call) {
  Group* group = call.gateway().group();
  if (group == nullptr) call.refuse(404, "no_group", "this bank has one gateway, and no group");
  return group;
}

bool is_address(const json::value* given) {
  return given != nullptr && given->is_string() && io::parse_host_port(given->get_string());
}

bool is_member_number(const json::value& given) {
  return given.is_int64() && given.get_int64() >= 1 && given.get_int64() <= group::kMaxMembers;
}

/// All but its number. `other_keys` is how many the caller reads.
std::optional<group::Listing> parse_listing(const json::object& given, size_t other_keys) {
  const json::value* address = given.if_contains("address");
  const json::value* site = given.if_contains("site");
  const json::value* witness = given.if_contains("witness");
  if (!is_address(address) || (site != nullptr && !site->is_string()) || (witness != nullptr && !witness->is_bool()) ||
      given.size() != other_keys + 1 + given.count("site") + given.count("witness")) {
    return std::nullopt;
  }
  return group::Listing{.address = std::string(address->get_string()),
                        .site = site != nullptr ? std::string(site->get_string()) : "",
                        .is_witness = witness != nullptr && witness->get_bool()};
}

void change_member(const Call& call, group::Listing wanted) {
  Group* group = find_group(call);
  if (group == nullptr) return;
  const uint64_t member = parse_seq(call.request().path.back(), "").value_or(0);
  if (member == 0 || member > group::kMaxMembers) {
    return call.refuse_as_invalid(fmt::format("a member's number is from 1 to {}", int{group::kMaxMembers}));
  }
  call.note(wanted.address);
  if (!group->member().knows_its_group())
    return call.refuse(503, "catching_up", "this member has not yet heard from its group. Ask another member");
  wanted.member = static_cast<group::MemberId>(member);
  group->member().change_member(std::move(wanted), [call](const Status& done) {
    done ? call.answer_no_content() : call.refuse(409, "group_unchanged", done.error().message);
  });
}

json::array members_view(const std::vector<group::MemberReport>& reports) {
  json::array members;
  for (const group::MemberReport& member : reports) {
    members.push_back({{"member", member.member},
                       {"address", member.address},
                       {"site", member.site},
                       {"witness", member.is_witness},
                       {"answers", member.answers},
                       {"has_caught_up", member.has_caught_up},
                       {"has_failed", member.has_failed},
                       {"problem", member.problem},
                       {"has_leftovers", member.has_leftovers}});
  }
  return members;
}

json::value shard_view(const Gateway& gateway, group::ShardId shard, const group::ShardReport& report) {
  json::array peers;
  for (const NodeId peer : gateway.group()->peers_in(shard)) peers.emplace_back(gateway.name_of(peer));
  const group::Record& record = report.record;
  return {{"shard", shard},
          {"peers", std::move(peers)},
          {"term", record.term.number},
          {"owner", record.owner},
          {"second", record.second},
          {"roster", json::array(record.roster.begin(), record.roster.end())},
          {"served", report.is_served},
          {"copies", report.copies},
          {"wanted_copies", report.wanted_copies},
          {"problem", report.problem}};
}

std::optional<std::vector<group::Listing>> parse_listings(const json::object& body) {
  const json::value* members = body.if_contains("members");
  if (members == nullptr || body.size() != 1 || !members->is_array()) return std::nullopt;
  std::vector<group::Listing> listings;
  for (const json::value& item : members->get_array()) {
    json::error_code missing;
    const json::value* member = item.find_pointer("/member", missing);
    if (member == nullptr || !is_member_number(*member)) return std::nullopt;
    std::optional<group::Listing> listing = parse_listing(item.get_object(), 1);
    if (!listing) return std::nullopt;
    listing->member = static_cast<group::MemberId>(member->get_int64());
    listings.push_back(std::move(*listing));
  }
  return listings;
}

}  // namespace

void put_group(const Call& request) {
  const auto wait = request.wait(30s);
  if (!wait) return request.refuse(wait.error());
  request.read_object([wait = *wait](const Call& call, const json::object& body) {
    const auto listings = parse_listings(body);
    if (!listings) {
      return call.refuse_as_invalid(
          fmt::format(R"(the body must be {{"members": [{{"member": 1 to {}, "address": "HOST:PORT"}}, ...]}}{})",
                      group::kMaxMembers, kOptionalKeys));
    }
    call.api().founding.ask(*listings, wait, [call](const Result<std::optional<uint64_t>>& copied_bytes) {
      if (!copied_bytes) return call.refuse(409, "group_unchanged", copied_bytes.error().message);
      *copied_bytes ? call.answer(202, {{"copied_bytes", **copied_bytes}}) : call.answer_no_content();
    });
  });
}

void get_group(const Call& call) {
  const Group* group = find_group(call);
  if (group == nullptr) return;
  const group::GroupReport report = group->report();
  json::array sites;
  for (const group::SiteReport& site : report.sites)
    sites.push_back({{"site", site.name}, {"state", kSiteStates.at(static_cast<size_t>(site.state))}});
  json::array shards;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
    shards.push_back(shard_view(call.gateway(), shard, report.shards[shard]));
  }
  call.answer(200, {{"member", report.self},
                    {"waits_for", report.waits_for},
                    {"register_problem", report.register_problem},
                    {"terms_begun", report.terms_begun},
                    {"members", members_view(report.members)},
                    {"left_behind", members_view(report.left_behind)},
                    {"sites", std::move(sites)},
                    {"site_problem", report.site_problem},
                    {"shards", std::move(shards)}});
}

void get_self(const Call& call) {
  if (const Group* group = find_group(call)) call.answer(200, {{"member", group->self()}});
}

void post_takeover(const Call& request) {
  request.read_object([](const Call& call, const json::object& body) {
    Group* group = find_group(call);
    if (group == nullptr) return;
    const json::value* named = body.if_contains("stopped");
    if (named == nullptr || body.size() != 1 || !named->is_array() ||
        !std::ranges::all_of(named->get_array(), is_member_number))
      return call.refuse_as_invalid(R"(the body must be {"stopped": [MEMBER, ...]}, with the members' numbers)");
    group::Members stopped;
    for (const json::value& member : named->get_array())
      stopped.insert(static_cast<group::MemberId>(member.get_int64()));
    call.note(fmt::format("stopped: {}", fmt::join(stopped, " ")));
    group->member().take_over(stopped, [call](const Status& done) {
      done ? call.answer_no_content() : call.refuse(409, "group_unchanged", done.error().message);
    });
  });
}

void put_member(const Call& request) {
  request.read_object([](const Call& call, const json::object& body) {
    std::optional<group::Listing> wanted = parse_listing(body, 0);
    if (!wanted)
      return call.refuse_as_invalid(fmt::format(R"(the body must be {{"address": "HOST:PORT"}}{})", kOptionalKeys));
    change_member(call, std::move(*wanted));
  });
}

void delete_member(const Call& call) { change_member(call, {.is_removed = true}); }

}  // namespace relaymesh::gateway
