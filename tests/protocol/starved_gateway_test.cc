// A sender that gets next to no processor time, on real links. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/small_mesh.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

class StarvedGateway : public ::testing::Test {
 protected:
  StarvedGateway() {
    trickle(mesh, 1s);
    run_for(1s);
    mesh.mesh.on_send = [this](const VirtualNode& /*from*/, NodeId /*to*/, const wire::Frame& frame) {
      if (!wire::is_plan(frame.head)) return;
      const wire::Plan plan = std::get<wire::SignedPlan>(wire::parse_frame(wire::join(frame)).value()).plan;
      if (plan.lifetime == wire::kProbeLifetime) probes.insert(wire::id_of(wire::hash_of(plan)));
    };
    mesh.receiver().endpoint->observe([this](const wire::SymbolsSummary& frame) {
      if (probes.contains(frame.plan)) return;
      Arrivals& so_far = generations[{frame.plan, frame.generation.number}];
      so_far = {frame.generation.geometry, so_far.symbols + frame.count,
                std::max<uint32_t>(so_far.most_on_a_route, frame.count)};
    });
  }

  void run_for(Duration time) { mesh.mesh.time.run_for(time); }
  void offer(uint64_t bytes) { mesh.offer(offered_bytes = bytes); }

  /// Those that would not have survived the loss of a route, once all has arrived.
  int thin_generations() {
    EXPECT_TRUE(mesh.drain(1min));
    run_for(5s);
    int thin = 0;
    uint64_t bytes = 0;
    for (const auto& [number, arrivals] : generations) {
      thin += arrivals.symbols - arrivals.most_on_a_route < arrivals.geometry.source_symbols ? 1 : 0;
      bytes += arrivals.geometry.source_bytes();
    }
    EXPECT_GE(bytes, offered_bytes) << "some went on a probe's plan";
    return thin;
  }

  struct Arrivals {
    coding::Geometry geometry;
    uint32_t symbols = 0;
    uint32_t most_on_a_route = 0;
  };

  /// They carry nothing, and are meant to take one route.
  std::set<wire::PlanId> probes;
  std::map<std::pair<wire::PlanId, uint64_t>, Arrivals> generations;
  uint64_t offered_bytes = 0;
  DrawnNetwork id{"a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b"};
  VirtualMachine machine{0.0001};
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_F(StarvedGateway, SendsTheWholeSurplus) {
  mesh.sender().node.move_to(machine);
  offer(20'000'000);
  run_for(90s);
  machine.cores = 1;
  EXPECT_EQ(thin_generations(), 0);
}

TEST_F(StarvedGateway, SendsTheWholeSurplusThoughItStandsStillUntilItsLinksClose) {
  mesh.mesh.set_width(id["a"], id["r1"], 0.01);
  offer(2'000'000);
  run_for(50ms);
  mesh.sender().node.pause();
  run_for(45s);
  mesh.mesh.set_width(id["a"], id["r1"], 1);
  mesh.sender().node.resume();
  const int thin = thin_generations();
  known_bug("thin", [&] { EXPECT_EQ(thin, 0); });
}

}  // namespace
}  // namespace relaymesh::testing
