#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

/// Either gateway or both go back to any earlier backup, under short and unequal retention, with names that are used
/// again and an operator who resolves the forks. A batch is known by its size.
class Restores : public TwoBanks {
 public:
  explicit Restores(uint64_t seed) : TwoBanks(seed), random_(Random::from_seed(seed)), keeps_names_(seed % 2 == 0) {
    alpha.options = {.retention = 1s, .name_retention = keeps_names_ ? Duration(24h) : 6s};
    beta.options = {.retention = 1s, .name_retention = seed % 3 == 0 ? 30s : 2s};
    if (seed % 5 == 0) beta.options.receipt_retention = 0s;
    restart(alpha);
    restart(beta);
    connect();
  }

  void play() {
    for (int step = 0; step < 25 && !::testing::Test::HasFailure(); ++step) {
      for (uint64_t count = random_.below(5); count > 0; --count) submit(60s);
      if (random_.below(3) > 0) collect_some();
      time.run_for(random_.below(2) == 0 ? 1s : 10s);
      back_up();
      if (random_.below(2) == 0) restore();
      settle();
      check();
    }
  }

 private:
  using Batches = std::set<uint64_t>;
  struct Backup {
    SimulatedDisk::Image image;
    Batches uncollected;
    /// It changes whenever both disks are lost.
    uint64_t history = 0;
  };

  [[nodiscard]] std::string id_of(uint64_t batch) const {
    return batch % 3 == 0 && !keeps_names_ ? "weekly" : std::to_string(batch);
  }

  void submit(Duration wait) {
    const uint64_t batch = ++submitted_;
    const Answer answer = put_sized(id_of(batch), batch, wait);
    if (!answer || !*answer) return;
    owed_.insert(batch);
    numbers_[batch] = (*answer)->seq;
  }

  std::vector<custody::BatchInfo> readable() {
    return beta->list(kAlpha, 0).value_or(std::vector<custody::BatchInfo>());
  }

  void collect_some() {
    const uint64_t last = beta->inbox_stats(kAlpha).last_seq;
    collect_through(last - std::min(last, random_.below(3)));
  }

  void collect_through(uint64_t seq) {
    for (const custody::BatchInfo& batch : readable()) {
      if (batch.seq <= seq) released_.insert(batch.bytes);
    }
    ASSERT_TRUE(collect(seq));
  }

  Batches uncollected() {
    Batches batches;
    for (const custody::BatchInfo& batch : readable()) {
      if (batch.seq > beta->inbox_stats(kAlpha).collected_seq) batches.insert(batch.bytes);
    }
    return batches;
  }

  void back_up() {
    const Batches batches = uncollected();
    backups_[1].push_back({beta.disk.snapshot(), batches, history_});
    if (random_.below(3) == 0) {
      channel.reset();
      submit(0s);
    }
    backups_[0].push_back({alpha.disk.snapshot(), batches, history_});
  }

  void restore() {
    const uint64_t which = random_.below(5);
    const bool both = which == 0;
    if (both) owed_.clear();
    is_new_history_ = both;
    for (Bank* bank : {&alpha, &beta}) {
      if (!both && index(bank->id) != which % 2) continue;
      const std::vector<Backup>& backups = backups_[index(bank->id)];
      const Backup backup =
          random_.below(5) == 0 ? Backup{.history = history_} : backups[random_.below(backups.size())];
      restart(*bank, backup.image);
      owed_.insert(backup.uncollected.begin(), backup.uncollected.end());
      is_new_history_ |= backup.history != history_;
    }
    if (!is_new_history_) return;
    ++history_;
    numbers_.clear();
  }

  void settle() {
    connect(10s);
    std::optional<custody::Fork> fork = alpha->fork(kBeta);
    if (fork && fork->reason.find("has collected through") != std::string::npos) {
      collect_through(fork->receiver_seq);
      connect(10s);
      fork = alpha->fork(kBeta);
    }
    if (!fork) return;
    // A receiver that has lost its vault may be unable to show an old sender's batches. Nothing else is a cause.
    EXPECT_TRUE(is_new_history_ || fork->reason.find("oldest name") != std::string::npos) << fork->reason;
    std::vector<std::string> resend;
    for (const custody::Doubt& doubt : fork->in_doubt) {
      const bool resends = doubt.can_resend && random_.below(2) == 0;
      resends ? resend.push_back(doubt.batch.id) : void(released_.insert(doubt.batch.bytes));
    }
    ASSERT_TRUE(resolve(resend));
    time.run_for(10s);
  }

  void check() {
    ASSERT_FALSE(alpha->outbox_stats(kBeta).catching_up || alpha->fork(kBeta));
    const Batches here = uncollected();
    for (const uint64_t batch : owed_) EXPECT_TRUE(here.contains(batch) || released_.contains(batch)) << batch;
    if (!keeps_names_) return;
    for (const auto& [batch, seq] : numbers_) EXPECT_THAT(put_sized(id_of(batch), batch), HasReceipt(seq)) << batch;
  }

  Random random_;
  bool keeps_names_;
  uint64_t submitted_ = 0;
  uint64_t history_ = 0;
  bool is_new_history_ = false;
  /// They have receipts, and one of the disks had them uncollected.
  Batches owed_;
  /// The bank has collected them, or the operator has dropped them.
  Batches released_;
  /// Of the receipts in this history.
  std::map<uint64_t, uint64_t> numbers_;
  std::array<std::vector<Backup>, 2> backups_;
};

TEST(RandomRestores, EraseNoUnreadBatchAndDeliverNoneTwice) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Restores(seed).play();
  }
}

}  // namespace
}  // namespace relaymesh::testing
