#include <future>

#include "coordinator/fixture.h"
#include "ledger/keeping/gateway_ledger.h"
#include "ledger/keeping/last_pages.h"

namespace relaymesh::coordinator {
namespace {

TEST_F(CoordinatorTest, OnlyABankSpeaksForItself) {
  start();
  const auto post = [&](NodeId bank, const crypto::Identity& signer, node::ReportKind kind) {
    const Bytes page = encode(node::LedgerPage{node::day_of(loop.wall_time()), 1, {{{kEast, kOak, 1, "oak"}, {5}}}});
    return call(
        {.method = "POST", .target = "/v1/ledger", .body = Buffer::copy_of(sign_report(kind, page, bank, signer))});
  };
  EXPECT_FALSE(post(kOak, key(kOak), node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(kEast, key(kWest), node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(NodeId{99}, stranger, node::ReportKind::kLedgerPage));
  EXPECT_FALSE(post(kEast, key(kEast), node::ReportKind::kStatus));
  EXPECT_EQ(ledger_total().bytes, 0);
  EXPECT_TRUE(post(kEast, key(kEast), node::ReportKind::kLedgerPage));
  EXPECT_TRUE(post(kEast, key(kEast), node::ReportKind::kLedgerPage));
  EXPECT_EQ(ledger_total().bytes, 5);
}

TEST_F(CoordinatorTest, NamesANodeOfAReleaseBefore060) {
  start();
  for (const auto& [release, is_too_old] :
       {std::pair("0.4.1", true), {"0.6.0", false}, {"0.5.0", true}, {"0.7.0", false}, {"0.10.0", false}}) {
    const Bytes report = sign_report(node::ReportKind::kStatus, encode(node::NodeStatus{release}), kOak, key(kOak));
    ASSERT_TRUE(call({.method = "POST", .target = "/v1/status", .body = Buffer::copy_of(report)}));
    EXPECT_EQ(text("/v1/nodes").find("upgrade it to 0.7.0 first") != std::string::npos, is_too_old) << release;
  }
}

TEST_F(CoordinatorTest, AGatewayThatStopsForGoodPostsItsLastPage) {
  start();
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000'000, 0}};
  ASSERT_TRUE(ledger_reaches(1'000'000'000));
  gateway->endpoint.usage = {{kEast, kOak, 5, 0}};
  const network::MapPtr held = gateway->membership->map();
  const network::Credentials own = gateway->membership->credentials();
  gateway.reset();
  // It blocks, and the coordinator is on this thread.
  const auto posted = std::async(std::launch::async, [&] { node::post_last_pages(east, *held, own); });
  EXPECT_TRUE(ledger_reaches(1'000'000'005));
  EXPECT_EQ(pages().back().place.end, node::PageEnd::kClosed);
}

TEST_F(CoordinatorTest, APageSaysWhenAPeerWasAtWorkUnlessItsClockIsOut) {
  start();
  Gateway gateway(loop, east);
  protocol::SessionReport& session = gateway.endpoint.report;
  session.to = kWest;
  uint64_t counted = 0;
  const auto names_the_peer = [&] {
    gateway.endpoint.usage = {{kEast, kOak, 1'000'000, 0}};
    EXPECT_TRUE(ledger_reaches(counted += 1'000'000));
    return std::ranges::any_of(pages(), [&](const auto& page) { return page.last_heard.peers.contains(kWest); });
  };
  EXPECT_FALSE(names_the_peer());
  session.delivered_bytes = 5;
  session.peer_clock_ahead = -1h;
  EXPECT_FALSE(names_the_peer());
  session.delivered_bytes = 10;
  session.peer_clock_ahead = 0s;
  EXPECT_TRUE(names_the_peer());
}

TEST_F(CoordinatorTest, TheLedgerOutlastsOutagesRestartsAndALostDisk) {
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000'000, 5}};
  gateway.emplace(loop, east);
  gateway->endpoint.usage = {{kWest, kElm, 2'000'000'000, 0}};
  start();
  ASSERT_TRUE(ledger_reaches(3'000'000'000));

  ASSERT_TRUE(publish(sign(map(2, 0.5))));
  ASSERT_TRUE(until([&] { return gateway->endpoint.map->version == 2; }));
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000'000, 0}};
  service.reset();
  std::filesystem::remove_all(settings.data_dir);
  start();
  ASSERT_TRUE(ledger_reaches(4'000'000'000));
  EXPECT_NEAR(ledger_total().dollars, 3 * 0.01 + 0.5, 1e-9);
  EXPECT_EQ(ledger_total().rejected_bytes, 5);
}

TEST_F(CoordinatorTest, AMapThatReplacesALinkPricesTheOldLinksLastBytesAsTheyWereSent) {
  const auto without = [&](uint64_t version, double price_per_gb, NodeId relay) {
    network::Map next = map(version, price_per_gb);
    std::vector<network::Link> links = next.network.links();
    std::erase_if(links, [&](const network::Link& link) { return link.from == relay || link.to == relay; });
    next.network = network::Network(next.network.nodes(), links, next.network.sessions());
    return std::string(as_text(sign(next).view()));
  };
  start();
  east.map_file = write("east.map", without(2, 0.01, kFir));
  Gateway gateway(loop, east);
  gateway.endpoint.usage = {{kEast, kOak, 1'000'000'000, 0}, {kEast, kElm, 1'000'000'000, 0}, {kEast, kFir, 1000, 0}};
  std::ignore = write("east.map", without(3, 0.5, kOak));
  gateway.membership->reload();
  ASSERT_TRUE(ledger_reaches(2'000'001'000));
  EXPECT_NEAR(ledger_total().dollars, 2 * 0.01 + 1000 / 1e9 * 0.5, 1e-12);
}

TEST_F(CoordinatorTest, AGatewayThatStopsSavesEvenATrickle) {
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 7, 0}};
  gateway.emplace(loop, east);
  start();
  EXPECT_TRUE(ledger_reaches(7));
}

TEST_F(CoordinatorTest, PagesAreNumberedClosedAndNameTheirMap) {
  start();
  std::optional<Gateway> gateway(std::in_place, loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000, 0, kWest, 1'030'000}};
  ASSERT_TRUE(ledger_reaches(1'000'000));
  const std::filesystem::path first = list_files(east.data_dir / "ledger", ".page").value().at(0);
  const Bytes as_at_a_crash = read_file(first, 1 << 20).value();
  gateway.reset();
  ASSERT_TRUE(replace_file(first, as_at_a_crash));

  gateway.emplace(loop, east);
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000, 0}};
  ASSERT_TRUE(publish(sign(map(2, 0.5))));
  ASSERT_TRUE(until([&] { return gateway->endpoint.map->version == 2; }));
  gateway->endpoint.usage = {{kEast, kOak, 1'000'000, 0}};
  ASSERT_TRUE(ledger_reaches(3'000'000));
  ASSERT_TRUE(until([&] {
    return pages().at(0).place.end != node::PageEnd::kOpen && pages().at(1).place.end != node::PageEnd::kOpen;
  }));

  std::vector<std::tuple<uint64_t, uint64_t, node::PageEnd>> seen;
  for (const node::LedgerPage& page : pages()) {
    EXPECT_EQ(page.place.series, pages()[0].place.series);
    seen.emplace_back(page.place.sequence, page.map_version, page.place.end);
  }
  using enum node::PageEnd;
  EXPECT_EQ(seen, (decltype(seen){{1, 1, kInterrupted}, {2, 1, kClosed}, {3, 2, kOpen}}));
  const auto [link, counts] = *pages()[0].lines.begin();
  EXPECT_EQ(link.peer, kWest);
  EXPECT_EQ(counts.ip_bytes, 1'030'000);
}

TEST_F(CoordinatorTest, ASeriesGoesOnPastADamagedPage) {
  const auto run_once = [&] {
    Gateway(loop, east).endpoint.usage = {{kEast, kOak, 5, 0}};
    return std::ranges::max(list_files(east.data_dir / "ledger", ".page").value(), {}, node::sequence_in);
  };
  const auto page_in = [](const auto& path) {
    return node::read_page_body(path).and_then(node::decode_ledger_page).value();
  };
  const node::LedgerPage first = page_in(run_once());
  EXPECT_EQ(first.names.at(kOak), node::fingerprint_of_name("oak-1"));
  ASSERT_TRUE(replace_file(run_once(), as_bytes("rot")));
  const node::LedgerPage third = page_in(run_once());
  EXPECT_EQ(third.place.series, first.place.series);
  EXPECT_EQ(third.place.sequence, 3);
}

TEST_F(CoordinatorTest, ADamagedFirstPageBeginsOnlyOneNewSeries) {
  const auto run_once = [&] {
    Gateway(loop, east).endpoint.usage = {{kEast, kOak, 5, 0}};
    return std::ranges::max(list_files(east.data_dir / "ledger", ".page").value(), {}, node::sequence_in);
  };
  const std::filesystem::path first = run_once();
  ASSERT_TRUE(replace_file(first, as_bytes("rot")));
  last_write_time(first, last_write_time(first) - 1h);
  run_once();
  EXPECT_EQ(node::sequence_in(run_once()), 2);
}

TEST_F(CoordinatorTest, TwoDamagedPagesInARowBeginOnlyOneNewSeries) {
  const auto run_once = [&] {
    Gateway(loop, east).endpoint.usage = {{kEast, kOak, 5, 0}};
    return list_files(east.data_dir / "ledger", ".page").value();
  };
  run_once();
  for (const std::filesystem::path& page : run_once()) ASSERT_TRUE(replace_file(page, as_bytes("rot")));
  run_once();
  std::multiset<uint64_t> numbers;
  for (const std::filesystem::path& page : run_once()) numbers.insert(node::sequence_in(page));
  EXPECT_EQ(numbers, (std::multiset<uint64_t>{1, 2})) << "each start begins another series";
}

TEST_F(CoordinatorTest, PagesThatComeTogetherShareOneThread) {
  constexpr int kPages = 64;
  const auto threads = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); };
  start();
  EXPECT_EQ(ledger_total().bytes, 0);
  const auto before = threads();
  std::vector<std::shared_ptr<io::HttpClient>> clients;
  int stored = 0;
  for (uint64_t id = 1; id <= kPages; ++id) {
    const Bytes page = encode(node::LedgerPage{node::day_of(loop.wall_time()), id, {{{kEast, kOak, 1, "oak"}, {5}}}});
    clients.push_back(
        io::HttpClient::create(loop, {.url = east.coordinator.urls[0], .token = std::string(kOperatorToken)}).value());
    clients.back()->call({.method = "POST",
                          .target = "/v1/ledger",
                          .body = Buffer::copy_of(sign_report(node::ReportKind::kLedgerPage, page, kEast, key(kEast)))},
                         [&](Result<io::HttpResponse> response) { stored += response && response->status == 200; });
  }
  ASSERT_TRUE(until([&] { return stored == kPages; }));
  // The coordinator's other work may have started a few. Each thread keeps free memory of its own.
  EXPECT_LE(threads(), before + 6);
  EXPECT_EQ(ledger_total().bytes, 5 * kPages);
}

TEST_F(CoordinatorTest, AnIdleGatewayStillWritesTheDaysPage) {
  start();
  const Gateway gateway(loop, east);
  EXPECT_TRUE(until([&] { return !pages().empty(); }));
}

std::vector<node::LedgerPage> pages_on_disk(const node::NodeSettings& settings) {
  const auto paths = list_files(settings.data_dir / "ledger", ".page").value();
  std::vector<node::LedgerPage> found;
  found.reserve(paths.size());
  for (const auto& path : paths) found.push_back(node::read_page_body(path).and_then(node::decode_ledger_page).value());
  std::ranges::sort(found, {}, [](const node::LedgerPage& page) { return page.place.sequence; });
  return found;
}

TEST_F(CoordinatorTest, AShortIdleRunLongAfterTheLastPageHasItsOwn) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  const auto run = [&] { node::GatewayLedger(loop, *membership, 0).record(*membership->map(), {}, {}, {}, {}); };
  run();
  node::LedgerPage earlier = pages_on_disk(east).at(0);
  earlier.place.counted_until -= 4min;
  ASSERT_TRUE(replace_file(list_files(east.data_dir / "ledger", ".page").value().at(0),
                           node::sign_page(*membership->map(), membership->credentials(), encode(earlier)).view()));
  run();
  ASSERT_EQ(pages_on_disk(east).size(), 2);
  EXPECT_EQ(pages_on_disk(east)[1].place.end, node::PageEnd::kClosed);
}

TEST_F(CoordinatorTest, AMembersIdleRunSoonAfterTheLastPageHasAPageOfItsOwn) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  for (const uint64_t boot : {1, 2})
    node::GatewayLedger(loop, *membership, 2).record(*membership->map(), {}, {}, {}, {{2, boot}});
  ASSERT_EQ(pages_on_disk(east).size(), 2);
  EXPECT_EQ(pages_on_disk(east)[1].place.boots.at(2), 2);
}

TEST_F(CoordinatorTest, AMemberSavesThatPageAsItStartsSoThatACrashLeavesIt) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  node::GatewayLedger(loop, *membership, 2).record(*membership->map(), {}, {}, {}, {{2, 1}});
  node::GatewayLedger ledger(loop, *membership, 2);
  ledger.record(*membership->map(), {}, {}, {}, {{2, 2}});
  EXPECT_EQ(ledger.unposted_pages(), 1);
  ASSERT_TRUE(until([&] { return pages_on_disk(east).size() == 2; }));
  EXPECT_EQ(pages_on_disk(east)[1].place.boots.at(2), 2);
}

TEST_F(CoordinatorTest, AMembersPageHasOneListOfItsGroup) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  using Members = std::set<uint32_t>;
  {
    node::GatewayLedger ledger(loop, *membership, 2);
    for (const Members& listed : {Members(), Members{1, 2, 3}, Members{1, 2, 3}, Members{2, 3}, Members()}) {
      ledger.set_listed_members(listed);
      ledger.record(*membership->map(), {}, {}, {}, {{2, 1}});
    }
  }
  std::vector<std::optional<Members>> lists;
  for (const node::LedgerPage& page : pages_on_disk(east)) lists.push_back(page.place.listed);
  EXPECT_EQ(lists, (decltype(lists){Members(), Members{1, 2, 3}, Members{2, 3}}));
}

TEST_F(CoordinatorTest, APageKeepsEveryRunOfAPeerThatItHeard) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  {
    node::GatewayLedger ledger(loop, *membership, 0, loop.wall_time());
    for (const auto started : {1s, 2s, 2s, 3s})
      ledger.record(*membership->map(), {}, {}, {{kWest, {WallTime(started)}}}, {});
  }
  const node::LastHeard heard = pages_on_disk(east).back().last_heard;
  EXPECT_EQ(heard.runs.at(kWest), WallTime(3s));
  EXPECT_EQ(heard.earlier_runs, (decltype(heard.earlier_runs){{kWest, WallTime(1s)}, {kWest, WallTime(2s)}}));
}

TEST_F(CoordinatorTest, AReceiptForALargeBatchIsNoTrickle) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  node::GatewayLedger ledger(loop, *membership, 0);
  ledger.record(*membership->map(), {{kEast, kOak, 1'000'000, 0}}, {}, {}, {});
  ledger.record(*membership->map(), {}, {{kWest, {500'000}}}, {}, {});
  // This saves nothing itself, so a page that has it was saved by the timer.
  ledger.record(*membership->map(), {{kEast, kOak, 1, 0}}, {}, {}, {});
  ASSERT_TRUE(until([&] {
    const auto pages = exists(east.data_dir / "ledger") ? pages_on_disk(east) : std::vector<node::LedgerPage>();
    return !pages.empty() && !pages.back().payload_bytes.empty();
  }));
  EXPECT_EQ(pages_on_disk(east).back().total_bytes(), 1'000'000);
}

TEST_F(CoordinatorTest, AnotherMapOfTheSameVersionStartsANewPage) {
  const auto membership = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  const network::Map stolen = network::inspect_map(sign(map(2, 0.001)).view()).value();
  const network::Map honest = network::inspect_map(sign(map(2)).view()).value();
  {
    node::GatewayLedger ledger(loop, *membership, 0);
    ledger.record(stolen, {{kEast, kOak, 5, 0}}, {}, {}, {});
    ledger.record(honest, {{kEast, kOak, 7, 0}}, {}, {}, {});
  }
  EXPECT_EQ(pages_on_disk(east).back().map_root, honest.root);
  EXPECT_EQ(pages_on_disk(east).back().total_bytes(), 7);
}

TEST_F(CoordinatorTest, APageThatAWildClockDatedIsStillBilled) {
  const node::Day wild = node::day_of(loop.wall_time()) + std::chrono::days(400);
  const Bytes page = encode(node::LedgerPage{wild, 1, {{{kEast, kOak, 1, "oak"}, {5}}}});
  ASSERT_TRUE(replace_file(east.data_dir / "ledger" / (node::to_text(wild) + "-1.page"),
                           sign_report(node::ReportKind::kLedgerPage, page, kEast, key(kEast))));
  start();
  const Gateway gateway(loop, east);
  EXPECT_TRUE(ledger_reaches(5));
}

TEST_F(CoordinatorTest, ABankThatFloodsTheLedgerFillsOnlyItsOwnRoom) {
  LedgerStore store(folder.path() / "ledger");
  const node::Day today = node::day_of(loop.wall_time());
  const Bytes filler(LedgerStore::kMostBytes / 3);
  const auto keep = [&](NodeId bank, node::Day day, uint64_t id) {
    return store.keep(bank, {day, id}, filler, today).value();
  };
  using enum LedgerStore::Outcome;
  for (uint64_t id = 0; id < 3; ++id) EXPECT_EQ(keep(kEast, today, id), kStored);
  EXPECT_EQ(keep(kEast, today, 3), kNoRoom);
  EXPECT_EQ(keep(kEast, today - std::chrono::days(500), 0), kNoRoom);
  EXPECT_TRUE(store.read_day(today, kWest).value().empty());
  EXPECT_EQ(keep(kWest, today, 0), kStored);
}

TEST_F(CoordinatorTest, APageThatIsPostedAgainAndAgainKeepsItsFullestCopy) {
  LedgerStore store(folder.path() / "ledger");
  const node::Day today = node::day_of(loop.wall_time());
  const auto keep = [&](uint32_t member, uint64_t id, uint64_t bytes) {
    const node::LedgerPage page{
        today, id, {{{kEast, kOak}, {bytes}}}, {.sequence = 1, .previous_day = today, .member = member}};
    const Bytes signed_page = node::sign_report(node::ReportKind::kLedgerPage, encode(page), kEast, key(kEast));
    EXPECT_EQ(store.keep(kEast, page, signed_page, today), LedgerStore::Outcome::kStored);
    const Bytes day = store.read_day(today, kEast).value();
    return node::decode_ledger_page(
               node::open_report(node::ReportKind::kLedgerPage, Reader(day).blob(day.size()))->body)
        ->total_bytes();
  };
  EXPECT_EQ(keep(1, 7, 10), 10);
  EXPECT_EQ(keep(1, 7, 30), 30);
  EXPECT_EQ(keep(2, 7, 50), 50);
  EXPECT_EQ(keep(1, 7, 40), 50);
  EXPECT_EQ(keep(2, 7, 60), 60);
  std::filesystem::remove_all(folder.path() / "ledger");
  EXPECT_EQ(keep(2, 7, 60), 60) << "a lost file is written again";
}

}  // namespace
}  // namespace relaymesh::coordinator
