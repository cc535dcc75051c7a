#include "protocol/blame/culprits.h"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

namespace relaymesh::protocol {
namespace {

/// Most stalls end within this, so only a failure that outlasts it can name a relay.
constexpr Duration kNameAfter = 2500ms;
/// Links fail together if each was tested within this.
constexpr Duration kTogether = 700ms;
/// Twice as long as a link waits for a silent neighbour.
constexpr Duration kLongestExcuse = 1min;
/// To weigh a failure takes time for every record, so beyond a few of those, failures are weighed together.
constexpr size_t kFewRecords = 64;
constexpr Duration kRestForEachRecord = 100us;

/// What the links that count say against one relay.
struct Charge {
  FewNodes accusers;
  FewNodes unanswered;  ///< The accusers that did answer, and say that it did not.
  size_t outputs = 0;
  Instant newest;

  /// An outage most often lies with the end that was not heard, and spoilt symbols with the end that sent them.
  [[nodiscard]] auto weight() const { return std::tuple(unanswered.size(), accusers.size(), outputs); }
};

std::map<NodeId, Charge> charges(const network::Map& map, const LinkRecords& records, const LinkFilter& counts) {
  // A relay that reports is not down, whatever is reported of it.
  std::vector<bool> reporters(map.network.nodes().size());
  for (const auto& [link, record] : records) {
    if (record.is_reported_by(true)) reporters[index(link.from)] = true;
    if (record.is_reported_by(false)) reporters[index(link.to)] = true;
  }
  std::map<NodeId, Charge> found;
  std::vector<Charge*> by_node(reporters.size());
  for (const auto& [link, record] : records) {
    if (!counts(link, record)) continue;
    for (const bool sends : {true, false}) {
      const auto [end, other] = sends ? std::pair(link.from, link.to) : std::pair(link.to, link.from);
      if (!map.network.is_relay(end) || (!record.fails_tests() && reporters[index(end)])) continue;
      // A relay that drains may have stopped, which says nothing of its neighbours.
      if (map.enrolment(other).draining && !record.is_proved_wrong()) continue;
      if (by_node[index(end)] == nullptr) by_node[index(end)] = &found[end];
      Charge& charge = *by_node[index(end)];
      charge.accusers.insert(other);
      if (!record.fails_tests() || (!sends && is_outage(record.fault()))) charge.unanswered.insert(other);
      charge.outputs += sends ? 1 : 0;
      charge.newest = std::max(charge.newest, record.failing_since());
    }
  }
  return found;
}

/// Those that more than z neighbours accuse, leaving out neighbours that have many of the `troubles` themselves.
std::set<NodeId> credibly_accused(const std::map<NodeId, Charge>& charges, const Neighbours& troubles, uint32_t z,
                                  const std::vector<NodeId>& unit_of) {
  std::set<NodeId> relays;
  for (const auto& [relay, charge] : charges) {
    const auto is_credible = [&, many = std::max<size_t>(z, charge.accusers.size() / 2)](NodeId accuser) {
      const auto own = troubles.find(accuser);
      return own == troubles.end() || own->second.size() <= many;
    };
    FewNodes units;
    for (const NodeId accuser : charge.accusers) {
      if (is_credible(accuser)) units.insert(unit_of[index(accuser)]);
    }
    if (units.size() > z) relays.insert(relay);
  }
  return relays;
}

}  // namespace

Neighbours troubled_neighbours(const network::Map& map, const LinkRecords& records, const LinkFilter& counts) {
  Neighbours found;
  for (auto& [relay, charge] : charges(map, records, counts))
    found.emplace_hint(found.end(), relay, std::move(charge.accusers));
  return found;
}

std::set<NodeId> culprits(const network::Map& map, const LinkRecords& records, const LinkFilter& counts,
                          const std::map<NodeId, Instant>& crossed, uint32_t z) {
  std::map<NodeId, Charge> open = charges(map, records, counts);
  std::set<NodeId> closed;
  while (true) {
    std::erase_if(open, [&](const auto& entry) {
      const auto crossing = crossed.find(entry.first);
      return entry.second.accusers.size() <= z || (crossing != crossed.end() && crossing->second > entry.second.newest);
    });
    if (open.empty()) return closed;
    const NodeId relay =
        open.extract(std::ranges::max_element(open, {}, [](auto& entry) { return entry.second.weight(); })).key();
    closed.insert(relay);
    // A neighbour's word that it was not answered stands, even if that neighbour is closed.
    for (auto& [other, charge] : open) {
      if (!charge.unanswered.contains(relay)) charge.accusers.erase(relay);
    }
  }
}

void Suspects::on_failure(const network::Map& map, const LinkRecords& records, uint32_t z, Instant now) {
  if (now < rests_until_) return;
  rests_until_ = now + static_cast<int>(std::max(records.size(), kFewRecords) - kFewRecords) * kRestForEachRecord;
  std::erase_if(implicated_, [&](const auto& entry) { return now - entry.second.last > 4 * kNameAfter; });
  const auto is_fresh = [&](LinkEnds, const LinkRecord& record) {
    // One late answer on an honest link, beside one bad neighbour, must not make a case.
    const bool may_be_chance = record.gravest_fault() == LinkFault::kSilent && !record.has_failed_twice();
    return !may_be_chance && record.state(now) == LinkState::kClosed && record.fails_tests() &&
           now - record.failed() < kTogether;
  };
  const auto weighs = [&](LinkEnds, const LinkRecord& record) { return record.state(now) >= LinkState::kClosed; };
  const auto fresh = charges(map, records, is_fresh);
  if (std::ranges::none_of(fresh, [&](const auto& entry) { return entry.second.accusers.size() > z; })) return;
  for (NodeId relay : credibly_accused(fresh, troubled_neighbours(map, records, weighs), z, unit_of_))
    implicated_.try_emplace(relay, Implicated{now}).first->second.last = now;
}

std::set<NodeId> Suspects::named(const network::Map& map, const LinkRecords& records, uint32_t z, Instant awake_since,
                                 bool is_congested, Instant now) const {
  const auto is_closed = [&](LinkEnds, const LinkRecord& record) { return record.state(now) == LinkState::kClosed; };
  // Most failures are over sooner than any relay can be named, and this is asked for every report.
  const auto is_old = [&](const auto& entry) {
    return is_closed(entry.first, entry.second) && now >= entry.second.failing_since() + kNameAfter;
  };
  const auto is_long = [](const auto& entry) { return entry.second.last - entry.second.first >= kNameAfter; };
  if (std::ranges::none_of(records, is_old) && std::ranges::none_of(implicated_, is_long)) return {};
  Neighbours behind = troubled_neighbours(map, records, [&](LinkEnds, const LinkRecord& record) {
    return record.has_been_late(now) || record.is_backed_up(now);
  });
  // One that acknowledges datagrams and answers no one is running, and may be too far behind to have answered late.
  const auto is_ignored = [](LinkEnds, const LinkRecord& record) {
    return record.gravest_fault() == LinkFault::kSilent && record.unacknowledged_tests() == 0;
  };
  for (const auto& [relay, charge] : charges(map, records, is_ignored)) {
    if (charge.unanswered.size() > z) behind.try_emplace(relay);
  }
  const auto has_lasted = [&](LinkEnds link, const LinkRecord& record) {
    const bool may_be_slow =
        is_outage(record.fault()) && (is_congested || behind.contains(link.from) || behind.contains(link.to));
    const Instant since =
        std::max(record.failing_since(), record.is_proved_wrong() ? Instant() : std::max(awake_since, record.moved()));
    const Duration lasted = (record.is_reported() ? now : record.failed()) - since;
    return is_closed(link, record) && lasted >= (may_be_slow ? kLongestBacklog : kNameAfter);
  };
  std::map<NodeId, Charge> lasting = charges(map, records, has_lasted);
  // A relay that more than z neighbours do not hear has failed, and that explains its links to those that answer.
  const std::map<NodeId, Charge> present = charges(map, records, is_closed);
  for (auto& [relay, charge] : lasting) {
    boost::remove_erase_if(charge.accusers, [&, &unanswered = charge.unanswered](NodeId accuser) {
      const auto own = present.find(accuser);
      return !unanswered.contains(accuser) && own != present.end() && own->second.unanswered.size() > z;
    });
  }
  std::set<NodeId> relays = credibly_accused(lasting, troubled_neighbours(map, records, is_closed), z, unit_of_);
  const Neighbours wronged =
      troubled_neighbours(map, records, [](LinkEnds, const LinkRecord& record) { return record.is_proved_wrong(); });
  for (const auto& [relay, when] : implicated_) {
    if (when.last - when.first >= kNameAfter && wronged.contains(relay)) relays.insert(relay);
  }
  // One that is working off a backlog is behind with its other links too, and with taking back its reports.
  // But that is one neighbour's word, which does not stand for ever against more than z others.
  auto long_out = charges(map, records, [&](LinkEnds link, const LinkRecord& record) {
    return has_lasted(link, record) && (record.fails_tests() || record.is_seen_out()) &&
           now >= std::max({record.failing_since(), awake_since, record.moved()}) + kLongestExcuse;
  });
  for (const auto& [link, record] : records) {
    const bool is_excused = now < record.moved() + kLongestBacklog && long_out[link.to].unanswered.size() <= z;
    if (is_excused && !wronged.contains(link.to)) relays.erase(link.to);
  }
  std::erase_if(relays, [&](NodeId relay) { return map.enrolment(relay).draining && !wronged.contains(relay); });
  return relays;
}

}  // namespace relaymesh::protocol
