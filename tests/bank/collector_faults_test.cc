#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <barrier>
#include <thread>

#include "bank/collector.h"
#include "bank/fake_gateway.h"
#include "bank/file_names.h"
#include "bank/folder_contents.h"
#include "bank/poor_file_system.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class CollectorFaults : public ::testing::Test {
 protected:
  Result<Collector> open() {
    const auto announce = [this](const fs::path& file, const std::function<Status()>& record) -> Status {
      if (before_announcing_) RM_TRY(before_announcing_());
      announced_.push_back(file.filename());
      return record();
    };
    return Collector::open(client_, "peer", inbox_, private_, when_, announce);
  }

  static Status drain(Collector& collector) {
    while (true) {
      RM_ASSIGN(const auto files, collector.collect(0s));
      if (files.empty()) return {};
    }
  }

  /// With a new collector, as after a restart. Gives the error, if there is one.
  std::string run() {
    Result<Collector> collector = open();
    const Status drained = collector ? drain(*collector) : tl::unexpected(collector.error());
    return drained ? "" : drained.error().message;
  }

  /// As `receive` lays it out when another peer has the same folder.
  void share_folder() {
    private_ = inbox_ / fmt::format("{}peer", kCollectorPrefix);
    fs::create_directories(inbox_ / fmt::format("{}other", kCollectorPrefix));
  }

  /// The new one is made first, so that it cannot get the old one's inode.
  void replace_inbox() {
    fs::create_directory(root_ / "new");
    fs::remove_all(inbox_);
    fs::rename(root_ / "new", inbox_);
  }

  static void write(const fs::path& path, std::string_view text) { ASSERT_TRUE(replace_file(path, as_bytes(text))); }
  static std::string text_of(const fs::path& path) { return std::string(as_text(read_file(path, 4096).value())); }

  Collected when_ = Collected::kOnceSaved;
  ScratchFolder scratch_;
  fs::path root_ = scratch_.path() / "root";
  fs::path inbox_ = root_ / "inbox";
  fs::path private_ = root_ / "private";
  FakeGateway gateway_;
  Client client_ = gateway_.client();
  std::function<Status()> before_announcing_;
  std::vector<std::string> announced_;
};

TEST_F(CollectorFaults, AnotherPeersFileOfTheSameNameIsKeptBesideItsOwnWhateverItsBytes) {
  share_folder();
  gateway_.inbox = {{"close", "ours"}, {"nil", "same"}};
  write(inbox_ / "000000000001-close", "theirs");
  write(inbox_ / "000000000002-nil", "same");
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000001-close.2", "000000000002-nil.2"));
  EXPECT_EQ(text_of(inbox_ / "000000000001-close"), "theirs");
  EXPECT_EQ(text_of(inbox_ / "000000000001-close.2"), "ours");
}

TEST_F(CollectorFaults, TwoCollectorsOfOneFolderReplaceNoFile) {
  share_folder();
  constexpr size_t kBatches = 300;
  FakeGateway other_gateway;
  gateway_.inbox.assign(kBatches, {"close", "ours"});
  other_gateway.inbox.assign(kBatches, {"close", "theirs"});
  // They choose each name at the same moment.
  std::barrier together(2);
  const auto announce = [&](const fs::path&, const std::function<Status()>& record) {
    Status recorded = record();
    together.arrive_and_wait();
    return recorded;
  };
  const auto collect = [&](const FakeGateway& gateway, std::string_view name) {
    Client client = gateway.client();
    const fs::path own = inbox_ / fmt::format("{}{}", kCollectorPrefix, name);
    Collector collector = Collector::open(client, "peer", inbox_, own, when_, announce).value();
    EXPECT_TRUE(drain(collector));
    together.arrive_and_drop();
  };
  std::jthread other(collect, std::cref(other_gateway), "other");
  collect(gateway_, "peer");
  other.join();
  EXPECT_EQ(list_numbered(inbox_)->size(), 2 * kBatches);
}

TEST_F(CollectorFaults, ANameThatTheFileSystemRefusesStopsNothing) {
  const PoorFileSystem poor;
  gateway_.inbox = {{"März 12:30.csv", "one"}, {"März", "two"}};
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000001-M%C3%A4rz%2012%3A30.csv", "000000000002-März"));
}

TEST_F(CollectorFaults, TheLockOutlivesACleanUp) {
  const Result<Collector> first = open();
  ASSERT_TRUE(fs::remove(private_ / "lock"));
  EXPECT_THAT(run(), HasSubstr("another process"));
}

