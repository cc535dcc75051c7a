// All times are virtual.

#include <gmock/gmock.h>

#include "protocol/small_mesh.h"
#include "wire/trace.h"

namespace relaymesh::testing {
namespace {

TEST(NarrowAudit, TracesOnlyTheStripeThatFailedAndStillFindsItsRelay) {
  StreamMesh net(small_network(), small_session(1), {.recoding = false});
  net.run_traffic(1s, 20);
  ASSERT_TRUE(net.drain());
  net.mesh.time.run_for(500ms);
  const planner::Route spoilt = net.report().plan.stripes.back().route;
  std::vector<wire::Route> audited;
  net.mesh.on_arrival = [&](NodeId from, const Buffer& frame) {
    const auto parsed = wire::parse_frame(frame);
    const auto* envelope = parsed && from == net.session.from ? std::get_if<wire::Envelope>(&*parsed) : nullptr;
    if (envelope == nullptr || envelope->cargo != wire::Cargo::kTrace) return;
    if (!wire::parse_trace_query(envelope->body, envelope->route.size() - 1).value().edges.empty())
      audited.push_back(envelope->route);
  };
  net.misbehave(spoilt[1], adversary::Misbehaviour::kDrop);
  net.offer(500'000);
  EXPECT_TRUE(net.mesh.time.run_until([&] { return net.report().plan.stripes.back().route != spoilt; }, 2s));
  EXPECT_THAT(audited, ::testing::ElementsAre(spoilt));
  net.mesh.on_arrival = nullptr;
}

}  // namespace
}  // namespace relaymesh::testing
