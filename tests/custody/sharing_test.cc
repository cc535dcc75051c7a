// Room is counted as the disk uses it, a stuck peer leaves some for the others, and it always comes back.

#include "custody/two_banks.h"

namespace relaymesh::testing::sharing_test {
namespace {

using Code = custody::Refusal::Code;

constexpr uint64_t kReserveBytes = 128 << 20;

/// Alpha also sends to gamma, which takes nothing.
class Sharing : public ::testing::Test, public TwoBanks {
 protected:
  static constexpr NodeId kGamma{2};

  void add_stuck_peer() {
    change_map([](network::Map& next) {
      auto nodes = next.network.nodes();
      nodes.push_back({"gamma", network::NodeKind::kSite});
      next.network = network::Network(nodes, {}, {{.from = kAlpha, .to = kBeta}, {.from = kAlpha, .to = kGamma}});
      next.enrolments.push_back({.address = "gamma:1", .keys = {key_of(kGamma).public_key()}});
    });
    Bank gamma{.id = kGamma, .disk = SimulatedDisk()};
    ASSERT_TRUE(start(gamma));
    const FakeChannel heard(time, alpha->source_for(kGamma), gamma->sink_for(kAlpha));
    time.run_for(2s);
  }

  Answer put_to_stuck_peer(const std::string& id, size_t bytes) {
    RM_ASSIGN(auto upload, alpha->begin_upload(kGamma, {.id = id, .bytes = bytes}));
    RM_TRY(await<void>([&](auto ready) { upload->write(Buffer::copy_of(content(id, bytes)), ready); }));
    return await<std::optional<custody::Receipt>>([&](auto reply) { alpha->submit(std::move(upload), 0s, reply); });
  }

  void give_alpha(uint64_t bytes) {
    alpha.disk.set_capacity(kReserveBytes + bytes);
    time.run_for(4s);
  }
};

TEST_F(Sharing, OneLargeBatchLeavesAFifthOfTheSpool) {
  alpha.options.spool_bytes = 1'000'000;
  restart(alpha);
  connect();
  add_stuck_peer();
  EXPECT_THAT(put_to_stuck_peer("too large", 999'500), IsRefused(Code::kTooLarge));
  EXPECT_THAT(put_to_stuck_peer("large", 800'000), IsNotYet());
  EXPECT_THAT(put_sized("all the rest", 200'000), IsRefused(Code::kSpoolFull));
  EXPECT_THAT(put_sized("a", 160'000), HasReceipt(1));
}

TEST_F(Sharing, OneLargeBatchLeavesAFifthOfTheDisk) {
  add_stuck_peer();
  give_alpha(2'000'000);
  EXPECT_FALSE(put_to_stuck_peer("too large", 1'950'000));
  EXPECT_THAT(put_to_stuck_peer("large", 1'550'000), IsNotYet());
  EXPECT_THAT(put_sized("a", 300'000), HasReceipt(1));
}

TEST_F(Sharing, SmallBatchesThatComeOneByOneLeaveAFifthOfTheDisk) {
  add_stuck_peer();
  give_alpha(2'000'000);
  size_t taken = 0;
  while (put_to_stuck_peer(std::to_string(taken), 200)) ++taken;
  EXPECT_GT(taken, 1'400'000 / store::kPageBytes);
  restart(alpha);
  connect();
  EXPECT_THAT(put_sized("a", 280'000), HasReceipt(1));
}

TEST_F(Sharing, RetainedSmallBatchesGiveWayWithTheirWholePages) {
  give_alpha(2'000'000);
  for (const std::string& id : numbered("small", 300)) put_all({id});
  ASSERT_TRUE(collect(300));
  EXPECT_THAT(put_sized("large", 1'400'000), HasReceipt(301));
}

TEST_F(Sharing, AnUploadOfUnknownLengthMayTakeWhatOneOfKnownLengthMay) {
  set_sessions({{.from = kAlpha, .to = kBeta}, {.from = kBeta, .to = kAlpha}});
  put_all({"uncollected"});
  give_alpha(5'000'000);
  EXPECT_THAT(put({.id = "streamed"}, content("streamed", 3'000'000)), HasReceipt(2));
}

TEST_F(Sharing, ASpoolThatFilledWithNamesUnderOneHeadTakesBatchesAgain) {
  alpha.options = {.retention = 1s, .name_retention = 1s, .max_names = 20};
  restart(alpha);
  connect();
  channel.reset();
  uint64_t taken = 0;
  while (put(std::to_string(taken), 0s)) ++taken;
  connect();
  ASSERT_TRUE(collect(taken));
  time.run_for(20s);
  EXPECT_THAT(put("next"), HasReceipt(taken + 1));
}

TEST_F(Sharing, AWipedSenderLearnsEveryNameThatItHeldWhicheverSessionFillsFirst) {
  alpha.options.max_names = 100;
  restart(alpha);
  connect();
  put_all(numbered("pay", 70));
  ASSERT_TRUE(collect(70));
  restart(alpha, {});
  add_stuck_peer();
  for (const std::string& id : numbered("other", 20)) ASSERT_THAT(put_to_stuck_peer(id, 1), IsNotYet());
  connect();
  EXPECT_THAT(put("pay1"), HasReceipt(1));
}

TEST_F(Sharing, ShortRunsCountTowardsRetention) {
  beta.options.retention = 100s;
  put_all({"a"});
  ASSERT_TRUE(collect(1));
  const auto run = [&](int times) {
    for (int i = 0; i < times; ++i) {
      restart(beta);
      time.run_for(15s);
    }
  };
  run(6);
  EXPECT_TRUE(get(1));
  run(4);
  EXPECT_THAT(get(1), IsRefused(Code::kExpired));
}

}  // namespace
}  // namespace relaymesh::testing::sharing_test