TEST_F(CollectorFaults, AFileThatWasShownAndNotAnnouncedIsAnnouncedByTheNextRunAndOnlyThenCollected) {
  gateway_.inbox = {{"a", "one"}, {"b", "two"}, {"c", "three"}};
  before_announcing_ = [this] { return announced_.empty() ? Status() : fail("stopped"); };
  EXPECT_EQ(run(), "stopped");
  EXPECT_EQ(gateway_.collected, 0);
  before_announcing_ = nullptr;
  ASSERT_EQ(run(), "");
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000001-a", "000000000002-b", "000000000003-c"));
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(CollectorFaults, ANewCursorWaitsForTheGatewayToBeSureOfItsMark) {
  gateway_.inbox = {{"a", "one"}, {"b", "two"}, {"c", "three"}};
  gateway_.collected = 1;
  gateway_.catching_up = true;
  EXPECT_THAT(run(), HasSubstr("catching_up"));
  gateway_.collected = 2;
  gateway_.catching_up = false;
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000003-c"));
}

TEST_F(CollectorFaults, ANewCursorStopsAtARollback) {
  gateway_.inbox = {{"friday", "1"}};
  gateway_.collected = 1;
  ASSERT_EQ(run(), "");
  gateway_.history = "second";
  gateway_.inbox = {{"monday", "1"}, {"tuesday", "2"}};
  gateway_.collected = 0;
  EXPECT_THAT(run(), HasSubstr("409 forked"));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(CollectorFaults, ACursorOfTheLastReleaseWithNoChainStopsAtARollbackAndOtherwiseCarriesOn) {
  write(private_ / "cursor.json", R"({"version":1,"seq":1,"chain":""})");
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  EXPECT_THAT(run(), HasSubstr("both gateways have gone back"));
  EXPECT_EQ(gateway_.collected, 0);
  gateway_.collected = 1;
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000002-b"));
}

TEST_F(CollectorFaults, NothingOfAnotherChainIsCollectedWhileTheGatewayCatchesUp) {
  gateway_.inbox = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
  ASSERT_EQ(run(), "");
  gateway_.history = "second";
  gateway_.inbox = {{"unread", "1"}};
  gateway_.collected = 0;
  gateway_.catching_up = true;
  EXPECT_THAT(run(), HasSubstr("catching_up"));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(CollectorFaults, AGatewayThatCatchesUpCountsAsAwayThoughItTakesTheCollection) {
  gateway_.inbox = {{"a", "1"}};
  ASSERT_EQ(run(), "");
  gateway_.collected = 0;
  gateway_.catching_up = true;
  EXPECT_THAT(run(), HasSubstr("catching_up"));
  EXPECT_EQ(gateway_.collected, 1);
  EXPECT_TRUE(client_.gateway_is_away());
}

TEST_F(CollectorFaults, AnOldCursorPassesWhatIsGoneAndSavesWhatIsKept) {
  ASSERT_EQ(run(), "");
  gateway_.inbox = {{"gone", "1"}, {"kept", "2"}, {"new", "3"}};
  gateway_.expired = 1;
  gateway_.collected = 2;
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000002-kept", "000000000003-new"));
}

TEST_F(CollectorFaults, RestoredHotFoldersHandOverNothingThatTheBankHasRemoved) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"in the backup", "1"}};
  ASSERT_EQ(run(), "");
  announced_.clear();
  gateway_.inbox.insert(gateway_.inbox.end(), {{"gone", "2"}, {"kept", "3"}, {"new", "4"}});
  const std::string backup = text_of(private_ / "cursor.json");
  for (const uint64_t expired : {0, 2}) {
    fs::rename(inbox_, root_ / fmt::format("old-{}", expired));
    write(private_ / "cursor.json", backup);
    gateway_.expired = expired;
    gateway_.collected = 0;
    gateway_.catching_up = true;
    EXPECT_THAT(run(), HasSubstr("catching_up"));
    gateway_.collected = 3;
    gateway_.catching_up = false;
    ASSERT_EQ(run(), "");
    EXPECT_THAT(std::exchange(announced_, {}), ElementsAre("000000000004-new"));
  }
}

TEST_F(CollectorFaults, AFileThatIsShownInANewFolderAndRemovedAtOnceDoesNotComeAgain) {
  when_ = Collected::kOnceRemoved;
  Collector collector = open().value();
  ASSERT_TRUE(drain(collector));
  fs::rename(inbox_, root_ / "tidied");
  gateway_.inbox = {{"a", "one"}};
  ASSERT_TRUE(drain(collector));
  fs::remove(inbox_ / "000000000001-a");
  for (int look = 1; look <= 6; ++look) {
    ASSERT_TRUE(collector.look_for_removals());
    ASSERT_TRUE(drain(collector));
    EXPECT_THAT(announced_, ElementsAre("000000000001-a"));
    EXPECT_EQ(gateway_.collected, look == 6 ? 1 : 0);
  }
}

TEST_F(CollectorFaults, ADownloadOutlivesTheEmptyFolderThatIsTidiedAwayMeanwhile) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"slow", "1"}};
  Collector collector = open().value();
  int downloads = 0;
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    if (request.path.back() == "1" && ++downloads == 1) fs::rename(inbox_, root_ / "tidied");
  };
  ASSERT_TRUE(collector.collect(0s));
  EXPECT_THAT(announced_, ElementsAre("000000000001-slow"));
  EXPECT_EQ(downloads, 1);
}

/// Hot folders, whose `inbox/PEER` the bank does not leave alone.
class InboxGoes : public CollectorFaults {
 protected:
  InboxGoes() { when_ = Collected::kOnceRemoved; }

  void restart() {
    collector_.reset();
    watch_ = std::make_unique<TakingWatch>();
    collector_ = std::make_unique<Collector>(open().value());
    collector_->watch_with(*watch_);
    look(1);
  }
  void show(size_t batches) {
    gateway_.inbox.assign(batches, {"pay", "100"});
    restart();
    announced_.clear();
  }
  void look(int times) {
    for (int i = 0; i < times; ++i) {
      ASSERT_TRUE(collector_->look_for_removals());
      ASSERT_TRUE(drain(*collector_));
    }
  }
  /// Real looks are a second apart, which is longer than a tick of the file system's clock.
  static void let_the_clock_tick() { std::this_thread::sleep_for(25ms); }
  [[nodiscard]] fs::path file(uint64_t seq) const { return inbox_ / numbered_name(seq, "pay"); }
  [[nodiscard]] std::vector<uint64_t> held() const {
    std::vector<uint64_t> numbers;
    for (const NumberedFile& kept : list_numbered(private_ / "held").value_or(std::vector<NumberedFile>())) {
      EXPECT_EQ(text_of(kept.path), "100");
      numbers.push_back(kept.number);
    }
    return numbers;
  }

  std::unique_ptr<TakingWatch> watch_;
  std::unique_ptr<Collector> collector_;
};

