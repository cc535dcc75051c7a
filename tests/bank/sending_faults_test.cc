// What the hot folders do when the bank's own disk, its other programs or a restored gateway get in their way.

#include <sys/fsuid.h>
#include <unistd.h>

#include "bank/dispatcher_fixture.h"
#include "bank/folders/peer_keys.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;
using Batches = std::vector<FakeGateway::Batch>;

class SendingFaults : public DispatcherTest {
 protected:
  SendingFaults() { gateway_.receipted = 99; }
  ~SendingFaults() override { ::setfsuid(::geteuid()); }

  /// Leaves them in `sending`, and the first with its id.
  void queue_up(const std::vector<std::string>& names) {
    gateway_.refusals[names.front()] = {422, "infeasible"};
    for (const std::string& name : names) drop(name, name);
    EXPECT_FALSE(step());
    gateway_.refusals.clear();
  }

  /// Root gives up its right to pass over a file's mode, and keeps only the files that are named.
  void become_ordinary_user(const fs::path& but = {}) {
    constexpr uid_t kNobody = 65534;
    if (::geteuid() != 0) return;
    ASSERT_EQ(::chown(root_.path().c_str(), kNobody, kNobody), 0);
    for (const fs::path& path : fs::recursive_directory_iterator(root_.path())) {
      if (path == but || path == but.parent_path()) continue;
      ASSERT_EQ(::chown(path.c_str(), kNobody, kNobody), 0);
    }
    ::setfsuid(kNobody);
  }

  /// As after a fork, or a restart of both gateways.
  void end_both_epochs() {
    gateway_.epoch += '+';
    gateway_.peer_epoch += '+';
  }

  [[nodiscard]] fs::path at(std::string_view path) const { return root_.path() / path; }

  ScratchFolder elsewhere_;
};

TEST_F(SendingFaults, FilesKeepTheirPlacesWhileTheirVolumeIsAway) {
  queue_up({"a", "b"});
  fs::rename(root_.path(), elsewhere_.path() / "volume");
  std::ignore = step();
  fs::remove_all(root_.path());
  fs::rename(elsewhere_.path() / "volume", root_.path());
  drop("c", "c");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}, {"c", "c"}}));
  EXPECT_THAT(in("sending"), IsEmpty());
}

TEST_F(SendingFaults, TheFilesOfAVolumeThatComesLateGoFirst) {
  queue_up({"a", "b"});
  fs::rename(at("sending"), elsewhere_.path() / "sending");
  restart();
  ASSERT_TRUE(step());
  fs::remove_all(at("sending"));
  fs::rename(elsewhere_.path() / "sending", at("sending"));
  drop("c", "c");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}, {"c", "c"}}));
}

TEST_F(SendingFaults, AWithdrawnFileLetsTheNextGo) {
  queue_up({"a", "b"});
  fs::remove(at("sending/peer/000000000001-a"));
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"b", "b"}}));
}

TEST_F(SendingFaults, AFileThatCannotBeMovedHoldsBackNoOther) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can make a file that belongs to another user";
  for (const char* name : {"a", "stuck", "c"}) drop(name, name);
  fs::permissions(at("outbox/peer"), fs::perms::all | fs::perms::sticky_bit);
  fs::permissions(at("outbox/peer/stuck"), fs::perms::all);
  become_ordinary_user(at("outbox/peer/stuck"));
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"c", "c"}}));
  ASSERT_TRUE(folder_->take_files(Instant() + 2s));
  EXPECT_THAT(in("reasons").at("stuck.waiting.txt"), HasSubstr("cannot move"));
}

TEST_F(SendingFaults, AFileThatCanNoLongerBeReadHoldsBackNoOther) {
  drop("a", "a");
  drop("b", "b");
  ASSERT_TRUE(folder_->take_files({}));
  fs::permissions(at("sending/peer/000000000001_a"), fs::perms::none);
  become_ordinary_user();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"b", "b"}}));
  EXPECT_TRUE(fs::exists(at("failed/peer/a")));
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("not sent"));
}

TEST_F(SendingFaults, AFileKeepsItsPlaceThoughAKillCameJustAfterItsChecksumWasTaken) {
  for (const char* name : {"a", "b"}) drop(name, name);
  fs::rename(at("outbox/peer/a.sha256"), at(".relaymesh/to/peer/000000000001#a"));
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}}));
  EXPECT_THAT(in("outbox"), IsEmpty());
  EXPECT_THAT(in("reasons"), IsEmpty());
}

TEST_F(SendingFaults, AFileKeepsItsPlaceThoughItsVolumeWentJustAfterItsChecksumWasTaken) {
  for (const char* name : {"a", "b"}) drop(name, name);
  fs::rename(at("outbox/peer/a.sha256"), at(".relaymesh/to/peer/000000000001#a"));
  fs::rename(root_.path(), elsewhere_.path() / "volume");
  std::ignore = step();
  fs::remove_all(root_.path());
  fs::rename(elsewhere_.path() / "volume", root_.path());
  for (int look = 0; look < 2; ++look) ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}}));
}

TEST_F(SendingFaults, TheFoldersOwnChecksumHoldsBackNoFileAfterAKillWhileItWasWritten) {
  rules_.rule_for = [](const std::string&) { return SendRule{SendRule::Kind::kMarker}; };
  for (const char* name : {"a", "a.ready", "b", "b.ready"}) std::ofstream(at("outbox/peer") / name) << name;
  std::ofstream(at(".relaymesh/to/peer/000000000001#a")) << "";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}}));
  EXPECT_THAT(in("outbox"), IsEmpty());
  EXPECT_THAT(in("reasons"), IsEmpty());
}

