#pragma once

#include "simulator/fleet.h"

namespace relaymesh::simulator {

enum class Scenario : uint8_t {
  kAttack,        ///< The same z relays misbehave, in ways that change. Nothing else goes wrong.
  kMovingAttack,  ///< The same, but the attackers move from relay to relay.
  kCrashes,       ///< Any number of nodes, links, disks and clocks fail, and any number of relays misbehave.
  kLostDisk,      ///< Crashes, and one bank's gateway is also wiped, rolled back and cloned.
  kLostDisks,     ///< The same for both banks.
  kTight,         ///< One lost disk, with little room, careless banks and sessions that leave the map.
  kHoarding,      ///< The gateways restart again and again, while z relays replay all that they ever carried.
  kBadBank,       ///< A third bank does its worst, at times with z relays to help. The two are bystanders.
  // In the rest, several banks overload the links that they share.
  kFull,     ///< Nothing else goes wrong.
  kNarrow,   ///< Links carry less than the map says, and those of z relays far less.
  kStarved,  ///< Processors are slow, and run in gaps.
  kLiars,    ///< z relays misbehave, mostly to slow the sessions.
  kClose,    ///< Relays stop and return, beside bad ones, narrow links and slow processors.
};
inline constexpr std::array<std::string_view, 13> kScenarioNames{
    "attack",   "moving-attack", "crashes", "lost-disk", "lost-disks", "tight", "hoarding",
    "bad-bank", "full",          "narrow",  "starved",   "liars",      "close"};

constexpr bool is_within_z(Scenario scenario) {
  return scenario <= Scenario::kMovingAttack || scenario == Scenario::kBadBank;
}

/// Draws faults at random, and undoes each after a while.
class Faults {
 public:
  Faults(testing::VirtualMesh& mesh, Fleet& fleet, Scenario scenario, Log& log);

  /// Undoes every fault, and restarts the gateways that an operator would. Fixed attackers go on.
  void calm();

 private:
  using Fault = void (Faults::*)();

  void strike();
  void attack_within_z();
  void hoard();
  void restart_a_gateway();
  void kill();
  void pause();
  void cut();
  void reset();
  void jitter();
  void step_clock();
  void fail_disk();
  void misbehave();
  void drain();
  void remove_session();
  void remove_channels(size_t session);
  void back_up();
  void lose_disk();
  void clone();

  void set_misbehaviour(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour);
  void publish_map(const std::function<void(network::Map&)>& change = [](network::Map&) {});
  void restart(NodeId node, bool power_loss);
  void undo_later(Task undo, Duration most = 12s);
  NodeId any_node();
  NodeId any_relay();
  NodeId victim();
  const network::Link& any_link();
  adversary::Misbehaviour any_misbehaviour();
  const testing::SimulatedDisk::Image& any_backup(NodeId bank);

  testing::VirtualMesh& mesh_;
  Random& random_;
  Fleet& fleet_;
  Scenario scenario_;
  Log& log_;
  /// Each run leaves out some kinds of fault, so that the others meet more often.
  std::vector<Fault> kinds_;
  Duration mean_gap_;
  NodeId first_victim_;
  std::vector<NodeId> attackers_;
  std::array<std::vector<testing::SimulatedDisk::Image>, 2> backups_;
  std::map<uint64_t, Task> undos_;
  uint64_t undo_count_ = 0;
  uint64_t map_version_ = mesh_.map()->version;
  Timer timer_{mesh_.time, [this] { strike(); }};
};

}  // namespace relaymesh::simulator
