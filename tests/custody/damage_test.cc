// Damage is noticed, and costs only what is damaged.

#include <ctime>

#include "custody/books.h"
#include "custody/recovery/damage.h"
#include "custody/recovery/salvage.h"
#include "custody/recovery/scrub.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"
#include "store/journal.h"
#include "store/segments.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Code = custody::Refusal::Code;

class Damage : public ::testing::Test, public TwoBanks {
 protected:
  /// The segment that holds the batch, and where in it that starts.
  static std::pair<Bytes&, size_t> find_batch(SimulatedDisk::Image& image, const std::string& id) {
    for (auto& [name, bytes] : image) {
      const size_t at = as_text(bytes).find(as_text(content(id)));
      if (at != std::string_view::npos) return {bytes, at};
    }
    throw std::runtime_error("no segment holds " + id);
  }

  static void flip_a_bit(SimulatedDisk::Image& image, const std::string& id) {
    const auto [segment, at] = find_batch(image, id);
    segment[at] ^= 1;
  }

  static std::set<std::string> files_with(store::PayloadPtr custody::Slice::*part, SimulatedDisk& disk) {
    std::set<std::string> files;
    const auto books = custody::Books::load_journal(*disk.mount(), std::make_shared<store::Segments>()).value();
    for (const custody::Book& book : books->all()) {
      for (const custody::Slice& slice : book.chain().slices()) {
        if (slice.*part) files.insert(store::segment_name((slice.*part)->extents().front().segment));
      }
    }
    return files;
  }

  /// As a group's member does too.
  void archive_only_once(const std::vector<std::string>& ids) {
    alpha.options.commons = custody::make_commons({});
    alpha.options.is_member = true;
    restart(alpha);
    connect();
    put_all(ids);
    time.run_for(5s);
    kill(alpha);
    alpha.options.commons.reset();
    alpha.options.is_member = false;
    EXPECT_THAT(files_with(&custody::Slice::duplicate, alpha.disk), ElementsAre());
  }

  size_t count_salvaged_without_the_file_of_names() {
    alpha.disk.lose_power();
    kill(alpha);
    SimulatedDisk::Image image = alpha.disk.snapshot();
    const std::set<std::string> names = files_with(&custody::Slice::payload, alpha.disk);
    EXPECT_EQ(std::erase_if(image, [&](const auto& file) { return names.contains(file.first); }), 1);
    alpha.disk.restore(image);
    SimulatedDisk folder;
    EXPECT_TRUE(custody::salvage(*alpha.disk.mount(), *folder.mount(), [](const custody::Salvaged&) {}));
    return folder.snapshot().size();
  }

  /// More than a row of a small slice.
  static void damage_beyond_parity(Bytes& segment, size_t at) {
    for (size_t byte = at; byte < at + 520; ++byte) segment.at(byte) ^= 1;
  }

  static constexpr size_t kLargeBytes = 20'000'000;

  void deliver_most_of_a_large_batch() {
    ASSERT_THAT(put_sized("large", kLargeBytes, 0s), IsNotYet());
    ASSERT_TRUE(time.run_until([&] { return beta.disk.used_bytes() > kLargeBytes / 4 * 3; }, 1min));
    channel.reset();
    time.run_for(2s);
    ASSERT_EQ(beta->inbox_stats(kAlpha).last_seq, 0);
  }

  void expect_the_large_batch() {
    ASSERT_THAT(receipt("large"), HasReceipt(1));
    EXPECT_TRUE(value_of(get(1)).bytes == content("large", kLargeBytes));
  }
};

TEST_F(Damage, AJournalThatHasLostItsEndIsNotTakenForATornOne) {
  channel.reset();
  for (const std::string& id : numbered("a", 150)) ASSERT_THAT(put(id, 0s), IsNotYet());
  SimulatedDisk::Image unsettled = alpha.disk.snapshot();
  time.run_for(2s);
  kill(alpha);
  const SimulatedDisk::Image sound = alpha.disk.snapshot();
  for (size_t end = unsettled.at("journal").size(); end > 1024;) {
    for (const char* name : {"journal", "second-journal"}) unsettled[name].resize(end - 512);
    end -= 512;
    alpha.disk.restore(unsettled);
    const auto report = custody::check_store(*alpha.disk.mount());
    ASSERT_TRUE(!report || report->sessions.front().last_seq == 150) << end;
  }
  const size_t size = sound.at("journal").size();
  ASSERT_GT(size, 2 * store::kPageBytes);
  for (size_t end = 512; end < size - 100; end += 512) {
    for (const bool is_zeroed : {false, true}) {
      SimulatedDisk::Image image = sound;
      image["journal"].resize(end);
      if (is_zeroed) image["journal"].resize(size);
      image["second-journal"] = image["journal"];
      alpha.disk.restore(image);
      ASSERT_FALSE(custody::check_store(*alpha.disk.mount())) << end;
      const Status started = start(alpha);
      ASSERT_FALSE(started) << end;
      EXPECT_THAT(started.error().message, HasSubstr("journal is damaged"));
    }
  }
}

TEST_F(Damage, AJournalTakesNoFrameFromTheBlocksOfAnEarlierOne) {
  for (const auto& [snapshot, when] : {std::pair("other", 0s), std::pair("first", 1s)}) {
    SimulatedDisk disk;
    store::Journal earlier = store::Journal::create(*disk.mount(), as_bytes("first")).value();
    const size_t end = earlier.bytes();
    ASSERT_TRUE(earlier.append(as_bytes("stale")));
    Bytes blocks = disk.snapshot().at("journal");
    ASSERT_TRUE(store::Journal::create(*disk.mount(), as_bytes(snapshot), WallTime(when)));
    std::copy_n(disk.snapshot().at("journal").begin(), end, blocks.begin());
    disk.restore({{"journal", blocks}});
    EXPECT_EQ(as_text(flatten(store::read_journal(*disk.mount()).value().groups).view()), snapshot);
  }
}

