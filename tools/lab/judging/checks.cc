#include "lab/judging/checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/judging/surplus.h"

namespace relaymesh::lab {
namespace {

/// No shorter pause or cut may bring a 422.
constexpr double kLongestStallMs = 10'000;
constexpr uint64_t kExamplesOfEachKind = 3;

/// How far back the evidence for a name may lie.
constexpr double kEvidenceMs = 10'000;

std::string_view flaw_of(Soundness soundness) {
  switch (soundness) {
    case Soundness::kBadProof:
      return "has a proof that does not lead through its chain";
    case Soundness::kBadSignature:
      return "is not signed by both banks";
    default:
      return "is malformed";
  }
}

class Judge {
 public:
  Judge(const Workload& workload, const Record& record)
      : workload_(workload), network_(workload.network), record_(record), truth_(network_, record) {
    for (const Spell& spell : record.spells) {
      const auto misbehaviour = adversary::parse_misbehaviour(spell.name);
      if (misbehaviour && adversary::is_of_a_bank(*misbehaviour)) bad_banks_.insert(static_cast<NodeId>(spell.place));
    }
  }

  Verdict run() {
    count_batches();
    check_inboxes();
    check_receipts();
    check_refusals();
    check_sending();
    add_surplus(check_surplus(workload_, record_, truth_));
    check_accusations();
    check_policies();
    skip(faults_with_bad_banks_, "violations in sessions from or to a bad bank, which has no promise to keep");
    return std::move(verdict_);
  }

 private:
  [[nodiscard]] bool has_bad_bank(SessionIndex index) const {
    const network::Session& session = network_.sessions()[index];
    return bad_banks_.contains(session.from) || bad_banks_.contains(session.to);
  }

  void note(uint64_t& count, SessionIndex index, const std::string& what) {
    const network::Session& session = network_.sessions()[index];
    if (has_bad_bank(index)) {
      ++faults_with_bad_banks_;
      return;
    }
    if (++count > kExamplesOfEachKind) return;
    verdict_.examples.push_back(
        fmt::format("{} to {}: {}", network_.node(session.from).name, network_.node(session.to).name, what));
  }

  void skip(uint64_t count, std::string_view what) {
    if (count > 0) verdict_.skipped.push_back(fmt::format("{} {}", count, what));
  }

  [[nodiscard]] Channel channel_of(BatchIndex batch) const {
    return {workload_.batches[batch].session, workload_.batches[batch].channel};
  }

  [[nodiscard]] uint64_t seq_of(BatchIndex batch) const {
    const std::vector<BatchIndex>& batches = workload_.by_channel.at(channel_of(batch));
    return std::ranges::lower_bound(batches, batch) - batches.begin() + 1;
  }

  void count_batches() {
    BatchCounts& counts = verdict_.batches;
    std::map<SessionIndex, bool> feasible_at_end;
    for (const Submission& submission : record_.submissions) {
      const SessionIndex session = workload_.batches[submission.batch].session;
      ++counts.submitted;
      if (submission.attempts > 1) ++(has_bad_bank(session) ? counts.retried_with_bad_banks : counts.retried);
      if (submission.receipt_ms != kNever) {
        ++counts.acknowledged;
      } else if (submission.accepted) {
        note(counts.unacknowledged, session, fmt::format("batch {} was accepted and got no receipt", submission.batch));
      } else {
        ++counts.refused;
        const auto [entry, fresh] = feasible_at_end.try_emplace(session);
        if (fresh)
          entry->second =
              !network_.sessions()[session].closing && truth_.surely_feasible(session, end_ms() - kGraceMs, end_ms());
        if (entry->second)
          note(counts.never_served, session, fmt::format("batch {} was never accepted", submission.batch));
      }
    }
  }

  [[nodiscard]] bool is_unread(const Channel& channel, uint64_t seq) const {
    const auto unread =
        std::ranges::find(record_.unread, channel, [](const Unread& one) { return Channel(one.session, one.channel); });
    return unread != record_.unread.end() && seq >= unread->from_seq;
  }

  /// Each batch was submitted behind its predecessor, so its place in the trace is its sequence number.
  void check_inboxes() {
    Violations& found = verdict_.violations;
    std::vector<uint64_t> read_at(workload_.batches.size());
    std::map<Channel, uint64_t> last_read;
    for (const auto& [session, seq, batch, exact] : record_.readings) {
      if (!exact) note(found.wrong_bytes, session, fmt::format("inbox entry {} is not what was submitted", seq));
      if (batch == Reading::kUnknown) continue;
      if (read_at[batch] != 0) {
        note(found.duplicates, session, fmt::format("batch {} is at {} and {}", batch, read_at[batch], seq));
        continue;
      }
      read_at[batch] = seq;
      if (seq_of(batch) != std::exchange(last_read[channel_of(batch)], seq_of(batch)) + 1) {
        note(found.out_of_order, session, fmt::format("batch {} is at {}, not {}", batch, seq, seq_of(batch)));
      }
    }
    for (const Submission& sent : record_.submissions) {
      if (sent.receipt_ms == kNever) continue;
      const SessionIndex session = workload_.batches[sent.batch].session;
      if (!sent.receipt_exact) {
        note(found.wrong_bytes, session, fmt::format("the receipt for batch {} is of another", sent.batch));
      } else if (read_at[sent.batch] == 0 && is_unread(channel_of(sent.batch), sent.receipt_seq)) {
        note(verdict_.batches.unread, session,
             fmt::format("batch {} has a receipt, and its receiver neither served nor denied it", sent.batch));
      } else if (read_at[sent.batch] == 0) {
        note(found.lost, session, fmt::format("batch {} has a receipt and is not in the inbox", sent.batch));
      } else if (read_at[sent.batch] != sent.receipt_seq) {
        note(found.out_of_order, session,
             fmt::format("batch {} is at {}, and its receipt says {}", sent.batch, read_at[sent.batch],
                         sent.receipt_seq));
      }
    }
  }

