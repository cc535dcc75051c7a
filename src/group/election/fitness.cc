#include "group/election/fitness.h"

#include "group/election/health.h"

namespace relaymesh::group {
namespace {

bool lacks_a_relay_of(const Heartbeat& one, const Heartbeat& other) {
  return one.reach < other.reach || !std::ranges::includes(other.contacts.silent_relays, one.contacts.silent_relays);
}

Status check_relays(const Census& census, const Members& keepers) {
  for (const MemberId member : keepers) {
    if (census.present.at(member).reach == 0) return fail("member {} reaches no relay", member);
    for (const MemberId other : keepers) {
      if (lacks_a_relay_of(census.present.at(member), census.present.at(other)))
        return fail("member {} lacks a relay that member {} reaches", member, other);
    }
  }
  return {};
}

Members keepers_among(const Directory& directory, const Members& members) {
  Members both;
  std::ranges::set_intersection(directory.keepers(), members, std::inserter(both, both.end()));
  return both;
}

}  // namespace

Members voters_in(const Census& census, const Directory& directory) {
  Members voters;
  for (const MemberId member : directory.members()) {
    if (census.present.contains(member) && census.present.at(member).has_caught_up) voters.insert(member);
  }
  return voters;
}

Status check_can_vote(const Census& census, const Members& members) {
  for (const MemberId member : members) {
    const Heartbeat& said = census.present.at(member);
    if (said.health.is_stalled) return fail("the disk of member {} does not answer", member);
    for (const MemberId other : members) {
      if (other != member && std::ranges::count(said.heard, other, &Life::member) == 0)
        return fail("member {} does not hear member {}", member, other);
    }
  }
  return {};
}

Status check_can_use_register(const Census& census, const Directory& directory, const Members& members) {
  if (!directory.needs_register()) return {};
  for (const MemberId member : keepers_among(directory, members)) {
    if (!census.present.at(member).contacts.can_use_register) return fail("member {} cannot use etcd", member);
  }
  return {};
}

Status check_can_stand_in(const Census& census, const Directory& directory, const Members& members) {
  RM_TRY(check_can_vote(census, members));
  RM_TRY(check_can_use_register(census, directory, members));
  const Members keepers = keepers_among(directory, members);
  RM_TRY(check_relays(census, keepers));
  for (const MemberId member : members) {
    const Heartbeat& said = census.present.at(member);
    if (said.is_draining) return fail("member {} is stopping", member);
    if (said.health != Health{}) return fail("member {} is impaired: {}", member, describe(said.health));
    if (std::ranges::any_of(said.shards, [](const Stance& stance) { return stance.holding.is_damaged; }))
      return fail("member {} has a damaged copy", member);
    // Nothing says which site a node is in, so any may be the one that the rest would need.
    if (directory.needs_register() && keepers.contains(member) && !said.contacts.register_is_whole)
      return fail("member {} cannot use every node of etcd", member);
  }
  return {};
}

}  // namespace relaymesh::group
