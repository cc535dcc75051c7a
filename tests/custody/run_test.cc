#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Verdict;
using custody::WholeBatch;

class BatchRun : public ::testing::Test, public TwoBanks {
 protected:
  static WholeBatch whole(custody::Submission submission, size_t bytes = 100) {
    const Buffer body = Buffer::copy_of(content(submission.id, bytes));
    return {std::move(submission), body, custody::ShortSums::of(body.view())};
  }
  /// Nothing if it was not taken.
  std::optional<std::vector<Verdict>> run(const std::vector<WholeBatch>& batches) {
    std::optional<std::vector<Verdict>> verdicts;
    if (alpha->submit_run(kBeta, batches, 60s, [&](std::vector<Verdict> given) { verdicts = std::move(given); })) {
      EXPECT_TRUE(time.run_until([&] { return verdicts.has_value(); }, 61s));
    }
    return verdicts;
  }
};

TEST_F(BatchRun, GivesEachBatchTheReceiptThatItsOwnUploadGets) {
  value_of(put("first"));
  std::vector<WholeBatch> batches;
  for (size_t place = 0; place < 200; ++place) {
    custody::Submission submission{.id = fmt::format("\"{}\\ü", place), .after = "first"};
    if (place % 3 == 0) submission.name = "file";
    if (place % 5 == 0) submission.properties = {{"place", std::to_string(place)}};
    batches.push_back(whole(submission, place * 50));
  }
  const std::vector<Verdict> verdicts = run(batches).value();
  ASSERT_EQ(verdicts.size(), batches.size());
  for (size_t place = 0; place < batches.size(); ++place) {
    const auto& [submission, bytes, sums] = batches[place];
    const std::string text = custody::to_json(value_of(verdicts[place]));
    const custody::Receipt receipt = custody::parse_receipt(text).value();
    EXPECT_TRUE(custody::verify(receipt, *map));
    EXPECT_EQ(receipt.id, submission.id);
    EXPECT_EQ(receipt.seq, place + 2);
    EXPECT_EQ(receipt.details.properties(), submission.properties);
    EXPECT_EQ(value_of(get(receipt.seq)).bytes, to_bytes(bytes.view()));
    EXPECT_EQ(custody::to_json(value_of(put(submission, bytes.view()))), text);
  }
}

TEST_F(BatchRun, TakesNoBatchUnlessItCanTakeAll) {
  value_of(put("known"));
  for (const WholeBatch& odd : {whole({.id = "known"}), whole({.id = "sound"}), whole({.id = "a\n"}),
                                whole({.id = "a", .after = "missing"}), whole({.id = "a", .bytes = 99}),
                                whole({.id = "a", .name = "\n"}), whole({.id = "a", .sha256 = crypto::Digest{}}),
                                whole({.id = "a", .properties = {{"a b", ""}}}), whole({.id = "a"}, 100'000)}) {
    EXPECT_FALSE(run({whole({.id = "sound"}), odd})) << odd.submission.id;
  }
  EXPECT_EQ(value_of(run({whole({.id = "sound"})}).value().at(0)).seq, 2U);
}

}  // namespace
}  // namespace relaymesh::testing
