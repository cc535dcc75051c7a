#include <gtest/gtest.h>

#include <cmath>

#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

class SmallBatches : public ::testing::Test {
 protected:
  void stream(int batches, uint64_t bytes, Duration gap) {
    for (int batch = 0; batch < batches; ++batch) {
      mesh.offer(bytes);
      mesh.mesh.time.run_for(gap);
    }
    EXPECT_TRUE(mesh.drain());
  }

  StreamMesh mesh{small_network(), small_session(1)};
};

TEST_F(SmallBatches, ThatComeOftenShareGenerationsOfUpTo100Kilobytes) {
  stream(1000, 3'000, 4ms);
  EXPECT_NEAR(static_cast<double>(mesh.report().generations), 40, 10);
}

TEST_F(SmallBatches, AreRecodedWhereThereAreNoLargeOnesToPayForSavingFrames) {
  stream(300, 30'000, 1300ms);
  EXPECT_GT(mesh.report().recoded_generations, 250U);

  stream(150, 1'500'000, 100ms);
  const uint64_t recoded = mesh.report().recoded_generations;
  stream(20, 30'000, 100ms);
  EXPECT_EQ(mesh.report().recoded_generations, recoded);
}

TEST_F(SmallBatches, AreRecodedThoughTheyHaveABatchingDelay) {
  stream(300, 30'000, 100ms);
  EXPECT_GT(mesh.report().recoded_generations, mesh.report().generations * 250 / 300);
}

TEST_F(SmallBatches, ThatEachFollowTheLastDoNotWaitLongForMoreThatCannotCome) {
  constexpr int kBatches = 200;
  Duration waited{};
  for (int batch = 0; batch < kBatches; ++batch) {
    const uint64_t generations = mesh.report().generations;
    mesh.offer(3'000);
    for (; mesh.report().generations == generations; waited += 1ms) mesh.mesh.time.run_for(1ms);
    mesh.mesh.time.run_for(2ms);
  }
  EXPECT_LT(waited / kBatches, 24ms);
}

TEST_F(SmallBatches, ThatComeFifteenTimesASecondShareGenerationsAndArriveWithinTheLinger) {
  Random random = Random::from_seed(7);
  for (int batch = 0; batch < 600; ++batch) {
    mesh.offer(3'000);
    mesh.mesh.time.run_for(from_seconds(-std::log(1 - random.fraction()) / 15));
  }
  EXPECT_TRUE(mesh.drain());
  EXPECT_LT(mesh.report().generations, 600U / 5);
  EXPECT_LT(mesh.longest_stall, protocol::EndpointOptions().linger);
}

TEST_F(SmallBatches, ThatEachWaitForTheLastOnesReceiptNeverLinger) {
  for (int batch = 0; batch < 100; ++batch) {
    const uint64_t generations = mesh.report().generations;
    mesh.offer(3'000);
    mesh.mesh.time.run_for(1ms);
    ASSERT_TRUE(batch == 0 || mesh.report().generations > generations) << batch;
    ASSERT_TRUE(mesh.drain());
    ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.report().in_flight_bytes == 0; }, 1s));
  }
}

TEST_F(SmallBatches, TakeWithThemWhatTheSourceWritesAsTheyLeave) {
  stream(200, 1'000, 30ms);
  const uint64_t generations = mesh.report().generations;
  int calls = 0;
  ASSERT_TRUE(mesh.channel()->before_leaving([&] {
    ++calls;
    mesh.offer(70);
  }));
  mesh.offer(1'000);
  mesh.mesh.time.run_for(30ms);
  EXPECT_EQ(calls, 0);
  stream(2, 1'000, 30ms);
  EXPECT_EQ(calls, 1);
  EXPECT_EQ(mesh.report().generations, generations + 1);
}

TEST_F(SmallBatches, LeaveAtOnceIfHurriedAndLingerAgainAfterwards) {
  stream(200, 1'000, 30ms);
  const uint64_t generations = mesh.report().generations;
  mesh.channel()->hurry();
  for (int batch = 0; batch < 2; ++batch) {
    mesh.offer(1'000);
    mesh.mesh.time.run_for(5ms);
    EXPECT_EQ(mesh.report().generations, generations + 1);
  }
}

TEST(SmallBatchesWithNoLinger, LeaveOneByOne) {
  StreamMesh mesh(small_network(), small_session(1), {.linger = 0s});
  mesh.offer(3'000);
  ASSERT_TRUE(mesh.drain());
  for (int batch = 0; batch < 100; ++batch) {
    mesh.offer(3'000);
    mesh.mesh.time.run_for(10ms);
  }
  EXPECT_EQ(mesh.report().generations, 101U);
}

}  // namespace
}  // namespace relaymesh::testing
