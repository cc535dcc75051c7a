#pragma once

#include "adversary/attacker.h"

namespace relaymesh::adversary {

/// Symbols of no more bytes may be a probe.
inline constexpr size_t kMostProbeBytes = 2048;

/// One misbehaviour at work. It decides the fate of every frame that the honest core sends.
class Tactic {
 public:
  explicit Tactic(Attacker& attacker) : attacker_(attacker) {}
  virtual ~Tactic() = default;

  virtual void on_send(Outgoing outgoing) = 0;
  virtual void falsify(protocol::NodeCounters& /*counters*/) const {}
  /// The relay is about to behave, or to change its tactic.
  virtual void end() {}

 protected:
  Attacker& attacker_;
};

/// A tactic that changes its ways at random moments, from the next turn of the loop on.
class PhasedTactic : public Tactic {
 public:
  explicit PhasedTactic(Attacker& attacker) : Tactic(attacker) { timer_.set_after(0s); }

 private:
  /// Returns how long the phase lasts.
  virtual Duration next_phase() = 0;

  Timer timer_{attacker_.runtime, [this] { timer_.set_after(next_phase()); }};
};

std::unique_ptr<Tactic> make_flipper(Attacker& attacker);
std::unique_ptr<Tactic> make_forger(Attacker& attacker);
std::unique_ptr<Tactic> make_replayer(Attacker& attacker);
std::unique_ptr<Tactic> make_dropper(Attacker& attacker);
std::unique_ptr<Tactic> make_selective_dropper(Attacker& attacker);
std::unique_ptr<Tactic> make_delayer(Attacker& attacker);
std::unique_ptr<Tactic> make_staller(Attacker& attacker);
std::unique_ptr<Tactic> make_flooder(Attacker& attacker);
std::unique_ptr<Tactic> make_liar(Attacker& attacker);
std::unique_ptr<Tactic> make_false_topper(Attacker& attacker);
std::unique_ptr<Tactic> make_hoarder(Attacker& attacker);
std::unique_ptr<Tactic> make_rumourmonger(Attacker& attacker);
std::unique_ptr<Tactic> make_marker(Attacker& attacker);
std::unique_ptr<Tactic> make_lagger(Attacker& attacker);
std::unique_ptr<Tactic> make_trickler(Attacker& attacker);
std::unique_ptr<Tactic> make_withholder(Attacker& attacker);

}  // namespace relaymesh::adversary
