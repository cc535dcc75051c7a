#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Code = custody::Refusal::Code;

class Recovery : public ::testing::Test, public TwoBanks {
 protected:
  SimulatedDisk::Image backup(Bank& bank) {
    time.run_for(3s);
    return bank.disk.snapshot();
  }

  void keep_for(Bank& bank, Duration bytes, Duration names) {
    bank.options.retention = bytes;
    bank.options.name_retention = names;
    restart(bank);
    connect();
  }

  /// Leaves the batches pending, and returns the sender's disk as it then is.
  SimulatedDisk::Image backup_with_pending(const std::vector<std::string>& ids) {
    channel.reset();
    for (const std::string& id : ids) EXPECT_THAT(put(id, 0s), IsNotYet());
    return backup(alpha);
  }

  custody::Fork fork() { return alpha->fork(kBeta).value_or(custody::Fork{}); }

  std::vector<std::string> in_doubt() {
    std::vector<std::string> ids;
    for (const custody::Doubt& doubt : fork().in_doubt) ids.push_back(doubt.batch.id);
    return ids;
  }

  /// Both gateways go back to "a" and carry "x", and then the sender's disk with "b" and "c" returns.
  void make_fork() {
    put_all({"a"});
    const auto early_alpha = backup(alpha);
    const auto early_beta = backup(beta);
    put_all({"b", "c"});
    const auto late_alpha = backup(alpha);
    restart(alpha, early_alpha);
    restart(beta, early_beta);
    connect();
    put_all({"x"});
    restart(alpha, late_alpha);
    connect();
  }
};