TEST_F(SendingFaults, AFileThatAnEarlierReleaseTookIsNotSentIfItWasWrittenSince) {
  uint64_t number = 0;
  for (const char* name : {"rewritten", "whole"}) {
    const fs::path path = at("sending/peer") / numbered_name(++number, name, kNoIdYet);
    std::ofstream(path) << "all of Monday";
    const FileStamp stamp = stamp_of(path).value_or(FileStamp());
    std::ofstream(at(".relaymesh/to/peer") / numbered_name(number, "taken"))
        << fmt::format("{}/{}/{}/{}\n", name, stamp.inode, stamp.bytes, stamp.written_ns);
  }
  std::ofstream(at("sending/peer/000000000001_rewritten")) << "half";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"whole", "all of Monday"}}));
  EXPECT_THAT(in("reasons"), ElementsAre(Pair("rewritten.txt", HasSubstr("written to after it was taken"))));
}

TEST_F(SendingFaults, ATakenFileIsNotSentWhileItsChecksumCannotBeRead) {
  queue_up({"a"});
  std::ofstream(at("sending/peer/000000000001-a")) << "half";
  fs::permissions(at(".relaymesh/to/peer/000000000001#a"), fs::perms::none);
  become_ordinary_user();
  for (int tries = 0; tries < 2; ++tries) EXPECT_FALSE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

TEST_F(SendingFaults, AFileThatIsWithdrawnTooLateLeavesAWarningWhetherOrNotTheFoldersRan) {
  gateway_.receipted = 0;
  for (const char* name : {"a", "b", "c"}) drop(name, name);
  ASSERT_TRUE(step());
  fs::remove(at("sending/peer/000000000002-b"));
  ASSERT_TRUE(step());
  EXPECT_THAT(in("reasons"), ElementsAre(Pair("b.withdrawn.txt", HasSubstr("delivered all the same"))));
  fs::remove(at("sending/peer/000000000003-c"));
  restart();
  EXPECT_THAT(in("reasons"), ElementsAre(Key("b.withdrawn.txt"), Key("c.withdrawn.txt")));
}

TEST_F(SendingFaults, ASettledFileThatGrowsAfterItsReceiptDoesNotStayInSent) {
  rules_.rule_for = [](const std::string&) { return SendRule{SendRule::Kind::kSettle}; };
  restart();
  for (const char* name : {"grown", "touched"}) std::ofstream(at("outbox/peer") / name) << "half";
  ASSERT_TRUE(step());
  folder_->check_sent({});
  ASSERT_EQ(in("sent").size(), 2);
  std::ofstream(at("sent/peer/grown"), std::ios::app) << " and half";
  fs::last_write_time(at("sent/peer/touched"), fs::file_time_type::clock::now() - 1h);
  restart();
  folder_->check_sent({});
  EXPECT_THAT(in("sent"), ElementsAre(Key("touched")));
  EXPECT_THAT(in("failed"), ElementsAre(Key("grown")));
  EXPECT_THAT(in("reasons").at("grown.txt"), HasSubstr("peer has the 4 bytes that it had before, as batch 1"));
}

TEST_F(SendingFaults, FilesThatWereRefusedWhileRoutesWereCheckedGoInOrderAndAreInNoDoubt) {
  gateway_.refusals["a"] = {503, "checking_routes"};
  for (const char* name : {"a", "b"}) drop(name, name);
  ASSERT_FALSE(step());
  EXPECT_THAT(in("reasons").at("a.waiting.txt"), HasSubstr("checking_routes"));
  gateway_.refusals.clear();
  end_both_epochs();
  gateway_.outbox = {{"other", ""}};
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"other", ""}, {"a", "a"}, {"b", "b"}}));
}

TEST_F(SendingFaults, AFileThatIsWrittenAfterItWasTakenIsNotSent) {
  queue_up({"a", "b", "c"});
  std::ofstream(at("sending/peer/000000000001-a")) << "half";
  std::ofstream(at("sending/peer/000000000002_b")) << "half";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"c", "c"}}));
  EXPECT_THAT(in("failed"), ElementsAre(Key("a"), Key("b")));
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("written to after it was taken"));
}

TEST_F(SendingFaults, AnUnchangedCopyOfATakenFileIsSent) {
  queue_up({"a"});
  fs::rename(at("sending"), elsewhere_.path() / "sending");
  fs::copy(elsewhere_.path() / "sending", at("sending"), fs::copy_options::recursive);
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"a", "a"}}));
}

TEST_F(SendingFaults, OnlyTheBytesThatThePeerHasAreFiledAsSent) {
  gateway_.receipted = 0;
  drop("grown", "half");
  drop("touched", "whole");
  ASSERT_TRUE(step());
  std::ofstream(at("sending/peer/000000000001-grown"), std::ios::app) << " and half";
  fs::last_write_time(at("sending/peer/000000000002-touched"), fs::file_time_type::clock::now() - 1h);
  gateway_.receipted = 2;
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("touched")));
  EXPECT_THAT(in("reasons").at("grown.txt"), HasSubstr("peer has the 4 bytes that it had before, as batch 1"));
  EXPECT_EQ(in("receipts").size(), 2);
}

