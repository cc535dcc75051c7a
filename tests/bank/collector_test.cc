#include "bank/folders/collector.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "bank/client/file_names.h"
#include "bank/fake_gateway.h"
#include "bank/folder_contents.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class CollectorTest : public ::testing::Test {
 protected:
  Result<Collector> open() { return Collector::open(client_, "peer", {inbox_, private_, done_}, when_); }

  /// With a new collector, as after a restart.
  Status collect_all() {
    RM_ASSIGN(Collector collector, open());
    while (true) {
      RM_ASSIGN(const auto files, collector.collect(0s));
      if (files.empty()) return {};
    }
  }

  Status look_and_collect() {
    {
      RM_ASSIGN(Collector collector, open());
      RM_TRY(collector.look(0));
    }
    return collect_all();
  }

  Collected when_ = Collected::kOnceSaved;
  ScratchFolder scratch_;
  fs::path inbox_ = scratch_.path() / "inbox";
  fs::path private_ = scratch_.path() / "private";
  fs::path done_ = scratch_.path() / "done";
  FakeGateway gateway_;
  Client client_ = gateway_.client();
};

TEST_F(CollectorTest, ShowsEachBatchOnceThoughItsReaderRemovesIt) {
  gateway_.inbox = {{"a.xml", "one"}, {"empty", ""}};
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a.xml", "one"}, {"000000000002-empty", ""}}));
  EXPECT_EQ(gateway_.collected, 2);

  fs::remove_all(inbox_);
  gateway_.collected = 0;
  gateway_.inbox.push_back({"b.xml", "three"});
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000003-b.xml", "three"}}));
}

TEST_F(CollectorTest, GetsThemSinglyFromAnEarlierRelease) {
  gateway_.serves_many = false;
  gateway_.inbox = {{"a.xml", "one"}, {"empty", ""}};
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a.xml", "one"}, {"000000000002-empty", ""}}));
}

TEST_F(CollectorTest, APeersIdCannotLeaveTheFolder) {
  gateway_.inbox = {{"../../x", "1"}, {"/etc/x", "2"}, {"..", "3"}, {"$(x); *\n", "4"}, {std::string(255, 'n'), "5"}};
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-..%2F..%2Fx", "1"},
                                           {"000000000002-%2Fetc%2Fx", "2"},
                                           {"000000000003-%2E%2E", "3"},
                                           {"000000000004-%24(x)%3B %2A%0A", "4"},
                                           {"000000000005-" + std::string(kMaxArrivingNameBytes, 'n'), "5"}}));
}

TEST(FileNames, ArriveAsTheyWereUnlessTheyAreUnsafe) {
  for (const char* name : {"Überweisung März (2).xml", "支払い 100%.csv", "دفعة.txt", "R&D, US$ 12:30's.tar.gz"}) {
    EXPECT_EQ(file_name_for(name), name);
  }
  // NOLINTNEXTLINE(misc-misleading-bidirectional)
  EXPECT_EQ(file_name_for("pay\xe2\x80\xaelmx.exe"), "pay%E2%80%AElmx.exe");
  EXPECT_EQ(file_name_for("a\xff\x1b\\"), "a%FF%1B%5C");
  EXPECT_EQ(file_name_for("支払支払支払支払支払.xml.gz", 18), "支払支.xml.gz");
}

TEST_F(CollectorTest, TakesNoPartButTheBatchThatItAskedFor) {
  gateway_.inbox = {{"a", "one"}};
  for (const auto& change : {std::pair("\r\none", "\r\ntwo"), {"Batch-Seq: 1", "Batch-Seq: 7"}}) {
    gateway_.tamper = [&](const io::HttpRequest&, io::HttpResponse& answer) {
      answer.body = Buffer::copy_of(
          as_bytes(boost::replace_all_copy(std::string(answer.body_text()), change.first, change.second)));
    };
    EXPECT_THAT(collect_all().error().message, HasSubstr("the answer is not"));
    EXPECT_EQ(contents_of(inbox_), Contents());
  }
}

TEST_F(CollectorTest, TakesNothingFromAnotherPeerOrChannel) {
  gateway_.inbox = {{"a", "one"}};
  for (const bool serves_many : {true, false}) {
    for (const std::string header : {"Batch-From", "Batch-Channel"}) {
      gateway_.serves_many = serves_many;
      gateway_.tamper = [header](const io::HttpRequest&, io::HttpResponse& answer) {
        std::erase_if(answer.headers.fields, [&](const auto& field) { return field.first == header; });
        answer.headers.add(header, "another");
      };
      const Status collected = collect_all();
      ASSERT_FALSE(collected) << header;
      EXPECT_THAT(collected.error().message, HasSubstr("the answer is not"));
      EXPECT_EQ(contents_of(inbox_), Contents());
    }
  }
}

