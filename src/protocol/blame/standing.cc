#include "protocol/blame/standing.h"

#include <algorithm>
#include <bit>

#include "planner/failure_units.h"
#include "planner/routes.h"
#include "planner/stripes.h"

namespace relaymesh::protocol {
namespace {

/// The search for culprits takes up to two to this power steps.
constexpr uint32_t kMostSearchedCulprits = 8;

/// Whether some `culprits` units between them have an end of every link.
bool can_explain(const network::Network& network, const std::vector<NodeId>& unit_of, const std::set<LinkId>& links,
                 uint32_t culprits) {
  if (links.empty() || culprits == 0) return links.empty();
  const network::Link& first = network.link(*links.begin());
  return std::ranges::any_of(std::array{first.from, first.to}, [&](NodeId end) {
    if (!network.is_relay(end)) return false;
    const auto is_its = [&](NodeId node) {
      return network.is_relay(node) && unit_of[index(node)] == unit_of[index(end)];
    };
    std::set<LinkId> rest = links;
    std::erase_if(rest, [&](LinkId id) { return is_its(network.link(id).from) || is_its(network.link(id).to); });
    return can_explain(network, unit_of, rest, culprits - 1);
  });
}

/// Splits the failures among few culprits, by giving closed relays their shares first, and then whichever explains
/// most.
std::vector<planner::Conditions> by_culprit(const network::Network& network, const std::vector<NodeId>& unit_of,
                                            planner::Conditions failures) {
  std::set<NodeId> closed_units;
  for (NodeId relay : failures.closed_relays) closed_units.insert(unit_of[index(relay)]);
  std::vector<planner::Conditions> shares;
  while (!failures.closed_links.empty()) {
    std::map<NodeId, planner::Conditions> explained;
    for (LinkId id : failures.closed_links) {
      for (NodeId end : {network.link(id).from, network.link(id).to}) {
        if (network.is_relay(end)) explained[unit_of[index(end)]].closed_links.insert(id);
      }
    }
    if (explained.empty()) break;
    auto& [culprit, share] = *std::ranges::max_element(explained, {}, [&](auto& entry) {
      return std::pair(closed_units.contains(entry.first), entry.second.closed_links.size());
    });
    for (LinkId id : share.closed_links) failures.closed_links.erase(id);
    for (NodeId relay : failures.closed_relays) {
      if (unit_of[index(relay)] == culprit) share.closed_relays.insert(relay);
    }
    shares.push_back(std::move(share));
  }
  return shares;
}

planner::Conditions merged(std::span<const planner::Conditions> shares) {
  planner::Conditions all;
  for (const planner::Conditions& share : shares) {
    all.closed_links.insert(share.closed_links.begin(), share.closed_links.end());
    all.closed_relays.insert(share.closed_relays.begin(), share.closed_relays.end());
  }
  return all;
}

Shortfall shortfall_in(const planner::PricedGraph& whole, const network::Session& session,
                       const planner::Conditions& failures) {
  const planner::SessionGraph graph(whole, session.policy);
  const auto cut_despite = [&](std::span<const planner::Conditions> shares, size_t most) {
    return connectivity(*graph, session, merged(shares), most).units;
  };
  const std::vector<NodeId> unit_of = planner::failure_unit_of(whole.network(), session.unit);
  std::vector<planner::Conditions> shares = by_culprit(whole.network(), unit_of, failures);
  if (shares.empty()) return {};
  const planner::Connectivity left = connectivity(*graph, session, merged(shares), session.z + 1);
  const size_t cut = left.units;
  if (cut > session.z) return {};

  // Leave out each culprit that the shortfall does not need, many at a time at first.
  for (size_t step = std::bit_floor(shares.size()); step > 0; step /= 2) {
    for (size_t first = 0; first < shares.size();) {
      std::vector<planner::Conditions> fewer = shares;
      fewer.erase(fewer.begin() + first, fewer.begin() + std::min(first + step, shares.size()));
      if (cut_despite(fewer, cut + 1) == cut) {
        shares = std::move(fewer);
      } else {
        first += step;
      }
    }
  }
  Shortfall shortfall{merged(shares), false, cut, left.routes};
  // The split is greedy, and attackers could choose links that mislead it.
  shortfall.exceeds_surplus =
      shares.size() > session.z && !can_explain(whole.network(), unit_of, shortfall.failures.closed_links,
                                                std::min(session.z, kMostSearchedCulprits));
  if (shares.empty()) return shortfall;

  // The other failures may break the cut elsewhere too, and z relays must not be able to hide that.
  planner::Conditions others = failures;
  std::erase_if(others.closed_links, [&](LinkId id) { return shortfall.failures.closed_links.contains(id); });
  const Shortfall elsewhere = shortfall_in(whole, session, others);
  return {merged(std::array{shortfall.failures, elsewhere.failures}),
          shortfall.exceeds_surplus || elsewhere.exceeds_surplus, cut, left.routes};
}

/// A relay that drains may stop. That is no failure, unless the session cannot do without it.
planner::Conditions retired_relays(const planner::PricedGraph& whole, const network::Session& session,
                                   const planner::Conditions& failures) {
  planner::Conditions retired;
  for (const LinkId id : failures.closed_links) {
    for (const NodeId end : {whole.network().link(id).from, whole.network().link(id).to}) {
      if (std::ranges::binary_search(whole.draining(), end)) retired.closed_relays.insert(end);
    }
  }
  if (retired.closed_relays.empty()) return retired;
  if (const auto plan = planner::plan_stripes(whole, at_rate(session, 0))) {
    for (const planner::PlanLink& link : plan->links) retired.closed_relays.erase(link.to);
  }
  return retired;
}

/// The failing links of the stripes, if they leave too few symbols. No z relays can do that.
std::set<LinkId> links_that_break(const network::Network& network, const planner::Plan& plan,
                                  const planner::Conditions& failures) {
  std::set<LinkId> links;
  uint32_t arriving = 0;
  for (const planner::Stripe& stripe : plan.stripes) {
    bool is_whole = true;
    for (size_t hop = 1; hop < stripe.route.size(); ++hop) {
      const LinkId id = *network.find_link(stripe.route[hop - 1], stripe.route[hop]);
      if (!failures.closed_links.contains(id)) continue;
      links.insert(id);
      is_whole = false;
    }
    arriving += is_whole ? stripe.symbols : 0;
  }
  return arriving < plan.source_symbols ? links : std::set<LinkId>{};
}

/// Without those that lie behind others. No test can reach them, so they may have ended long ago. Nor does it
/// close any relay, since a wrong guess can make one culprit seem to explain the work of several.
planner::Conditions within_reach(const network::Network& network, const network::Session& session,
                                 const planner::Conditions& failures) {
  planner::Conditions met;
  std::vector<bool> is_reached(network.nodes().size());
  for (std::vector queue{session.from}; !queue.empty();) {
    const NodeId node = queue.back();
    queue.pop_back();
    for (const LinkId id : network.links_from(node)) {
      const NodeId next = network.link(id).to;
      if (next != session.to && !(network.is_relay(next) && session.policy.allows(network.node(next)))) continue;
      if (failures.closed_links.contains(id)) {
        met.closed_links.insert(id);
      } else if (network.is_relay(next) && !is_reached[index(next)]) {
        is_reached[index(next)] = true;
        queue.push_back(next);
      }
    }
  }
  return met;
}

/// Adds the other links of each failure's likelier end, on the same side of that relay.
planner::Conditions with_siblings(const network::Network& network, planner::Conditions failures) {
  const std::set<LinkId> known = failures.closed_links;
  const auto failing = [&](NodeId end, std::span<const LinkId> links) {
    return network.is_relay(end) ? std::ranges::count_if(links, [&](LinkId id) { return known.contains(id); }) : 0;
  };
  for (const LinkId id : known) {
    const network::Link& link = network.link(id);
    const std::span<const LinkId> outputs = network.links_from(link.from);
    const std::span<const LinkId> inputs = network.links_to(link.to);
    const auto failing_outputs = failing(link.from, outputs);
    const auto failing_inputs = failing(link.to, inputs);
    if (failing_outputs >= std::max(failing_inputs, 1L)) failures.closed_links.insert(outputs.begin(), outputs.end());
    if (failing_inputs >= std::max(failing_outputs, 1L)) failures.closed_links.insert(inputs.begin(), inputs.end());
  }
  return failures;
}

/// On each route that tests leave open, the first link that seems to fail. A spare may be known to be dead only by
/// report, and yet be the one way round a link that was tested.
std::set<LinkId> untested_failures(const planner::PricedGraph& whole, const network::Session& session,
                                   const planner::Conditions& failures, const planner::Conditions& tested) {
  const planner::SessionGraph graph(whole, session.policy);
  const planner::Connectivity open = connectivity(*graph, session, tested, session.z + 1);
  std::set<LinkId> links;
  for (const planner::Route& route : open.routes) {
    for (size_t hop = 1; hop < route.size(); ++hop) {
      const LinkId id = *whole.network().find_link(route[hop - 1], route[hop]);
      if (!failures.closed_links.contains(id)) continue;
      links.insert(id);
      break;
    }
  }
  return links;
}

}  // namespace

Shortfall find_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                         const planner::Conditions& failures) {
  const planner::Conditions retired = retired_relays(whole, session, failures);
  if (retired.closed_relays.empty()) return shortfall_in(whole, session, failures);
  planner::Conditions rest = failures;
  std::erase_if(rest.closed_links, [&](LinkId id) {
    const network::Link& link = whole.network().link(id);
    return retired.closed_relays.contains(link.from) || retired.closed_relays.contains(link.to);
  });
  return shortfall_in(planner::PricedGraph(whole, retired), session, rest);
}