TEST_F(Damage, ADiskThatTurnsReadOnlyStillServesItsBatchesAndReceipts) {
  put_all({"a", "b"});
  time.run_for(2s);
  restart(beta);
  connect();
  beta.disk.set_read_only(true);
  EXPECT_THAT(put("c", 5s), IsNotYet());
  ASSERT_TRUE(beta->disk_stats().failure);
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));

  alpha.disk.set_read_only(true);
  kill(beta);
  EXPECT_THAT(custody::check_store(*beta.disk.mount()).value().damage, ::testing::IsEmpty());
  restart(beta);
  restart(alpha);
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
  const auto kept =
      await<custody::ReceiptPage>([&](auto reply) { alpha->all_receipts(kBeta, true, {}, {.id = "b"}, reply); });
  EXPECT_EQ(kept.value().receipts.at(0).seq, 2);
  EXPECT_TRUE(custody::verify(kept.value().receipts.at(0), *map));
  EXPECT_THAT(receipt("b", 0s), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(collect(1), IsRefused(Code::kDiskFailed));
  EXPECT_THAT(put("d"), IsRefused(Code::kDiskFailed));
  EXPECT_EQ(channel->stream_bytes, 0);

  for (Bank* bank : {&alpha, &beta}) {
    bank->disk.set_read_only(false);
    restart(*bank);
  }
  connect();
  EXPECT_THAT(receipt("c"), HasReceipt(3));
}

TEST_F(Damage, TheCheckNamesEveryDamagedBatchThoughASegmentIsShortOrMissing) {
  put_all({"first", "sound"});
  restart(beta);
  connect();
  put_all({"last"});
  kill(beta);
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  for (const bool is_missing : {false, true}) {
    SimulatedDisk::Image image = sound;
    flip_a_bit(image, "first");
    const auto [segment, at] = find_batch(image, "last");
    segment.resize(at);
    if (is_missing) std::erase_if(image, [cut = &segment](const auto& file) { return &file.second == cut; });
    beta.disk.restore(image);
    const custody::StoreReport report = custody::check_store(*beta.disk.mount()).value();
    EXPECT_EQ(report.sessions.size(), 1);
    ASSERT_EQ(report.damage.size(), 2);
    EXPECT_EQ(report.damage[0].batch.id, "first");
    EXPECT_EQ(report.damage[1].batch.id, "last");
    EXPECT_THAT(report.fault.value_or(Error{}).message, HasSubstr(is_missing ? "is missing" : "cut short"));
  }
}

TEST_F(Damage, ACollectedBatchThatHasRottedDoesNotStopARefill) {
  put_all({"collected", "kept"});
  ASSERT_TRUE(collect(1));
  time.run_for(15s);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  flip_a_bit(image, "collected");
  restart(alpha, image);
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("kept"));
  EXPECT_THAT(put("next"), HasReceipt(3));
}

TEST_F(Damage, SoundBatchesOutliveALostSegmentAndTheReceiversDisk) {
  put_all({"lost"});
  restart(alpha);
  connect();
  put_all({"sound"});
  kill(alpha);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  find_batch(image, "lost").first.clear();
  alpha.disk.restore(image);
  restart(beta, {});
  ASSERT_TRUE(start(alpha));
  connect();
  ASSERT_TRUE(resolve({"sound"}));
  time.run_for(5s);
  EXPECT_THAT(inbox(), ElementsAre("sound"));
}

TEST_F(Damage, ASenderFetchesBackWhatAMissingSegmentHeld) {
  const std::vector<std::string> ids = numbered("a", 20);
  put_all(ids);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  image.erase(store::segment_name(1));
  restart(alpha, image);
  EXPECT_THAT(alpha.log, ElementsAre("store_damaged"));
  connect(2min);
  EXPECT_FALSE(alpha->disk_stats().failure);
  restart(beta, {});
  connect();
  EXPECT_EQ(inbox(), ids);
  kill(alpha);
  EXPECT_TRUE(custody::verify_store(*alpha.disk.mount()));
}

TEST_F(Damage, AReceiverResumesNoBatchWhoseStartItHasLost) {
  deliver_most_of_a_large_batch();
  SimulatedDisk::Image image = beta.disk.snapshot();
  image.erase(store::segment_name(1));
  restart(beta, image);
  connect();
  expect_the_large_batch();
}

