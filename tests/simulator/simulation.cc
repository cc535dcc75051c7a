#include "simulator/simulation.h"

#include "simulator/cut_trial.h"
#include "simulator/load/overload.h"
#include "simulator/rogue.h"
#include "simulator/wiretap.h"

namespace relaymesh::simulator {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLongestStall = 2s;
/// In the calm, between one batch getting through and the next, and from the last to full health.
constexpr Duration kLongestWait = 30s;
/// From the calm to full health.
constexpr Duration kLongestRecovery = 60s;
/// A backlog may need many turns of a small spool, and banks that dawdle at each would use that time up themselves.
constexpr Duration kBanksHurryAfter = 20s;
constexpr uint64_t kSmallRoomBytes = 400'000;
/// A store keeps the first part free.
constexpr uint64_t kSmallDiskBytes = (128 << 20) + 1'500'000;
/// Later seeds draw from the scenarios of the second and third series, so that earlier ones keep their runs.
constexpr uint64_t kSeriesSeeds = 1'000'000;
constexpr uint64_t kSeries = 4;
/// From here on their sessions have three channels.
constexpr uint64_t kFirstSeedWithChannels = 80'000'000;
/// From here to the overload series, each gateway has two or three workers.
constexpr uint64_t kFirstSeedWithWorkers = 88'000'000;
/// Those four take turns up to here.
constexpr uint64_t kFirstOverloadSeed = 100'000'000;

/// One of the disk, the spool and the inbox has room for only a few batches. What is collected may be retained for
/// ever.
void tighten(Settings& settings, Random& random) {
  settings.careless_banks = true;
  settings.most_batch_bytes = 100'000;
  switch (random.below(3)) {
    case 0:
      settings.custody.spool_bytes = kSmallRoomBytes;
      break;
    case 1:
      settings.custody.inbox_bytes = kSmallRoomBytes;
      break;
    default:
      settings.disk_bytes = kSmallDiskBytes;
  }
}

Settings draw_settings(uint64_t seed, Scenario scenario, const World& world, Random& random) {
  Settings settings;
  if (seed >= kFirstSeedWithWorkers && seed < kFirstOverloadSeed) settings.workers = 2 + random.below(2);
  settings.custody.retention = random.below(2) == 0 ? 1s : 1h;
  using enum custody::Compression;
  settings.custody.compression.usual = std::array{kNone, kFull, kMarkup, kMarkup}[random.below(4)];
  // So that most runs archive names.
  if (settings.custody.compression.usual != kNone) settings.custody.recent_names = 4;
  settings.endpoint.refining = false;
  settings.advised = random.below(4) != 0;
  if (settings.advised && world.advice.front().plans.front().kind == planner::PlanKind::kRecoded) {
    settings.share_worth_recoding = 0.5;
  }
  settings.endpoint.replanning = scenario != Scenario::kAttack || random.below(2) == 0;
  // The bad bank can ask for all of this, and the bystanders need a small part.
  if (scenario == Scenario::kBadBank) settings.custody.spool_bytes = settings.custody.inbox_bytes = 300'000'000;
  if (is_within_z(scenario)) return settings;
  // Room for a few batches, which retention frees.
  if (settings.custody.retention == 1s && random.below(2) == 0) {
    (random.below(2) == 0 ? settings.custody.spool_bytes : settings.custody.inbox_bytes) = kSmallRoomBytes;
    settings.most_batch_bytes = 100'000;
  }
  if (scenario == Scenario::kTight) tighten(settings, random);
  // Forgotten names may be sent twice, which only this scenario's checks allow.
  if (scenario == Scenario::kLostDisks && random.below(2) == 0) settings.custody.name_retention = 2s;
  settings.repeat_gap = random.below(2) == 0 ? 300ms : 10s;
  settings.clock_drift = 0.1 * static_cast<double>(random.below(2));
  settings.disk_delay = std::array{1ms, 10ms, 60ms}[random.below(3)];
  return settings;
}

World world_of(uint64_t seed) {
  const World& world = worlds()[seed % worlds().size()];
  const World peopled = scenario_of(seed) == Scenario::kBadBank ? with_rogue(world) : world;
  // Every second round of the four series, with workers and without.
  const bool has_instant = seed < kFirstOverloadSeed && seed / (kSeries * kSeriesSeeds) % 2 == 1;
  return seed >= kFirstSeedWithChannels ? with_channels(peopled, has_instant) : peopled;
}

/// The fourth series plays every scenario over the real link and lossy packets.
std::optional<testing::PacketFaults> packets_of(uint64_t seed) {
  if (seed / kSeriesSeeds % kSeries != kSeries - 1) return std::nullopt;
  Random random = Random::from_seed(~seed);
  return testing::PacketFaults{.loss = std::array{0.001, 0.01, 0.03}[random.below(3)],
                               .duplicates = 0.02 * random.fraction(),
                               .reordered = 0.05 * random.fraction()};
}

/// Watches a count that should keep changing.
class Movement {
 public:
  Duration still_for(uint64_t count, bool idle, Instant now) {
    if (std::exchange(count_, count) != count || idle) moved_ = now;
    return now - moved_;
  }

