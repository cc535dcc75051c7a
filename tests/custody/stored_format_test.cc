#include "base/files.h"
#include "custody/store_check.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

const std::filesystem::path kFixture = RELAYMESH_SOURCE_DIR "/tests/custody/store-v1";

SimulatedDisk::Image load(const char* bank) {
  SimulatedDisk::Image image;
  for (const auto& file : std::filesystem::directory_iterator(kFixture / bank)) {
    image[file.path().filename()] = read_file(file.path(), 1 << 20).value();
  }
  return image;
}

/// Stores that version 1 wrote, with every kind of record. They are never made again: every later release must
/// read these very bytes. Batches 1 to 9 are forgotten, 10 is past retention, 11 is collected, and 13 is pending.
class Version1 : public ::testing::Test, public TwoBanks {
 protected:
  Version1() {
    restart(alpha, load("alpha"));
    restart(beta, load("beta"));
  }
};

TEST_F(Version1, OpensWithEveryBatchInItsPlace) {
  EXPECT_THAT(inbox(), ElementsAre("collected", "kept"));
  EXPECT_THAT(get(10), IsRefused(Code::kExpired));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 11);
  EXPECT_THAT(put("expired"), HasReceipt(10));
  EXPECT_TRUE(alpha->knows(kBeta, "pending"));
  EXPECT_EQ(alpha->outbox_stats(kBeta).receipted_seq, 12);
  EXPECT_THAT(receipt("pending", 0s), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_THAT(put("new"), HasReceipt(14));
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("collected", "kept", "pending", "new"));
}

TEST_F(Version1, PassesTheOfflineCheck) {
  alpha.disk.restore(load("alpha"));
  const custody::StoreReport report = custody::check_store(*alpha.disk.mount()).value();
  EXPECT_THAT(report.damage, IsEmpty());
  ASSERT_EQ(report.sessions.size(), 1);
  EXPECT_EQ(report.sessions[0].stored_batches, 3);
}

TEST_F(Version1, ItsReceiptStillVerifies) {
  const Bytes json = read_file(kFixture / "receipt.json", 1 << 20).value();
  EXPECT_TRUE(custody::verify(custody::parse_receipt(as_text(json)).value(), *map));
}

}  // namespace
}  // namespace relaymesh::testing
