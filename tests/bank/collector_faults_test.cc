#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/mount.h>

#include <barrier>
#include <random>
#include <thread>

#include "bank/client/file_names.h"
#include "bank/client/volume.h"
#include "bank/fake_gateway.h"
#include "bank/flaky_share.h"
#include "bank/folder_contents.h"
#include "bank/folders/collector.h"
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
    const auto announce = [this](const fs::path& file, const std::function<Status()>& begin) -> Status {
      if (before_announcing_) RM_TRY(before_announcing_());
      announced_.push_back(file.filename());
      return begin();
    };
    return Collector::open(client_, "peer", {inbox_, private_, done_}, when_, announce);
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
  fs::path done_ = root_ / "done";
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
  const auto announce = [&](const fs::path&, const std::function<Status()>& begin) {
    Status begun = begin();
    together.arrive_and_wait();
    return begun;
  };
  const auto collect = [&](const FakeGateway& gateway, std::string_view name) {
    Client client = gateway.client();
    const fs::path own = inbox_ / fmt::format("{}{}", kCollectorPrefix, name);
    Collector collector = Collector::open(client, "peer", {inbox_, own}, when_, announce).value();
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

TEST_F(CollectorFaults, WhatAnEarlierRunSavedIsCollectedBeforeALongPoll) {
  gateway_.inbox = {{"a", "one"}};
  ASSERT_EQ(run(), "");
  gateway_.collected = 0;
  // The next batch has room only then.
  gateway_.tamper = [this](const io::HttpRequest&, io::HttpResponse&) {
    if (gateway_.collected == 1) gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  };
  EXPECT_EQ(open()->collect(10ms).value().size(), 1);
}

TEST_F(CollectorFaults, ABackupByHardLinksHidesNoStagedFile) {
  gateway_.inbox = {{"a", "one"}};
  ASSERT_EQ(run(), "");
  const std::string name = announced_.at(0);
  fs::rename(inbox_ / name, private_ / name);
  mark_unshown(private_ / "cursor.json", SeqSet(1));
  fs::create_hard_link(private_ / name, scratch_.path() / "backup");
  ASSERT_EQ(run(), "");
  EXPECT_TRUE(fs::exists(inbox_ / name));
}

TEST_F(CollectorFaults, AnUnreadableFileInDoneNeitherStopsANewCursorNorComesAgain) {
  when_ = Collected::kOnceDone;
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  fs::permissions(scratch_.path(), fs::perms::all);
  const auto become_root = [](void*) { ::setfsuid(::geteuid()); };
  const std::shared_ptr<void> at_end(nullptr, become_root);
  ::setfsuid(65534);
  fs::create_directories(done_);
  write(done_ / "000000000001-a", "one");
  fs::permissions(done_ / "000000000001-a", fs::perms::none);
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000002-b"));
  EXPECT_EQ(gateway_.collected, 0);
  fs::permissions(done_ / "000000000001-a", fs::perms::owner_read);
  ASSERT_TRUE(open()->look(0));
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(CollectorFaults, NoFileComesAgainThatIsRemovedWhileANewCursorCatchesUp) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  write(inbox_ / "000000000001-a", "one");
  write(inbox_ / "000000000002-b", "another chain's");
  gateway_.tamper = [this](const io::HttpRequest& request, io::HttpResponse&) {
    if (request.path.back() != "onward" || !announced_.empty()) return;
    for (const char* name : {"000000000001-a", "000000000002-b"}) fs::remove(inbox_ / name);
  };
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, ElementsAre("000000000002-b"));
  ASSERT_TRUE(open()->look(0));
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(CollectorFaults, AnImportersLeftoverOfTheSameNumberHoldsUpNoCollection) {
  when_ = Collected::kOnceDone;
  gateway_.inbox = {{"a.gz", "one"}, {"b", "two"}};
  ASSERT_EQ(run(), "");
  write(inbox_ / "000000000001-a", "unpacked");
  write(done_ / "000000000002-b", "two");
  fs::rename(inbox_ / "000000000001-a.gz", done_ / "000000000001-a.gz");
  ASSERT_TRUE(open()->look(0));
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(CollectorFaults, AStrayFileInDoneLeavesAFileInViewUnread) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}};
  ASSERT_EQ(run(), "");
  write(done_ / "000000000001-a.log", "begun");
  EXPECT_THAT(open()->look(0)->absent, IsEmpty());
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 0);
  EXPECT_TRUE(fs::exists(done_ / "000000000001-a.log"));
}

