#include "network/authority.h"

#include <fmt/format.h>

namespace relaymesh::network {
namespace {

/// Why this signer does not count.
std::string describe_outsider(const crypto::PublicKey& key, const Map& map, const OperatorKeys& trusted) {
  for (const OperatorKeys& keys : {trusted, map.lineage.as_keys()}) {
    for (const OperatorKeys::Former& former : keys.former) {
      if (former.quorum.has(key) && !keys.present.has(key))
        return fmt::format("{}, which was replaced after version {}", to_hex(key), former.last_version);
    }
  }
  return to_hex(key) + ", which is not the operator's key";
}

bool is_party_to_handover(const crypto::PublicKey& key, const Map& map) {
  const size_t made = map.lineage.handovers.size();
  return made > 0 && map.lineage.handovers.back().version == map.version &&
         (map.lineage.quorum(made).has(key) || map.lineage.quorum(made - 1).has(key));
}

Status check_met(const Quorum& quorum, std::string_view whose, const Map& map, const OperatorKeys& trusted = {}) {
  const size_t count = quorum.count(map.approvals);
  if (count >= quorum.threshold) return {};
  std::vector<std::string> others;
  for (const Approval& approval : map.approvals) {
    if (!quorum.has(approval.key) && (!trusted.present.keys.empty() || !is_party_to_handover(approval.key, map)))
      others.push_back(describe_outsider(approval.key, map, trusted));
  }
  if (count == 0 && others.size() == map.approvals.size())
    return fail("the map is signed by {}", fmt::join(others, ", and by "));
  return fail("the map has too few signatures: {} of the {} that {} needs{}. `relaymesh map countersign` adds one",
              count, quorum.threshold, whose,
              others.empty() ? "" : fmt::format(". It is also signed by {}", fmt::join(others, ", and by ")));
}

/// Whether the quorum before this handover, and the one that it names, have both signed it.
bool is_agreed(const Map& map, size_t place) {
  const Handover& handover = map.lineage.handovers[place];
  return map.lineage.quorum(place).is_met_by(handover.approvals) && handover.quorum.is_met_by(handover.approvals) &&
         Ballot::of(map.mesh, handover.version, handover.root, map.lineage).is_signed_by_all(handover.approvals);
}

Status check_handovers(const Map& map) {
  for (size_t place = 0; place < map.lineage.handovers.size(); ++place) {
    if (is_agreed(map, place)) continue;
    return fail("the map is forged: it says that version {} handed it to other keys, but not both quorums signed that",
                map.lineage.handovers[place].version);
  }
  return {};
}

Status check_last_quorums(const Map& map) {
  if (map.lineage.empty()) return {};
  const std::vector<Handover>& handovers = map.lineage.handovers;
  if (handovers.back().version < map.version) return check_met(handovers.back().quorum, "the operator's quorum", map);
  RM_TRY(check_met(map.lineage.quorum(handovers.size() - 1), "the old quorum", map));
  return check_met(handovers.back().quorum, "the new quorum", map);
}

bool has_handed_over(const OperatorKeys& trusted, const Map& map) {
  for (size_t place = map.lineage.handovers.size(); place-- > 0;) {
    if (trusted.present.covers(map.lineage.quorum(place)))
      return !trusted.outdate(map.lineage.handovers[place]) && is_agreed(map, place);
  }
  return false;
}

/// Whether the keys that `next` was verified with no longer lead to `held`.
bool has_lost_trust(const Map& held, const Map& next) {
  return !next.operator_keys.present.keys.empty() && !check_authority(held, next.operator_keys.for_new_maps());
}

Status check_same_mesh(const Map& current, const Map& next) {
  if (current.mesh.empty() || next.mesh == current.mesh || next.mesh.empty()) return {};
  return fail("the map is of the mesh '{}', and this is '{}'", next.mesh, current.mesh);
}

/// The nodes of `current` from the first whose place `next` lacks, or gives to another.
std::span<const Node> unseated(const Map& current, const Map& next) {
  const std::vector<Node>& before = current.network.nodes();
  const auto is_same = [](const Node& one, const Node& other) {
    return one.name == other.name && one.kind == other.kind;
  };
  return {std::ranges::mismatch(before, next.network.nodes(), is_same).in1, before.end()};
}

Status fail_to_keep(const Node& node, const Map& next, std::string_view previous) {
  return fail("map version {} does not keep {} in its place; sign it with --previous set to {}", next.version,
              node.name, previous);
}

}  // namespace

const Quorum& quorum_in_force(const Map& map) {
  if (map.later_quorum) return *map.later_quorum;
  return map.lineage.empty() ? map.operator_keys.present : map.lineage.handovers.back().quorum;
}

Status check_has_not_signed(const Map& map, const crypto::PublicKey& key) {
  if (std::ranges::count(map.approvals, key, &Approval::key) == 0) return {};
  return fail("{} has already signed this map, and a key counts once", to_hex(key));
}

Status check_own_quorums(const Map& map) {
  RM_TRY(check_last_quorums(map));
  return check_handovers(map);
}

Status check_authority(const Map& map, const OperatorKeys& trusted) {
  RM_TRY(check_last_quorums(map));
  const bool is_of_its_time = std::ranges::any_of(trusted.former, [&](const OperatorKeys::Former& former) {
    return map.version <= former.last_version && former.quorum.is_met_by(map.approvals);
  });
  if (!is_of_its_time && !has_handed_over(trusted, map))
    RM_TRY(check_met(trusted.present, "the operator's quorum", map, trusted));
  // Last, so that a stranger's long lineage costs little.
  return check_handovers(map);
}

OperatorKeys keys_for_earlier_maps(const Map& newest) {
  if (newest.lineage.empty()) return newest.operator_keys;
  OperatorKeys keys = newest.lineage.as_keys();
  const auto add = [&keys](const OperatorKeys::Former& next) {
    const auto says_as_much = [&](const OperatorKeys::Former& known) {
      return known.last_version >= next.last_version && known.quorum.covers(next.quorum);
    };
    if (!keys.present.covers(next.quorum) && std::ranges::none_of(keys.former, says_as_much))
      keys.former.push_back(next);
  };
  // The reader's file may be from before the handovers, so it does not speak for the time after the first.
  add({newest.lineage.handovers.front().version - 1, newest.operator_keys.present});
  std::ranges::for_each(newest.operator_keys.former, add);
  return keys;
}

bool is_disowned(const Map& current, const OperatorKeys& trusted) {
  return !trusted.present.keys.empty() && trusted.present.threshold == 1 &&
         current.operator_keys.present.threshold == 1 && !check_authority(current, trusted);
}

Status check_keeps_handovers(const Map& current, const Map& next) {
  for (const Handover& known : current.lineage.handovers) {
    const auto kept = std::ranges::find(next.lineage.handovers, known.version, &Handover::version);
    const bool is_kept =
        kept != next.lineage.handovers.end() && kept->root == known.root && kept->quorum == known.quorum;
    if (is_kept || known.version > next.version) continue;
    if (has_lost_trust(current, next)) return {};
    return fail(
        "the map is signed by an older quorum: version {} handed the map to other keys, and version {} ignores that. A "
        "start over needs an operator_key_file in which the old keys no longer count",
        known.version, next.version);
  }
  return {};
}

Status check_succession(const Map& current, const Map& next) {
  RM_TRY(check_same_mesh(current, next));
  if (next.version == current.version && next.root != current.root) {
    return fail(
        "the map is stale: another map of version {} is in use. Sign version {} with --previous set to that one",
        next.version, next.version + 1);
  }
  if (next.version <= current.version) {
    return fail("the map is stale: its version is {}, and version {} is in use", next.version, current.version);
  }
  RM_TRY(check_keeps_handovers(current, next));
  if (keeps_places(current, next)) return {};
  return fail_to_keep(unseated(current, next).front(), next, fmt::format("version {}", current.version));
}

Status check_keeps_tombstones(const Map& current, const Map& next) {
  for (const Tombstone& known : current.tombstones) {
    const bool is_hidden = next.view_of && next.view_of != known.from && next.view_of != known.to;
    if (is_hidden || std::ranges::binary_search(next.tombstones, known.key(), {}, &Tombstone::key)) continue;
    if (has_lost_trust(current, next)) return {};
    return fail(
        "map version {} drops the tombstone of a session from {} to {}; sign it with relaymesh 0.5 or later, and with "
        "--previous set to version {}",
        next.version, current.network.node(known.from).name, current.network.node(known.to).name, current.version);
  }
  return {};
}

bool keeps_places(const Map& current, const Map& next) { return unseated(current, next).empty(); }

Status check_fits_shown_keys(const Map& shown, const Map& next) {
  RM_TRY(check_keeps_handovers(shown, next));
  if (next.version >= shown.version || has_lost_trust(shown, next) || check_succession(next, shown)) return {};
  return fail("version {} of the map, which a neighbour has shown, does not follow this version {}", shown.version,
              next.version);
}

Status check_takeover(const Map& disowned, const Map& next) {
  RM_TRY(check_same_mesh(disowned, next));
  for (const Node& node : unseated(disowned, next)) {
    if (next.network.find_node(node.name))
      return fail_to_keep(unseated(disowned, next).front(), next, "your own last map");
  }
  return {};
}

}  // namespace relaymesh::network
