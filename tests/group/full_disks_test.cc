// A real inbox, in a group whose disks another program fills to the last byte. All times are virtual.

#include "custody/two_banks.h"
#include "group/virtual_group.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

/// The first shard holds three batches, of which the first is collected.
class FullDisks : public ::testing::Test {
 protected:
  void SetUp() override {
    // Archiving names would need the 60 MiB that a gateway holds aside, and a simulated disk lacks.
    banks.beta.recent_names = 1000;
    banks.restart(banks.beta);
    banks.connect();
    banks.put_all({"first", "second", "third"});
    group.open_first_store = [this](Runtime& runtime, const store::DiskPtr& disk) { return open_inbox(runtime, disk); };
    ASSERT_TRUE(group.time.run_until([&] { return group.is_whole(all); }, 30s));
    group.time.run_for(10s);
    ASSERT_TRUE(collects(1));
  }

  std::shared_ptr<custody::Custody> open_inbox(Runtime& runtime, const store::DiskPtr& disk) {
    if (disk->list().value().empty()) {
      for (const auto& [name, bytes] : banks.beta.disk.snapshot())
        EXPECT_TRUE(disk->create(name).value()->write(0, std::array{ByteView(bytes)}));
    }
    const network::Credentials credentials{TwoBanks::kBeta, {TwoBanks::key_of(TwoBanks::kBeta)}};
    std::shared_ptr opened = custody::Custody::open(runtime, disk, banks.map, credentials, banks.beta.options).value();
    inbox = opened;
    return opened;
  }

  /// As a collector that tries every second, for a minute.
  bool collects(uint64_t through) {
    const auto is_confirmed = std::make_shared<bool>();
    for (int tries = 0; tries < 60 && !*is_confirmed; ++tries) {
      if (const auto owner = inbox.lock())
        owner->collect(TwoBanks::kAlpha, through, [=](const auto& answer) { *is_confirmed |= answer.has_value(); });
      group.time.run_for(1s);
    }
    return *is_confirmed;
  }

  static void fill(SimulatedDisk& disk) { disk.set_capacity(0); }

  /// Shards move as the members notice, one after another. That is over before the last byte goes.
  void fill_all() {
    for (const group::MemberId id : all) group.disk(id).set_capacity(32 << 20);
    group.time.run_for(10s);
    ASSERT_TRUE(group.is_whole(all));
    ASSERT_TRUE(collects(2));
    for (const group::MemberId id : all) fill(group.disk(id));
  }

  const group::Members all{1, 2, 3};
  TwoBanks banks;
  std::weak_ptr<custody::Custody> inbox;
  VirtualGroup group{3, 2};
};

TEST_F(FullDisks, ALoneGatewayCanCollect) {
  fill(banks.beta.disk);
  banks.time.run_for(5s);
  EXPECT_TRUE(banks.collect(2));
}

TEST_F(FullDisks, AGroupWhoseSecondHolderIsFullCanCollect) {
  fill(group.disk(group.member(1)->report().shards[0].record.second));
  group.time.run_for(5s);
  EXPECT_TRUE(collects(2));
}

/// The owner's journal has room set aside, and its copies have none.
TEST_F(FullDisks, AGroupWhoseSecondHolderAloneHasAPageLeftCanCollect) {
  fill_all();
  SimulatedDisk& second = group.disk(group.member(1)->report().shards[0].record.second);
  second.set_capacity(second.used_bytes() + 4096);
  group.time.run_for(5s);
  EXPECT_TRUE(collects(3));
}

TEST_F(FullDisks, AGroupWithNoByteLeftCanCollect) {
  fill_all();
  group.time.run_for(5s);
  EXPECT_TRUE(collects(3));
}

TEST_F(FullDisks, AGroupWhoseDisksFillAtOneStrokeCanCollect) {
  // Each then measures its disk at another moment.
  for (const group::MemberId id : all) {
    group.kill(id);
    group.start(id);
    group.time.run_for(10'300ms);
  }
  for (const group::MemberId id : all) fill(group.disk(id));
  group.time.run_for(5s);
  EXPECT_TRUE(collects(2));
}

/// A new term needs a new file of pledges.
TEST_F(FullDisks, AGroupWithNoByteLeftCanCollectAfterARestart) {
  fill_all();
  for (const group::MemberId id : all) group.kill(id);
  for (const group::MemberId id : all) group.start(id);
  known_bug("it cannot collect", [&] { EXPECT_TRUE(collects(3)) << "it cannot collect"; });
  for (const group::MemberId id : all) group.disk(id).set_capacity(1 << 30);
  EXPECT_TRUE(collects(3));
}

}  // namespace
}  // namespace relaymesh::testing
