// A session accepts and sends only on a lease, which a round of traces or a whole generation renews. All times are
// virtual.

#include "protocol/sending/lease.h"

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "support/known_bug.h"

namespace relaymesh::testing::lease_test {
namespace {

using adversary::Misbehaviour;
using protocol::Intake;
using protocol::Lease;

constexpr const char* kThreeRoutes = "a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b";
constexpr Instant kStart{1h};
constexpr Instant kNever = Instant::max();

void pass(Lease& lease, Instant sent, Instant now) { lease.on_round_passed({sent, now}, now); }

TEST(RouteLease, RunsFromTheSendingOfItsRound) {
  Lease lease;
  pass(lease, kStart, kStart + 2s);
  EXPECT_TRUE(lease.lets_accept(kStart + 2500ms, kNever));
  EXPECT_FALSE(lease.lets_accept(kStart + 3s, kNever));
}

TEST(RouteLease, APassThatComesTooLateToAcceptStillReleasesSomeBacklog) {
  Lease lease;
  pass(lease, kStart, kStart + 1min);
  EXPECT_FALSE(lease.lets_accept(kStart + 1min, kNever));
  EXPECT_TRUE(lease.lets_send(kStart + 1min));
  EXPECT_FALSE(lease.lets_send(kStart + 1min + 1s));
}

TEST(RouteLease, GrowsUpToItsCapWhileRoundAfterRoundIsSlow) {
  for (const auto& [round_trip, term] : {std::pair(4s, 8s), std::pair(9s, 12s)}) {
    Lease lease;
    for (int round = 0; round < 3; ++round) pass(lease, kStart + round * round_trip, kStart + (round + 1) * round_trip);
    EXPECT_EQ(lease.until(), kStart + 2 * round_trip + term);
    lease.on_traffic(kStart + 1min, kStart + 1min + 100ms);
    EXPECT_EQ(lease.term(), Lease::kShortestTerm);
  }
}

TEST(RouteLease, DoesNotGrowForRoundsThatSatOutOneStall) {
  Lease lease;
  for (int round = 0; round < 5; ++round) pass(lease, kStart + round * 500ms, kStart + 8s);
  EXPECT_FALSE(lease.lets_accept(kStart + 8s, kNever));
}

TEST(RouteLease, DoesNotGrowForRoundsThatWaitedForTracesToFail) {
  Lease lease;
  for (Instant sent = kStart; sent < kStart + 20s; sent += 5s) lease.on_round_passed({sent, sent + 50ms}, sent + 5s);
  EXPECT_EQ(lease.term(), Lease::kShortestTerm);
}

TEST(RouteLease, IsNotRenewedByRoundsWhileGenerationsKeepFailing) {
  Lease lease;
  pass(lease, kStart + 3s, kStart + 3s);
  EXPECT_FALSE(lease.lets_accept(kStart + 3s, kStart));
  EXPECT_TRUE(lease.lets_send(kStart + 3s));
}

/// Offers a batch, as a gateway's API would, and gives how long it waited. It must not be turned away.
Duration wait_of_a_batch(StreamMesh& mesh) {
  const Instant offered = mesh.mesh.time.now();
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.intake() != Intake::kWaiting; }, 20s));
  EXPECT_EQ(mesh.intake(), Intake::kOpen);
  mesh.offer(3000);
  return mesh.mesh.time.now() - offered;
}

/// From now on one of these relays drops everything, and the next one after each turn.
void move_a_dropper(StreamMesh& mesh, const std::vector<NodeId>& relays, Duration turn) {
  for (size_t step = 0; step * turn < 2min; ++step) {
    mesh.mesh.time.schedule(mesh.mesh.time.now() + step * turn, [&mesh, relays, step] {
      for (const NodeId relay : relays) mesh.misbehave(relay, std::nullopt);
      mesh.misbehave(relays[step % relays.size()], Misbehaviour::kDrop);
    });
  }
}