Shortfall likely_shortfall(const planner::PricedGraph& whole, const network::Session& session,
                           const planner::Conditions& failures) {
  const network::Network& network = whole.network();
  const planner::Conditions met = within_reach(network, session, failures);
  Shortfall shown = find_shortfall(whole, session, met);
  if (!shown.failures.closed_links.empty()) return shown;
  return find_shortfall(whole, session, within_reach(network, session, with_siblings(network, met)));
}

planner::Conditions closures_of(const network::Network& network, const Findings& findings) {
  planner::Conditions closed;
  for (const auto& [link, failed] : findings) {
    if (const std::optional<LinkId> id = network.find_link(link.from, link.to)) closed.closed_links.insert(*id);
  }
  return closed;
}

Standing assess(const planner::PricedGraph& whole, const Situation& situation, const Health& health,
                const Standing& before, Instant now) {
  const network::Session& session = situation.session;
  const network::Network& network = whole.network();
  std::optional<planner::PricedGraph> serving;
  if (const auto retired = retired_relays(whole, session, health.conditions()); !retired.closed_relays.empty())
    serving.emplace(whole, retired);
  const auto find_anew = [&](const planner::Conditions& failures) {
    Shortfall shortfall = shortfall_in(serving ? *serving : whole, session, failures);
    // Failures that leave z+1 routes may still break a plan that was made for worse ones.
    if (shortfall.exceeds_surplus || shortfall.failures.closed_links.empty()) return shortfall;
    const planner::Conditions met = within_reach(network, session, failures);
    if (met.closed_links.size() > session.z && met != failures) {
      if (Shortfall nearer = shortfall_in(serving ? *serving : whole, session, met); nearer.exceeds_surplus)
        return nearer;
    }
    // Each of several failures may explain the shortfall alone, and together they may still let nothing through.
    std::set<LinkId> breaking = links_that_break(network, situation.plan, failures);
    shortfall.exceeds_surplus = !breaking.empty();
    shortfall.failures.closed_links.merge(breaking);
    return shortfall;
  };
  // Once tests have caught up, every kind of evidence gives the same failures.
  std::vector<std::pair<planner::Conditions, Shortfall>> known;
  const auto shortfall_of = [&](const planner::Conditions& failures) {
    const auto found = std::ranges::find(known, failures, &decltype(known)::value_type::first);
    return found != known.end() ? found->second : known.emplace_back(failures, find_anew(failures)).second;
  };
  const auto shows_nothing = [&](LinkEnds link) {
    const LinkRecord& record = *health.find(link);
    // No test could clear a link into a peer that is down, and in a mesh that lags it takes long to be missed.
    if (link.to == session.to)
      return situation.peer_is_down || (record.is_seen_out() && health.has_been_absent(link.to, now));
    // Without those, a doubt could hang on links that tests no longer reach, and so can never prove.
    return situation.peer_is_down && record.failed() < now - kLongestStall;
  };
  const auto breaks_cut = [&](LinkSet links) {
    std::erase_if(links, shows_nothing);
    return links.size() > session.z && shortfall_of(health.closures_for(links)).exceeds_surplus;
  };
  Shortfall shortfall = shortfall_of(health.conditions());
  Standing standing{SessionState::kDegraded, false, std::move(shortfall.failures)};
  if (!shortfall.exceeds_surplus) return standing;
  standing.exceeded_since = before.exceeded_since.value_or(now);

  const LinkSet retested = failed_since(health.tested(), *standing.exceeded_since);
  const planner::Conditions tested = health.closures_for(retested);
  const Shortfall borne_out = retested.size() > session.z ? shortfall_of(tested) : Shortfall{};
  standing.holds_batches = borne_out.exceeds_surplus;
  if (!standing.holds_batches) {
    standing.to_bear_out = untested_failures(serving ? *serving : whole, session, health.conditions(), tested);
    return standing;
  }
  LinkSet doubted = retested;
  if (!before.in_doubt_since) std::erase_if(doubted, [&](LinkEnds link) { return health.find(link)->is_excused(); });
  if (!breaks_cut(doubted)) return standing;
  standing.in_doubt_since = before.in_doubt_since.value_or(now);
  standing.has_spoilt_symbols =
      std::ranges::any_of(doubted, [&](LinkEnds link) { return health.find(link)->is_proved_wrong(); });
  std::erase_if(doubted, [&](LinkEnds link) {
    const LinkRecord& record = *health.find(link);
    return record.gravest_fault() == LinkFault::kSilent && !record.is_seen_out() &&
           now < record.failing_since() + kLongestQueue;
  });
  standing.outlasts_queues = before.outlasts_queues || breaks_cut(doubted);
  const Findings proved = health.proved();
  standing.rounds = before.rounds;
  standing.rounds.advance(proved, breaks_cut, health.awake_since(), now);
  standing.long_round = before.long_round;
  standing.long_round.advance(health.proved_despite_pauses(), breaks_cut, now);
  if (standing.refuses(health, now)) standing.state = SessionState::kInfeasible;
  // Reports may point to links that no test can reach. The proof must come from those that tests have reached.
  const LinkSet sure = failed_since(proved, Instant::min());
  standing.to_bear_out = borne_out.failures.closed_links;
  if (breaks_cut(sure)) standing.to_bear_out.merge(shortfall_of(health.closures_for(sure)).failures.closed_links);
  return standing;
}

}  // namespace relaymesh::protocol
