// Promise 4 on small random maps, with carriers, retired relays, one-way links and dead ends. The judge is a search of
// its own, which shares no code with the product. All times are virtual.

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "node/report_names.h"
#include "protocol/drawn_network.h"

namespace relaymesh::testing::random_map_test {
namespace {

using network::FailureUnit;
using protocol::Intake;
using protocol::SessionState;
using Relays = std::set<NodeId>;

constexpr NodeId kFrom{0};
constexpr NodeId kTo{1};
constexpr size_t kBanks = 3;

class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(Random::from_seed(seed)) {
    do draw();
    while (!survives(retired_, session_.z));
  }

  /// Each `variant` has the same map and faults, and another seed for the mesh.
  void run(uint64_t variant = 0) {
    StreamMesh mesh(network_, session_, {}, random_.next() + variant);
    trickle(mesh, 1s);
    retire(mesh);
    Relays dead;
    for (size_t faults = 1 + random_.below(session_.z + 2); faults > 0; --faults) {
      const NodeId victim = any_relay();
      for (const NodeId relay : unit_of(victim)) {
        if (retired_.contains(relay) || !dead.insert(relay).second) continue;
        fail(mesh, relay);
        trickle(mesh, 1s * random_.below(4));
      }
    }
    if (const uint64_t restart = random_.below(4); restart < 2) {
      const auto bank = static_cast<NodeId>(restart);
      story_ += " restart " + network_.node(bank).name;
      mesh.kill(bank);
      mesh.start(bank);
      // Until its handshake has gone unanswered for this long, a gateway traces nothing.
      trickle(mesh, 1200ms);
    }
    trickle(mesh, 3s);
    judge(mesh, dead, Intake::kChecking);
    trickle(mesh, 10s);
    judge(mesh, dead, Intake::kRefusing);

    for (const Task& repair : repairs_) repair();
    trickle(mesh, 2s);
    EXPECT_FALSE(mesh.turns_batches_away()) << "after the repair: " << story_;
    EXPECT_TRUE(mesh.drain(1s)) << "after the repair: " << story_;
  }

 private:
  void draw() {
    std::vector<network::Node> nodes;
    for (const char* bank : {"a", "b", "c"}) nodes.push_back({bank, network::NodeKind::kSite, "", "", 1e4});
    const size_t relays = 4 + random_.below(8);
    const size_t carriers = 2 + random_.below(5);
    for (size_t relay = 0; relay < relays; ++relay) {
      const std::string carrier(1, static_cast<char>('p' + random_.below(carriers)));
      nodes.push_back({carrier + std::to_string(relay), network::NodeKind::kRelay, carrier, "", 1e4});
    }
    story_.clear();
    std::vector<network::Link> links;
    const double density = 0.2 + 0.3 * random_.fraction();
    for (size_t second = 1; second < nodes.size(); ++second) {
      for (size_t first = 0; first < second; ++first) {
        if (random_.fraction() > density || second == index(kTo)) continue;
        network::Link link{static_cast<NodeId>(first), static_cast<NodeId>(second), 0.01 * (1 + random_.below(4)), 1000,
                           1};
        const bool is_one_way = random_.below(5) == 0;
        if (random_.below(2) == 0) std::swap(link.from, link.to);
        story_ += nodes[index(link.from)].name + (is_one_way ? ">" : "-") + nodes[index(link.to)].name + " ";
        links.push_back(link);
        std::swap(link.from, link.to);
        if (!is_one_way) links.push_back(link);
      }
    }
    network_ = {std::move(nodes), std::move(links), {}};
    session_ = {kFrom, kTo, 10, random_.below(4) == 0 ? 2U : 1U,
                random_.below(3) == 0 ? FailureUnit::kCarrier : FailureUnit::kRelay};
    story_ += fmt::format("z={} by {};", session_.z, name_of(session_.unit));
    retired_.clear();
    for (size_t count = random_.below(4); count > 0; --count) retired_.insert(any_relay());
  }

  NodeId any_relay() { return static_cast<NodeId>(kBanks + random_.below(network_.nodes().size() - kBanks)); }