TEST_F(SendingFaults, NoReceiptIsOverwrittenAfterARollback) {
  drop("pay", "100");
  ASSERT_TRUE(step());
  const std::string first = in("receipts").at("000000000001-pay.json");
  gateway_.outbox.clear();
  drop("pay", "250");
  ASSERT_TRUE(step());
  EXPECT_THAT(in("receipts"), ElementsAre(Pair("000000000001-pay.json", first), Key("000000000001-pay.json.2")));
}

TEST_F(SendingFaults, AFileIsNotFiledTwiceAfterAKill) {
  drop("pay", "100");
  ASSERT_TRUE(step());
  fs::rename(at("sent/peer/pay"), at("sending/peer/000000000001-pay"));
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("pay")));
  EXPECT_EQ(in("receipts").size(), 1);
}

TEST_F(SendingFaults, ANoticeThatAFullDiskLeftEmptyIsWrittenAgain) {
  const fs::path folder = root_.path() / "notices";
  Notices notices(folder);
  notices.post(Notices::Stage::kOutbox, {{"pay", "why"}});
  fs::resize_file(folder / "pay.waiting.txt", 0);
  notices.post(Notices::Stage::kOutbox, {{"pay", "why"}});
  EXPECT_EQ(contents_of(folder), (Contents{{"pay.waiting.txt", "why\n"}}));
}

TEST_F(SendingFaults, NoReasonIsOverwrittenOrTakenForANotice) {
  for (const char* code : {"too_large", "bad_request"}) {
    gateway_.refusals["a"] = gateway_.refusals["b.waiting"] = {400, code};
    for (const char* name : {"a", "b.waiting"}) drop(name, "bytes");
    ASSERT_TRUE(step());
    fs::remove_all(at("failed"));
    restart();
  }
  EXPECT_THAT(in("reasons"),
              ElementsAre(Pair("a.2.txt", HasSubstr("bad_request")), Pair("a.txt", HasSubstr("too_large")),
                          Key("b.waiting.2.txt"), Key("b.waiting.3.txt")));
}

TEST_F(SendingFaults, AnUploadThatWasCutShortIsNotRefusedForGood) {
  gateway_.refusals["a"] = {400, "bad_request"};
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    if (request.method == "PUT") gateway_.refusals.clear();
  };
  drop("a", "a");
  drop("b", "b");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}}));
}

TEST_F(SendingFaults, ManyFilesTakeFewRequestsOrGoSinglyToAnEarlierRelease) {
  gateway_.receipted = 999;
  Batches all;
  for (const bool serves_many : {true, false}) {
    gateway_.serves_many = serves_many;
    for (size_t i = 0; i < 200; ++i) {
      all.push_back({std::to_string(1000 + all.size()), std::string(i % 3, 'x')});
      drop(all.back().id, all.back().bytes);
    }
    size_t requests = 0;
    gateway_.tamper = [&](const io::HttpRequest&, io::HttpResponse&) { ++requests; };
    for (size_t steps = 0; steps < 200 && in("sent").size() < all.size(); ++steps) ASSERT_TRUE(step());
    EXPECT_EQ(gateway_.outbox, all);
    EXPECT_EQ(in("sent").size(), all.size());
    EXPECT_EQ(requests < 20, serves_many);
  }
}

TEST_F(SendingFaults, AFileThatChangesInARequestHoldsBackNoneBeforeIt) {
  std::vector<Submission> files;
  for (const char* id : {"a", "b", "c", "d"}) {
    std::ofstream(at(id)) << id;
    files.push_back({id, at(id), hash_file(at(id)).value()});
  }
  std::ofstream(at("c")) << "changed";
  EXPECT_THAT(client_.submit("peer", files).accepted, ElementsAre(1, 2));
  const Submitted rest = client_.submit("peer", std::span(files).subspan(2));
  EXPECT_THAT(rest.stop.error().message, HasSubstr("changed while"));
  EXPECT_EQ(rest.unsure, 0);
  EXPECT_EQ(gateway_.outbox.size(), 2);
}

TEST_F(SendingFaults, ABatchThatWasDroppedInAForkThatWentUnseenIsNotSentAgain) {
  gateway_.receipted = 0;
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.dropped = std::exchange(gateway_.outbox, {});
  end_both_epochs();
  std::ignore = step();
  ASSERT_TRUE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("dropped"));

  drop("a", "one");
  ASSERT_TRUE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
  EXPECT_THAT(doubts().send(client_, {"a.2"}, false).error().message, HasSubstr("by its name"));
  ASSERT_TRUE(doubts().send(client_, {"a.2"}));
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "one"}}));
}

/// The gateway has the receiver's chain again, and no record of what was dropped.
class DiskLostAfterAFork : public SendingFaults {
 protected:
  DiskLostAfterAFork() {
    gateway_.receipted = 1;
    for (const char* name : {"filed", "a", "b"}) {
      drop(name, name);
      EXPECT_TRUE(folder_->take_files({}));
    }
    EXPECT_TRUE(step());
    end_both_epochs();
  }

  void expect_held(const Batches& chain, const Contents& held) {
    gateway_.outbox = chain;
    gateway_.receipted = 99;
    std::ignore = step();
    ASSERT_TRUE(step());
    EXPECT_EQ(gateway_.outbox, chain);
    ASSERT_EQ(in("failed"), held);
    EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("may have dropped it"));
  }
};

TEST_F(DiskLostAfterAFork, NoFileIsSentWhosePlaceAnotherBatchHasTaken) {
  restart();
  expect_held({{"filed", "filed"}, {"other", ""}}, {{"a", "a"}, {"b", "b"}});
  fs::remove(at("failed/peer/a"));
  drop("b", "b");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.back().id, "b");
}

