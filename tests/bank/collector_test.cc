#include "bank/collector.h"

#include <gmock/gmock.h>

#include "bank/fake_gateway.h"
#include "bank/folder_contents.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class CollectorTest : public ::testing::Test {
 protected:
  Result<Collector> open() { return Collector::open(client_, "peer", inbox_, private_); }

  /// With a new collector, as after a restart.
  Status collect_all() {
    RM_ASSIGN(Collector collector, open());
    while (true) {
      RM_ASSIGN(const auto files, collector.collect(0s));
      if (files.empty()) return {};
    }
  }

  ScratchFolder scratch_;
  fs::path inbox_ = scratch_.path() / "inbox";
  fs::path private_ = scratch_.path() / "private";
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

TEST_F(CollectorTest, APeersIdCannotLeaveTheFolder) {
  gateway_.inbox = {{"../../x", "1"}, {"/etc/x", "2"}, {"..", "3"}, {"$(x); *\n", "4"}, {std::string(255, 'n'), "5"}};
  ASSERT_TRUE(collect_all());
  EXPECT_EQ(contents_of(inbox_), (Contents{{"000000000001-..%2F..%2Fx", "1"},
                                           {"000000000002-%2Fetc%2Fx", "2"},
                                           {"000000000003-%2E%2E", "3"},
                                           {"000000000004-%24%28x%29%3B%20%2A%0A", "4"},
                                           {"000000000005-" + std::string(kMaxNameBytes, 'n'), "5"}}));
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

}  // namespace
}  // namespace relaymesh::bank
