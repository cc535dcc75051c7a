#include "base/files.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

const std::filesystem::path kFixture = RELAYMESH_SOURCE_DIR "/tests/custody/store-v1";

SimulatedDisk::Image load(const char* bank, const std::filesystem::path& fixture = kFixture) {
  SimulatedDisk::Image image;
  for (const auto& file : std::filesystem::directory_iterator(fixture / bank)) {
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
  EXPECT_THAT(inbox(), ElementsAre("kept", "pending", "new"));
}

TEST_F(Version1, OldBatchesGetBothSignaturesAtFirstContact) {
  EXPECT_THAT(beta->proof(kAlpha, 12), IsRefused(Code::kCatchingUp));
  connect();
  for (const char* id : {"kept", "pending"}) EXPECT_TRUE(custody::verify(value_of(receipt(id)), *map));
  const custody::Receipt proof = beta->proof(kAlpha, 12).value();
  EXPECT_TRUE(proof.sent && custody::verify(proof, *map));
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("new"), HasReceipt(14));
}

TEST_F(Version1, NoNameIsForgottenBeforeItHasAReceiptForTheVault) {
  beta.options = {.retention = 1s, .name_retention = 1s};
  restart(beta);
  time.run_for(1min);
  connect(1min);
  ASSERT_THAT(beta->proof(kAlpha, 11), IsRefused(Code::kExpired));
  const auto page = await<custody::ReceiptPage>(
      [&](auto reply) { beta->all_receipts(kAlpha, false, {}, {.id = "collected"}, reply); });
  ASSERT_EQ(page.value().receipts.size(), 1);
  EXPECT_TRUE(custody::verify(page->receipts.front(), *map));
}

TEST_F(Version1, ADiskThatIsLostBeforeFirstContactNeedsItsOperator) {
  restart(alpha, {});
  connect();
  EXPECT_THAT(put("new"), IsRefused(Code::kForked));
  ASSERT_TRUE(resolve({}));
  EXPECT_THAT(put("new"), HasReceipt(13));
  EXPECT_THAT(put("kept"), HasReceipt(12));

  restart(alpha, load("alpha"));
  restart(beta, {});
  connect();
  EXPECT_THAT(put("new"), IsRefused(Code::kForked));
}

TEST_F(Version1, AnUpgradeThatIsCutShortAtAnyStepLosesNothing) {
  std::set<uint8_t> versions_left;
  for (int attempt = 0; attempt < 160; ++attempt) {
    for (const auto& [bank, name] : {std::pair(&alpha, "alpha"), std::pair(&beta, "beta")}) {
      kill(*bank);
      bank->disk.restore(load(name));
      attempt % 2 == 0 ? bank->disk.fail_write(attempt / 2 % 6) : bank->disk.fail_sync(attempt / 2 % 3);
      ASSERT_FALSE(start(*bank));
      if (attempt >= 12) bank->disk.lose_power();
      versions_left.insert(bank->disk.snapshot().at("journal")[8]);
      restart(*bank);
    }
    connect();
    ASSERT_THAT(inbox(), ElementsAre("collected", "kept", "pending"));
    ASSERT_THAT(put("expired"), HasReceipt(10));
    ASSERT_EQ(beta->inbox_stats(kAlpha).collected_seq, 11);
  }
  EXPECT_THAT(versions_left, ElementsAre(1, 4));
}

TEST_F(Version1, StartsOnAFullDisk) {
  kill(beta);
  beta.disk.restore(load("beta"));
  beta.disk.set_capacity(1);
  ASSERT_TRUE(start(beta));
  time.run_for(2s);
  EXPECT_THAT(inbox(), ElementsAre("collected", "kept"));
  EXPECT_THAT(collect(12), IsRefused(Code::kCatchingUp));
  EXPECT_EQ(beta.disk.snapshot().at("journal"), load("beta").at("journal"));

  beta.disk.set_capacity(1 << 30);
  time.run_for(2s);
  EXPECT_TRUE(collect(12));
  beta.disk.lose_power();
  restart(beta);
  EXPECT_THAT(inbox(), ElementsAre("collected", "kept"));
}