TEST(RouteLease, IsKeptFromNoBatchByADropperThatMoves) {
  for (const char* drawing : {kThreeRoutes, "a-r1 a-r2 r1-r3 r1-r4 r2-r3 r2-r4 r3-b r4-b"}) {
    for (const auto unit : {network::FailureUnit::kRelay, network::FailureUnit::kCarrier}) {
      for (const Duration turn : {700ms, 1100ms, 2300ms}) {
        const DrawnNetwork id(drawing);
        StreamMesh mesh(id.network(), id.session(unit));
        move_a_dropper(mesh, {id["r1"], id["r2"], id["r4"]}, turn);
        for (int batch = 0; batch < 20; ++batch) {
          mesh.mesh.time.run_for(batch % 4 * 1300ms);
          EXPECT_LT(wait_of_a_batch(mesh) / 1ms, 2000) << drawing << ", turns of " << turn / 1ms;
        }
        EXPECT_TRUE(mesh.drain(5s));
      }
    }
  }
}

/// The longest wait of a batch, in ms, if these relays stall just after every link has been up to a second late.
int64_t longest_wait_after_a_lag(const char* drawing, Duration lasting, std::initializer_list<const char*> stallers) {
  const DrawnNetwork id(drawing, 1000, 10);
  StreamMesh mesh(id.network(), id.session());
  const auto lag_by = [&](Duration most) {
    for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, most);
  };
  trickle(mesh, 1s);
  lag_by(1s);
  trickle(mesh, lasting);
  lag_by(0s);
  mesh.mesh.time.run_for(100ms);
  for (const char* relay : stallers) mesh.misbehave(id[relay], Misbehaviour::kStall);
  Duration longest{};
  for (int batch = 0; batch < 40; ++batch) {
    longest = std::max(longest, wait_of_a_batch(mesh));
    mesh.mesh.time.run_for(200ms);
  }
  return longest / 1ms;
}

/// It has no route to spare, so a round passes only once its trace into a stalled relay has timed out.
constexpr const char* kTwoRoutes = "a-r1 a-r2 r1-r3 r2-r4 r3-b r4-b r3-r5 r5-b";

TEST(RouteLease, WaitsForNoTimeoutThatABriefLagHasLengthened) {
  for (Duration lasting = 1s; lasting <= 2400ms; lasting += 200ms)
    EXPECT_LT(longest_wait_after_a_lag(kTwoRoutes, lasting, {"r1"}), 2000) << lasting / 1ms << " ms of lag";
}

TEST(RouteLease, TriesSpareRoutesOnceABriefLagHasEnded) {
  const char* four_routes = "a-r1 a-r2 a-r3 a-r7 r1-r4 r2-r5 r3-r6 r7-r8 r4-b r5-b r6-b r8-b";
  EXPECT_LT(longest_wait_after_a_lag(four_routes, 1200ms, {"r1", "r2"}), 2000);
}

TEST(RouteLease, WaitsForNoTimeoutThatALastingLagHasLengthened) {
  int64_t longest_ms = 0;
  for (Duration lasting = 3s; lasting <= 6s; lasting += 600ms)
    longest_ms = std::max(longest_ms, longest_wait_after_a_lag(kTwoRoutes, lasting, {"r1"}));
  known_bug("longest_ms", [&] { EXPECT_LT(longest_ms, 2000); });
}

TEST(RouteLease, LastsLongEnoughForRoutesOfSeveralSeconds) {
  const DrawnNetwork id(kThreeRoutes, 1000, 600);
  StreamMesh mesh(id.network(), id.session());
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.channel() != nullptr; }, 1min));
  trickle(mesh, 20s);
  for (int batch = 0; batch < 100; ++batch) {
    EXPECT_EQ(wait_of_a_batch(mesh), 0s);
    mesh.mesh.time.run_for(200ms);
  }
  EXPECT_TRUE(mesh.drain(20s));
}