TEST_F(CollectorFaults, TheRestBetweenLooksOwesNothingToTheGateway) {
  when_ = Collected::kOnceDone;
  gateway_.inbox = {{"a", "one"}};
  ASSERT_EQ(run(), "");
  fs::rename(inbox_, done_);
  std::optional<std::chrono::steady_clock::time_point> asked;
  gateway_.tamper = [&](const io::HttpRequest&, io::HttpResponse&) {
    asked = asked.value_or(std::chrono::steady_clock::now());
    std::this_thread::sleep_for(100ms);
  };
  const auto began = std::chrono::steady_clock::now();
  const Duration counted = open()->look(0)->listing_time;
  EXPECT_LT(counted, asked.value_or(began) - began);
}

class NewCursorWaits : public CollectorFaults {
 protected:
  /// Gives how many batches are collected in the end.
  uint64_t remove_meanwhile(const fs::path& path) {
    when_ = Collected::kOnceRemoved;
    gateway_.inbox = {{"a", "one"}};
    gateway_.catching_up = true;
    write(inbox_ / "000000000001-a", "one");
    Collector collector = open().value();
    EXPECT_FALSE(drain(collector));
    fs::rename(path, scratch_.path() / "away");
    gateway_.catching_up = false;
    EXPECT_TRUE(drain(collector) && collector.look(0) && drain(collector));
    EXPECT_THAT(announced_, IsEmpty());
    return gateway_.collected;
  }
};

TEST_F(NewCursorWaits, AFileThatIsRemovedIsCollected) { EXPECT_EQ(remove_meanwhile(inbox_ / "000000000001-a"), 1); }

TEST_F(NewCursorWaits, AFileThatGoesWithItsFolderIsNotCollected) { EXPECT_EQ(remove_meanwhile(inbox_), 0); }

TEST_F(NewCursorWaits, AFileThatIsRemovedDoesNotComeAgainAfterARestart) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}};
  gateway_.catching_up = true;
  write(inbox_ / "000000000001-a", "one");
  ASSERT_THAT(run(), HasSubstr("catching_up"));
  fs::remove(inbox_ / "000000000001-a");
  gateway_.catching_up = false;
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, IsEmpty());
  ASSERT_TRUE(open()->look(0));
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 1);
  EXPECT_FALSE(fs::exists(private_ / "shown-ahead.json"));
}

TEST_F(NewCursorWaits, AFileThatIsRemovedWhileTheCursorIsDamagedDoesNotComeAgain) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}};
  write(inbox_ / "000000000001-a", "one");
  write(private_ / "cursor.json", "rot");
  ASSERT_THAT(run(), HasSubstr("remove it"));
  fs::remove(inbox_ / "000000000001-a");
  fs::remove(private_ / "cursor.json");
  ASSERT_EQ(run(), "");
  EXPECT_THAT(announced_, IsEmpty());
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
  ASSERT_TRUE(collector.look(0));
  ASSERT_TRUE(drain(collector));
  EXPECT_THAT(announced_, ElementsAre("000000000001-a"));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(CollectorFaults, ADownloadOutlivesTheEmptyFolderThatIsTidiedAwayMeanwhile) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"slow", "1"}};
  Collector collector = open().value();
  int downloads = 0;
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    if (request.path.size() >= 4 && request.path[3] == "1" && ++downloads == 1) fs::rename(inbox_, root_ / "tidied");
  };
  ASSERT_TRUE(collector.collect(0s));
  EXPECT_THAT(announced_, ElementsAre("000000000001-slow"));
  EXPECT_EQ(downloads, 1);
}

