#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>

#include "coordinator/episodes.h"
#include "coordinator/history_log.h"
#include "support/enrolled_network.h"
#include "support/virtual_time.h"

namespace relaymesh::coordinator {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

/// Each episode as its time of day, length, title and effect.
std::vector<std::string> episodes_in(std::string_view lines, TimeSpan period) {
  const boost::json::value page = boost::json::parse(episodes_json(read_past(lines, period), period));
  std::vector<std::string> rows;
  for (boost::json::value row : page.at("episodes").as_array()) {
    const auto text = [&](std::string_view key) {
      return row.as_object().contains(key) ? boost::json::value_to<std::string>(row.at(key)) : "";
    };
    rows.push_back(
        fmt::format("{}|{}|{}|{}", text("start").substr(11, 8), text("length"), text("what"), text("effect")));
  }
  return rows;
}

/// Relays are named CARRIER-REGION. Every carrier is in each of four regions, and every region has three carriers.
struct EpisodesTest : ::testing::Test {
  void pass(int64_t seconds) {
    for (const int64_t end = time + seconds; time < end; time += 2) lines += fmt::format("\n[{},\"cost\",30,20]", time);
  }
  void relays(const std::vector<std::string>& names, std::string_view state) {
    for (const std::string& name : names) {
      lines += fmt::format("\n[{},\"relay\",\"{}\",\"{}\",\"{}\",4,\"{}\",3]", time, name, state, name.substr(0, 3),
                           name.substr(4));
    }
  }
  void sessions(std::string_view from, std::string_view to, bool wait) {
    lines += fmt::format("\n[{},\"sessions\",\"{}\",\"stalled\",{},[\"{}\"]]", time, from, wait, to);
  }
  [[nodiscard]] std::vector<std::string> episodes() const { return episodes_in(lines, {0, time}); }

  int64_t time = 0;
  std::string lines = R"([0,"start",1])";
  const std::vector<std::string> oak{"oak-rome", "oak-oslo", "oak-lima", "oak-bonn"};
  const std::vector<std::string> rome{"oak-rome", "elm-rome", "fir-rome"};
};

TEST_F(EpisodesTest, ACarrierAndACityThatFailSecondsApartEachKeepTheirOwnTimesAndWaits) {
  pass(10);
  relays(oak, "down");
  pass(6);
  relays(oak, "up");
  pass(4);
  relays(rome, "down");
  pass(2);
  sessions("a", "c", true);
  sessions("b", "c", true);
  pass(6);
  sessions("a", "c", false);
  pass(4);
  sessions("b", "c", false);
  relays(rome, "up");
  pass(4);
  EXPECT_THAT(episodes(), ElementsAre("00:00:10|6 s|carrier oak: 4 of 4 relays down|No bank was seen to wait. The mesh "
                                      "billed $0.000090, against an optimum of $0.000060.",
                                      HasSubstr("00:00:20|12 s|region rome: 3 of 3 relays down|Waited: c (2 sessions, "
                                                "10 s), b (1 session, 10 s), a (1 session, 6 s).")));
}

TEST_F(EpisodesTest, RelaysThatRestartInTurnAreNoOutageOfTheirRegion) {
  for (const std::string& relay : rome) {
    relays({relay}, "down");
    pass(4);
    relays({relay}, "up");
  }
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("00:00:00|4 s|down: oak-rome|"), HasSubstr("|4 s|down: elm-rome|"),
                                      HasSubstr("00:00:08|4 s|down: fir-rome|")));
}

TEST_F(EpisodesTest, ALongOutageDoesNotLendItsLengthToShortOnesBesideIt) {
  relays({"oak-rome"}, "down");
  for (const char* relay : {"elm-rome", "fir-rome"}) {
    pass(4);
    relays({relay}, "down");
    pass(4);
    relays({relay}, "up");
  }
  pass(64);
  relays({"oak-rome"}, "up");
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("00:00:00|80 s|region rome: 2 of 3 relays down (together for 4 s)|"),
                                      HasSubstr("00:00:12|4 s|down: fir-rome|")));
}

