#include "admin/map_changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "network/signed_map.h"
#include "planner/billing.h"
#include "planner/by_name.h"

namespace relaymesh::admin {
namespace {

using network::Enrolment;
using network::Map;
using network::Network;

class ChangeList {
 public:
  template <typename... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    std::string& line = lines_.emplace_back(fmt::format(format, std::forward<Args>(args)...));
    // A name could otherwise move a terminal's cursor, and hide other lines from a signer.
    std::ranges::replace_if(
        line, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  }
  template <typename T>
  void compare(std::string_view subject, std::string_view field, const T& before, const T& after) {
    if (before != after) add("{}: {} {} -> {}", subject, field, before, after);
  }
  std::vector<std::string> take() { return std::move(lines_); }

 private:
  std::vector<std::string> lines_;
};

std::string pair_name(const Network& network, const auto& item) {
  return network.node(item.from).name + ">" + network.node(item.to).name;
}

std::string listed(const std::vector<std::string>& items) { return fmt::format("[{}]", fmt::join(items, " ")); }

bool lists_key(const std::vector<crypto::PublicKey>& keys, const crypto::PublicKey& key) {
  return std::ranges::count(keys, key) > 0;
}

void compare_keys(ChangeList& changes, const std::string& subject, const Enrolment& before, const Enrolment& after) {
  for (const crypto::PublicKey& key : after.keys) {
    if (lists_key(before.keys, key)) continue;
    changes.add("{}: key {} {}", subject, to_hex(key),
                lists_key(before.former_keys, key) ? "was withdrawn, and is BACK" : "is added");
  }
  for (const crypto::PublicKey& key : before.keys) {
    if (after.standing(key) == network::KeyStanding::kRetired)
      changes.add("{}: key {} is withdrawn", subject, to_hex(key));
  }
  for (const crypto::PublicKey& key : after.former_keys) {
    const bool revoked = after.revocation(key) != nullptr;
    if (!revoked && before.standing(key) == network::KeyStanding::kUnknown)
      changes.add("{}: key {} is said to be a former one, so WHAT IT SIGNED COUNTS", subject, to_hex(key));
    if (revoked == (before.revocation(key) != nullptr)) continue;
    changes.add("{}: key {} is {}", subject, to_hex(key), revoked ? "withdrawn and REVOKED" : "no longer revoked");
  }
  for (const auto* keys : {&before.keys, &before.former_keys}) {
    for (const crypto::PublicKey& key : *keys) {
      if (after.standing(key) == network::KeyStanding::kUnknown)
        changes.add("{}: key {} is FORGOTTEN", subject, to_hex(key));
    }
  }
  for (const crypto::PublicKey& key : after.parting_keys) {
    if (!lists_key(before.parting_keys, key) && !lists_key(before.keys, key))
      changes.add("{}: may return with key {}", subject, to_hex(key));
  }
  if (!before.keys.empty() && !after.keys.empty() && before.keys.front() != after.keys.front()) {
    changes.add("{}: now signs with {}", subject, to_hex(after.keys.front()));
  }
}

std::string whereabouts(const network::Node& node) {
  return (node.carrier.empty() ? "" : ", carrier " + node.carrier) +
         (node.region.empty() ? "" : ", region " + node.region) +
         (node.tags.empty() ? "" : ", tags " + listed(node.tags));
}

void compare_quorums(ChangeList& changes, const network::Lineage& before, const Map& after) {
  const std::vector<network::Handover>& handovers = after.lineage.handovers;
  const bool hands_over = !handovers.empty() && handovers.back().version == after.version;
  if (handovers.size() - (hands_over ? 1 : 0) < before.handovers.size())
    changes.add("the operator: STARTS OVER, so only nodes whose operator_key_file has changed will take this map");
  if (!hands_over && handovers.size() <= before.handovers.size()) return;
  const network::Quorum& old = after.lineage.quorum(handovers.size() - 1);
  const network::Quorum& next = handovers.back().quorum;
  changes.add("the operator: {} of {} keys must sign -> {} of {}", old.threshold, old.keys.size(), next.threshold,
              next.keys.size());
  for (const crypto::PublicKey& key : next.keys)
    changes.add("the operator: key {} {}", to_hex(key), old.has(key) ? "stays" : "is ADDED");
  for (const crypto::PublicKey& key : old.keys) {
    if (!next.has(key)) changes.add("the operator: key {} is retired", to_hex(key));
  }
}

void compare_states(ChangeList& changes, const std::string& subject, const Enrolment& before, const Enrolment& after) {
  if (before.draining != after.draining) {
    changes.add("{} {} draining", subject, after.draining ? "starts" : "stops");
  }
  if (before.closing != after.closing) {
    changes.add("{} {} closing", subject, after.closing ? "starts" : "stops");
  }
}

void compare_node(ChangeList& changes, NodeId id, const Map& before, const Map& after) {
  const network::Node& node = after.network.node(id);
  const Enrolment& enrolment = after.enrolment(id);
  const std::string subject = (after.network.is_relay(id) ? "relay " : "bank ") + node.name;
  if (!before.network.has(id) || before.enrolment(id).address.empty()) {
    if (!enrolment.address.empty()) {
      changes.add("{} joins at {}{}", subject, enrolment.address, whereabouts(node));
      changes.compare(subject, "capacity_mbps", network::Node().capacity_mbps, node.capacity_mbps);
      compare_states(changes, subject, Enrolment(), enrolment);
    }
    return compare_keys(changes, subject, before.network.has(id) ? before.enrolment(id) : Enrolment(), enrolment);
  }
  if (enrolment.address.empty()) {
    changes.add("{} leaves", subject);
    Enrolment in_good_order = before.enrolment(id);
    in_good_order.parting_keys = std::exchange(in_good_order.keys, {});
    std::ranges::copy(in_good_order.parting_keys, std::back_inserter(in_good_order.former_keys));
    return compare_keys(changes, subject, in_good_order, enrolment);
  }

  const network::Node& old = before.network.node(id);
  changes.compare(subject, "carrier", old.carrier, node.carrier);
  changes.compare(subject, "region", old.region, node.region);
  changes.compare(subject, "tags", listed(old.tags), listed(node.tags));
  changes.compare(subject, "capacity_mbps", old.capacity_mbps, node.capacity_mbps);
  changes.compare(subject, "address", before.enrolment(id).address, enrolment.address);
  compare_states(changes, subject, before.enrolment(id), enrolment);
  compare_keys(changes, subject, before.enrolment(id), enrolment);
}

void compare_sessions(ChangeList& changes, const Network& before, const Network& after) {
  for (const network::Session& session : after.sessions()) {
    const std::string subject = "session " + pair_name(after, session);
    const network::Session* old = before.find_session(session.from, session.to);
    const network::Session plain{.mbps = session.mbps, .z = session.z};
    if (old == nullptr) {
      changes.add("{} is added: {} Mbit/s, z={}", subject, session.mbps, session.z);
      old = &plain;
    }
    changes.compare(subject, "mbps", old->mbps, session.mbps);
    changes.compare(subject, "z", old->z, session.z);
    changes.compare(subject, "unit", name_of(old->unit), name_of(session.unit));
    changes.compare(subject, "surplus", name_of(old->surplus), name_of(session.surplus));
    changes.compare(subject, "only", listed(old->policy.only), listed(session.policy.only));
    changes.compare(subject, "avoid", listed(old->policy.avoid), listed(session.policy.avoid));
    changes.compare(subject, "channels", listed(old->channels), listed(session.channels));
    if (old->closing != session.closing) changes.add("{} {} closing", subject, session.closing ? "starts" : "stops");
  }
  for (const network::Session& session : before.sessions()) {
    if (after.find_session(session.from, session.to) == nullptr)
      changes.add("session {} is removed", pair_name(before, session));
  }
}

void compare_links(ChangeList& changes, const Network& before, const Network& after) {
  for (const network::Link& link : after.links()) {
    const std::string subject = "link " + pair_name(after, link);
    const std::optional<LinkId> id = before.find_link(link.from, link.to);
    if (!id) {
      changes.add("{} is added: ${}/GB, {} Mbit/s, {} ms", subject, link.price_per_gb, link.capacity_mbps,
                  link.latency_ms);
      continue;
    }
    changes.compare(subject, "price_per_gb", before.link(*id).price_per_gb, link.price_per_gb);
    changes.compare(subject, "capacity_mbps", before.link(*id).capacity_mbps, link.capacity_mbps);
    changes.compare(subject, "latency_ms", before.link(*id).latency_ms, link.latency_ms);
  }
  for (const network::Link& link : before.links()) {
    if (!after.find_link(link.from, link.to)) changes.add("link {} is removed", pair_name(before, link));
  }
}

void compare_contracts(ChangeList& changes, const Network& before, const Network& after) {
  std::map<std::string, std::pair<double, double>> commits;
  for (const network::Contract& old : before.contracts()) commits[old.carrier].first = old.commit_dollars_per_month;
  for (const network::Contract& next : after.contracts()) commits[next.carrier].second = next.commit_dollars_per_month;
  for (const auto& [carrier, dollars] : commits) {
    changes.compare("carrier " + carrier, "commit_dollars_per_month", dollars.first, dollars.second);
  }
}

planner::Allocation allocate(const Map& map, bool recoding) {
  if (map.network.sessions().empty()) return {};
  return planner::allocate_by_name(map.network, {.recoding = recoding, .conditions = planner::conditions_of(map)});
}

Forecast forecast(const Network& network, const planner::Allocation& allocation) {
  Forecast total{.sessions = allocation.verdicts.size()};
  for (size_t place = 0; place < allocation.verdicts.size(); ++place) {
    const planner::Verdict& verdict = allocation.verdicts[place];
    if (verdict.slowed_by) ++total.slowed;
    if (!verdict.advice) {
      ++total.infeasible;
      continue;
    }
    total.reserved_mbps += verdict.advice->reserved_mbps;
    total.dollars_per_hour += planner::dollars_per_hour(network, network.sessions()[place], *verdict.advice);
  }
  return total;
}

std::string explain(const Network& network, const network::Session& session, const planner::Refusal& refusal) {
  const std::string name = pair_name(network, session);
  if (refusal.reason == planner::RefusalReason::kNotFound) return name + " may have a plan, but the search gave up";
  if (refusal.reason == planner::RefusalReason::kPolicy) return name + " has too few routes that its policy allows";
  if (refusal.cut.empty()) return name + " has no route that carries it";
  return fmt::format("{} at z={} is limited by the {} {}", name, session.z,
                     refusal.reason == planner::RefusalReason::kCut ? "cut" : "capacity of",
                     fmt::join(network.names(refusal.cut), ", "));
}

}  // namespace

std::vector<std::string> list_changes(const Map& before, const Map& after) {
  ChangeList changes;
  compare_quorums(changes, before.lineage, after);
  for (size_t place = 0; place < after.enrolments.size(); ++place) {
    compare_node(changes, static_cast<NodeId>(place), before, after);
  }
  compare_sessions(changes, before.network, after.network);
  compare_links(changes, before.network, after.network);
  compare_contracts(changes, before.network, after.network);
  changes.compare("the mesh", "wire version", before.wire_version, after.wire_version);
  return changes.take();
}

std::vector<std::string> list_warnings(const Map& before, const Map& after) {
  ChangeList warnings;
  for (const network::Session& session : before.network.sessions()) {
    const network::Session* kept = after.network.find_session(session.from, session.to);
    for (const std::string& channel : session.channels) {
      if (kept == nullptr || kept->has_channel(channel)) continue;
      warnings.add("session {} loses its channel {}, so any batches that are pending in it wait until it returns",
                   pair_name(before.network, session), channel);
    }
    if (session.closing || kept != nullptr) continue;
    warnings.add(
        "session {} is removed without closing first, so its pending batches wait until it returns. To deliver them, "
        "set its state to closing, and remove it once it is empty",
        pair_name(before.network, session));
  }
  for (size_t place = 0; place < before.enrolments.size(); ++place) {
    const Enrolment& now = after.enrolments[place];
    const bool replaced = !now.keys.empty() && std::ranges::any_of(before.enrolments[place].keys, [&](const auto& key) {
      return now.revocation(key) != nullptr;
    });
    if (!replaced || after.network.is_relay(static_cast<NodeId>(place))) continue;
    warnings.add(
        "whoever holds the new key of {} gets that bank's batches, so another firm needs another id. The old key is "
        "revoked: its receipts will say so, and it cannot restore a lost disk. If it was only lost, list it in "
        "retired_keys",
        after.network.nodes()[place].name);
  }
  return warnings.take();
}

Effect forecast_effect(const Map& before, const Map& after, bool recoding) {
  const planner::Allocation earlier = allocate(before, recoding);
  const planner::Allocation later =
      network::planning_digest(before) == network::planning_digest(after) ? earlier : allocate(after, recoding);
  Effect effect{.before = forecast(before.network, earlier), .after = forecast(after.network, later)};
  const planner::Conditions conditions = planner::conditions_of(after);
  for (size_t place = 0; place < later.verdicts.size(); ++place) {
    const network::Session& session = after.network.sessions()[place];
    const network::Session* old = before.network.find_session(session.from, session.to);
    const planner::Verdict* was = old != nullptr ? &earlier.verdicts[old - before.network.sessions().data()] : nullptr;
    const planner::Verdict& is = later.verdicts[place];
    if (const std::vector<NodeId> relays = planner::draining_in_use(conditions, is); !relays.empty()) {
      effect.still_draining.push_back(fmt::format("{} cannot do without {}", pair_name(after.network, session),
                                                  fmt::join(after.network.names(relays), ", ")));
    }
    if (!is.advice && (was == nullptr || was->advice)) {
      effect.newly_infeasible.push_back(explain(after.network, session, is.advice.error()));
    } else if (is.slowed_by && (was == nullptr || planner::is_newly_slowed(*was, is))) {
      effect.newly_slowed.push_back(fmt::format("{} gets {:.4g} of its {} Mbit/s", pair_name(after.network, session),
                                                is.advice->reserved_mbps, session.mbps));
    }
  }
  return effect;
}

}  // namespace relaymesh::admin
