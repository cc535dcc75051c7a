#include "custody/namesakes.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Namesake;
using custody::Namesakes;
using custody::Side;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class SearchByName : public ::testing::Test, public TwoBanks {
 protected:
  SearchByName() { keep({.retention = 1s, .name_retention = 10s}); }

  void keep(const custody::Options& options) {
    for (Bank* bank : {&alpha, &beta}) {
      bank->options = options;
      restart(*bank);
    }
    connect();
  }

  void put_file(const std::string& id) { ASSERT_TRUE(value_of(put({.id = id, .name = "EOD.csv"}, content(id))).sent); }

  void forget_through(uint64_t seq) {
    ASSERT_TRUE(collect(seq));
    time.run_for(2min);
  }

  Namesakes search(Bank& bank, const std::string& name = "EOD.csv", Duration most = 1h) {
    const bool sent = &bank == &alpha;
    const auto deadline = std::make_shared<Instant>(time.now() + most);
    return await<Namesakes>([&](const auto& reply) {
             bank->search(sent ? kBeta : kAlpha, sent ? Side::kOutbox : Side::kInbox, name, deadline, reply);
           })
        .value();
  }

  static std::vector<std::string> ids_in(const Namesakes& found) {
    std::vector<std::string> ids;
    ids.reserve(found.batches.size());
    for (const Namesake& one : found.batches) ids.push_back(one.batch.id);
    return ids;
  }

  /// Whether a bundle by name would say that it may lack some.
  bool bundle_has_gap() {
    bool has_gap = false;
    for (std::optional after = custody::ReceiptCursor{}; after;) {
      const auto page = await<custody::ReceiptPage>(
          [&](const auto& reply) { alpha->all_receipts(kBeta, true, *after, {.id = "EOD.csv"}, reply); });
      has_gap |= page.value().has_gap;
      after = page->next;
    }
    return has_gap;
  }

  /// Both disks go back to before "tuesday", and the sender's later one then returns.
  void drop_tuesdays_file() {
    keep({});
    put_file("monday");
    const std::array monday{alpha.disk.snapshot(), beta.disk.snapshot()};
    put_file("tuesday");
    time.run_for(2s);
    const SimulatedDisk::Image tuesday = alpha.disk.snapshot();
    restart(alpha, monday[0]);
    restart(beta, monday[1]);
    connect();
    put_all({"other"});
    restart(alpha, tuesday);
    connect();
    ASSERT_TRUE(resolve({}));
    time.run_for(2s);
  }
};

TEST_F(SearchByName, FindsTheLatestFirstInMemoryTheArchiveAndTheVault) {
  for (const std::string day : {"EOD.csv", "closed volume", "open volume", "archived"}) {
    put_file(day);
    put_all(numbered(day, day == "open volume" ? 3 : 600));
    if (day != "archived") forget_through(alpha->outbox_stats(kBeta).last_seq);
  }
  time.run_for(5s);
  put_file("recent");
  for (Bank* bank : {&alpha, &beta}) {
    const Namesakes found = search(*bank);
    ASSERT_THAT(ids_in(found), ElementsAre("recent", "archived", "open volume", "closed volume", "EOD.csv"));
    EXPECT_EQ(found.batches[1].place, Namesake::Place::kBook);
    EXPECT_EQ(found.batches[2].place, Namesake::Place::kVault);
    for (const Namesake& one : found.batches) EXPECT_LT(one.batch.details.accepted_at.value(), one.stored_at);
    EXPECT_EQ(found.shortfall, "");
    EXPECT_EQ(found.lacks_through, 0);
    EXPECT_THAT(ids_in(search(*bank, "closed volume")), ElementsAre("closed volume"));
    EXPECT_THAT(search(*bank, "EOD").batches, IsEmpty());
  }
  EXPECT_FALSE(bundle_has_gap());
}

TEST_F(SearchByName, MissesNoNameThatAgesWhileItRuns) {
  for (const std::string& id : numbered("day-", 60)) {
    put_file(id);
    put_all(numbered(id + "/", 40));
  }
  ASSERT_TRUE(collect(alpha->outbox_stats(kBeta).last_seq));
  const Instant end = time.now() + 1min;
  while (beta->disk_stats().inbox_names.used > 1 && time.now() < end) ASSERT_EQ(search(beta).batches.size(), 60);
  EXPECT_EQ(beta->disk_stats().inbox_names.used, 1);
}

TEST_F(SearchByName, SaysWhenItStopsShort) {
  for (const std::string& id : numbered("day-", custody::kMostNamesakes + 1)) put_file(id);
  const Namesakes many = search(alpha);
  EXPECT_EQ(many.batches.size(), custody::kMostNamesakes);
  EXPECT_THAT(many.shortfall, HasSubstr("only the latest 100"));
  forget_through(custody::kMostNamesakes);
  EXPECT_THAT(search(alpha, "day-1", 0s).shortfall, HasSubstr("no time"));
}