TEST_F(DiskLostAfterAFork, NoFileIsSentThatFollowedABatchWhichWasLost) { expect_held({}, {{"a", "a"}, {"b", "b"}}); }

TEST_F(DiskLostAfterAFork, NoFileIsSentWhoseLossANewFileIsTheFirstToMeet) {
  // Just after it has said that "a" is still pending.
  gateway_.tamper = [this](const io::HttpRequest&, io::HttpResponse&) { gateway_.outbox.clear(); };
  drop("c", "c");
  std::ignore = step();
  gateway_.tamper = nullptr;
  gateway_.receipted = 99;
  EXPECT_FALSE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
  EXPECT_THAT(in("failed"), ElementsAre(Key("a"), Key("b")));
  fs::remove_all(at("failed"));
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"c", "c"}}));
}

TEST_F(DiskLostAfterAFork, NoFileIsSentThatIsBehindAFileThatWasResent) {
  expect_held({{"other", ""}, {"a", "a"}}, {{"b", "b"}});
}

TEST_F(DiskLostAfterAFork, NoFileIsSentOfWhoseForkNeitherDiskHasAnySign) {
  expect_held({{"filed", "filed"}, {"a", "a"}}, {{"b", "b"}});
}

TEST_F(DiskLostAfterAFork, LostFilesAreSentAgainIfThePeersEpochShowsNoFork) {
  gateway_.peer_epoch = "first";
  const Batches all = gateway_.outbox;
  gateway_.outbox.resize(2);
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, all);
}

TEST_F(SendingFaults, FilesThatWereFiledJustBeforeAStopAreNoSignOfAFork) {
  gateway_.receipted = 0;
  for (const char* name : {"a", "b", "c"}) drop(name, name);
  ASSERT_TRUE(step());
  // The filing stops at b, as at a kill.
  gateway_.tamper = [this](const io::HttpRequest&, io::HttpResponse&) {
    fs::remove(at("sending/peer/000000000002-b"));
  };
  gateway_.receipted = 2;
  ASSERT_TRUE(dispatcher_->step(0s));
  ASSERT_THAT(in("sent"), ElementsAre(Key("a")));

  const Batches all = gateway_.outbox;
  gateway_.outbox.resize(2);
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, all);
  EXPECT_THAT(in("failed"), IsEmpty());
}

TEST_F(SendingFaults, FilesWaitWhileSendingOneAgainWouldEndAFork) {
  gateway_.receipted = 0;
  for (const char* name : {"a", "b"}) drop(name, name);
  ASSERT_TRUE(step());
  gateway_.in_doubt = {"a", "b"};
  gateway_.tamper = [](const io::HttpRequest& request, io::HttpResponse& answer) {
    if (request.path.at(1) != "forks") return;
    answer = io::HttpResponse::json(200, R"({"to": "peer", "forked": true, "ends_if_sent_again": true,
                                             "in_doubt": [{"seq": 1, "id": "a"}, {"seq": 2, "id": "b"}]})");
  };
  EXPECT_FALSE(step());
  gateway_.tamper = nullptr;
  gateway_.in_doubt.clear();
  gateway_.receipted = 2;
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(SendingFaults, ADroppedFileInTheOutboxStaysInDoubtThroughARefusalAndARestartUntilItIsSent) {
  gateway_.dropped = {{"a", "one"}};
  gateway_.refusals["a"] = {422, "infeasible"};
  drop("a", "one");
  ASSERT_TRUE(step());
  ASSERT_FALSE(doubts().send(client_, {"a"}));
  gateway_.refusals.clear();
  restart();
  ASSERT_TRUE(step());
  ASSERT_TRUE(doubts().send(client_, {"a"}));
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"a", "one"}}));
}

TEST_F(SendingFaults, ADroppedFileIsHeldWhoseTriesThePreviousReleaseDidNotRecord) {
  gateway_.dropped = {{"b", "b"}};
  fs::create_directory(at("private"));
  std::ofstream(at("private/position.json")) << R"({"after":0,"checked":0,"chain":"","accepted":0,"doubted":0})";
  std::ofstream(at("sending/peer/000000000001-a")) << "a";
  std::ofstream(at("sending/peer/000000000002-b")) << "b";
  restart();
  ASSERT_TRUE(dispatcher_->step(0s));
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}}));
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("dropped it"));
}

TEST_F(SendingFaults, ADroppedFileIsHeldThatABackupBringsBackUntried) {
  gateway_.dropped = {{"a", "one"}, {"b", "two"}};
  fs::create_directory(at("private"));
  ASSERT_TRUE(save_position(at("private/position.json"), {}));
  // The first had been plainly refused.
  std::ofstream(at("sending/peer/000000000001-a")) << "one";
  std::ofstream(at("sending/peer/000000000002_b")) << "two";
  for (int run = 0; run < 2; ++run) {
    restart();
    ASSERT_TRUE(step());
  }
  ASSERT_THAT(gateway_.outbox, IsEmpty());
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("dropped it"));
  fs::remove(at("failed/peer/a"));
  ASSERT_TRUE(step());
  ASSERT_TRUE(doubts().send(client_, {"b"}));
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"b", "two"}}));
}

