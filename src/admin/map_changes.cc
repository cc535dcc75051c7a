#include "admin/map_changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/tombstones.h"
#include "admin/weakening.h"
#include "planner/usage.h"

namespace relaymesh::admin {
namespace {

using network::Enrolment;
using network::Map;
using network::Network;

enum class Weight : uint8_t { kWeaker, kNotable, kRoutine };

Weight weaker_if(bool is_weaker, Weight otherwise = Weight::kNotable) {
  return is_weaker ? Weight::kWeaker : otherwise;
}

/// A name could otherwise move a terminal's cursor, and hide other lines from a signer.
std::string safe_on_a_terminal(std::string line) {
  std::ranges::replace_if(
      line, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return line;
}

class ChangeList {
 public:
  template <typename... Args>
  void add(Weight weight, fmt::format_string<Args...> format, Args&&... args) {
    std::vector<std::string>& lines = weight == Weight::kWeaker    ? changes_.weaker
                                      : weight == Weight::kNotable ? changes_.notable
                                                                   : changes_.routine;
    lines.push_back(safe_on_a_terminal(fmt::format(format, std::forward<Args>(args)...)));
  }
  template <typename T>
  void compare(Weight weight, std::string_view subject, std::string_view field, const T& before, const T& after) {
    if (before != after) add(weight, "{}: {} {} -> {}", subject, field, before, after);
  }
  /// Counts one thing under a heading, if it has had routine changes since the last call.
  void sum_up(const std::string& heading, std::string_view thing, std::string_view how) {
    if (std::exchange(summed_, changes_.routine.size()) < changes_.routine.size()) ++counts_[heading][{thing, how}];
  }
  Changes take() {
    for (const auto& [heading, counts] : counts_) {
      std::vector<std::string> parts;
      for (const auto& [what, count] : counts)
        parts.push_back(fmt::format("{} {}{} {}", count, what.first, count == 1 ? "" : "s", what.second));
      changes_.routine_in_short.push_back(safe_on_a_terminal(fmt::format("{}: {}", heading, fmt::join(parts, ", "))));
    }
    return std::move(changes_);
  }

 private:
  Changes changes_;
  size_t summed_ = 0;
  std::map<std::string, std::map<std::pair<std::string_view, std::string_view>, size_t>> counts_;
};

std::string heading_of(const std::string& carrier) { return carrier.empty() ? "no carrier" : "carrier " + carrier; }

std::string listed(const std::vector<std::string>& items) { return fmt::format("[{}]", fmt::join(items, " ")); }

bool is_among(const std::vector<crypto::PublicKey>& keys, const crypto::PublicKey& key) {
  return std::ranges::count(keys, key) > 0;
}

/// A node, and the weight of those of its changes that weaken nothing.
struct NodeSubject {
  NodeId id{};
  std::string name;
  Weight weight{};
};

void compare_keys(ChangeList& changes, const Weakening& weakening, const NodeSubject& subject, const Enrolment& before,
                  const Enrolment& after) {
  const auto say = [&](bool is_weaker, const crypto::PublicKey& key, std::string_view what) {
    changes.add(weaker_if(is_weaker && weakening.has_a_past(), subject.weight), "{}: key {} {}", subject.name,
                to_hex(key), what);
  };
  for (const crypto::PublicKey& key : after.keys) {
    if (is_among(before.keys, key)) continue;
    if (const std::optional<std::string> doubt = weakening.doubt_about(key, subject.id)) {
      say(true, key, "is added, and " + *doubt);
    } else if (is_among(before.former_keys, key)) {
      // A node that left in good order returns with a key that it held then.
      say(!is_among(before.parting_keys, key) || before.revocation(key) != nullptr, key, "was withdrawn, and is BACK");
    } else {
      say(false, key, "is added");
    }
  }
  for (const crypto::PublicKey& key : before.keys) {
    if (after.standing(key) == network::KeyStanding::kRetired) say(false, key, "is withdrawn");
  }
  for (const crypto::PublicKey& key : after.former_keys) {
    const bool revoked = after.revocation(key) != nullptr;
    if (!revoked && before.standing(key) == network::KeyStanding::kUnknown)
      say(true, key, "is said to be a former one, so WHAT IT SIGNED COUNTS");
    if (revoked == (before.revocation(key) != nullptr)) continue;
    // Format 1 did not say which keys were revoked.
    say(!revoked && !before.is_format_1, key, revoked ? "is withdrawn and REVOKED" : "is no longer revoked");
  }
  for (const auto* keys : {&before.keys, &before.former_keys}) {
    for (const crypto::PublicKey& key : *keys) {
      if (after.standing(key) == network::KeyStanding::kUnknown) say(true, key, "is FORGOTTEN");
    }
  }
  for (const crypto::PublicKey& key : after.parting_keys) {
    if (!is_among(before.parting_keys, key) && !is_among(before.keys, key))
      changes.add(weaker_if(weakening.has_a_past()), "{}: may return with key {}", subject.name, to_hex(key));
  }
  if (!before.keys.empty() && !after.keys.empty() && before.keys.front() != after.keys.front())
    changes.add(subject.weight, "{}: now signs with {}", subject.name, to_hex(after.keys.front()));
}

std::string whereabouts(const network::Node& node) {
  return (node.carrier.empty() ? "" : ", carrier " + node.carrier) +
         (node.region.empty() ? "" : ", region " + node.region) +
         (node.tags.empty() ? "" : ", tags " + listed(node.tags));
}

/// A map with no handover does not name its quorum. Null unless the signer's file has that as one that has ended, and
/// it does not hand over in good order.
const network::Quorum* replaced_founders(const Map& before, const Map& after) {
  if (!before.lineage.empty()) return nullptr;
  for (const auto& [last_version, quorum] : after.operator_keys.former) {
    if (last_version < before.version || !quorum.is_met_by(before.approvals)) continue;
    return !after.lineage.empty() && quorum.covers(after.lineage.founders) ? nullptr : &quorum;
  }
  return nullptr;
}

void compare_quorums(ChangeList& changes, const Map& previous, const Map& after) {
  const network::Lineage& before = previous.lineage;
  const network::Quorum* founders = replaced_founders(previous, after);
  const std::vector<network::Handover>& handovers = after.lineage.handovers;
  const bool hands_over = !handovers.empty() && handovers.back().version == after.version;
  const bool starts_over = founders != nullptr || handovers.size() - (hands_over ? 1 : 0) < before.handovers.size();
  if (starts_over)
    changes.add(Weight::kNotable,
                "the operator: STARTS OVER, so only nodes whose operator_key_file has changed will take this map");
  if (!starts_over && !hands_over && handovers.size() <= before.handovers.size()) return;
  // A map with no handover does not name its quorum, which the signer's own file may.
  const network::Quorum& next = handovers.empty() ? after.operator_keys.present : handovers.back().quorum;
  const network::Lineage& past = starts_over ? before : after.lineage;
  const size_t made = starts_over ? before.handovers.size() : handovers.size() - 1;
  const network::Quorum& old = founders != nullptr ? *founders : past.quorum(made);
  if (next.keys.empty()) return;
  const auto was_retired = [&](const crypto::PublicKey& key) {
    for (size_t earlier = 0; earlier < made; ++earlier) {
      if (past.quorum(earlier).has(key)) return !old.has(key);
    }
    return false;
  };
  changes.add(weaker_if(next.threshold < old.threshold), "the operator: {} of {} keys must sign -> {} of {}",
              old.threshold, old.keys.size(), next.threshold, next.keys.size());
  for (const crypto::PublicKey& key : next.keys) {
    changes.add(weaker_if(was_retired(key)), "the operator: key {} {}", to_hex(key),
                old.has(key)       ? "stays"
                : was_retired(key) ? "was retired, and is BACK"
                                   : "is ADDED");
  }
  for (const crypto::PublicKey& key : old.keys) {
    if (!next.has(key)) changes.add(Weight::kNotable, "the operator: key {} is retired", to_hex(key));
  }
}

void compare_states(ChangeList& changes, const NodeSubject& subject, const Enrolment& before, const Enrolment& after) {
  if (before.draining != after.draining)
    changes.add(subject.weight, "{} {} draining", subject.name, after.draining ? "starts" : "stops");
  if (before.closing != after.closing)
    changes.add(subject.weight, "{} {} closing", subject.name, after.closing ? "starts" : "stops");
}

void compare_node(ChangeList& changes, const Weakening& weakening, NodeId id, const Map& before, const Map& after) {
  const network::Node& node = after.network.node(id);
  const Enrolment& enrolment = after.enrolment(id);
  const bool is_relay = after.network.is_relay(id);
  const NodeSubject subject{id, (is_relay ? "relay " : "bank ") + node.name,
                            is_relay ? Weight::kRoutine : Weight::kNotable};
  Enrolment was = before.network.has(id) ? before.enrolment(id) : Enrolment();
  const bool joins = was.has_left() && !enrolment.has_left();
  const bool leaves = !was.has_left() && enrolment.has_left();
  if (joins) {
    const bool stands_alone = is_relay && node.carrier.empty() && weakening.carriers_count();
    changes.add(stands_alone ? Weight::kNotable : subject.weight, "{} joins at {}{}{}", subject.name, enrolment.address,
                whereabouts(node), stands_alone ? ", and counts as a carrier of its own" : "");
    changes.compare(subject.weight, subject.name, "capacity_mbps", network::Node().capacity_mbps, node.capacity_mbps);
    compare_states(changes, subject, Enrolment(), enrolment);
  } else if (leaves) {
    changes.add(subject.weight, "{} leaves", subject.name);
    was.parting_keys = std::exchange(was.keys, {});
    std::ranges::copy(was.parting_keys, std::back_inserter(was.former_keys));
  } else if (!enrolment.has_left()) {
    const network::Node& old = before.network.node(id);
    changes.compare(Weight::kNotable, subject.name, "carrier", old.carrier, node.carrier);
    changes.compare(Weight::kNotable, subject.name, "region", old.region, node.region);
    changes.compare(Weight::kNotable, subject.name, "tags", listed(old.tags), listed(node.tags));
    changes.compare(subject.weight, subject.name, "capacity_mbps", old.capacity_mbps, node.capacity_mbps);
    changes.compare(subject.weight, subject.name, "address", was.address, enrolment.address);
    compare_states(changes, subject, was, enrolment);
  }
  compare_keys(changes, weakening, subject, was, enrolment);
  changes.sum_up(heading_of(node.carrier), "relay", joins ? "added" : leaves ? "removed" : "changed");
}

std::string shown(const std::optional<double>& figure) { return figure ? fmt::to_string(*figure) : "not given"; }

void compare_sessions(ChangeList& changes, const Weakening& weakening, const Network& before, const Network& after) {
  for (const network::Session& session : after.sessions()) {
    const std::string subject = "session " + pair_name(after, session);
    const bool is_added = before.find_session(session.from, session.to) == nullptr;
    const network::Session* old = weakening.earlier_session(session);
    const bool is_new = old == nullptr;
    const bool returns = weakening.returns_from(session) != nullptr;
    // Why a signer should read of an added session, as the end of its line.
    std::string_view remark = returns ? ". It returns" : "";
    if (is_new && weakening.is_weakest_of_its_bank(session)) remark = ", with less protection than the others";
    if (returns && is_new) {
      changes.add(Weight::kWeaker, "{} returns, and its last terms are not known. Put the earlier maps in {}/", subject,
                  kEndsFolder);
    }
    const Weight weight = is_new && remark.empty() ? Weight::kRoutine : Weight::kNotable;
    if (is_added) {
      changes.add(remark.empty() ? Weight::kRoutine : Weight::kNotable, "{} is added: {} Mbit/s, z={}{}", subject,
                  session.mbps, session.z, remark);
    }
    const network::Session plain{.mbps = session.mbps, .z = session.z};
    if (is_new) old = &plain;
    const auto term = [&](bool is_weaker, std::string_view field, const auto& was, const auto& is) {
      changes.compare(weaker_if(is_weaker && !is_new, weight), subject, field, was, is);
    };
    changes.compare(Weight::kRoutine, subject, "mbps", old->mbps, session.mbps);
    changes.compare(Weight::kRoutine, subject, "gb_per_month", shown(old->gb_per_month), shown(session.gb_per_month));
    term(false, "max_ms", shown(old->max_ms), shown(session.max_ms));
    term(session.z < old->z, "z", old->z, session.z);
    term(stops_counting_carriers(*old, session), "unit", name_of(old->unit), name_of(session.unit));
    term(stops_sending_surplus(*old, session), "surplus", name_of(old->surplus), name_of(session.surplus));
    term(session.policy.only.empty(), "only", listed(old->policy.only), listed(session.policy.only));
    term(false, "avoid", listed(old->policy.avoid), listed(session.policy.avoid));
    term(false, "channels", listed(old->channels), listed(session.channels));
    term(false, "stoppable", listed(old->stoppable), listed(session.stoppable));
    term(false, "instant", listed(old->instant), listed(session.instant));
    if (old->closing != session.closing)
      changes.add(weight, "{} {} closing", subject, session.closing ? "starts" : "stops");
    changes.sum_up("the banks", "session", is_added ? "added" : "changed in rate or volume");
  }
  for (const network::Session& session : before.sessions()) {
    if (after.find_session(session.from, session.to) == nullptr)
      changes.add(Weight::kNotable, "session {} is removed", pair_name(before, session));
  }
}

void compare_links(ChangeList& changes, const Network& before, const Network& after) {
  for (const network::Link& link : after.links()) {
    const std::string subject = "link " + pair_name(after, link);
    const std::optional<LinkId> id = before.find_link(link.from, link.to);
    if (id) {
      const network::Link& old = before.link(*id);
      changes.compare(Weight::kRoutine, subject, "price_per_gb", old.price_per_gb, link.price_per_gb);
      changes.compare(Weight::kRoutine, subject, "capacity_mbps", old.capacity_mbps, link.capacity_mbps);
      changes.compare(Weight::kRoutine, subject, "latency_ms", old.latency_ms, link.latency_ms);
    } else {
      changes.add(Weight::kRoutine, "{} is added: ${}/GB, {} Mbit/s, {} ms", subject, link.price_per_gb,
                  link.capacity_mbps, link.latency_ms);
    }
    changes.sum_up(heading_of(carrier_of(after, link)), "link", id ? "changed" : "added");
  }
  for (const network::Link& link : before.links()) {
    if (after.find_link(link.from, link.to)) continue;
    changes.add(Weight::kRoutine, "link {} is removed", pair_name(before, link));
    changes.sum_up(heading_of(carrier_of(before, link)), "link", "removed");
  }
}

void compare_contracts(ChangeList& changes, const Network& before, const Network& after) {
  std::map<std::string, std::pair<double, double>> commits;
  for (const network::Contract& old : before.contracts()) commits[old.carrier].first = old.commit_dollars_per_month;
  for (const network::Contract& next : after.contracts()) commits[next.carrier].second = next.commit_dollars_per_month;
  for (const auto& [carrier, dollars] : commits) {
    changes.compare(Weight::kRoutine, heading_of(carrier), "commit_dollars_per_month", dollars.first, dollars.second);
    changes.sum_up(heading_of(carrier), "commit", "changed");
  }
}

}  // namespace

Changes compare_maps(const Map& before, const Map& after) {
  const Weakening weakening(before, after);
  ChangeList changes;
  compare_quorums(changes, before, after);
  for (size_t place = 0; place < after.enrolments.size(); ++place)
    compare_node(changes, weakening, static_cast<NodeId>(place), before, after);
  compare_sessions(changes, weakening, before.network, after.network);
  for (const std::string& split : weakening.split_carriers()) changes.add(Weight::kWeaker, "{}", split);
  for (const std::string& widened : weakening.widened_policies()) changes.add(Weight::kWeaker, "{}", widened);
  for (const std::string& line : list_misstated_terms(before, after)) changes.add(Weight::kWeaker, "{}", line);
  for (const std::string& line : list_tombstone_changes(before, after)) changes.add(Weight::kNotable, "{}", line);
  compare_links(changes, before.network, after.network);
  compare_contracts(changes, before.network, after.network);
  changes.compare(Weight::kNotable, "the mesh", "wire version", before.wire_version, after.wire_version);
  return changes.take();
}

std::vector<std::string> list_changes(const Map& before, const Map& after) {
  Changes changes = compare_maps(before, after);
  std::vector<std::string> lines = std::move(changes.weaker);
  for (auto* more : {&changes.notable, &changes.routine}) std::ranges::move(*more, std::back_inserter(lines));
  return lines;
}

std::vector<std::string> list_warnings(const Map& before, const Map& after) {
  std::vector<std::string> warnings;
  for (const network::Session& session : before.network.sessions()) {
    const network::Session* kept = after.network.find_session(session.from, session.to);
    for (const std::string& channel : session.channels) {
      if (kept == nullptr || kept->has_channel(channel)) continue;
      warnings.push_back(
          fmt::format("session {} loses its channel {}, so any batches that are pending in it wait until it returns",
                      pair_name(before.network, session), channel));
    }
    if (session.closing || kept != nullptr) continue;
    warnings.push_back(fmt::format(
        "session {} is removed without closing first, so its pending batches wait until it returns. To deliver them, "
        "set its state to closing, and remove it once it is empty",
        pair_name(before.network, session)));
  }
  for (size_t place = 0; place < before.enrolments.size(); ++place) {
    const Enrolment& now = after.enrolments[place];
    const bool replaced = !now.keys.empty() && std::ranges::any_of(before.enrolments[place].keys, [&](const auto& key) {
      return now.revocation(key) != nullptr;
    });
    if (!replaced || after.network.is_relay(static_cast<NodeId>(place))) continue;
    warnings.push_back(fmt::format(
        "whoever holds the new key of {} gets that bank's batches, so another firm needs another id. The old key is "
        "revoked: its receipts will say so, and it cannot restore a lost disk. If it was only lost, list it in "
        "retired_keys",
        after.network.nodes()[place].name));
  }
  const auto unmeasured =
      std::ranges::count(after.network.sessions(), std::optional<double>(), &network::Session::gb_per_month);
  if (unmeasured > 0 && !after.network.contracts().empty()) {
    warnings.push_back(
        fmt::format("gb_per_month is not given for {} of the sessions, so commits are spent as if those sent at their "
                    "rates for {} hour a day. `relaymesh plan --ledger 30` measures it",
                    unmeasured, planner::kAssumedHoursADay));
  }
  std::ranges::move(list_tombstone_warnings(before, after), std::back_inserter(warnings));
  std::ranges::transform(warnings, warnings.begin(), safe_on_a_terminal);
  return warnings;
}

}  // namespace relaymesh::admin
