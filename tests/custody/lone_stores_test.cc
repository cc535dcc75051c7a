#include "custody/lone_stores.h"

#include "base/files.h"
#include "custody/exporting.h"
#include "custody/parts.h"
#include "custody/recovery/store_check.h"
#include "custody/two_banks.h"
#include "support/doomed_disk.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;
using enum custody::Refusal::Code;

/// Alpha is a hub with a store for each worker. It sends to four peers, and the first of them sends to it.
class HubStores : public ::testing::Test, public TwoBanks {
 protected:
  static constexpr std::array<NodeId, 4> kPeers{NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  static constexpr size_t kLargeBytes = 700'000;

  HubStores() {
    kill(alpha);
    kill(beta);
    alpha.disk.restore({});
    alpha.options.recent_names = kRecentNames;
    change_map([](network::Map& next) {
      std::vector<network::Node> nodes = next.network.nodes();
      for (const char* name : {"gamma", "delta", "epsilon"}) {
        const auto id = static_cast<NodeId>(nodes.size());
        nodes.push_back({name, network::NodeKind::kSite});
        next.enrolments.push_back({.address = name, .keys = {key_of(id).public_key()}});
      }
      next.network = network::Network(nodes, {}, {});
    });
    declare({1, 1, 1, 1});
    for (const NodeId id : kPeers) restart(peers.emplace_back(Bank{.id = id, .disk = SimulatedDisk(index(id))}));
  }

  void declare(const std::array<double, 4>& mbps) {
    std::vector<network::Session> sessions{{.from = kBeta, .to = kAlpha}};
    for (const NodeId peer : kPeers) sessions.push_back({.from = kAlpha, .to = peer, .mbps = mbps.at(index(peer) - 1)});
    set_sessions(sessions);
  }

  Status start_hub(size_t wanted, store::DiskPtr disk = nullptr) {
    stop_hub();
    const std::shared_ptr<custody::Budgets> budgets = custody::make_budgets();
    RM_ASSIGN(lone, custody::LoneStores::load(time, disk ? disk : alpha.disk.mount(), *map, kAlpha, wanted, *budgets));
    for (size_t store = 0; store < lone->count(); ++store) {
      custody::Options options = alpha.options;
      options.commons =
          custody::make_commons(budgets, [this](Task task) { time.schedule(time.now(), std::move(task)); });
      stores.push_back(lone->open(store, time, map, {kAlpha, {key_of(kAlpha)}}, options));
    }
    return {};
  }
  void stop_hub() {
    channels.clear();
    stores.clear();
    lone.reset();
  }
  custody::Custody& hub(NodeId peer) { return *stores.at(lone->store_of(map->network, peer)); }
  void join() {
    channels.clear();
    for (Bank& peer : peers) channels.emplace_back(time, hub(peer.id).source_for(peer.id), peer->sink_for(kAlpha));
    channels.emplace_back(time, peers.front()->source_for(kAlpha), hub(kBeta).sink_for(kBeta));
    time.run_for(3s);
  }

  Answer send(custody::Custody& from, NodeId to, const std::string& id, size_t bytes = 100, Duration wait = 60s) {
    return finish(from, from.begin_upload(to, {.id = id}), Buffer::copy_of(content(id, bytes)), wait);
  }
  Answer share(NodeId to, const std::string& id) {
    return finish(hub(to), hub(to).begin_shared(to, {.id = id, .sha256 = crypto::sha256(content(id, kLargeBytes))}), {},
                  60s);
  }
  Answer finish(custody::Custody& from, custody::Outcome<std::unique_ptr<custody::Upload>> upload, const Buffer& bytes,
                Duration wait) {
    if (!upload) return tl::unexpected(upload.error());
    RM_TRY(await<void>([&](auto ready) { (*upload)->write(bytes, ready); }));
    return await<std::optional<custody::Receipt>>([&](auto reply) { from.submit(std::move(*upload), wait, reply); });
  }
  void collect_at(NodeId peer, uint64_t through) {
    ASSERT_TRUE(await<void>([&](auto reply) { peers.at(index(peer) - 1)->collect(kAlpha, through, reply); }));
    time.run_for(20s);
  }

  /// Archived, collected, uncollected and pending batches, whose bytes lie among each other's.
  void fill() {
    join();
    for (const std::string& id : numbered("a", 6)) {
      for (const NodeId peer : kPeers) ASSERT_TRUE(value_of(send(hub(peer), peer, id)).seq > 0);
      ASSERT_TRUE(value_of(send(*peers.front().custody, kAlpha, id)).seq > 0);
    }
    collect_at(kPeers[1], 3);
    channels.clear();
    for (const NodeId peer : kPeers) ASSERT_THAT(send(hub(peer), peer, "pending", 20'000, 0s), IsNotYet());
    stop_hub();
  }

  /// What `store check` finds of each session, having read every batch.
  std::set<std::string> checked_sessions() {
    stop_hub();
    const store::DiskPtr folder = alpha.disk.mount();
    std::set<std::string> lines;
    for (const store::DiskPtr& disk : custody::read_parts(*folder).value().disks(folder)) {
      const custody::StoreReport report = custody::check_store(*disk).value();
      EXPECT_TRUE(report.damage.empty() && !report.fault);
      for (const custody::StoreReport::Session& one : report.sessions) {
        if (one.last_seq == 0) continue;
        lines.insert(fmt::format("{} {} {} {} {} {} {}", static_cast<int>(one.side), one.peer, one.last_seq,
                                 one.receipted_seq, one.collected_seq, one.stored_bytes, to_hex(one.chain)));
      }
    }
    return lines;
  }
  [[nodiscard]] size_t journals() const {
    return std::ranges::count_if(alpha.disk.snapshot(),
                                 [](const auto& file) { return file.first.ends_with("second-journal"); });
  }

  std::deque<Bank> peers;
  std::optional<custody::LoneStores> lone;
  std::vector<std::unique_ptr<custody::Custody>> stores;
  std::deque<FakeChannel> channels;
};

TEST_F(HubStores, EveryBatchOutlastsEachChangeOfTheirNumber) {
  ASSERT_TRUE(start_hub(1));
  fill();
  uint64_t last = 7;
  for (const size_t count : {3, 3, 8, 2, 1}) {
    const std::set<std::string> before = checked_sessions();
    ASSERT_THAT(before, SizeIs(5));
    ASSERT_TRUE(start_hub(count));
    EXPECT_EQ(lone->count(), count);
    time.run_for(2min);
    EXPECT_EQ(journals(), count == 1 ? 1 : count + 1);
    EXPECT_EQ(checked_sessions(), before);
    ASSERT_TRUE(start_hub(count));
    join();
    ++last;
    for (const NodeId peer : kPeers) {
      EXPECT_THAT(send(hub(peer), peer, "a2"), HasReceipt(2));
      EXPECT_THAT(send(hub(peer), peer, fmt::format("new{}", last)), HasReceipt(last));
    }
  }
  stop_hub();
  EXPECT_TRUE(start(alpha)) << "one store is in the format of any other";
}

TEST_F(HubStores, ACrashAtAnyCallOfAChangeLosesNothing) {
  for (const auto& [from, to] : {std::pair(1, 3), {3, 2}, {2, 1}}) {
    SCOPED_TRACE(fmt::format("from {} to {}", from, to));
    ASSERT_TRUE(start_hub(from));
    if (from == 1) fill();
    const std::set<std::string> sessions = checked_sessions();
    const SimulatedDisk::Image before = alpha.disk.snapshot();
    const auto start_and_crash = [&, to = to](uint64_t calls, bool loses_power) {
      const auto disk = std::make_shared<DoomedDisk>(
          alpha.disk.mount(), calls, [&] { loses_power ? alpha.disk.lose_power() : void(alpha.disk.mount()); });
      std::ignore = start_hub(to, disk);
      stop_hub();
      return disk->has_met_its_doom();
    };
    for (const bool loses_power : {false, true}) {
      uint64_t calls = 0;
      for (alpha.disk.restore(before); start_and_crash(calls, loses_power); alpha.disk.restore(before), ++calls) {
        SCOPED_TRACE(calls);
        // What a kill has left unsynced is then built on, and may still be lost.
        start_and_crash(time.random().below(2 * calls + 1), true);
        ASSERT_EQ(checked_sessions(), sessions);
        ASSERT_TRUE(start_hub(calls % 2 == 0 ? from : to));
        time.run_for(2s);
        ASSERT_EQ(journals(), lone->count() == 1 ? 1 : lone->count() + 1);
        ASSERT_EQ(checked_sessions(), sessions);
      }
      EXPECT_GT(calls, 20);
    }
  }
}

TEST_F(HubStores, ADiskThatFillsAtAnyCallOfAChangeStillOpens) {
  ASSERT_TRUE(start_hub(1));
  fill();
  const std::set<std::string> sessions = checked_sessions();
  for (const auto& [from, to] : {std::pair(1, 3), {3, 1}}) {
    ASSERT_TRUE(start_hub(from));
    stop_hub();
    const SimulatedDisk::Image before = alpha.disk.snapshot();
    std::set<size_t> counts;
    bool has_filled = true;
    for (uint64_t calls = 0; has_filled; ++calls) {
      SCOPED_TRACE(fmt::format("to {}, at call {}", to, calls));
      alpha.disk.restore(before);
      const auto disk = std::make_shared<DoomedDisk>(alpha.disk.mount(), calls,
                                                     [&] { alpha.disk.set_capacity(alpha.disk.used_bytes()); });
      ASSERT_TRUE(start_hub(to, disk));
      has_filled = disk->has_met_its_doom();
      counts.insert(lone->count());
      EXPECT_EQ(lone->why_unchanged().empty(), std::cmp_equal(lone->count(), to));
      alpha.disk.lose_power();
      ASSERT_EQ(checked_sessions(), sessions);
      alpha.disk.set_capacity(uint64_t{1} << 40);
    }
    EXPECT_THAT(counts, ElementsAre(1, 3));
  }
}

TEST_F(HubStores, ANearlyFullOrReadOnlyDiskKeepsTheStoresThatItHas) {
  ASSERT_TRUE(start_hub(2));
  fill();
  const std::set<std::string> sessions = checked_sessions();
  alpha.disk.set_read_only(true);
  ASSERT_TRUE(start_hub(3));
  EXPECT_EQ(lone->count(), 2);
  EXPECT_EQ(hub(kBeta).inbox_stats(kBeta).last_seq, 6);
  alpha.disk.set_read_only(false);
  alpha.disk.set_capacity(store::kReserveBytes);
  ASSERT_TRUE(start_hub(3));
  EXPECT_EQ(lone->count(), 2);
  EXPECT_THAT(lone->why_unchanged(), HasSubstr("MiB free"));
  EXPECT_EQ(checked_sessions(), sessions);
}

TEST_F(HubStores, AFolderThatLacksAPartIsRefusedAndSoIsAnyByAReaderOfOneStore) {
  ASSERT_TRUE(start_hub(2));
  stop_hub();
  EXPECT_FALSE(start(alpha));
  const SimulatedDisk::Image whole = alpha.disk.snapshot();
  for (const std::string_view lost : {"-1.", "part-"}) {
    SimulatedDisk::Image image = whole;
    std::erase_if(image, [&](const auto& file) { return file.first.find(lost) != std::string::npos; });
    alpha.disk.restore(image);
    EXPECT_THAT(start_hub(2).error().message, HasSubstr("missing"));
  }
}

TEST_F(HubStores, StoresOfEachEarlierVersionAreDividedWhole) {
  for (const char* version : {"store-v1", "store-v2", "store-v3"}) {
    SimulatedDisk::Image image;
    for (const auto& file : std::filesystem::directory_iterator(
             std::filesystem::path(RELAYMESH_SOURCE_DIR "/tests/custody") / version / "alpha"))
      image[file.path().filename()] = read_file(file.path(), 1 << 20).value();
    alpha.disk.restore(image);
    const std::set<std::string> sessions = checked_sessions();
    ASSERT_THAT(sessions, SizeIs(1));
    ASSERT_TRUE(start_hub(4));
    time.run_for(2s);
    EXPECT_EQ(checked_sessions(), sessions);
  }
}

TEST_F(HubStores, PeersAreSpreadByTheirRatesAndMoveOnlyIfThoseChangeMuch) {
  const auto companions_of_beta = [&] {
    EXPECT_TRUE(start_hub(2));
    time.run_for(1s);
    return hub(kBeta).outbox_peers().size() - 1;
  };
  declare({30, 10, 10, 10});
  EXPECT_EQ(companions_of_beta(), 0);
  declare({12, 11, 6, 6});
  EXPECT_EQ(companions_of_beta(), 1);
  declare({14, 6, 5, 5});
  const auto placed = lone->placement()->by_name;
  EXPECT_EQ(companions_of_beta(), 1);
  EXPECT_EQ(lone->placement()->by_name, placed);
}

TEST_F(HubStores, AFileForManyPeersIsKeptOnceUntilTheLastStoreLetsGo) {
  alpha.options = {.retention = 0s, .spool_bytes = 1'000'000};
  ASSERT_TRUE(start_hub(4));
  join();
  EXPECT_THAT(share(kBeta, "report"), IsRefused(kExpired));
  ASSERT_THAT(send(hub(kBeta), kBeta, "report", kLargeBytes), HasReceipt(1));
  for (const NodeId peer : std::span(kPeers).subspan(1)) {
    ASSERT_THAT(share(peer, "report"), HasReceipt(1));
    time.run_for(1s);
  }
  for (const NodeId peer : kPeers) {
    EXPECT_EQ(hub(peer).disk_stats().spool_bytes.used, kLargeBytes);
    EXPECT_GT(alpha.disk.used_bytes(), kLargeBytes);
    EXPECT_LT(alpha.disk.used_bytes(), 2 * kLargeBytes);
    EXPECT_THAT(checked_sessions(), SizeIs(4));
    ASSERT_TRUE(start_hub(1 + index(peer) % 3));
    join();
    collect_at(peer, 1);
    time.run_for(2min);
  }
  EXPECT_LT(alpha.disk.used_bytes(), kLargeBytes / 4);
}

TEST_F(HubStores, ACollectedFileForManyPeersGivesWayInEveryStore) {
  alpha.options = {.spool_bytes = 1'000'000};
  ASSERT_TRUE(start_hub(4));
  join();
  ASSERT_THAT(send(hub(kBeta), kBeta, "report", kLargeBytes), HasReceipt(1));
  for (const NodeId peer : std::span(kPeers).subspan(1)) {
    time.run_for(1s);
    ASSERT_THAT(share(peer, "report"), HasReceipt(1));
  }
  for (const NodeId peer : kPeers) collect_at(peer, 1);
  ASSERT_THAT(send(hub(kBeta), kBeta, "next", kLargeBytes), HasReceipt(2));
  time.run_for(2min);
  EXPECT_LT(alpha.disk.used_bytes(), alpha.options.spool_bytes);
}

/// The one that holds its space stands for any that has yet to commit.
TEST_F(HubStores, NoSpaceIsGivenBackUntilEveryStoreHasJoinedTheSweep) {
  alpha.options.retention = 1s;
  ASSERT_TRUE(start_hub(4));
  join();
  for (const NodeId peer : kPeers) ASSERT_THAT(send(hub(peer), peer, "large", kLargeBytes), HasReceipt(1));
  hub(kBeta).hold_space([] {});
  for (const NodeId peer : kPeers) collect_at(peer, 1);
  time.run_for(2min);
  EXPECT_GT(alpha.disk.used_bytes(), kPeers.size() * kLargeBytes);
  hub(kBeta).release_space();
  time.run_for(2min);
  EXPECT_LT(alpha.disk.used_bytes(), kLargeBytes);
}

TEST_F(HubStores, AGroupsFirstMemberGetsThePeersOfEveryPart) {
  ASSERT_TRUE(start_hub(3));
  fill();
  const std::set<std::string> sessions = checked_sessions();
  const SimulatedDisk::Image parted = alpha.disk.snapshot();
  std::set<std::string> copied;
  for (const NodeId peer : kPeers) {
    alpha.disk.restore(parted);
    alpha.disk.restore(exported(alpha.disk, map->network.node(peer).name));
    copied.merge(checked_sessions());
  }
  EXPECT_EQ(copied, sessions);
}

}  // namespace
}  // namespace relaymesh::testing