TEST_F(SendingFaults, NoDroppedFileGoesThatABackupBringsBackToTheOutbox) {
  drop("a", "one");
  fs::copy(at("outbox/peer"), at("backup"));
  ASSERT_TRUE(step());
  gateway_.dropped = std::exchange(gateway_.outbox, {});
  for (const char* stage : {"sent", "receipts", "private"}) fs::remove_all(at(stage));
  fs::copy(at("backup"), at("outbox/peer"));
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

using MapFromScratch = SendingFaults;

TEST_F(MapFromScratch, AFileForTheSecondFirmDoesNotGoToTheFirst) {
  list_key('a');
  list_key('b');
  drop("pay", "100");
  list_key('c');
  ASSERT_FALSE(step());
  ASSERT_THAT(gateway_.outbox, IsEmpty());

  list_key('a');
  ASSERT_FALSE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());

  list_key('b');
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"pay", "100"}}));
}

TEST_F(MapFromScratch, AFileDoesNotGoToANewcomerThoughTheKeysWereTidiedAway) {
  list_key('a');
  drop("pay", "100");
  list_key('b');
  ASSERT_FALSE(step());
  ASSERT_THAT(gateway_.outbox, IsEmpty());

  ASSERT_TRUE(fs::remove(at(".relaymesh/to/peer/keys")));
  list_key('b');
  std::ignore = step();
  EXPECT_THAT(gateway_.outbox, IsEmpty()) << "another firm got it";

  fs::remove_all(at(".relaymesh"));
  restart();
  std::ignore = step();
  list_key('b');
  std::ignore = step();
  EXPECT_THAT(gateway_.outbox, IsEmpty()) << "another firm got it";

  list_key('a');
  ASSERT_TRUE(save_peer_keys(root_.path(), "peer", gateway_.peer_key));
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"pay", "100"}}));
}

TEST_F(MapFromScratch, AFileDoesNotGoToANewcomerThoughItsFolderWasCopiedWithoutTheKeys) {
  list_key('a');
  drop("pay", "100");
  list_key('b');
  ASSERT_FALSE(step());
  ASSERT_THAT(gateway_.outbox, IsEmpty());

  ASSERT_TRUE(fs::remove(at(".relaymesh/to/peer/keys")));
  fs::rename(at("sending/peer"), elsewhere_.path() / "peer");
  fs::copy(elsewhere_.path() / "peer", at("sending/peer"));
  restart();
  list_key('b');
  std::ignore = step();
  EXPECT_THAT(gateway_.outbox, IsEmpty()) << "another firm got it";
  EXPECT_THAT(in("reasons").at("pay.waiting.txt"), HasSubstr("relaymesh files release"));
}

TEST_F(MapFromScratch, AFileThatCameWhileFoldersWithNoKeysWereStoppedDoesNotGoToANewcomer) {
  fs::remove_all(at(".relaymesh"));
  drop("pay", "100");
  restart();
  list_key('b');
  EXPECT_FALSE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

TEST_F(MapFromScratch, LostKeysAreSavedAgainAndHoldBackNoLaterFile) {
  list_key('a');
  for (const char digit : {'a', 'b'}) {
    ASSERT_TRUE(fs::remove(at(".relaymesh/to/peer/keys")));
    list_key(digit);
    drop({digit}, "100");
    ASSERT_TRUE(step());
  }
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

/// Both keys are one firm's, and the gateway never reached it under the first. The folders are told neither, so a
/// newcomer makes the same calls.
TEST_F(MapFromScratch, AFileThatCameUnderAnOldMapFileWaitsInItsPlaceUntilItIsReleased) {
  list_key('a');
  drop("pay", "100");
  list_key('b');
  std::ignore = step();
  EXPECT_THAT(gateway_.outbox, IsEmpty());
  ASSERT_TRUE(save_peer_keys(root_.path(), "peer", gateway_.peer_key));
  list_key('b');
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"pay", "100"}}));
}

/// Version 0.2.0 kept no position, and this bank has moved its receipts away. The forgotten batch may be this file.
TEST_F(SendingFaults, AFileThatNothingShowsToBeUnsentIsHeld) {
  gateway_.outbox = {{"last month's", ""}, {"today's", ""}};
  gateway_.forgotten = 1;
  std::ofstream(at("sending/peer/000000000001-a")) << "one";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 2);
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("may have been sent already"));
}

TEST_F(SendingFaults, AFileWhoseAnswerWasLostIsNotSentAfterAForkAndALostDisk) {
  gateway_.tamper = [](const io::HttpRequest& request, io::HttpResponse& answer) {
    if (request.method == "PUT") answer = io::HttpResponse::error(504, "in_doubt", "lost");
  };
  drop("a", "a");
  ASSERT_FALSE(step());
  gateway_.tamper = nullptr;
  gateway_.outbox = {{"other", ""}};
  end_both_epochs();
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 1) << "the dropped file was sent";
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("may have dropped it"));
}

/// Nothing tells the folders whether the gateway took "b".
class AnswerLost : public SendingFaults {
 protected:
  AnswerLost() {
    gateway_.receipted = 0;
    drop("a", "a");
    EXPECT_TRUE(step());
    gateway_.refusals["b"] = {504, "in_doubt"};
    drop("b", "b");
    EXPECT_FALSE(step());
    gateway_.refusals.clear();
    gateway_.receipted = 99;
  }
};