 private:
  std::optional<uint64_t> count_;
  Instant moved_;
};

class Simulation {
 public:
  Simulation(uint64_t seed, const Reading& reading)
      : scenario_(scenario_of(seed)),
        world_(world_of(seed)),
        mesh_(world_.network, seed, packets_of(seed)),
        log_(mesh_.time, reading),
        fleet_(mesh_, world_, draw_settings(seed, scenario_, world_, mesh_.time.random()), log_),
        wiretap_(mesh_, fleet_, log_),
        faults_(mesh_, fleet_, scenario_, log_) {
    if (world_.rogue) rogue_.emplace(mesh_, fleet_, *world_.rogue, log_);
    for (History& history : fleet_.histories()) {
      banks_.emplace_back(mesh_.time, fleet_, history, log_);
      if (scenario_ == Scenario::kLostDisks) history.allow_forks();
      if (scenario_ == Scenario::kTight) history.allow_removals();
    }
  }

  Outcome run(bool with_cut) {
    Random& random = mesh_.time.random();
    const std::array batches_per_tick{0.4 * random.fraction(), 0.1 * random.fraction()};
    const double share_following = random.fraction();
    const Instant end = log_.now() + 4s + Duration(random.below(12'000'000));
    while (log_.now() < end && !log_.violation()) {
      for (size_t bank = 0; bank < banks_.size(); ++bank) {
        const uint64_t burst = random.below(10) == 0 ? 1 + random.below(8) : 1;
        if (random.fraction() >= batches_per_tick[bank % kBanks.size()] / static_cast<double>(world_.channels.size()))
          continue;
        for (uint64_t batch = 0; batch < burst; ++batch) banks_[bank].submit(random.fraction() < share_following);
      }
      tick();
    }
    if (!log_.violation()) demand_progress();
    const Duration time_to_refuse = !log_.violation() && with_cut ? try_a_cut(mesh_, world_, fleet_, banks_, log_) : 0s;
    size_t batches = 0;
    for (const History& history : fleet_.histories()) batches += history.batches.size();
    return {log_.violation(),
            wiretap_.fingerprint(),
            {batches, wiretap_.generations, wiretap_.recoded_generations, wiretap_.resent_generations},
            longest_stall_,
            time_to_refuse,
            was_unlucky_,
            wiretap_.bad_luck.recoded_generations()};
  }

 private:
  void tick() {
    mesh_.time.run_for(kTick);
    for (const NodeId bank : kBanks) {
      for (const Fleet::Machine& machine : fleet_.site(bank).machines) {
        if (!machine.gateway) continue;
        machine.gateway->check_restraint();
        const custody::Custody& custody = *machine.gateway->custody;
        for (History& history : fleet_.histories())
          history.from == bank ? history.check_sender(custody) : history.check_receiver(custody);
      }
    }
    if (rogue_) rogue_->check();
    if (!is_within_z(scenario_)) return;
    for (const NodeId bank : kBanks) {
      check_blame(*fleet_.gateway(bank));
      for (const std::string& channel : world_.channels) check_stall(*fleet_.gateway(bank), channel);
      check_surplus(*fleet_.gateway(bank));
    }
  }

  void check_blame(const Gateway& gateway) {
    log_.demand(gateway.endpoint->state(gateway.peer) != protocol::SessionState::kInfeasible, Property::kBlame,
                "the session to {} is infeasible with only z bad relays", index(gateway.peer));
    log_.demand(!gateway.endpoint->session(gateway.peer).checking_routes, Property::kBlame,
                "the session to {} is in doubt with only z bad relays", index(gateway.peer));
    for (const protocol::Suspect& suspect : gateway.endpoint->health().suspects) {
      std::string evidence;
      for (const protocol::LinkEvidence& link : suspect.evidence) {
        evidence += fmt::format(" {}>{} (fault {})", index(link.from), index(link.to), static_cast<int>(link.fault));
      }
      log_.demand(fleet_.was_ever_bad(suspect.relay), Property::kBlame, "{} named the honest relay {} for{}",
                  index(gateway.process.id()), index(suspect.relay), evidence);
    }
  }

  /// A channel that has something to do must get receipts.
  void check_stall(const Gateway& gateway, const std::string& channel) {
    const ChannelId to(gateway.peer, channel);
    const custody::OutboxStats outbox = gateway.custody->outbox_stats(to);
    const bool idle = !outbox.catching_up && outbox.receipted_seq == outbox.last_seq;
    const Duration stall = receipts_[to].still_for(outbox.receipted_seq, idle, log_.now());
    longest_stall_ = std::max(longest_stall_, stall);
    log_.demand(stall <= kLongestStall, Property::kStall, "the session to {} has had no receipt for {} s",
                index(gateway.peer), kLongestStall / 1s);
  }