/// Hot folders, whose `inbox/PEER` the bank does not leave alone.
class InboxGoes : public CollectorFaults {
 protected:
  InboxGoes() { when_ = Collected::kOnceDone; }

  void restart() {
    collector_.reset();
    collector_ = std::make_unique<Collector>(open().value());
    look();
  }
  void show(size_t batches) {
    gateway_.inbox.assign(batches, {"pay", "100"});
    restart();
    announced_.clear();
  }
  /// Gives the files that have vanished.
  std::vector<uint64_t> look() {
    const SeqSet vanished = collector_->look(now_).value().absent;
    EXPECT_TRUE(drain(*collector_));
    return {boost::icl::elements_begin(vanished), boost::icl::elements_end(vanished)};
  }
  [[nodiscard]] fs::path file(uint64_t seq) const { return inbox_ / numbered_name(seq, "pay"); }
  void finish(uint64_t seq) const { fs::rename(file(seq), done_ / file(seq).filename()); }
  void ask(std::string_view request, uint64_t seq) const {
    write(private_ / numbered_name(seq, request, kRequest), "");
  }

  std::unique_ptr<Collector> collector_;
  std::time_t now_ = 1'800'000'000;
};

TEST_F(InboxGoes, ARequestToFetchARemovedFileCountsBeforeItIsCollected) {
  when_ = Collected::kOnceRemoved;
  show(1);
  fs::remove(file(1));
  ask(kFetchAgain, 1);
  restart();
  EXPECT_TRUE(fs::exists(file(1)));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AnImportersLeftoverHidesNoVanishedFile) {
  show(1);
  write(file(1).concat(".log"), "begun");
  fs::remove(file(1));
  const std::vector<uint64_t> vanished = look();
  EXPECT_EQ(gateway_.collected, 0);
  known_bug("hides it", [&] { EXPECT_THAT(vanished, ElementsAre(1)) << "the log hides it"; });
}

TEST_F(InboxGoes, AFileThatIsUnpackedInPlaceIsNeitherCollectedNorVanished) {
  for (const Collected when : {Collected::kOnceDone, Collected::kOnceRemoved}) {
    when_ = when;
    show(1);
    write(file(1).concat(".xml"), "yet to be imported");
    fs::remove(file(1));
    EXPECT_THAT(look(), IsEmpty());
    EXPECT_EQ(gateway_.collected, 0);
  }
}