TEST_F(Damage, APartThatIsDroppedAtAStartOnAFullDiskIsDroppedInTheJournalToo) {
  deliver_most_of_a_large_batch();
  SimulatedDisk::Image image = beta.disk.snapshot();
  image.erase(store::segment_name(1));
  beta.disk.restore(image);
  beta.disk.set_capacity(beta.disk.used_bytes());
  restart(beta);
  beta.disk.set_capacity(1'000'000'000);
  time.run_for(2s);
  SimulatedDisk copy;
  copy.restore(beta.disk.snapshot());
  EXPECT_FALSE(custody::check_store(*copy.mount()).value().fault);
  connect(5s);
  ASSERT_THAT(receipt("large"), HasReceipt(1));
  restart(beta);
  expect_the_large_batch();
}

TEST_F(Damage, AJournalOpensThoughItLacksTheDropOfAPart) {
  deliver_most_of_a_large_batch();
  kill(beta);
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  for (const bool was_shorter : {false, true}) {
    beta.disk.restore(sound);
    const store::DiskPtr disk = beta.disk.mount();
    const auto books = custody::Books::load(*disk, std::make_shared<store::Segments>()).value();
    store::Journal journal = store::Journal::reuse(*disk).value();
    custody::InboxBook& book = books->inbox("alpha");
    const custody::InboxBook::Part part = book.part().value_or(custody::InboxBook::Part{});
    custody::InboxBook::Part earlier = part;
    if (was_shorter) earlier.chunks = 2;
    book.drop_part();
    book.save_part(earlier);
    ASSERT_TRUE(journal.append(books->take_changes()));
    book.drop_part();
    books->take_changes();
    book.save_part(part);
    ASSERT_TRUE(journal.append(books->take_changes()));
    ASSERT_TRUE(start(beta));
    kill(beta);
  }
  restart(beta);
  connect();
  expect_the_large_batch();
  EXPECT_LT(channel->stream_bytes, kLargeBytes / 2);
}

TEST_F(Damage, AReceiverGivesNoReceiptWhileItKnowsThatItHasLostAnUncollectedBatch) {
  channel->loses_statuses = true;
  ASSERT_THAT(put("lost", 1s), IsNotYet());
  SimulatedDisk::Image image = beta.disk.snapshot();
  find_batch(image, "lost").first.clear();
  restart(beta, image);
  connect();
  EXPECT_THAT(beta->inbox_stats(kAlpha).problem, HasSubstr("has lost the bytes of batch 1"));
  EXPECT_THAT(alpha->outbox_stats(kBeta).problem, HasSubstr("gives no receipts"));
  // Its receipt would vouch for the one before.
  EXPECT_THAT(put("later", 5s), IsNotYet());
  EXPECT_THAT(receipt("lost", 0s), IsNotYet());

  // The bank may have read it before the loss.
  ASSERT_TRUE(collect(1));
  EXPECT_THAT(receipt("later"), HasReceipt(2));
  EXPECT_EQ(beta->inbox_stats(kAlpha).problem + alpha->outbox_stats(kBeta).problem, "");
}

TEST_F(Damage, ASenderThatStartsMeanwhileStillTakesBatches) {
  put_all({"collected"});
  ASSERT_TRUE(collect(1));
  channel->loses_statuses = true;
  ASSERT_THAT(put("lost", 1s), IsNotYet());
  SimulatedDisk::Image image = beta.disk.snapshot();
  const auto [segment, at] = find_batch(image, "lost");
  segment.resize(at);
  restart(beta, image);
  restart(alpha);
  connect();
  EXPECT_THAT(put("later", 1s), IsNotYet());
  EXPECT_THAT(receipt("collected"), HasReceipt(1));
  // This disk cannot show that it is not one from before that receipt.
  EXPECT_THAT(receipt("lost", 0s), IsRefused(Code::kCatchingUp));
  EXPECT_FALSE(alpha->find_sent(kBeta, "lost"));
  EXPECT_EQ(alpha->list_sent(kBeta, 0).value().size(), 1);
  EXPECT_FALSE(alpha->list_sent(kBeta, 1));
  ASSERT_TRUE(collect(2));
  EXPECT_THAT(receipt("lost"), HasReceipt(2));
  EXPECT_THAT(receipt("later"), HasReceipt(3));
}

TEST_F(Damage, AReceiverThatLostABatchDoesNotGiveAWipedSenderItsOldReceipt) {
  alpha.options = beta.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  restart(beta);
  connect();
  put_all({"forgotten", "last"});
  ASSERT_TRUE(collect(2));
  put_all({"lost"});
  time.run_for(10s);
  SimulatedDisk::Image image = beta.disk.snapshot();
  const auto [segment, at] = find_batch(image, "lost");
  segment.resize(at);
  restart(beta, image);
  restart(alpha, {});
  connect();
  EXPECT_THAT(receipt("lost", 0s), IsRefused(Code::kCatchingUp));
}

TEST_F(Damage, AStoreIsSoundAgainOnceItsArchivedBatchesAreFetchedBack) {
  put_all({"sound"});
  restart(alpha);
  connect();
  put_all(numbered("a", 20));
  time.run_for(5s);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  const Bytes* lost = &find_batch(image, "a1").first;
  std::erase_if(image, [&](const auto& file) { return &file.second == lost; });
  restart(alpha, image);
  connect(2min);
  kill(alpha);
  const custody::StoreReport report = custody::check_store(*alpha.disk.mount()).value();
  EXPECT_THAT(report.damage, ::testing::IsEmpty());
  EXPECT_EQ(report.fault.value_or(Error{}).message, "");
  alpha.log.clear();
  restart(alpha);
  EXPECT_THAT(alpha.log, ::testing::IsEmpty());
}

TEST_F(Damage, EitherOfTheJournalsFilesIsMissed) {
  put_all({"a"});
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  for (const char* name : {"journal", "second-journal"}) {
    SimulatedDisk::Image image = sound;
    image.erase(name);
    kill(beta);
    beta.disk.restore(image);
    EXPECT_THAT(custody::check_store(*beta.disk.mount()).value().journal_damage.value_or(Error{}).message,
                HasSubstr(fmt::format("{} is missing", name)));
    beta.log.clear();
    restart(beta);
    restart(beta);
    EXPECT_THAT(beta.log, ElementsAre("store_damaged"));
  }
}

TEST_F(Damage, BatchesAreSalvagedWhateverThePeersAreCalled) {
  SimulatedDisk disk;
  const auto segments = std::make_shared<store::Segments>();
  const auto books = custody::Books::load(*disk.mount(), segments).value();
  books->set_owner("alpha");
  for (const char* peer : {"Nord A/S", "Nord A%2FS"}) {
    books->outbox(peer).append({.id = "empty"}, std::make_shared<store::Payload>(segments));
  }
  SimulatedDisk folder;
  ASSERT_TRUE(store::Journal::create(*disk.mount(), books->snapshot()));
  ASSERT_TRUE(custody::salvage(*disk.mount(), *folder.mount(), [](const custody::Salvaged&) {}));
  EXPECT_THAT(folder.snapshot(), ElementsAre(::testing::Key("to-Nord A%252FS-000000000001"),
                                             ::testing::Key("to-Nord A%2FS-000000000001")));
}

TEST_F(Damage, SoundBatchesOutliveADamagedJournalAndTheReceiversDisk) {
  put_all({"a", "b"});
  restart(alpha);
  connect();
  put_all({"c"});
  const SimulatedDisk::Image sound = alpha.disk.snapshot();
  for (const char* name : {"journal", "second-journal"}) {
    for (size_t at = 0; at < sound.at(name).size(); at += 41) {
      SimulatedDisk::Image image = sound;
      at % 2 == 0 ? void(image[name][at] ^= 1) : image[name].resize(at);
      if (at == 0) image.erase(name);
      restart(alpha, image);
      restart(beta, {});
      connect();
      ASSERT_THAT(inbox(), ElementsAre("a", "b", "c")) << name << at;
      ASSERT_EQ(alpha.disk.snapshot().at("journal"), alpha.disk.snapshot().at("second-journal"));
    }
  }
}

TEST_F(Damage, ToOneOfTheJournalsFilesIsReportedAndCostsNothingOnAFullDiskEither) {
  put_all({"a"});
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  for (const char* name : {"journal", "second-journal"}) {
    kill(beta);
    beta.log.clear();
    beta.disk.restore(sound);
    beta.disk.flip_a_bit(name, 70);
    EXPECT_TRUE(custody::check_store(*beta.disk.mount()).value().journal_damage);
    beta.disk.set_capacity(beta.disk.used_bytes());
    restart(beta);
    EXPECT_THAT(beta.log, ElementsAre("store_damaged"));
    ASSERT_TRUE(collect(1));
    beta.disk.lose_power();
    restart(beta);
    EXPECT_THAT(inbox(), ElementsAre("a"));
    EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1);
  }
}