TEST_F(EpisodesTest, ASuspectThatComesAndGoesIsOneEpisodeAndADeadRelaysAccusationIsNone) {
  relays({"elm-oslo"}, "suspect");
  pass(2);
  relays({"elm-oslo"}, "down");
  for (int turn = 0; turn < 10; ++turn) {
    relays(oak, "suspect");
    pass(10);
    relays(oak, "up");
    pass(10);
  }
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("|over 3 min|down: elm-oslo|"),
                                      HasSubstr("|3 min|carrier oak: 4 of 4 relays suspect|")));
}

TEST_F(EpisodesTest, TheLinksOfARegionThatIsCutOffTakeNoRowAndNoWaitFromIt) {
  const auto links = [&](std::string_view state) {
    for (const char* ends : {"a and oak-rome", "b and oak-rome", "elm-rome and c", "fir-rome and c", "a and oak-oslo"})
      lines += fmt::format("\n[{},\"link\",\"link between {}\",\"{}\"]", time, ends, state);
  };
  links("down");
  sessions("a", "c", true);
  pass(4);
  links("up");
  relays(rome, "down");
  pass(10);
  relays(rome, "up");
  sessions("a", "c", false);
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("|down: link between a and oak-oslo|No bank"),
                                      HasSubstr("|region rome: 3 of 3 relays down|Waited: a (1 session, 14 s)")));
}

TEST_F(EpisodesTest, OutagesThatOverlapEachShowTheWaitsOfTheirOwnTime) {
  relays({"oak-rome"}, "down");
  pass(20);
  relays({"elm-oslo"}, "down");
  sessions("a", "b", true);
  pass(30);
  relays({"fir-lima"}, "down");
  pass(10);
  relays({"oak-rome"}, "up");
  pass(10);
  relays({"elm-oslo", "fir-lima"}, "up");
  sessions("a", "b", false);
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("down: oak-rome|Waited: a (1 session, 40 s)"),
                                      HasSubstr("down: elm-oslo|Waited: a (1 session, 50 s)"),
                                      HasSubstr("down: fir-lima|Waited: a (1 session, 20 s)")));
  EXPECT_THAT(episodes(), Each(HasSubstr("count some of the same dollars")));
}

TEST_F(EpisodesTest, AWaitWithNoFailureIsShownAndTornLinesSpoilNoOther) {
  pass(2);
  lines += "\n[2,\"relay\",\"oak-ro\n{}\n[2,\"sessions\"]\n[-1,\"start\",1]\n" + std::string(9, '\0');
  sessions("a", "b", true);
  pass(20);
  sessions("a", "b", false);
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("00:00:02|20 s|no node was seen to fail|Waited: a (1 session, 20 s)")));
}

/// Each of five carriers has a relay in each of twenty regions, named CARRIER-NUMBER.
struct LargeEpisodesTest : EpisodesTest {
  static std::string place_of(const std::string& relay) {
    return fmt::format(R"("{}","{}","city{}")", relay, relay.substr(0, 3), relay.substr(4));
  }
  void relay(const std::string& name, std::string_view state) {
    lines += fmt::format("\n[{},\"relay\",\"{}\",\"{}\",\"{}\",20,\"city{}\",5]", time, name, state, name.substr(0, 3),
                         name.substr(4));
  }
  void carrier(std::string_view name, int first, int last, std::string_view state) {
    for (int city = first; city <= last; ++city) relay(fmt::format("{}-{}", name, city), state);
  }
  void city(int number, std::string_view state) {
    for (const std::string_view name : carriers) carrier(name, number, number, state);
  }
  void link(const std::string& from, const std::string& to, std::string_view state) {
    lines += fmt::format("\n[{},\"link\",\"link from {} to {}\",\"{}\",{},{}]", time, from, to, state, place_of(from),
                         place_of(to));
  }
  /// One in each of these regions, to a relay of another carrier.
  void links_of(std::string_view name, int first, int last, std::string_view state) {
    for (int city = first; city <= last; ++city)
      link(fmt::format("{}-{}", name, city), fmt::format("{}-{}", carriers.at(2 + city % 3), city), state);
  }