/// Its turns are shorter than a round trip, so every round sits out a pause.
TEST(RouteLease, DoesNotGrowWithTheGatewaysOwnPausesAndBatchesGetAnAnswer) {
  const DrawnNetwork id(kThreeRoutes, 1000, 35);
  StreamMesh mesh(id.network(), id.session());
  mesh.mesh.time.run_for(4s);
  Intake answer = Intake::kOpen;
  Timer lobby(mesh.sender().node, [&] {
    answer = mesh.intake();
    lobby.set_after(20ms);
  });
  lobby.set_after(0s);
  for (int turn = 0; turn < 12; ++turn) {
    mesh.sender().node.pause();
    mesh.mesh.time.run_for(4s);
    mesh.sender().node.resume();
    mesh.mesh.time.run_for(100ms);
    EXPECT_NE(answer, Intake::kOpen) << turn;
  }
  EXPECT_EQ(answer, Intake::kChecking);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return answer == Intake::kOpen; }, 2s));
}

TEST(RouteLease, ComesOneRoundTripAfterAHandshake) {
  const DrawnNetwork id(kThreeRoutes, 1000, 20);
  StreamMesh mesh(id.network(), id.session());
  EXPECT_LE(wait_of_a_batch(mesh) / 1ms, 2 * 3 * 20 + 5);
}

/// Flippers let half of all handshakes and traces through, and the new run has not seen them spoil anything.
TEST(RouteLease, IsNeverGivenToASenderThatStartsBehindFlippers) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const DrawnNetwork id("a-r1 r1-b a-r2 r2-b a-r3 r3-b");
    StreamMesh mesh(id.network(), id.session(), {}, seed);
    for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], Misbehaviour::kFlip);
    mesh.kill(id["a"]);
    mesh.start(id["a"]);
    EXPECT_FALSE(mesh.mesh.time.run_until([&] { return mesh.intake() == Intake::kOpen; }, 8s)) << "seed " << seed;
  }
}

TEST(RouteLease, RunsFromATroubleUntilSomethingAccountsForIt) {
  Lease lease;
  lease.on_trouble(kStart);
  pass(lease, kStart + 2s, kStart + 2s);
  EXPECT_EQ(lease.until(), kStart + Lease::kShortestTerm);
  lease.clear_trouble(kStart + 2s);
  EXPECT_EQ(lease.until(), kStart + 2s + Lease::kShortestTerm);
}

TEST(RouteLease, IsNeededByTheBacklogOfASenderThatStartsBehindABrokenCut) {
  const DrawnNetwork id(kThreeRoutes);
  StreamMesh mesh(id.network(), id.session());
  for (const char* relay : {"r5", "r6"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
  mesh.kill(id["a"]);
  mesh.start(id["a"]);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.channel() != nullptr; }, 5s));
  trickle(mesh, 5s);
  EXPECT_EQ(mesh.report().generations, 0U);
  mesh.misbehave(id["r5"], std::nullopt);
  EXPECT_TRUE(mesh.drain(2s));
}

