#include "lab/judging/surplus.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/judging/journey.h"

namespace relaymesh::lab {
namespace {

/// A node notes waiting symbols only so often, and its last notes die with it.
constexpr double kUnseenMs = 4 * to_ms(kSightEvery);

/// Judges one sampled generation.
class Sample {
 public:
  Sample(const network::Network& network, const Truth& truth, const Journey& journey)
      : network_(network),
        truth_(truth),
        journey_(journey),
        launch_(journey.launch()),
        plan_(journey.plan()),
        session_(network.sessions()[launch_.session]) {}

  void judge(SurplusFindings& findings) const {
    const Failures met = faults_met();
    const size_t spent = truth_.cuts().count_units(session_, met);
    if (spent > session_.z || outlived_a_gateway() ||
        truth_.gateway_had_fault(launch_.session, launch_.at_ms - kGraceMs, launch_.at_ms + kGraceMs)) {
      ++findings.beyond_z;
      return;
    }
    std::set<FlowGraph::Unit> failed;
    for (const NodeId relay : met.relays) failed.insert(truth_.cuts().unit_of(session_, relay));
    const FlowGraph::Answer answer =
        graph_without(failed, met.links)
            .survives(1, 2 * (plan_.vertices.size() - 1), plan_.source_symbols, session_.z - spent);
    ++(answer.outcome == FlowGraph::Outcome::kTooManyCases ? findings.too_many_cases : findings.checked);
    if (answer.outcome != FlowGraph::Outcome::kFails) return;
    failed.insert(answer.failed.begin(), answer.failed.end());
    findings.thin.emplace_back(launch_.session, describe(failed, answer.flow));
  }

 private:
  [[nodiscard]] Failures faults_met() const {
    Failures met;
    const double from_ms = launch_.at_ms - kGraceMs;
    // A bad tag closes its link for as long as the plan lasts.
    const double lasting_from_ms = std::min(from_ms, launch_.plan_since_ms - kGraceMs);
    truth_.spells().any_during(lasting_from_ms, launch_.at_ms + kGraceMs, [&](const Spell& spell) {
      if ((!spell.total || spell.until_ms >= from_ms) && touches(network_, spell, plan_)) met.add(network_, spell);
      return false;
    });
    for (size_t edge = 0; edge < plan_.edges.size(); ++edge) {
      if (journey_.is_short(edge)) add_later_faults(edge, met);
    }
    return met;
  }

  /// Whether symbols that are missing were still waiting at a gateway, or for it, when it died.
  [[nodiscard]] bool outlived_a_gateway() const {
    for (size_t edge = 0; edge < plan_.edges.size(); ++edge) {
      const Leg& leg = journey_.legs()[edge];
      const std::optional<double> seen_ms = journey_.last_seen_ms(edge);
      if (!journey_.is_short(edge) || !seen_ms) continue;
      const auto dies_by = [&](NodeId gateway, double until_ms) {
        return truth_.spells().any_during(launch_.at_ms, until_ms, [&](const Spell& spell) {
          return spell.is_death() && !spell.on_link && spell.place == index(gateway);
        });
      };
      if (journey_.from(edge) == session_.from && leg.was_left_waiting() && dies_by(session_.from, kNever)) return true;
      const double ended_ms = leg.stranded_ms.empty() ? *seen_ms : std::max(*seen_ms, leg.stranded_ms.back());
      if (journey_.to(edge) == session_.to && dies_by(session_.to, ended_ms)) return true;
    }
    return false;
  }

  /// Symbols can wait until a fault that begins long after their launch.
  void add_later_faults(size_t edge, Failures& met) const {
    const Leg& leg = journey_.legs()[edge];
    if (leg.seized) met.relays.insert(journey_.from(edge));
    const auto is_at_edge = [&](const Spell& spell) {
      return touches(network_, spell, journey_.from(edge), journey_.to(edge));
    };
    if (const std::optional<double> seen_ms = journey_.last_seen_ms(edge)) {
      const bool were_gone = leg.last_sighting && leg.last_sighting->where == Whereabouts::kDropped;
      truth_.spells().any_during(*seen_ms - kGraceMs, *seen_ms + (were_gone ? 0 : kUnseenMs), [&](const Spell& spell) {
        // An attack that has just ended may have left the link closed, or its far end deaf.
        const bool was_attacked = !spell.total && spell.from_ms <= *seen_ms && !leg.was_left_waiting();
        if ((spell.is_death() || was_attacked) && is_at_edge(spell)) met.add(network_, spell);
        return false;
      });
    }
    // A node that runs always notes how a wait ends. If it never did, it was paused or starved until it died.
    if (leg.was_left_waiting()) {
      truth_.spells().any_during(launch_.at_ms, kNever, [&](const Spell& spell) {
        if (spell.is_death() && !spell.on_link && spell.place == index(journey_.from(edge))) met.add(network_, spell);
        return false;
      });
    }
    // A link that closes by itself excuses nothing.
    for (const double at_ms : leg.stranded_ms) {
      truth_.spells().any_during(at_ms - kGraceMs, at_ms, [&](const Spell& spell) {
        if (is_at_edge(spell)) met.add(network_, spell);
        return false;
      });
    }
  }

