// The trial of tests/mesh/random_maps.py on virtual time, where a seed repeats its run and takes under a second.
// RELAYMESH_MAPS="FIRST COUNT" chooses other seeds than those that have shown a fault.

#include <gtest/gtest.h>

#include <bit>
#include <numeric>

#include "protocol/drawn_network.h"
#include "support/known_bug.h"

namespace relaymesh::testing::random_answers_test {
namespace {

using adversary::Misbehaviour;
using protocol::Intake;
/// A bit for each node.
using Nodes = uint32_t;

constexpr Nodes kFrom = 1;
constexpr Nodes kTo = 2;
constexpr size_t kBanks = 2;

// From docs/contributors/failures.md.
constexpr Duration kToNotice = 3s;
constexpr Duration kToRecover = 2s;
constexpr Duration kToRefuseIfCongested = 23s;

Nodes bit(NodeId node) { return 1U << index(node); }

/// The judge is a search of its own, which shares no code with the product.
struct SmallMap {
  /// Without the `dead`, and without those links of `out` that have an end in `at`.
  [[nodiscard]] Nodes reached(Nodes dead, Nodes out = 0, Nodes at = 0) const {
    Nodes found = kFrom;
    for (Nodes before = 0; std::exchange(before, found) != found;) {
      for (const network::Link& link : links) {
        const Nodes ends = bit(link.from) | bit(link.to);
        if ((bit(link.from) & found & ~kTo) != 0 && ((ends & out) == 0 || (ends & at) == 0))
          found |= bit(link.to) & ~dead;
      }
    }
    return found;
  }

  [[nodiscard]] bool for_any_z(const std::function<bool(Nodes)>& holds) const {
    for (Nodes some = 0; some < 1U << relays.size(); ++some) {
      if (std::cmp_equal(std::popcount(some), z) && !holds(some << kBanks)) return false;
    }
    return true;
  }

  [[nodiscard]] bool meets_cut_condition(Nodes out, Nodes at) const {
    return for_any_z([&](Nodes more) { return (reached(more, out, at) & kTo) != 0; });
  }

  [[nodiscard]] bool may_refuse(Nodes out) const {
    return std::cmp_greater(std::popcount(out), z) && !meets_cut_condition(out, out);
  }

  /// The session may go on as degraded if z relays, at either end of failed links, explain the break.
  [[nodiscard]] bool must_refuse(Nodes out) const {
    return may_refuse(out) &&
           ((reached(out) & kTo) == 0 || for_any_z([&](Nodes few) { return meets_cut_condition(out, few); }));
  }

  uint32_t z = 1;
  std::vector<network::Node> nodes;
  std::vector<network::Link> links;
  std::vector<NodeId> relays;
  std::string drawing;
};

SmallMap draw_map(Random& random) {
  while (true) {
    SmallMap map{random.below(3) == 0 ? 2U : 1U};
    for (const char* bank : {"a", "b"}) map.nodes.push_back({bank, network::NodeKind::kSite, "", "", 1000});
    for (size_t count = 4 + random.below(6); map.relays.size() < count;) {
      const std::string name = fmt::format("r{}", map.relays.size());
      map.relays.push_back(static_cast<NodeId>(map.nodes.size()));
      map.nodes.push_back({name, network::NodeKind::kRelay, name, "", 1000});
    }
    const double density = 0.2 + 0.3 * random.fraction();
    for (const NodeId relay : map.relays) {
      for (size_t other = 0; other < index(relay); ++other) {
        if (random.fraction() > density) continue;
        const double price = 0.01 * static_cast<double>(1 + random.below(4));
        const double latency_ms = std::array{1, 5, 20}.at(random.below(3));
        map.links.push_back({static_cast<NodeId>(other), relay, price, 100, latency_ms});
        map.links.push_back({relay, static_cast<NodeId>(other), price, 100, latency_ms});
        map.drawing += fmt::format("{}-{} ", map.nodes[other].name, map.nodes[index(relay)].name);
      }
    }
    if (map.meets_cut_condition(0, 0) && map.reached(0) == (1U << map.nodes.size()) - 1) return map;
  }
}

class Trial {
 public:
  /// With `flips`, every relay that fails for good rewrites what it forwards. Each `run` of a seed has the same map,
  /// and other luck in the mesh.
  explicit Trial(uint64_t seed, bool flips = false, uint64_t run = 0)
      : flips_(flips),
        random_(Random::from_seed(seed)),
        map_(draw_map(random_)),
        mesh_({map_.nodes, map_.links, {}}, {NodeId{0}, NodeId{1}, 1, map_.z}, {}, seed + (run << 32), PacketFaults{}),
        story_(fmt::format("seed {}, z = {}, {}", seed, map_.z, map_.drawing)) {}

