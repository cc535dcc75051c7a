#include <gmock/gmock.h>

#include "network/network_files.h"
#include "support/known_bug.h"
#include "support/stream_mesh.h"

namespace relaymesh::testing {
namespace {

/// What the gateways count for each link, against what the link carried.
struct Metering : ::testing::Test {
  /// The most that any busy link carried, as a share of its count. `tick` is called every 10 ms.
  double worst_share(const Task& tick) {
    std::map<std::pair<NodeId, NodeId>, double> carried;
    std::map<std::pair<NodeId, NodeId>, double> counted;
    const auto count = [&] {
      for (StreamMesh::Bank* bank : {&net.sender(), &net.receiver()}) {
        for (const protocol::LinkUsage& used : bank->endpoint->take_usage())
          counted[{used.from, used.to}] += static_cast<double>(used.bytes);
      }
    };
    count();
    counted.clear();
    net.mesh.on_send = [&](const VirtualNode& from, NodeId to, const wire::Frame& frame) {
      carried[{from.id(), to}] += static_cast<double>(frame.size() + wire::kLinkOverheadBytes);
    };
    net.run_traffic(10s, 40, tick);
    EXPECT_TRUE(net.drain());
    net.mesh.time.run_for(1s);
    net.mesh.on_send = nullptr;
    count();
    double worst = 0;
    for (const auto& [link, bytes] : carried) {
      if (bytes > 1e6) worst = std::max(worst, bytes / counted[link]);
    }
    return worst;
  }

  network::Network ocean = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  StreamMesh net{ocean, ocean.sessions().front()};
};

TEST_F(Metering, CountsWhatEachLinkCarries) { EXPECT_NEAR(worst_share({}), 1, 0.02); }

TEST_F(Metering, CountsTheTopUpsBehindARelayThatStalls) {
  const NodeId relay = ocean.find_node("alder-london").value();
  int ticks = 0;
  const double share = worst_share([&] {
    if (++ticks % 175 == 50) net.process(relay).pause();
    if (ticks % 175 == 75) net.process(relay).resume();
  });
  known_bug("top-ups are in no ledger", [&] { EXPECT_LT(share, 1.02) << "top-ups are in no ledger"; });
}

}  // namespace
}  // namespace relaymesh::testing
