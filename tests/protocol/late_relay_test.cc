// Three routes with no spare, so that leaving one means full copies on the other two. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

class LateRelay : public ::testing::Test {
 protected:
  /// Sends 20 kB ten times a second.
  void send_for(Duration time) {
    for (Duration done{}; done < time; done += 100ms) {
      mesh.offer(20'000);
      mesh.mesh.time.run_for(100ms);
    }
  }
  /// Over the optimum, for new generations that are sent meanwhile.
  double bill_of(const Task& traffic) {
    const auto dollars = [&] { return mesh.report().dollars.payload + mesh.report().dollars.surplus; };
    const double dollars_before = dollars();
    const uint64_t bytes_before = mesh.offered_bytes;
    traffic();
    EXPECT_TRUE(mesh.drain());
    const double gb = static_cast<double>(mesh.offered_bytes - bytes_before) / 1e9;
    return (dollars() - dollars_before) / gb / mesh.report().optimum_per_gb;
  }
  void stall_in_turns(int times) {
    for (int turn = 0; turn < times; ++turn) {
      VirtualNode& relay = mesh.process(id[fmt::format("r{}", 1 + turn % 3)]);
      relay.pause();
      send_for(700ms);
      relay.resume();
      send_for(300ms);
    }
  }

  const DrawnNetwork id{"a-r1 a-r2 a-r3 r1-b r2-b r3-b", 100};
  StreamMesh mesh{id.network(), id.session(), {}, 1, PacketFaults{}};
};

TEST_F(LateRelay, IsNotLeftForFullCopies) {
  stall_in_turns(6);
  EXPECT_LE(bill_of([&] { stall_in_turns(30); }), 1.01);
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

TEST_F(LateRelay, IsLeftOnceItStaysSilent) {
  stall_in_turns(6);
  mesh.process(id["r1"]).pause();
  send_for(2s);
  mesh.process(id["r2"]).pause();
  for (int batch = 0; batch < 3; ++batch) {
    // A batching delay could outlast the test.
    mesh.channel()->hurry();
    send_for(100ms);
  }
  EXPECT_EQ(mesh.delivered_bytes, mesh.offered_bytes);
  EXPECT_EQ(mesh.report().resent_generations, 0U);
}

}  // namespace
}  // namespace relaymesh::testing
