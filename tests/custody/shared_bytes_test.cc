#include "custody/recovery/export.h"
#include "custody/two_banks.h"
#include "store/segments.h"
#include "support/known_bug.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using enum custody::Refusal::Code;

constexpr size_t kBytes = 700'000;

/// Alpha sends to a third bank too, and has no room for a second copy of the report.
class SharedBytes : public ::testing::Test, public TwoBanks {
 public:
  static constexpr NodeId kGamma{2};

  SharedBytes() {
    change_map([](network::Map& next) {
      std::vector<network::Node> nodes = next.network.nodes();
      nodes.push_back({"gamma", network::NodeKind::kSite});
      next.network = network::Network(nodes, {}, {{.from = kAlpha, .to = kBeta}, {.from = kAlpha, .to = kGamma}});
      next.enrolments.push_back({.address = "gamma:1", .keys = {key_of(kGamma).public_key()}});
    });
    alpha.options.spool_bytes = 1'000'000;
    restart(gamma);
    restart(alpha);
    meet_gamma();
    connect();
  }

  void meet_gamma() {
    const FakeChannel to_gamma(time, alpha->source_for(kGamma), gamma->sink_for(kAlpha));
    time.run_for(5s);
  }

  Answer share(const std::string& id, size_t bytes = kBytes, NodeId to = kGamma) {
    RM_ASSIGN(auto upload, alpha->begin_shared(to, {.id = id, .sha256 = crypto::sha256(content(id, bytes))}));
    RM_TRY(await<void>([&](auto ready) { upload->write({}, ready); }));
    return await<std::optional<custody::Receipt>>([&](auto reply) { alpha->submit(std::move(upload), 0s, reply); });
  }

  Bytes read_at_gamma() {
    const auto found =
        await<std::unique_ptr<custody::Download>>([&](auto reply) { gamma->read(kAlpha, 1, {}, 0s, reply); });
    return found && *found ? read_rest(**found).value() : Bytes();
  }

  [[nodiscard]] uint64_t spooled_bytes() const { return alpha->disk_stats().spool_bytes.used; }

  Bank gamma{.id = kGamma, .disk = SimulatedDisk(3)};
};

TEST_F(SharedBytes, CountOnceAndStayUntilTheLastPeerHasCollected) {
  ASSERT_THAT(put_sized("report", kBytes), HasReceipt(1));
  ASSERT_THAT(share("report"), IsNotYet());
  EXPECT_EQ(spooled_bytes(), kBytes);
  ASSERT_TRUE(collect(1));
  for (const Duration retention : {1h, 1h, 0h, 0h}) {
    alpha.options.retention = retention;
    restart(alpha);
    connect(1min);
    EXPECT_EQ(spooled_bytes(), kBytes);
    EXPECT_EQ(alpha->batch_bytes(), kBytes);
    EXPECT_THAT(put_sized("next", kBytes), IsRefused(kSpoolFull));
  }
  meet_gamma();
  EXPECT_TRUE(read_at_gamma() == content("report", kBytes));
  EXPECT_THAT(share("report"), HasReceipt(1));
}

TEST_F(SharedBytes, StillCountOnceAfterARenumbering) {
  const SimulatedDisk::Image empty = alpha.disk.snapshot();
  channel.reset();
  ASSERT_THAT(put_sized("report", kBytes, 0s), IsNotYet());
  ASSERT_THAT(share("report"), IsNotYet());
  const SimulatedDisk::Image with_report = alpha.disk.snapshot();
  restart(alpha, empty);
  connect();
  put_all({"other"});
  restart(alpha, with_report);
  connect();
  ASSERT_THAT(receipt("report"), HasReceipt(2));
  restart(alpha);
  EXPECT_EQ(spooled_bytes(), kBytes + 100);
}