TEST_F(InboxGoes, OnlyAFileThatWasSeenToBeMovedAwayCountsAsTakenAndTheOthersAreHeld) {
  show(5);
  fs::rename(file(1), root_ / "moved");
  text_of(file(2));  // By the bank, or by its virus scanner.
  fs::create_hard_link(file(3), root_ / "linked");
  fs::rename(file(4), root_ / "put back");
  fs::rename(root_ / "put back", file(4));
  replace_inbox();
  look(10);
  EXPECT_THAT(announced_, IsEmpty());
  EXPECT_THAT(held(), ElementsAre(2, 3, 4, 5));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, WhileNoCollectorRunsAndItsFilesAreHeldUntilTheBankRemovesThem) {
  show(2);
  collector_.reset();
  fs::rename(file(1), root_ / "moved");
  replace_inbox();
  gateway_.inbox.push_back({"later", "200"});
  restart();
  look(10);
  EXPECT_THAT(announced_, ElementsAre("000000000003-later"));
  ASSERT_THAT(held(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);

  fs::remove(private_ / "held" / file(1).filename());
  fs::rename(private_ / "held" / file(2).filename(), file(2));
  look(10);
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, AndThenTheCursorOrItsFolderButTheHeldFilesStayHeld) {
  show(1);
  replace_inbox();
  look(1);
  fs::rename(private_, root_ / "tidied");
  look(10);
  EXPECT_THAT(held(), ElementsAre(1));
  fs::remove(private_ / "cursor.json");
  restart();
  look(10);
  EXPECT_THAT(held(), ElementsAre(1));
  EXPECT_THAT(announced_, IsEmpty());
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AgainAndAgainButAHeldFileThatTheBankHasRemovedIsNotHeldAgain) {
  show(1);
  replace_inbox();
  look(1);
  ASSERT_TRUE(fs::remove(private_ / "held" / file(1).filename()));
  for (int tidy = 0; tidy < 3; ++tidy) {
    look(1);
    replace_inbox();
  }
  look(1);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, AgainOrAlmostAndAHeldFileThatWasMovedIntoItIsHeldAgain) {
  show(1);
  replace_inbox();
  look(1);
  for (const bool goes : {false, true}) {
    fs::rename(private_ / "held" / file(1).filename(), file(1));
    look(3);
    if (!goes) gateway_.inbox.push_back({"pay", "100"});
    fs::remove(file(1));
    look(1);
    if (goes) replace_inbox();
    look(10);
    ASSERT_THAT(held(), ElementsAre(1)) << goes;
    if (!goes) fs::rename(file(2), root_ / "moved");
  }
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AndIsMadeAgainBetweenTwoFilesAndNoneThatWasMovedAwayIsHeld) {
  before_announcing_ = [this]() -> Status {
    fs::rename(file(announced_.size() + 1), root_ / "moved");
    if (announced_.size() < 2) replace_inbox();
    return {};
  };
  show(3);
  look(2);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(InboxGoes, AndThenTheCursorsFolderDuringAnOutageButNoFileComesTwice) {
  show(2);
  fs::rename(file(2), root_ / "moved");
  replace_inbox();
  gateway_.tamper = [](const io::HttpRequest&, io::HttpResponse& answer) {
    answer = io::HttpResponse::error(502, "bad_gateway", "away");
  };
  ASSERT_FALSE(drain(*collector_));
  fs::rename(private_, root_ / "tidied");
  gateway_.tamper = nullptr;
  look(2);
  EXPECT_THAT(announced_, IsEmpty());
  EXPECT_THAT(held(), ElementsAre(1));
}

TEST_F(InboxGoes, NeverButACursorThatCouldNotBeSavedIsRemovedAndNoFileComesTwice) {
  show(2);
  fs::rename(file(2), root_ / "moved");
  gateway_.inbox.push_back({"pay", "100"});
  const Progress block = [&](uint64_t, uint64_t) {
    fs::remove(private_ / "cursor.json");
    fs::create_directory(private_ / "cursor.json");
  };
  ASSERT_FALSE(collector_->collect(0s, block));
  fs::rename(private_, root_ / "tidied");
  look(2);
  EXPECT_THAT(announced_, ElementsAre("000000000003-pay"));
}

TEST_F(InboxGoes, WhereNothingTellsItFromTheOneThatTheCollectorMakes) {
  const PoorFileSystem poor(PoorFileSystem::Handles::kNone);
  show(2);
  fs::remove_all(inbox_);
  restart();
  look(10);
  EXPECT_THAT(held(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AndIsMadeAgainByTheBankWhereFoldersHaveNoBirthTimes) {
  file_handle empty{};
  int mount = 0;
  ::name_to_handle_at(AT_FDCWD, scratch_.path().c_str(), &empty, &mount, 0);
  if (errno != EOVERFLOW) GTEST_SKIP() << "it needs a file system with handles";
  {
    // The cursor is then as 0.3.0 left it.
    const PoorFileSystem poor(PoorFileSystem::Handles::kNone);
    show(3);
  }
  const PoorFileSystem poor;
  fs::remove(file(1));
  restart();
  look(10);
  ASSERT_EQ(gateway_.collected, 1);
  replace_inbox();
  look(10);
  EXPECT_THAT(held(), ElementsAre(2, 3));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, SlowlyAndNoFileIsCollected) {
  show(4);
  for (uint64_t seq = 1; seq <= 4; ++seq) {
    look(4);
    fs::remove(file(seq));
  }
  look(1);
  replace_inbox();
  look(1);
  EXPECT_THAT(held(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, OnlyAWhileAfterItsLastFileAndSoDoesThePrivateFolder) {
  show(2);
  text_of(file(1));
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  look(5);
  replace_inbox();
  look(10);
  ASSERT_THAT(held(), ElementsAre(1, 2));

  fs::remove_all(private_ / "held");
  look(5);
  fs::rename(private_, root_ / "tidied");
  look(10);
  EXPECT_THAT(held(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AlmostButANewFileKeepsItInPlace) {
  show(2);
  fs::remove(file(1));
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  fs::remove(file(2));
  std::error_code not_empty;
  fs::remove(inbox_, not_empty);
  look(10);
  EXPECT_EQ(gateway_.collected, 0) << "unread files were collected";
  ASSERT_THAT(held(), ElementsAre(1, 2));

  fs::remove_all(private_ / "held");
  look(10);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, AlmostThoughTheDeletingBeginsAWhileAfterThatFileCame) {
  show(0);
  for (const int pause : {2, 5}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 3, {"pay", "100"});
    look(3);
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
    look(pause);
    for (const uint64_t seq : {2, 1, 3}) fs::remove(file(before + seq)), look(1);
    look(10);
    EXPECT_EQ(held().size(), 3) << pause;
    ASSERT_EQ(gateway_.collected, before);
    fs::remove_all(private_ / "held");
    fs::rename(file(before + 4), root_ / "moved");
    look(10);
  }
}

TEST_F(InboxGoes, AlmostWheneverThatFileComesAndThoughABackupHasOpenedSome) {
  show(0);
  for (const uint64_t deleted_first : {0, 20, 40}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 39, {"pay", "100"});
    look(3);
    for (uint64_t seq = 1; seq <= 39; ++seq) text_of(file(before + seq));
    look(1);
    gateway_.inbox.push_back({"pay", "100"});
    look(3);

    for (uint64_t seq = 1; seq <= deleted_first; ++seq) fs::remove(file(before + seq));
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
    look(1);
    for (uint64_t seq = deleted_first + 1; seq <= 40; ++seq) fs::remove(file(before + seq));
    look(10);
    EXPECT_EQ(held().size(), 40) << deleted_first;
    ASSERT_EQ(gateway_.collected, before);
    fs::remove_all(private_ / "held");
    fs::rename(file(before + 41), root_ / "moved");
    look(10);
  }
}

TEST_F(InboxGoes, AlmostAfterARestartOrWhileAReaderIsPartWayThroughABacklog) {
  show(0);
  for (const uint64_t read : {0, 80}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 100, {"pay", "100"});
    look(1);
    if (read == 0) restart();
    for (uint64_t seq = 1; seq <= read; ++seq) {
      text_of(file(before + seq));
      fs::remove(file(before + seq));
    }
    look(10);
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
    for (uint64_t seq = read + 1; seq <= 100; ++seq) fs::remove(file(before + seq));
    look(10);
    EXPECT_EQ(held().size(), 100 - read);
    ASSERT_EQ(gateway_.collected, before + read);
    fs::remove_all(private_ / "held");
    fs::rename(file(before + 101), root_ / "moved");
    look(10);
  }
}

TEST_F(InboxGoes, AlmostWhileNoCollectorRunsAndNoUnreadFileIsCollected) {
  show(2);
  // `rm` has listed these two.
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  collector_.reset();
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  restart();
  look(10);
  EXPECT_EQ(gateway_.collected, 0) << "unread files were collected";
  EXPECT_THAT(held(), ElementsAre(1, 2));
}

TEST_F(InboxGoes, AlmostAndTheCollectorStopsBeforeItHasCountedThoughAReaderThenTakesTheNewFile) {
  show(0);
  for (const bool deletes_first : {true, false}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 2, {"pay", "100"});
    look(4);
    if (deletes_first) fs::remove(file(before + 2));
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
    for (const uint64_t seq : {1, 2}) fs::remove(file(before + seq));
    if (!deletes_first) look(1);
    collector_.reset();
    fs::remove(file(before + 3));
    for (int stop = 0; stop < 2; ++stop) restart();
    look(10);
    EXPECT_EQ(held().size(), 3);
    ASSERT_EQ(gateway_.collected, before);
    fs::remove_all(private_ / "held");
    look(10);
  }
}

TEST_F(InboxGoes, AlmostAndTheCollectorStopsWhenOnlyAnUnwatchedFileHasGone) {
  show(0);
  for (const bool deletes_first : {false, true}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 100, {"pay", "100"});
    look(4);
    if (deletes_first) fs::remove(file(before + 50)), look(1);
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
    fs::remove(file(before + 50));
    look(2);
    collector_.reset();
    for (uint64_t seq = 1; seq <= 100; ++seq) fs::remove(file(before + seq));
    restart();
    look(10);
    EXPECT_EQ(held().size(), 100) << deletes_first;
    ASSERT_EQ(gateway_.collected, before);
    fs::remove_all(private_ / "held");
    fs::rename(file(before + 101), root_ / "moved");
    look(10);
  }
}

TEST_F(InboxGoes, AlmostThoughABackupOpenedEveryFileAWhileAgo) {
  show(0);
  for (const bool restarts : {false, true}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 2, {"pay", "100"});
    look(1);
    for (const uint64_t seq : {1, 2}) {
      fs::last_write_time(file(before + seq), fs::file_time_type::clock::now() - 1h);
      text_of(file(before + seq));
    }
    if (restarts) restart();
    for (int idle = 0; idle < 600; ++idle) ASSERT_TRUE(collector_->look_for_removals());
    gateway_.inbox.push_back({"pay", "100"});
    look(1);
    for (const uint64_t seq : {1, 2}) fs::remove(file(before + seq));
    look(10);
    EXPECT_EQ(held().size(), 2);
    ASSERT_EQ(gateway_.collected, before);
    fs::remove_all(private_ / "held");
    fs::rename(file(before + 3), root_ / "moved");
    look(10);
  }
}

/// `NeverAndAReaderThatDeletesLongAfterItHasReadHasNoneHeld` makes the same calls.
TEST_F(InboxGoes, AlmostThoughABackupHasJustOpenedEveryFile) {
  show(2);
  for (const uint64_t seq : {1, 2}) text_of(file(seq));
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  look(10);
  known_bug("unread files were collected", [&] { EXPECT_EQ(gateway_.collected, 0) << "unread files were collected"; });
}

TEST_F(InboxGoes, AndSoAlmostDoesTheFolderOfHeldFilesWhileItIsFilled) {
  show(5);
  replace_inbox();
  // It stands for a refill that takes its time.
  gateway_.tamper = [](const io::HttpRequest& request, io::HttpResponse& response) {
    if (request.path.back() == "4") response = io::HttpResponse::error(503, "catching_up", "try again");
  };
  ASSERT_TRUE(collector_->look_for_removals());
  std::ignore = collector_->collect(0s);
  ASSERT_THAT(held(), ElementsAre(1, 2, 3));
  for (const uint64_t seq : held()) fs::remove(private_ / "held" / numbered_name(seq, "pay"));
  gateway_.tamper = nullptr;
  ASSERT_TRUE(drain(*collector_));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(private_ / "held", not_empty));
  look(10);
  EXPECT_EQ(gateway_.collected, 0) << "unread files were collected";
  EXPECT_THAT(held(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(InboxGoes, AndSoAlmostDoesThePrivateFolderSlowlyInAnyOrder) {
  show(0);
  for (const std::string_view order : {"lhc", "chl", "hlc", "lHc"}) {
    const uint64_t before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 20, {"pay", "100"});
    look(1);
    replace_inbox();
    look(10);
    for (const char entry : order) {
      if (entry == 'l' || entry == 'c') {
        ASSERT_TRUE(fs::remove(private_ / (entry == 'l' ? "lock" : "cursor.json")));
        look(1);
        continue;
      }
      for (const uint64_t seq : held()) {
        look(4);
        if (entry == 'H' && seq == before + 10) restart();
        fs::remove(private_ / "held" / file(seq).filename());
      }
      look(1);
    }
    look(10);
    ASSERT_EQ(gateway_.collected, before) << order;
    EXPECT_EQ(held().size(), 20);
    fs::remove_all(private_ / "held");
    look(10);
    ASSERT_EQ(gateway_.collected, before + 20) << order;
  }
}

TEST_F(InboxGoes, AgainOrAlmostJustAfterAHeldFileWasMovedIntoItAndDeleted) {
  show(1);
  replace_inbox();
  look(10);
  for (const bool goes : {true, false}) {
    fs::rename(private_ / "held" / file(1).filename(), file(1));
    fs::remove(file(1));
    if (!goes) gateway_.inbox.push_back({"pay", "100"});
    look(1);
    if (goes) replace_inbox();
    look(10);
    ASSERT_THAT(held(), ElementsAre(1)) << goes;
  }
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AlmostAndAnOlderHeldFileIsThenMovedIntoIt) {
  show(1);
  replace_inbox();
  gateway_.inbox.resize(3, {"pay", "100"});
  look(10);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (const uint64_t seq : {2, 3}) fs::remove(file(seq));
  look(2);
  fs::rename(private_ / "held" / file(1).filename(), file(1));
  look(10);
  EXPECT_THAT(held(), ElementsAre(2, 3));
}

TEST_F(InboxGoes, AlmostThoughAHeldFileIsMovedIntoItBeforeTheDeletingOrARestart) {
  show(0);
  for (const bool restarts : {false, true}) {
    const uint64_t older = gateway_.inbox.size() + 1;
    gateway_.inbox.push_back({"pay", "100"});
    look(1);
    replace_inbox();
    gateway_.inbox.resize(older + 2, {"pay", "100"});
    look(10);
    ASSERT_THAT(held(), ElementsAre(older));
    const auto move_in = [&] { fs::rename(private_ / "held" / file(older).filename(), file(older)); };

    // `rm` has listed the two in the inbox.
    gateway_.inbox.push_back({"pay", "100"});
    if (!restarts) move_in();
    look(1);
    for (const uint64_t seq : {1, 2}) fs::remove(file(older + seq));
    look(2);
    if (restarts) move_in(), look(1), restart();
    look(10);
    fs::rename(file(older), root_ / "moved");
    look(10);
    EXPECT_EQ(gateway_.collected, older) << "unread files were collected";
    EXPECT_THAT(held(), ElementsAre(older + 1, older + 2));
    fs::remove_all(private_ / "held");
    fs::rename(file(older + 3), root_ / "moved");
    look(10);
  }
}

/// One file is held, and two later ones are in view.
class HeldFileMovesIn : public InboxGoes {
 protected:
  HeldFileMovesIn() {
    show(1);
    replace_inbox();
    gateway_.inbox.resize(3, {"pay", "100"});
    look(10);
  }

  void move_in() { fs::rename(private_ / "held" / file(1).filename(), file(1)); }
  void delete_later_files() {
    for (const uint64_t seq : {2, 3}) fs::remove(file(seq));
  }
};

TEST_F(HeldFileMovesIn, AndAloneMakesASlowRmFail) {
  move_in();
  look(5);
  delete_later_files();
  look(10);
  EXPECT_THAT(held(), ElementsAre(2, 3));
}

TEST_F(HeldFileMovesIn, BesideANewOneAndAnRmFailsWhileNoCollectorRuns) {
  move_in();
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  collector_.reset();
  delete_later_files();
  restart();
  look(10);
  EXPECT_THAT(held(), ElementsAre(2, 3));
}

TEST_F(HeldFileMovesIn, AndAWhileLaterShowsThatFilesWerePickedOut) {
  move_in();
  look(7);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  delete_later_files();
  look(10);
  EXPECT_THAT(held(), IsEmpty());
}

TEST_F(HeldFileMovesIn, AndAReaderOfTheOthersHasNoneHeld) {
  move_in();
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (const uint64_t seq : {2, 3}) text_of(file(seq));
  delete_later_files();
  look(10);
  EXPECT_THAT(held(), IsEmpty());
}

TEST_F(InboxGoes, AndOneOfTheHeldFilesIsDiscardedJustAfterAllWereMovedIntoView) {
  show(2);
  replace_inbox();
  look(10);
  for (const uint64_t seq : {1, 2}) fs::rename(private_ / "held" / file(seq).filename(), file(seq));
  look(1);
  fs::remove(file(1));
  look(10);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

/// The test above makes the same calls.
TEST_F(InboxGoes, AlmostThoughItIsListedBetweenTheMovesOfTwoHeldFiles) {
  show(2);
  replace_inbox();
  look(10);
  // `rm` lists only the first.
  for (const uint64_t seq : {1, 2}) fs::rename(private_ / "held" / file(seq).filename(), file(seq));
  look(1);
  fs::remove(file(1));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  look(10);
  known_bug("an unread file was collected",
            [&] { EXPECT_EQ(gateway_.collected, 0) << "an unread file was collected"; });
}

/// As over NFS, where another machine's calls raise no events.
TEST_F(InboxGoes, AgainJustAfterAHeldFileWasMovedIntoItUnseenAndDeleted) {
  show(1);
  replace_inbox();
  collector_.reset();
  collector_ = std::make_unique<Collector>(open().value());
  look(10);
  ASSERT_THAT(held(), ElementsAre(1));
  let_the_clock_tick();
  fs::rename(private_ / "held" / file(1).filename(), file(1));
  fs::remove(file(1));
  look(1);
  replace_inbox();
  look(10);
  EXPECT_EQ(gateway_.collected, 0) << "an unread file was collected";
  EXPECT_THAT(held(), ElementsAre(1));
}

TEST_F(InboxGoes, AlmostJustAfterAHeldFileWasMovedIntoItUnseenAndDeletedOnThisMachine) {
  show(1);
  replace_inbox();
  look(10);
  collector_.reset();
  fs::rename(private_ / "held" / file(1).filename(), file(1));
  watch_ = std::make_unique<TakingWatch>();
  collector_ = std::make_unique<Collector>(open().value());
  collector_->watch_with(*watch_);
  gateway_.inbox.push_back({"pay", "100"});
  ASSERT_TRUE(drain(*collector_));
  fs::remove(file(1));
  look(10);
  EXPECT_THAT(held(), ElementsAre(1));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AgainButAHeldFileIsNotHeldAgainIfItsRemovalWasSeenOrTheInboxWasQuiet) {
  show(0);
  for (const std::string_view removal : {"deleted", "moved", "unseen"}) {
    if (removal == "unseen") collector_.reset(), collector_ = std::make_unique<Collector>(open().value());
    gateway_.inbox.push_back({"pay", "100"});
    look(1);
    replace_inbox();
    look(1);
    let_the_clock_tick();
    if (removal != "unseen") write(inbox_ / "notes", "busy");
    const fs::path kept = private_ / "held" / file(gateway_.inbox.size()).filename();
    if (removal == "moved") fs::rename(kept, root_ / "moved");
    ASSERT_EQ(fs::remove(kept), removal != "moved");
    look(2);
    replace_inbox();
    look(10);
    ASSERT_EQ(gateway_.collected, gateway_.inbox.size()) << removal;
  }
}

/// Someone who has had that file, and deletes it as status asks, makes the same calls.
TEST_F(InboxGoes, AndAnRmOfThePrivateFolderIsInterruptedAmongTheHeldFiles) {
  show(2);
  replace_inbox();
  look(10);
  ASSERT_THAT(held(), ElementsAre(1, 2));
  fs::remove(private_ / "held" / file(1).filename());
  look(10);
  known_bug("an unread file was collected",
            [&] { EXPECT_EQ(gateway_.collected, 0) << "an unread file was collected"; });
}

TEST_F(InboxGoes, AndAReaderTakesTheHeldFilesAsSoonAsTheyAreMovedIntoViewThoughANewFileComes) {
  show(2);
  replace_inbox();
  look(10);
  for (const uint64_t seq : held()) fs::rename(private_ / "held" / file(seq).filename(), file(seq));
  text_of(file(1));
  gateway_.inbox.push_back({"pay", "100"});
  ASSERT_TRUE(drain(*collector_));
  fs::remove(file(1));
  fs::rename(file(2), root_ / "moved");
  look(10);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, AndThenTheCursorAndThenItsFolderButTheHeldFilesStayHeld) {
  show(1);
  replace_inbox();
  look(1);
  fs::remove(private_ / "cursor.json");
  restart();
  look(10);
  fs::rename(private_, root_ / "tidied");
  look(10);
  EXPECT_THAT(held(), ElementsAre(1));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AndAJobThatSortsHeldFilesAsTheyComeGetsNoneAgainThatItMovedAndTheOthersOnce) {
  show(3);
  replace_inbox();
  look(1);
  fs::rename(private_ / "held" / file(1).filename(), root_ / "moved");
  for (int pass = 0; pass < 20; ++pass) {
    fs::remove(private_ / "held" / file(2).filename());
    look(1);
  }
  EXPECT_THAT(held(), ElementsAre(3));
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, AndAJobThatEmptiesTheHeldFolderAtOnceGetsNoFileForEver) {
  show(0);
  for (const bool loses_folder : {false, true}) {
    gateway_.inbox.push_back({"pay", "100"});
    look(1);
    replace_inbox();
    look(10);
    fs::rename(loses_folder ? private_ : private_ / "lock", root_ / (loses_folder ? "tidied" : "lock"));
    int times = 0;
    for (int pass = 0; pass < 30; ++pass) {
      times += fs::remove(private_ / "held" / file(gateway_.inbox.size()).filename()) ? 1 : 0;
      look(1);
    }
    EXPECT_EQ(times, loses_folder ? 1 : 2);
    ASSERT_EQ(gateway_.collected, gateway_.inbox.size());
  }
}

TEST_F(InboxGoes, AndHeldFilesThatAreDeletedToMakeRoomForTheRestAreNotHeldAgain) {
  show(5);
  replace_inbox();
  gateway_.tamper = [](const io::HttpRequest& request, io::HttpResponse& response) {
    if (request.path.back() == "4") response = io::HttpResponse::error(503, "catching_up", "try again");
  };
  for (int stalled = 0; stalled < 4; ++stalled) {
    ASSERT_TRUE(collector_->look_for_removals());
    std::ignore = collector_->collect(0s);
  }
  ASSERT_THAT(held(), ElementsAre(1, 2, 3));
  fs::remove_all(private_ / "held");
  gateway_.tamper = nullptr;
  look(10);
  EXPECT_THAT(held(), ElementsAre(4, 5));
  EXPECT_EQ(gateway_.collected, 3);
}

/// Someone who discards the oldest files on purpose makes the same calls.
TEST_F(InboxGoes, AlmostThoughTheDeletingBeginsLongAfterTheNewFileCame) {
  show(2);
  // `rm` has listed these two.
  gateway_.inbox.push_back({"pay", "100"});
  look(10);
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  look(10);
  known_bug("unread files were collected", [&] { EXPECT_EQ(gateway_.collected, 0) << "unread files were collected"; });
}

/// As over NFS, where another machine's calls raise no events.
TEST_F(InboxGoes, AlmostThoughNoWatchSeesIt) {
  gateway_.inbox.assign(2, {"pay", "100"});
  collector_ = std::make_unique<Collector>(open().value());
  look(4);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  look(10);
  known_bug("unread files were collected", [&] { EXPECT_EQ(gateway_.collected, 0) << "unread files were collected"; });
}

TEST_F(InboxGoes, AlmostWhileNoCollectorRunsThoughAReaderThenTakesTheNewFile) {
  show(2);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  collector_.reset();
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  std::error_code not_empty;
  ASSERT_FALSE(fs::remove(inbox_, not_empty));
  fs::rename(file(3), root_ / "moved");
  restart();
  look(10);
  known_bug("unread files were collected", [&] { EXPECT_EQ(gateway_.collected, 0) << "unread files were collected"; });
}

/// In each case a new file comes beside two older ones, which the reader has removed by the restart.
TEST_F(InboxGoes, NeverAndReadersThatWorkWhileNoCollectorRunsHaveNoneHeld) {
  uint64_t before = 0;
  const auto arrive = [&] {
    gateway_.inbox.push_back({"pay", "100"});
    ASSERT_TRUE(drain(*collector_));
  };
  const std::map<std::string, std::function<void()>> before_the_stop{
      {"the new file came long before the stop", [&] { arrive(), look(2); }},
      {"a reader was at work as it came", [&] { text_of(file(before + 1)), arrive(); }},
      {"one that moves files was", [&] { fs::rename(file(before + 1), root_ / "moved"), arrive(); }},
      {"one that links and unlinks was",
       [&] {
         fs::create_hard_link(file(before + 2), root_ / "linked");
         fs::remove(file(before + 2));
         look(1), arrive();
       }},
      {"a reader began after it came", [&] { arrive(), text_of(file(before + 1)), look(1); }},
      {"the reader took it too", [&] { arrive(), fs::remove(file(before + 3)); }},
      {"it was not yet in view",
       [&] { arrive(), fs::rename(file(before + 3), private_ / file(before + 3).filename()); }}};
  show(0);
  for (const auto& [when, act] : before_the_stop) {
    before = gateway_.inbox.size();
    gateway_.inbox.resize(before + 2, {"pay", "100"});
    look(4);
    act();
    collector_.reset();
    for (const uint64_t seq : {1, 2}) fs::remove(file(before + seq));
    restart();
    look(10);
    ASSERT_GE(gateway_.collected, before + 2) << when;
    std::error_code taken;
    fs::rename(file(before + 3), root_ / "moved", taken);
    look(1);
  }
}

TEST_F(InboxGoes, NeverAndNorHasOneThatIsPartWayThroughThemAtTheRestart) {
  show(2);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  collector_.reset();
  for (const uint64_t seq : {1, 2}) fs::rename(file(seq), root_ / "moved");
  restart();
  look(3);
  fs::rename(file(3), root_ / "moved");
  look(10);
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(InboxGoes, NeverAndAReaderThatComesLongAfterABackupHasNoneHeld) {
  show(2);
  for (const uint64_t seq : {1, 2}) text_of(file(seq));
  for (int idle = 0; idle < 800; ++idle) ASSERT_TRUE(collector_->look_for_removals());
  for (const uint64_t seq : {1, 2}) text_of(file(seq));
  for (int importing = 0; importing < 290; ++importing) ASSERT_TRUE(collector_->look_for_removals());
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  look(10);
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, NeverAndAReaderThatDeletesLongAfterItHasReadHasNoneHeld) {
  show(100);
  for (uint64_t seq = 1; seq <= 100; ++seq) text_of(file(seq));
  look(3);
  gateway_.inbox.push_back({"pay", "100"});
  look(1);
  for (uint64_t seq = 1; seq <= 100; ++seq) fs::remove(file(seq));
  look(10);
  EXPECT_EQ(gateway_.collected, 100);
}

TEST_F(InboxGoes, NeverAndReadersThatEmptyItWhileFilesComeHaveNoneHeld) {
  show(1);
  const std::vector<std::function<void(uint64_t)>> readers{
      [&](uint64_t seq) { text_of(file(seq)); },
      [&](uint64_t seq) { fs::create_hard_link(file(seq), root_ / std::to_string(seq)); },
      [&](uint64_t seq) { fs::rename(file(seq), root_ / "moved and then deleted"); }};
  for (uint64_t seq = 1; seq <= 9; ++seq) {
    readers[seq % readers.size()](seq);
    gateway_.inbox.push_back({"pay", "100"});
    look(1);
    fs::remove(file(seq));
    fs::remove(root_ / "moved and then deleted");
  }
  look(10);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 9);
}

TEST_F(InboxGoes, NeverAndAFileThatIsPickedOutAndDeletedUnreadIsCollected) {
  show(3);
  look(2);
  fs::remove(file(1));
  gateway_.inbox.push_back({"pay", "100"});
  look(10);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, NeverAndAReaderThatNeverRestsHasItsFilesCollected) {
  show(70);
  for (uint64_t seq = 1; seq <= 65; ++seq) {
    fs::remove(file(seq));
    look(1);
  }
  EXPECT_EQ(gateway_.collected, 5);
}

TEST_F(InboxGoes, AfterARollbackAndAnEarlierFileOfTheSameNumberCountsForNothing) {
  show(1);
  fs::rename(file(1), root_ / "moved");
  gateway_.history = "second";
  ASSERT_FALSE(drain(*collector_));
  fs::remove(private_ / "cursor.json");
  look(1);
  replace_inbox();
  look(1);
  EXPECT_THAT(held(), ElementsAre(1));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(CollectorFaults, TheUncollectedBatchesOfAVeryOldBackupAreHeldAndCollected) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
  gateway_.collected = 3;
  Collector running = open().value();
  ASSERT_TRUE(drain(running));
  gateway_.inbox.pop_back();
  gateway_.awaited = 2;

  gateway_.collected = 1;
  (void)drain(running);
  EXPECT_EQ(gateway_.collected, 2);
  EXPECT_EQ(contents_of(running.held_folder()), (Contents{{"000000000002-b", "2"}}));

  gateway_.collected = 0;
  private_ = root_ / "new machine";
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 2);
  EXPECT_EQ(contents_of(private_ / "held"), (Contents{{"000000000001-a", "1"}, {"000000000002-b", "2"}}));
  EXPECT_THAT(announced_, IsEmpty());
}

TEST_F(CollectorFaults, EvenOneWhoseNameTheFileSystemRefuses) {
  const PoorFileSystem poor;
  gateway_.inbox = {{"12:30", "1"}};
  gateway_.awaited = 1;
  for (int again = 0; again < 2; ++again) {
    gateway_.collected = 0;
    fs::remove(private_ / "cursor.json");
    ASSERT_EQ(run(), "");
    EXPECT_EQ(contents_of(private_ / "held"), (Contents{{"000000000001-12%3A30", "1"}}));
  }
}

TEST_F(CollectorFaults, AFolderThatIsSwappedDuringADownloadGetsItsOwnNextBatchesWithTheirOwnBytes) {
  gateway_.inbox = {{"a", "one"}};
  ASSERT_EQ(run(), "");
  write(private_ / "000000000002_draft", "left by a kill");
  const fs::path volume = scratch_.path() / "volume";
  fs::rename(root_, volume);
  gateway_.inbox.push_back({"b", "two"});

  Collector collector = open().value();
  const Progress mount = [&](uint64_t, uint64_t) {
    if (!fs::exists(volume)) return;
    fs::rename(root_, scratch_.path() / "hidden");
    fs::rename(volume, root_);
  };
  ASSERT_TRUE(collector.collect(0s, mount));
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a", "one"}, {"000000000002-b", "two"}}));
}

/// Its mounts are seen only by the test's thread, and by the threads that this one starts.
class CollectorVolume : public CollectorFaults {
 protected:
  void on_volume(const std::string& options, const std::function<void()>& test) {
    bool may_mount = false;
    std::jthread([&] {
      fs::create_directories(root_);
      may_mount = ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                  ::mount("none", root_.c_str(), "tmpfs", 0, options.c_str()) == 0;
      if (may_mount) test();
    }).join();
    if (!may_mount) GTEST_SKIP() << "it needs a mount namespace";
  }

  /// The bank removes every file after each run.
  void expect_all_to_come(size_t batches, size_t bytes) {
    gateway_.inbox.assign(batches, {"pay", std::string(bytes, 'x')});
    for (size_t runs = 0; runs < batches && announced_.size() < batches; ++runs) {
      run();
      const std::vector<NumberedFile> files = list_numbered(inbox_).value();
      for (const NumberedFile& file : files) {
        EXPECT_EQ(fs::file_size(file.path), bytes);
        fs::remove(file.path);
      }
    }
    EXPECT_EQ(announced_.size(), batches);
  }
};

TEST_F(CollectorVolume, ABacklogLargerThanTheDiskComesInParts) {
  on_volume("size=1m", [this] { expect_all_to_come(30, 100'000); });
}

TEST_F(CollectorVolume, SoDoesOneWithMoreFilesThanTheDiskHasRoomFor) {
  on_volume("nr_inodes=16", [this] { expect_all_to_come(30, 1); });
}

TEST_F(CollectorVolume, ABatchThatDoesNotFitHoldsBackNoneBeforeItAndLeavesTheDiskFree) {
  on_volume("size=1m", [this] {
    gateway_.inbox = {{"small", "1"}, {"large", std::string(2'000'000, 'x')}};
    EXPECT_THAT(run(), HasSubstr("No space left"));
    EXPECT_THAT(announced_, ElementsAre("000000000001-small"));
    EXPECT_GT(fs::space(root_).available, 900'000);
  });
}

TEST_F(CollectorVolume, NorDoesItFillTheDiskMeanwhile) {
  on_volume("size=1m", [this] {
    gateway_.inbox = {{"large", std::string(2'000'000, 'x')}};
    uint64_t written = 0;
    EXPECT_FALSE(open()->collect(0s, [&](uint64_t done, uint64_t) { written = done; }));
    EXPECT_EQ(written, 0);
  });
}

TEST_F(CollectorVolume, NothingIsSavedOnTheMountPointOfAVolumeThatHasGone) {
  on_volume("", [this] {
    Collector collector = open().value();
    ASSERT_TRUE(drain(collector));
    ASSERT_EQ(::umount2(root_.c_str(), MNT_DETACH), 0);
    gateway_.inbox = {{"a", "one"}};
    const Status drained = drain(collector);
    ASSERT_FALSE(drained);
    EXPECT_THAT(drained.error().message, HasSubstr("has gone: mount it again"));
    EXPECT_THAT(list_names(root_).value(), IsEmpty());
    ASSERT_EQ(::mount("none", root_.c_str(), "tmpfs", 0, nullptr), 0);
    ASSERT_TRUE(drain(collector));
    EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a", "one"}}));
  });
}

TEST(FileNames, InAnotherEncodingFitInJson) {
  EXPECT_EQ(as_utf8("a/\xdc"
                    "b 支払;"),
            "a/%DCb 支払;");
}

}  // namespace
}  // namespace relaymesh::bank
