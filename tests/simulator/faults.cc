#include "simulator/faults.h"

#include <cmath>

namespace relaymesh::simulator {

using adversary::Misbehaviour;

Faults::Faults(testing::VirtualMesh& mesh, Fleet& fleet, Scenario scenario, Log& log)
    : mesh_(mesh),
      random_(mesh.time.random()),
      fleet_(fleet),
      scenario_(scenario),
      log_(log),
      mean_gap_(150ms + Duration(random_.below(1'000'000))),
      first_victim_(kBanks[random_.below(2)]) {
  // An empty disk is the oldest backup.
  for (auto& backups : backups_) backups.emplace_back();
  if (scenario == Scenario::kBadBank && random_.below(2) == 0) return;
  if (scenario == Scenario::kHoarding) {
    hoard();
    kinds_ = {&Faults::restart_a_gateway};
    mean_gap_ = 250ms;
  } else if (is_within_z(scenario)) {
    kinds_ = {&Faults::attack_within_z};
    mean_gap_ = 3s;
  } else {
    kinds_ = {&Faults::kill};
    for (const Fault fault : {&Faults::kill, &Faults::pause, &Faults::cut, &Faults::reset, &Faults::jitter,
                              &Faults::step_clock, &Faults::fail_disk, &Faults::misbehave, &Faults::drain}) {
      if (random_.below(2) == 0) kinds_.push_back(fault);
    }
  }
  if (scenario >= Scenario::kLostDisk && scenario <= Scenario::kTight) {
    kinds_.insert(kinds_.end(), {&Faults::back_up, &Faults::lose_disk});
    if (random_.below(2) == 0) kinds_.push_back(&Faults::clone);
  }
  if (scenario == Scenario::kTight) kinds_.push_back(&Faults::remove_session);
  timer_.set_after(Duration(random_.below(1'000'000)) * random_.below(2));
}

void Faults::strike() {
  (this->*kinds_[random_.below(kinds_.size())])();
  timer_.set_after(Duration(random_.below(2 * mean_gap_.count())));
}

void Faults::calm() {
  timer_.cancel();
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
  if (scenario_ == Scenario::kMovingAttack) {
    for (const NodeId relay : attackers_) set_misbehaviour(relay, std::nullopt);
  }
  for (const NodeId bank : kBanks) {
    for (Fleet::Machine& machine : fleet_.site(bank).machines) {
      machine.disk.fail_write(UINT64_MAX);
      machine.disk.fail_sync(UINT64_MAX);
    }
  }
  // A write that was under way has by now succeeded or failed.
  mesh_.time.run_for(100ms);
  for (const NodeId bank : kBanks) {
    const Gateway* gateway = fleet_.gateway(bank);
    if (gateway != nullptr && gateway->custody->disk_stats().failure) restart(bank, false);
  }
}

void Faults::undo_later(Task undo, Duration most) {
  const uint64_t id = ++undo_count_;
  undos_[id] = std::move(undo);
  const Duration after = from_ms(std::pow(to_ms(most), std::sqrt(random_.fraction())));
  mesh_.time.schedule(log_.now() + after, [this, id] {
    if (const auto due = undos_.extract(id)) due.mapped()();
  });
}

void Faults::attack_within_z() {
  const size_t z = mesh_.network().sessions().front().z;
  if (scenario_ == Scenario::kMovingAttack) {
    for (const NodeId relay : std::exchange(attackers_, {})) set_misbehaviour(relay, std::nullopt);
  }
  while (attackers_.size() < z) {
    if (const NodeId relay = any_relay(); std::ranges::count(attackers_, relay) == 0) attackers_.push_back(relay);
  }
  for (const NodeId relay : attackers_) set_misbehaviour(relay, any_misbehaviour());
}

void Faults::hoard() {
  for (size_t bad = 0; bad < mesh_.network().sessions().front().z; ++bad) {
    set_misbehaviour(any_relay(), Misbehaviour::kHoard);
  }
}

void Faults::restart_a_gateway() { restart(random_.below(5) == 0 ? other_bank(first_victim_) : first_victim_, false); }

void Faults::set_misbehaviour(NodeId relay, std::optional<Misbehaviour> misbehaviour) {
  log_.note("FAULT {} turns to {}", index(relay), misbehaviour ? name(*misbehaviour) : "honesty");
  fleet_.misbehave(relay, misbehaviour);
  // A long flood would take most of the run's CPU time.
  if (misbehaviour == Misbehaviour::kFlood) undo_later([this, relay] { set_misbehaviour(relay, std::nullopt); }, 2s);
}

void Faults::misbehave() {
  const NodeId relay = any_relay();
  set_misbehaviour(relay, any_misbehaviour());
  undo_later([this, relay] { set_misbehaviour(relay, std::nullopt); });
}

void Faults::restart(NodeId node, bool power_loss) {
  log_.note("FAULT {} restarts{}", index(node), power_loss ? " after a power loss" : "");
  fleet_.kill(node, power_loss);
  fleet_.start(node);
}

void Faults::kill() {
  const NodeId node = any_node();
  const bool power_loss = random_.below(2) == 0;
  log_.note("FAULT {} {}", index(node), power_loss ? "loses power" : "is killed");
  fleet_.kill(node, power_loss);
  undo_later(
      [this, node] {
        log_.note("FAULT {} starts", index(node));
        fleet_.start(node);
      },
      4s);
}

void Faults::pause() {
  testing::VirtualNode* process = fleet_.process(any_node());
  if (process == nullptr) return;
  log_.note("FAULT {} is paused", index(process->id()));
  process->pause();
  undo_later([this, process] {
    log_.note("FAULT {} resumes", index(process->id()));
    process->resume();
  });
}

void Faults::cut() {
  const network::Link& link = any_link();
  const bool isolates = random_.below(3) == 0;
  const bool both_ways = random_.below(3) != 0;
  const auto set = [this, link, isolates, both_ways](bool is_cut) {
    for (const NodeId to : isolates ? mesh_.network().neighbours(link.from) : std::vector{link.to}) {
      log_.note("FAULT {}{}{} is {}", index(link.from), both_ways ? "-" : ">", index(to), is_cut ? "cut" : "healed");
      mesh_.cut(link.from, to, is_cut);
      if (both_ways) mesh_.cut(to, link.from, is_cut);
    }
  };
  set(true);
  undo_later([set] { set(false); }, 15s);
}

void Faults::reset() {
  const network::Link& link = any_link();
  log_.note("FAULT {}-{} is reset", index(link.from), index(link.to));
  mesh_.reset(link.from, link.to);
}

void Faults::jitter() {
  const network::Link& link = any_link();
  log_.note("FAULT {}>{} is slow", index(link.from), index(link.to));
  mesh_.set_jitter(link.from, link.to, Duration(random_.below(1'500'000)));
  undo_later([this, link] { mesh_.set_jitter(link.from, link.to, 0s); });
}

/// An error of hours stays for good. One of weeks is past the slack of a plan, and is put right.
void Faults::step_clock() {
  const NodeId node = any_node();
  const bool wild = random_.below(3) == 0;
  const Duration offset = from_seconds((2 * random_.fraction() - 1) * (wild ? 1000 : 5) * 3600);
  log_.note("FAULT the clock of {} is {:.1f} hours ahead", index(node), to_seconds(offset) / 3600);
  fleet_.set_wall_offset(node, offset);
  if (wild) undo_later([this, node] { fleet_.set_wall_offset(node, 0s); });
}

void Faults::fail_disk() {
  const NodeId bank = kBanks[random_.below(2)];
  const bool sync = random_.below(2) == 0;
  log_.note("FAULT a {} of {} will fail", sync ? "sync" : "write", index(bank));
  testing::SimulatedDisk& disk = fleet_.site(bank).machines.back().disk;
  sync ? disk.fail_sync(random_.below(4)) : disk.fail_write(random_.below(4));
  undo_later([this, bank] { restart(bank, random_.below(3) == 0); }, 4s);
}

void Faults::drain() {
  const NodeId relay = any_relay();
  log_.note("FAULT {} drains", index(relay));
  publish_map([&](network::Map& map) { map.enrolments[index(relay)].draining = true; });
  undo_later([this] { publish_map(); });
}

void Faults::remove_session() {
  const size_t chosen = random_.below(2);
  if (mesh_.network().has_named_channels() && random_.below(3) != 0) return remove_channels(chosen);
  const bool closes = random_.below(3) == 0;
  log_.note("FAULT the session from {} {}", chosen, closes ? "is closing" : "leaves the map");
  publish_map([&](network::Map& map) {
    std::vector<network::Session> sessions = map.network.sessions();
    sessions[chosen].closing = true;
    if (!closes) sessions.erase(sessions.begin() + static_cast<ptrdiff_t>(chosen));
    map.network = {map.network.nodes(), map.network.links(), sessions};
  });
  undo_later([this] { publish_map(); });
}

void Faults::remove_channels(size_t session) {
  const size_t kept = random_.below(2);
  log_.note("FAULT the session from {} keeps only {} named channels", session, kept);
  publish_map([&](network::Map& map) {
    std::vector<network::Session> sessions = map.network.sessions();
    sessions[session].channels.resize(kept);
    for (auto* marked : {&sessions[session].stoppable, &sessions[session].instant})
      std::erase_if(*marked, [&](const std::string& name) { return !sessions[session].has_channel(name); });
    map.network = {map.network.nodes(), map.network.links(), sessions};
  });
  undo_later([this] { publish_map(); });
}

/// The first map with this change. Each node gets it at its own time.
void Faults::publish_map(const std::function<void(network::Map&)>& change) {
  auto map = std::make_shared<network::Map>(*mesh_.map());
  map->version = ++map_version_;
  log_.note("FAULT map {} is published", map->version);
  change(*map);
  for (size_t node = 0; node < map->enrolments.size(); ++node) {
    undo_later([this, node, map] { fleet_.give_map(static_cast<NodeId>(node), map); }, 2s);
  }
}

void Faults::back_up() {
  const NodeId bank = victim();
  backups_[index(bank)].push_back(fleet_.site(bank).machines.front().disk.snapshot());
  log_.note("FAULT {} makes backup {}", index(bank), backups_[index(bank)].size() - 1);
}

void Faults::lose_disk() {
  const NodeId bank = victim();
  log_.note("FAULT {} loses its disk", index(bank));
  const testing::SimulatedDisk::Image image = any_backup(bank);
  // The disk that is put aside may come back, with a history that the others never had.
  backups_[index(bank)].push_back(fleet_.site(bank).machines.front().disk.snapshot());
  fleet_.replace_disk(bank, image);
  undo_later([this, bank] { fleet_.start(bank); }, 2s);
}

void Faults::clone() {
  const NodeId bank = victim();
  if (random_.below(2) == 0) backups_[index(bank)].push_back(fleet_.site(bank).machines.front().disk.snapshot());
  log_.note("FAULT {} is cloned", index(bank));
  fleet_.clone(bank, any_backup(bank));
  undo_later([this, bank] { restart(bank, false); });
}

const testing::SimulatedDisk::Image& Faults::any_backup(NodeId bank) {
  const auto& backups = backups_[index(bank)];
  const size_t chosen = random_.below(2) == 0 ? backups.size() - 1 : random_.below(backups.size());
  log_.note("FAULT ...from backup {}", chosen);
  return backups[chosen];
}

NodeId Faults::victim() { return scenario_ == Scenario::kLostDisks ? kBanks[random_.below(2)] : first_victim_; }
NodeId Faults::any_node() { return random_.below(2) == 0 ? kBanks[random_.below(2)] : any_relay(); }

NodeId Faults::any_relay() {
  const std::vector<NodeId>& relays = fleet_.world().relays;
  return relays[random_.below(relays.size())];
}

const network::Link& Faults::any_link() {
  return mesh_.network().links()[random_.below(mesh_.network().links().size())];
}
Misbehaviour Faults::any_misbehaviour() {
  if (scenario_ == Scenario::kBadBank && random_.below(2) == 0) {
    return random_.below(3) == 0 ? Misbehaviour::kHoard : Misbehaviour::kRumour;
  }
  return static_cast<Misbehaviour>(random_.below(adversary::kMisbehaviourNames.size()));
}

}  // namespace relaymesh::simulator