  void end_with_failed_relays() {
    attack_and_starve();
    // Most random failures would leave the cut whole.
    const bool wants_a_break = random_.fraction() < 0.8;
    Nodes out = 0;
    for (int tries = 0; tries < 100 && (out == 0 || map_.must_refuse(out) != wants_a_break); ++tries)
      out = some_relays(map_.z + 2);
    fail_all(out);
    judge(out);
  }

  /// For a bug of rewriters: no other fault is reported.
  void look_only_for(std::string_view fault) {
    sought_ = fault;
    end_with_failed_relays();
  }

  void end_with_a_dead_peer() {
    attack_and_starve();
    const Nodes out = some_relays(map_.z);
    fail_all(out);
    mesh_.receiver().node.kill(random_.below(2) == 0);
    judge(out);
  }

 private:
  void attack_and_starve() {
    attack(map_.relays, 5s);
    const std::vector<NodeId> relays = shuffled(map_.relays);
    const size_t starved = 1 + random_.below(relays.size());
    const double gap = std::array{1, 3, 8}.at(random_.below(3));
    for (const NodeId relay : std::span(relays).first(starved)) starve(relay, gap, 16s);
    attack({relays.begin() + static_cast<ptrdiff_t>(starved), relays.end()}, 16s + 20ms);
  }

  std::vector<NodeId> shuffled(std::vector<NodeId> relays) {
    for (size_t left = relays.size(); left > 1; --left) std::swap(relays[left - 1], relays[random_.below(left)]);
    return relays;
  }

  /// Offers a batch, and lets 200 ms pass. Gives its status's first digit, `.` if it waits, or `d` for `peer_down`.
  char offer() {
    const Intake intake = mesh_.intake();
    const bool is_spooled = intake == Intake::kOpen && mesh_.report().state == protocol::SessionState::kPeerDown;
    if (intake == Intake::kOpen) mesh_.offer(3000);
    mesh_.mesh.time.run_for(200ms);
    return is_spooled ? 'd' : std::string_view("2.54").at(static_cast<size_t>(intake));
  }

  void attack(const std::vector<NodeId>& relays, Duration duration) {
    using enum Misbehaviour;
    constexpr std::array kAttacks{kFlip, kForge, kDrop, kSelectiveDrop, kDelay, kLie, kReplay, kRumour};
    for (const Instant end = mesh_.mesh.time.now() + duration; mesh_.mesh.time.now() < end;) {
      std::vector<NodeId> targets = shuffled(relays);
      std::stable_partition(targets.begin(), targets.end(), [&](NodeId relay) { return mesh_.plan_uses(relay); });
      targets.resize(std::min<size_t>(targets.size(), map_.z));
      last_attack_.clear();
      for (const NodeId relay : targets) {
        const Misbehaviour kind = kAttacks.at(random_.below(kAttacks.size()));
        last_attack_ += fmt::format(" {} {}", name(kind), map_.nodes[index(relay)].name);
        mesh_.misbehave(relay, kind);
      }
      for (uint64_t batches = 2 + random_.below(11); batches > 0; --batches) offer();
      for (const NodeId relay : targets) mesh_.misbehave(relay, std::nullopt);
    }
  }

  void starve(NodeId relay, double gap, Duration duration) {
    VirtualTime& time = mesh_.mesh.time;
    const Instant end = time.now() + duration;
    for (Instant at = time.now(); at < end; at += std::array{20ms, 100ms, 500ms}.at(random_.below(3))) {
      time.schedule(at, [this, relay] { mesh_.process(relay).pause(); });
      at = std::min(end, at + from_seconds(gap * (0.25 + 0.75 * random_.fraction())));
      time.schedule(at, [this, relay] { mesh_.process(relay).resume(); });
    }
  }

  Nodes some_relays(size_t most) {
    std::vector<NodeId> relays = shuffled(map_.relays);
    relays.resize(1 + random_.below(most));
    Nodes some = 0;
    for (const NodeId relay : relays) some |= bit(relay);
    return some;
  }

  void fail_all(Nodes out) {
    story_ += "after" + last_attack_ + ":";
    for (const NodeId relay : map_.relays) {
      if ((out & bit(relay)) != 0) fail(relay);
    }
  }

  void fail(NodeId relay) {
    const std::string_view kind = flips_ ? "flip" : std::array{"kill", "pause", "cut", "drop"}.at(random_.below(4));
    story_ += fmt::format(" {} {}", kind, map_.nodes[index(relay)].name);
    if (kind == "kill") mesh_.kill(relay);
    if (kind == "pause") mesh_.process(relay).pause();
    if (kind == "flip") mesh_.misbehave(relay, Misbehaviour::kFlip);
    if (kind == "drop") mesh_.misbehave(relay, Misbehaviour::kDrop);
    for (const network::Link& link : map_.links) {
      if (kind == "cut" && (link.from == relay || link.to == relay)) mesh_.mesh.cut(link.from, link.to);
    }
  }

