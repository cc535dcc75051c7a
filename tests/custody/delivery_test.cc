#include "custody/two_banks.h"
#include "store/segments.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

class Delivery : public ::testing::Test, public TwoBanks {
 protected:
  std::unique_ptr<custody::Upload> half_upload(const std::string& id) {
    auto upload = alpha->begin_upload(kBeta, {.id = id}).value();
    EXPECT_TRUE(await<void>([&](auto ready) { upload->write(Buffer::copy_of(content(id, 2'000'000)), ready); }));
    return upload;
  }

  void compress(custody::Compression compression = custody::Compression::kFull) {
    alpha.options.compression = {compression};
    restart(alpha);
    connect();
  }
};

TEST_F(Delivery, EverySizeArrivesExactWithAReceiptThatVerifies) {
  constexpr size_t kChunk = store::kChunkBytes;
  uint64_t seq = 0;
  for (const size_t size :
       std::vector<size_t>{0, 1, 255, 256, 16384, 16385, kChunk - 1, kChunk, kChunk + 1, 11 * kChunk}) {
    const std::string id = fmt::format("size-{}", size);
    const Bytes bytes = content(id, size);
    const custody::Receipt receipt = value_of(put({.id = id}, bytes));
    EXPECT_EQ(receipt.seq, ++seq);
    EXPECT_EQ(receipt.sha256, crypto::sha256(bytes));
    EXPECT_TRUE(custody::verify(receipt, *map));
    EXPECT_EQ(value_of(get(seq)).info.chain, receipt.chain);
    EXPECT_TRUE(value_of(get(seq)).bytes == bytes);
    EXPECT_EQ(channel->last_following, 0);
    EXPECT_FALSE(channel->awaits_status);
  }
  EXPECT_THAT(get(seq + 1), IsNotYet());
}

TEST_F(Delivery, ANameMeansOneBatchAcrossRestarts) {
  EXPECT_THAT(put("a"), HasReceipt(1));
  restart(alpha);
  connect();
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(put({.id = "a"}, content("other")), IsRefused(Code::kIdConflict));
  EXPECT_THAT(put("b"), HasReceipt(2));
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  EXPECT_THAT(receipt("c"), IsRefused(Code::kUnknownBatch));
}

TEST_F(Delivery, TwoUploadsOfOneNameAtOnceMakeOneBatch) {
  auto first = half_upload("a");
  EXPECT_THAT(put({.id = "a"}, content("a", 2'000'000)), HasReceipt(1));
  EXPECT_THAT(await<std::optional<custody::Receipt>>([&](auto reply) { alpha->submit(std::move(first), 9s, reply); }),
              HasReceipt(1));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 2'000'000);
}

TEST_F(Delivery, BadRequestsAreRefusedAndTakeNoNumber) {
  for (const std::string& id : std::vector<std::string>{"", "line\nbreak", "\xff", "\xc2\x85", std::string(256, 'x')}) {
    EXPECT_THAT(put(id), IsRefused(Code::kInvalid));
  }
  EXPECT_THAT(put({.id = "huge", .bytes = uint64_t{1} << 40}, Bytes()), IsRefused(Code::kTooLarge));
  EXPECT_THAT(put({.id = "short", .bytes = 200}, content("short")), IsRefused(Code::kInvalid));
  EXPECT_THAT(alpha->begin_upload(kAlpha, {.id = "a"}), IsRefused(Code::kUnknownPeer));
  EXPECT_THAT(get(0), IsRefused(Code::kInvalid));
  EXPECT_THAT(collect(1), IsRefused(Code::kInvalid));
  EXPECT_THAT(put("Zürich/" + std::string(247, 'x')), HasReceipt(1));
}

TEST_F(Delivery, AnUnfinishedUploadHoldsNoOneUpAndLeavesNoTrace) {
  auto slow = half_upload("slow");
  EXPECT_THAT(put("quick"), HasReceipt(1));
  slow.reset();
  EXPECT_THAT(receipt("slow"), IsRefused(Code::kUnknownBatch));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 100);
  EXPECT_THAT(inbox(), ElementsAre("quick"));
}