TEST_F(Recovery, AfterAStartNothingIsNumberedOrDeniedUntilThePeerIsHeard) {
  put_all({"a"});
  time.run_for(2s);
  restart(alpha);
  restart(beta);
  EXPECT_THAT(put("b"), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(receipt("b"), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(alpha->list_sent(kBeta, 0), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(alpha->find_sent(kBeta, "a"), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(get(2, 1s), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(beta->list(kAlpha, 1), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(inbox(), ElementsAre("a"));
  connect();
  EXPECT_THAT(get(2), IsNotYet());
  EXPECT_THAT(put("b"), HasReceipt(2));
}

TEST_F(Recovery, AWipedReceiverIsRefilledBeforeItSaysNothingNewer) {
  const std::vector<std::string> ids = numbered("a", 3000);
  put_all(ids);
  const crypto::Digest chain = value_of(get(3000)).info.chain;
  ASSERT_TRUE(collect(10));
  time.run_for(2s);
  restart(beta, {});
  connect(0s);
  while (beta->inbox_stats(kAlpha).last_seq < 3000) {
    ASSERT_THAT(get(3000), IsRefused(Code::kCatchingUp));
    time.run_for(1ms);
  }
  EXPECT_EQ(inbox(), std::vector(ids.begin() + 10, ids.end()));
  EXPECT_THAT(get(10), IsRefused(Code::kExpired));
  EXPECT_EQ(value_of(get(3000)).info.chain, chain);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 10);
}

TEST_F(Recovery, AWipedReceiverIsRefilledFromASignedCheckpoint) {
  keep_for(alpha, 1s, 20s);
  put_all(numbered("forgotten", 70));
  ASSERT_TRUE(collect(70));
  time.run_for(15s);
  put_all({"expired"});
  ASSERT_TRUE(collect(71));
  put_all({"kept"});
  time.run_for(10s);
  ASSERT_FALSE(alpha->knows(kBeta, "forgotten70"));
  const crypto::Digest chain = value_of(get(71)).info.chain;

  restart(beta, {});
  connect();
  EXPECT_THAT(get(1), IsRefused(Code::kExpired));
  EXPECT_THAT(get(71), IsRefused(Code::kExpired));
  EXPECT_EQ(value_of(get(72, 0s, chain)).info.id, "kept");
  put_all(numbered("new", 100));
  EXPECT_TRUE(custody::verify(value_of(receipt("new1")), *map));
}

TEST_F(Recovery, AWipedSenderLearnsTheNamesAndReissuesNoNumber) {
  std::vector<std::string> ids = numbered(std::string(200, 'n'), 1500);
  put_all(ids);
  restart(alpha, {});
  connect(0s);
  while (alpha->outbox_stats(kBeta).catching_up) {
    ASSERT_THAT(put("next"), IsRefused(Code::kCatchingUp));
    time.run_for(1ms);
  }
  EXPECT_THAT(put("next"), HasReceipt(1501));
  EXPECT_THAT(put(ids[6]), HasReceipt(7));
  EXPECT_TRUE(custody::verify(value_of(receipt(ids[6])), *map));
  EXPECT_THAT(put({.id = ids[6]}, content("other")), IsRefused(Code::kIdConflict));
}

TEST_F(Recovery, AWipedSenderFetchesBackWhatIsUncollected) {
  put_all({"collected", "small"});
  EXPECT_THAT(put({.id = "empty"}, Bytes()), HasReceipt(3));
  EXPECT_THAT(put({.id = "large"}, content("large", 700'000)), HasReceipt(4));
  ASSERT_TRUE(collect(1));
  restart(alpha, {});
  connect(10s);
  EXPECT_EQ(alpha->outbox_stats(kBeta).batches_to_fetch, 0);
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 700'100);
  restart(alpha);
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("small", "empty", "large"));
}

TEST_F(Recovery, BatchesAreLeftToFetchUntilTheyAreSyncedWhateverBecomesOfTheChannel) {
  ASSERT_THAT(put({.id = "large"}, content("large", 3'000'000)), HasReceipt(1));
  const auto left = [&] { return alpha->outbox_stats(kBeta).batches_to_fetch; };
  restart(alpha, {});
  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return left() == 1; }, 1s));
  restart(beta);
  time.run_for(10s);
  EXPECT_EQ(left(), 1);

  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return left() == 0; }, 60s));
  restart(alpha);
  restart(beta, {});
  connect(10s);
  EXPECT_THAT(inbox(), ElementsAre("large"));
}

TEST_F(Recovery, ARestoredSenderRenumbersWhatHasNoReceipt) {
  put_all({"a"});
  const auto with_pending = backup_with_pending({"p", "q", "r"});
  restart(alpha, {});
  connect();
  put_all({"x", "q"});
  restart(alpha, with_pending);
  EXPECT_TRUE(alpha->knows(kBeta, "p"));
  EXPECT_THAT(receipt("q", 0s), IsRefused(Code::kCatchingUp)) << "the old disk has it as pending, after its receipt";
  connect(0s);
  EXPECT_THAT(receipt("r"), HasReceipt(5));
  EXPECT_THAT(inbox(), ElementsAre("a", "x", "q", "p", "r"));
}

TEST_F(Recovery, PendingBatchesOlderThanTheReceiversNamesAreInDoubt) {
  beta.options.receipt_retention = 0s;
  keep_for(alpha, 1s, 1s);
  keep_for(beta, 1s, 1s);
  const auto with_pending = backup_with_pending({"p", "q"});
  // A head of the same run would vouch for them.
  restart(alpha);
  connect();
  put_all({"x", "y"});
  ASSERT_TRUE(collect(4));
  time.run_for(5s);
  restart(alpha, with_pending);
  connect();
  EXPECT_THAT(in_doubt(), ElementsAre("p", "q"));
  EXPECT_THAT(fork().reason, HasSubstr("oldest name"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).last_seq, 4);
  ASSERT_TRUE(resolve({}));
  EXPECT_THAT(put("y"), HasReceipt(4));
  EXPECT_THAT(put("z"), HasReceipt(5));
  // It was past its retention, and lasted only as the last name.
  EXPECT_THAT(put("y"), HasReceipt(6));
}

TEST_F(Recovery, OldPendingBatchesAreNotInDoubtIfTheSameRunWentOnToDeliverThem) {
  beta.options.receipt_retention = 0s;
  keep_for(alpha, 1s, 1s);
  keep_for(beta, 1s, 1s);
  const auto with_pending = backup_with_pending({"p", "q"});
  connect();
  put_all({"x", "y"});
  ASSERT_TRUE(collect(4));
  time.run_for(5s);
  restart(alpha, with_pending);
  connect();
  EXPECT_FALSE(alpha->fork(kBeta));
  EXPECT_THAT(put("y"), HasReceipt(4));
  EXPECT_THAT(put("z"), HasReceipt(5));
  EXPECT_THAT(inbox(), ElementsAre("z"));
}

TEST_F(Recovery, AWipedSenderCarriesOnFromTheReceiversOldestName) {
  keep_for(beta, 1s, 1s);
  put_all(numbered("a", 1000));
  ASSERT_TRUE(collect(990));
  time.run_for(5s);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("next"), HasReceipt(1001));
  time.run_for(2s);
  restart(beta, {});
  connect();
  EXPECT_EQ(inbox().size(), 11);
}

TEST_F(Recovery, APendingNameThatTheReceiverHasWithOtherBytesIsInDoubt) {
  const auto with_pending = backup_with_pending({"p", "q"});
  restart(alpha, {});
  connect();
  EXPECT_THAT(put({.id = "p"}, content("p", 50)), HasReceipt(1));
  restart(alpha, with_pending);
  connect();
  EXPECT_THAT(in_doubt(), ElementsAre("p"));
  EXPECT_THAT(resolve({"p"}), IsRefused(Code::kInvalid));
  ASSERT_TRUE(resolve({}));
  EXPECT_THAT(receipt("q"), HasReceipt(2));
}