  const std::array<std::string_view, 5> carriers{"oak", "elm", "fir", "yew", "ash"};
};

TEST_F(LargeEpisodesTest, AnOutageTooShortForMostRelaysToCountAsDownIsNamedByItsLinks) {
  links_of("oak", 1, 12, "down");
  pass(2);
  relay("oak-13", "down");
  links_of("oak", 1, 12, "up");
  links_of("oak", 14, 18, "down");
  pass(2);
  relay("oak-13", "up");
  links_of("oak", 14, 18, "up");
  relay("oak-19", "suspect");
  pass(4);
  relay("oak-19", "up");
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("00:00:00|4 s|carrier oak: 12 links down, and 7 related failures|")));
}

TEST_F(LargeEpisodesTest, ACarrierACityAndACarrierThatRewritesTakeOneRowEach) {
  pass(20);
  carrier("oak", 1, 20, "down");
  pass(20);
  link("fir-3", "fir-4", "failing");
  link("yew-5", "oak-5", "failing");
  carrier("oak", 1, 20, "suspect");
  pass(2);
  carrier("oak", 1, 20, "up");
  pass(10);
  link("fir-3", "fir-4", "up");
  pass(28);
  link("yew-5", "oak-5", "up");
  city(7, "suspect");
  pass(4);
  city(7, "down");
  pass(30);
  city(7, "suspect");
  pass(2);
  city(7, "up");
  pass(20);
  carrier("elm", 1, 4, "suspect");
  pass(20);
  links_of("elm", 5, 15, "failing");
  carrier("elm", 1, 4, "up");
  pass(4);
  links_of("elm", 5, 15, "up");
  EXPECT_THAT(episodes(),
              ElementsAre(HasSubstr("00:00:20|20 s|carrier oak: 20 of 20 relays down, and 2 related failures|"),
                          HasSubstr("00:01:24|30 s|region city7: 5 of 5 relays down|"),
                          HasSubstr("00:02:16|24 s|carrier elm: 4 of 20 relays suspect, and 11 related failures|")));
}

TEST_F(LargeEpisodesTest, WhatGoesDownDuringAnOutageOrOutlastsItKeepsItsOwnRow) {
  carrier("oak", 1, 12, "down");
  link("oak-13", "elm-13", "down");
  pass(20);
  link("fir-3", "fir-4", "failing");
  pass(80);
  relay("oak-14", "down");
  pass(20);
  relay("oak-14", "up");
  link("fir-3", "fir-4", "up");
  pass(80);
  carrier("oak", 1, 12, "up");
  pass(20);
  EXPECT_THAT(episodes(),
              ElementsAre(HasSubstr("|carrier oak: 12 of 20 relays down|"),
                          HasSubstr("|over 3 min|down: link from oak-13 to elm-13|"),
                          HasSubstr("|2 min|failing: link from fir-3 to fir-4|"), HasSubstr("|20 s|down: oak-14|")));
}

TEST_F(LargeEpisodesTest, ACarrierThatGetsWorseLaterHasASecondRow) {
  carrier("oak", 17, 20, "down");
  pass(100);
  links_of("oak", 1, 4, "failing");
  pass(100);
  links_of("oak", 5, 16, "failing");
  pass(100);
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("00:00:00|over 4 min|carrier oak: 4 of 20 relays down|"),
                                      HasSubstr("00:01:20|over 3 min|carrier oak: 4 links failing|"),
                                      HasSubstr("00:03:00|over 118 s|carrier oak: 12 links failing|")));
}