TEST_F(Delivery, AfterIsRefusedWithoutItsPredecessor) {
  EXPECT_THAT(put({.id = "b", .after = "a"}, content("b")), IsRefused(Code::kPredecessorMissing));
  EXPECT_THAT(put({.id = "b", .after = "b"}, content("b")), IsRefused(Code::kPredecessorMissing));
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(put({.id = "b", .after = "a"}, content("b")), HasReceipt(2));
}

TEST_F(Delivery, AfterWaitsAMomentForAPredecessorThatWasOvertaken) {
  time.schedule(time.now() + 200ms, [&] { start_put({.id = "a"}, content("a"), 0s, [](const Answer&) {}); });
  EXPECT_THAT(put({.id = "b", .after = "a"}, content("b")), HasReceipt(2));
}

TEST_F(Delivery, AfterWaitsForAPredecessorThatIsStillArriving) {
  auto slow = half_upload("a0");
  const std::vector<std::string> ids = numbered("a", 3000);
  size_t receipts = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    start_put({.id = ids[i], .after = fmt::format("a{}", i)}, content(ids[i]), 60s, [&, i](const Answer& answer) {
      EXPECT_THAT(answer, HasReceipt(i + 2));
      ++receipts;
    });
  }
  time.run_for(5s);
  EXPECT_THAT(inbox(), IsEmpty());
  alpha->submit(std::move(slow), 0s, [](const Answer&) {});
  EXPECT_TRUE(time.run_until([&] { return receipts == ids.size(); }, 60s));
}

TEST_F(Delivery, AfterIsRefusedWhenItsPredecessorIsCutShort) {
  auto slow = half_upload("a");
  time.schedule(time.now() + 2s, [&] { slow.reset(); });
  const Instant before = time.now();
  EXPECT_THAT(put({.id = "b", .after = "a"}, content("b")), IsRefused(Code::kPredecessorMissing));
  EXPECT_EQ(time.now() - before, 2s);
}

TEST_F(Delivery, BatchesAreSpooledWhileThePeerIsAway) {
  channel.reset();
  EXPECT_THAT(put("a", 1s), IsNotYet());
  EXPECT_THAT(put("b", 0s), IsNotYet());
  EXPECT_EQ(alpha->outbox_stats(kBeta).pending_bytes, 200);
  connect(0s);
  EXPECT_EQ(value_of(get(2, 60s)).info.id, "b");
  EXPECT_THAT(receipt("a"), HasReceipt(1));
}

TEST_F(Delivery, ManySmallBatchesShareSyncsAndCostFewBytesEach) {
  const uint64_t syncs = alpha.disk.syncs();
  const std::vector<std::string> ids = numbered("payments-2027-01-05-", 2500);
  put_all(ids);
  EXPECT_EQ(inbox(), ids);
  EXPECT_LT(alpha.disk.syncs() - syncs, 10);
  EXPECT_LE(channel->stream_bytes, ids.size() * (100 + 11));
}

TEST_F(Delivery, ARareCollectionSharesTheNextBatchsCommit) {
  put_all({"a"});
  time.run_for(2100ms);
  const uint64_t commits = beta->disk_stats().commits;
  bool collected = false;
  beta->collect(kAlpha, 1, [&](const custody::Outcome<void>& done) { collected = done.has_value(); });
  time.run_for(20ms);
  put_all({"b"});
  EXPECT_TRUE(collected);
  EXPECT_EQ(beta->disk_stats().commits, commits + 1);
}

TEST_F(Delivery, ABankThatCollectsAfterEveryBatchWaitsOnlyForTheCommits) {
  put_all(numbered("batch", 50));
  const Instant began = time.now();
  for (uint64_t seq = 1; seq <= 50; ++seq) ASSERT_TRUE(collect(seq));
  EXPECT_LT(time.now() - began, 50 * 25ms);
}

