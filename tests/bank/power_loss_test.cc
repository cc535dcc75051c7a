#include <fcntl.h>
#include <unistd.h>

#include <atomic>

#include "bank/btrfs.h"
#include "bank/dispatcher_fixture.h"
#include "bank/folders/collector.h"
#include "bank/power_cuts.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;
using ::testing::PrintToString;
using ::testing::SizeIs;

class PowerLoss : public DispatcherTest {
 protected:
  /// `progress` is read on the gateway's thread, as it answers.
  std::set<PowerCuts::Outcome> outcomes_of(const std::function<void()>& work,
                                           const std::function<uint64_t()>& progress) {
    progress_ = progress();
    gateway_.tamper = [this, progress](const io::HttpRequest&, io::HttpResponse&) { progress_ = progress(); };
    PowerCuts cuts(
        root_.path(), [this] { return progress_.load(); }, disk_);
    work();
    return cuts.finish();
  }

  PowerCuts::Disk disk_ = PowerCuts::Disk::kInOrder;
  std::atomic<uint64_t> progress_;
};

TEST_F(PowerLoss, EachFileIsSentWholeOnceAndInOrder) {
  gateway_.outbox = {{"duplicate", "same"}, {"daily", "yesterday's"}};
  gateway_.receipted = 99;
  const Contents files{{"a", "one"}, {"daily", "today's"}, {"z", "last"}};
  for (const auto& [name, text] : files) drop(name, text);
  drop("duplicate", "same");
  const auto outcomes = outcomes_of([&] { EXPECT_TRUE(step()); }, [&] { return gateway_.outbox.size(); });
  const std::vector<FakeGateway::Batch> all = gateway_.outbox;
  ASSERT_THAT(all, SizeIs(5));
  EXPECT_GT(outcomes.size(), 20);
  for (const PowerCuts::Outcome& outcome : outcomes) {
    SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
    outcome.restore(root_.path());
    gateway_.outbox.resize(outcome.progress);
    restart();
    ASSERT_TRUE(step());
    ASSERT_EQ(gateway_.outbox, all);
    ASSERT_EQ(in("sent"), files);
    ASSERT_THAT(in("receipts"), SizeIs(files.size()));
    ASSERT_EQ(in("failed"), (Contents{{"duplicate", "same"}}));
    for (const auto& [name, text] : in("reasons"))
      ASSERT_TRUE(name == "duplicate.txt" || name.ends_with(".draft")) << text;
    ASSERT_THAT(in("outbox"), IsEmpty());
  }
}

TEST_F(PowerLoss, EachBatchIsShownWholeAndOnce) {
  gateway_.inbox = {{"a", "one"}, {"b", "two"}, {"c", "three"}};
  const Contents all{{"000000000001-a", "one"}, {"000000000002-b", "two"}, {"000000000003-c", "three"}};
  for (const Collected when : {Collected::kOnceDone, Collected::kOnceRemoved}) {
    const InboxFolders inbox = InboxFolders::of_hot_folders(root_.path(), "peer");
    const fs::path imported = when == Collected::kOnceDone ? inbox.done : root_.path() / "imported";
    fs::create_directories(imported);
    const auto import_all = [&] {
      Collector collector = Collector::open(client_, "peer", inbox, when).value();
      for (size_t round = 0; round <= all.size(); ++round) {
        ASSERT_TRUE(collector.look(0) && collector.collect(0s));
        const auto shown = list_numbered(inbox.view).value();
        ASSERT_TRUE(shown.empty() || move_file(shown[0].path, imported / shown[0].path.filename())) << "it came twice";
      }
    };
    PowerCuts::Outcome().restore(root_.path());
    gateway_.collected = 0;
    const auto outcomes = outcomes_of(import_all, [&] { return gateway_.collected; });
    EXPECT_GT(outcomes.size(), 20);
    for (const PowerCuts::Outcome& outcome : outcomes) {
      SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
      outcome.restore(root_.path());
      gateway_.collected = outcome.progress;
      ASSERT_GE(contents_of(imported).size(), gateway_.collected);
      import_all();
      ASSERT_EQ(contents_of(imported), all);
      ASSERT_THAT(contents_of(inbox.view), IsEmpty());
      ASSERT_EQ(gateway_.collected, all.size());
    }
  }
}

