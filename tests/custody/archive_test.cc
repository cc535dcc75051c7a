#include "custody/history/id_index.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"
#include "store/segments.h"

namespace relaymesh::testing {
namespace {

using custody::IdIndex;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Code = custody::Refusal::Code;

TEST(IdIndex, NeverMissesAnIdAndRarelyNamesAWrongPage) {
  constexpr uint64_t kIdsInPage = 16;
  Random random = Random::from_seed(1);
  IdIndex index;
  uint64_t pages = 0;
  while (pages < 20'000) {
    const uint64_t more = 1 + random.below(32);
    std::vector<IdIndex::Item> items;
    for (uint64_t i = 0; i < more * kIdsInPage; ++i) {
      items.push_back({IdIndex::key_of(std::to_string(pages * kIdsInPage + i)), i / kIdsInPage});
    }
    index.add(pages, more, items);
    pages += more;
  }
  index.drop_before(9000);
  size_t wrong = 0;
  for (uint64_t id = 9000 * kIdsInPage; id < pages * kIdsInPage; ++id) {
    const std::vector<uint64_t> found = index.pages_with(IdIndex::key_of(std::to_string(id)));
    ASSERT_THAT(found, Contains(id / kIdsInPage));
    wrong += found.size() - 1;
  }
  EXPECT_LT(wrong, 10);
  EXPECT_TRUE(index.pages_with(IdIndex::key_of("0")).empty());
}

/// Two bits in one column are more than parity can mend. `apart` is a multiple of the slice's row.
SimulatedDisk::Image with_damaged_name(SimulatedDisk::Image image, std::string_view id, size_t apart = 2048) {
  for (auto& [name, bytes] : image) {
    const size_t at = as_text(bytes).find(id);
    if (!store::segment_number(name) || at == std::string_view::npos) continue;
    bytes[at] ^= 1;
    bytes.at(at < apart ? at + apart : at - apart) ^= 1;
  }
  return image;
}

class Archive : public ::testing::Test, public TwoBanks {
 protected:
  Archive() {
    alpha.recent_names = beta.recent_names = 64;
    restart_both();
  }

  void restart_both() {
    restart(alpha);
    restart(beta);
    connect();
  }

  /// In groups of many sizes, so that there are many heads.
  std::vector<std::string> send(std::string_view prefix, size_t count) {
    std::vector<std::string> ids = numbered(prefix, count);
    for (size_t at = 0, size = 0; at < count; at += size) {
      size = std::min<size_t>(count - at, 1 + time.random().below(60));
      put_all({ids.begin() + at, ids.begin() + at + size});
    }
    return ids;
  }