/// The map has no route to spare at r2, whose failure excuses rounds. It heals just as two relays on the way to it
/// break the cut, at the end of a lag that has slowed all tests.
TEST(RouteLease, RestsOnNoFailureThatHasEnded) {
  for (const auto& [lag, latency_ms] : {std::pair(600ms, 5), std::pair(1200ms, 5), std::pair(1200ms, 40)}) {
    for (Duration lasting = 8s; lasting < 10s; lasting += 300ms) {
      const DrawnNetwork id("a-r1 r1-r3 r3-b a-r8 a-r9 r8-r4 r9-r5 r4-r2 r5-r2 r2-b", 100, latency_ms);
      StreamMesh mesh(id.network(), id.session());
      // The route by r1 stays quick, so the lease has its shortest term.
      const auto lag_by = [&](Duration most) {
        const std::set quick{id["r1"], id["r3"]};
        for (const network::Link& link : mesh.mesh.network().links()) {
          if (!quick.contains(link.from) && !quick.contains(link.to)) mesh.mesh.set_jitter(link.from, link.to, most);
        }
      };
      mesh.misbehave(id["r2"], Misbehaviour::kForge);
      lag_by(lag);
      trickle(mesh, lasting);
      lag_by(0s);
      mesh.misbehave(id["r2"], std::nullopt);
      for (const char* relay : {"r8", "r9"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
      Duration last_accepted{};
      for (Duration since{}; since < 12s; since += 100ms) {
        if (mesh.intake() == Intake::kOpen) last_accepted = since;
        mesh.mesh.time.run_for(100ms);
      }
      EXPECT_LE(last_accepted / 1ms, 3000) << lag / 1ms << " ms of lag for " << lasting / 1ms << " ms";
    }
  }
}

/// Flippers let many traces through, so rounds pass by chance, and each has too many links to prove them all in time.
TEST(RouteLease, EndsInTimeWhenFlippersWithManyLinksBreakTheCut) {
  for (const uint64_t seed : {3, 4, 7, 10}) {
    const uint32_t z = 1 + seed % 2;
    std::string drawing;
    for (int first = 1; first <= 7; ++first) {
      drawing += fmt::format(" a-r1{0} r3{0}-b", first);
      for (int step = 0; step < 4; ++step)
        drawing += fmt::format(" r1{0}-r2{1} r2{0}-r3{1}", first, 1 + (first + step) % 7);
    }
    const DrawnNetwork id(drawing, 100, 5);
    network::Session session = id.session();
    session.z = z;
    StreamMesh mesh(id.network(), session, {}, seed);
    trickle(mesh, 1s);
    for (uint32_t relay = z + 1; relay <= 7; ++relay)
      mesh.misbehave(id[fmt::format("r1{}", relay)], Misbehaviour::kFlip);
    Duration last_accepted{};
    for (Duration since{}; since < 8s; since += 200ms) {
      if (mesh.intake() == Intake::kOpen) {
        last_accepted = since;
        mesh.offer(40'000);
      }
      mesh.mesh.time.run_for(200ms);
    }
    EXPECT_LE(last_accepted / 1ms, 3000) << "seed " << seed;
  }
}

/// The flippers' honest neighbours are accused as often as they are, so the guess at who is bad keeps changing.
TEST(RouteLease, EndsInTimeWhenFlippersShareAllTheirNeighbours) {
  std::string drawing;
  for (int first = 1; first <= 7; ++first) {
    drawing += fmt::format(" a-r1{0} r3{0}-b", first);
    for (int middle = 1; middle <= 4; ++middle) drawing += fmt::format(" r1{0}-r2{1} r2{1}-r3{0}", first, middle);
  }
  const DrawnNetwork id(drawing, 100, 10);
  network::Session session = id.session();
  session.z = 2;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    StreamMesh mesh(id.network(), session, {}, seed);
    trickle(mesh, 1s);
    for (int relay = 1; relay <= 5; ++relay) mesh.misbehave(id[fmt::format("r1{}", relay)], Misbehaviour::kFlip);
    Duration last_accepted{};
    for (Duration since{}; since < 8s; since += 200ms) {
      if (mesh.intake() == Intake::kOpen) {
        last_accepted = since;
        mesh.offer(40'000);
      }
      mesh.mesh.time.run_for(200ms);
    }
    EXPECT_LE(last_accepted / 1ms, 3000) << "seed " << seed;
  }
}

/// A peer that hangs looks just the same.
TEST(RouteLease, LapsesAndBatchesAreSpooledUnsentWhileThePeersOwnRelaysAllDrop) {
  const DrawnNetwork id(kThreeRoutes);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  trickle(mesh, 1s);
  for (const char* relay : {"r4", "r5", "r6"}) mesh.misbehave(id[relay], Misbehaviour::kDrop);
  trickle(mesh, 3s);
  const uint64_t generations = mesh.report().generations;
  for (Duration done{}; done < 30s; done += 200ms) {
    if (mesh.intake() == Intake::kOpen) {
      EXPECT_EQ(mesh.report().held_by, protocol::Hold::kPeer);
    }
    trickle(mesh, 200ms);
  }
  EXPECT_EQ(mesh.intake(), Intake::kOpen);
  EXPECT_EQ(mesh.report().state, protocol::SessionState::kPeerDown);
  EXPECT_EQ(mesh.report().generations, generations);
  for (const char* relay : {"r4", "r5"}) mesh.misbehave(id[relay], std::nullopt);
  EXPECT_TRUE(mesh.drain(3s));
}

}  // namespace
}  // namespace relaymesh::testing::lease_test
