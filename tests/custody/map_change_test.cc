#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

/// One batch has a receipt and is not collected, and one is pending.
class MapChange : public ::testing::Test, public TwoBanks {
 protected:
  MapChange() {
    put_all({"stored"});
    time.run_for(2s);
    channel.reset();
    EXPECT_THAT(put("pending", 0s), IsNotYet());
  }

  void leave(Bank& bank) {
    kill(bank);
    change_map([&](network::Map& next) {
      network::Enrolment& enrolment = next.enrolments[index(bank.id)];
      enrolment = {.former_keys = enrolment.keys};
    });
    set_sessions({});
    time.run_for(1s);
  }

  /// With an empty disk, in a map of format 1. No later `map sign` lets another firm take the id.
  void join(Bank& bank, uint8_t key_generation) {
    bank.key_generation = key_generation;
    change_map([&](network::Map& next) {
      next.enrolments[index(bank.id)].address = "again:1";
      next.enrolments[index(bank.id)].is_format_1 = true;
      next.enrolments[index(bank.id)].keys = {key_of(bank.id, key_generation).public_key()};
    });
    set_sessions({{.from = kAlpha, .to = kBeta}});
    restart(bank, {});
    restart(&bank == &alpha ? beta : alpha);
    connect(10s);
  }
};

TEST_F(MapChange, ARevokedBankIsToldThatCause) {
  set_sessions({});
  change_map([](network::Map& next) {
    network::Enrolment& own = next.enrolments[index(kAlpha)];
    own.former_keys = std::exchange(own.keys, {});
  });
  EXPECT_THAT(put("a").error().message, ::testing::HasSubstr("revoked alpha"));
}

TEST_F(MapChange, ARemovedSessionKeepsItsBatchesInSightAndDeliversThemWhenItReturns) {
  set_sessions({});
  restart(alpha);
  restart(beta);
  EXPECT_THAT(alpha->outbox_peers(), ElementsAre(kBeta));
  EXPECT_THAT(beta->inbox_peers(), ElementsAre(kAlpha));
  EXPECT_THAT(put("stored"), HasReceipt(1));
  EXPECT_EQ(alpha->list_sent(kBeta, 0).value().size(), 2);
  EXPECT_THAT(receipt("pending", 0s), IsNotYet());
  EXPECT_THAT(alpha->outbox_stats(kBeta).problem, HasSubstr("left the map"));
  EXPECT_THAT(put("new"), IsRefused(Code::kUnknownPeer));
  EXPECT_THAT(inbox(), ElementsAre("stored"));
  EXPECT_THAT(get(2), IsRefused(Code::kCatchingUp)) << "its disk could be an old one";
  EXPECT_TRUE(collect(1));

  set_sessions({{.from = kAlpha, .to = kBeta}});
  connect();
  EXPECT_THAT(receipt("pending"), HasReceipt(2));
}

TEST_F(MapChange, AClosingSessionDeliversWhatItHasAndTakesNothingNew) {
  set_sessions({{.from = kAlpha, .to = kBeta, .closing = true}});
  connect();
  EXPECT_THAT(put("new"), IsRefused(Code::kClosing));
  EXPECT_THAT(put("pending"), HasReceipt(2));
  EXPECT_THAT(inbox(), ElementsAre("stored", "pending"));
}

TEST_F(MapChange, AClosingSessionDoesNotRefuseADeliveredBatchThatAnEmptyDiskDoesNotKnow) {
  set_sessions({{.from = kAlpha, .to = kBeta, .closing = true}});
  restart(alpha, {});
  EXPECT_THAT(put("stored", 0s), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_THAT(put("stored"), HasReceipt(1));
}

TEST_F(MapChange, AnotherFirmUnderTheReceiversIdIsSentNothing) {
  leave(beta);
  join(beta, 1);
  EXPECT_EQ(channel->stream_bytes, 0);
  EXPECT_THAT(channel->aborted, ::testing::Optional(HasSubstr("one firm for ever")));
  EXPECT_THAT(put("new"), IsRefused(Code::kClosing));
  EXPECT_THAT(receipt("pending", 0s), IsNotYet());
  EXPECT_THAT(alpha.log, Contains("peer_is_another_firm"));
}

TEST_F(MapChange, AnotherFirmUnderTheSendersIdIsToldNothing) {
  leave(alpha);
  join(alpha, 1);
  EXPECT_TRUE(channel->aborted);
  EXPECT_EQ(channel->answer_bytes, 0);
  EXPECT_THAT(inbox(), ElementsAre("stored"));
}

TEST_F(MapChange, AMapThatNeverKnewTheOldKeyShowsAnotherFirm) {
  change_map([](network::Map& next) { next.enrolments[index(kBeta)].keys.clear(); });
  join(beta, 1);
  EXPECT_THAT(inbox(), IsEmpty());
}

TEST_F(MapChange, ABankThatReturnsWithItsKeyIsTheSameFirm) {
  leave(beta);
  join(beta, 0);
  EXPECT_THAT(inbox(), ElementsAre("stored", "pending"));
}

TEST_F(MapChange, ABankThatReturnedAndRotatedUnseenIsTheSameFirm) {
  leave(beta);
  kill(alpha);
  beta.key_generation = 1;
  change_map([&](network::Map& next) {
    next.enrolments[index(kBeta)].address = "again:1";
    next.enrolments[index(kBeta)].keys = {key_of(kBeta, 1).public_key()};
  });
  set_sessions({{.from = kAlpha, .to = kBeta}});
  restart(alpha);
  restart(beta);
  connect(10s);
  EXPECT_THAT(receipt("pending"), HasReceipt(2));
}

TEST_F(MapChange, AShardListsNoPeerWhoseNameHasGoneToAnothersPlace) {
  set_sessions({});
  restart(alpha);
  EXPECT_THAT(alpha->outbox_peers(), ElementsAre(kBeta));
  alpha.options.serves = [](NodeId peer) { return peer != kBeta; };
  restart(alpha);
  EXPECT_THAT(alpha->outbox_peers(), IsEmpty());
}

TEST_F(MapChange, ABankIsTheSameFirmAfterTheOperatorHasUndoneAThiefsMap) {
  network::Enrolment own;
  change_map([&](network::Map& next) {
    network::Enrolment& enrolment = next.enrolments[index(kBeta)];
    own = enrolment;
    enrolment.former_keys = std::exchange(enrolment.keys, {key_of(kBeta, 9).public_key()});
  });
  time.run_for(1s);
  restart(alpha);
  change_map([&](network::Map& next) { next.enrolments[index(kBeta)] = own; });
  connect();
  EXPECT_THAT(receipt("pending"), HasReceipt(2));
}

TEST_F(MapChange, ABankThatStaysMayReplaceItsKeyInOneStep) {
  replace_key(beta);
  revoke_former_keys(beta);
  connect();
  EXPECT_THAT(receipt("pending"), HasReceipt(2));
}

}  // namespace
}  // namespace relaymesh::testing
