// A store that takes over from one which had caught up, while the peer is down.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

class Briefed : public ::testing::Test, public TwoBanks {
 protected:
  void hand_over(Bank& bank) {
    const Bytes briefing = encode(bank->briefing());
    restart(bank);
    bank->take_briefing(custody::decode_briefing(briefing));
  }
};

TEST_F(Briefed, AnOutboxGoesOnSpooling) {
  put_all({"old"});
  for (const std::string id : {"first", "second"}) {
    hand_over(alpha);
    EXPECT_THAT(put(id, 0s), IsNotYet());
    EXPECT_THAT(receipt("first", 0s), IsNotYet());
    EXPECT_THAT(receipt("old", 0s), HasReceipt(1));
  }
  connect();
  EXPECT_THAT(inbox(), ::testing::ElementsAre("old", "first", "second"));
}

TEST_F(Briefed, AnOutboxStillCountsTheBatchesThatItMustFetch) {
  ASSERT_THAT(put_sized("large", 20'000'000), HasReceipt(1));
  restart(alpha, {});
  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return !alpha->outbox_stats(kBeta).catching_up; }, 1min));
  ASSERT_EQ(alpha->outbox_stats(kBeta).batches_to_fetch, 1);
  hand_over(alpha);
  ASSERT_FALSE(alpha->outbox_stats(kBeta).catching_up);
  EXPECT_EQ(alpha->outbox_stats(kBeta).batches_to_fetch, 1);
}

TEST_F(Briefed, AnOutboxStillRefusesWhatItsPeerCouldNeverTake) {
  beta.disk.set_capacity(200 << 20);
  time.run_for(5s);
  connect();
  hand_over(alpha);
  EXPECT_THAT(put({.id = "large", .bytes = 190 << 20}, {}, 0s), IsRefused(Code::kTooLarge));
}

TEST_F(Briefed, AnInboxGoesOnAnswering) {
  put_all({"first", "second"});
  ASSERT_TRUE(collect(1));
  for (int round = 0; round < 2; ++round) {
    hand_over(beta);
    EXPECT_THAT(get(3), IsNotYet());
    EXPECT_EQ(beta->collection(kAlpha).value().seq, 1);
  }
}

TEST_F(Briefed, NoInboxOrOutboxAnswersIfItsForerunnerHadNotCaughtUp) {
  put_all({"old"});
  for (Bank* bank : {&alpha, &beta}) {
    restart(*bank);
    hand_over(*bank);
  }
  EXPECT_THAT(put("new", 0s), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(get(2), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(beta->collection(kAlpha), IsRefused(Code::kCatchingUp));
}

}  // namespace
}  // namespace relaymesh::testing
