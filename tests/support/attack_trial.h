#pragma once

#include "support/stream_mesh.h"

namespace relaymesh::testing {

/// An attack by the z relays of a session's thinnest cut, under steady traffic.
struct Attack {
  adversary::Misbehaviour misbehaviour{};
  Duration duration = 10s;
  double mbps = 40;
  bool replanning = true;
  /// The attackers move to the new thinnest cut once a second.
  bool moving = false;
  uint64_t seed = 1;
};

struct AttackOutcome {
  bool delivered = false;
  uint64_t generations = 0;
  uint64_t resent = 0;
  Duration longest_stall{};
  /// From the start of the attack until it is so of every attacker.
  std::optional<Duration> out_of_plan;
  std::optional<Duration> named;
  bool named_an_honest_relay = false;
  bool refused_or_doubted = false;
  /// Against the optimum of the network without the first attackers.
  double bill_ratio = 0;
};

AttackOutcome run_attack(const network::Network& network, const network::Session& session, const Attack& attack);

}  // namespace relaymesh::testing