TEST_F(Version1, ABankCanCollectToMakeRoomOnAFullDisk) {
  kill(beta);
  beta.disk.restore(load("beta"));
  beta.disk.set_capacity(beta.disk.used_bytes());
  ASSERT_TRUE(start(beta));
  time.run_for(2s);
  const custody::Outcome<void> collected = collect(12);
  known_bug("No space", [&] { EXPECT_TRUE(collected) << collected.error().message; });
}

TEST_F(Version1, PassesTheOfflineCheck) {
  alpha.disk.restore(load("alpha"));
  const custody::StoreReport report = custody::check_store(*alpha.disk.mount()).value();
  EXPECT_THAT(report.damage, IsEmpty());
  ASSERT_EQ(report.sessions.size(), 1);
  EXPECT_EQ(report.sessions[0].stored_batches, 3);
}

TEST_F(Version1, AStoredReceiptStillVerifies) {
  const Bytes json = read_file(kFixture / "receipt.json", 1 << 20).value();
  EXPECT_TRUE(custody::verify(custody::parse_receipt(as_text(json)).value(), *map));
}

/// The same for versions 2 and 3, with archived names. Batches 1 to 9 are forgotten, 10 is past retention, 11 is
/// collected, and 14 is pending.
class LaterVersion : public ::testing::TestWithParam<const char*> {};

TEST_P(LaterVersion, OpensWithEveryBatchAndSignatureInItsPlace) {
  const std::filesystem::path fixture = kFixture.parent_path() / GetParam();
  TwoBanks banks;
  banks.restart(banks.alpha, load("alpha", fixture));
  banks.restart(banks.beta, load("beta", fixture));
  EXPECT_THAT(banks.inbox(), ElementsAre("collected", "kept", "newest"));
  EXPECT_THAT(banks.put("expired"), HasReceipt(10));
  const std::string json(as_text(read_file(fixture / "receipt.json", 1 << 20).value()));
  EXPECT_TRUE(custody::verify(custody::parse_receipt(json).value(), *banks.map));
  const custody::Receipt kept = custody::parse_receipt(json).value();
  const auto repeat = banks.put({.id = "kept", .name = kept.name}, TwoBanks::content("kept", kept.bytes));
  EXPECT_EQ(custody::to_json(value_of(repeat)) + "\n", json);
  EXPECT_EQ(custody::to_json(banks.beta->proof(TwoBanks::kAlpha, 12).value()) + "\n", json);
  // The second start reads what this release wrote.
  banks.restart(banks.alpha);
  banks.restart(banks.beta);
  banks.connect();
  EXPECT_THAT(banks.receipt("expired"), HasReceipt(10));
  EXPECT_EQ(custody::to_json(value_of(banks.receipt("kept"))) + "\n", json);
  EXPECT_EQ(custody::to_json(banks.beta->proof(TwoBanks::kAlpha, 12).value()) + "\n", json);
  banks.restart(banks.beta, {});
  banks.connect();
  EXPECT_THAT(banks.inbox(), ElementsAre("kept", "newest", "pending"));
  EXPECT_EQ(custody::to_json(value_of(banks.receipt("kept"))) + "\n", json);
}

/// Up to 0.4.1, a disk did not record which end it saw, and a map had no tombstones.
TEST_P(LaterVersion, HoldsTheUncollectedBatchesOfASessionThatLeftWithNoTombstone) {
  TwoBanks banks;
  banks.channel.reset();
  banks.set_sessions({});
  banks.restart(banks.beta, load("beta", kFixture.parent_path() / GetParam()));
  banks.time.run_for(2s);
  EXPECT_THAT(banks.inbox(), ElementsAre("collected", "kept", "newest"));
  EXPECT_EQ(banks.beta->inbox_stats(TwoBanks::kAlpha).awaited_seq, 13);
  EXPECT_THAT(banks.beta->inboxes_left_in_doubt(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Stored, LaterVersion, ::testing::Values("store-v2", "store-v3"));

}  // namespace
}  // namespace relaymesh::testing
