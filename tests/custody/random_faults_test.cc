#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

/// A bank that submits in order and retries, and one that reads and collects, while one gateway at a time is
/// killed, loses power, fails a sync, is rolled back or is wiped.
class Story : public TwoBanks {
 public:
  explicit Story(uint64_t seed) : TwoBanks(seed), random_(Random::from_seed(seed)) {
    alpha.options.retention = beta.options.retention = 2s;
  }

  void play() {
    for (int step = 0; step < 60; ++step) {
      submit();
      time.run_for(Duration(random_.below(random_.below(2) == 0 ? 2000 : 150'000)));
      read();
      if (random_.below(3) == 0) strike(random_.below(2) == 0 ? alpha : beta);
    }
    settle();
    read();
    EXPECT_EQ(read_, submitted_);
    for (uint64_t seq = 1; seq <= submitted_; ++seq) EXPECT_THAT(receipt(id_of(seq)), HasReceipt(seq));
  }

 private:
  static std::string id_of(uint64_t seq) { return fmt::format("batch-{}", seq); }
  static Bytes bytes_of(uint64_t seq) { return content(id_of(seq), seq % 13 == 0 ? 270'000 : seq % 5 * 700); }

  /// Repeats all that has no receipt, and adds a new batch.
  void submit() {
    ++submitted_;
    repeat(0s);
  }

  void repeat(Duration wait) {
    for (uint64_t seq = receipted_ + 1; seq <= submitted_; ++seq) {
      const Answer answer = put({.id = id_of(seq)}, bytes_of(seq), wait);
      if (!answer) return;
      if (!*answer) continue;
      EXPECT_THAT(answer, HasReceipt(seq));
      receipted_ = seq;
    }
  }

  void read() {
    const uint64_t receipted = receipted_;
    for (auto batch = get(read_ + 1, 0s, chain_);; batch = get(read_ + 1, 0s, chain_)) {
      if (!batch) {
        EXPECT_THAT(batch.error().code,
                    ::testing::AnyOf(custody::Refusal::Code::kCatchingUp, custody::Refusal::Code::kDiskFailed));
        return;
      }
      if (!*batch) break;
      const Batch got = value_of(batch);
      EXPECT_EQ(got.info.id, id_of(++read_));
      EXPECT_TRUE(got.bytes == bytes_of(read_));
      chain_ = got.info.chain;
    }
    EXPECT_GE(read_, receipted) << "it said that there was nothing newer";
    if (random_.below(4) == 0) beta->collect(kAlpha, read_, [](const custody::Outcome<void>&) {});
  }

  void strike(Bank& bank) {
    SimulatedDisk::Image& backup = backups_[index(bank.id)];
    switch (random_.below(7)) {
      case 0:
        backup = bank.disk.snapshot();
        return;
      case 1:
        bank.disk.fail_sync(random_.below(3));
        submit();
        while (!start_again(bank)) continue;
        break;
      case 2:
        bank.disk.lose_power();
        [[fallthrough]];
      case 3:
        while (!start_again(bank)) continue;
        break;
      case 4:
      case 5:
        // A disk is lost only while the other holds a whole copy.
        if (std::exchange(last_lost_, bank.id) != bank.id) settle();
        bank.disk.restore(random_.below(2) == 0 ? backup : SimulatedDisk::Image{});
        while (!start_again(bank)) continue;
        break;
      default:
        break;
    }
    connect(0s);
  }

  /// A sync that was set to fail may strike during the start. Nothing else may stop it.
  bool start_again(Bank& bank) {
    kill(bank);
    const Status started = start(bank);
    RM_CHECK(started || started.error().message.starts_with("cannot sync"));
    return started.has_value();
  }

  void settle() {
    for (int round = 0; round < 2; ++round) {
      for (Bank* bank : {&alpha, &beta}) {
        while (!bank->custody || (*bank)->disk_stats().failure) start_again(*bank);
      }
      connect(10s);
      repeat(5s);
    }
  }

  Random random_;
  uint64_t submitted_ = 0;
  uint64_t receipted_ = 0;
  uint64_t read_ = 0;
  std::optional<crypto::Digest> chain_;
  std::array<SimulatedDisk::Image, 2> backups_;
  NodeId last_lost_ = kAlpha;
};

TEST(RandomFaults, EveryBatchIsReleasedOnceInOrder) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Story(seed).play();
  }
}

}  // namespace
}  // namespace relaymesh::testing
