#include "gateway/api/turnstile.h"

#include <gmock/gmock.h>

#include <map>

#include "gateway/api/remainder.h"
#include "support/scratch_folder.h"
#include "support/virtual_time.h"

namespace relaymesh::gateway {
namespace {

using ::testing::ElementsAre;

class TurnstileTest : public ::testing::Test {
 protected:
  /// Two fit at a time.
  void join(size_t upload, NodeId peer, uint64_t lap = 0) {
    tickets_.try_emplace(upload, turnstile_, peer, Turnstile::Rank(lap, upload), Turnstile::kTurnBytes / 2,
                         [this, upload] { admitted_.push_back(upload); });
  }
  std::vector<size_t> admitted() {
    time_.run_for(1min);
    return std::exchange(admitted_, {});
  }

  testing::VirtualTime time_{1};
  Turnstile turnstile_{time_};
  std::map<size_t, Turnstile::Ticket> tickets_;
  std::vector<size_t> admitted_;
};

TEST_F(TurnstileTest, AdmitsTheOldestThatStillWaitsAsOneLeavesAndNoSooner) {
  for (size_t upload : {4, 3, 2, 1, 0}) join(upload, NodeId{1});
  EXPECT_THAT(admitted(), ElementsAre(0, 1));
  tickets_.erase(2);
  tickets_.erase(0);
  EXPECT_THAT(admitted(), ElementsAre(3));
}

TEST_F(TurnstileTest, NeitherOnePeersCrowdNorAHugeUploadHoldsUpAnother) {
  join(0, NodeId{1}, 1);
  for (size_t upload = 1; upload < 100; ++upload) join(upload, NodeId{1});
  join(100, NodeId{2});
  EXPECT_THAT(admitted(), ElementsAre(1, 100));
}

TEST_F(TurnstileTest, WhatParkingCannotHoldWaitsInAFileAndComesBackInOrder) {
  const ScratchFolder folder;
  const std::filesystem::path& path = folder.path();
  Turnstile::Parking others(turnstile_);
  ASSERT_TRUE(others.resize(Turnstile::kParkedBytes - 25'000));
  Remainder remainder(time_, turnstile_, path);
  std::string sent;
  for (const char letter : {'a', 'b', 'c', 'd', 'e', 'f', 'g'}) {
    sent.append(10'000, letter);
    remainder.add(Buffer::copy_of(as_bytes(sent).last(10'000)));
    remainder.park([](const Status& parked) { EXPECT_TRUE(parked); });
    time_.run_for(1s);
  }
  EXPECT_TRUE(others.resize(Turnstile::kParkedBytes - 10'000));
  EXPECT_TRUE(std::filesystem::is_empty(path));
  std::string taken;
  for (const size_t bytes : {65'000, 5'000}) {
    remainder.take(bytes, [&](auto pieces) { taken += as_text(flatten(pieces.value()).view()); });
    time_.run_for(1s);
  }
  EXPECT_TRUE(taken == sent);
}

}  // namespace
}  // namespace relaymesh::gateway
