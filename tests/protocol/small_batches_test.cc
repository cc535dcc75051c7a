#include <gtest/gtest.h>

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

TEST_F(SmallBatches, ThatComeOftenShareAGenerationEvery50Milliseconds) {
  stream(1000, 3'000, 4ms);
  EXPECT_NEAR(static_cast<double>(mesh.report().generations), 4000.0 / 52, 12);
}

TEST_F(SmallBatches, AreRecodedWhereThereAreNoLargeOnesToPayForSavingFrames) {
  stream(300, 30'000, 100ms);
  EXPECT_GT(mesh.report().recoded_generations, 250U);

  stream(150, 1'500'000, 100ms);
  const uint64_t recoded = mesh.report().recoded_generations;
  stream(20, 30'000, 100ms);
  EXPECT_EQ(mesh.report().recoded_generations, recoded);
}

TEST_F(SmallBatches, ThatEachFollowTheLastDoNotWaitLongForCompanyThatCannotCome) {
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

}  // namespace
}  // namespace relaymesh::testing
