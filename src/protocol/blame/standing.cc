#include "protocol/blame/standing.h"

#include <algorithm>

#include "planner/budget.h"

namespace relaymesh::protocol {
namespace {

/// What starves a gateway may starve its relays too, so one that keeps being paused refuses only after this long.
constexpr Duration kLongTrial = kLongestBacklog;
/// A refusal must end within 2 s of a repair, and a link's end may dial half a second later than its proof allows for.
constexpr Duration kProofHoldsFor = 1500ms;
constexpr uint64_t kStepsForEachProof = 32;
constexpr uint64_t kStepsForMoments = 200'000;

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

/// One assessment. Once tests have caught up, every kind of evidence gives the same links, and they are searched once.
class Assessor {
 public:
  Assessor(const planner::PricedGraph& whole, const Situation& situation, const Health& health, Instant now)
      : whole_(whole), network_(whole.network()), situation_(situation), health_(health), now_(now) {}

  CutAssessment run(const CutAssessment& before) {
    const planner::Conditions& closed = health_.conditions();
    if (before.searched_version == health_.version()) earlier_ = before.searched;
    const Findings tested = health_.tested();
    Shortfall seeming = shortfall_of(closed);
    if (!seeming.exceeds_surplus) {
      if (Shortfall shown = shown_by(tested); shown.exceeds_surplus) seeming = std::move(shown);
    }
    CutAssessment standing{SessionState::kDegraded, seeming.failures, seeming.failures.closed_links};
    if (seeming.exceeds_surplus) {
      standing.exceeded_since = before.exceeded_since.value_or(now_);
      standing.suspects_rewriting = std::ranges::any_of(seeming.failures.closed_links, [&](LinkId id) {
        return tested.contains(ends_of(id)) && health_.find(ends_of(id))->is_proved_wrong();
      });
      standing.to_test.merge(shown_by(tested).failures.closed_links);
      // A link that is only reported may be in the way of every test of those behind it.
      const planner::Conditions nearest = within_reach(network_, situation_.session, closed, closed.closed_links);
      standing.to_test.merge(shortfall_of(nearest).failures.closed_links);
      weigh_doubt(standing, before, tested);
    }
    if (standing.in_doubt_since) {
      weigh_proof(standing);
      // Traces cross rewriting relays by chance, and so withdraw the proof of one link after another.
      if (!standing.proof && standing.suspects_rewriting && before.refuses(health_, now_)) {
        standing.proof = before.proof;
        standing.state = SessionState::kInfeasible;
      }
    } else if (standing.exceeded_since) {
      // A guess at a relay holds only if all of its links fail.
      for (const NodeId relay : seeming.failures.closed_relays) {
        for (const auto links : {network_.links_to(relay), network_.links_from(relay)})
          standing.to_test.insert(links.begin(), links.end());
      }
    }
    // Traces may well cross a link that spoils symbols.
    Findings out = tested;
    std::erase_if(out, [&](const auto& finding) { return health_.find(finding.first)->is_proved_wrong(); });
    standing.to_test =
        within_reach(network_, situation_.session, closures_of(network_, out), standing.to_test).closed_links;
    standing.searched = std::move(searched_);
    standing.searched_version = health_.version();
    return standing;
  }

 private:
  [[nodiscard]] LinkEnds ends_of(LinkId id) const { return {network_.link(id).from, network_.link(id).to}; }

  const Shortfall& search(const planner::Conditions& failures) {
    const auto is_it = [&](const auto& entry) { return entry.first == failures; };
    if (const auto found = std::ranges::find_if(searched_, is_it); found != searched_.end()) return found->second;
    if (const auto found = std::ranges::find_if(earlier_, is_it); found != earlier_.end())
      return searched_.emplace_back(*found).second;
    return searched_.emplace_back(failures, find_shortfall(whole_, situation_.session, failures, health_.conditions()))
        .second;
  }

  Shortfall shortfall_of(const planner::Conditions& failures) {
    Shortfall shortfall = search(failures);
    // Each of several failures may explain the shortfall alone, and together they may still let nothing through.
    if (!shortfall.exceeds_surplus && !shortfall.failures.closed_links.empty()) {
      std::set<LinkId> breaking = links_that_break(network_, situation_.plan, failures);
      shortfall.exceeds_surplus = !breaking.empty();
      shortfall.failures.closed_links.merge(breaking);
    }
    return shortfall;
  }

