// docs/banks/auditing.md: what a page of the archive costs does not grow with the stopped batches under its head.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Fate;
using custody::Receipt;

class ManyStops : public ::testing::Test, public TwoBanks {
 protected:
  static constexpr uint64_t kBatches = 600;

  /// Every other batch is void, under many heads. A revocation then puts them all under the last.
  ManyStops() {
    set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"pay"}, .stoppable = {"pay"}}});
    in_channel = "pay";
    connect();
    for (uint64_t seq = 1; seq <= kBatches; ++seq) {
      const auto expiry = custody::signing_time(time.wall_time() + (fate_at(seq) == Fate::kVoid ? -1s : 1h));
      start_put({.id = fmt::format("pay-{}", seq), .expires_at = expiry}, {}, 0s, [](const Answer&) {});
      if (seq % 10 == 0) time.run_for(2s);
    }
    replace_key(beta);
    time.run_for(3s);
    revoke_former_keys(beta);
  }

  static Fate fate_at(uint64_t seq) { return seq % 2 == 0 ? Fate::kVoid : Fate::kStored; }

  /// After a round trip through JSON.
  std::vector<Receipt> archive() {
    std::vector<Receipt> all;
    for (std::optional after = custody::ReceiptCursor{}; after;) {
      const auto page = await<custody::ReceiptPage>([&](auto reply) {
                          alpha->all_receipts({kBeta, "pay"}, true, *after, {}, reply);
                        }).value();
      for (const Receipt& one : page.receipts) all.push_back(custody::parse_receipt(custody::to_json(one)).value());
      after = page.next;
    }
    return all;
  }

  void expect_short_and_sound() {
    const std::vector<Receipt> all = archive();
    ASSERT_EQ(all.size(), kBatches);
    custody::ReceiptSeries series;
    size_t long_lists = 0;
    for (const Receipt& one : all) {
      EXPECT_TRUE(series.verify_fate(one, *map)) << one.seq;
      EXPECT_EQ(one.fate(), fate_at(one.seq));
      long_lists += one.stopped.size() > custody::kMostRepeatedRanges ? 1 : 0;
    }
    EXPECT_EQ(long_lists, 1);
  }
};

TEST_F(ManyStops, AreListedOnceForAPageBeforeAndAfterTheirNamesAreForgotten) {
  expect_short_and_sound();
  ASSERT_TRUE(collect(kBatches));
  alpha.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  connect(2min);
  ASSERT_FALSE(alpha->knows({kBeta, "pay"}, "pay-1"));
  expect_short_and_sound();
}

TEST_F(ManyStops, AnAbridgedProofPassesNeitherAloneNorForAReceipt) {
  const std::vector<Receipt> all = archive();
  const auto passes_after_first = [&](const Receipt& next) {
    custody::ReceiptSeries series;
    return series.verify_fate(all.at(0), *map) && series.verify_fate(next, *map);
  };
  Receipt proof = all.at(1);
  ASSERT_TRUE(proof.is_abridged);
  EXPECT_TRUE(passes_after_first(proof));
  EXPECT_FALSE(custody::verify_fate(proof, *map));
  proof.stopped.clear();
  EXPECT_FALSE(passes_after_first(proof));
  proof.is_abridged = false;
  EXPECT_FALSE(passes_after_first(proof));

  Receipt stored = all.at(2);
  EXPECT_TRUE(passes_after_first(stored));
  stored.stopped = {{stored.seq, 1, Fate::kVoid}};
  EXPECT_FALSE(passes_after_first(stored));

  // A list that begins after the batch says nothing of it.
  custody::ReceiptSeries series;
  ASSERT_TRUE(series.verify_fate(all.back(), *map));
  proof.is_abridged = true;
  EXPECT_FALSE(series.verify_fate(proof, *map));
}

}  // namespace
}  // namespace relaymesh::testing