  void judge(Nodes out) {
    const bool may_refuse = map_.may_refuse(out);
    const bool must_refuse = map_.must_refuse(out);
    std::string answers;
    std::set<std::string> faults;
    for (Duration since{}; since < kToRefuseIfCongested + 7s; since += 200ms) {
      const char answer = offer();
      answers += answer;
      if (must_refuse && answer == '2' && since > kToNotice) faults.insert("a wrong 202");
      if (must_refuse && answer == '5' && since > kToRefuseIfCongested) faults.insert("a late 422");
      if (!may_refuse && (answer == '5' || answer == '4') && since > kToRecover) faults.insert("a wrong refusal");
    }
    for (const std::string& fault : faults) {
      if (sought_.empty() || fault == sought_) ADD_FAILURE() << fault << ", " << story_ << "\n" << answers;
    }
  }

  bool flips_;
  Random random_;
  SmallMap map_;
  StreamMesh mesh_;
  std::string story_;
  std::string last_attack_;
  std::string_view sought_;
};

std::vector<uint64_t> seeds_or(std::vector<uint64_t> seeds) {
  const char* chosen = std::getenv("RELAYMESH_MAPS");
  if (chosen == nullptr) return seeds;
  uint64_t first = 0;
  size_t count = 1;
  std::istringstream(chosen) >> first >> count;
  seeds.resize(count);
  std::iota(seeds.begin(), seeds.end(), first);
  return seeds;
}

TEST(RandomAnswers, AreRightAndInTimeWhenRelaysFail) {
  const std::vector<uint64_t> known{
      4,      20,   754,  1201,   // The broken cut keeps up a lag, under which a dropper's other links go untested.
      516,    666,  913,  11515,  // A check of the routes runs out of time.
      30455,                      // The same, where the dropper has said that symbols were queued.
      380,                        // Two droppers get honest relays closed.
      700203,                     // A link that is only reported lies before an old failure.
      1258,                       // An old report keeps a dropper's link from being tested.
      1256,   2477, 6350, 10044,  // Old findings that no test can reach keep up a doubt.
      300810,                     // Two droppers pass for one bad relay behind them.
      301401,                     // A last link that has answered since is still taken to explain a round.
      300236,                     // They seem to exceed z, and only the rounds' own failures show that they do not.
  };
  for (const uint64_t seed : seeds_or(known)) Trial(seed).end_with_failed_relays();
}

TEST(RandomAnswers, AreRightAndInTimeWhenRelaysRewrite) {
  for (const uint64_t seed : seeds_or({1, 2, 3, 4})) Trial(seed, true).end_with_failed_relays();
}

TEST(RandomAnswers, RefuseNothingWhenThePeerDiesBesideZRelays) {
  for (const uint64_t seed : seeds_or({36, 131, 199})) Trial(seed).end_with_a_dead_peer();
}

TEST(RareAnswers, AreRefusalsInTimeForDroppersAfterALag) {
  for (const uint64_t seed : {63025, 64890, 202770, 202977, 500177, 600001, 600640})
    Trial(seed).end_with_failed_relays();
}

TEST(RareAnswers, AreInTimeForRelaysThatBeginToRewriteAfterALag) {
  for (const uint64_t seed : {13, 18, 39, 55, 60, 66, 116}) Trial(seed, true).end_with_failed_relays();
}

TEST(RareAnswers, AreLastingRefusalsForRelaysThatRewrite) {
  known_bug(
      "a late 422", 1, [](uint64_t /*run*/) { Trial(148, true).end_with_failed_relays(); }, KnownBug::kByChance);
}

/// About one run in 100 shows it.
TEST(RareAnswers, AreNoAcceptanceOnARoundThatCrossesRewritersByChance) {
  known_bug("a wrong 202", 1500, [](uint64_t run) { Trial(820021, true, run).look_only_for("a wrong 202"); });
}

TEST(RareAnswers, AreNoRefusalBesideRewritersThatLeaveTheCutWhole) {
  known_bug("a wrong refusal", 150, [](uint64_t run) { Trial(104, true, run).look_only_for("a wrong refusal"); });
}

TEST(RareAnswers, AreNoAcceptanceAfterACheckThatRanOutOfTime) { Trial(232114).end_with_failed_relays(); }

TEST(RareAnswers, AreNoAcceptanceOnAThinMapForAFailureThatHasJustEnded) { Trial(303998).end_with_failed_relays(); }

TEST(RareAnswers, AreNoAcceptanceOnATermThatTimeoutsHaveLengthened) { Trial(600994).end_with_failed_relays(); }

TEST(RareAnswers, AreNoRefusalWhenThePeerDiesBesideADropperAfterALag) {
  for (const uint64_t seed : {63471, 202706, 600009, 600050, 600426}) Trial(seed).end_with_a_dead_peer();
}

}  // namespace
}  // namespace relaymesh::testing::random_answers_test