TEST_F(Damage, AJournalThatAFullDiskLeftInOneFileHasTwoOnceThereIsRoom) {
  put_all({"a"});
  kill(beta);
  beta.disk.flip_a_bit("second-journal", 70);
  beta.disk.set_capacity(beta.disk.used_bytes());
  restart(beta);
  time.run_for(5s);
  ASSERT_FALSE(beta.disk.snapshot().contains("second-journal"));
  ASSERT_TRUE(collect(1));
  beta.disk.set_capacity(1'000'000'000);
  time.run_for(5s);
  kill(beta);
  beta.disk.flip_a_bit("journal", 70);
  ASSERT_TRUE(start(beta));
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1);
}

TEST_F(Damage, SoundBatchesAreSalvagedWhicheverOtherFileOrPageOfNamesIsDamaged) {
  const std::vector<std::string> ids = numbered("batch-", 30);
  for (size_t i = 0; i < ids.size(); ++i) {
    put_all({ids[i]});
    if (i % 10 != 9) continue;
    time.run_for(5s);
    restart(alpha);
    connect();
  }
  ASSERT_TRUE(collect(1));
  time.run_for(15s);
  kill(alpha);
  const auto count_saved = [&](const SimulatedDisk::Image& image) {
    SimulatedDisk folder;
    alpha.disk.restore(image);
    uint64_t next = 2;
    std::map<std::string, Bytes> expected;
    EXPECT_TRUE(custody::salvage(*alpha.disk.mount(), *folder.mount(), [&](const custody::Salvaged& one) {
      EXPECT_EQ(one.first_seq, std::exchange(next, one.last_seq + 1));
      if (one.file) expected[*one.file] = content(ids.at(one.first_seq - 1));
    }));
    folder.lose_power();
    EXPECT_EQ(next, 31);
    EXPECT_EQ(folder.snapshot(), expected);
    return expected.size();
  };
  const SimulatedDisk::Image sound = alpha.disk.snapshot();
  EXPECT_EQ(count_saved(sound), 29);
  const std::set<std::string> files_of_names = files_with(&custody::Slice::payload, alpha.disk);
  const std::set<std::string> duplicates = files_with(&custody::Slice::duplicate, alpha.disk);
  size_t losses = 0;
  for (const auto& [name, bytes] : sound) {
    SimulatedDisk::Image image = sound;
    image.erase(name);
    const size_t saved = count_saved(image);
    losses += 29 - saved;
    if (!files_of_names.contains(name)) continue;
    const size_t at = as_text(bytes).find("batch-");
    image = sound;
    damage_beyond_parity(image[name], at);
    EXPECT_EQ(count_saved(image), 29) << name;
    for (const std::string& duplicate : duplicates) image.erase(duplicate);
    EXPECT_THAT(count_saved(image), ::testing::AllOf(::testing::Gt(29 - 10), ::testing::Lt(29))) << name;
    image[name] = bytes;
    image[name][at] ^= 1;
    EXPECT_EQ(count_saved(image), 29) << name;
    EXPECT_FALSE(custody::verify_store(*alpha.disk.mount()));
  }
  EXPECT_EQ(files_of_names.size(), 3);
  // Each is lost with the file of its bytes, and with no other.
  EXPECT_EQ(losses, 29);
}

TEST_F(Damage, SoundBatchesAreSalvagedThoughTheirWholeFileOfNamesIsLost) {
  put_all(numbered("batch-", 30));
  time.run_for(5s);
  EXPECT_EQ(count_salvaged_without_the_file_of_names(), 30);
}

TEST_F(Damage, BatchesAreSalvagedWithoutTheirFileOfNamesThoughAnEarlierReleaseArchivedThemOnce) {
  archive_only_once(numbered("batch-", 30));
  restart(alpha);
  time.run_for(2s);
  EXPECT_EQ(count_salvaged_without_the_file_of_names(), 30);
}

