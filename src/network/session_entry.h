#pragma once

#include "network/map.h"

// A session's terms as the operator signed them. Each plan carries its session's entry, so that a relay, which is
// told of no session, can check it. An entry stays the same from one map to the next until its terms change.

namespace relaymesh::network {

inline constexpr size_t kMaxSessionEntryBytes = 8 * 1024;

/// Some 90 bytes with no policy. It is unsigned, and 15 bytes, if the map is in format 1 or was never signed.
Bytes session_entry(const Map& map, const Session& session);

/// The terms of an untrusted entry, if this map or a later one gives them, or this version has just replaced them.
/// Both ends are sites in the map. It costs a hash, and a signature check only for a later map's entry,
/// which counts only where one key may sign a map.
std::optional<Session> check_session_entry(const Map& map, ByteView entry);

/// What `next` inherits: the entries whose terms are unchanged, and for one more version those that it replaces.
SessionEntries inherit_entries(const Map& previous, const Network& next);

/// A view's entries, for a node that also knows the root of a later map.
SessionEntries with_later_entries(const SessionEntries& own, const SessionEntries& later);

/// The map's entries, with a new one for each session that has none.
Result<SessionEntries> sign_entries(const Map& map, const crypto::Signer& signer);

/// Whether each session of a whole map has an accepted entry with its own terms.
bool entries_match_sessions(const Map& map);
/// The entries that a whole map accepts, and that are neither its own nor those that it replaces in `previous`.
size_t count_unexplained_entries(const Map& previous, const Map& map);

}  // namespace relaymesh::network
