#pragma once

#include <set>

#include "network/map.h"

namespace relaymesh::admin {

bool stops_counting_carriers(const network::Session& before, const network::Session& after);
bool stops_sending_surplus(const network::Session& before, const network::Session& after);

/// Finds the ways in which a map protects less than the one before, where no single row shows it. Both outlive it.
class Weakening {
 public:
  Weakening(const network::Map& before, const network::Map& after);

  /// False for a first map, which has nothing to be weaker than.
  [[nodiscard]] bool has_a_past() const { return !before_.enrolments.empty(); }
  /// Whether some session must survive a whole carrier.
  [[nodiscard]] bool carriers_count() const { return carriers_count_; }

  /// Why a key that a node gains may be in other hands, as the end of a sentence.
  [[nodiscard]] std::optional<std::string> doubt_about(const crypto::PublicKey& key, NodeId holder) const;
  /// The same session as the last map to have it had it, though either bank had another id there. Null for a new one,
  /// and for one that returns with a tombstone that has no terms.
  [[nodiscard]] const network::Session* earlier_session(const network::Session& session) const;
  /// The tombstone of its last end, if the earlier map lacks it and some map before that had it.
  [[nodiscard]] const network::Tombstone* returns_from(const network::Session& session) const;
  /// Whether a new session has in some way less than each that its sender had, or a new bank's than each of the mesh.
  [[nodiscard]] bool is_weakest_of_its_bank(const network::Session& added) const;
  /// A sentence for each carrier whose relays would count as several carriers.
  [[nodiscard]] std::vector<std::string> split_carriers() const;
  /// A sentence for each policy whose sessions could use relays that were closed to them.
  [[nodiscard]] std::vector<std::string> widened_policies() const;

 private:
  struct Relay {
    const network::Node* now = nullptr;
    /// As the earlier map had it, under any id. The same as `now` for a new one.
    const network::Node* was = nullptr;
  };

  /// Its place in the earlier map. A node that has taken a new id is known by its key.
  [[nodiscard]] std::optional<NodeId> earlier_id(NodeId node) const;
  /// Its own, and those of every node that has held one of its keys.
  [[nodiscard]] std::set<NodeId> ids_of(NodeId node) const;
  [[nodiscard]] const network::Session* in_earlier_map(const network::Session& session) const;

  const network::Map& before_;
  const network::Map& after_;
  bool carriers_count_;
  /// For every key of either map, accepted or former.
  std::map<crypto::PublicKey, std::vector<NodeId>> holders_;
  std::vector<Relay> relays_;
};

}  // namespace relaymesh::admin
