#include "lab/judging/surplus.h"

#include <fmt/format.h>

#include <algorithm>

namespace relaymesh::lab {
namespace {

/// One sampled generation, and the symbols that crossed each edge of its plan.
class Sample {
 public:
  Sample(const network::Network& network, const Truth& truth, const Launch& launch)
      : network_(network),
        truth_(truth),
        launch_(launch),
        plan_(launch.plan),
        session_(network.sessions()[launch.session]),
        symbols_(plan_.edges.size()) {}

  void add(const Crossing& crossing) {
    if (crossing.edge >= symbols_.size()) return;
    // A top-up completes a link's share, and cannot make up for another's.
    uint32_t& symbols = symbols_[crossing.edge];
    symbols = std::min<uint32_t>(symbols + crossing.symbols, plan_.edges[crossing.edge].symbols);
  }

  void add(const Seizure& seizure) {
    if (seizure.edge < symbols_.size()) seized_edges_.push_back(seizure.edge);
  }

  void add(const Stranding& stranding) {
    if (stranding.edge < symbols_.size()) strandings_.push_back(stranding);
  }

  void judge(SurplusFindings& findings) const {
    const Failures met = faults_met();
    const size_t spent = truth_.cuts().count_units(session_, met);
    if (spent > session_.z ||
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
  [[nodiscard]] NodeId from(const wire::Edge& edge) const { return plan_.vertices[edge.from]; }
  [[nodiscard]] NodeId to(const wire::Edge& edge) const { return plan_.vertices[edge.to]; }

  [[nodiscard]] Failures faults_met() const {
    Failures met;
    const double from_ms = launch_.at_ms - kGraceMs;
    // A bad tag closes its link for as long as the plan lasts.
    const double lasting_from_ms = std::min(from_ms, launch_.plan_since_ms - kGraceMs);
    truth_.spells().any_during(lasting_from_ms, launch_.at_ms + kGraceMs, [&](const Spell& spell) {
      const auto is_hit = [&](const wire::Edge& edge) { return touches(network_, spell, from(edge), to(edge)); };
      if ((!spell.total || spell.until_ms >= from_ms) && std::ranges::any_of(plan_.edges, is_hit)) {
        met.add(network_, spell);
      }
      return false;
    });
    // Symbols can wait in a relay until an attack that begins long after their launch.
    for (const uint16_t edge : seized_edges_) {
      if (symbols_[edge] < plan_.edges[edge].symbols) met.relays.insert(from(plan_.edges[edge]));
    }
    // Or on a link until a fault closes it. One that closes by itself excuses nothing.
    for (const Stranding& stranding : strandings_) {
      const wire::Edge& edge = plan_.edges[stranding.edge];
      if (symbols_[stranding.edge] == edge.symbols) continue;
      truth_.spells().any_during(stranding.at_ms - kGraceMs, stranding.at_ms, [&](const Spell& spell) {
        if (touches(network_, spell, from(edge), to(edge))) met.add(network_, spell);
        return false;
      });
    }
    return met;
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
        return id == network_.find_link(from(edge), to(edge)) || id == network_.find_link(to(edge), from(edge));
      };
      if (std::ranges::none_of(links, is_this)) graph.add_arc(2 * edge.from + 1, 2 * edge.to, symbols_[i]);
    }
    return graph;
  }

  /// Names the cut, and the links that fell short from the sender onward, so that a cause comes ahead of its effects.
  [[nodiscard]] std::string describe(const std::set<FlowGraph::Unit>& failed, double symbols_left) const {
    std::set<std::string_view> relays;
    std::vector<std::string> short_links;
    for (size_t vertex = 0; vertex + 1 < plan_.vertices.size(); ++vertex) {
      const NodeId node = plan_.vertices[vertex];
      if (failed.contains(truth_.cuts().unit_of(session_, node))) relays.insert(network_.node(node).name);
      for (size_t i = 0; i < plan_.edges.size(); ++i) {
        const wire::Edge& edge = plan_.edges[i];
        if (edge.from != vertex || symbols_[i] >= edge.symbols) continue;
        short_links.push_back(fmt::format("{}>{} {} of {}", network_.node(node).name, network_.node(to(edge)).name,
                                          symbols_[i], edge.symbols));
      }
    }
    const std::string cause = short_links.empty() ? "Every link carried what was planned"
                                                  : fmt::format("Short links: {}", fmt::join(short_links, ", "));
    return fmt::format("a {} generation at {:.0f} ms had {:.0f} of {} symbols without [{}]. {}",
                       plan_.recoded ? "recoded" : "striped", launch_.at_ms, symbols_left, plan_.source_symbols,
                       fmt::join(relays, ", "), cause);
  }

  const network::Network& network_;
  const Truth& truth_;
  const Launch& launch_;
  const wire::Plan& plan_;
  const network::Session& session_;
  std::vector<uint32_t> symbols_;
  std::vector<uint16_t> seized_edges_;
  std::vector<Stranding> strandings_;
};

void check_samples(const network::Network& network, const Record& record, const Truth& truth,
                   SurplusFindings& findings) {
  std::multimap<uint64_t, const Crossing*> crossings;
  for (const Crossing& crossing : record.seen.crossings) crossings.emplace(crossing.sample, &crossing);
  std::multimap<uint64_t, const Seizure*> seizures;
  for (const Seizure& seizure : record.seen.seizures) seizures.emplace(seizure.sample, &seizure);
  std::multimap<uint64_t, const Stranding*> strandings;
  for (const Stranding& stranding : record.seen.strandings) strandings.emplace(stranding.sample, &stranding);
  std::set<uint64_t> judged;
  for (const Launch& launch : record.seen.launches) {
    if (!judged.insert(launch.sample).second) continue;
    if (launch.at_ms > record.hosts.front().closed_ms) {
      ++findings.too_late;
      continue;
    }
    Sample sample(network, truth, launch);
    for (auto [at, end] = crossings.equal_range(launch.sample); at != end; ++at) sample.add(*at->second);
    for (auto [at, end] = seizures.equal_range(launch.sample); at != end; ++at) sample.add(*at->second);
    for (auto [at, end] = strandings.equal_range(launch.sample); at != end; ++at) sample.add(*at->second);
    sample.judge(findings);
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
    const auto& [due_ms, session, bytes] = workload.batches[sent.batch];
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
