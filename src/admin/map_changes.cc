#include "admin/map_changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "network/signed_map.h"
#include "planner/allocation.h"

namespace relaymesh::admin {
namespace {

using network::Enrolment;
using network::Map;
using network::Network;

class ChangeList {
 public:
  template <typename... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    lines_.push_back(fmt::format(format, std::forward<Args>(args)...));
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

bool has(const std::vector<crypto::PublicKey>& keys, const crypto::PublicKey& key) {
  return std::ranges::count(keys, key) > 0;
}

void compare_keys(ChangeList& changes, const std::string& subject, const Enrolment& before, const Enrolment& after) {
  for (const crypto::PublicKey& key : after.keys) {
    if (has(before.keys, key)) continue;
    changes.add("{}: key {} {}", subject, to_hex(key),
                has(before.former_keys, key) ? "was withdrawn, and is BACK" : "is added");
  }
  for (const crypto::PublicKey& key : before.keys) {
    if (!has(after.keys, key)) changes.add("{}: key {} is withdrawn", subject, to_hex(key));
  }
  if (!before.keys.empty() && !after.keys.empty() && before.keys.front() != after.keys.front()) {
    changes.add("{}: now signs with {}", subject, to_hex(after.keys.front()));
  }
}

void compare_node(ChangeList& changes, NodeId id, const Map& before, const Map& after) {
  const network::Node& node = after.network.node(id);
  const Enrolment& enrolment = after.enrolment(id);
  const std::string subject = (after.network.is_relay(id) ? "relay " : "bank ") + node.name;
  if (!before.network.has(id) || before.enrolment(id).address.empty()) {
    if (!enrolment.address.empty()) changes.add("{} joins at {}", subject, enrolment.address);
    return compare_keys(changes, subject, before.network.has(id) ? before.enrolment(id) : Enrolment(), enrolment);
  }
  if (enrolment.address.empty()) return changes.add("{} leaves", subject);

  const network::Node& old = before.network.node(id);
  changes.compare(subject, "carrier", old.carrier, node.carrier);
  changes.compare(subject, "region", old.region, node.region);
  changes.compare(subject, "capacity_mbps", old.capacity_mbps, node.capacity_mbps);
  changes.compare(subject, "address", before.enrolment(id).address, enrolment.address);
  if (before.enrolment(id).draining != enrolment.draining) {
    changes.add("{} {} draining", subject, enrolment.draining ? "starts" : "stops");
  }
  compare_keys(changes, subject, before.enrolment(id), enrolment);
}

void compare_sessions(ChangeList& changes, const Network& before, const Network& after) {
  for (const network::Session& session : after.sessions()) {
    const std::string subject = "session " + pair_name(after, session);
    const network::Session* old = before.find_session(session.from, session.to);
    if (old == nullptr) {
      changes.add("{} is added: {} Mbit/s, z={}", subject, session.mbps, session.z);
      continue;
    }
    changes.compare(subject, "mbps", old->mbps, session.mbps);
    changes.compare(subject, "z", old->z, session.z);
    changes.compare(subject, "unit", name_of(old->unit), name_of(session.unit));
    changes.compare(subject, "surplus", name_of(old->surplus), name_of(session.surplus));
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
      changes.add("{} is added: ${}/GB, {} Mbit/s", subject, link.price_per_gb, link.capacity_mbps);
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

planner::Allocation allocate(const Map& map, bool recoding) {
  if (map.network.sessions().empty()) return {};
  return planner::allocate(map.network,
                           {.recoding = recoding, .conditions = {.closed_relays = network::closed_relays(map)}});
}

Forecast forecast(const planner::Allocation& allocation) {
  constexpr double kGbPerHourPerMbps = 3600 / 8e3;
  Forecast total{.sessions = allocation.verdicts.size()};
  for (const planner::Verdict& verdict : allocation.verdicts) {
    if (verdict.slowed_by) ++total.slowed;
    if (!verdict.advice) {
      ++total.infeasible;
      continue;
    }
    total.reserved_mbps += verdict.advice->reserved_mbps;
    total.dollars_per_hour += verdict.advice->reserved_mbps * kGbPerHourPerMbps * verdict.advice->optimum_per_gb;
  }
  return total;
}

std::string explain(const Network& network, const network::Session& session, const planner::Refusal& refusal) {
  if (refusal.cut.empty()) return pair_name(network, session) + " has no route that carries it";
  return fmt::format("{} at z={} is limited by the {} {}", pair_name(network, session), session.z,
                     refusal.reason == planner::RefusalReason::kCut ? "cut" : "capacity of",
                     fmt::join(network.names(refusal.cut), ", "));
}

}  // namespace

std::vector<std::string> list_changes(const Map& before, const Map& after) {
  ChangeList changes;
  for (size_t place = 0; place < after.enrolments.size(); ++place) {
    compare_node(changes, static_cast<NodeId>(place), before, after);
  }
  compare_sessions(changes, before.network, after.network);
  compare_links(changes, before.network, after.network);
  return changes.take();
}

Effect forecast_effect(const Map& before, const Map& after, bool recoding) {
  const planner::Allocation earlier = allocate(before, recoding);
  const planner::Allocation later =
      network::planning_digest(before) == network::planning_digest(after) ? earlier : allocate(after, recoding);
  Effect effect{.before = forecast(earlier), .after = forecast(later)};
  for (size_t place = 0; place < later.verdicts.size(); ++place) {
    const network::Session& session = after.network.sessions()[place];
    const network::Session* old = before.network.find_session(session.from, session.to);
    const planner::Verdict* was = old != nullptr ? &earlier.verdicts[old - before.network.sessions().data()] : nullptr;
    const planner::Verdict& is = later.verdicts[place];
    if (!is.advice && (was == nullptr || was->advice)) {
      effect.newly_infeasible.push_back(explain(after.network, session, is.advice.error()));
    } else if (is.slowed_by && (was == nullptr || !was->slowed_by)) {
      effect.newly_slowed.push_back(fmt::format("{} gets {:.4g} of its {} Mbit/s", pair_name(after.network, session),
                                                is.advice->reserved_mbps, session.mbps));
    }
  }
  return effect;
}

}  // namespace relaymesh::admin