TEST_F(InboxGoes, NeverAndTheMarkCoversOnlyAnUnbrokenRunOfDoneFiles) {
  show(4);
  finish(1);
  fs::copy(file(2), done_);
  finish(3);
  look();
  EXPECT_EQ(gateway_.collected, 1);
  fs::remove(file(2));
  fs::remove(done_ / file(3).filename());
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(InboxGoes, NeverAndNoOtherFileInDoneStandsForOneThatVanished) {
  show(2);
  write(done_ / numbered_name(1, "pay.log"), "the import failed");
  write(done_ / numbered_name(2, "rates"), "another peer's");
  for (const uint64_t seq : {1, 2}) fs::remove(file(seq));
  restart();
  EXPECT_EQ(look(), (std::vector<uint64_t>{1, 2}));
  ASSERT_EQ(gateway_.collected, 0);

  for (const uint64_t seq : {1, 2}) ask(kFetchAgain, seq);
  look();
  for (const uint64_t seq : {1, 2}) finish(seq);
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, NeverAndNorDoesOneWithItsNameAndOtherBytes) {
  show(1);
  write(done_ / file(1).filename(), "250");
  fs::remove(file(1));
  EXPECT_THAT(look(), ElementsAre(1));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, NeverAndNorDoesOneForAFileThatTheLastReleaseShowed) {
  gateway_.inbox.assign(2, {"pay", "100"});
  write(private_ / "cursor.json", R"({"version":1,"seq":2,"chain":"first2","unread":[[1,2]]})");
  write(done_ / file(1).filename(), "100");
  write(done_ / numbered_name(2, "rates"), "100");
  restart();
  EXPECT_THAT(look(), ElementsAre(2));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, NeverAndADoneFileIsNotJudgedByAnotherChain) {
  show(1);
  finish(1);
  gateway_.history = "second";
  gateway_.inbox = {{"other", "250"}};
  std::ignore = collector_->look(now_);
  gateway_.history = "first";
  gateway_.inbox = {{"pay", "100"}};
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, NeverAndAFileWhoseNameWasTakenIsDoneUnderTheOneThatItGot) {
  show(1);
  write(file(2), "from before a rollback");
  gateway_.inbox.push_back({"second", "2", "pay"});
  look();
  finish(1);
  fs::remove(file(2));
  fs::rename(inbox_ / numbered_name(2, "pay.2"), done_ / numbered_name(2, "pay.2"));
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, NoVanishedFileIsCollectedOrComesBackUntilTheBankAsks) {
  show(4);
  fs::remove(file(1));
  fs::rename(file(2), root_ / "moved");
  EXPECT_THAT(look(), ElementsAre(1, 2));
  ask(kMarkDone, 3);
  look();
  fs::remove_all(inbox_);
  gateway_.inbox.push_back({"pay", "100"});
  restart();
  EXPECT_THAT(look(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(std::exchange(announced_, {}), ElementsAre("000000000005-pay"));
  EXPECT_EQ(gateway_.collected, 0);

  ask(kMarkDone, 1);
  ask(kFetchAgain, 2);
  EXPECT_THAT(look(), ElementsAre(3, 4));
  EXPECT_EQ(text_of(file(2)), "100");
  fs::remove(file(2));
  EXPECT_THAT(look(), ElementsAre(2, 3, 4));
  EXPECT_THAT(announced_, ElementsAre("000000000002-pay"));
  EXPECT_EQ(gateway_.collected, 1);
}

/// Any `rm -r`, however slow, interrupted or failed, is some of these deletions.
TEST_F(InboxGoes, BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts) {
  std::mt19937 random(1);
  std::set<uint64_t> imported;
  show(0);
  for (int turn = 0; turn < 400; ++turn) {
    if (random() % 2 == 0) gateway_.inbox.push_back({"pay", "100"});
    const std::vector<NumberedFile> in_view = list_numbered(inbox_).value();
    for (const NumberedFile& one : in_view) {
      if (random() % 4 != 0) continue;
      ASSERT_TRUE(imported.insert(one.number).second) << "it came twice";
      finish(one.number);
    }
    const bool restarts = random() % 5 == 0;
    // A collector that loses both its cursor and its memory is a new one.
    const fs::path folder = std::array{inbox_, done_, private_}[random() % (restarts ? 2 : 3)];
    const std::set<fs::path> entries{fs::directory_iterator(folder), {}};
    for (const fs::path& path : entries) {
      if (random() % 3 == 0) fs::remove_all(path);
    }
    if (random() % 8 == 0) fs::remove_all(folder);
    if (restarts) restart();
    for (const uint64_t seq : look()) {
      if (random() % 3 == 0) ask(imported.contains(seq) ? kMarkDone : kFetchAgain, seq);
    }
    ASSERT_EQ(std::distance(imported.begin(), imported.upper_bound(gateway_.collected)), gateway_.collected)
        << "an unread file was collected";
  }
  EXPECT_GT(gateway_.collected, 100);
}

TEST_F(InboxGoes, NeverAndDoneLosesOnlyFilesThatThisCursorCollectedADayAgo) {
  constexpr std::time_t kHour = 3600;
  gateway_.collected = 1;
  write(done_ / file(1).filename(), "the bank's own archive");
  write(done_ / "notes", "");
  show(4);
  for (const uint64_t seq : {2, 4}) finish(seq);
  const auto files_after = [&](std::time_t hours) {
    for (const std::time_t passed : {0L, 0L, hours}) {
      now_ += passed * kHour;
      passed == 0 ? void(look()) : restart();
    }
    return names_in(done_).size();
  };
  EXPECT_EQ(files_after(24), 4);
  EXPECT_EQ(files_after(1), 3);
  finish(3);
  EXPECT_EQ(files_after(24), 4);
  EXPECT_EQ(files_after(1), 2);
  EXPECT_TRUE(fs::exists(done_ / file(1).filename()));
}

TEST_F(InboxGoes, NeverButTheCursorDoesAndADoneFileDoesNotComeAgain) {
  show(2);
  finish(2);
  collector_.reset();
  fs::remove_all(private_);
  restart();
  EXPECT_THAT(announced_, IsEmpty());
  finish(1);
  look();
  EXPECT_EQ(gateway_.collected, 2);
}

TEST_F(InboxGoes, NeverButTheCursorDoesAndNorDoesAFileThatIsDoneWhileTheFoldersCatchUp) {
  show(2);
  collector_.reset();
  fs::remove_all(private_);
  collector_ = std::make_unique<Collector>(open().value());
  ASSERT_TRUE(collector_->look(now_));
  finish(1);
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_THAT(announced_, IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, NeverAndADoneFileThatCannotBeCheckedIsCheckedAgain) {
  constexpr uid_t kNobody = 65534;
  show(1);
  finish(1);
  fs::permissions(scratch_.path(), fs::perms::all);
  for (const fs::path& path : fs::recursive_directory_iterator(scratch_.path())) fs::permissions(path, fs::perms::all);
  const fs::path done = done_ / file(1).filename();
  fs::permissions(done, fs::perms::none);
  ::setfsuid(kNobody);
  const Result<InboxFolders::Survey> survey = collector_->look(now_);
  ::setfsuid(::geteuid());
  ASSERT_TRUE(survey.value().absent.empty());
  EXPECT_THAT(survey->unchecked, HasSubstr("Permission denied"));
  EXPECT_EQ(gateway_.collected, 0);
  fs::permissions(done, fs::perms::all);
  EXPECT_THAT(look(), IsEmpty());
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, AfterARollbackAndAnEarlierFileOfTheSameNumberCountsForNothing) {
  show(2);
  for (const uint64_t seq : {1, 2}) finish(seq);
  gateway_.history = "second";
  gateway_.inbox = {{"pay", "250"}, {"other", "100"}};
  ASSERT_FALSE(drain(*collector_));
  fs::remove(private_ / "cursor.json");
  look();
  replace_inbox();
  EXPECT_THAT(look(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, BackToABackupAndFilesThatWereCollectedSinceHaveNotVanished) {
  show(2);
  replace_inbox();
  gateway_.collected = 1;
  restart();
  EXPECT_THAT(look(), ElementsAre(2));
}

TEST_F(InboxGoes, NoFileComesTwiceIfTheCursorsFolderGoesTooDuringAnOutage) {
  show(2);
  finish(2);
  replace_inbox();
  gateway_.inbox.push_back({"pay", "100"});
  gateway_.tamper = [](const io::HttpRequest&, io::HttpResponse& answer) {
    answer = io::HttpResponse::error(502, "bad_gateway", "away");
  };
  ASSERT_FALSE(drain(*collector_));
  fs::rename(private_, root_ / "tidied");
  gateway_.tamper = nullptr;
  EXPECT_THAT(look(), ElementsAre(1));
  EXPECT_THAT(announced_, ElementsAre("000000000003-pay"));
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
  look();
  EXPECT_THAT(announced_, ElementsAre("000000000003-pay"));
}

/// As 0.3.3 left them: the first is held, the second was yet to be, and the third went in a suspected `rm -r`.
TEST_F(InboxGoes, BeforeAnUpgradeAndNoRuleCollectsOrShowsItsFiles) {
  gateway_.inbox.assign(3, {"pay", "100"});
  fs::create_directories(inbox_);
  write(private_ / "held" / file(1).filename(), "100");
  for (const Collected when : {Collected::kOnceDone, Collected::kOnceRemoved}) {
    write(private_ / "cursor.json", R"({"version":1,"seq":3,"chain":"first3","unread":[[1,1],[3,3]],"missing":[[2,2]],)"
                                    R"("doubted":[[1,2]],"sweep":{"sign":3,"listed_through":3},"folder":")" +
                                        identity_of_folder(inbox_).value() + R"("})");
    when_ = when;
    restart();
    EXPECT_THAT(look(), ElementsAre(2, 3));
    EXPECT_THAT(announced_, IsEmpty());
    EXPECT_EQ(gateway_.collected, 0);
  }
  fs::rename(private_ / "held" / file(1).filename(), done_ / file(1).filename());
  look();
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, WholeWhereRemovingCollectsAndNothingTellsItFromTheOneThatTheCollectorMakes) {
  when_ = Collected::kOnceRemoved;
  const PoorFileSystem poor(PoorFileSystem::Handles::kNone);
  show(2);
  fs::remove_all(inbox_);
  restart();
  EXPECT_THAT(look(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, AnInboxThatTheBankMakesAgainCollectsNothingWhereFoldersHaveNoBirthTimes) {
  when_ = Collected::kOnceRemoved;
  file_handle empty{};
  int mount = 0;
  ::name_to_handle_at(AT_FDCWD, scratch_.path().c_str(), &empty, &mount, 0);
  if (errno != EOVERFLOW) GTEST_SKIP() << "it needs a file system with handles";
  const PoorFileSystem poor;
  show(3);
  // As 0.3.0 left it, with no handle.
  Cursor old = load_cursor(private_ / "cursor.json").value().value_or(Cursor());
  old.folder.resize(old.folder.rfind('-'));
  ASSERT_TRUE(save_cursor(private_ / "cursor.json", old));
  fs::remove(file(1));
  restart();
  ASSERT_EQ(gateway_.collected, 1);
  replace_inbox();
  EXPECT_THAT(look(), ElementsAre(2, 3));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, WhereNothingButItsTagTellsItFromOneThatTheBankMakes) {
  when_ = Collected::kOnceRemoved;
  const PoorFileSystem poor(PoorFileSystem::Handles::kNone);
  show(3);
  fs::remove(file(1));
  restart();
  ASSERT_EQ(gateway_.collected, 1);
  replace_inbox();
  restart();
  EXPECT_THAT(look(), ElementsAre(2, 3));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(InboxGoes, AtAnyMomentOfALookWhereRemovingCollects) {
  when_ = Collected::kOnceRemoved;
  show(0);
  for (int moment = 0, calls = 1; calls > moment; ++moment) {
    gateway_.inbox.push_back({"pay", "100"});
    look();
    look();
    calls = 0;
    {
      const FlakyShare share({.meanwhile = [&] {
        if (calls++ == moment) replace_inbox();
      }});
      std::ignore = collector_->look(now_);
    }
    const std::vector<uint64_t> vanished = look();
    ASSERT_EQ(gateway_.collected, moment) << "at moment " << moment;
    for (const uint64_t seq : vanished) ask(kMarkDone, seq);
    look();
  }
  EXPECT_GT(gateway_.collected, 3);
}

TEST_F(InboxGoes, AndTheCollectorDiesAsItMakesAnotherThatLooksTheSame) {
  when_ = Collected::kOnceRemoved;
  const PoorFileSystem poor(PoorFileSystem::Handles::kNone);
  show(2);
  fs::remove_all(inbox_);
  std::optional<std::string> cursor;
  {
    const FlakyShare share({.meanwhile = [&] {
      if (!cursor && fs::is_directory(inbox_)) cursor = text_of(private_ / "cursor.json");
    }});
    look();
  }
  collector_.reset();
  write(private_ / "cursor.json", cursor.value_or(""));
  restart();
  EXPECT_THAT(look(), ElementsAre(1, 2));
  EXPECT_EQ(gateway_.collected, 0);
}

TEST_F(InboxGoes, NeverAndAGatewayThatAwaitsItsFilesGetsNoneThatIsUnread) {
  show(3);
  finish(1);
  gateway_.awaited = 3;
  const auto run_once = [this] {
    collector_.reset();
    Collector collector = open().value();
    std::ignore = collector.look(now_);
    std::ignore = drain(collector);
    return collector.look(now_).value().absent;
  };
  run_once();
  fs::remove(file(2));
  EXPECT_EQ(run_once(), SeqSet(2));
  EXPECT_EQ(gateway_.collected, 1);
}

TEST_F(CollectorFaults, TheUncollectedBatchesOfAVeryOldBackupAreHeldIfTheyWereDoneAndOtherwiseInDoubt) {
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
  EXPECT_EQ(contents_of(private_ / "held"), (Contents{{"000000000002-b", "2"}}));

  gateway_.collected = 0;
  private_ = root_ / "new machine";
  EXPECT_THAT(run(), HasSubstr("may have had 000000000001-a and 1 more"));
  EXPECT_EQ(gateway_.collected, 0);
  ASSERT_TRUE(Doubts({inbox_, private_, done_}).settle(SeqSet(1) + SeqSet(2), Settlement::kDone));
  ASSERT_EQ(run(), "");
  EXPECT_EQ(gateway_.collected, 2);
  EXPECT_THAT(announced_, IsEmpty());
}

TEST_F(CollectorFaults, AnAwaitedBatchIsHeldThoughTheFileSystemRefusesItsName) {
  when_ = Collected::kOnceRemoved;
  const PoorFileSystem poor;
  gateway_.inbox = {{"12:30", "1"}};
  gateway_.awaited = 1;
  write(private_ / "cursor.json", R"({"version":1,"seq":2,"chain":"first2"})");
  for (int again = 0; again < 2; ++again) {
    gateway_.collected = 0;
    run();
    EXPECT_EQ(gateway_.collected, 1);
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

TEST_F(CollectorVolume, ABacklogOfMoreFilesThanTheDiskHasRoomForComesInParts) {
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

TEST_F(CollectorVolume, ABatchThatDoesNotFitIsNotWrittenAtAll) {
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

TEST_F(CollectorVolume, APathThatSeemsUnprintedIsInDoubtOnceItsVolumeIsMountedAnew) {
  on_volume("", [this] {
    struct Kill {};
    gateway_.inbox = {{"a", "one"}};
    before_announcing_ = []() -> Status { throw Kill(); };
    EXPECT_THROW(run(), Kill);
    before_announcing_ = nullptr;
    const std::string before = mounting_of(root_);
    const ScratchFolder copy;
    fs::copy(root_, copy.path(), fs::copy_options::recursive);
    ASSERT_EQ(::mount("none", root_.c_str(), "tmpfs", 0, nullptr), 0);
    fs::copy(copy.path(), root_, fs::copy_options::recursive);
    EXPECT_NE(mounting_of(root_), before);
    EXPECT_THAT(run(), HasSubstr("may have had 000000000001-a"));
    EXPECT_THAT(announced_, IsEmpty());
  });
}

TEST_F(CollectorVolume, AKillIsNoFailedVolumeThoughTheNextRunHasItsOwnMounts) {
  on_volume("", [this] {
    struct Kill {};
    gateway_.inbox = {{"a", "one"}};
    before_announcing_ = []() -> Status { throw Kill(); };
    EXPECT_THROW(run(), Kill);
    before_announcing_ = nullptr;
    ASSERT_EQ(::mount(root_.c_str(), root_.c_str(), nullptr, MS_BIND, nullptr), 0);
    run();
    EXPECT_THAT(announced_, ElementsAre("000000000001-a"));
  });
}

TEST(FileNames, InAnotherEncodingFitInJson) {
  EXPECT_EQ(as_utf8("a/\xdc"
                    "b 支払;"),
            "a/%DCb 支払;");
}

}  // namespace
}  // namespace relaymesh::bank