TEST_F(Damage, BatchesAreSalvagedWithoutTheirFileOfNamesThoughItsSecondCopyWasLostEarlier) {
  put_all(numbered("batch-", 30));
  time.run_for(5s);
  kill(alpha);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  for (const std::string& file : files_with(&custody::Slice::duplicate, alpha.disk)) image.erase(file);
  restart(alpha, image);
  time.run_for(2s);
  EXPECT_EQ(count_salvaged_without_the_file_of_names(), 30);
}

TEST_F(Damage, ThatIsMetInCopyingOldNamesStopsNothing) {
  archive_only_once(numbered("batch-", 30));
  SimulatedDisk::Image image = alpha.disk.snapshot();
  Bytes& names = image.at(*files_with(&custody::Slice::payload, alpha.disk).begin());
  damage_beyond_parity(names, as_text(names).find("batch-9"));
  restart(alpha, image);
  connect(5s);
  EXPECT_THAT(put("new"), HasReceipt(31));
}

TEST_F(Damage, NamesAreKeptTwiceOnlyUntilTheyAreCollected) {
  put_all(numbered("batch-", 30));
  time.run_for(5s);
  ASSERT_TRUE(collect(30));
  time.run_for(1min);
  for (Bank* bank : {&alpha, &beta}) {
    kill(*bank);
    EXPECT_THAT(files_with(&custody::Slice::duplicate, bank->disk), ElementsAre());
  }
}

TEST_F(Damage, ToAPageOfNamesCostsNothingUntilItIsNeededThoughALostSegmentHasItRead) {
  put_all({"first"});
  ASSERT_TRUE(collect(1));
  restart(beta);
  connect();
  put_all(numbered("batch-", 30));
  time.run_for(5s);
  kill(beta);
  SimulatedDisk::Image image = beta.disk.snapshot();
  ASSERT_EQ(image.erase(store::segment_name(1)), 1);
  for (auto& [name, bytes] : image) {
    const size_t at = as_text(bytes).find("batch-10");
    if (store::segment_number(name) && at != std::string_view::npos) damage_beyond_parity(bytes, at);
  }
  restart(beta, image);
  EXPECT_TRUE(get(31));
  EXPECT_THAT(get(11), IsRefused(custody::Refusal::Code::kDiskFailed));
  EXPECT_TRUE(beta->disk_stats().failure);
}

