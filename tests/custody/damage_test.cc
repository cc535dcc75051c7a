// Damage is noticed, and costs only what is damaged.

#include "custody/store_check.h"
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
};

TEST_F(Damage, AJournalThatHasLostItsEndIsNotTakenForATornOne) {
  channel.reset();
  for (const std::string& id : numbered("a", 150)) ASSERT_THAT(put(id, 0s), IsNotYet());
  kill(alpha);
  const SimulatedDisk::Image sound = alpha.disk.snapshot();
  const size_t size = sound.at("journal").size();
  ASSERT_GT(size, 2 * store::kPageBytes);
  for (size_t end = 512; end < size - 100; end += 512) {
    for (const bool is_zeroed : {false, true}) {
      SimulatedDisk::Image image = sound;
      image["journal"].resize(end);
      if (is_zeroed) image["journal"].resize(size);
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
  EXPECT_THAT(receipt("b"), HasReceipt(2));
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

}  // namespace
}  // namespace relaymesh::testing