  void check_surplus(const Gateway& gateway) {
    if (fleet_.settings().endpoint.replanning || world_.network.sessions().front().surplus != network::Surplus::kFull)
      return;
    if (gateway.endpoint->session(gateway.peer).resent_generations == 0) return;
    was_unlucky_ = wiretap_.bad_luck.explains_resends(gateway.process.id(),
                                                      [&](NodeId node) { return fleet_.was_ever_bad(node); });
    log_.demand(was_unlucky_, Property::kSurplus,
                "the session to {} resent a generation, though its plan survives z bad relays", index(gateway.peer));
  }

  void demand_progress() {
    log_.note("CALM");
    faults_.calm();
    if (rogue_) rogue_->calm();
    for (Banks& banks : banks_) {
      banks.start_over();
      banks.hurry_from(mesh_.time.now() + kBanksHurryAfter);
      banks.submit(false);
    }
    const Instant calm = log_.now();
    while (!log_.violation() && !std::ranges::all_of(banks_, std::bind_front(&Simulation::recovered, this))) {
      for (const Banks& banks : banks_) {
        const History& history = banks.history();
        const bool overdue =
            log_.now() > std::max(calm, history.last_news()) + kLongestWait || log_.now() > calm + kLongestRecovery;
        if (overdue && !recovered(banks)) log_.demand(false, Property::kProgress, "{}", describe(history));
        if (scenario_ == Scenario::kLostDisks) resolve_fork(*fleet_.gateway(history.from), history.channel);
      }
      tick();
    }
  }

  bool recovered(const Banks& banks) {
    const Gateway& gateway = *fleet_.gateway(banks.history().from);
    return banks.settled() &&
           gateway.custody->outbox_stats({gateway.peer, banks.history().channel}).batches_to_fetch == 0 &&
           (scenario_ == Scenario::kAttack || scenario_ == Scenario::kBadBank ||
            gateway.endpoint->state(gateway.peer) == protocol::SessionState::kProtected);
  }

  void resolve_fork(Gateway& gateway, const std::string& channel) {
    const std::optional<custody::Fork> fork = gateway.custody->fork({gateway.peer, channel});
    if (!fork) return;
    log_.note("the operator resolves a fork towards {}: {}", index(gateway.peer), fork->reason);
    std::vector<std::string> resend;
    for (const custody::Doubt& doubt : fork->in_doubt) {
      if (doubt.can_resend) resend.push_back(doubt.batch.id);
    }
    gateway.custody->resolve({gateway.peer, channel}, resend, [](const custody::Outcome<void>&) {});
  }

  std::string describe(const History& history) {
    const NodeId bank = history.from;
    const Gateway& gateway = *fleet_.gateway(bank);
    const protocol::SessionReport session = gateway.endpoint->session(gateway.peer);
    const custody::OutboxStats outbox = gateway.custody->outbox_stats({gateway.peer, history.channel});
    const custody::InboxStats inbox = fleet_.gateway(gateway.peer)->custody->inbox_stats({bank, history.channel});
    return fmt::format(
        "channel {:?} from {} has stopped with {} batches: state {}, connected {}, displaced {}, {} bytes in flight. "
        "Sender: {} numbered, {} receipted, {} collected, {} to fetch, {} bytes, catching up {}. "
        "Receiver: {} stored, {} collected, full {}, catching up {}",
        history.channel, index(bank), history.batches.size(), static_cast<int>(session.state), session.connected,
        gateway.displaced, session.in_flight_bytes, outbox.last_seq, outbox.receipted_seq, outbox.collected_seq,
        outbox.batches_to_fetch, outbox.stored_bytes, outbox.catching_up, inbox.last_seq, inbox.collected_seq,
        inbox.full, inbox.catching_up);
  }

  Scenario scenario_;
  const World world_;
  testing::VirtualMesh mesh_;
  Log log_;
  Fleet fleet_;
  Wiretap wiretap_;
  Faults faults_;
  std::optional<Rogue> rogue_;
  std::deque<Banks> banks_;
  std::map<ChannelId, Movement> receipts_;
  Duration longest_stall_{};
  bool was_unlucky_ = false;
};

}  // namespace

Scenario scenario_of(uint64_t seed) {
  using enum Scenario;
  if (seed >= kFirstOverloadSeed) return std::array{kFull, kNarrow, kStarved, kLiars, kClose}[seed % 5];
  constexpr std::array kMix{kAttack, kCrashes, kLostDisk, kMovingAttack, kCrashes, kLostDisk, kAttack, kLostDisks};
  const uint64_t series =
      packets_of(seed) ? std::array{0, 0, 0, 1, 2}[seed / kMix.size() % 5] : seed / kSeriesSeeds % kSeries;
  if (series == 1) return kTight;
  if (series == 2) return seed % 4 == 0 ? kHoarding : kBadBank;
  return kMix[seed % kMix.size()];
}

Outcome simulate(uint64_t seed, bool with_cut, const Reading& reading) {
  return seed >= kFirstOverloadSeed ? simulate_overload(seed, reading) : Simulation(seed, reading).run(with_cut);
}

}  // namespace relaymesh::simulator