TEST_F(AnswerLost, TheSameEpochVouchesForTheFileThoughAnotherProgramSends) {
  gateway_.peer_epoch = "second";
  gateway_.outbox.push_back({"other", ""});
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(AnswerLost, ThePeersSameEpochVouchesForTheFileThoughAnotherProgramSends) {
  gateway_.epoch = "second";
  gateway_.outbox.push_back({"other", ""});
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(AnswerLost, ASnapshotFromBeforeTheTryDoesNotVouchForAFileThatAForkDropped) {
  // The try was accepted and then dropped. The snapshot has neither.
  end_both_epochs();
  gateway_.outbox.push_back({"other", ""});
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"))) << "the dropped file was sent";
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("may have dropped it"));
}

TEST_F(AnswerLost, TheFileIsHeldOnceBothEpochsEndThoughNoOtherBatchTookItsPlace) {
  end_both_epochs();
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"))) << "the dropped file was sent";
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("may have dropped it"));
}

TEST_F(AnswerLost, ALossOfPowerUnderTheUploadHoldsNothing) {
  gateway_.epoch = "second";
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(AnswerLost, TheFileWaitsInItsPlaceUntilANewGatewayHasHeardThePeer) {
  gateway_.epoch = "second";
  gateway_.peer_epoch.clear();
  drop("c", "c");
  for (int run = 0; run < 2; ++run) {
    restart();
    ASSERT_FALSE(step());
    EXPECT_EQ(gateway_.outbox.size(), 1);
  }
  ASSERT_FALSE(step());
  EXPECT_THAT(in("reasons"), ElementsAre(Pair("b.waiting.txt", HasSubstr("yet to hear"))));
  gateway_.peer_epoch = "first";
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}, {"c", "c"}}));
}

TEST_F(AnswerLost, TheFileIsHeldIfTheGatewayAndItsPeerHaveBothRestarted) {
  gateway_.epoch = "second";
  gateway_.peer_epoch.clear();
  std::ignore = step();
  restart();
  gateway_.peer_epoch = "second";
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 1);
  EXPECT_THAT(in("failed"), ElementsAre(Key("b")));
}

TEST_F(AnswerLost, NoFilePassesOneThatIsInDoubt) {
  end_both_epochs();
  drop("c", "c");
  std::ignore = step();
  ASSERT_THAT(in("failed"), ElementsAre(Key("b")));
  EXPECT_EQ(gateway_.outbox.size(), 1) << "a later file passed it";
  restart();
  for (int look = 0; look < 2; ++look) EXPECT_FALSE(step());
  EXPECT_THAT(in("reasons")["c.waiting.txt"], HasSubstr("behind failed/peer/b"));
  fs::remove(at("failed/peer/b"));
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"c", "c"}}));
}

TEST_F(DiskLostAfterAFork, FilesInDoubtThatAreSentAgainHaveTheirOldPlaces) {
  expect_held({{"filed", "filed"}}, {{"a", "a"}, {"b", "b"}});
  restart();
  drop("c", "c");
  for (const char* name : {"b", "a"}) {
    fs::rename(at("failed/peer") / name, at("outbox/peer") / name);
    std::ignore = step();
    ASSERT_EQ(gateway_.outbox.size(), 1) << "it has no checksum yet";
    write_checksum(at("outbox/peer") / name, name);
    std::ignore = step();
  }
  EXPECT_EQ(gateway_.outbox, (Batches{{"filed", "filed"}, {"a", "a"}, {"b", "b"}, {"c", "c"}}));
}

TEST_F(AnswerLost, AFileThatIsPutBackWaitsThroughARefusalThoughALaterOneHasItsId) {
  // It was in the same group, and was never offered.
  std::ofstream(at("sending/peer/000000000003-c")) << "c";
  end_both_epochs();
  std::ignore = step();
  fs::rename(at("failed/peer/b"), at("outbox/peer/b"));
  write_checksum(at("outbox/peer/b"), "b");
  gateway_.refusals["b"] = {503, "checking_routes"};
  for (int look = 0; look < 2; ++look) EXPECT_FALSE(step());
  EXPECT_THAT(in("failed"), IsEmpty());
  gateway_.refusals.clear();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}, {"c", "c"}}));
}

TEST_F(AnswerLost, AFileThatIsPutBackWaitsThroughARefusalThoughAnEarlierOneAwaitsItsReceipt) {
  gateway_.receipted = 0;
  end_both_epochs();
  std::ignore = step();
  fs::rename(at("failed/peer/b"), at("outbox/peer/b"));
  write_checksum(at("outbox/peer/b"), "b");
  gateway_.refusals["b"] = {503, "checking_routes"};
  for (int look = 0; look < 2; ++look) std::ignore = step();
  EXPECT_THAT(in("failed"), IsEmpty());
  gateway_.refusals.clear();
  gateway_.receipted = 99;
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(SendingFaults, AFileThatAnOldBackupHasAsUntriedIsHeldIfItsIdMayBeForgotten) {
  drop("a", "a");
  ASSERT_TRUE(step());
  drop("b", "b");
  ASSERT_TRUE(folder_->take_files({}));
  const ScratchFolder backup;
  fs::copy(root_.path(), backup.path(), fs::copy_options::recursive);
  ASSERT_TRUE(step());
  gateway_.forgotten = 2;
  gateway_.name_retention_seconds = 0;
  fs::remove_all(root_.path());
  fs::copy(backup.path(), root_.path(), fs::copy_options::recursive);
  restart();
  ASSERT_TRUE(step());
  ASSERT_EQ(gateway_.outbox.size(), 2);
  EXPECT_THAT(in("reasons")["b.txt"], HasSubstr("may have been sent already"));
  fs::rename(at("failed/peer/b"), at("outbox/peer/b"));
  write_checksum(at("outbox/peer/b"), "b");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 3);
}

