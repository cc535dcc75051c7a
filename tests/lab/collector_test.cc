#include "lab/banks/collector.h"

#include <gtest/gtest.h>

#include "lab/hand_gateway.h"
#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

/// The run ends while the collector waits for a batch that has a receipt.
class CollectorTest : public ::testing::Test {
 protected:
  CollectorTest() {
    board->set_trace_start(time.now());
    collector.emplace(BankContext{{workload, *board, PayloadKind::kRandom, 1000}, time, gateway, progress}, 0);
    collector->finish(1, [] {});
  }

  [[nodiscard]] bool is_unread() const {
    Record record;
    collector->write_to(record);
    return !record.unread.empty();
  }

  testing::VirtualTime time;
  Workload workload{three_paths(), {{0, 0, 100}}, {}};
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  HandGateway gateway;
  Progress progress;
  std::optional<Collector> collector;
};

TEST_F(CollectorTest, NeitherSilenceNorAnErrorNorAnAnswerToAnEarlierQuestionDeniesABatch) {
  EXPECT_TRUE(is_unread());
  gateway.answer(0, 204);
  EXPECT_TRUE(is_unread());
  gateway.answer(1, 503);
  EXPECT_TRUE(is_unread());
}

TEST_F(CollectorTest, AsksAgainWithNoWaitSoThatAMissingBatchIsDeniedAtOnce) {
  ASSERT_EQ(gateway.calls.size(), 2U);
  EXPECT_TRUE(gateway.calls[1].first.ends_with("/1/onward?wait=0"));
  gateway.answer(1, 204);
  EXPECT_FALSE(is_unread());
}

}  // namespace
}  // namespace relaymesh::lab