TEST_F(SharedBytes, TheChannelsToAPeerThatIsDownLeaveRoomForEachOtherAndForTheRest) {
  const std::vector<std::string> names{"a", "b", "c"};
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = names}, {.from = kAlpha, .to = kGamma}});
  connect();
  channel.reset();
  for (const std::string& name : names) {
    in_channel = name;
    int count = 0;
    while (put_sized(std::to_string(count), 5000, 0s)) ++count;
    EXPECT_GT(count, 0) << name;
  }
  EXPECT_LE(spooled_bytes(), 900'000);
  EXPECT_TRUE(alpha->begin_upload(kGamma, {.id = "report", .bytes = 75'000}));
  known_bug("four fifths", [&] { EXPECT_LE(spooled_bytes(), 800'000) << "one session has over four fifths"; });
}

TEST_F(SharedBytes, AnEmptyChannelHasRoomBesideAFullOneThoughAnotherPeerHasTakenItsPart) {
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"urgent"}}, {.from = kAlpha, .to = kGamma}});
  connect();
  ASSERT_THAT(put_sized("bulk", 790'000), HasReceipt(1));
  const auto to_gamma = alpha->begin_upload(kGamma, {.id = "report", .bytes = 120'000});
  ASSERT_TRUE(to_gamma);
  in_channel = "urgent";
  EXPECT_TRUE(put_sized("payment", 1, 0s));
}

TEST_F(SharedBytes, AnEmptyChannelHasRoomBesideAFullOneWhenTheDiskIsTheLimit) {
  alpha.options.spool_bytes = 1'000'000'000;
  restart(alpha);
  meet_gamma();
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"urgent"}}, {.from = kAlpha, .to = kGamma}});
  connect();
  alpha.disk.set_capacity(alpha.disk.used_bytes() + store::kReserveBytes + 10'000'000);
  ASSERT_THAT(put_sized("bulk", 7'000'000), HasReceipt(1));
  std::vector<std::unique_ptr<custody::Upload>> to_gamma;
  while (auto upload = alpha->begin_upload(kGamma, {.id = std::to_string(to_gamma.size()), .bytes = 100'000}))
    to_gamma.push_back(std::move(*upload));
  ASSERT_GE(to_gamma.size(), 10);
  in_channel = "urgent";
  EXPECT_TRUE(put_sized("payment", 1, 0s));
}

TEST_F(SharedBytes, LeaveTheOtherPeersTheirPartBesideAFullChannel) {
  set_sessions({{.from = kAlpha, .to = kBeta, .channels = {"bulk"}}, {.from = kAlpha, .to = kGamma}});
  connect();
  in_channel = "bulk";
  ASSERT_THAT(put_sized("bulk", 790'000), HasReceipt(1));
  auto upload = alpha->begin_upload(kGamma, {.id = "report", .bytes = 150'000}).value();
  ASSERT_TRUE(await<void>([&](auto ready) { upload->write(Buffer::copy_of(content("report", 150'000)), ready); }));
  ASSERT_TRUE(await<std::optional<custody::Receipt>>([&](auto reply) { alpha->submit(std::move(upload), 0s, reply); }));
  EXPECT_THAT(share("report", 150'000, kBeta), IsRefused(kSpoolFull));
}

TEST_F(SharedBytes, GiveWayOnceAllPeersHaveCollected) {
  ASSERT_THAT(put_sized("report", kBytes), HasReceipt(1));
  ASSERT_TRUE(collect(1));
  connect();
  ASSERT_THAT(share("report"), IsNotYet());
  meet_gamma();
  ASSERT_TRUE(await<void>([&](auto reply) { gamma->collect(kAlpha, 1, reply); }));
  meet_gamma();
  EXPECT_EQ(spooled_bytes(), 0);
  EXPECT_THAT(put_sized("next", kBytes), HasReceipt(2));
  EXPECT_EQ(alpha->batch_bytes(), kBytes);
}

TEST_F(SharedBytes, OnePeersCollectedCopiesGiveWayThoughAnotherStillNeedsTheBytes) {
  alpha.options.retention = 1h;
  restart(alpha);
  meet_gamma();
  connect();
  ASSERT_THAT(put_sized("report", kBytes), HasReceipt(1));
  ASSERT_THAT(share("report"), IsNotYet());
  ASSERT_TRUE(collect(1));
  connect();
  EXPECT_THAT(put_sized("next", 200'000), HasReceipt(2));
  meet_gamma();
  EXPECT_TRUE(read_at_gamma() == content("report", kBytes));
}

/// The spool has room to fetch the smaller sizes twice at once, and the largest only once.
class SharedRefill : public SharedBytes, public ::testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, SharedRefill, ::testing::Values(20'000, 300'000, kBytes));

TEST_P(SharedRefill, KeepsThemOnce) {
  const size_t bytes = GetParam();
  ASSERT_THAT(put_sized("report", bytes), HasReceipt(1));
  ASSERT_THAT(share("report", bytes), IsNotYet());
  meet_gamma();
  restart(alpha, {});
  connect(0s);
  meet_gamma();
  EXPECT_EQ(spooled_bytes(), bytes);
  restart(alpha);
  EXPECT_EQ(spooled_bytes(), bytes);
  restart(beta, {});
  restart(gamma, {});
  connect();
  meet_gamma();
  EXPECT_TRUE(value_of(get(1)).bytes == content("report", bytes));
  EXPECT_TRUE(read_at_gamma() == content("report", bytes));
}

TEST_F(SharedBytes, OnlyTheVeryBytesAreShared) {
  EXPECT_THAT(share("report"), IsRefused(kExpired));
  ASSERT_THAT(put_sized("report", kBytes), HasReceipt(1));
  EXPECT_THAT(share("report", kBytes - 1), IsRefused(kExpired));
  ASSERT_THAT(share("report"), IsNotYet());
  EXPECT_THAT(share("report", kBytes - 1), IsRefused(kIdConflict));
  EXPECT_EQ(alpha->outbox_stats(kGamma).last_seq, 1);
}

TEST_F(SharedBytes, AnExportedStoreStillHasThemOnce) {
  channel.reset();
  ASSERT_THAT(put_sized("report", kBytes, 0s), IsNotYet());
  ASSERT_THAT(share("report"), IsNotYet());
  kill(alpha);
  SimulatedDisk copy(4);
  custody::Export exporting = custody::Export::begin({copy.mount()}, [](uint64_t) { return Status(); }).value();
  ASSERT_TRUE(exporting.pass(*alpha.disk.mount(), [](const auto&) -> Result<std::optional<size_t>> { return 0; }));
  ASSERT_TRUE(exporting.finish());
  size_t bytes = 0;
  for (const auto& [name, file] : copy.snapshot()) bytes += file.size();
  EXPECT_LT(bytes, 2 * kBytes);
  restart(alpha, copy.snapshot());
  EXPECT_EQ(spooled_bytes(), kBytes);
  meet_gamma();
  connect();
  EXPECT_TRUE(read_at_gamma() == content("report", kBytes));
  EXPECT_THAT(inbox(), ElementsAre("report"));
}

TEST_F(SharedBytes, AGroupsRefillKeepsThemOnceToo) {
  ASSERT_THAT(put_sized("report", 20'000), HasReceipt(1));
  ASSERT_THAT(share("report", 20'000), IsNotYet());
  meet_gamma();
  alpha.options.commons = custody::make_commons([] {});
  alpha.options.is_member = true;
  restart(alpha, {});
  connect();
  meet_gamma();
  ASSERT_EQ(alpha->outbox_stats(kGamma).batches_to_fetch, 0);
  EXPECT_EQ(spooled_bytes(), 20'000);
}

TEST_F(SharedBytes, DamagedOnesAreNotShared) {
  ASSERT_THAT(put_sized("report", kBytes), HasReceipt(1));
  alpha.disk.flip_a_bit(store::segment_name(1), kBytes / 2);
  EXPECT_THAT(share("report"), IsRefused(kExpired));
  EXPECT_EQ(alpha->outbox_stats(kGamma).last_seq, 0);
}

TEST_F(SharedBytes, ARefillTakesNoDamagedOnes) {
  ASSERT_THAT(put_sized("report", 20'000), HasReceipt(1));
  SimulatedDisk::Image backup = alpha.disk.snapshot();
  backup.at(store::segment_name(1)).at(10'000) ^= 1;
  ASSERT_THAT(share("report", 20'000), IsNotYet());
  meet_gamma();
  restart(alpha, backup);
  meet_gamma();
  restart(gamma, {});
  meet_gamma();
  EXPECT_TRUE(read_at_gamma() == content("report", 20'000));
}

TEST_F(SharedBytes, DoNotTakeAPeerThatIsDownPastItsShare) {
  ASSERT_THAT(put_sized("first", 450'000), HasReceipt(1));
  ASSERT_THAT(share("first", 450'000), IsNotYet());
  ASSERT_TRUE(collect(1));
  ASSERT_THAT(put_sized("second", 400'000), HasReceipt(2));
  EXPECT_THAT(share("second", 400'000), IsRefused(kSpoolFull));
}

}  // namespace
}  // namespace relaymesh::testing
