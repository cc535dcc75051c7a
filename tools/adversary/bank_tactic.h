#pragma once

#include "adversary/tactic.h"
#include "protocol/hop/own_clock.h"

namespace relaymesh::adversary {

/// A tactic of a bank, which makes frames of its own and leaves those of the honest transport alone.
class BankTactic : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) final { attacker_.pass(std::move(outgoing)); }

 protected:
  [[nodiscard]] NodeId self() const { return attacker_.keyring.self(); }
  [[nodiscard]] const network::Network& network() const { return attacker_.keyring.network(); }

  /// The disjoint routes to some other bank, with which this one need have no session. Perhaps none.
  const std::vector<wire::Route>& routes_to_a_victim();

  protocol::OwnClock clock_{attacker_.runtime};

 private:
  std::map<NodeId, std::vector<wire::Route>> routes_;
};

std::unique_ptr<Tactic> make_exhauster(Attacker& attacker);
std::unique_ptr<Tactic> make_hog(Attacker& attacker);
std::unique_ptr<Tactic> make_pesterer(Attacker& attacker);

}  // namespace relaymesh::adversary