TEST_F(LargeEpisodesTest, TheLinksOfOneRelayAreNoFailureOfItsCarrier) {
  for (int city = 2; city <= 9; ++city) link("oak-1", fmt::format("oak-{}", city), "down");
  pass(4);
  EXPECT_THAT(episodes(), ElementsAre(HasSubstr("|down: link from oak-1 to oak-2, ")));
}

TEST_F(LargeEpisodesTest, AFailureAcrossTheWholeMeshIsBlamedOnNoCarrier) {
  for (int place = 0; place < 5; ++place) carrier(carriers.at(place), 1 + 3 * place, 7 + 3 * place, "down");
  pass(4);
  EXPECT_THAT(episodes(), Each(Not(HasSubstr("carrier"))));
}

struct HistoryLogTest : ::testing::Test, testing::EnrolledNetwork {
  /// The banks report, and the log is written, every two seconds.
  void run(Duration length) {
    for (const Instant end = time.now() + length; time.now() < end; time.run_for(2s)) {
      for (const auto& [bank, peer] : {std::pair(kEast, kWest), std::pair(kWest, kEast)}) {
        const bool reaches_oak = oak_is_up && (bank != kEast || east_reaches_oak);
        node::NodeStatus status{.uptime = time.now() - Instant(),
                                .links = {{kOak, reaches_oak}, {kElm, true}, {kFir, true}},
                                .group = group,
                                .sessions = {{.backlog = {.to = peer}}}};
        if (group.unserved_shards > 0) status.sessions.clear();
        if (bank == kEast) status.health.failing_links = east_finds;
        board.take(bank, false, status, time.now(), [](NodeId) { return Prices(); });
      }
      if (!east_finds.empty()) {
        board.take(kOak, true, {.uptime = time.now() - Instant(), .links = {{kEast, true}, {kWest, true}}}, time.now(),
                   [](NodeId) { return Prices(); });
      }
      log->note(survey(current, nullptr, board, time.now(), {}));
    }
  }
  [[nodiscard]] int64_t seconds() const { return time.wall_time().time_since_epoch() / 1s; }
  [[nodiscard]] std::vector<std::string> episodes_since(int64_t start) const {
    const node::Day first = node::day_of(WallTime(std::chrono::seconds(start)));
    return episodes_in(log->reader(first, node::day_of(time.wall_time()))().value(), {start, seconds()});
  }

  testing::VirtualTime time;  ///< It begins at 09:00:00.
  network::Map current = map(1);
  StatusBoard board{time.now() - 1min};
  std::filesystem::path path = folder.path() / "history";
  std::optional<HistoryLog> log{std::in_place, time, path};
  bool oak_is_up = true;
  bool east_reaches_oak = true;
  std::vector<protocol::LinkEvidence> east_finds;
  node::GroupStatus group;
  int64_t began = seconds();
};

TEST_F(HistoryLogTest, AnOutageIsOneEpisodeAcrossANewMapAndMidnight) {
  time.run_for(15h - 10s);
  began = seconds();
  oak_is_up = false;
  run(4s);
  current = map(2);
  current.root[0] ^= 1;
  run(20s);
  oak_is_up = true;
  run(4s);
  EXPECT_THAT(episodes_since(began),
              ElementsAre(HasSubstr("23:59:50|24 s|down: oak-1"), HasSubstr("23:59:54|0 s|map version 2")));
  EXPECT_THAT(episodes_since(began + 12), ElementsAre(HasSubstr("00:00:00|14 s|down: oak-1")))
      << "each day stands alone";
}

TEST_F(HistoryLogTest, ARestartIsAGapAndWhatItCutShortHasNoKnownEnd) {
  oak_is_up = false;
  run(10s);
  log.emplace(time, path);
  oak_is_up = true;
  run(4s);
  EXPECT_THAT(episodes_since(began),
              ElementsAre(HasSubstr("09:00:00|over 8 s|down: oak-1"), HasSubstr("09:00:08|2 s|gap")));
}