  uint64_t journal_bytes(Bank& bank) {
    time.run_for(5s);
    restart(bank);
    return bank->disk_stats().journal_bytes;
  }
};

TEST_F(Archive, OlderNamesLeaveTheJournalAndStillAnswerAsBefore) {
  for (Bank* bank : {&alpha, &beta}) bank->recent_names = 1'000'000;
  restart_both();
  const std::vector<std::string> ids = send("a", 3000);
  std::vector<std::string> receipts;
  receipts.reserve(ids.size());
  for (const std::string& id : ids) receipts.push_back(custody::to_json(value_of(receipt(id))));
  for (Bank* bank : {&alpha, &beta}) {
    bank->recent_names = 64;
    EXPECT_GT(journal_bytes(*bank), 150'000);
    EXPECT_LT(journal_bytes(*bank), 10'000);
  }
  connect();
  EXPECT_EQ(inbox(), ids);
  for (size_t i = 0; i < ids.size(); ++i) {
    ASSERT_EQ(custody::to_json(value_of(put(ids[i]))), receipts[i]);
    ASSERT_EQ(beta->find_received(kAlpha, ids[i]).value().seq, i + 1);
  }
  EXPECT_TRUE(custody::verify(beta->proof(kAlpha, 77).value(), *map));
  EXPECT_THAT(put({.id = ids[5]}, content("other")), IsRefused(Code::kIdConflict));
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 300'000);
}

TEST_F(Archive, PendingBatchesAreArchivedTooAndCanStillBeRenumbered) {
  channel.reset();
  const std::vector<std::string> ids = numbered("p", 1000);
  for (const std::string& id : ids) start_put({.id = id}, content(id), 0s, [](const Answer&) {});
  EXPECT_LT(journal_bytes(alpha), 10'000);
  EXPECT_EQ(alpha->outbox_stats(kBeta).pending_bytes, 100'000);
  const SimulatedDisk::Image with_pending = alpha.disk.snapshot();
  restart(alpha, {});
  connect();
  std::vector<std::string> expected(ids.begin(), ids.begin() + 333);
  expected.emplace_back("x");
  put_all(expected);
  expected.insert(expected.end(), ids.begin() + 333, ids.end());

  restart(alpha, with_pending);
  connect(10s);
  restart_both();
  EXPECT_EQ(inbox(), expected);
  for (size_t i = 0; i < expected.size(); i += 37) {
    ASSERT_THAT(receipt(expected[i]), HasReceipt(i + 1));
    ASSERT_TRUE(custody::verify(value_of(receipt(expected[i])), *map));
  }
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 100'100);
}

TEST_F(Archive, BytesAndThenNamesGiveTheirSpaceBack) {
  for (Bank* bank : {&alpha, &beta})
    bank->options = {.retention = 10s, .name_retention = 5min, .receipt_retention = 0s};
  restart_both();
  for (const std::string& id : numbered("a", 1000)) start_put({.id = id}, content(id, 5000), 0s, [](const Answer&) {});
  ASSERT_THAT(receipt("a1000"), HasReceipt(1000));
  time.run_for(5s);
  ASSERT_TRUE(collect(503));
  time.run_for(2min);
  restart_both();
  EXPECT_THAT(get(503), IsRefused(Code::kExpired));
  EXPECT_EQ(inbox().size(), 497);
  EXPECT_EQ(beta->inbox_stats(kAlpha).stored_bytes, 497 * 5000);
  ASSERT_TRUE(collect(1000));
  time.run_for(2min);
  EXPECT_THAT(receipt("a1"), HasReceipt(1));
  EXPECT_LT(std::max(alpha.disk.used_bytes(), beta.disk.used_bytes()), 150'000);
  time.run_for(2min);
  restart_both();
  EXPECT_THAT(receipt("a503"), IsRefused(Code::kUnknownBatch));
  EXPECT_THAT(receipt("a504"), HasReceipt(504));
  time.run_for(5min);
  EXPECT_LT(std::max(alpha.disk.used_bytes(), beta.disk.used_bytes()), 20'000);
  EXPECT_THAT(put("a1"), HasReceipt(1001));
}

TEST_F(Archive, EitherDiskIsMadeGoodWithMoreNamesThanStayInMemory) {
  const std::vector<std::string> ids = numbered("a", 70'000);
  for (Bank* bank : {&alpha, &beta}) bank->recent_names = 1024;
  restart_both();
  put_all(ids);
  ASSERT_TRUE(collect(69'998));
  time.run_for(5s);
  for (Bank* bank : {&alpha, &beta, &alpha}) {
    restart(*bank, {});
    connect(0s);
    ASSERT_TRUE(time.run_until(
        [&] { return !alpha->outbox_stats(kBeta).catching_up && beta->inbox_stats(kAlpha).last_seq == 70'000; }, 1min));
    time.run_for(200ms);
    EXPECT_LT((*bank)->disk_stats().journal_bytes, 1'000'000) << "the names went to the disk as they came";
    time.run_for(2s);
  }
  restart_both();
  EXPECT_THAT(inbox(), ElementsAre("a69999", "a70000"));
  EXPECT_THAT(put("a12345"), HasReceipt(12'345));
  EXPECT_TRUE(custody::verify(value_of(receipt("a12345")), *map));
}

TEST_F(Archive, ARequestForAnArchivedNameHasItReadOffTheLoopAndNoOtherWaits) {
  send("a", 200);
  time.run_for(5s);
  ASSERT_THAT(put("newest"), HasReceipt(201));
  restart_both();
  const auto waits = [&](Bank& bank, const custody::Lookup& lookup) {
    bool ran = false;
    bank->prefetch(&bank == &alpha ? kBeta : kAlpha, lookup, [&] { ran = true; });
    const bool waited = !ran;
    EXPECT_TRUE(time.run_until([&] { return ran; }, 1s));
    return waited;
  };
  EXPECT_TRUE(waits(alpha, {.sent = true, .ids = {"a50"}}));
  EXPECT_TRUE(waits(beta, {.received = true, .after = 49, .count = 1}));
  EXPECT_FALSE(waits(alpha, {.sent = true, .ids = {"unknown"}}));
  EXPECT_FALSE(waits(beta, {.received = true, .after = 201, .count = 1000}));
}

TEST_F(Archive, APowerLossWhileNamesAreArchivedLosesNone) {
  std::vector<std::string> ids;
  for (int round = 0; round < 40; ++round) {
    std::ranges::copy(send(fmt::format("r{}-", round), 70), std::back_inserter(ids));
    Bank& bank = round % 2 == 0 ? alpha : beta;
    restart(bank);
    // It begins a second after the start.
    time.run_for(1s + round * 100us);
    bank.disk.lose_power();
    restart(bank);
    connect(300ms);
  }
  EXPECT_EQ(inbox(), ids);
  for (size_t i = 0; i < ids.size(); ++i) ASSERT_THAT(receipt(ids[i]), HasReceipt(i + 1));
}

TEST_F(Archive, DamagedNamesAreNeverTakenForUnknownOnes) {
  send("name", 500);
  time.run_for(5s);
  kill(alpha);
  restart(alpha, with_damaged_name(alpha.disk.snapshot(), "name7", 4096));
  connect();
  EXPECT_THAT(put("name7"), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(receipt("name8"), IsRefused(Code::kDiskFailed));
  time.run_for(1s);
  EXPECT_THAT(alpha.log, ElementsAre("disk_failed"));
  EXPECT_EQ(beta->inbox_stats(kAlpha).last_seq, 500);
  kill(alpha);
  EXPECT_THAT(custody::check_store(*alpha.disk.mount()).error().message, HasSubstr("damaged"));
}

TEST_F(Archive, DamagedNamesAreNeitherComparedNorSentToThePeer) {
  send("early", 100);
  time.run_for(5s);
  const std::array early{alpha.disk.snapshot(), beta.disk.snapshot()};
  send("late", 400);
  ASSERT_TRUE(collect(300));
  time.run_for(15s);
  const std::array late{alpha.disk.snapshot(), beta.disk.snapshot()};
  for (const auto& [damaged, restored] : {std::pair(&alpha, &beta), std::pair(&beta, &alpha)}) {
    for (const char* id : {"early50", "early100", "late100", "late150", "late250"}) {
      for (const SimulatedDisk::Image& backup : {early.at(index(restored->id)), {}}) {
        SCOPED_TRACE(fmt::format("{} at {}, and a backup of {} files", id, index(damaged->id), backup.size()));
        alpha.log = beta.log = {};
        restart(*damaged, with_damaged_name(late.at(index(damaged->id)), id));
        restart(*restored, backup);
        connect(20s);
        EXPECT_FALSE(alpha->fork(kBeta));
        EXPECT_THAT(damaged->log, ::testing::Each("disk_failed"));
        EXPECT_THAT(restored->log, ::testing::IsEmpty());
      }
    }
  }
}

TEST_F(Archive, OldCollectionsAreThinnedWithoutShorteningRetention) {
  beta.options.retention = 2000s;
  restart_both();
  send("a", 2500);
  for (uint64_t seq = 1; seq <= 2500; ++seq) {
    beta->collect(kAlpha, seq, [](const custody::Outcome<void>&) {});
    time.run_for(1s);
  }
  const uint64_t kept = beta->inbox_stats(kAlpha).stored_bytes / 100;
  EXPECT_GE(kept, 1999);
  EXPECT_LE(kept, 2000 + 2000 / 32);
  EXPECT_LT(journal_bytes(beta), 20'000);
}

TEST(ArchiveRounds, HoldBackAFloodOfHeavyNamesButNoOtherChannelAndLoseNone) {
  constexpr size_t kNames = 11'000;
  TwoBanks banks;
  banks.set_sessions({{.from = TwoBanks::kAlpha, .to = TwoBanks::kBeta, .channels = {"flood"}}});
  banks.alpha.recent_names = banks.beta.recent_names = 1024;
  banks.restart(banks.alpha);
  banks.restart(banks.beta);
  banks.connect();
  const ChannelId flood{TwoBanks::kBeta, "flood"};
  size_t receipts = 0;
  const auto submit = [&](const ChannelId& to, const std::string& id) {
    auto upload = banks.alpha->begin_upload(to, {.id = id, .properties = {{"p", std::string(4000, 'x')}}}).value();
    banks.alpha->submit(std::move(upload), 60s, [&](const auto& answer) { receipts += answer && *answer ? 1 : 0; });
  };
  // Signed heads lie among the first names.
  for (const std::string& id : numbered("early-", 20)) {
    submit(flood, id);
    banks.time.run_for(200ms);
  }
  const std::vector<std::string> ids = numbered("flood-", kNames);
  for (const std::string& id : ids) submit(flood, id);
  const uint64_t accepted = banks.alpha->outbox_stats(flood).accepted_batches;
  EXPECT_LT(accepted, kNames);
  submit(TwoBanks::kBeta, "other");
  EXPECT_EQ(banks.alpha->outbox_stats(TwoBanks::kBeta).accepted_batches, 1);
  EXPECT_TRUE(banks.time.run_until([&] { return receipts == kNames + 21; }, 60s));

  banks.restart(banks.alpha);
  banks.connect();
  banks.in_channel = "flood";
  EXPECT_THAT(banks.receipt("early-8"), HasReceipt(8));
  for (size_t place = 0; place < kNames; place += 499) EXPECT_THAT(banks.receipt(ids[place]), HasReceipt(21 + place));
}

}  // namespace
}  // namespace relaymesh::testing