  Shortfall shown_by(const Findings& findings) {
    const planner::Conditions links = closures_of(network_, findings);
    planner::Conditions met = within_reach(network_, situation_.session, links, links.closed_links);
    if (met.closed_links.size() <= situation_.session.z) return {};
    Shortfall by_links = shortfall_of(met);
    if (by_links.exceeds_surplus) return by_links;
    // A relay that spoils symbols spoils most probes' plans and traces too, so to prove all its links would take too
    // long.
    Neighbours accusers;
    std::set<NodeId> wronged;
    for (const auto& [link, failed] : findings) {
      accusers[link.from].insert(link.to);
      accusers[link.to].insert(link.from);
      if (health_.find(link)->is_proved_wrong()) wronged.insert({link.from, link.to});
    }
    for (const NodeId relay : wronged) {
      if (accusers[relay].size() > health_.most_bad() && health_.conditions().closed_relays.contains(relay))
        met.closed_relays.insert(relay);
    }
    return shortfall_of(met);
  }

  /// The findings from then on, without the links into a peer that may be down. No test could clear those.
  [[nodiscard]] Findings since(Findings findings, Instant when) const {
    std::erase_if(findings, [&](const auto& finding) {
      const LinkEnds link = finding.first;
      // In a mesh that lags, a peer takes long to be missed.
      const bool may_be_down =
          situation_.peer_is_down || (health_.find(link)->is_seen_out() && health_.has_been_absent(link.to, now_));
      return finding.second < when || (link.to == situation_.session.to && may_be_down);
    });
    return findings;
  }

  void weigh_doubt(CutAssessment& standing, const CutAssessment& before, const Findings& tested) {
    Findings retested = since(tested, *standing.exceeded_since);
    if (!before.in_doubt_since)
      std::erase_if(retested, [&](const auto& finding) { return health_.find(finding.first)->is_excused(); });
    const Shortfall shown = shown_by(retested);
    if (!shown.exceeds_surplus) return;
    standing.in_doubt_since = before.in_doubt_since.value_or(now_);
    Instant from = *standing.in_doubt_since + kPassingDoubt;
    for (const LinkId id : shown.failures.closed_links) {
      const LinkRecord& record = *health_.find(ends_of(id));
      standing.has_spoilt_symbols = standing.has_spoilt_symbols || record.is_proved_wrong();
      if (!record.is_proved_wrong() && !record.is_seen_out())
        from = std::max(from, std::min(record.failing_since(), *standing.in_doubt_since) + kLongestQueue);
      standing.to_test.insert(id);
    }
    standing.turns_away_from = std::min(before.turns_away_from, from);
  }

  void weigh_proof(CutAssessment& standing) {
    const std::map<LinkEnds, Proof> proofs = health_.proved();
    const auto holding = [&](Instant from_before, Instant until_after) {
      Findings links;
      planner::steps_on_this_thread += kStepsForEachProof * proofs.size();
      for (const auto& [link, proof] : proofs) {
        if (proof.from <= from_before && proof.until >= until_after) links.emplace_hint(links.end(), link, proof.until);
      }
      return since(std::move(links), Instant::min());
    };
    const Shortfall sure = shown_by(holding(Instant::max(), Instant::min()));
    if (!sure.exceeds_surplus) return;
    standing.to_test.insert(sure.failures.closed_links.begin(), sure.failures.closed_links.end());
    std::set<Instant, std::greater<>> moments;
    for (const auto& [link, proof] : proofs) moments.insert(proof.from);
    const uint64_t last_step = planner::steps_on_this_thread + kStepsForMoments;
    Instant later = Instant::max();
    for (const Instant moment : moments) {
      // Later tests bring the proofs together at the newest moment, so the rest can be left unknown.
      if (planner::steps_on_this_thread > last_step) return;
      const auto joins = [&](const auto& entry) {
        return entry.second.from <= moment && entry.second.until >= moment && entry.second.until < later;
      };
      planner::steps_on_this_thread += proofs.size();
      if (std::ranges::none_of(proofs, joins)) continue;
      later = moment;
      const Findings together = holding(moment, moment);
      const Shortfall shown = shown_by(together);
      if (!shown.exceeds_surplus) continue;
      standing.proof = {moment, now_};
      for (const LinkId id : shown.failures.closed_links)
        standing.proof->until = std::min(standing.proof->until, together.at(ends_of(id)));
      if (standing.refuses(health_, now_)) standing.state = SessionState::kInfeasible;
      return;
    }
  }

  const planner::PricedGraph& whole_;
  const network::Network& network_;
  const Situation& situation_;
  const Health& health_;
  Instant now_;
  std::span<const std::pair<planner::Conditions, Shortfall>> earlier_;
  std::vector<std::pair<planner::Conditions, Shortfall>> searched_;
};

}  // namespace

bool CutAssessment::refuses(const Health& health, Instant now) const {
  return proof && (proof->until >= health.awake_since() ||
                   (now >= proof->from + kLongTrial && now < proof->until + kProofHoldsFor));
}

CutAssessment assess(const planner::PricedGraph& whole, const Situation& situation, const Health& health,
                     const CutAssessment& before, Instant now) {
  return Assessor(whole, situation, health, now).run(before);
}

}  // namespace relaymesh::protocol