TEST_F(HistoryLogTest, AHandoverIsNoWaitButAShardThatStaysUnservedIs) {
  group = {.member = 1, .listed_members = {1, 2}, .answering_members = {1, 2}};
  for (const Duration unserved : {2s, 2s, 10s}) {
    EXPECT_THAT(episodes_since(began), IsEmpty());
    run(4s);
    group.unserved_shards = 1;
    run(unserved);
    group.unserved_shards = 0;
    run(4s);
  }
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("Waited: east")));
}

TEST_F(HistoryLogTest, APauseOfTheCoordinatorIsOnlyAGap) {
  run(4s);
  time.run_for(16s);
  log->note(survey(current, nullptr, board, time.now(), {}));
  time.run_for(2s);
  run(6s);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("gap")));
}

TEST_F(HistoryLogTest, ADeadMemberIsNamedThoughItsGroupServesOn) {
  group = {.member = 1, .listed_members = {1, 2}, .answering_members = {1}};
  run(10s);
  group.answering_members = {1, 2};
  run(4s);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:00|10 s|down: member 2 of east, member 2 of west|")));
}

TEST_F(HistoryLogTest, ALinkIsNamedWhileBothItsEndsRunAndSayThatItIsDown) {
  const auto oak_says = [&](bool reaches_east) {
    board.take(kOak, true, {.uptime = time.now() - Instant(), .links = {{kEast, reaches_east}, {kWest, true}}},
               time.now(), [](NodeId) { return Prices(); });
  };
  oak_says(false);
  run(4s);
  east_reaches_oak = false;
  oak_says(false);
  run(8s);
  east_reaches_oak = true;
  oak_says(true);
  run(4s);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:04|8 s|down: link between east and oak-1|")));
}

TEST_F(HistoryLogTest, ALinkThatOneBankFindsFailingIsNamedFromItsStartUnlessThatIsBrief) {
  for (const Duration length : {10s, 44s}) {
    east_finds = {{kOak, kWest, protocol::LinkFault::kSilent}};
    run(length);
    east_finds.clear();
    run(4s);
  }
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:14|44 s|failing: link from oak-1 to west|")));
  const node::Day today = node::day_of(time.wall_time());
  const Spell link = read_past(log->reader(today, today)().value(), {began, seconds()}).spells.at(0);
  const network::Node& oak = current.network.node(kOak);
  EXPECT_THAT(link.ends.at(0).families, ElementsAre(oak.carrier, oak.region));
  EXPECT_THAT(link.ends.at(1).families, ElementsAre("", ""));
}

TEST_F(HistoryLogTest, APauseIsAGap) {
  run(4s);
  EXPECT_THAT(episodes_since(began), IsEmpty());
  time.run_for(1min);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:02|62 s|gap")));
  run(4s);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:02|62 s|gap")));
}

TEST_F(HistoryLogTest, AFullDayEndsInAGapAndTheOldestDaysGiveWay) {
  const auto file_of = [&](int days_ago) {
    return path / (node::to_text(node::day_of(time.wall_time()) - std::chrono::days(days_ago)) + ".history");
  };
  std::filesystem::create_directories(path);
  for (int days_ago = 1; days_ago <= 9; ++days_ago) {
    std::ofstream(file_of(days_ago)) << '\n';
    resize_file(file_of(days_ago), HistoryLog::kMostDayBytes);
  }
  run(4s);
  EXPECT_TRUE(exists(file_of(7)));
  EXPECT_FALSE(exists(file_of(8)) || exists(file_of(9)));
  std::ofstream(file_of(0), std::ios::app) << '\n';
  resize_file(file_of(0), HistoryLog::kMostDayBytes);
  run(20s);
  EXPECT_EQ(file_size(file_of(0)), HistoryLog::kMostDayBytes);
  EXPECT_THAT(episodes_since(began), ElementsAre(HasSubstr("09:00:02|22 s|gap")));
}

}  // namespace
}  // namespace relaymesh::coordinator
