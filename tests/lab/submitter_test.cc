#include "lab/banks/submitter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/hand_gateway.h"
#include "lab/small_world.h"
#include "support/virtual_time.h"

namespace relaymesh::lab {
namespace {

TEST(Submitter, ABacklogIsSubmittedWholeAndHoldsOnlyAFewConnections) {
  constexpr size_t kBatches = 100;
  testing::VirtualTime time;
  const Workload workload{three_paths(), std::vector<Batch>(kBatches, {0, 0, 100}), {}};
  const std::unique_ptr<Board> board = Board::create(6, 6).value();
  board->set_trace_start(time.now());
  HandGateway gateway;
  Progress progress;
  WaitingRoom room{.places = 4};
  const Submitter submitter({{workload, *board, PayloadKind::kRandom, 100'000}, time, gateway, progress}, 0, 8, room,
                            {{"a"}, {"b"}});

  const auto answer = [&](std::string_view target, int status, std::string_view list, size_t after, size_t through) {
    ASSERT_EQ(gateway.calls.back().first, target);
    EXPECT_EQ(std::ranges::count_if(gateway.calls, [](const auto& call) { return call.second != nullptr; }), 1);
    std::vector<std::string> items;
    for (size_t i = after; i < through; ++i)
      items.push_back(fmt::format(R"({{"id":"{}","seq":{},"status":202}})", batch_id(i), i + 1));
    const std::string body = fmt::format(R"({{"{}":[{}]}})", list, fmt::join(items, ","));
    std::exchange(gateway.calls.back().second, nullptr)(io::HttpResponse::json(status, body));
  };
  answer("/v1/outbox/b?wait=0.0", 202, "batches", 0, kBatches);
  EXPECT_EQ(progress.acknowledged, 0);
  answer("/v1/receipts/b?after=0&wait=60", 200, "receipts", 0, 40);
  EXPECT_EQ(progress.acknowledged, 40);

  // With no receipt in all that time, the rest are submitted again.
  answer("/v1/receipts/b?after=40&wait=60", 200, "receipts", 0, 0);
  answer("/v1/outbox/b?wait=0.0", 202, "batches", 40, kBatches);
  answer("/v1/receipts/b?after=40&wait=60", 200, "receipts", 40, kBatches);
  EXPECT_EQ(progress.acknowledged, kBatches);
  EXPECT_EQ(room.taken, 0);
}

class LargeBacklog : public ::testing::Test {
 protected:
  static constexpr size_t kBatches = 100;

  LargeBacklog() {
    board->set_trace_start(time.now());
    submitter = std::make_unique<Submitter>(
        BankContext{{workload, *board, PayloadKind::kRandom, 100'000}, time, gateway, progress}, 0, 8, room,
        ReceiptChecker{{"a"}, {"b"}});
  }

  void answer(size_t call, int status, std::string_view body) {
    std::exchange(gateway.calls.at(call).second, nullptr)(io::HttpResponse::json(status, body));
  }

  testing::VirtualTime time;
  Workload workload{three_paths(), std::vector<Batch>(kBatches, {0, 0, 1'000'000}), {}};
  std::unique_ptr<Board> board = Board::create(6, 6).value();
  WaitingRoom room{.places = 4};
  Progress progress;
  HandGateway gateway;
  std::unique_ptr<Submitter> submitter;
};

TEST_F(LargeBacklog, IsSubmittedOneByOneAndHoldsOnlyAFewConnections) {
  for (size_t call = 0; call < gateway.calls.size(); ++call) {
    if (gateway.calls[call].first.ends_with("wait=0.0")) answer(call, 202, fmt::format(R"({{"seq":{}}})", call + 1));
  }
  // Three wait for their own receipts, and one request for those of the rest.
  EXPECT_EQ(gateway.calls.size(), kBatches + 1);
  EXPECT_EQ(std::ranges::count_if(gateway.calls, [](const auto& call) { return call.second != nullptr; }), 4);
}

TEST_F(LargeBacklog, TakesNoOtherBatchsReceiptForTheSameNumber) {
  answer(0, 202, R"({"seq":1})");
  const auto poll =
      std::ranges::find_if(gateway.calls, [](const auto& call) { return call.first.starts_with("/v1/receipts"); });
  answer(poll - gateway.calls.begin(), 200, R"({"receipts":[{"id":"other","seq":1}]})");
  EXPECT_EQ(progress.acknowledged, 0);
}

TEST_F(LargeBacklog, RecordsEachRefusalAndDoubtForTheVerdict) {
  answer(0, 422, R"({"error":"infeasible"})");
  answer(1, 503, R"({"error":"checking_routes"})");
  answer(2, 503, R"({"error":"catching_up"})");
  Record record;
  submitter->write_to(record);
  EXPECT_EQ(record.refusals.size(), 2);
}

}  // namespace
}  // namespace relaymesh::lab
