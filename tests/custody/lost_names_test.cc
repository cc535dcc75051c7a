// A takeover goes on from a store that has lost archived names beyond their parity.

#include "custody/books.h"
#include "custody/recovery/damage.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using Code = custody::Refusal::Code;

/// The parameters are how many batches were collected, and the one whose slice is lost, or zero for the whole file.
class LostNames : public ::testing::TestWithParam<std::tuple<uint64_t, uint64_t>>, public TwoBanks {
 protected:
  void SetUp() override {
    for (size_t first = 0; first < ids.size(); first += 50) put_all({ids.begin() + first, ids.begin() + first + 50});
    ASSERT_TRUE(collect(collected));
    time.run_for(1min);
    channel.reset();
    ASSERT_THAT(put(ids.emplace_back("pending"), 0s), IsNotYet());
  }

  void lose_names_and_take_over(Bank& bank, uint64_t seq) {
    kill(bank);
    const store::DiskPtr disk = bank.disk.mount();
    const auto books = custody::Books::load_journal(*disk, std::make_shared<store::Segments>()).value();
    const auto& slices = (*std::ranges::max_element(books->all(), {}, &custody::Book::last)).chain().slices();
    const store::Extent lost = std::ranges::lower_bound(slices, seq, {}, &custody::Slice::last)->payload->extents()[0];
    const std::string file = store::segment_name(lost.segment);
    ASSERT_TRUE(seq == 0 ? disk->remove(file)
                         : disk->open(file).value()->write(lost.offset, std::array{ByteView(Bytes(lost.size))}));

    const custody::DamagedChunks found = custody::find_damaged_chunks(*disk);
    ASSERT_TRUE(found.has_sound_records);
    EXPECT_FALSE(found.extents.empty());
    ASSERT_TRUE(custody::drop_damaged_bytes(*disk));
    ASSERT_TRUE(custody::verify_store(*disk));
    ASSERT_TRUE(start(bank));
  }

  [[nodiscard]] std::vector<std::string> uncollected() const { return {ids.begin() + collected, ids.end()}; }

  const uint64_t collected = std::get<0>(GetParam());
  const uint64_t lost_seq = std::get<1>(GetParam());
  std::vector<std::string> ids = numbered("a", 300);
};

INSTANTIATE_TEST_SUITE_P(InATakeover, LostNames,
                         ::testing::Combine(::testing::Values(1, 200, 300), ::testing::Values(0, 120)));

TEST_P(LostNames, OfAnInboxComeAgainAndItsCollectionStands) {
  // The sender has not heard of this one.
  const uint64_t through = std::min<uint64_t>(collected + 1, 300);
  ASSERT_TRUE(collect(through));
  ASSERT_NO_FATAL_FAILURE(lose_names_and_take_over(beta, lost_seq));
  connect(20s);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, through);
  for (uint64_t seq = through + 1; seq <= ids.size(); ++seq) EXPECT_EQ(value_of(get(seq)).bytes, content(ids[seq - 1]));
}

TEST_P(LostNames, OfAnOutboxAreLearnedAgainAndItsPendingBatchesGoOn) {
  ASSERT_NO_FATAL_FAILURE(lose_names_and_take_over(alpha, lost_seq));
  connect(20s);
  for (uint64_t seq = 1; seq <= ids.size(); ++seq) EXPECT_THAT(receipt(ids[seq - 1]), HasReceipt(seq));
  restart(beta, {});
  connect(20s);
  EXPECT_EQ(inbox(), uncollected());
}

TEST_P(LostNames, ThatThePeerLosesTooArePassedByNoBatch) {
  ASSERT_NO_FATAL_FAILURE(lose_names_and_take_over(alpha, lost_seq));
  restart(beta, {});
  connect(20s);
  EXPECT_THAT(put("next"), IsRefused(Code::kForked));
}

TEST_P(LostNames, OfBatchesThatWereNeverDeliveredArePassedByNoBatch) {
  for (const std::string& id : numbered("b", 300)) ASSERT_THAT(put(id, 0s), IsNotYet());
  time.run_for(1min);
  ASSERT_NO_FATAL_FAILURE(lose_names_and_take_over(alpha, lost_seq == 0 ? 0 : 450));
  connect(20s);
  EXPECT_LT(beta->inbox_stats(kAlpha).last_seq, 450U);
  EXPECT_THAT(receipt(ids[299]), HasReceipt(300));
}

}  // namespace
}  // namespace relaymesh::testing
