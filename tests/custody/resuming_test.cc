#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;

class Resuming : public ::testing::Test, public TwoBanks {
 protected:
  /// Returns what this channel carried.
  uint64_t carry(uint64_t bytes) {
    time.run_until([&] { return channel->stream_bytes >= bytes; }, 1min);
    return channel->stream_bytes;
  }
};

TEST_F(Resuming, ALargeBatchCarriesOnWhicheverGatewayRestarts) {
  constexpr uint64_t kBytes = 6'000'000;
  put_all({"before"});
  ASSERT_THAT(put_sized("large", kBytes, 0s), IsNotYet());
  uint64_t carried = 0;
  for (Bank* bank : {&alpha, &beta, &beta, &alpha}) {
    carried += carry(1'400'000);
    channel.reset();
    time.run_for(100ms);
    restart(*bank);
    connect(0s);
  }
  EXPECT_THAT(receipt("large"), HasReceipt(2));
  EXPECT_LT(carried + channel->stream_bytes, kBytes + 4 * 600'000);
  EXPECT_THAT(inbox(), ElementsAre("before", "large"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).stored_bytes, kBytes + 100);
}

TEST_F(Resuming, APowerLossCostsOnlyWhatCameSinceTheLastSave) {
  ASSERT_THAT(put_sized("large", 20'000'000, 0s), IsNotYet());
  carry(18'000'000);
  beta.disk.lose_power();
  restart(beta);
  connect(0s);
  EXPECT_THAT(receipt("large"), HasReceipt(1));
  EXPECT_LT(channel->stream_bytes, 4'000'000);
  EXPECT_THAT(inbox(), ElementsAre("large"));
}

TEST_F(Resuming, APartThatWasDamagedOnTheDiskIsReportedAndSentAgain) {
  ASSERT_THAT(put_sized("large", 6'000'000, 0s), IsNotYet());
  carry(4'000'000);
  channel.reset();
  time.run_for(100ms);
  kill(beta);
  beta.disk.flip_a_bit(store::segment_name(1), 100'000);
  const custody::StoreReport report = custody::check_store(*beta.disk.mount(), 1).value();
  EXPECT_EQ(report.damage.size(), 1);
  restart(beta);
  connect(10s);
  EXPECT_TRUE(channel->aborted);
  EXPECT_THAT(receipt("large", 0s), IsNotYet());
  connect();
  EXPECT_THAT(receipt("large"), HasReceipt(1));
  EXPECT_THAT(inbox(), ElementsAre("large"));
}

TEST_F(Resuming, ThePartOfABatchThatTheSenderLostIsDropped) {
  ASSERT_THAT(put_sized("lost", 3'000'000, 0s), IsNotYet());
  carry(2'000'000);
  restart(alpha, {});
  connect();
  EXPECT_THAT(put_sized("other", 3'000'000), HasReceipt(1));
  EXPECT_THAT(inbox(), ElementsAre("other"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).stored_bytes, 3'000'000);
}

TEST_F(Resuming, APartThatWasSpoiledOnTheWayIsNotResumedForEver) {
  channel->corrupt = [](const Buffer& bytes) {
    return bytes.size() < 1000 ? bytes : Buffer::copy_of(Bytes(bytes.size()));
  };
  ASSERT_THAT(put_sized("large", 3'000'000, 0s), IsNotYet());
  carry(2'000'000);
  connect(10s);
  EXPECT_TRUE(channel->aborted);
  connect();
  EXPECT_THAT(receipt("large"), HasReceipt(1));
  EXPECT_THAT(inbox(), ElementsAre("large"));
}

}  // namespace
}  // namespace relaymesh::testing
