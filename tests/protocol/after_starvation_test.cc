// A cut breaks for good just as a time of starvation ends. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using protocol::Intake;
using Names = std::vector<std::string>;

struct Case {
  uint32_t z = 1;
  const char* drawing = "";
  Names dropping;
  Names paused;
  Names killed;
};

void starve(StreamMesh& mesh, uint64_t seed) {
  constexpr Duration kTime = 12s;
  Random random = Random::from_seed(seed);
  VirtualTime& time = mesh.mesh.time;
  const Instant end = time.now() + kTime;
  const double gap = std::array{1, 3, 8}.at(seed % 3);
  for (size_t number = 0; number < mesh.mesh.network().nodes().size(); ++number) {
    const auto relay = static_cast<NodeId>(number);
    if (!mesh.mesh.network().is_relay(relay) || random.below(5) == 0) continue;
    for (Instant at = time.now(); at < end; at += std::array{20ms, 100ms, 500ms}.at(random.below(3))) {
      time.schedule(at, [&mesh, relay] { mesh.process(relay).pause(); });
      at = std::min(end, at + from_seconds(gap * (0.25 + 0.75 * random.fraction())));
      time.schedule(at, [&mesh, relay] { mesh.process(relay).resume(); });
    }
  }
  for (; time.now() <= end + 200ms; time.run_for(200ms)) {
    if (mesh.intake() == Intake::kOpen) mesh.offer(3000);
  }
}

class AfterStarvation : public ::testing::TestWithParam<Case> {};

TEST_P(AfterStarvation, ABrokenCutStopsBatchesInThreeSecondsAndIsRefusedInTime) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const DrawnNetwork id(GetParam().drawing, 100, seed % 2 == 0 ? 5 : 15);
    network::Session session = id.session();
    session.z = GetParam().z;
    StreamMesh mesh(id.network(), session, {}, seed, PacketFaults{});
    trickle(mesh, 1s);
    starve(mesh, seed);
    for (const std::string& relay : GetParam().dropping) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
    for (const std::string& relay : GetParam().paused) mesh.process(id[relay]).pause();
    for (const std::string& relay : GetParam().killed) mesh.kill(id[relay]);
    std::string answers;
    bool is_right = true;
    for (Duration done{}; done < 24s; done += 200ms) {
      const Intake intake = mesh.intake();
      const bool is_spooled = mesh.report().state == protocol::SessionState::kPeerDown;
      if (intake == Intake::kOpen) mesh.offer(3000);
      answers += is_spooled ? 'd' : static_cast<char>('0' + static_cast<int>(intake));
      is_right = is_right &&
                 (is_spooled || done <= 3s || (done < 23s ? intake != Intake::kOpen : intake == Intake::kRefusing));
      mesh.mesh.time.run_for(200ms);
    }
    EXPECT_TRUE(is_right) << "seed " << seed << ": " << answers;
  }
}

const std::array kCases{
    Case{1, "a-r0 a-r3 a-r4 b-r0 b-r4 b-r5 b-r7 r0-r6 r1-r3 r1-r6 r2-r6 r3-r7 r4-r5 r4-r6 r5-r7 r6-r7", {"r3"}, {"r4"}},
    Case{1,
         "a-r1 a-r6 a-r7 b-r0 b-r2 b-r4 b-r6 r0-r7 r1-r2 r1-r6 r1-r7 r2-r5 r3-r6 r3-r7 r4-r5 r4-r6 r5-r7 r6-r7",
         {"r7"},
         {"r2"}},
    Case{1,
         "a-r2 a-r3 a-r4 b-r0 b-r1 b-r2 b-r3 r0-r4 r0-r6 r1-r3 r1-r4 r1-r5 r2-r3 r2-r5 r3-r4 r3-r6 r4-r5 r4-r6",
         {"r2", "r3"},
         {},
         {"r1"}},
    Case{1,
         "a-r0 a-r3 b-r1 b-r6 b-r7 r0-r1 r0-r3 r0-r4 r0-r5 r1-r6 r2-r3 r2-r5 r2-r8 r4-r7 r5-r6",
         {"r6"},
         {"r8"},
         {"r0"}},
    Case{2,
         "a-r0 a-r4 a-r6 b-r0 b-r1 b-r5 b-r6 b-r7 r0-r2 r0-r3 r0-r4 r0-r5 r0-r7 r1-r2 r1-r3 r1-r4 r1-r5 r1-r6 r1-r7 "
         "r2-r3 r2-r5 r2-r6 r4-r6 r5-r6",
         {"r0"},
         {"r1"},
         {"r3", "r6"}},
    Case{1,
         "a-r0 a-r4 b-r2 b-r3 b-r4 b-r5 b-r8 r0-r1 r0-r2 r0-r3 r0-r4 r0-r6 r0-r7 r0-r8 r1-r3 r1-r6 r1-r8 r2-r3 r2-r4 "
         "r2-r5 r2-r6 r2-r8 r4-r5 r4-r6 r4-r7 r5-r6 r5-r7",
         {"r0"},
         {"r6"},
         {"r4"}},
    Case{1, "a-r0 a-r5 a-r7 b-r2 b-r6 b-r7 r0-r1 r0-r4 r0-r7 r1-r2 r2-r8 r3-r4 r4-r8 r6-r8", {"r2"}, {"r3"}, {"r8"}},
    Case{1,
         "a-r3 a-r5 a-r6 a-r8 b-r0 b-r1 b-r3 r0-r3 r0-r4 r0-r5 r1-r2 r1-r3 r1-r6 r3-r8 r4-r5 r4-r7 r4-r8 r6-r8",
         {"r1", "r3", "r5"}},
};

INSTANTIATE_TEST_SUITE_P(, AfterStarvation, ::testing::ValuesIn(kCases));

}  // namespace
}  // namespace relaymesh::testing
