// A peer's part in a takeover.
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;

constexpr custody::Era kFounded{100, false};
constexpr custody::Era kTakenOver{200, true};

class Fence : public ::testing::Test, public TwoBanks {
 protected:
  void speak_as(Bank& bank, std::optional<custody::Era> era) {
    bank.options.era = era;
    restart(bank);
    connect();
  }
  void add_key(const Bank& bank) {
    change_map([&](network::Map& next) {
      next.enrolments.at(index(bank.id)).keys.push_back(key_of(bank.id, 1).public_key());
    });
  }
};

TEST_F(Fence, AReceiverTakesNothingFromAnEarlierEraEvenAfterItsRestart) {
  speak_as(alpha, kTakenOver);
  put_all({"a"});
  const custody::Briefing briefing = alpha->briefing();
  restart(beta);
  speak_as(alpha, kFounded);
  alpha->take_briefing(briefing);
  EXPECT_THAT(put("b", 10s), IsNotYet());
  EXPECT_THAT(beta->inbox_stats(kAlpha).problem, ::testing::HasSubstr("taken over"));
  speak_as(alpha, kTakenOver);
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_F(Fence, ASenderGivesNothingToAReceiverFromAnEarlierEra) {
  speak_as(beta, kTakenOver);
  put_all({"a"});
  speak_as(beta, kFounded);
  EXPECT_THAT(put("b", 10s), IsNotYet());
  speak_as(alpha, std::nullopt);
  EXPECT_EQ(beta->inbox_stats(kAlpha).last_seq, 1U);
  speak_as(beta, kTakenOver);
  EXPECT_THAT(receipt("b"), HasReceipt(2));
}

TEST_F(Fence, AMemberThatIsTooOldToShowAnEraIsRefusedToo) {
  speak_as(alpha, kTakenOver);
  put_all({"a"});
  const custody::Briefing briefing = alpha->briefing();
  restart(beta);
  speak_as(alpha, std::nullopt);
  alpha->take_briefing(briefing);
  EXPECT_THAT(put("b", 10s), IsNotYet());
}

TEST_F(Fence, ASendingMemberThatShowsNoEraIsRefusedWhileItsBankChangesKeys) {
  speak_as(alpha, kTakenOver);
  put_all({"a"});
  add_key(alpha);
  restart(beta);
  speak_as(alpha, std::nullopt);
  EXPECT_THAT(put("b", 10s), ::testing::Not(HasReceipt(2)));
  alpha.key_generation = 1;
  speak_as(alpha, std::nullopt);
  EXPECT_THAT(put("b"), HasReceipt(2));
}

TEST_F(Fence, AReceivingMemberThatShowsNoEraIsRefusedThoughTheOthersHaveUsedItsKeySince) {
  speak_as(beta, kTakenOver);
  add_key(beta);
  beta.key_generation = 1;
  speak_as(beta, kTakenOver);
  speak_as(beta, std::nullopt);
  EXPECT_THAT(put("a", 10s), IsNotYet());
}

TEST_F(Fence, OutlastsTheRestartOfAReceiverThatHasNoBatchYet) {
  speak_as(alpha, kTakenOver);
  restart(beta);
  speak_as(alpha, kFounded);
  EXPECT_THAT(put("a", 10s), ::testing::Not(HasReceipt(1)));
}

TEST_F(Fence, StandsAgainOnceARestoredPeerHasHeardTheSurvivors) {
  put_all({"a"});
  for (const SimulatedDisk::Image& backup : {beta.disk.snapshot(), SimulatedDisk::Image()}) {
    speak_as(alpha, kTakenOver);
    restart(beta, backup);
    connect();
    speak_as(alpha, kFounded);
    EXPECT_THAT(put("b", 10s), ::testing::Not(HasReceipt(2)));
  }
}

TEST_F(Fence, AReceiverThatIsRefusedLearnsWhy) {
  speak_as(beta, kTakenOver);
  put_all({"a"});
  speak_as(beta, kFounded);
  ASSERT_THAT(alpha->outbox_stats(kBeta).problem, ::testing::HasSubstr("taken over"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).problem, alpha->outbox_stats(kBeta).problem);
}

TEST_F(Fence, TheBankMayStillGoBackToOneGatewayOrFoundAnotherGroup) {
  const std::vector<std::optional<custody::Era>> eras{kTakenOver, std::nullopt, {{400, false}}, {{300, false}}};
  for (size_t seq = 1; seq <= eras.size(); ++seq) {
    if (!eras[seq - 1]) replace_key(alpha);
    speak_as(alpha, eras[seq - 1]);
    EXPECT_THAT(put(std::to_string(seq)), HasReceipt(seq));
  }
}

/// The site that was lost had gone further than the survivors' copy, and the peer's disk is lost while they catch up.
TEST(TakenOver, ASenderDeliversAllThatItHeldWheneverThePeerIsWiped) {
  size_t forks = 0;
  for (Duration into = 0ms; into < 500ms && !HasFailure(); into += 10ms) {
    SCOPED_TRACE(into / 1ms);
    TwoBanks banks(1 + into / 1ms);
    banks.put_all({"collected", "receipted"});
    ASSERT_TRUE(banks.collect(1));
    banks.channel.reset();
    ASSERT_THAT(banks.put("pending", 0s), IsNotYet());
    const SimulatedDisk::Image survivors = banks.alpha.disk.snapshot();
    banks.connect();
    banks.put_all({"pending", "at the lost site"});

    banks.alpha.options.era = kTakenOver;
    banks.restart(banks.alpha, survivors);
    banks.connect(into);
    std::vector<std::string> held{"receipted", "pending"};
    if (banks.put("new", 0s)) held.emplace_back("new");
    banks.restart(banks.beta, {});
    banks.connect(10s);
    if (const std::optional<custody::Fork> fork = banks.alpha->fork(TwoBanks::kBeta)) {
      ++forks;
      std::vector<std::string> resend;
      for (const custody::Doubt& doubt : fork->in_doubt) {
        EXPECT_EQ(doubt.can_resend, doubt.batch.id != "at the lost site");
        if (doubt.can_resend) resend.push_back(doubt.batch.id);
      }
      ASSERT_TRUE(banks.resolve(resend));
      banks.time.run_for(10s);
    }
    std::vector<std::string> delivered = banks.inbox();
    std::erase_if(delivered, [](const std::string& id) { return id == "collected" || id == "at the lost site"; });
    EXPECT_EQ(delivered, held);
  }
  // It had learned the lost batch's name, and not yet its bytes.
  EXPECT_GT(forks, 0U);
}

TEST(TakenOver, AReceiverKeepsAllThatItHeldWheneverThePeerIsWiped) {
  for (Duration into = 0ms; into < 400ms && !HasFailure(); into += 10ms) {
    SCOPED_TRACE(into / 1ms);
    TwoBanks banks(1 + into / 1ms);
    banks.put_all({"a", "b"});
    const SimulatedDisk::Image survivors = banks.beta.disk.snapshot();
    banks.put_all({"at the lost site"});

    banks.beta.options.era = kTakenOver;
    banks.restart(banks.beta, survivors);
    banks.connect(into);
    banks.restart(banks.alpha, {});
    banks.connect(10s);
    banks.put_all({"at the lost site", "new"});
    EXPECT_THAT(banks.inbox(), ElementsAre("a", "b", "at the lost site", "new"));
  }
}

/// Both sites confirmed to the end, so the survivors have what the owner's disk has after a power cut.
TEST(TakenOver, NothingIsLostIfThePeerIsWipedWhileBatchesAndCollectionsAreUnderWay) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TwoBanks banks(seed);
    Random& random = banks.time.random();
    std::vector<std::string> accepted;
    uint64_t collected = 0;
    const auto work = [&](uint64_t steps) {
      for (; steps > 0; --steps) {
        const std::string id = std::to_string(accepted.size());
        if (banks.put(id, 0s)) accepted.push_back(id);
        const uint64_t stored = banks.beta->inbox_stats(TwoBanks::kAlpha).last_seq;
        if (random.below(8) == 0 && stored > collected && banks.collect(stored)) collected = stored;
        banks.time.run_for(random.below(40) * 1ms);
      }
    };
    work(random.below(60));
    const bool is_sender = seed % 2 == 0;
    TwoBanks::Bank& group = is_sender ? banks.alpha : banks.beta;
    group.options.era = kTakenOver;
    group.disk.lose_power();
    banks.restart(group);
    banks.connect(0s);
    work(random.below(15));
    const uint64_t receipted = banks.alpha->outbox_stats(TwoBanks::kBeta).receipted_seq;
    banks.restart(is_sender ? banks.beta : banks.alpha, {});
    banks.connect(20s);

    ASSERT_FALSE(banks.alpha->fork(TwoBanks::kBeta));
    for (uint64_t seq = collected + 1; seq <= (is_sender ? accepted.size() : receipted); ++seq)
      EXPECT_EQ(value_of(banks.get(seq)).bytes, TwoBanks::content(accepted[seq - 1]));
    for (uint64_t seq = 1; seq <= accepted.size(); ++seq) EXPECT_THAT(banks.put(accepted[seq - 1]), HasReceipt(seq));
  }
}

}  // namespace
}  // namespace relaymesh::testing
