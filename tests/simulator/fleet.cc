#include "simulator/fleet.h"

namespace relaymesh::simulator {

Fleet::Fleet(testing::VirtualMesh& mesh, const World& world, Settings settings, Log& log)
    : mesh_(mesh), world_(world), settings_(settings), log_(log), maps_(mesh.network().nodes().size(), mesh.map()) {
  for (const NodeId bank : kBanks) {
    site(bank).machines.push_back({testing::SimulatedDisk(mesh.time.random().next())});
  }
  for (const std::string& channel : world.channels) {
    for (const NodeId bank : kBanks)
      histories_.emplace_back(bank, channel, *mesh.map(), site(bank).loss, site(other_bank(bank)).loss, log);
  }
  for (size_t node = 0; node < mesh.network().nodes().size(); ++node) start(static_cast<NodeId>(node));
}

Fleet::~Fleet() {
  for (auto& [id, relay] : relays_) relay.process->kill();
}

testing::VirtualNode& Fleet::spawn(NodeId node) {
  testing::VirtualNode& process =
      mesh_.spawn(node, 1 + settings_.clock_drift * (2 * mesh_.time.random().fraction() - 1));
  process.wall_offset = wall_offsets_[node];
  process.disk_delay = settings_.disk_delay;
  return process;
}

void Fleet::start(NodeId node) {
  if (node == world_.rogue || process(node) != nullptr) return;
  if (!mesh_.network().is_relay(node)) return boot(node, site(node).machines.front());
  testing::VirtualNode& process = spawn(node);
  relays_[node] = {&process,
                   adversary::BadRelay::create(process, process, process, maps_[index(node)], mesh_.credentials(node))};
  process.start(*relays_[node].core);
}

void Fleet::boot(NodeId bank, Machine& machine) {
  testing::VirtualNode& process = spawn(bank);
  if (settings_.disk_bytes) machine.disk.set_capacity(*settings_.disk_bytes);
  const auto open = [&]() -> Result<std::unique_ptr<custody::Custody>> {
    RM_ASSIGN(store::DiskPtr disk, machine.disk.mount_with_log(store::journal_fence()));
    return custody::Custody::open(process, std::move(disk), maps_[index(bank)], mesh_.credentials(bank),
                                  settings_.custody);
  };
  auto custody = open();
  if (!custody) {
    // A disk error that was still due may strike during recovery. It must leave a store that opens.
    log_.note("{} did not start: {}", index(bank), custody.error().message);
    machine.disk.fail_write(UINT64_MAX);
    machine.disk.fail_sync(UINT64_MAX);
    custody = open();
  }
  if (!custody)
    return log_.demand(false, Property::kDurability, "{} cannot start: {}", index(bank), custody.error().message);
  for (History& history : histories_)
    history.from == bank ? history.on_sender_start(**custody) : history.on_receiver_start(**custody);
  machine.gateway = std::make_unique<Gateway>(maps_[index(bank)], mesh_.credentials(bank), process, std::move(*custody),
                                              settings_.endpoint, settings_.workers, log_);
  advise(*machine.gateway, *maps_[index(bank)]);
}

void Fleet::advise(Gateway& gateway, const network::Map& map) {
  if (!settings_.advised || map.network.find_session(gateway.process.id(), gateway.peer) == nullptr) return;
  const Status taken = gateway.endpoint->advise(world_.advice[index(gateway.process.id())]);
  log_.demand(taken.has_value(), Property::kProgress, "sound advice was refused");
}

void Fleet::kill(NodeId node, bool power_loss) {
  if (const auto relay = relays_.find(node); relay != relays_.end()) {
    relay->second.process->kill(power_loss);
    relays_.erase(relay);
  }
  if (mesh_.network().is_relay(node)) return;
  std::list<Machine>& machines = site(node).machines;
  for (Machine& machine : machines) {
    if (machine.gateway) machine.gateway->process.kill(power_loss);
    // Mounting ends the dead process's access, so its destructors can tidy nothing.
    power_loss ? machine.disk.lose_power() : void(machine.disk.mount());
    machine.gateway.reset();
  }
  if (machines.size() == 1) return;
  mesh_.time.random().below(2) == 0 ? machines.pop_front() : machines.pop_back();
  site(node).loss.until = log_.now();
}

void Fleet::replace_disk(NodeId bank, const testing::SimulatedDisk::Image& image) {
  kill(bank, false);
  site(bank).machines.front().disk.restore(image);
  site(bank).loss.until = log_.now();
}

void Fleet::clone(NodeId bank, const testing::SimulatedDisk::Image& image) {
  if (site(bank).machines.size() > 1) return;
  site(bank).loss.until = Instant::max();
  Machine& machine = site(bank).machines.emplace_back(Machine{testing::SimulatedDisk(mesh_.time.random().next())});
  machine.disk.restore(image);
  boot(bank, machine);
}

void Fleet::misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour) {
  testing::VirtualNode* running = process(relay);
  if (running == nullptr) return;
  if (misbehaviour) ever_bad_.insert(relay);
  running->post([core = relays_.at(relay).core.get(), misbehaviour] { core->set_misbehaviour(misbehaviour); });
}

void Fleet::give_map(NodeId node, const network::MapPtr& map) {
  if (map->version <= maps_[index(node)]->version) return;
  maps_[index(node)] = map;
  const network::Credentials& credentials = mesh_.credentials(node);
  if (const auto relay = relays_.find(node); relay != relays_.end()) {
    relay->second.process->post(
        [core = relay->second.core.get(), map, &credentials] { core->set_map(map, credentials); });
  }
  if (mesh_.network().is_relay(node)) return;
  for (const Machine& machine : site(node).machines) {
    if (!machine.gateway) continue;
    machine.gateway->process.post([this, gateway = machine.gateway.get(), map, &credentials] {
      gateway->set_map(map, credentials);
      if (!gateway->displaced) advise(*gateway, *map);
    });
  }
}

void Fleet::set_wall_offset(NodeId node, Duration offset) {
  wall_offsets_[node] = offset;
  if (testing::VirtualNode* running = process(node)) running->wall_offset = offset;
}

testing::VirtualNode* Fleet::process(NodeId node) {
  if (const auto relay = relays_.find(node); relay != relays_.end()) return relay->second.process;
  if (mesh_.network().is_relay(node)) return nullptr;
  const std::unique_ptr<Gateway>& newest = site(node).machines.back().gateway;
  return newest ? &newest->process : nullptr;
}

Gateway* Fleet::gateway(NodeId bank) {
  std::list<Machine>& machines = site(bank).machines;
  return (mesh_.time.random().below(2) == 0 ? machines.front() : machines.back()).gateway.get();
}

}  // namespace relaymesh::simulator
