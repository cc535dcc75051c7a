// Hot folders from a backup, whose gateway has counted a fork since and has no record of what was dropped.

#include "bank/dispatcher_fixture.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class MissedFork : public DispatcherTest {
 protected:
  MissedFork() {
    gateway_.receipted = 99;
    gateway_.peer_epoch = "first-1";
    EXPECT_TRUE(step());
    drop("daily", "monday");
    EXPECT_TRUE(step());
    gateway_.peer_epoch = "first-4";
  }

  void drop_dated(const std::string& name, Duration from_now) {
    drop(name, name);
    fs::last_write_time(root_.path() / "outbox/peer" / name, fs::file_time_type::clock::now() + from_now);
  }

  [[nodiscard]] std::vector<std::string> sent_ids() const {
    std::vector<std::string> ids;
    for (const FakeGateway::Batch& batch : gateway_.outbox) ids.push_back(batch.id);
    return ids;
  }
};

TEST_F(MissedFork, FilesInTheOutboxAtTheStartAreInDoubtAndLaterOnesWait) {
  drop("a", "one");
  drop("b", "two");
  restart();
  ASSERT_TRUE(step());
  drop("c", "three");
  EXPECT_FALSE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("a", "b"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily"));

  ASSERT_TRUE(doubts().give_up({"a"}));
  ASSERT_TRUE(doubts().send(client_, {"b"}));
  ASSERT_TRUE(step());
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "b", "c"));
  EXPECT_EQ(in("failed"), (Contents{{"a", "one"}}));
}

TEST_F(MissedFork, AFileThatComesWhileTheFoldersRunGoesAndSoDoesOneAtTheirNextStart) {
  drop("a", "one");
  ASSERT_TRUE(step());
  drop("b", "two");
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "a", "b"));
}

TEST_F(MissedFork, AFileFromBeforeTheForkThatABackupBringsToRunningFoldersIsInDoubt) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.has_unlisted_drops = true;
  drop_dated("new", 1min);
  drop_dated("old", -1h);
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("old"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "a", "new"));
}

TEST_F(MissedFork, AFileFromBeforeTheForkIsInDoubtThoughTheBackupLeftThePositionAlone) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.has_unlisted_drops = true;
  drop_dated("old", -1h);
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("old"));
}

TEST_F(MissedFork, AFileWithANewDateIsInDoubtIfThePeerListsItAsDropped) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.perhaps_dropped.emplace_back(to_hex(crypto::sha256(as_bytes("two"))).substr(0, 8));
  drop("other", "three");
  drop("returned", "two");
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("returned"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "a", "other"));
}

TEST_F(MissedFork, EveryFileIsInDoubtIfTooManyWereDroppedForThePeerToList) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.has_unlisted_drops = true;
  gateway_.perhaps_dropped.emplace_back("");
  drop_dated("new", 1min);
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("new"));
}

TEST_F(MissedFork, AFileFromBeforeTheForkGoesIfTheGatewayListsAllThatWasDropped) {
  drop_dated("old", -1h);
  ASSERT_TRUE(step());
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "old"));
}

TEST_F(MissedFork, ARestartBeforeEveryFileIsJudgedLetsNoneGo) {
  drop("a", "one");
  drop("b", "two");
  for (int run = 0; run < 2; ++run) {
    restart();
    ASSERT_TRUE(folder_->take_files({}));
    ASSERT_TRUE(dispatcher_->step(0s));
    ASSERT_TRUE(doubts().give_up({"a"}));
  }
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("b"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily"));
}

TEST_F(MissedFork, AFileThatIsStillSettlingAtARestartIsInDoubtToo) {
  rules_.rule_for = [](const std::string& name) {
    return name == "slow" ? SendRule{SendRule::Kind::kSettle, 2s} : SendRule();
  };
  std::ofstream(root_.path() / "outbox/peer/slow") << "one";
  restart();
  ASSERT_TRUE(step());
  drop("new", "two");
  ASSERT_TRUE(step());
  restart();
  ASSERT_TRUE(step());
  ASSERT_TRUE(folder_->take_files(Instant() + 2s));
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("slow"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "new"));
}

TEST_F(MissedFork, AFileWhoseChecksumComesOnlyAfterARestartIsInDoubtToo) {
  std::ofstream(root_.path() / "outbox/peer/late") << "one";
  restart();
  ASSERT_TRUE(step());
  drop("new", "two");
  ASSERT_TRUE(step());
  restart();
  write_checksum(root_.path() / "outbox/peer/late", "one");
  ASSERT_TRUE(step());
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "new"));
}

TEST_F(MissedFork, AFileThatIsSentAgainIsInDoubtOnlyIfTheGatewayLosesItBeforeItsReceipt) {
  drop("a", "one");
  restart();
  ASSERT_TRUE(step());
  gateway_.receipted = 1;
  ASSERT_TRUE(doubts().send(client_, {"a"}));
  EXPECT_THAT(doubts().unsettled(client_).value(), IsEmpty());
  gateway_.outbox.pop_back();
  EXPECT_THAT(doubts().unsettled(client_).value(), ElementsAre("a"));
}

TEST_F(MissedFork, AFileAtTheStartWaitsUntilThePeerHasGivenItsCount) {
  drop("a", "one");
  restart();
  gateway_.peer_epoch.clear();
  EXPECT_THAT(step().error().message, HasSubstr("has yet to hear from peer"));
  gateway_.peer_epoch = "second-1";
  ASSERT_TRUE(step());
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "a"));
}

TEST_F(MissedFork, FoldersOfTheLastReleaseTakeTheCountFromThePeersEpoch) {
  for (const auto& [count, name] : {std::pair(4, "a"), {1, "b"}}) {
    std::ofstream(root_.path() / "private/position.json")
        << fmt::format(R"({{"after":1,"epoch":"first","peer_epoch":"first-{}","inherited":0}})", count);
    drop(name, name);
    restart();
    ASSERT_TRUE(step());
  }
  EXPECT_THAT(sent_ids(), ElementsAre("daily", "a"));
}

TEST_F(MissedFork, AFileOfAUsedNameIsSentAgainUnderThatNameAndOnlyOnce) {
  drop("daily", "tuesday");
  restart();
  ASSERT_TRUE(step());
  for (int again = 0; again < 2; ++again) ASSERT_TRUE(doubts().send(client_, {"daily"}));
  ASSERT_TRUE(step());
  ASSERT_EQ(gateway_.outbox.size(), 2);
  EXPECT_EQ(gateway_.outbox.back().name, "daily");
  EXPECT_EQ(in("sent"), (Contents{{"daily", "monday"}, {"daily.2", "tuesday"}}));
  EXPECT_THAT(in("failed"), IsEmpty());
}

TEST_F(MissedFork, NoFileIsSentAgainOutOfOrderOrChangedOrDuringAFork) {
  drop("a", "one");
  drop("b", "two");
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(doubts().send(client_, {"b"}).error().message, HasSubstr("comes first"));
  std::ofstream(root_.path() / "failed/peer/a") << "other";
  EXPECT_THAT(doubts().send(client_, {"a", "b"}).error().message, HasSubstr("has changed"));
  gateway_.in_doubt = {"daily"};
  EXPECT_THAT(doubts().send(client_, {"a"}).error().message, HasSubstr("forked"));
  EXPECT_THAT(sent_ids(), ElementsAre("daily"));
}

}  // namespace
}  // namespace relaymesh::bank
