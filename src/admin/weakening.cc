#include "admin/weakening.h"

#include <fmt/format.h>

#include "admin/map_changes.h"
#include "network/final_statement.h"
#include "network/spelling.h"

namespace relaymesh::admin {

using network::Session;

bool stops_counting_carriers(const Session& before, const Session& after) {
  return before.z > 0 && before.unit == network::FailureUnit::kCarrier && after.unit != before.unit;
}

bool stops_sending_surplus(const Session& before, const Session& after) {
  return before.z > 0 && before.surplus == network::Surplus::kFull && after.surplus != before.surplus;
}

Weakening::Weakening(const network::Map& before, const network::Map& after)
    : before_(before),
      after_(after),
      carriers_count_(std::ranges::any_of(after.network.sessions(), [](const Session& session) {
        return session.z > 0 && session.unit == network::FailureUnit::kCarrier;
      })) {
  for (const network::Map* map : {&before, &after}) {
    for (size_t place = 0; place < map->enrolments.size(); ++place) {
      for (const auto* keys : {&map->enrolments[place].keys, &map->enrolments[place].former_keys}) {
        for (const crypto::PublicKey& key : *keys) holders_[key].push_back(static_cast<NodeId>(place));
      }
    }
  }
  for (size_t place = 0; place < after.enrolments.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (!after.network.is_relay(id) || after.enrolment(id).has_left()) continue;
    const std::optional<NodeId> earlier = earlier_id(id);
    relays_.push_back({&after.network.node(id), earlier ? &before.network.node(*earlier) : &after.network.node(id)});
  }
}

std::optional<NodeId> Weakening::earlier_id(NodeId node) const {
  const auto was_in = [&](NodeId id) { return before_.network.has(id) && !before_.enrolment(id).has_left(); };
  if (was_in(node)) return node;
  std::optional<NodeId> departed;
  for (const crypto::PublicKey& key : after_.enrolment(node).keys) {
    for (const NodeId holder : holders_.at(key)) {
      if (was_in(holder)) return holder;
      if (before_.network.has(holder)) departed = holder;
    }
  }
  return departed;
}

std::set<NodeId> Weakening::ids_of(NodeId node) const {
  std::set<NodeId> ids{node};
  for (const auto* keys : {&after_.enrolment(node).keys, &after_.enrolment(node).former_keys}) {
    for (const crypto::PublicKey& key : *keys) ids.insert(holders_.at(key).begin(), holders_.at(key).end());
  }
  return ids;
}

const Session* Weakening::in_earlier_map(const Session& session) const {
  if (const Session* same = before_.network.find_session(session.from, session.to)) return same;
  const std::optional<NodeId> from = earlier_id(session.from);
  const std::optional<NodeId> to = earlier_id(session.to);
  return from && to ? before_.network.find_session(*from, *to) : nullptr;
}

const network::Tombstone* Weakening::returns_from(const Session& session) const {
  if (!has_a_past() || in_earlier_map(session) != nullptr) return nullptr;
  const network::Tombstone* latest = nullptr;
  for (const NodeId from : ids_of(session.from)) {
    for (const NodeId to : ids_of(session.to)) {
      const auto ends = network::tombstones_of(after_, from, to, "");
      if (!ends.empty() && (latest == nullptr || ends.back().version > latest->version)) latest = &ends.back();
    }
  }
  return latest;
}

const Session* Weakening::earlier_session(const Session& session) const {
  const network::Tombstone* end = returns_from(session);
  return end != nullptr && end->terms ? &*end->terms : in_earlier_map(session);
}

std::optional<std::string> Weakening::doubt_about(const crypto::PublicKey& key, NodeId holder) const {
  for (const NodeId other : holders_.at(key)) {
    if (other == holder) continue;
    const std::string& name = after_.network.node(other).name;
    const network::KeyStanding standing = after_.enrolment(other).standing(key);
    if (standing == network::KeyStanding::kAccepted) return "is ALSO " + name + "'s";
    if (standing == network::KeyStanding::kRevoked) return "was REVOKED as " + name + "'s";
    // A relay may take a new id, and a bank that has left may too, with a key that it held to the last.
    const network::Enrolment& former = after_.enrolment(other);
    const bool is_renamed = former.has_left() && std::ranges::count(former.parting_keys, key) > 0 &&
                            after_.network.is_relay(other) == after_.network.is_relay(holder) &&
                            (!before_.network.has(holder) || before_.enrolment(holder).has_left());
    if (!is_renamed) return "was " + name + "'s";
  }
  return std::nullopt;
}

bool Weakening::is_weakest_of_its_bank(const Session& added) const {
  const std::vector<Session>& others = before_.network.sessions();
  const NodeId sender = earlier_id(added.from).value_or(added.from);
  const bool has_sent = std::ranges::find(others, sender, &Session::from) != others.end();
  return !others.empty() && std::ranges::all_of(others, [&](const Session& other) {
    return (has_sent && other.from != sender) || added.z < other.z || stops_counting_carriers(other, added) ||
           stops_sending_surplus(other, added) || (added.policy.empty() && !other.policy.empty());
  });
}

std::vector<std::string> Weakening::split_carriers() const {
  if (!carriers_count_ || !has_a_past()) return {};
  // By the plain spelling of a carrier as it was: what its relays count as now, and those that are the cause.
  std::map<std::string, std::pair<std::set<std::string>, std::vector<std::string>>> carriers;
  std::set<std::string> spellings;
  for (const network::Node& node : before_.network.nodes()) spellings.insert(node.carrier);
  for (const auto& [now, was] : relays_) {
    if (was->carrier.empty()) continue;
    auto& [units, moved] = carriers[network::plain_spelling(was->carrier)];
    units.insert(now->carrier.empty() ? now->name + " alone" : "'" + now->carrier + "'");
    if (now->carrier != was->carrier || !spellings.contains(now->carrier)) moved.push_back(now->name);
  }
  std::vector<std::string> sentences;
  for (const auto& [spelling, carrier] : carriers) {
    const auto& [units, moved] = carrier;
    if (units.size() < 2 || moved.empty()) continue;
    sentences.push_back(fmt::format(
        "one carrier becomes {}, by {}. If they still fail together, sessions that count carriers may not survive it",
        fmt::join(units, " and "), fmt::join(moved, ", ")));
  }
  return sentences;
}

std::vector<std::string> Weakening::widened_policies() const {
  // A map has many sessions and few policies.
  std::map<std::array<std::vector<std::string>, 4>, std::vector<std::string>> sessions_by_policies;
  for (const Session& session : after_.network.sessions()) {
    const Session* old = earlier_session(session);
    if (old == nullptr || old->policy.empty()) continue;
    sessions_by_policies[{old->policy.only, old->policy.avoid, session.policy.only, session.policy.avoid}].push_back(
        pair_name(after_.network, session));
  }
  std::vector<std::string> sentences;
  for (const auto& [lists, sessions] : sessions_by_policies) {
    const network::Policy old{lists[0], lists[1]};
    const network::Policy next{lists[2], lists[3]};
    std::vector<std::string_view> opened;
    for (const auto& [now, was] : relays_) {
      if (next.allows(*now) && !old.allows(*was)) opened.push_back(now->name);
    }
    if (opened.empty()) continue;
    sentences.push_back(fmt::format("session{} {} may use relays that the policy ruled out: {}",
                                    sessions.size() == 1 ? "" : "s", fmt::join(sessions, ", "),
                                    fmt::join(opened, ", ")));
  }
  return sentences;
}

}  // namespace relaymesh::admin