  /// Vertex n of the plan is an arc from 2n to 2n + 1. Stripes share no vertex, so none can lend another its symbols.
  [[nodiscard]] FlowGraph graph_without(const std::set<FlowGraph::Unit>& units, const std::set<LinkId>& links) const {
    FlowGraph graph(2 * plan_.vertices.size());
    for (uint32_t vertex = 1; vertex + 1 < plan_.vertices.size(); ++vertex) {
      const FlowGraph::Unit unit = truth_.cuts().unit_of(session_, plan_.vertices[vertex]);
      if (!units.contains(unit)) graph.add_arc(2 * vertex, 2 * vertex + 1, plan_.source_symbols, unit);
    }
    for (size_t i = 0; i < plan_.edges.size(); ++i) {
      const wire::Edge& edge = plan_.edges[i];
      const auto is_this = [&](LinkId id) {
        return id == network_.find_link(journey_.from(i), journey_.to(i)) ||
               id == network_.find_link(journey_.to(i), journey_.from(i));
      };
      if (std::ranges::none_of(links, is_this))
        graph.add_arc(2 * edge.from + 1, 2 * edge.to, journey_.legs()[i].symbols);
    }
    return graph;
  }

  [[nodiscard]] std::string describe(const std::set<FlowGraph::Unit>& failed, double symbols_left) const {
    std::set<std::string_view> relays;
    for (const NodeId node : plan_.vertices) {
      if (failed.contains(truth_.cuts().unit_of(session_, node))) relays.insert(network_.node(node).name);
    }
    return fmt::format("a {} generation at {:.0f} ms had {:.0f} of {} symbols without [{}]. {}",
                       plan_.recoded ? "recoded" : "striped", launch_.at_ms, symbols_left, plan_.source_symbols,
                       fmt::join(relays, ", "), journey_.describe_losses());
  }

  const network::Network& network_;
  const Truth& truth_;
  const Journey& journey_;
  const Launch& launch_;
  const wire::Plan& plan_;
  const network::Session& session_;
};

void check_samples(const network::Network& network, const Record& record, const Truth& truth,
                   SurplusFindings& findings) {
  for (const Journey& journey : Journey::all_in(network, record)) {
    if (journey.launch().at_ms > record.hosts.front().closed_ms) {
      ++findings.too_late;
    } else {
      Sample(network, truth, journey).judge(findings);
    }
  }
}

/// A plan that says it is a probe is not sampled. But probes alone deliver no batch.
void check_small_batches(const Workload& workload, const Record& record, const Truth& truth,
                         SurplusFindings& findings) {
  std::vector<std::map<double, double>> sendings_by_end(workload.by_session.size());
  for (const Activity& activity : record.seen.activity) {
    for (const SessionIndex session : activity.sending) sendings_by_end[session][activity.until_ms] = activity.from_ms;
  }
  for (const Submission& sent : record.submissions) {
    const auto& [due_ms, session, bytes, channel] = workload.batches[sent.batch];
    if (sent.receipt_ms == kNever || record.setup.surplus[session] != network::Surplus::kFull ||
        workload.network.sessions()[session].z == 0)
      continue;
    const auto sending = sendings_by_end[session].lower_bound(due_ms);
    if (sending != sendings_by_end[session].end() && sending->second <= sent.receipt_ms) continue;
    // A gateway that is killed takes its last notes with it.
    if (truth.gateway_had_fault(session, due_ms, sent.receipt_ms + kGraceMs)) continue;
    findings.thin.emplace_back(session, fmt::format("batch {} arrived though only probes had left", sent.batch));
  }
}

}  // namespace

SurplusFindings check_surplus(const Workload& workload, const Record& record, const Truth& truth) {
  SurplusFindings findings;
  check_samples(workload.network, record, truth, findings);
  check_small_batches(workload, record, truth, findings);
  return findings;
}

}  // namespace relaymesh::lab
