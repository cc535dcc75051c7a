#include <gmock/gmock.h>

#include "planner/stripes.h"
#include "protocol/hand_mesh.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;

/// The first link of a plan that has one route.
class Muting : public ::testing::Test {
 protected:
  void send(uint64_t generation, bool spoilt) {
    plan.send(generation);
    const std::vector<wire::Frame> frames = sender.take(relay.id);
    if (wire::is_plan(frames.front().head)) relay.hear(sender.id, frames.front());
    wire::SymbolsFrame frame = symbols_in(frames).at(0);
    frame.symbols.tags.writable()[0] ^= spoilt ? 1 : 0;
    relay.hear(sender.id, wire::encode(frame));
  }

  std::vector<uint64_t> forwarded() {
    std::vector<uint64_t> numbers;
    for (const wire::SymbolsFrame& frame : symbols_in(relay.take(route[2]))) numbers.push_back(frame.generation.number);
    return numbers;
  }

  VirtualMesh mesh{small_network()};
  planner::Route route = planner::plan_stripes(mesh.network(), small_session(1)).value().stripes.front().route;
  HandNode sender{mesh, route[0]};
  HandNode relay{mesh, route[1]};
  HandPlan plan{sender,
                protocol::lay_out(mesh.network(), small_session(1), planner::plan_of_stripes(1, {{route, 1}}), 1).plan};
};

TEST_F(Muting, ALinkServesThePlanAgainOnceItsForgerHasLeft) {
  send(0, true);
  send(1, false);
  mesh.time.run_for(250ms);
  send(2, false);
  send(3, false);
  EXPECT_THAT(forwarded(), ElementsAre(2, 3));
}

TEST_F(Muting, AForgerHasFourTriesASecond) {
  for (uint64_t generation = 0; generation < 200; ++generation) {
    send(generation, true);
    mesh.time.run_for(10ms);
  }
  EXPECT_EQ(relay.dropped("bad_tag"), 8U);
  EXPECT_EQ(relay.dropped("muted"), 192U);
}

}  // namespace
}  // namespace relaymesh::testing