TEST_F(Delivery, TextIsCompressedAsTheBankChooses) {
  std::string text;
  for (int i = 0; i < 30'000; ++i) text += fmt::format("<Amt Ccy=\"EUR\">{}</Amt>\n", i);
  Bytes mixed = to_bytes(as_bytes(text));
  std::ranges::copy(content("noise", 400'000), std::back_inserter(mixed));
  compress(custody::Compression::kNone);
  EXPECT_THAT(put({.id = "off"}, mixed), HasReceipt(1));
  EXPECT_GT(channel->stream_bytes, mixed.size());
  EXPECT_EQ(alpha->outbox_stats(kBeta).compression_saved_bytes, 0);

  compress();
  EXPECT_THAT(put({.id = "on"}, mixed), HasReceipt(2));
  EXPECT_LT(channel->stream_bytes, 400'000 + text.size() / 5);
  // The rest is the batch's record and the signature.
  EXPECT_NEAR(alpha->outbox_stats(kBeta).compression_saved_bytes, mixed.size() - channel->stream_bytes, 32 + 96);
  EXPECT_TRUE(value_of(get(2)).bytes == mixed);
}

TEST_F(Delivery, CompressionWouldSaveNoMoreThanWasSent) {
  for (uint64_t seq = 1; seq <= 40; ++seq) {
    ASSERT_THAT(put({.id = std::to_string(seq)}, Bytes(500'000, 'x')), HasReceipt(seq));
    const custody::OutboxStats stats = alpha->outbox_stats(kBeta);
    ASSERT_LE(stats.compression_would_save_bytes, stats.streamed_bytes);
    ASSERT_GT(stats.compression_would_save_bytes, stats.streamed_bytes * 95 / 100);
  }
}

TEST_F(Delivery, ABankIsToldWhatCompressionWouldSave) {
  for (size_t i = 0; i < 2000; ++i) {
    const std::string id = std::to_string(i);
    start_put({.id = id}, i % 2 == 0 ? content(id, 5000) : Bytes(5000, 'x'), 0s, [](const Answer&) {});
  }
  EXPECT_THAT(receipt("1999"), HasReceipt(2000));
  EXPECT_NEAR(alpha->outbox_stats(kBeta).compression_would_save_bytes, 5'000'000, 750'000);
}

TEST_F(Delivery, ADeclaredHashOrAKnownFileNameMustMatch) {
  const crypto::Digest sha256 = crypto::sha256(content("a"));
  EXPECT_THAT(put({.id = "a", .sha256 = sha256}, content("b")), IsRefused(Code::kInvalid));
  EXPECT_THAT(put({.id = "a", .name = "two\nlines"}, content("a")), IsRefused(Code::kInvalid));
  EXPECT_THAT(put({.id = "a", .name = "a.xml", .sha256 = sha256}, content("a")), HasReceipt(1));
  EXPECT_THAT(put({.id = "a", .name = "b.xml"}, content("a")), IsRefused(Code::kIdConflict));
}

TEST_F(Delivery, TheLongestNamesCrossAndComeBackToAWipedSender) {
  const custody::Submission longest{.id = std::string(255, 'i'), .name = std::string(255, 'n')};
  EXPECT_THAT(put(longest, content("a")), HasReceipt(1));
  restart(alpha, {});
  connect();
  restart(alpha);
  connect();
  EXPECT_EQ(alpha->find_sent(kBeta, longest.id).value().batch.name, longest.name);
}

TEST_F(Delivery, EachBatchCanBeLookedUpAtBothEnds) {
  using enum custody::SentBatch::State;
  std::vector<NodeId> announced;
  beta->on_stored([&](NodeId from) { announced.push_back(from); });
  put_all({"a", "b"});
  EXPECT_THAT(announced, ElementsAre(kAlpha));
  ASSERT_TRUE(collect(1));
  time.run_for(2s);
  channel.reset();
  EXPECT_THAT(put("c", 0s), IsNotYet());
  const auto in_state = [](auto state) { return ::testing::Field(&custody::SentBatch::state, state); };
  EXPECT_THAT(alpha->list_sent(kBeta, 0).value(),
              ElementsAre(in_state(kCollected), in_state(kReceipted), in_state(kPending)));
  EXPECT_THAT(alpha->list_sent(kBeta, 3).value(), IsEmpty());
  EXPECT_EQ(alpha->find_sent(kBeta, "c").value().batch.seq, 3);
  EXPECT_THAT(alpha->find_sent(kBeta, "d"), IsRefused(Code::kUnknownBatch));
  EXPECT_EQ(beta->find_received(kAlpha, "b").value().seq, 2);
  EXPECT_THAT(beta->find_received(kAlpha, "c"), IsRefused(Code::kUnknownBatch));
  EXPECT_THAT(beta->proof(kAlpha, 3), IsRefused(Code::kUnknownBatch));
}

TEST_F(Delivery, ADownloadStartsAtAnyOffset) {
  const Bytes bytes = content("a", 600'000);
  ASSERT_THAT(put({.id = "a"}, bytes), HasReceipt(1));
  for (const size_t offset : std::vector<size_t>{1, store::kChunkBytes, 599'999, 600'000, 700'000}) {
    const auto download =
        await<std::unique_ptr<custody::Download>>([&](auto reply) { beta->read(kAlpha, 1, {}, 0s, reply); }).value();
    download->seek(offset);
    EXPECT_TRUE(read_rest(*download).value() == Bytes(bytes.begin() + std::min(offset, bytes.size()), bytes.end()));
  }
}

TEST_F(Delivery, AStreamChangedAtAnyByteReleasesNothingWrong) {
  compress();
  const std::string text(300, 'x');
  for (size_t target = 0; target < 60; ++target) {
    const std::string id = fmt::format("batch-{}", target);
    channel->corrupt = [target, seen = size_t{0}](const Buffer& bytes) mutable {
      Buffer changed = Buffer::copy_of(bytes.view());
      if (target >= seen && target < seen + bytes.size()) changed.writable()[target - seen] ^= 1 << (target % 8);
      seen += bytes.size();
      return changed;
    };
    const Bytes bytes = target % 2 == 0 ? content(id) : to_bytes(as_bytes(text));
    const uint64_t refused = beta->inbox_stats(kAlpha).refused_streams;
    EXPECT_TRUE(put({.id = id}, bytes, 1s));
    EXPECT_EQ(channel->aborted.has_value(), beta->inbox_stats(kAlpha).refused_streams > refused);
    connect();
    EXPECT_TRUE(value_of(get(target + 1)).bytes == bytes);
    EXPECT_THAT(receipt(id), HasReceipt(target + 1));
  }
  EXPECT_GT(beta->inbox_stats(kAlpha).refused_streams, 20);
}

TEST_F(Delivery, ADisplacedGatewayAcceptsNothingAndDeniesNothing) {
  EXPECT_THAT(put("a"), HasReceipt(1));
  alpha->displace();
  beta->displace();
  EXPECT_THAT(put("b"), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(receipt("b"), IsRefused(Code::kCatchingUp));
  EXPECT_THAT(get(2), IsRefused(Code::kCatchingUp));
}

TEST_F(Delivery, ABatchThatTookANumberIsNotRefusedWhenItsGatewayIsDisplaced) {
  kill(beta);
  const Answer answer = await<std::optional<custody::Receipt>>([&](auto reply) {
    start_put({.id = "a"}, content("a"), 60s, reply);
    RM_CHECK(time.run_until([&] { return alpha->knows(kBeta, "a"); }, 1s));
    alpha->displace();
  });
  EXPECT_THAT(answer, IsNotYet());
  EXPECT_THAT(receipt("a"), IsRefused(Code::kCatchingUp));
}

}  // namespace
}  // namespace relaymesh::testing