/// Sending is the yardstick, in this process's own processor time.
TEST_F(Damage, FetchingALostSegmentBackTakesWorkInProportionToIt) {
  alpha.recent_names = 256;
  restart(alpha);
  connect();
  const std::vector<std::string> ids = numbered("a", 20'000);
  const std::clock_t began = std::clock();
  put_all(ids);
  time.run_for(5s);
  const std::clock_t to_send = std::clock() - began;
  kill(alpha);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  const auto [segment, at] = find_batch(image, "a2");
  segment.resize(at);
  restart(alpha, image);
  const std::clock_t restarted = std::clock();
  connect();
  time.run_for(60s);
  EXPECT_LT(std::clock() - restarted, 4 * to_send);
  EXPECT_EQ(alpha->outbox_stats(kBeta).batches_to_fetch, 0);
  restart(beta, {});
  connect();
  time.run_for(5s);
  EXPECT_EQ(inbox(), ids);
}

/// The parameter is how many names stay in memory.
class RottenSpool : public Damage, public ::testing::WithParamInterface<uint64_t> {
 protected:
  RottenSpool() { alpha.recent_names = GetParam(); }

  /// The sender's first channel meets the damage, and its second compares chains.
  void meet_damage_in(const std::string& id) {
    time.run_for(5s);
    SimulatedDisk::Image image = alpha.disk.snapshot();
    flip_a_bit(image, id);
    restart(alpha, image);
    connect();
    connect();
    EXPECT_FALSE(alpha->disk_stats().failure);
  }

  /// Of the pending batches "a" and "b". Returns the disk from before.
  SimulatedDisk::Image spool_and_meet_damage_in(const std::string& id) {
    channel.reset();
    for (const char* pending : {"a", "b"}) EXPECT_THAT(put(pending, 0s), IsNotYet());
    SimulatedDisk::Image sound = alpha.disk.snapshot();
    meet_damage_in(id);
    return sound;
  }

  /// The old disk has "pay" pending in a short segment. An empty one has delivered these meanwhile.
  void return_to_a_short_segment_after(const std::vector<std::string>& delivered) {
    put_all({"first"});
    channel.reset();
    ASSERT_THAT(put("pay", 0s), IsNotYet());
    time.run_for(5s);
    SimulatedDisk::Image old = alpha.disk.snapshot();
    const auto [segment, at] = find_batch(old, "pay");
    segment.resize(at);
    restart(alpha, {});
    connect();
    put_all(delivered);
    restart(alpha, old);
    connect();
  }

  void send_all_and_lose_the_inbox() {
    restart(alpha);
    connect();
    for (const std::string& id : ids) put_all({id});
    restart(beta, {});
  }

  custody::Fork fork() { return alpha->fork(kBeta).value_or(custody::Fork{}); }

  const std::vector<std::string> ids = numbered("a", 20);
};

TEST_P(RottenSpool, ARefillGoesOnOnceTheBankSendsThatBatchAgain) {
  send_all_and_lose_the_inbox();
  meet_damage_in("a3");
  EXPECT_THAT(put("new"), IsRefused(Code::kForked));
  ASSERT_THAT(put("a3"), HasReceipt(3));
  time.run_for(5s);
  EXPECT_EQ(inbox(), ids);
  EXPECT_EQ(alpha->outbox_stats(kBeta).stored_bytes, 100 * ids.size());

  restart(alpha);
  connect();
  for (size_t i = 0; i < ids.size(); ++i) EXPECT_TRUE(custody::verify(value_of(receipt(ids[i])), *map)) << i;
  restart(beta, {});
  connect();
  EXPECT_EQ(inbox(), ids);
  kill(alpha);
  EXPECT_TRUE(custody::verify_store(*alpha.disk.mount()));
}

TEST_P(RottenSpool, IfBothCopiesOfOneBatchAreLostTheOthersCanStillBeDelivered) {
  send_all_and_lose_the_inbox();
  meet_damage_in("a3");
  std::vector<std::string> sound;
  for (const custody::Doubt& doubt : fork().in_doubt) {
    EXPECT_EQ(doubt.can_resend, doubt.batch.id != "a3");
    if (doubt.can_resend) sound.push_back(doubt.batch.id);
  }
  ASSERT_TRUE(resolve(sound));
  time.run_for(5s);
  std::vector<std::string> expected = ids;
  std::erase(expected, "a3");
  EXPECT_EQ(inbox(), expected);
}

TEST_P(RottenSpool, APendingBatchKeepsItsPlaceUntilTheBankSendsItAgain) {
  restart(alpha);
  connect();
  channel.reset();
  for (const std::string& id : ids) ASSERT_THAT(put(id, 0s), IsNotYet());
  meet_damage_in("a3");
  EXPECT_THAT(fork().reason, HasSubstr("cannot be read"));
  EXPECT_THAT(put("a3"), HasReceipt(3));
  EXPECT_THAT(receipt("a20"), HasReceipt(20));
  EXPECT_EQ(inbox(), ids);
}

TEST_P(RottenSpool, ABackupFromBeforeTheForkSendsNothingUnaskedThatItDropped) {
  for (const bool has_gone_on : {false, true}) {
    restart(alpha, {});
    restart(beta, {});
    connect();
    channel.reset();
    for (const char* id : {"a", "b"}) ASSERT_THAT(put(id, 0s), IsNotYet());
    const SimulatedDisk::Image backup = alpha.disk.snapshot();
    meet_damage_in("a");
    ASSERT_TRUE(resolve({}));
    std::vector<std::string> expected = numbered("instead", has_gone_on ? 1 : 0);
    put_all(expected);
    restart(alpha, backup);
    for (int start = 0; start < 2; ++start) {
      restart(alpha);
      connect();
      ASSERT_EQ(inbox(), expected);
      EXPECT_EQ(fork().in_doubt.size(), 2);
    }
    ASSERT_TRUE(resolve({"b"}));
    restart(alpha);
    connect();
    expected.emplace_back("b");
    EXPECT_EQ(inbox(), expected);
  }
}

TEST_P(RottenSpool, ASnapshotFromWhileTheForkWasOpenSendsNothingThatItDropped) {
  channel.reset();
  for (const char* id : {"a", "b"}) ASSERT_THAT(put(id, 0s), IsNotYet());
  meet_damage_in("a");
  const SimulatedDisk::Image snapshot = alpha.disk.snapshot();
  ASSERT_TRUE(resolve({}));
  put_all({"a"});
  restart(alpha, snapshot);
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a")) << "a dropped batch arrived";
}

TEST_P(RottenSpool, ASnapshotSendsNothingDroppedIfBothGatewaysFailAsSoonAsTheForkIsResolved) {
  spool_and_meet_damage_in("a");
  const SimulatedDisk::Image snapshot = alpha.disk.snapshot();
  ASSERT_TRUE(resolve({}));
  beta.disk.lose_power();
  restart(beta);
  restart(alpha, snapshot);
  connect();
  EXPECT_THAT(put("a"), IsRefused(Code::kForked));
  EXPECT_THAT(inbox(), ElementsAre());
}

TEST_P(RottenSpool, ASnapshotFromWhileTheForkWasBeingResolvedSendsNothingThatItDropped) {
  spool_and_meet_damage_in("a");
  SimulatedDisk::Image snapshot;
  time.schedule(time.now() + FakeChannel::kDelay, [&] { snapshot = alpha.disk.snapshot(); });
  ASSERT_TRUE(resolve({}));
  put_all({"a"});
  restart(alpha, snapshot);
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a"));
  EXPECT_EQ(fork().in_doubt.size(), 1);
}

TEST_P(RottenSpool, ADroppedBatchIsNotSentForHavingHadAReceipt) {
  send_all_and_lose_the_inbox();
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  meet_damage_in("a1");
  ASSERT_TRUE(resolve({}));
  restart(alpha, backup);
  connect();
  EXPECT_THAT(inbox(), ElementsAre());
  EXPECT_THAT(fork().reason, HasSubstr("may have been dropped"));
}

TEST_P(RottenSpool, AResolutionThatIsCutShortAtAnyMomentIsWholeOrLeavesTheForkAsItWas) {
  std::set<bool> outcomes;
  for (Duration lasts = 0ms; lasts < 6 * FakeChannel::kDelay; lasts += 2ms) {
    restart(alpha, {});
    restart(beta, {});
    connect();
    spool_and_meet_damage_in("a");
    alpha->resolve(kBeta, {}, [](const custody::Outcome<void>&) {});
    time.run_for(lasts);
    alpha.disk.lose_power();
    restart(alpha);
    connect();
    connect();
    const bool is_resolved = !alpha->knows(kBeta, "b");
    outcomes.insert(is_resolved);
    EXPECT_TRUE(is_resolved ? !alpha->fork(kBeta) : fork().ends_if_sent_again);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(RottenSpool, OneThatThePeerDoesNotHearIsRefused) {
  spool_and_meet_damage_in("a");
  channel->loses_questions = true;
  EXPECT_THAT(resolve({}), IsRefused(Code::kCatchingUp));
  connect();
  EXPECT_THAT(put("a"), HasReceipt(1));
  EXPECT_THAT(receipt("b"), HasReceipt(2));
}

TEST_P(RottenSpool, ASoundBackupEndsAForkThatNobodyHasResolved) {
  restart(alpha, spool_and_meet_damage_in("a"));
  restart(beta);
  connect();
  EXPECT_THAT(inbox(), ElementsAre("a", "b"));
}

TEST_P(RottenSpool, ABackupFromBeforeTheForkDoesNotForkIfAllItsBatchesWereDelivered) {
  channel.reset();
  ASSERT_THAT(put("a", 0s), IsNotYet());
  const SimulatedDisk::Image backup = alpha.disk.snapshot();
  meet_damage_in("a");
  for (const char* id : {"a", "b"}) put_all({id});
  restart(alpha, backup);
  connect();
  EXPECT_THAT(put("c"), HasReceipt(3));
}

TEST_P(RottenSpool, NoRepeatIsRefusedWhileALaterBatchHasYetToBeSentAgain) {
  restart(alpha);
  connect();
  channel.reset();
  for (const std::string& id : ids) ASSERT_THAT(put(id, 0s), IsNotYet());
  time.run_for(5s);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  const auto [segment, at] = find_batch(image, "a19");
  segment.resize(at);
  restart(alpha, image);
  connect();
  ASSERT_TRUE(fork().ends_if_sent_again);
  for (const char* id : {"a18", "a19"}) EXPECT_THAT(put(id), IsNotYet());
  EXPECT_THAT(put("new"), IsRefused(Code::kForked));
  EXPECT_THAT(put("a20"), HasReceipt(20));
  EXPECT_EQ(inbox(), ids);
}

TEST_P(RottenSpool, LostBytesAreFetchedBackThoughTheirBatchGotAnotherNumber) {
  return_to_a_short_segment_after({"other", "pay"});
  ASSERT_EQ(alpha->outbox_stats(kBeta).batches_to_fetch, 0);
  restart(beta, {});
  connect();
  EXPECT_THAT(inbox(), ElementsAre("first", "other", "pay"));
}

TEST_P(RottenSpool, SendingItAgainEndsTheForkThoughThePeerHasGoneOn) {
  return_to_a_short_segment_after({"other"});
  ASSERT_TRUE(fork().ends_if_sent_again);
  EXPECT_THAT(put("pay"), HasReceipt(3));
  EXPECT_THAT(inbox(), ElementsAre("first", "other", "pay"));
}

TEST_P(RottenSpool, AForkThatNeedsLostBytesTooDoesNotSayThatItEndsByItself) {
  alpha.options = {.retention = 1s, .name_retention = 2s};
  restart(alpha);
  connect();
  put_all({"old"});
  const SimulatedDisk::Image backup = beta.disk.snapshot();
  put_all({"p", "q"});
  ASSERT_TRUE(collect(3));
  put_all({"pay"});
  time.run_for(1min);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  const auto [segment, at] = find_batch(image, "pay");
  segment.resize(at);
  restart(alpha, image);
  restart(beta, backup);
  connect();
  EXPECT_FALSE(fork().ends_by_itself);
  EXPECT_THAT(fork().reason, HasSubstr("through 1"));
  ASSERT_TRUE(collect(1));
  time.run_for(1min);
  EXPECT_THAT(fork().reason, ::testing::Not(HasSubstr("through 1")));
  ASSERT_EQ(fork().in_doubt.size(), 1);
  EXPECT_THAT(put("pay"), HasReceipt(4));
  time.run_for(5s);
  EXPECT_THAT(inbox(), ElementsAre("old", "pay"));
}

TEST_P(RottenSpool, OneRepeatOfEachMendsSeveralThatAreDamagedInPlace) {
  restart(alpha);
  connect();
  channel.reset();
  for (const std::string& id : ids) ASSERT_THAT(put(id, 0s), IsNotYet());
  time.run_for(5s);
  SimulatedDisk::Image image = alpha.disk.snapshot();
  flip_a_bit(image, "a4");
  restart(alpha, image);
  meet_damage_in("a3");
  ASSERT_TRUE(fork().ends_if_sent_again);
  for (const std::string& id : ids) start_put({.id = id}, content(id), 0s, [](const Answer&) {});
  for (int round = 0; round < 3; ++round) {
    time.run_for(5s);
    connect();
  }
  EXPECT_FALSE(fork().ends_if_sent_again);
  EXPECT_EQ(inbox(), ids);
}

TEST_P(RottenSpool, NoBatchGoesOnUnaskedWithoutTheOneThatItMayHaveNamedInAfter) {
  restart(alpha);
  connect();
  channel.reset();
  ASSERT_THAT(put("first", 0s), IsNotYet());
  ASSERT_THAT(put({.id = "second", .after = "first"}, content("second"), 0s), IsNotYet());
  meet_damage_in("first");
  const custody::Fork listed = fork();
  ASSERT_EQ(listed.in_doubt.size(), 2);
  EXPECT_TRUE(listed.in_doubt[1].can_resend);
  ASSERT_TRUE(resolve({}));
  time.run_for(5s);
  EXPECT_THAT(inbox(), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(ArchivedOrNot, RottenSpool, ::testing::Values(2, 1000));

TEST_F(Damage, AScrubFindsABitInABatchOrInOneJournalAndKeepsToItsPace) {
  put_all(numbered("a", 20));
  kill(beta);
  const SimulatedDisk::Image sound = beta.disk.snapshot();
  const auto count_steps = [&](const SimulatedDisk::Image& image) -> Result<int> {
    beta.disk.restore(image);
    int steps = 0;
    for (custody::Scrub scrub(beta.disk.mount()); !scrub.is_done(); ++steps) RM_TRY(scrub.step(2 * store::kPageBytes));
    return steps;
  };
  EXPECT_GE(count_steps(sound).value_or(0), 10);
  SimulatedDisk::Image image = sound;
  flip_a_bit(image, numbered("a", 20).back());
  EXPECT_FALSE(count_steps(image));
  image = sound;
  image.at("second-journal")[70] ^= 1;
  EXPECT_FALSE(count_steps(image));
}

TEST_F(Damage, AScrubDoesNotTakeWhatHasSinceExpiredForDamage) {
  for (const std::string& id : numbered("a", 4)) ASSERT_TRUE(put_sized(id, 1 << 20));
  SimulatedDisk copy;
  copy.restore(beta.disk.snapshot());
  const store::DiskPtr disk = copy.mount();
  custody::Scrub scrub(disk);
  ASSERT_TRUE(scrub.step(1));
  ASSERT_TRUE(collect(4));
  beta.options.retention = 1s;
  restart(beta);
  ASSERT_TRUE(time.run_until([&] { return beta.disk.used_bytes() < copy.used_bytes() - (3 << 20); }, 1h));
  for (const auto& [name, bytes] : copy.snapshot()) ASSERT_TRUE(disk->remove(name));
  for (const auto& [name, bytes] : beta.disk.snapshot())
    ASSERT_TRUE(disk->create(name).value()->write(0, std::array{ByteView(bytes)}));
  while (!scrub.is_done()) ASSERT_TRUE(scrub.step(1));
}

TEST_F(Damage, ToArchivedNamesIsFoundByAScrubAndCutOutWithNoLoss) {
  const std::vector<std::string> ids = numbered("a", 300);
  put_all(ids);
  for (Bank* bank : {&alpha, &beta}) {
    bank->options.retention = 1s;
    restart(*bank);
  }
  connect();
  ASSERT_TRUE(collect(5));
  time.run_for(1min);
  for (Bank* bank : {&alpha, &beta}) {
    kill(*bank);
    const store::DiskPtr disk = bank->disk.mount();
    const auto books = custody::Books::load(*disk, std::make_shared<store::Segments>()).value();
    const custody::Book& book = *std::ranges::max_element(books->all(), {}, &custody::Book::last);
    const store::Extent names = book.chain().slices().at(0).payload->extents().front();
    bank->disk.flip_a_bit(store::segment_name(names.segment), names.offset + 10);
    EXPECT_FALSE(custody::Scrub(disk).step(1 << 30));
    const custody::DamagedChunks found = custody::find_damaged_chunks(*disk);
    EXPECT_TRUE(found.has_sound_records);
    EXPECT_THAT(found.extents, ElementsAre(names));
    ASSERT_TRUE(custody::drop_damaged_bytes(*disk));
    ASSERT_TRUE(custody::verify_store(*disk));
    ASSERT_TRUE(start(*bank));
  }
  connect();
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 5U);
  EXPECT_EQ(inbox(), std::vector(ids.begin() + 5, ids.end()));
  EXPECT_THAT(put(ids[1]), HasReceipt(2));
  EXPECT_THAT(put("next"), HasReceipt(301));
}

/// The parameter is how many batches there are. Of many, the damaged one's name is archived.
class DroppedBytes : public Damage, public ::testing::WithParamInterface<size_t> {
 protected:
  void rot_and_drop(Bank& bank, const std::string& id) {
    time.run_for(1min);
    kill(bank);
    SimulatedDisk::Image image = bank.disk.snapshot();
    flip_a_bit(image, id);
    bank.disk.restore(image);
    const custody::DamagedChunks found = custody::find_damaged_chunks(*bank.disk.mount());
    EXPECT_TRUE(found.has_sound_records);
    EXPECT_EQ(found.extents.size(), 1U);
    ASSERT_TRUE(custody::drop_damaged_bytes(*bank.disk.mount()));
    ASSERT_TRUE(custody::verify_store(*bank.disk.mount()));
    ASSERT_TRUE(start(bank));
    connect(10s);
  }

  std::vector<std::string> ids = numbered("a", GetParam());
};

INSTANTIATE_TEST_SUITE_P(Among, DroppedBytes, ::testing::Values(4, 300));

TEST_P(DroppedBytes, OfAnInboxAreSentAgainAndItsCollectionStands) {
  put_all(ids);
  channel.reset();
  ASSERT_TRUE(collect(1));
  rot_and_drop(beta, ids[2]);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 1U);
  put_all({ids.emplace_back("next")});
  EXPECT_EQ(inbox(), ids);
}

TEST_P(DroppedBytes, ThatWereCollectedTakeNoOtherBatchWithThem) {
  put_all(ids);
  channel.reset();
  ASSERT_TRUE(collect(3));
  rot_and_drop(beta, ids[1]);
  rot_and_drop(alpha, ids[2]);
  EXPECT_EQ(beta->inbox_stats(kAlpha).collected_seq, 3U);
  for (const uint64_t seq : {1, 3, 4}) EXPECT_EQ(value_of(get(seq)).bytes, content(ids[seq - 1]));
  EXPECT_THAT(get(2), IsRefused(Code::kExpired));
  EXPECT_THAT(put("next"), HasReceipt(ids.size() + 1));
}

TEST_P(DroppedBytes, OfAnOutboxAreFetchedBack) {
  put_all(ids);
  rot_and_drop(alpha, ids[1]);
  restart(beta, {});
  connect(10s);
  EXPECT_EQ(inbox(), ids);
}

TEST_P(DroppedBytes, ThatOnlyTheBankHasKeepTheirPlaceUntilItSendsThemAgain) {
  channel.reset();
  for (const std::string& id : ids) ASSERT_THAT(put(id, 0s), IsNotYet());
  rot_and_drop(alpha, ids[1]);
  EXPECT_THAT(put(ids[1]), HasReceipt(2));
  EXPECT_THAT(receipt(ids.back()), HasReceipt(ids.size()));
  EXPECT_EQ(inbox(), ids);
}

}  // namespace
}  // namespace relaymesh::testing
