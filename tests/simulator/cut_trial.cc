#include "simulator/cut_trial.h"

namespace relaymesh::simulator {
namespace {

using protocol::Intake;

constexpr Duration kBatchGap = 100ms;
constexpr size_t kBatchBytes = 3000;
constexpr Duration kLongestToNotice = 3s;
constexpr Duration kLongestTrialStall = 10s;
constexpr Duration kLongestToAccept = 2s;

enum class Outage : uint8_t { kPause, kCut, kKill, kPowerLoss };
constexpr std::array<std::string_view, 4> kOutageNames{"is paused", "is cut off", "is killed", "loses power"};

class CutTrial {
 public:
  CutTrial(testing::VirtualMesh& mesh, Fleet& fleet, std::deque<Banks>& banks, Log& log)
      : mesh_(mesh), fleet_(fleet), banks_(banks), log_(log) {}

  Duration run(const World& world) {
    Random& random = mesh_.time.random();
    // More than z must fail, and no more than z be left. With none left the peer would merely seem down.
    std::vector<std::vector<NodeId>> wide = world.tiers;
    std::erase_if(wide, [&](const std::vector<NodeId>& tier) { return tier.size() < world.z() + 2; });
    if (wide.empty() || world.z() == 0) return {};
    std::vector<NodeId> tier = wide[random.below(wide.size())];
    for (size_t spared = std::min<size_t>(world.z(), tier.size() - world.z() - 1); spared > 0; --spared) {
      tier.erase(tier.begin() + static_cast<ptrdiff_t>(random.below(tier.size())));
    }
    const std::optional<Duration> blackout = log_.reading().blackout;
    const auto outage = blackout ? Outage::kPowerLoss : static_cast<Outage>(random.below(kOutageNames.size()));
    for (const NodeId relay : world.relays) fleet_.misbehave(relay, std::nullopt);
    // Or one that is killed would leave its links stalled, and its neighbours would never hear of its death.
    mesh_.time.run_for(1ms);

    for (const NodeId relay : tier) set_outage(relay, outage, true);
    const Instant broken = log_.now();
    await(kLongestToNotice, outage == Outage::kKill ? Intake::kRefusing : Intake::kChecking, Intake::kRefusing);
    const Duration to_notice = log_.now() - broken;
    if (blackout) {
      keep(broken + *blackout - log_.now(), Intake::kChecking);
    } else if (outage != Outage::kKill) {
      const bool is_stall = random.below(2) == 0;
      // A gateway times the silence by its own clock.
      const double drift = fleet_.settings().clock_drift;
      const Duration soonest = from_seconds(to_seconds(kLongestTrialStall) / (1 + drift));
      const Duration latest = from_seconds(to_seconds(kLongestTrialStall) / (1 - drift)) + kLongestToNotice;
      const Duration silence = is_stall ? Duration(random.below(soonest.count())) : soonest;
      keep(broken + silence - log_.now(), Intake::kChecking);
      if (!is_stall) await(latest - soonest, Intake::kRefusing, Intake::kRefusing);
    }
    if (intake(kBanks[0]) == Intake::kRefusing && random.below(2) == 0)
      keep(Duration(random.below(12'000'000)), Intake::kRefusing);
    for (const NodeId relay : tier) set_outage(relay, outage, false);
    await(kLongestToAccept, Intake::kOpen, Intake::kOpen);
    return to_notice;
  }

 private:
  void set_outage(NodeId relay, Outage outage, bool is_out) {
    log_.note("CUT {} {}", index(relay), is_out ? kOutageNames[static_cast<size_t>(outage)] : "is back");
    if (outage == Outage::kPause) return is_out ? fleet_.process(relay)->pause() : fleet_.process(relay)->resume();
    if (outage != Outage::kCut) return is_out ? fleet_.kill(relay, outage == Outage::kPowerLoss) : fleet_.start(relay);
    for (const NodeId other : mesh_.network().neighbours(relay)) {
      mesh_.cut(relay, other, is_out);
      mesh_.cut(other, relay, is_out);
    }
  }

  Intake intake(NodeId bank) {
    const Gateway& gateway = *fleet_.gateway(bank);
    return gateway.endpoint->intake(gateway.peer);
  }

  /// Runs until both sessions' intakes are in that range, as they must be by the limit.
  void await(Duration limit, Intake least, Intake most) {
    const Instant end = log_.now() + limit;
    while (log_.now() < end && !log_.violation() && outside(least, most)) trickle(end);
    demand(least, most, fmt::format("after {} s", limit / 1s));
  }

  void keep(Duration time, Intake same) {
    for (const Instant end = log_.now() + time; log_.now() < end && !log_.violation();) {
      trickle(end);
      demand(same, same, "though nothing has changed");
    }
  }

  void trickle(Instant end) {
    for (const NodeId bank : kBanks) {
      if (intake(bank) == Intake::kOpen) banks_[index(bank)].submit_small(kBatchBytes);
    }
    mesh_.time.run_for(std::min(kBatchGap, end - log_.now()));
    for (const NodeId bank : kBanks) fleet_.gateway(bank)->check_restraint();
  }

  std::optional<NodeId> outside(Intake least, Intake most) {
    for (const NodeId bank : kBanks) {
      if (intake(bank) < least || intake(bank) > most) return bank;
    }
    return std::nullopt;
  }

  void demand(Intake least, Intake most, std::string_view when) {
    constexpr std::array<std::string_view, 4> kAnswers{"202", "no answer", "503", "422"};
    const std::optional<NodeId> bank = outside(least, most);
    if (!bank) return;
    log_.demand(false, Property::kCutTiming, "the session from {} gives {} and not {}, {}", index(*bank),
                kAnswers[static_cast<size_t>(intake(*bank))], kAnswers[static_cast<size_t>(least)], when);
  }

  testing::VirtualMesh& mesh_;
  Fleet& fleet_;
  std::deque<Banks>& banks_;
  Log& log_;
};

}  // namespace

Duration try_a_cut(testing::VirtualMesh& mesh, const World& world, Fleet& fleet, std::deque<Banks>& banks, Log& log) {
  // Without re-planning nothing is ever refused.
  return fleet.settings().endpoint.replanning ? CutTrial(mesh, fleet, banks, log).run(world) : Duration{};
}

}  // namespace relaymesh::simulator