TEST_F(SearchByName, SaysWhichReceiptsItLacks) {
  keep({.retention = 1s, .name_retention = 10s, .receipt_retention = 0s});
  put_file("unkept");
  put_all({"2"});
  forget_through(2);
  EXPECT_EQ(search(alpha).lacks_through, 1);
  EXPECT_TRUE(bundle_has_gap());
  keep({.retention = 1s, .name_retention = 10s});
  put_file("kept");
  put_all({"4"});
  forget_through(4);
  const Namesakes found = search(alpha);
  EXPECT_THAT(ids_in(found), ElementsAre("kept"));
  EXPECT_EQ(found.lacks_through, 1);
  EXPECT_TRUE(bundle_has_gap());
}

TEST_F(SearchByName, AsksThePeerAboutAnUncollectedBatch) {
  put_file("monday");
  channel->loses_statuses = true;
  ASSERT_TRUE(collect(1));
  ASSERT_EQ(alpha->outbox_stats(kBeta).collected_seq, 0);
  EXPECT_TRUE(search(alpha).peer_answered);
  EXPECT_EQ(alpha->outbox_stats(kBeta).collected_seq, 1);
  channel->loses_statuses = false;
  put_file("tuesday");
  channel->loses_questions = true;
  EXPECT_FALSE(search(alpha).peer_answered);
}

TEST_F(SearchByName, GivesWhatAForkDroppedAfterARestartToo) {
  drop_tuesdays_file();
  restart(alpha);
  restart(alpha);
  const Namesakes found = search(alpha);
  ASSERT_EQ(found.dropped.size(), 1);
  EXPECT_EQ(found.dropped[0].batch.id, "tuesday");
  EXPECT_TRUE(found.dropped[0].batch.details.accepted_at);
  EXPECT_EQ(found.dropped[0].after, 2);
  EXPECT_EQ(found.unlisted_drops_through, 0);
}

TEST_F(SearchByName, SaysThatTheListOfDroppedBatchesWentWithADisk) {
  drop_tuesdays_file();
  restart(alpha, {});
  connect();
  restart(alpha);
  EXPECT_EQ(search(alpha).unlisted_drops_through, 2);
}

TEST_F(SearchByName, TheDropListOutlivesEachDiskInTurn) {
  drop_tuesdays_file();
  const std::string sha256 = to_hex(search(alpha).dropped.at(0).batch.sha256);
  EXPECT_THAT(alpha->perhaps_dropped(kBeta, "tuesday"), IsEmpty()) << "its own record says more";
  for (auto* bank : {&alpha, &beta, &alpha}) {
    restart(beta);
    restart(*bank, {});
    connect();
    time.run_for(2s);
    restart(alpha);
    EXPECT_THAT(alpha->perhaps_dropped(kBeta, "tuesday"), ElementsAre(sha256.substr(0, 8)));
    EXPECT_THAT(alpha->perhaps_dropped(kBeta, "monday"), IsEmpty());
    connect();
  }
}

TEST_F(SearchByName, SaysThatTheListOfDroppedBatchesWentWithTheirNames) {
  drop_tuesdays_file();
  keep({.retention = 1s, .name_retention = 10s});
  put_all({"3", "4"});
  forget_through(4);
  restart(alpha);
  const Namesakes found = search(alpha);
  EXPECT_THAT(found.dropped, IsEmpty());
  EXPECT_EQ(found.lacks_through, 0);
  EXPECT_EQ(found.unlisted_drops_through, 2);
  ASSERT_FALSE(found.batches.empty());
  EXPECT_EQ(found.batches.back().batch.id, "tuesday");
  EXPECT_EQ(found.batches.back().place, Namesake::Place::kFormerChain);
}

TEST_F(SearchByName, GivesUploadsThatWereRefusedButNoRepeat) {
  keep({.max_batch_bytes = 1000});
  put_file("EOD.csv");
  put_file("EOD.csv");
  EXPECT_THAT(search(alpha).refused, IsEmpty());
  EXPECT_FALSE(put({.id = "EOD.csv"}, content("other bytes")));
  EXPECT_FALSE(put({.id = "declared", .bytes = 2000, .name = "EOD.csv"}, content("large", 2000)));
  EXPECT_FALSE(put({.id = "piped", .name = "EOD.csv"}, content("large", 2000)));
  const std::vector<custody::RefusedUpload> refused = search(alpha).refused;
  ASSERT_EQ(refused.size(), 3);
  EXPECT_THAT(refused[0].reason, HasSubstr("other bytes"));
  for (const size_t large : {1, 2}) EXPECT_THAT(refused[large].reason, HasSubstr("at most 1000 bytes"));
}

}  // namespace
}  // namespace relaymesh::testing
