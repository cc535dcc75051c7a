#include <gtest/gtest.h>

#include "coding/fill_in.h"
#include "protocol/receiving/partials.h"
#include "protocol/small_mesh.h"
#include "wire/frames.h"

namespace relaymesh::testing {
namespace {

constexpr uint64_t kBatchBytes = 300'000;

/// Two of the sender's five relays turn bad at once, which is one more than the session survives.
class FillIn : public ::testing::TestWithParam<adversary::Misbehaviour> {
 protected:
  FillIn() {
    mesh.offer(kBatchBytes);
    EXPECT_TRUE(mesh.drain());
    mesh.mesh.on_arrival = [this](NodeId /*from*/, const Buffer& frame) {
      const auto symbols = wire::summarise(frame.view());
      if (symbols && symbols->generation.resent)
        resent_bytes[{symbols->plan, symbols->generation.number}] = symbols->generation.geometry.source_bytes();
    };
    int bad = 0;
    for (const planner::PlanLink& link : mesh.report().plan.links) {
      if (link.from == mesh.session.from && bad++ < 2) mesh.misbehave(link.to, GetParam());
    }
  }

  StreamMesh mesh{small_network(), small_session(1)};
  std::map<std::pair<wire::PlanId, uint64_t>, size_t> resent_bytes;
};

TEST_P(FillIn, ResendsOnlyWhatTheReceiverLacks) {
  mesh.offer(kBatchBytes);
  ASSERT_TRUE(mesh.drain());
  EXPECT_EQ(mesh.wrong_pieces, 0U);
  ASSERT_FALSE(resent_bytes.empty());
  for (const auto& [generation, bytes] : resent_bytes) EXPECT_LE(bytes, kBatchBytes / 2 + 100);
}

INSTANTIATE_TEST_SUITE_P(, FillIn, ::testing::Values(adversary::Misbehaviour::kDrop, adversary::Misbehaviour::kFlip));

class Partials : public ::testing::Test {
 protected:
  /// One symbol of four.
  void keep(protocol::Partials& partials, uint64_t generation, uint32_t bytes) {
    const auto symbol = coding::fill_in_symbols({4, bytes}, zeros.slice(0, bytes));
    partials.keep(wire::PlanId{1}, {}, generation, {symbol.value()});
  }

  Buffer zeros = Buffer::copy_of(Bytes(coding::kMaxSymbolBytes));
  VirtualTime time{1};
  VirtualProcess process{time, 1};
  protocol::CreditPool pool;
};

TEST_F(Partials, SayWhatEachLacksUntilItIsTakenOrOld) {
  protocol::Partials partials(process, pool);
  for (const uint64_t generation : {7, 7, 8}) keep(partials, generation, 10);
  ASSERT_EQ(partials.names().size(), 2U);
  EXPECT_EQ(partials.names().front().lacking, 3U);
  EXPECT_TRUE(partials.take(wire::PlanId{1}, 7));
  EXPECT_FALSE(partials.take(wire::PlanId{1}, 7));
  time.run_for(4s);
  EXPECT_TRUE(partials.names().empty());
}

TEST_F(Partials, OfAllSendersTogetherFitTheirBudget) {
  std::deque<protocol::Partials> senders;
  size_t kept = 0;
  for (int sender = 0; sender < 100; ++sender) {
    protocol::Partials& partials = senders.emplace_back(process, pool);
    for (uint64_t generation = 0; generation < 50; ++generation) keep(partials, generation, coding::kMaxSymbolBytes);
    EXPECT_LE(partials.names().size(), wire::kMaxPartials);
    kept += partials.names().size();
  }
  EXPECT_LE(kept * coding::kMaxSymbolBytes, 32U << 20);
  EXPECT_GT(kept, wire::kMaxPartials);
}

}  // namespace
}  // namespace relaymesh::testing
