#include "lab/checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "planner/thinnest_cut.h"

namespace relaymesh::lab {
namespace {

constexpr uint64_t kExamplesOfEachKind = 3;

/// The plan that a generation really followed, given the symbols on each edge.
planner::Plan as_sent(const wire::Plan& plan, const std::vector<uint32_t>& symbols) {
  planner::Plan sent{plan.recoded ? planner::PlanKind::kRecoded : planner::PlanKind::kStripes, plan.source_symbols};
  for (size_t i = 0; i < plan.edges.size(); ++i) {
    const wire::Edge& edge = plan.edges[i];
    sent.links.push_back({plan.vertices[edge.from], plan.vertices[edge.to], symbols[i]});
    if (plan.recoded || edge.from != 0) continue;
    planner::Stripe stripe{{plan.vertices.front()}, symbols[i]};
    for (auto next = plan.edges.begin() + i; next != plan.edges.end();
         next = std::ranges::find(plan.edges, next->to, &wire::Edge::from)) {
      stripe.route.push_back(plan.vertices[next->to]);
      stripe.symbols = std::min(stripe.symbols, symbols[next - plan.edges.begin()]);
    }
    sent.stripes.push_back(std::move(stripe));
  }
  return sent;
}

/// Names the cut, and the links that fell short from the sender onward, so that a cause comes ahead of its effects.
std::string describe_thin(const network::Network& network, const Launch& launch, const std::vector<uint32_t>& symbols,
                          const planner::ThinnestCut& cut) {
  const wire::Plan& plan = launch.plan;
  const auto name_of = [&](NodeId node) -> std::string_view { return network.node(node).name; };
  std::vector<std::string_view> relays;
  std::ranges::transform(cut.relays, std::back_inserter(relays), name_of);
  std::vector<std::string> short_links;
  for (size_t vertex = 0; vertex < plan.vertices.size(); ++vertex) {
    for (size_t i = 0; i < plan.edges.size(); ++i) {
      const wire::Edge& edge = plan.edges[i];
      if (edge.from != vertex || symbols[i] >= edge.symbols) continue;
      short_links.push_back(fmt::format("{}>{} {} of {}", name_of(plan.vertices[edge.from]),
                                        name_of(plan.vertices[edge.to]), symbols[i], edge.symbols));
    }
  }
  const std::string cause = short_links.empty() ? "Every link carried what was planned"
                                                : fmt::format("Short links: {}", fmt::join(short_links, ", "));
  return fmt::format("a {} generation at {:.0f} ms had {} of {} symbols without [{}]. {}",
                     plan.recoded ? "recoded" : "striped", launch.at_ms, cut.symbols_left, plan.source_symbols,
                     fmt::join(relays, ", "), cause);
}

class Judge {
 public:
  Judge(const Workload& workload, const Record& record)
      : workload_(workload), network_(workload.network), record_(record), truth_(network_, record) {}

  Verdict run() {
    count_batches();
    check_inboxes();
    check_refusals();
    check_sending();
    check_surplus();
    check_accusations();
    return std::move(verdict_);
  }

 private:
  void note(uint64_t& count, SessionIndex index, const std::string& what) {
    if (++count > kExamplesOfEachKind) return;
    const network::Session& session = network_.sessions()[index];
    verdict_.examples.push_back(
        fmt::format("{} to {}: {}", network_.node(session.from).name, network_.node(session.to).name, what));
  }

  [[nodiscard]] uint64_t seq_of(BatchIndex batch) const {
    const std::vector<BatchIndex>& batches = workload_.by_session[workload_.batches[batch].session];
    return std::ranges::lower_bound(batches, batch) - batches.begin() + 1;
  }

  void count_batches() {
    BatchCounts& counts = verdict_.batches;
    std::map<SessionIndex, bool> feasible_at_end;
    for (const Submission& submission : record_.submissions) {
      const SessionIndex session = workload_.batches[submission.batch].session;
      ++counts.submitted;
      counts.retried += submission.attempts > 1 ? 1 : 0;
      if (submission.receipt_ms != kNever) {
        ++counts.acknowledged;
      } else if (submission.accepted) {
        note(counts.unacknowledged, session, fmt::format("batch {} was accepted and got no receipt", submission.batch));
      } else {
        ++counts.refused;
        const auto [entry, fresh] = feasible_at_end.try_emplace(session);
        if (fresh) entry->second = truth_.surely_feasible(session, end_ms() - kGraceMs, end_ms());
        if (entry->second)
          note(counts.never_served, session, fmt::format("batch {} was never accepted", submission.batch));
      }
    }
  }

