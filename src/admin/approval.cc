#include "admin/approval.h"

#include "network/authority.h"
#include "network/session_entry.h"

namespace relaymesh::admin {
namespace {

using network::Map;
using network::Quorum;

/// The quorum that makes the first handover. Each node's `operator.pub` must cover it, and where any one key may sign,
/// those files can differ. So there it is a single key.
Result<Quorum> founders(const Signatory& signatory, const Map& previous, const Quorum& next) {
  const Quorum& given = signatory.operator_keys.present;
  if (previous.version == 0) return next;
  if (given.threshold > 1 && given.is_met_by(previous.approvals)) return given;
  if (given.threshold == 1 && given.has(signatory.own.keys.back())) return Quorum{{signatory.own.keys.back()}};
  if (previous.approvals.size() == 1) return Quorum{{previous.approvals.front().key}};
  return fail("the first handover must name the keys that the nodes trust now; give their file with --operator-key");
}

/// Whether the signer's `operator.pub` says who signs this map, which has no handover. An old one does not if the map
/// starts over.
bool speaks_for(const Quorum& given, const Map& map, const Map& previous) {
  if (given.keys.empty()) return false;
  const bool starts_over = !previous.lineage.empty() || given.count(map.approvals) == 0;
  return !starts_over || previous.version == 0 || !network::check_authority(previous, {given});
}

}  // namespace

Status Signatory::check_vouched_for(const Map& previous) const {
  RM_TRY(network::check_own_quorums(previous));
  const Status trusted = network::check_authority(previous, operator_keys);
  if (trusted || own.is_met_by(previous.approvals)) return {};
  for (const network::Handover& handover : previous.lineage.handovers) {
    const auto ballot = network::Ballot::of(previous.mesh, handover.version, handover.root, previous.lineage);
    if (!operator_keys.outdate(handover) && own.is_met_by(handover.approvals) &&
        ballot.is_signed_by_all(handover.approvals) && network::check_authority(previous, {handover.quorum})) {
      return {};
    }
  }
  return fail("{}. If another of the operator's keys signed it, give --operator-key", trusted.error().message);
}

Status Signatory::check_approved(const Map& previous) const {
  if (!operator_keys.present.keys.empty()) return network::check_authority(previous, operator_keys);
  if (check_vouched_for(previous)) return {};
  return fail("your key did not sign it. Give --operator-key to have it checked");
}

Status Signatory::check_counts_for(const Map& map) const {
  const size_t made = map.lineage.handovers.size();
  const crypto::PublicKey& key = own.keys.back();
  if (made == 0 || map.lineage.quorum(made).has(key)) return {};
  if (map.lineage.handovers.back().version == map.version && map.lineage.quorum(made - 1).has(key)) return {};
  return fail(
      "{} is not among the keys that sign since version {}, so it would not count. If those are lost or stolen, sign "
      "with --start-over, and replace them in every operator_key_file",
      to_hex(key), map.lineage.handovers.back().version);
}

Status Signatory::check_may_countersign(const Map& map, const Map& previous) const {
  const crypto::PublicKey& key = own.keys.back();
  RM_TRY(network::check_has_not_signed(map, key));
  if (map.lineage.empty() && speaks_for(operator_keys.present, map, previous) && !operator_keys.present.has(key))
    return fail("{} is not the operator's key, so it would not count", to_hex(key));
  return check_counts_for(map);
}

Status Signatory::check_complete(const Map& map, const Map& previous) const {
  if (!map.lineage.empty()) return network::check_own_quorums(map);
  const Quorum& given = operator_keys.present;
  if (speaks_for(given, map, previous)) return given.threshold > 1 ? network::check_authority(map, {given}) : Status();
  const size_t needed = !previous.lineage.empty() ? previous.lineage.handovers.back().quorum.threshold
                        : given.keys.empty()      ? previous.approvals.size()
                                                  : given.threshold;
  if (map.approvals.size() >= needed) return {};
  return fail(
      "version {} took {} signatures, and this has {}. If as many must sign now, `relaymesh map countersign` adds one",
      previous.version, needed, map.approvals.size());
}

Status Signatory::hand_over(Map& map, const Map& previous, const Quorum& next) const {
  network::Lineage& lineage = map.lineage;
  if (lineage.empty()) {
    RM_ASSIGN(lineage.founders, founders(*this, previous, next));
  } else if (const Quorum& now = lineage.handovers.back().quorum; now.covers(next) && next.covers(now)) {
    return {};
  }
  if (std::max(next.keys.size(), lineage.founders.keys.size()) > network::kMaxQuorumKeys)
    return fail("a handover is between quorums of {} keys at most", network::kMaxQuorumKeys);
  if (lineage.handovers.size() == network::kMaxHandovers)
    return fail("a map holds {} handovers at most; see --start-over", network::kMaxHandovers);
  lineage.handovers.push_back({map.version, next});
  return {};
}

Status check_follows_directly(const Map& previous, const Map& map) {
  if (previous.view_of || previous.version + 1 != map.version) {
    return fail("version {} must be compared with the whole of version {}; give that with --previous", map.version,
                map.version - 1);
  }
  // A map that starts over drops the handovers, and the list of changes says so.
  Map before = previous;
  if (map.lineage.empty() || map.lineage.handovers.front().version == map.version) before.lineage = {};
  RM_TRY(network::check_succession(before, map));
  RM_TRY(network::check_keeps_tombstones(before, map));
  const auto is_earlier = [&](const network::Handover& handover) { return handover.version < map.version; };
  if (std::cmp_not_equal(std::ranges::count_if(map.lineage.handovers, is_earlier), before.lineage.handovers.size()) ||
      (!before.lineage.empty() && before.lineage.founders != map.lineage.founders)) {
    return fail("the map names earlier keys of the operator that version {} does not, so it is forged",
                previous.version);
  }
  if (network::count_unexplained_entries(previous, map) == 0) return {};
  return fail("the map lets relays carry sessions that neither it nor version {} lists, so it is forged",
              previous.version);
}

}  // namespace relaymesh::admin