TEST_F(PowerLoss, EachBatchIsShownWholeAndOnceWhereEachFolderReachesTheDiskAlone) {
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  const InboxFolders inbox = InboxFolders::of_hot_folders(root_.path(), "peer");
  const auto import_all = [&] {
    Collector collector = Collector::open(client_, "peer", inbox, Collected::kOnceDone).value();
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(collector.look(0) && collector.collect(0s));
      const auto shown = list_numbered(inbox.view).value();
      ASSERT_TRUE(shown.empty() || move_file(shown[0].path, inbox.done / shown[0].path.filename())) << "it came twice";
    }
  };
  disk_ = PowerCuts::Disk::kByFolder;
  for (const PowerCuts::Outcome& outcome : outcomes_of(import_all, [&] { return gateway_.collected; })) {
    SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
    outcome.restore(root_.path());
    gateway_.collected = outcome.progress;
    const auto in_view = list_numbered(inbox.view).value();
    for (const NumberedFile& file : in_view) ASSERT_GT(file.number, gateway_.collected);
    import_all();
    ASSERT_EQ(contents_of(inbox.done), (Contents{{"000000000001-a", "one"}, {"000000000002-b", "two"}}));
  }
}

TEST_F(PowerLoss, ASentFileIsInNoOtherFolderWhereEachFolderReachesTheDiskAlone) {
  gateway_.receipted = 99;
  drop("a", "one");
  uint64_t is_sent = 0;
  PowerCuts cuts(
      root_.path(), [&] { return is_sent; }, PowerCuts::Disk::kByFolder);
  is_sent = step() ? 1 : 0;
  const std::set<PowerCuts::Outcome> outcomes = cuts.finish();
  std::ranges::max(outcomes, {}, &PowerCuts::Outcome::progress).restore(root_.path());
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"a", "one"}}));
  for (const char* folder : {"outbox", "failed", "reasons"}) EXPECT_THAT(in(folder), IsEmpty()) << folder;
}

TEST_F(PowerLoss, OnBtrfsNoSentFileIsCalledWithdrawn) {
  gateway_.receipted = 99;
  drop("a", "one");
  ASSERT_TRUE(folder_->take_files({}));
  disk_ = PowerCuts::Disk::kBtrfs;
  const fs::path sent = root_.path() / "sent/peer/a";
  // The thread that takes files may sync `sending` at any moment.
  const auto sync_once_sent = [&, has_synced = false]() mutable -> uint64_t {
    if (fs::exists(sent) && !std::exchange(has_synced, true)) std::ignore = sync_folder(root_.path() / "sending/peer");
    return 0;
  };
  PowerCuts cuts(root_.path(), sync_once_sent, disk_);
  ASSERT_TRUE(step());
  for (const PowerCuts::Outcome& outcome : cuts.finish()) {
    outcome.restore(root_.path());
    restart();
    ASSERT_FALSE(in("reasons").contains("a.withdrawn.txt")) << PrintToString(outcome.files);
  }
}

TEST_F(PowerLoss, OnBtrfsAnImporterThatStartsFirstGetsNoFileTwiceAndNoneThatWasCollected) {
  const Btrfs btrfs;
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  const InboxFolders inbox = InboxFolders::of_hot_folders(root_.path(), "peer");
  std::vector<uint64_t> imported;
  const auto import_all = [&] {
    Collector collector = Collector::open(client_, "peer", inbox, Collected::kOnceRemoved).value();
    for (int round = 0; round < 4; ++round) {
      for (const NumberedFile& file : list_numbered(inbox.view).value_or(std::vector<NumberedFile>())) {
        ASSERT_GT(file.number, imported.empty() ? gateway_.collected : imported.back()) << "it came twice";
        imported.push_back(file.number);
        ASSERT_TRUE(remove_file(file.path));
      }
      ASSERT_TRUE(collector.look(0));
      // Any that the importer had had would have left the private folder with the sync of its removal.
      ASSERT_TRUE(Doubts(inbox).settle(Doubts(inbox).unsettled().value(), Settlement::kAgain));
      ASSERT_TRUE(collector.collect(0s));
    }
  };
  disk_ = PowerCuts::Disk::kBtrfs;
  for (const PowerCuts::Outcome& outcome : outcomes_of(import_all, [&] { return gateway_.collected; })) {
    SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
    outcome.restore(root_.path());
    gateway_.collected = outcome.progress;
    imported.clear();
    import_all();
    ASSERT_EQ(gateway_.collected, 2);
  }
}