  /// Each batch was submitted behind its predecessor, so its place in the trace is its sequence number.
  void check_inboxes() {
    Violations& found = verdict_.violations;
    std::vector<uint64_t> read_at(workload_.batches.size());
    std::map<SessionIndex, uint64_t> last_read;
    for (const auto& [session, seq, batch, exact] : record_.readings) {
      if (!exact) note(found.wrong_bytes, session, fmt::format("inbox entry {} is not what was submitted", seq));
      if (batch == Reading::kUnknown) continue;
      if (read_at[batch] != 0) {
        note(found.duplicates, session, fmt::format("batch {} is at {} and {}", batch, read_at[batch], seq));
        continue;
      }
      read_at[batch] = seq;
      if (seq_of(batch) != std::exchange(last_read[session], seq_of(batch)) + 1) {
        note(found.out_of_order, session, fmt::format("batch {} is at {}, not {}", batch, seq, seq_of(batch)));
      }
    }
    for (const Submission& sent : record_.submissions) {
      if (sent.receipt_ms == kNever) continue;
      const SessionIndex session = workload_.batches[sent.batch].session;
      if (!sent.receipt_exact) {
        note(found.wrong_bytes, session, fmt::format("the receipt for batch {} is of another", sent.batch));
      } else if (read_at[sent.batch] == 0) {
        note(found.lost, session, fmt::format("batch {} has a receipt and could not be read", sent.batch));
      } else if (read_at[sent.batch] != sent.receipt_seq) {
        note(found.out_of_order, session,
             fmt::format("batch {} is at {}, and its receipt says {}", sent.batch, read_at[sent.batch],
                         sent.receipt_seq));
      }
    }
  }

  void check_refusals() {
    for (const auto& [session, asked_ms, answered_ms] : record_.refusals) {
      if (!truth_.surely_feasible(session, asked_ms - kGraceMs, answered_ms)) continue;
      note(verdict_.violations.wrongly_refused, session,
           fmt::format("refused as infeasible at {:.0f} ms", answered_ms));
    }
  }

  void check_sending() {
    for (const Activity& activity : record_.seen.activity) {
      for (const SessionIndex session : activity.sending) {
        if (!truth_.surely_infeasible(session, activity.from_ms - kGraceMs, activity.until_ms)) continue;
        note(verdict_.violations.sent_while_infeasible, session,
             fmt::format("sent data at {:.0f} ms, while infeasible", activity.until_ms));
      }
    }
  }

  void check_surplus() {
    std::multimap<uint64_t, const Crossing*> crossings;
    for (const Crossing& crossing : record_.seen.crossings) crossings.emplace(crossing.sample, &crossing);
    std::set<uint64_t> judged;
    for (const Launch& launch : record_.seen.launches) {
      // The last moments of a run are left out, since some symbols were still on their way.
      if (!judged.insert(launch.sample).second || launch.at_ms > end_ms()) continue;
      std::vector<uint32_t> symbols(launch.plan.edges.size());
      for (auto [at, end] = crossings.equal_range(launch.sample); at != end; ++at) {
        const size_t edge = at->second->edge;
        if (edge >= symbols.size()) continue;
        // A top-up completes a link's share, and cannot make up for another's.
        symbols[edge] = std::min<uint32_t>(symbols[edge] + at->second->symbols, launch.plan.edges[edge].symbols);
      }
      const planner::Plan sent = as_sent(launch.plan, symbols);
      const planner::Plan* plans = &sent;
      if (truth_.more_faults_than(0, launch.session, {&plans, 1}, launch.at_ms - kGraceMs, launch.at_ms + kGraceMs)) {
        continue;
      }
      if (truth_.may_still_be_cut(sent, launch.at_ms)) continue;
      ++verdict_.generations_checked;
      const planner::ThinnestCut cut =
          planner::thinnest_cut(network_, network_.sessions()[launch.session], sent, sent.source_symbols);
      if (cut.symbols_left >= sent.source_symbols) continue;
      note(verdict_.violations.thin_surplus, launch.session, describe_thin(network_, launch, symbols, cut));
    }
  }

  void check_accusations() {
    std::map<uint32_t, double> first_fault_ms;
    for (const Spell& spell : record_.spells) {
      if (spell.on_link) continue;
      double& first_ms = first_fault_ms.try_emplace(spell.place, kNever).first->second;
      first_ms = std::min(first_ms, spell.from_ms);
    }
    std::set<NodeId> named;
    for (const Accusation& accusation : record_.seen.accusations) {
      const auto first = first_fault_ms.find(index(accusation.relay));
      const bool had_fault = first != first_fault_ms.end() && first->second <= accusation.at_ms;
      if (had_fault || !named.insert(accusation.relay).second || named.size() > kExamplesOfEachKind) continue;
      verdict_.examples.push_back(fmt::format("{} had no fault, and was named at {:.0f} ms",
                                              network_.node(accusation.relay).name, accusation.at_ms));
    }
    verdict_.honest_relays_named = named.size();
  }

  [[nodiscard]] double end_ms() const { return record_.hosts.front().closed_ms; }

  const Workload& workload_;
  const network::Network& network_;
  const Record& record_;
  Truth truth_;
  Verdict verdict_;
};

}  // namespace

Verdict judge(const Workload& workload, const Record& record) { return Judge(workload, record).run(); }

}  // namespace relaymesh::lab
