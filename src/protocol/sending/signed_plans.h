#pragma once

#include "protocol/blame/promise_trail.h"
#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// The plans that one handshake has signed lately, whether or not they are still in use, so that a generation can be
/// audited after the session has moved on.
class SignedPlans {
 public:
  SignedPlans(Outbound& session, const Epoch& epoch) : session_(session), epoch_(epoch) {}
  SignedPlans(const SignedPlans&) = delete;
  SignedPlans& operator=(const SignedPlans&) = delete;
  ~SignedPlans() { session_.book->renew_all(); }

  /// Signs the candidate now, unless it has a signed form that is young enough.
  std::shared_ptr<LivePlan> signed_form(Candidate& candidate);
  /// Retires the plan's nonce. Not if it is younger than `least_age`.
  void renew(wire::PlanId id, Duration least_age);
  /// Their links may be gone.
  void on_new_map() { plans_.clear(); }

  [[nodiscard]] bool has(wire::PlanId id) const { return plans_.contains(id); }
  /// If that is forgotten, the latest that it can have been.
  [[nodiscard]] Instant sent_at(wire::PlanId id, uint64_t generation) const;
  /// Whether it crosses a link that is known to fail.
  [[nodiscard]] bool has_failed(wire::PlanId id) const;
  /// The same, if it is down or has spoilt symbols. A link that is only silent may be slow.
  [[nodiscard]] bool is_broken(wire::PlanId id) const;
  /// Whether what is closed leaves it too few symbols to decode. That takes more than z relays.
  [[nodiscard]] bool is_severed(wire::PlanId id) const;
  /// When the last recoded generation on any failed plan is past its deadlines.
  [[nodiscard]] Instant failed_mixers_done() const;

  enum class Cause : uint8_t {
    kLateness,  ///< Any one relay can cause it.
    kLoss,      ///< That takes more than z.
    kStanding,  ///< A queue has held the pace well down for a while.
    kNarrow,    ///< One grows at the reserved rate, so only another plan can keep it from overflowing.
  };
  /// Does nothing if the last audit was too recent, or a known failure explains the trouble.
  void audit(wire::PlanId id, uint64_t generation, Cause cause = Cause::kLateness, uint64_t sound_inputs = 0);
  /// Has the book shun a link at which promises of top-ups began in two such audits running.
  void trace_promises(wire::PlanId id, uint64_t generation);

 private:
  [[nodiscard]] bool crosses(wire::PlanId id, const std::function<bool(const LinkRecord&)>& is_such) const;

  Outbound& session_;
  const Epoch& epoch_;
  std::map<wire::PlanId, std::shared_ptr<LivePlan>> plans_;
  BackOff audit_gap_{150ms, 800ms};
  BackOff loss_gap_{150ms, 150ms};
  /// A narrow link must be found while its queue has room, whatever else is being audited.
  BackOff narrow_gap_{300ms, 300ms};
  /// The last left links out and has found nothing. One bad relay can wipe the mark that shows another.
  bool wants_full_audit_ = false;
  BackOff promise_gap_{150ms, 5s};
  std::shared_ptr<PromiseTrail> last_trail_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