TEST_F(PowerLoss, NoFileComesAgainWhoseRemovalWasSyncedBeforeItsMove) {
  gateway_.inbox = {{"a", "one"}};
  const InboxFolders inbox = InboxFolders::of_hot_folders(root_.path(), "peer");
  const fs::path file = inbox.view / "000000000001-a";
  const auto collect = [&] { return Collector::open(client_, "peer", inbox, Collected::kOnceRemoved)->collect(0s); };
  const Btrfs btrfs;
  uint64_t imported = 0;
  const auto import_at_once = [&] {
    if (::unlinkat(AT_FDCWD, file.c_str(), 0) == 0 && sync_folder(inbox.view)) ++imported;
    return imported;
  };
  PowerCuts cuts(root_.path(), import_at_once, PowerCuts::Disk::kBtrfs);
  EXPECT_TRUE(collect());
  EXPECT_EQ(imported, 1);
  for (const PowerCuts::Outcome& outcome : cuts.finish()) {
    SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
    outcome.restore(root_.path());
    gateway_.collected = 0;
    if (const auto collected = collect(); !collected) {
      ASSERT_THAT(collected.error().message, ::testing::HasSubstr("may have had 000000000001-a already"));
      ASSERT_FALSE(fs::exists(file));
      ASSERT_TRUE(Doubts(inbox).settle(SeqSet(1), outcome.progress > 0 ? Settlement::kDone : Settlement::kAgain));
      ASSERT_TRUE(collect());
    }
    ASSERT_EQ(fs::exists(file), outcome.progress == 0);
  }
}

TEST_F(PowerLoss, EachPathIsAnnouncedOnceAndAtMostOneIsInDoubt) {
  gateway_.inbox = {{"a", "one"}, {"b", "two"}, {"c", "three"}};
  const InboxFolders inbox = InboxFolders::of_receive(root_.path() / "incoming", "peer");
  std::vector<std::string> announced;
  const auto receive = [&]() -> Status {
    const auto announce = [&](const fs::path& file, const std::function<Status()>& begin) {
      return begin().map([&] { announced.push_back(file.filename()); });
    };
    RM_ASSIGN(Collector collector, Collector::open(client_, "peer", inbox, Collected::kOnceSaved, announce));
    while (true) {
      RM_ASSIGN(const auto files, collector.collect(0s));
      if (files.empty()) return {};
    }
  };
  for (const PowerCuts::Disk disk : {PowerCuts::Disk::kInOrder, PowerCuts::Disk::kBtrfs}) {
    std::optional<Btrfs> btrfs;
    if (disk == PowerCuts::Disk::kBtrfs) btrfs.emplace();
    fs::create_directories(inbox.own);
    PowerCuts::Outcome().restore(root_.path());
    gateway_.collected = 0;
    announced.clear();
    PowerCuts cuts(
        root_.path(), [&] { return announced.size(); }, disk);
    ASSERT_TRUE(receive());
    const std::vector<std::string> all = announced;
    ASSERT_THAT(all, SizeIs(3));
    size_t stops = 0;
    for (const PowerCuts::Outcome& outcome : cuts.finish()) {
      SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
      outcome.restore(root_.path());
      gateway_.collected = 0;
      announced.assign(all.begin(), all.begin() + static_cast<ptrdiff_t>(outcome.progress));
      if (!receive()) {
        ++stops;
        const Doubts doubts(inbox);
        const SeqSet in_doubt = doubts.unsettled().value();
        // On btrfs the file after the last that was announced may have been taken too.
        ASSERT_THAT(boost::icl::length(in_doubt), ::testing::AnyOf(1, btrfs ? 2 : 1));
        ASSERT_LT(gateway_.collected, boost::icl::first(in_doubt));
        const SeqSet had = in_doubt & SeqSet::interval_type::closed(0, outcome.progress);
        ASSERT_TRUE(doubts.settle(had, Settlement::kDone) && doubts.settle(in_doubt - had, Settlement::kAgain));
        ASSERT_TRUE(receive());
      }
      ASSERT_EQ(announced, all);
      ASSERT_EQ(gateway_.collected, 3);
    }
    EXPECT_GT(stops, 0);
  }
}

