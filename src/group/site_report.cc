#include "group/site_report.h"

#include "group/election/fitness.h"

namespace relaymesh::group {
namespace {

SiteState state_of(const MemberContext& context, const Sites::Site& site) {
  if (std::ranges::none_of(site.members,
                           [&](MemberId member) { return member == context.self || context.heard(member) != nullptr; }))
    return SiteState::kLost;
  const bool votes = std::ranges::any_of(site.members, [&](MemberId member) { return context.takes_part(member); });
  const bool only_votes =
      std::ranges::all_of(site.members, [&](MemberId member) { return context.sites.is_witness(member); });
  const bool is_left_out = !only_votes && std::ranges::any_of(context.book.pledges.shards, [&](const Pledge& shard) {
    return !context.sites.spans(shard.record) && context.sites.are_apart(shard.record.owner, *site.members.begin());
  });
  return votes && !is_left_out ? SiteState::kUp : SiteState::kCatchingUp;
}

std::string find_problem(const MemberContext& context, const Census& census, const GroupReport& report) {
  if (std::string weakness = context.sites.weakness(); !weakness.empty()) return weakness;
  for (const SiteReport& site : report.sites) {
    if (site.state == SiteState::kLost) return fmt::format("site {} is lost", site.name);
    if (site.state == SiteState::kCatchingUp)
      return fmt::format("site {} counts as lost until it has caught up", site.name);
  }
  const Directory& directory = context.book.pledges.directory;
  const Members voters = voters_in(census, directory);
  if (const Status fit = check_can_stand_in(census, directory, voters); !fit) return fit.error().message;
  for (const ShardReport& shard : report.shards) {
    for (const Sites::Site& site : context.sites.all()) {
      const auto is_left = [&](MemberId member) { return voters.contains(member) && !site.members.contains(member); };
      if (!is_majority(shard.record.roster, is_left) || !is_majority(shard.record.former, is_left))
        return fmt::format("too few members outside site {} can vote", site.name);
    }
    if (shard.copies < shard.wanted_copies) return "a shard lacks a copy";
  }
  return "";
}

}  // namespace

std::vector<SiteReport> site_states(const MemberContext& context) {
  std::vector<SiteReport> states;
  for (const Sites::Site& site : context.sites.all()) states.push_back({site.name, state_of(context, site)});
  return states;
}

void report_sites(const MemberContext& context, const Census& census, GroupReport& report) {
  report.sites = site_states(context);
  report.site_problem = find_problem(context, census, report);
}

}  // namespace relaymesh::group
