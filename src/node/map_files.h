#pragma once

#include "base/buffer.h"
#include "network/map.h"
#include "node/settings.h"

// `holder` is the name of the node that the map is for, which takes its own view or a whole map. It is empty for
// the coordinator, which takes only a whole one.

namespace relaymesh::node {

struct SignedMap {
  network::MapPtr map;
  Buffer bytes;
  bool file_was_refused = false;  ///< `load_map` fell back on the kept one.
};

/// All that a role's next map must agree with. Either may be null.
struct KnownMaps {
  network::MapPtr current;
  /// A later root, which binds as soon as a neighbour has shown it.
  network::MapPtr shown;
};

/// Where a role keeps the map in use, which every later one must follow.
std::filesystem::path kept_map_path(const MapSettings& settings);
/// Stands in for that if it is damaged, but not if it was deleted.
std::filesystem::path map_copy_path(const MapSettings& settings);
/// Where a node keeps a later root that a neighbour has shown.
std::filesystem::path kept_keys_path(const MapSettings& settings);
/// Where gateways and coordinators keep every version, for old bills and receipts.
std::filesystem::path archived_map_path(const MapSettings& settings, uint64_t version);

/// Every operator's key that the role has trusted, and the highest threshold.
std::filesystem::path seen_keys_path(const MapSettings& settings);
/// What that file is to hold once this map is taken, if that differs.
std::optional<Buffer> more_keys_seen(const MapSettings& settings, const network::Map& taken);

/// The kept map, even if its signers are no longer trusted: the store's ids are still its ids. It may be null.
network::MapPtr inspect_kept_map(const MapSettings& settings);

/// That, and the root beside it.
KnownMaps inspect_kept_maps(const MapSettings& settings);

/// Takes a map that the operator signed and that may follow `current`, which may be null. It reads the operator's
/// keys each time, so that they can change with no restart.
Result<SignedMap> accept_map(const MapSettings& settings, const network::MapPtr& current, Buffer bytes,
                             std::string_view holder = {});
Result<SignedMap> accept_map(const MapSettings& settings, const KnownMaps& known, Buffer bytes,
                             std::string_view holder);
/// For one that the role has taken before, so that a former quorum's word is enough.
Result<SignedMap> accept_kept_map(const MapSettings& settings, const KnownMaps& known, Buffer bytes,
                                  std::string_view holder);

/// `map_file`, if it may follow. A null map if there is no such setting, or the file is older or the same.
Result<SignedMap> newer_map_file(const MapSettings& settings, const KnownMaps& known, std::string_view holder = {});

/// `map_file` if it may follow the kept map, and else the kept map. If only one is unusable, that is a warning.
Result<SignedMap> load_map(const MapSettings& settings, std::string_view holder = {});

/// The kept map, if `next`, which is verified, vouches for its signers.
Result<SignedMap> kept_map_before(const MapSettings& settings, const network::Map& next);

bool holds_accepted_key(const network::Enrolment& enrolment, std::span<const crypto::Identity> keys);

/// Refuses a map that lacks the node, or has it as the other kind.
Result<NodeId> find_self(const network::Map& map, std::string_view name, network::NodeKind kind);

/// The request for whatever a coordinator has that differs from `held`, which may be null, and is not older.
std::string map_question(const MapSettings& settings, const network::MapPtr& held);

}  // namespace relaymesh::node
