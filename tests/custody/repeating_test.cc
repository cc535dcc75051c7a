// What a client learns when it comes back with a batch that it submitted earlier.

#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Code = custody::Refusal::Code;

class Repeating : public ::testing::Test, public TwoBanks {};

TEST_F(Repeating, GivesTheReceiptAfterTheLimitWasLowered) {
  ASSERT_THAT(put_sized("a", 2000), HasReceipt(1));
  alpha.options.max_batch_bytes = 1000;
  restart(alpha);
  connect();
  EXPECT_THAT(put_sized("a", 2000), HasReceipt(1));
  EXPECT_THAT(put({.id = "a"}, content("a", 2000)), HasReceipt(1));
  EXPECT_THAT(put_sized("a", 2001), IsRefused(Code::kTooLarge));
  EXPECT_THAT(put_sized("b", 2000), IsRefused(Code::kTooLarge));
}

TEST_F(Repeating, ADroppedBatchIsRememberedForAsLongAsTheNamesOfItsTime) {
  put_all({"a"});
  time.run_for(3s);
  const auto early_alpha = alpha.disk.snapshot();
  const auto early_beta = beta.disk.snapshot();
  put_all({"dropped", "resent"});
  time.run_for(3s);
  const auto late_alpha = alpha.disk.snapshot();
  restart(alpha, early_alpha);
  restart(beta, early_beta);
  connect();
  put_all({"x"});
  restart(alpha, late_alpha);
  connect();
  ASSERT_TRUE(resolve({"resent"}));

  alpha.options.retention = alpha.options.name_retention = 1s;
  const auto restart_twice = [&] {
    for (int start = 0; start < 2; ++start) {
      restart(alpha);
      connect();
    }
  };
  put_all({"y", "z"});
  ASSERT_TRUE(collect(3));
  time.run_for(5s);
  restart_twice();
  ASSERT_EQ(alpha->outbox_stats(kBeta).forgotten_seq, 3);
  EXPECT_THAT(alpha->dropped(kBeta, "dropped"), ElementsAre(crypto::sha256(content("dropped"))));
  EXPECT_THAT(alpha->dropped(kBeta, "resent"), IsEmpty());

  ASSERT_TRUE(collect(5));
  time.run_for(5s);
  restart_twice();
  EXPECT_THAT(alpha->dropped(kBeta, "dropped"), IsEmpty());
}

}  // namespace
}  // namespace relaymesh::testing