  void retire(StreamMesh& mesh) {
    mesh.publish([&](network::Map& map) {
      for (const NodeId relay : retired_) {
        network::Enrolment& enrolment = map.enrolments[index(relay)];
        enrolment.draining = random_.below(2) == 0;
        if (!enrolment.draining) enrolment.keys.clear();
        story_ += (enrolment.draining ? " drain " : " revoke ") + network_.node(relay).name;
      }
    });
    trickle(mesh, 1s);
    for (const NodeId relay : retired_) mesh.kill(relay);
    trickle(mesh, 1s);
  }

  void fail(StreamMesh& mesh, NodeId relay) {
    using enum adversary::Misbehaviour;
    const auto cut_off = [&mesh, relay](bool is_cut) {
      for (const NodeId other : mesh.mesh.network().neighbours(relay)) {
        mesh.mesh.cut(relay, other, is_cut);
        mesh.mesh.cut(other, relay, is_cut);
      }
    };
    const uint64_t kind = random_.below(6);
    story_ += fmt::format(" {} {}", std::array{"kill", "kill", "pause", "cut", "drop", "flip"}[kind],
                          network_.node(relay).name);
    if (kind < 2) {
      mesh.kill(relay);
      repairs_.emplace_back([&mesh, relay] { mesh.start(relay); });
    } else if (kind == 2) {
      mesh.process(relay).pause();
      repairs_.emplace_back([&mesh, relay] { mesh.process(relay).resume(); });
    } else if (kind == 3) {
      cut_off(true);
      repairs_.emplace_back([cut_off] { cut_off(false); });
    } else {
      mesh.misbehave(relay, *lies_.insert(kind == 4 ? kDrop : kFlip).first);
      repairs_.emplace_back([&mesh, relay] { mesh.misbehave(relay, std::nullopt); });
    }
  }

  /// The relays that fail together with this one.
  [[nodiscard]] Relays unit_of(NodeId relay) const {
    Relays unit{relay};
    for (size_t other = kBanks; other < network_.nodes().size() && session_.unit == FailureUnit::kCarrier; ++other) {
      if (network_.nodes()[other].carrier == network_.node(relay).carrier) unit.insert(static_cast<NodeId>(other));
    }
    return unit;
  }

  /// The relays that `start` reaches through working ones, along the links or against them.
  [[nodiscard]] Relays reached(NodeId start, const Relays& out, bool along) const {
    Relays found{start};
    for (size_t before = 0; std::exchange(before, found.size()) != found.size();) {
      for (const network::Link& link : network_.links()) {
        const auto [near, far] = along ? std::pair(link.from, link.to) : std::pair(link.to, link.from);
        if (found.contains(near) && network_.is_relay(far) && !out.contains(far)) found.insert(far);
      }
    }
    found.erase(start);
    return found;
  }

  [[nodiscard]] Relays between_the_banks(const Relays& out) const {
    Relays relays = reached(kFrom, out, true);
    std::erase_if(relays, [back = reached(kTo, out, false)](NodeId relay) { return !back.contains(relay); });
    return relays;
  }

  /// Whether a route is left without these relays and any `more` units.
  [[nodiscard]] bool survives(const Relays& out, uint32_t more) const {
    const Relays relays = between_the_banks(out);
    return !relays.empty() && (more == 0 || std::ranges::all_of(relays, [&](NodeId relay) {
                                 Relays worse = out;
                                 worse.merge(unit_of(relay));
                                 return survives(worse, more - 1);
                               }));
  }

  /// Whether the cut condition fails without these relays and some `more` of the faults.
  [[nodiscard]] bool can_break(const std::set<Relays>& faults, const Relays& out, uint32_t more) const {
    return !survives(out, session_.z) || (more > 0 && std::ranges::any_of(faults, [&](Relays worse) {
                                            worse.insert(out.begin(), out.end());
                                            return can_break(faults, worse, more - 1);
                                          }));
  }