TEST_F(PowerLoss, PathsThatShareASyncAreAnnouncedOnceAndAtMostTheirRunIsInDoubt) {
  gateway_.inbox = {{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}, {"e", "5"}};
  const InboxFolders inbox = InboxFolders::of_receive(root_.path() / "incoming", "peer");
  const Room room_for_two = [&] { return 2 * (inbox.own / "000000000001-a").native().size(); };
  std::vector<std::string> announced;
  std::vector<size_t> in_view;
  const auto receive = [&]() -> Status {
    const auto announce = [&](const fs::path& file, const std::function<Status()>& begin) {
      in_view.push_back(list_numbered(inbox.view).value().size());
      return begin().map([&] { announced.push_back(file.filename()); });
    };
    RM_ASSIGN(auto collector, Collector::open(client_, "peer", inbox, Collected::kOnceSaved, announce, room_for_two));
    while (true) {
      RM_ASSIGN(const auto files, collector.collect(0s));
      if (files.empty()) return {};
    }
  };
  using enum PowerCuts::Disk;
  for (const PowerCuts::Disk disk : {kInOrder, kByFolder, kBtrfs}) {
    std::optional<Btrfs> btrfs;
    if (disk == kBtrfs) btrfs.emplace();
    fs::create_directories(inbox.own);
    PowerCuts::Outcome().restore(root_.path());
    gateway_.collected = 0;
    announced.clear();
    in_view.clear();
    PowerCuts cuts(
        root_.path(), [&] { return announced.size(); }, disk);
    ASSERT_TRUE(receive());
    ASSERT_EQ(in_view, (btrfs ? std::vector<size_t>{1, 2, 3, 4, 5} : std::vector<size_t>{2, 2, 4, 4, 5}));
    const std::vector<std::string> all = announced;
    size_t stops = 0;
    for (const PowerCuts::Outcome& outcome : cuts.finish()) {
      SCOPED_TRACE(PrintToString(std::pair(outcome.progress, outcome.files)));
      outcome.restore(root_.path());
      gateway_.collected = 0;
      announced.assign(all.begin(), all.begin() + static_cast<ptrdiff_t>(outcome.progress));
      for (const std::string& name : announced) ASSERT_TRUE(fs::exists(inbox.view / name));
      if (!receive()) {
        ++stops;
        const Doubts doubts(inbox);
        const SeqSet in_doubt = doubts.unsettled().value();
        ASSERT_THAT(boost::icl::length(in_doubt), ::testing::AnyOf(1, 2));
        ASSERT_LT(gateway_.collected, boost::icl::first(in_doubt));
        const SeqSet had = in_doubt & SeqSet::interval_type::closed(0, outcome.progress);
        ASSERT_TRUE(doubts.settle(had, Settlement::kDone) && doubts.settle(in_doubt - had, Settlement::kAgain));
        ASSERT_TRUE(receive());
      }
      ASSERT_EQ(announced, all);
      ASSERT_EQ(gateway_.collected, 5);
    }
    EXPECT_GT(stops, 0);
  }
}

}  // namespace
}  // namespace relaymesh::bank
