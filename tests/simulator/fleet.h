#pragma once

#include "simulator/history.h"
#include "simulator/world.h"
#include "support/simulated_disk.h"

namespace relaymesh::simulator {

struct Settings {
  custody::Options custody;
  protocol::EndpointOptions endpoint;
  size_t workers = 1;
  bool advised = true;
  double most_batch_bytes = 3e6;
  /// Only large generations are recoded.
  double share_worth_recoding = 0;
  /// The longest that a bank waits to repeat a batch that is pending. Until then only the gateway looks after it.
  Duration repeat_gap = 300ms;
  /// How far from true a node's clock rate may be.
  double clock_drift = 0;
  Duration disk_delay = 2ms;
  std::optional<uint64_t> disk_bytes;
  /// Banks give up on some refused batches, collect numbers that they never read, and their collectors crash.
  bool careless_banks = false;
};

/// Every node's processes and disks, and what an operator or an accident can do to them.
class Fleet {
 public:
  /// A bank's gateway on one disk. A site has two of these while it is cloned.
  struct Machine {
    testing::SimulatedDisk disk;
    std::unique_ptr<Gateway> gateway;
  };
  struct Site {
    std::list<Machine> machines;
    DiskLoss loss;
  };

  Fleet(testing::VirtualMesh& mesh, const World& world, Settings settings, Log& log);
  ~Fleet();

  /// Does nothing to a node that is alive.
  void start(NodeId node);
  /// With the power goes what was not synced, and no connection is closed. Of two clones, one disk is kept.
  void kill(NodeId node, bool power_loss);
  /// Kills the gateway, and gives it this disk.
  void replace_disk(NodeId bank, const testing::SimulatedDisk::Image& image);
  /// Starts a second gateway on this disk, unless there is one.
  void clone(NodeId bank, const testing::SimulatedDisk::Image& image);
  void misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour);
  /// Gives the node the map, unless it has a newer one. It keeps it through restarts.
  void give_map(NodeId node, const network::MapPtr& map);
  /// Lasts through restarts.
  void set_wall_offset(NodeId node, Duration offset);

  /// The newest, if it is alive.
  testing::VirtualNode* process(NodeId node);
  /// Any that is alive.
  Gateway* gateway(NodeId bank);
  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] const World& world() const { return world_; }
  Site& site(NodeId bank) { return sites_[index(bank)]; }
  /// For each channel, the unnamed one first, from each bank.
  std::deque<History>& histories() { return histories_; }
  [[nodiscard]] bool was_ever_bad(NodeId node) const { return ever_bad_.contains(node) || node == world_.rogue; }

 private:
  struct Relay {
    testing::VirtualNode* process = nullptr;
    std::unique_ptr<adversary::BadRelay> core;
  };

  testing::VirtualNode& spawn(NodeId node);
  void boot(NodeId bank, Machine& machine);
  void advise(Gateway& gateway, const network::Map& map);

  testing::VirtualMesh& mesh_;
  const World& world_;
  Settings settings_;
  Log& log_;
  std::array<Site, 2> sites_;
  std::deque<History> histories_;
  std::map<NodeId, Relay> relays_;
  std::vector<network::MapPtr> maps_;
  std::map<NodeId, Duration> wall_offsets_;
  std::set<NodeId> ever_bad_;
};

}  // namespace relaymesh::simulator