TEST_F(Recovery, PreviousChainExposesARollbackOfBothGateways) {
  put_all({"a"});
  const auto early_alpha = backup(alpha);
  const auto early_beta = backup(beta);
  put_all({"b"});
  const crypto::Digest seen = value_of(get(2)).info.chain;
  EXPECT_THAT(get(3, 0s, seen), IsNotYet());
  restart(alpha, early_alpha);
  restart(beta, early_beta);
  EXPECT_THAT(get(3, 0s, seen), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_THAT(get(3, 0s, seen), IsRefused(Code::kForked));
  put_all({"x", "y"});
  EXPECT_THAT(get(3, 0s, seen), IsRefused(Code::kForked));
}

TEST_F(Recovery, AForkStopsTheSessionAcrossRestarts) {
  make_fork();
  restart(alpha);
  connect();
  EXPECT_TRUE(alpha->outbox_stats(kBeta).forked);
  EXPECT_EQ(fork().agreed_seq, 1);
  EXPECT_THAT(in_doubt(), ElementsAre("b", "c"));
  EXPECT_THAT(put("d"), IsRefused(Code::kForked));
  EXPECT_THAT(get(3, 5s), IsRefused(Code::kForked));
  EXPECT_THAT(inbox(), ElementsAre("a", "x"));
}

TEST_F(Recovery, ResolvingAForkResendsWhatTheOperatorNames) {
  make_fork();
  EXPECT_THAT(resolve({"a"}), IsRefused(Code::kInvalid));
  ASSERT_TRUE(resolve({"c"}));
  restart(alpha);
  connect();
  EXPECT_THAT(put("d"), HasReceipt(4));
  EXPECT_THAT(receipt("b"), IsRefused(Code::kUnknownBatch));
  EXPECT_THAT(inbox(), ElementsAre("a", "x", "c", "d"));
  EXPECT_THAT(get(5), IsNotYet());
  EXPECT_THAT(resolve({}), IsRefused(Code::kInvalid));
}

TEST_F(Recovery, ThePeersEpochOutlivesTheSendersDiskButNotARestartOfThePeer) {
  put_all({"a"});
  const std::string epoch = alpha->outbox_stats(kBeta).peer_epoch;
  restart(alpha, {});
  connect();
  EXPECT_EQ(alpha->outbox_stats(kBeta).peer_epoch, epoch);
  restart(beta);
  connect();
  EXPECT_NE(alpha->outbox_stats(kBeta).peer_epoch, epoch);
}

TEST_F(Recovery, NoForkIsResolvedBeforeThePeerHasHeardOfIt) {
  make_fork();
  for (const bool peer_vanishes : {true, false}) {
    const std::string epoch = alpha->outbox_stats(kBeta).peer_epoch;
    restart(alpha);
    connect(0s);
    ASSERT_TRUE(time.run_until([&] { return alpha->fork(kBeta).has_value(); }, 5s));
    const auto resolved = await<void>([&](auto reply) {
      alpha->resolve(kBeta, {}, reply);
      if (peer_vanishes) channel.reset();
    });
    ASSERT_EQ(resolved.has_value(), !peer_vanishes);
    if (peer_vanishes) continue;
    restart(alpha, {});
    connect();
    EXPECT_NE(alpha->outbox_stats(kBeta).peer_epoch, epoch);
  }
}

TEST_F(Recovery, WhenBothCopiesAreLostTheSessionStopsUntilTheBankSendsThemAgain) {
  put_all({"a", "b"});
  restart(alpha, {});
  connect(0s);
  ASSERT_TRUE(time.run_until([&] { return !alpha->outbox_stats(kBeta).catching_up; }, 5s));
  restart(beta, {});
  connect();
  EXPECT_THAT(in_doubt(), ElementsAre("a", "b"));
  EXPECT_THAT(get(1), IsRefused(Code::kForked));
  put_all({"a", "b"});
  time.run_for(2s);
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  EXPECT_FALSE(alpha->fork(kBeta));
}

TEST_F(Recovery, ACheckpointNeverSkipsBatchesThatTheReceiverHoldsUncollected) {
  keep_for(alpha, 1s, 1s);
  put_all({"a"});
  const auto early_beta = backup(beta);
  put_all({"b", "c", "d"});
  ASSERT_TRUE(collect(3));
  time.run_for(5s);
  restart(beta, early_beta);
  connect();
  EXPECT_THAT(fork().reason, HasSubstr("collected through 1"));
  EXPECT_TRUE(fork().ends_by_itself);
  EXPECT_THAT(inbox(), ElementsAre("a"));
  ASSERT_TRUE(collect(1));
  time.run_for(5s);
  EXPECT_THAT(inbox(), ElementsAre("a", "d"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 3);
  EXPECT_THAT(put("e"), HasReceipt(5));
}

TEST_F(Recovery, ARefillKeepsOnlyTheNamesThatFit) {
  put_all(numbered("a", 100));
  ASSERT_TRUE(collect(99));
  time.run_for(2s);
  beta.options.max_names = 20;
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a100"));
  EXPECT_TRUE(beta->find_received(kAlpha, "a99"));
  EXPECT_FALSE(beta->find_received(kAlpha, "a80"));
}

TEST_F(Recovery, EitherDiskIsMadeGoodAfterBothKeysAreReplacedAndThenRevoked) {
  put_all({"a", "b"});
  ASSERT_TRUE(collect(1));
  for (Bank* bank : {&alpha, &beta}) {
    replace_key(*bank);
    time.run_for(3s);
    revoke_former_keys(*bank);
  }
  for (Bank* bank : {&beta, &alpha}) {
    restart(*bank, {});
    connect();
    EXPECT_FALSE(alpha->fork(kBeta));
  }
  EXPECT_THAT(put("c"), HasReceipt(3));
  EXPECT_THAT(inbox(), ElementsAre("b", "c"));
}

TEST_F(Recovery, AWipedSenderFetchesManySmallBatchesInEachRoundTrip) {
  put_all(numbered("a", 3000));
  restart(alpha, {});
  connect();
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 300'000);
}

/// With a session from beta to alpha too, whose stream is much faster than answers are.
class WayBack : public Recovery {
 protected:
  WayBack() {
    beta.options.compression = {custody::Compression::kFull};
    set_sessions({{.from = kAlpha, .to = kBeta}, {.from = kBeta, .to = kAlpha}});
    restart(beta);
    connect();
    for (const std::string& id : ids) EXPECT_TRUE(put({.id = id}, Bytes(kBytes, 'x'), 0s));
    EXPECT_THAT(receipt(ids.back()), HasReceipt(ids.size()));
    restart(alpha, {});
    open_way_back();
    connect(0s);
    EXPECT_TRUE(time.run_until([&] { return left() > 0; }, 1s));
  }

  void open_way_back() {
    back.emplace(time, beta->source_for(kAlpha), alpha->sink_for(kBeta));
    back->window_bytes = 2'000'000;
  }
  uint64_t left() { return alpha->outbox_stats(kBeta).batches_to_fetch; }

  void expect_two_copies() {
    ASSERT_TRUE(time.run_until([&] { return left() == 0; }, 1min));
    back.reset();
    restart(alpha);
    restart(beta, {});
    connect(20s);
    for (uint64_t seq = 1; seq <= ids.size(); ++seq) ASSERT_TRUE(value_of(get(seq)).bytes == Bytes(kBytes, 'x'));
  }

  static constexpr size_t kBytes = 300'000;
  const std::vector<std::string> ids = numbered("a", 50);
  std::optional<FakeChannel> back;
};

TEST_F(WayBack, BringsMostOfTheBytesAndDoesNotCompressThem) {
  ASSERT_TRUE(time.run_until([&] { return left() == 0; }, 1min));
  EXPECT_GT(back->stream_bytes, 45 * kBytes);
  EXPECT_LT(channel->answer_bytes, 10 * kBytes);
  expect_two_copies();
}

TEST_F(WayBack, CarriesThePeersOwnBatchesInBetween) {
  time.run_for(100ms);
  auto upload = beta->begin_upload(kAlpha, {.id = "reply"}).value();
  EXPECT_THAT(await<std::optional<custody::Receipt>>([&](auto reply) { beta->submit(std::move(upload), 9s, reply); }),
              HasReceipt(1));
  EXPECT_GT(left(), 10);
  expect_two_copies();
}

TEST_F(WayBack, LeavesTheRestToQuestionsIfItLiesOrCloses) {
  back->corrupt = [](const Buffer& bytes) {
    return bytes.size() < 1000 ? bytes : Buffer::copy_of(Bytes(bytes.size()));
  };
  time.run_for(200ms);
  EXPECT_GT(back->stream_bytes, kBytes);
  back.reset();
  expect_two_copies();
}

TEST_F(Recovery, ANewChannelAtAnyMomentNeitherRepeatsNorSkips) {
  const std::vector<std::string> ids = numbered("a", 120);
  for (size_t i = 0; i < ids.size(); ++i) {
    ASSERT_TRUE(put({.id = ids[i]}, content(ids[i], 20'000), 0s));
    time.run_for(FakeChannel::kDelay + i * 20us - 1ms);
    connect(200ms);
  }
  EXPECT_THAT(receipt(ids.back()), HasReceipt(ids.size()));
  EXPECT_EQ(inbox(), ids);
}

}  // namespace
}  // namespace relaymesh::testing
