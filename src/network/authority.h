#pragma once

#include "base/result.h"
#include "network/map.h"

// Whether a map, whose own signatures were checked as it was read, has the operator's authority.

namespace relaymesh::network {

/// The last quorum that the map was handed to, or else the reader's own.
const Quorum& quorum_in_force(const Map& map);

Status check_has_not_signed(const Map& map, const crypto::PublicKey& key);

/// Whether the quorums that the map itself names have signed it, and each of its handovers. It passes if it names none.
Status check_own_quorums(const Map& map);

/// That, and also that `trusted` signed it, or that its handovers lead on from a quorum which `trusted` covers, by one
/// that `trusted` does not outdate.
Status check_authority(const Map& map, const OperatorKeys& trusted);

/// The reader's keys, and those that this verified map says signed before it. For reading earlier maps.
OperatorKeys keys_for_earlier_maps(const Map& newest);

/// Whether a thief with one key may have signed `current`, and the reader has since dropped that key.
bool is_disowned(const Map& current, const OperatorKeys& trusted);

/// Refuses a map that leaves out a handover of `current`, unless the reader has stopped trusting `current`.
Status check_keeps_handovers(const Map& current, const Map& next);

/// Refuses that too, and a map that is no newer than the current one, is another mesh's, or gives an id to another
/// node.
Status check_succession(const Map& current, const Map& next);

/// Refuses a map that drops a tombstone which its holder should see, unless the reader has stopped trusting `current`.
Status check_keeps_tombstones(const Map& current, const Map& next);

/// Only a map that undoes a thief's may fail to.
bool keeps_places(const Map& current, const Map& next);

/// Refuses a map that would undo the keys of `shown`, a root that is later than the reader's own map.
Status check_fits_shown_keys(const Map& shown, const Map& next);

/// For the successor of a disowned map, which is bound neither by its version nor by the nodes that it added.
Status check_takeover(const Map& disowned, const Map& next);

}  // namespace relaymesh::network