  void check_receipts() {
    uint64_t unchecked = 0;
    for (const Submission& sent : record_.submissions) {
      if (sent.receipt_ms == kNever || sent.soundness == Soundness::kSound) continue;
      if (sent.soundness == Soundness::kUnchecked) {
        ++unchecked;
        continue;
      }
      note(verdict_.violations.unsound_receipts, workload_.batches[sent.batch].session,
           fmt::format("the receipt for batch {} {}", sent.batch, flaw_of(sent.soundness)));
    }
    skip(unchecked, "receipts' proofs and signatures, in a version that the lab does not know");
  }

  void check_refusals() {
    uint64_t unjudged = 0;
    for (const auto& [session, asked_ms, answered_ms, in_doubt] : record_.refusals) {
      if (truth_.surely_feasible(session, asked_ms - kGraceMs, answered_ms, in_doubt ? 0 : kLongestStallMs)) {
        note(verdict_.violations.wrongly_refused, session,
             fmt::format("refused as {} at {:.0f} ms", in_doubt ? "in doubt" : "infeasible", answered_ms));
        verdict_.wrongly_infeasible += in_doubt || has_bad_bank(session) ? 0 : 1;
      } else if (!truth_.surely_infeasible(session, asked_ms, answered_ms)) {
        ++unjudged;
      }
    }
    skip(unjudged, "refusals, which the map and the faults prove neither right nor wrong");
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

  void check_policies() {
    uint64_t by_liars = 0;
    for (const auto& [session, relay, what, reporter] : record_.seen.trespasses) {
      if (reporter && has_misbehaved(*reporter)) {
        ++by_liars;
        continue;
      }
      note(verdict_.violations.against_policy, session,
           fmt::format("{} went to {}, which its policy forbids", what, network_.node(relay).name));
    }
    skip(by_liars, "routes against a policy, which a bad node chose for its own link state");
  }

  [[nodiscard]] bool has_misbehaved(NodeId node) const {
    return std::ranges::any_of(record_.spells, [&](const Spell& spell) {
      return !spell.on_link && spell.place == index(node) && adversary::parse_misbehaviour(spell.name);
    });
  }

  void add_surplus(const SurplusFindings& found) {
    verdict_.generations_checked = found.checked;
    for (const auto& [session, what] : found.thin) note(verdict_.violations.thin_surplus, session, what);
    skip(found.beyond_z, "sampled generations' surplus, since they met more than z faults, or one of a gateway");
    skip(found.too_late, "sampled generations' surplus, since they left after the last receipt");
    skip(found.too_many_cases, "sampled generations' surplus, since their failure sets are too many to try");
    skip(std::ranges::count(record_.setup.surplus, network::Surplus::kStandby),
         "sessions' surplus, which is on standby");
  }

  /// A relay is named on the word of more than z neighbours, so more than z liars or bad links can frame it.
  [[nodiscard]] bool may_be_framed(const Accusation& accusation) const {
    uint32_t z = 1;
    for (const network::Session& session : network_.sessions()) z = std::max(z, session.z);
    const auto is_bad = [&](NodeId neighbour) {
      return truth_.spells().any_during(accusation.at_ms - kEvidenceMs, accusation.at_ms, [&](const Spell& spell) {
        return (spell.on_link || !spell.total) && touches(network_, spell, accusation.relay, neighbour);
      });
    };
    return std::ranges::count_if(network_.neighbours(accusation.relay), is_bad) > z;
  }

  void check_accusations() {
    std::map<uint32_t, double> first_fault_ms;
    for (const Spell& spell : record_.spells) {
      if (spell.on_link) continue;
      double& first_ms = first_fault_ms.try_emplace(spell.place, kNever).first->second;
      first_ms = std::min(first_ms, spell.from_ms);
    }
    std::set<NodeId> named;
    std::set<NodeId> wronged;
    for (const Accusation& accusation : record_.seen.accusations) {
      // The other hosts are stopping their relays by then.
      if (record_.hosts.size() > 1 && accusation.at_ms > end_ms()) continue;
      const auto first = first_fault_ms.find(index(accusation.relay));
      if (first != first_fault_ms.end() && first->second <= accusation.at_ms) continue;
      named.insert(accusation.relay);
      if (wronged.contains(accusation.relay) || may_be_framed(accusation)) continue;
      wronged.insert(accusation.relay);
      if (wronged.size() > kExamplesOfEachKind) continue;
      verdict_.examples.push_back(fmt::format("{} had no fault, and was named at {:.0f} ms",
                                              network_.node(accusation.relay).name, accusation.at_ms));
    }
    verdict_.honest_relays_named = named.size();
    verdict_.violations.wrongly_named = wronged.size();
    skip(named.size() - wronged.size(),
         "honest relays' names, since more than z of their neighbours or links were bad");
  }

  [[nodiscard]] double end_ms() const { return record_.hosts.front().closed_ms; }

  const Workload& workload_;
  const network::Network& network_;
  const Record& record_;
  Truth truth_;
  std::set<NodeId> bad_banks_;
  uint64_t faults_with_bad_banks_ = 0;
  Verdict verdict_;
};

}  // namespace

Verdict judge(const Workload& workload, const Record& record) { return Judge(workload, record).run(); }

}  // namespace relaymesh::lab
