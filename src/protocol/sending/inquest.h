#pragma once

#include "protocol/sending/outbound.h"
#include "protocol/sending/pacer.h"

namespace relaymesh::protocol {

/// Decides when a session audits a generation, and acts on the verdicts that concern the session alone. It keeps
/// the plans that were used lately, whether or not they still are.
class Inquest {
 public:
  Inquest(Outbound& session, Pacer& pacer) : session_(session), pacer_(pacer) {}

  void remember(const std::shared_ptr<LivePlan>& plan);
  /// The map has changed under them.
  void forget_plans() { plans_.clear(); }
  /// Retires the plan's nonce. Not if it is younger than `least_age`.
  void renew(wire::PlanId id, Duration least_age);

  /// Does nothing if the last audit was too recent.
  void audit(wire::PlanId id, uint64_t generation);

  /// The session has left the plan, which crosses a link that is known to fail.
  [[nodiscard]] bool is_explained(wire::PlanId id) const;
  /// The same, and what is left of the plan cannot carry a generation. That takes more than z failures.
  [[nodiscard]] bool is_severed(wire::PlanId id) const;

 private:
  [[nodiscard]] bool is_failing(const wire::Plan& plan, const wire::Edge& edge) const;
  void on_verdict(wire::PlanId id, LinkEnds link, const Verdict& verdict);
  void weigh_complaints();

  Outbound& session_;
  Pacer& pacer_;
  std::map<wire::PlanId, std::shared_ptr<LivePlan>> plans_;
  Instant next_audit_;
  Duration gap_{};
  /// The links that were congested or slow in the last audit, if the session was held down then.
  std::optional<std::set<LinkEnds>> complaints_;
  bool saw_a_queue_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
