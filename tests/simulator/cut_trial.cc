#include "simulator/cut_trial.h"

namespace relaymesh::simulator {
namespace {

constexpr Duration kBatchGap = 100ms;
constexpr size_t kBatchBytes = 3000;
constexpr Duration kLongestToRefuse = 3s;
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
    const auto outage = static_cast<Outage>(random.below(kOutageNames.size()));
    for (const NodeId relay : world.relays) fleet_.misbehave(relay, std::nullopt);

    for (const NodeId relay : tier) set_outage(relay, outage, true);
    const Instant broken = log_.now();
    trickle(kLongestToRefuse, true);
    const Duration to_refuse = log_.now() - broken;
    trickle(random.below(2) == 0 ? 0s : Duration(random.below(12'000'000)), std::nullopt);
    for (const NodeId relay : tier) set_outage(relay, outage, false);
    trickle(kLongestToAccept, false);
    return to_refuse;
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

  bool refuses(NodeId bank) {
    const Gateway& gateway = *fleet_.gateway(bank);
    return gateway.endpoint->state(gateway.peer) == protocol::SessionState::kInfeasible;
  }

  /// Runs until both sessions refuse, or accept, as they `must` by the limit. Without a demand it runs to the limit.
  void trickle(Duration limit, std::optional<bool> must_refuse) {
    const Instant end = log_.now() + limit;
    const auto is_done = [&](NodeId bank) { return refuses(bank) == must_refuse; };
    while (log_.now() < end && !log_.violation() && !std::ranges::all_of(kBanks, is_done)) {
      for (const NodeId bank : kBanks) {
        if (!refuses(bank)) banks_[index(bank)].submit_small(kBatchBytes);
      }
      mesh_.time.run_for(std::min(kBatchGap, end - log_.now()));
    }
    for (const NodeId bank : kBanks) {
      log_.demand(!must_refuse || is_done(bank), Property::kCutTiming, "the session from {} still {} after {} s",
                  index(bank), refuses(bank) ? "refuses a healed cut" : "accepts across a broken cut", limit / 1s);
    }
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