  /// By now, a broken cut must be answered with at least this.
  void judge(StreamMesh& mesh, const Relays& dead, Intake due) {
    Relays out = dead;
    out.insert(retired_.begin(), retired_.end());
    std::set<Relays> faults;
    for (const NodeId relay : between_the_banks(retired_)) {
      if (dead.contains(relay)) faults.insert(unit_of(relay));
    }
    const bool is_owed = faults.size() <= session_.z || survives(out, session_.z);
    EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() != Intake::kWaiting; }, 1s)) << story_;
    const Intake intake = mesh.intake();
    const SessionState state = mesh.report().state;
    SCOPED_TRACE(fmt::format("its intake is {}, and {} is due", fmt::underlying(intake), fmt::underlying(due)));
    // A bank's own relays that are out hold its batches for up to 5 s.
    const bool delivers = mesh.drain(3s);
    if (is_owed) {
      EXPECT_TRUE(delivers) << "it owes delivery, and is " << node::name_of(state) << ": " << story_;
      EXPECT_TRUE(intake == Intake::kOpen && !mesh.turns_batches_away()) << story_;
    } else if (survives(out, 0)) {
      // It may deliver only if z of the faults break the cut by themselves, or liars hide each other.
      const bool may_deliver = lies_.size() > 1 || can_break(faults, retired_, session_.z);
      EXPECT_TRUE((delivers && may_deliver) || intake >= due)
          << "neither, but " << node::name_of(state) << ": " << story_;
    } else {
      // Each time that the peer is heard again, the links into it get a moment to come back.
      const bool peer_comes_and_goes = std::ranges::count(mesh.sender().states, SessionState::kPeerDown) > 0;
      EXPECT_TRUE(intake >= (peer_comes_and_goes ? Intake::kChecking : due) || state == SessionState::kPeerDown)
          << "no route, but " << node::name_of(state) << ": " << story_;
      const auto is_sure = [&] {
        return mesh.intake() == Intake::kRefusing || mesh.report().state == SessionState::kPeerDown;
      };
      EXPECT_TRUE(due != Intake::kRefusing || mesh.mesh.time.run_until(is_sure, 7s)) << "still in doubt: " << story_;
    }
    std::set<Relays> all_faults;
    for (const NodeId relay : dead) all_faults.insert(unit_of(relay));
    if (all_faults.size() > session_.z) return;
    for (const protocol::Suspect& suspect : mesh.sender().endpoint->health().suspects)
      EXPECT_TRUE(dead.contains(suspect.relay)) << network_.node(suspect.relay).name << " is named: " << story_;
  }

  Random random_;
  network::Network network_;
  network::Session session_;
  Relays retired_;
  std::set<adversary::Misbehaviour> lies_;
  std::vector<Task> repairs_;
  std::string story_;
};

class RandomMap : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomMap, ASessionDeliversWithinZAndOtherwiseDeliversOrRefuses) {
  constexpr uint64_t kSeedsInAPart = 25;
  for (uint64_t seed = GetParam() * kSeedsInAPart; seed < (GetParam() + 1) * kSeedsInAPart; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trial(seed).run();
  }
}

TEST(RareMap, TheOneWholeRouteIsFoundThoughItIsInNoLargestSetOfDisjointOnes) { Trial(5481).run(); }

TEST(RareMap, ARefusalIsProvedThoughADeadRelayLiesPartlyBehindAnother) { Trial(2108).run(); }

/// One last relay is dead and the other drops. The peer answers only by a route that data cannot take.
TEST(RareMap, ARefusalComesThoughThePeerIsHeardOnlyAgainstOneWayLinks) { Trial(17143).run(); }

/// Most of its spoilt answers once counted as silence, which takes long to prove.
TEST(RareMap, ARefusalComesInTimeThoughARelaySpoilsOnlySomeAnswers) {
  for (const uint64_t seed : {228, 1931}) Trial(seed).run();
}

TEST(RareMap, RoutesThatShareCarriersHideNoBrokenCut) { Trial(3354).run(); }

TEST(RareMap, ResendsDoNotStayBackedOffAfterTheRepair) { Trial(2281).run(); }

/// The peer is heard only through flippers, so it seems to come and go.
TEST(RareMap, RelaysThatPassSomeTestsPutOffNeitherAnswer) {
  for (const uint64_t variant : {5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 26, 37}) {
    SCOPED_TRACE(fmt::format("variant {}", variant));
    Trial(2281).run(variant);
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomMap, ::testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace relaymesh::testing::random_map_test