TEST_F(CollectorTest, TakesNothingButTheBatchThatItAskedFor) {
  gateway_.serves_many = false;
  gateway_.inbox = {{"a", "one"}};
  const std::vector<std::function<void(io::HttpResponse&)>> changes{
      [](io::HttpResponse& answer) { answer = io::HttpResponse::text(200, "text/html", "Back in a minute"); },
      [](io::HttpResponse& answer) { answer.body = Buffer::copy_of(as_bytes("two")); },
      [](io::HttpResponse& answer) {
        answer.headers.fields.insert(answer.headers.fields.begin(), {"Batch-Seq", "7"});
      }};
  for (const auto& change : changes) {
    gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse& answer) {
      if (request.path.size() >= 4) change(answer);
    };
    EXPECT_THAT(collect_all().error().message, HasSubstr("the answer is not"));
    EXPECT_EQ(contents_of(inbox_), Contents());
    EXPECT_EQ(gateway_.collected, 0);
  }
}

TEST_F(CollectorTest, AHotFoldersFileIsCollectedOnlyOnceItAndAllBeforeItAreRemoved) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}, {"b~12", "two", "b"}, {"c", "three"}};
  ASSERT_TRUE(collect_all());
  fs::remove(inbox_ / "000000000001-a");
  fs::remove(inbox_ / "000000000003-c");
  EXPECT_EQ(gateway_.collected, 0);
  ASSERT_TRUE(look_and_collect());
  EXPECT_EQ(gateway_.collected, 1);
  {
    Collector collector = open().value();
    EXPECT_EQ(collector.look(0).value().oldest, "000000000002-b");
  }
  fs::remove(inbox_ / "000000000002-b");
  ASSERT_TRUE(look_and_collect());
  EXPECT_EQ(gateway_.collected, 3);
}

TEST_F(CollectorTest, UnreadFilesStayUncollectedWhicheverFoldersAreLost) {
  when_ = Collected::kOnceRemoved;
  gateway_.inbox = {{"a", "one"}, {"b", "two"}};
  ASSERT_TRUE(collect_all());
  fs::remove(inbox_ / "000000000001-a");
  ASSERT_TRUE(look_and_collect());
  const Contents unread{{"000000000002-b", "two"}};
  for (const auto& lost : std::vector<std::vector<fs::path>>{{private_}, {inbox_, private_}, {inbox_}}) {
    // A folder is known by its inode and the tick in which it was made.
    std::this_thread::sleep_for(25ms);
    for (const fs::path& folder : lost) fs::remove_all(folder);
    ASSERT_TRUE(look_and_collect());
    const bool has_vanished = lost.back() == inbox_;
    EXPECT_EQ(contents_of(inbox_), has_vanished ? Contents() : unread);
    EXPECT_EQ(gateway_.collected, 1);
  }
  EXPECT_EQ(open()->look(0).value().absent, SeqSet(2));
}

TEST_F(CollectorTest, NeverShowsHalfABatchOrPassesIt) {
  gateway_.inbox = {{"a", "one"}, {"b", "two halves"}, {"c", "three"}};
  gateway_.broken_seq = 2;
  EXPECT_FALSE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a", "one"}}));
  EXPECT_EQ(gateway_.collected, 1);

  gateway_.broken_seq = 0;
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_).at("000000000002-b"), "two halves");
}

TEST_F(CollectorTest, AfterACrashShowsWhatTheCursorHasPassedAndFetchesTheRest) {
  gateway_.inbox = {{"a", "one"}};
  ASSERT_TRUE(collect_all());
  fs::rename(inbox_ / "000000000001-a", private_ / "000000000001-a");
  mark_unshown(private_ / "cursor.json", SeqSet(1));
  ASSERT_TRUE(replace_file(private_ / "000000000002-stale", as_bytes("stale")));
  gateway_.inbox.push_back({"b", "two"});
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a", "one"}, {"000000000002-b", "two"}}));
}

TEST_F(CollectorTest, StopsAtARollbackUntilItsCursorIsRemoved) {
  gateway_.inbox = {{"a", "one"}};
  ASSERT_TRUE(collect_all());
  gateway_.history = "second";
  gateway_.inbox.push_back({"b", "two"});
  EXPECT_THAT(collect_all().error().message, HasSubstr("409 forked"));

  fs::remove(private_ / "cursor.json");
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-a", "one"}, {"000000000002-b", "two"}}));
}

TEST_F(CollectorTest, RefusesADamagedCursorAndASecondProcess) {
  ASSERT_TRUE(replace_file(private_ / "cursor.json", as_bytes("{\"vers")));
  EXPECT_THAT(collect_all().error().message, HasSubstr("cursor.json is not a cursor"));
  const Result<Collector> first = open();
  EXPECT_THAT(open().error().message, HasSubstr("another process"));
}

TEST_F(CollectorTest, DoesNotStartFromAMarkThatTheGatewayMayTakeBack) {
  gateway_.inbox = {{"a", "one"}};
  gateway_.collected = 2;
  gateway_.catching_up = true;
  EXPECT_FALSE(collect_all());
  gateway_.inbox.push_back({"b", "two"});
  gateway_.collected = 1;
  gateway_.catching_up = false;
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000002-b", "two"}}));
}

}  // namespace
}  // namespace relaymesh::bank
