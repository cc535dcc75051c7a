#include "custody/two_banks.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

/// Nothing happens to the receiver's disk in any of these.
TEST(OneSoundDisk, IsEnoughAgainstAFork) {
  const auto expect_no_fork = [](TwoBanks& banks) {
    banks.connect();
    known_bug("it forked", [&] { EXPECT_FALSE(banks.alpha->fork(TwoBanks::kBeta)) << "it forked"; });
  };
  TwoBanks revoked;
  revoked.put_all({"a"});
  revoked.kill(revoked.alpha);
  revoked.replace_key(revoked.alpha);
  revoked.revoke_former_keys(revoked.alpha);
  revoked.restart(revoked.alpha, {});
  expect_no_fork(revoked);

  TwoBanks damaged;
  damaged.channel.reset();
  ASSERT_THAT(damaged.put("a", 0s), IsNotYet());
  const SimulatedDisk::Image backup = damaged.alpha.disk.snapshot();
  SimulatedDisk::Image image = backup;
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("data-"); });
  damaged.restart(damaged.alpha, image);
  expect_no_fork(damaged);

  ASSERT_TRUE(damaged.resolve({}));
  damaged.restart(damaged.alpha, backup);
  expect_no_fork(damaged);
}

}  // namespace
}  // namespace relaymesh::testing