TEST_F(SendingFaults, AFileThatIsRestoredToSendingWithoutThePrivateFolderIsHeld) {
  gateway_.receipted = 99;
  for (const char* name : {"a", "b", "c"}) {
    drop(name, name);
    ASSERT_TRUE(step());
  }
  gateway_.forgotten = 1;
  std::ofstream(at("sending/peer/000000000001-a")) << "a";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 3);
  EXPECT_THAT(in("reasons")["a.txt"], HasSubstr("may have been sent already"));
}

TEST_F(SendingFaults, AnotherPropertyDoesNotStandInForOneThatWasDropped) {
  gateway_.receipted = 0;
  std::ofstream(at("pay")) << "100";
  Submission file{"pay", at("pay"), hash_file(at("pay")).value()};
  file.properties = {{"traceparent", "of a later try"}, {"uetr", "8a"}};
  ASSERT_TRUE(client_.submit(PeerChannel("peer"), {&file, 1}).stop);
  for (const std::string name : {"correlation-id", "uetr"}) {
    gateway_.tamper = [&](const io::HttpRequest&, io::HttpResponse& answer) {
      const std::string rest(answer.body_text().substr(1));
      answer = io::HttpResponse::json(answer.status, fmt::format(R"({{"properties":{{"{}":"8a"}},{})", name, rest));
    };
    const auto answers = client_.receipts(PeerChannel("peer"), {&file, 1}, 0s);
    EXPECT_THAT(answers ? "sound" : answers.error().message, HasSubstr(name == "uetr" ? "sound" : "its properties"));
  }
}

TEST_F(SendingFaults, AMarkerThatAKillLeftBehindIsRemoved) {
  rules_.rule_for = [](const std::string&) { return SendRule{SendRule::Kind::kMarker}; };
  restart();
  for (const char* name : {"a", "a.ready"}) std::ofstream(at("outbox/peer") / name).flush();
  // The marker outlives the taking of its file, with its dates, in a folder that is set aside meanwhile.
  fs::create_directory(at("aside"));
  std::ofstream(at("aside/a.ready")).flush();
  ASSERT_TRUE(folder_->take_files({}));
  ASSERT_THAT(in("outbox"), IsEmpty());
  fs::rename(at("aside"), at("outbox/peer"));
  restart();
  EXPECT_THAT(in("outbox"), IsEmpty());
}

TEST_F(SendingFaults, AMarkerInACopyOfTheOutboxThatKeptNoDatesCountsOnlyOnceItIsTouched) {
  rules_.rule_for = [](const std::string&) { return SendRule{SendRule::Kind::kMarker}; };
  for (const bool restarts : {true, false}) {
    restart();
    const std::string name = restarts ? "stopped" : "running";
    const fs::path marker = at("outbox/peer") / (name + ".ready");
    std::ofstream(at("outbox/peer") / name) << "half";
    ASSERT_TRUE(step());
    fs::rename(at("outbox/peer"), at(name));
    fs::copy(at(name), at("outbox/peer"));
    std::ofstream(marker).flush();
    if (!restarts) {
      ASSERT_TRUE(step());
    }
    for (int run = 0; run < 2; ++run) {
      restart();
      ASSERT_TRUE(step());
    }
    ASSERT_TRUE(in("outbox").contains(name));
    const auto copied = fs::last_write_time(marker);
    while (fs::last_write_time(marker) == copied) std::ofstream(marker) << "touched";
    ASSERT_TRUE(step());
    EXPECT_THAT(in("outbox"), IsEmpty());
  }
}

TEST_F(SendingFaults, AnOldFileInABackupOfFoldersThatNotedNoTimeIsHeld) {
  gateway_.outbox = {{"a", "a"}};
  gateway_.forgotten = 1;
  drop("a", "a");
  ASSERT_TRUE(folder_->take_files({}));
  for (const fs::directory_entry& file : fs::directory_iterator(at("sending/peer")))
    fs::last_write_time(file, file.last_write_time() - std::chrono::days(30));
  ASSERT_TRUE(fs::remove(root_.path() / kPrivateFolder / "to/peer/busy-since"));
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 1);
  EXPECT_THAT(in("reasons")["a.txt"], HasSubstr("may have been sent already"));
}

TEST_F(SendingFaults, AnUntriedFileThatIsYoungerThanTheForgottenIdsOfOtherProgramsIsSent) {
  gateway_.outbox = {{"last month's", ""}, {"today's", ""}};
  gateway_.forgotten = 1;
  drop("a", "a");
  ASSERT_TRUE(folder_->take_files({}));
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a")));
}

TEST_F(AnswerLost, AFileInDoubtGetsItsOwnNameBack) {
  std::ofstream(at("failed/peer/b")) << "the day before's";
  end_both_epochs();
  ASSERT_TRUE(step());
  fs::rename(at("failed/peer/b.2"), at("outbox/peer/b.2"));
  write_checksum(at("outbox/peer/b.2"), "b");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"b", "b"}}));
}

TEST_F(AnswerLost, ANamesakeInTheOutboxKeepsNoDoubtAlive) {
  end_both_epochs();
  ASSERT_TRUE(step());
  std::ofstream(at("outbox/peer/b")) << "the next day's";
  fs::remove(at("failed/peer/b"));
  drop("c", "c");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}, {"c", "c"}}));
}

TEST_F(SendingFaults, AnEarlierDropSettlesNoDoubtAboutALaterTry) {
  gateway_.dropped = {{"a", "a"}};
  gateway_.refusals["a"] = {504, "in_doubt"};
  drop("a", "a");
  ASSERT_TRUE(step());
  ASSERT_FALSE(doubts().send(client_, {"a"}));
  gateway_.refusals.clear();
  end_both_epochs();
  drop("b", "b");
  for (int run = 0; run < 3; ++run) {
    restart();
    for (int look = 0; look < 3; ++look) EXPECT_FALSE(step());
  }
  EXPECT_THAT(in("failed"), ElementsAre(Key("a")));
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

TEST_F(AnswerLost, ANamesakeDoesNotTakeThePlaceOfAFileInDoubt) {
  end_both_epochs();
  ASSERT_TRUE(step());
  drop("b", "the next day's");
  EXPECT_FALSE(step());
  EXPECT_EQ(gateway_.outbox.size(), 1);
}

TEST_F(SendingFaults, AFileThatWasInDoubtIsFiledAsSentOnceItsForkIsMended) {
  gateway_.receipted = 0;
  drop("a", "a");
  ASSERT_TRUE(step());
  gateway_.in_doubt = {"a"};
  ASSERT_FALSE(step());
  gateway_.in_doubt.clear();
  gateway_.receipted = 1;
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"))) << "it stays failed";
  EXPECT_THAT(in("receipts"), ElementsAre(Key("000000000001-a.json")));
  EXPECT_THAT(in("reasons"), IsEmpty());
}

TEST_F(SendingFaults, ThePeerVouchesForAFileThatWasTriedWhileItWasUnheard) {
  drop("a", "a");
  ASSERT_TRUE(step());
  gateway_.epoch = "second";
  gateway_.peer_epoch.clear();
  gateway_.refusals["b"] = {504, "in_doubt"};
  drop("b", "b");
  ASSERT_FALSE(step());
  gateway_.refusals.clear();
  gateway_.epoch = "third";
  gateway_.peer_epoch = "first";
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(SendingFaults, APeerThatCountsNoForksVouchesForNothing) {
  gateway_.peer_epoch.clear();
  drop("a", "a");
  ASSERT_TRUE(step());
  gateway_.refusals["b"] = {504, "in_doubt"};
  drop("b", "b");
  ASSERT_FALSE(step());
  gateway_.refusals.clear();
  gateway_.epoch = "second";
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a")));
  EXPECT_THAT(in("reasons").at("b.txt"), HasSubstr("may have dropped it"));
}

TEST_F(AnswerLost, WithNeitherItIsHeldThoughAnEarlierFileIsFiledFirst) {
  end_both_epochs();
  gateway_.outbox = {{"other", ""}, {"a", "a"}};
  drop("c", "c");
  EXPECT_FALSE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a")));
  EXPECT_THAT(in("failed"), ElementsAre(Key("b")));
  fs::remove(at("failed/peer/b"));
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("c")));
}

TEST_F(AnswerLost, TheFileIsNotHeldOnceItsOwnEpochHasRefusedIt) {
  gateway_.refusals["b"] = {422, "infeasible"};
  ASSERT_FALSE(step());
  gateway_.refusals.clear();
  end_both_epochs();
  gateway_.outbox.push_back({"other", ""});
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

TEST_F(SendingFaults, AFileThatGotALowerNumberAfterARollbackIsNotSentTwice) {
  gateway_.receipted = 0;
  gateway_.outbox = {{"x", "x"}, {"y", "y"}};
  queue_up({"a"});
  gateway_.outbox.clear();
  restart();
  ASSERT_TRUE(step());
  gateway_.forgotten = gateway_.receipted = 1;
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "a"}}));
}

TEST_F(SendingFaults, AnOlderFilesReceiptIsNotTakenForANewOne) {
  gateway_.receipted = 0;
  drop("payroll", "week 2");
  ASSERT_TRUE(step());
  gateway_.outbox = {{"payroll", "week 1"}};
  gateway_.receipted = 2;
  EXPECT_FALSE(step());
  EXPECT_THAT(in("sent"), IsEmpty());
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.back().bytes, "week 2");
  EXPECT_THAT(in("receipts"), ElementsAre(Key("000000000002-payroll.json")));
}

TEST_F(SendingFaults, NoFileIsPutBehindARepeatThatIsOlderThanTheFileBeforeIt) {
  gateway_.outbox = {{"rates", "rates"}};
  gateway_.refusals["pay-1"] = {429, "spool_full"};
  int number = 0;
  for (const char* name : {"first", "pay-1", "rates", "pay-2"}) {
    std::ofstream(at("sending/peer") / numbered_name(++number, name)) << name;
  }
  restart();
  EXPECT_FALSE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"rates", "rates"}, {"first", "first"}}));
}

TEST_F(SendingFaults, AWaitingFileKeepsItsPlaceThoughAnotherProgramTakesItsId) {
  drop("warm-up", "");
  ASSERT_TRUE(step());
  queue_up({"first", "EOD", "trailer"});
  gateway_.outbox.push_back({"EOD", "another program's"});
  ASSERT_TRUE(step());
  ASSERT_EQ(gateway_.outbox.size(), 5);
  EXPECT_EQ(gateway_.outbox.back().id, "trailer");
}

TEST_F(SendingFaults, AnAcceptedFileIsNotFailedByALimitThatWasLoweredSince) {
  gateway_.receipted = 0;
  drop("large", "bytes");
  ASSERT_TRUE(step());
  gateway_.refusals["large"] = {413, "too_large"};
  gateway_.receipted = 1;
  restart();
  ASSERT_TRUE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("large")));
}

}  // namespace
}  // namespace relaymesh::bank
