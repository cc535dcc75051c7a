#include <gmock/gmock.h>

#include "admin/served_ledger.h"
#include "gateway/reporting/ledger_members.h"
#include "network/session_entry.h"

namespace relaymesh::admin {
namespace {

using node::LedgerPage;
using node::PageEnd;
using std::chrono::days;
using ::testing::Contains;
using ::testing::ElementsAre;
using testing::fault_of;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// The period is one day, all of which west has covered. Times count from its start.
struct CoverageTest : ::testing::Test, ServedLedger {
  /// One of east's `data_dir`s. A copy is a backup.
  struct Disk {
    uint64_t series = 7;
    uint32_t member = 0;
    std::optional<LedgerPage> last;
  };

  CoverageTest() {
    period = {day, day};
    stops.clear();
    west.place.run_started = day;
  }

  /// The disk's next page, which is not yet posted. Each is of a new run.
  LedgerPage run(Disk& on, Duration from, Duration until, PageEnd end = PageEnd::kClosed) {
    LedgerPage next = page();
    next.id = ++last_id;
    next.day = node::day_of(day + from);
    next.place = {.series = on.series,
                  .sequence = on.last ? on.last->place.sequence + 1 : 1,
                  .previous_day = on.last ? on.last->day : next.day,
                  .member = on.member,
                  .end = end,
                  .counted_until = day + until,
                  .previous_until = on.last ? on.last->place.counted_until : WallTime(),
                  .counted_from = day + from};
    if (on.member == 0) next.place.run_started = day + from;
    if (on.member != 0) next.place.boots[on.member] = next.id;
    if (on.member != 0) next.place.listed = listed;
    return *(on.last = next);
  }

  void post_run(Disk& on, Duration from, Duration until, PageEnd end = PageEnd::kClosed) {
    post(kEast, run(on, from, until, end));
  }

  void declare(Duration from, Duration until, uint32_t member = 0) {
    stops[kEast][member] += TimeSpan(day + from, day + until);
  }

  /// What is said of east, without the bounds in dollars.
  std::vector<std::string> lacks() {
    answers.erase("/v1/ledger/2027-01-31?bank=west");
    for (const LedgerPage& later : later_of_west)
      answers.erase(fmt::format("/v1/ledger/{}?bank=west", node::to_text(later.day)));
    post(kWest, west);
    for (const LedgerPage& later : later_of_west) post(kWest, later);
    EXPECT_TRUE(bill());
    std::vector<std::string> of_east;
    for (const std::string& lack : findings.lacks) {
      if (lack.starts_with("east: ")) of_east.push_back(lack.substr(6, lack.find(", which is $") - 6));
    }
    return of_east;
  }

  static std::string no_page(const std::string& from, const std::string& until, const std::string& who = "it") {
    const std::string end = until == "24:00:00" ? "2027-02-01T00:00:00" : "2027-01-31T" + until;
    return fmt::format("{} has no page for 2027-01-31T{}Z to {}Z", who, from, end);
  }

  [[nodiscard]] std::string listing() const { return ledger ? findings.unknown.csv(ledger->map().network) : ""; }

  /// East has no key in it, and never had one.
  network::Map map_without_east(uint64_t version, Duration signed_at) {
    network::Map next = map_at(version, signed_at);
    next.enrolments[0] = {};
    return next;
  }

  network::Map map_at(uint64_t version, Duration signed_at) {
    network::Map next = map(version);
    next.signed_at = day + signed_at;
    return next;
  }

  network::Map map_with_no_session(uint64_t version, Duration signed_at) {
    network::Map next = map_at(version, signed_at);
    next.network = network::Network(next.network.nodes(), next.network.links(), {});
    next.entries = network::inherit_entries(map(1), next.network);
    return next;
  }

  /// West's pages show that version in use from then on.
  void west_takes(uint64_t version, Duration when) {
    Disk own{.series = 100 + version};
    LedgerPage under_it = run(own, when, when + 1min);
    under_it.map_version = version;
    later_of_west.push_back(under_it);
  }

  Disk disk;
  std::vector<LedgerPage> later_of_west;
  std::array<Disk, 4> members{{{}, {1, 1}, {2, 2}, {3, 3}}};
  std::optional<std::set<uint32_t>> listed{{1, 2}};
  LedgerPage west = page();
  uint64_t last_id = 1;
};

TEST_F(CoverageTest, AStopIsUnknownAndBoundedUntilItIsDeclared) {
  post_run(disk, 0h, 10h);
  post_run(disk, 11h, 24h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "11:00:00")));
  // Six links of 100 Mbit/s carry 45 GB each in an hour.
  EXPECT_THAT(listing(), HasSubstr("\neast,,2027-01-31T10:00:00Z,2027-01-31T11:00:00Z,no_page,2.700000\n"));
  EXPECT_THAT(listing(), ::testing::Not(HasSubstr("lost_page")));
  declare(9h, 10h + 59min);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:59:00", "11:00:00")));
  declare(10h, 11h);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_EQ(findings.unknown.most_dollars(), 0);
}

TEST_F(CoverageTest, TheBoundTakesTheDearestMapOfThePeriod) {
  network::Map dearer = map(2, 0.02);
  dearer.signed_at = day + 1h;
  publish(dearer);
  publish(map_at(3, 2h));
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
  EXPECT_NEAR(findings.unknown.most_dollars(), 24 * 5.4, 1e-6);
}

TEST_F(CoverageTest, RestartsAreListedAndPassUpToFiveMinutesADay) {
  post_run(disk, -24h, -10s);
  post_run(disk, 20s, 1h, PageEnd::kInterrupted);
  post_run(disk, 1h + 2min, 2h);
  post_run(disk, 2h + 2min, 3h);
  post_run(disk, 3h, 24h - 5s);
  post_run(disk, 24h + 5s, 25h);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_THAT(listing(), HasSubstr("T01:00:00Z,2027-01-31T01:02:00Z,restart,0.090000\n"));
  EXPECT_THAT(findings.notes, ElementsAre(HasSubstr("265 s of restarts")));

  answers.erase("/v1/ledger/2027-01-31?bank=east");
  disk = {.series = 8};
  for (const auto hour : {0h, 8h, 16h}) post_run(disk, hour == 0h ? 0min : hour + 3min, hour + 8h);
  EXPECT_THAT(lacks(), Contains(no_page("16:00:00", "16:03:00")));
}

TEST_F(CoverageTest, ALostDayThatARestoredBackupPassesOverIsUnknown) {
  post_run(disk, -24h, -1h);
  Disk backup = disk;
  run(disk, 9h, 10h);
  post_run(backup, 25h, 26h);
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
}

TEST_F(CoverageTest, ANewDiskIsNoRestart) {
  post_run(disk, 0h, 10h);
  Disk empty{.series = 8};
  post_run(empty, 10h + 5s, 24h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "10:00:05")));
}

TEST_F(CoverageTest, AnOlderBackupIsNoRestart) {
  post_run(disk, 0h, 10h);
  Disk backup = disk;
  post_run(disk, 10h, 10h + 1min, PageEnd::kOpen);
  post_run(backup, 10h + 2min, 24h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:01:00", "10:02:00")));
  declare(10h, 11h);
  EXPECT_THAT(lacks(), IsEmpty()) << "a number that is there twice is no fault";
}

TEST_F(CoverageTest, RestartsBeforeAndAfterARestoreAreStillRestarts) {
  post_run(disk, 0h, 10h);
  Disk backup = disk;
  post_run(disk, 10h + 5s, 10h + 20s);
  post_run(disk, 10h + 20s, 10h + 30s, PageEnd::kOpen);
  post_run(backup, 10h + 1min, 10h + 2min);
  post_run(backup, 10h + 3min, 24h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:30", "10:01:00")));
}

TEST_F(CoverageTest, ARunFromAnotherDiskBetweenTwoPagesIsNoRestart) {
  post_run(disk, 0h, 10h);
  Disk other{.series = 8};
  post_run(other, 10h, 10h + 1min, PageEnd::kOpen);
  post_run(disk, 10h + 2min, 24h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:01:00", "10:02:00")));
}

TEST_F(CoverageTest, ABackupOfARunningGatewayIsNoRestartOnceAPeerProvesTheLoss) {
  post_run(disk, 0h, 10h, PageEnd::kInterrupted);
  const LedgerPage restored = run(disk, 10h + 2min, 10h + 3min);
  LedgerPage informed = run(disk, 10h + 3min, 24h);
  informed.place.run_started = restored.place.run_started;
  informed.place.lost_disk_ran_at = day + 10h + 1min;
  for (const LedgerPage& one : {restored, informed}) post(kEast, one);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "10:02:00")));
}

TEST_F(CoverageTest, ALostFirstRunLeavesTheTimeBeforeItsMapKnown) {
  period.first = day - days(3);
  publish(map_at(1, 3h));
  west.last_heard.runs[kEast] = day + 3h + 1min;
  post_run(disk, 4h, 24h);
  declare(3h, 4h);
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T03:01:00Z, and no page is of that run"));
  EXPECT_THAT(listing(), HasSubstr("\neast,,2027-01-31T03:00:00Z,2027-01-31T04:00:00Z,lost_page,"));
}

TEST_F(CoverageTest, ANewMembersLostFirstRunLeavesTheTimeBeforeItWasListedKnown) {
  listed = {1};
  post_run(members[1], 0h, 10h);
  listed = {1, 2};
  LedgerPage witness = run(members[1], 10h, 24h);
  witness.last_heard.earlier_boots = {{2, 99, day + 10h + 30min}};
  post(kEast, witness);
  post_run(members[2], 11h, 24h);
  declare(10h, 11h, 2);
  EXPECT_THAT(lacks(), ElementsAre(HasSubstr("member 2 ran at")));
  EXPECT_THAT(listing(), HasSubstr("\neast,2,2027-01-31T10:00:00Z,2027-01-31T11:00:00Z,lost_page,"));
}

TEST_F(CoverageTest, ASenderThatHasLeftIsMissedOnAPeersWordThoughItsMapsAreLost) {
  publish(map_with_no_session(2, -48h));
  west_takes(2, -48h);
  answers.erase("/v1/maps/1");
  ASSERT_THAT(lacks(), IsEmpty());
  west.last_heard.peers[kEast] = day + 3h;
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T03:00:00Z, and no page is of that run"));
  EXPECT_THAT(listing(), HasSubstr("\neast,,2027-01-31T00:00:00Z,2027-02-01T00:00:00Z,lost_page,"));
}

TEST_F(CoverageTest, OnlyADayThatHasNotEndedMayLackItsLastMinutes) {
  for (const PageEnd end : {PageEnd::kOpen, PageEnd::kClosed}) {
    answers.erase("/v1/ledger/2027-01-31?bank=east");
    disk = {};
    post_run(disk, 0h, 24h - 10min, end);
    now = day + 24h - 6min;
    EXPECT_THAT(lacks(), IsEmpty());
    EXPECT_THAT(listing(), HasSubstr("not_yet_posted,0.180000"));
    now = day + 24h - 4min;
    EXPECT_THAT(lacks(), ElementsAre(no_page("23:50:00", "23:56:00")));
    post_run(disk, 24h - 10min, 24h - 1s, end);
    now = day + 24h + 1s;
    EXPECT_THAT(lacks(), ElementsAre(no_page("23:59:59", "24:00:00")));
  }
}

TEST_F(CoverageTest, APageThatTheNumbersSkipIsMissingThoughItsTimeIsDeclared) {
  post_run(disk, 0h, 10h);
  const LedgerPage unposted = run(disk, 10h, 11h);
  post_run(disk, 11h, 24h);
  declare(0h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("pages are missing, up to number 2 of 2027-01-31"));
  EXPECT_THAT(listing(), HasSubstr("T10:00:00Z,2027-01-31T11:00:00Z,lost_page,2.700000\n"));
  post(kEast, unposted);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, TheNextDaysPageShowsThatThePeriodsLastIsMissing) {
  post_run(disk, 0h, 23h);
  run(disk, 23h, 24h);
  post_run(disk, 24h, 25h);
  declare(23h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("pages are missing, up to number 2 of 2027-01-31"));
}

TEST_F(CoverageTest, ARunThatAWrongClockDatedOutsideThePeriodIsNamed) {
  for (const Duration error : {Duration(days(-40)), Duration(days(-1)), Duration(days(1))}) {
    std::erase_if(answers, [](const auto& answer) { return answer.first.ends_with("=east"); });
    disk = {};
    post_run(disk, 0h, 10h);
    post_run(disk, error + 10h, error + 10h + 5s);
    post_run(disk, 10h + 5s, 24h);
    EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "10:00:05"), HasSubstr("a wrong clock dated its page 2")));
  }
}

TEST_F(CoverageTest, APageOfAnEarlierReleaseThatSpansAStepOfDaysCoversNothing) {
  LedgerPage stepped = run(disk, 9h, 24h);
  stepped.place.counted_from -= days(40);
  post(kEast, stepped);
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
}

TEST_F(CoverageTest, ARunThatAPeerHeardNeedsAPageThoughItPassesForARestart) {
  post_run(disk, 0h, 10h);
  Disk backup = disk;
  const LedgerPage unposted = run(disk, 10h + 1s, 10h + 9s);
  post_run(backup, 10h + 10s, 24h);
  west.last_heard.runs[kEast] = day + 10h + 10s;
  EXPECT_THAT(lacks(), IsEmpty());
  west.last_heard.earlier_runs = {{kEast, day}, {kEast, day + 10h + 1s}};
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "10:00:10"),
                                   "it ran at 2027-01-31T10:00:01Z, and no page is of that run"));
  post(kEast, unposted);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:09", "10:00:10"))) << "the lost disk may have run once more";
}

TEST_F(CoverageTest, AClonesRunInCoveredTimeMakesItsDayUnknown) {
  post_run(disk, 0h, 24h);
  west.last_heard.runs[kEast] = day + 3h;
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T03:00:00Z, and no page is of that run"));
  EXPECT_NEAR(findings.unknown.most_dollars(), 24 * 2.7, 1e-6);
  now = day + 3h + 4min;
  EXPECT_THAT(lacks(), IsEmpty()) << "its page may be on its way";
}

TEST_F(CoverageTest, PagesThatAreTooOldToNameTheirRunAnswerForItByTheirTime) {
  LedgerPage old = run(disk, 0h, 24h);
  old.place.run_started = {};
  post(kEast, old);
  west.last_heard.runs[kEast] = day + 3h;
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, APeersWordOutweighsADeclaredStop) {
  post_run(disk, 0h, 10h);
  declare(10h, 24h);
  west.last_heard.peers[kEast] = day + 10h + 1min;
  EXPECT_THAT(lacks(), IsEmpty()) << "their clocks may differ";
  west.last_heard.in_the_day[kEast] = day + 14h;
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T14:00:00Z, and no page is of that run"));
}

TEST_F(CoverageTest, ADiskThatAGatewayKnowsItLostOutweighsADeclaredStop) {
  post_run(disk, 0h, 10h);
  Disk empty{.series = 8};
  LedgerPage next = run(empty, 25h, 26h);
  next.place.lost_disk_ran_at = day + 10h + 1s;
  post(kEast, next);
  declare(10h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T10:00:01Z, and no page is of that run"));
}

TEST_F(CoverageTest, AListedMemberIsDueThoughNoOtherHearsIt) {
  const group::GroupReport report{.self = 1, .members = {{1, "a:1", true}, {2, "b:1", false}, {3, "", true}}};
  listed = gateway::listed_members(report);
  post_run(members[1], 0h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("member 2 has no page for 2027-01-31"));
  declare(0h, 24h, 1);
  declare(0h, 12h, 2);
  EXPECT_THAT(lacks(), ElementsAre(no_page("12:00:00", "24:00:00", "member 2")));
  post_run(members[2], 12h, 24h);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, AGroupIsMadeRestartedAndChangedWithNoLack) {
  post_run(disk, 0h, 1h);
  members[1] = disk;
  members[1].member = 1;
  post_run(members[1], 1h + 1s, 5h + 2s);
  post_run(members[2], 1h + 1min, 2h);
  post_run(members[2], 2h + 9s, 5h);
  post_run(members[1], 5h + 30s, 9h);
  post_run(members[2], 5h + 20s, 9h - 20s);
  listed = {1, 3};
  post_run(members[1], 9h, 24h);
  post_run(members[3], 9h + 1min, 24h);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, AMemberThatWaitsForItsGroupCoversNothingForTheLoneGateway) {
  listed.emplace();
  post_run(members[2], 0h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
}

TEST_F(CoverageTest, WherePagesHaveNoListEveryMemberThatAnyNamesIsDue) {
  listed.reset();
  LedgerPage before = run(members[1], -24h, 0h);
  before.place.members[2] = day - 1h;
  post(kEast, before);
  post_run(members[1], 0h, 24h);
  EXPECT_THAT(lacks(), ElementsAre("member 2 has no page for 2027-01-31"));
  EXPECT_THAT(findings.notes, Contains(HasSubstr("the members are taken to be 1, 2")));
}

TEST_F(CoverageTest, BatchesThatNoPageCountsShowAMemberThatNoPageNames) {
  listed.reset();
  post_run(members[1], 0h, 24h);
  west.last_heard.senders[kEast] = day + 3h;
  EXPECT_THAT(lacks(), ElementsAre("it ran at 2027-01-31T03:00:00Z, and no page is of that run"));
  LedgerPage sender = run(members[2], 0h, 24h);
  sender.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {kGb}}};
  post(kEast, sender);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, EachStartOfAMemberThatAnotherHeardNeedsPagesUpToItsEnd) {
  const LedgerPage first = run(members[2], 0h, 10h, PageEnd::kInterrupted);
  const LedgerPage last = run(members[2], 11h, 24h);
  declare(10h, 11h, 2);
  LedgerPage witness = run(members[1], 0h, 24h);
  witness.place.boots[2] = last.id;
  witness.last_heard.members[2] = day + 24h - 1s;
  const auto having_heard = [&](uint64_t boot, Duration until) {
    answers.erase("/v1/ledger/2027-01-31?bank=east");
    witness.last_heard.earlier_boots = {{2, boot, day + until}};
    for (const LedgerPage& one : {first, last, witness}) post(kEast, one);
    return lacks();
  };
  EXPECT_THAT(having_heard(first.id, 10h + 2min), IsEmpty());
  EXPECT_THAT(having_heard(first.id, 10h + 30min), ElementsAre(HasSubstr("member 2 ran at 2027-01-31T10:30:00Z")));
  EXPECT_THAT(having_heard(99, 10h + 2min), ElementsAre(HasSubstr("member 2 ran at 2027-01-31T10:02:00Z")));
}

TEST_F(CoverageTest, ABankIsDueFromTheMapThatGivesItASessionToTheOneThatEndsIt) {
  publish(map_without_east(1, -24h));
  EXPECT_THAT(lacks(), IsEmpty());
  publish(map_at(2, 3h));
  publish(map_with_no_session(3, 9h));
  west_takes(3, 9h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("03:00:00", "09:00:00")));
  post_run(disk, 3h + 1min, 9h - 1min);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, AnOpenLastPageIsDueAfterItsSessionHasEnded) {
  publish(map_with_no_session(2, 9h));
  post_run(disk, 0h, 10h, PageEnd::kOpen);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "24:00:00")));
}

TEST_F(CoverageTest, ASessionLastsUntilTheFirstKeptMapWithoutIt) {
  publish(map_at(1, -48h));
  publish(map_with_no_session(3, 48h));
  west.map_version = 2;
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
}

TEST_F(CoverageTest, ALostMapMayHaveGivenASessionToAnyBankThatHadAKey) {
  publish(map_with_no_session(1, -48h));
  publish(map_with_no_session(3, 9h));
  west_takes(3, 9h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("00:00:00", "09:00:00")));
  publish(map_without_east(1, -48h));
  publish(map_without_east(3, 9h));
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, ARevokedBankIsDueUntilThenThoughTheMapsThatHadItsKeyAreLost) {
  answers.erase("/v1/maps/1");
  network::Map later = map_at(5, 20h);
  network::Enrolment& east = later.enrolments[0];
  east.revocations = {{east.keys.front(), 3, day + 7h}};
  east.former_keys = std::exchange(east.keys, {});
  publish(later);
  EXPECT_THAT(lacks(), ElementsAre(no_page("00:00:00", "07:00:00")));
  east.revocations[0].time = day - days(4);
  publish(later);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, AMapEndsNoSessionUntilAPageShowsItInUse) {
  publish(map_with_no_session(2, -24h));
  EXPECT_THAT(lacks(), ElementsAre("it has no page for 2027-01-31"));
  west_takes(2, 9h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("00:00:00", "09:00:00")));
  post_run(disk, 0h, 10h);
  post_run(disk, 12h, 13h);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:00", "12:00:00"))) << "it went on under the old map";
}

TEST_F(CoverageTest, APageOfAnEarlierWeekShowsThatASessionHasEnded) {
  publish(map_with_no_session(2, -days(30)));
  west_takes(2, -days(20));
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(CoverageTest, TheBoundHasTheLinksOfAMapWhoseSuccessorWasSignedAhead) {
  network::Map cheaper = map(2, 0.001);
  cheaper.signed_at = day - 24h;
  publish(cheaper);
  west_takes(2, 9h);
  lacks();
  EXPECT_NEAR(findings.unknown.most_dollars(), 24 * 2.7, 1e-6);
}

TEST_F(CoverageTest, OnlyAPeersWordCountsWhicheverMapItsPageNames) {
  post_run(disk, 0h, 24h);
  west.last_heard.runs[kEast] = west.last_heard.senders[kEast] = day + 3h;
  EXPECT_THAT(lacks(), ElementsAre(HasSubstr("it ran at")));
  EXPECT_THAT(findings.notes, Contains("east: that it had a run with no page is the word of west"));
  publish(map_with_no_session(1, -48h));
  for (const uint64_t version : {0, 1, 99}) {
    west.map_version = version;
    EXPECT_THAT(lacks(), IsEmpty()) << version;
  }
}

TEST_F(CoverageTest, ACrashLeavesAGapThoughTheNextRunBeginsInItsSecond) {
  post_run(disk, 0h, 10h, PageEnd::kInterrupted);
  post_run(disk, 10h, 24h);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_THAT(listing(), HasSubstr("\neast,,2027-01-31T10:00:00Z,2027-01-31T10:00:01Z,restart,"));
}

TEST_F(CoverageTest, TheSecondOfACrashIsNoPartOfTheStopThatFollows) {
  post_run(disk, 0h, 10h, PageEnd::kInterrupted);
  post_run(disk, 10h, 10h + 1s);
  EXPECT_THAT(lacks(), ElementsAre(no_page("10:00:01", "24:00:00")));
  EXPECT_THAT(listing(), HasSubstr("T10:00:00Z,2027-01-31T10:00:01Z,restart,"));
}

TEST_F(CoverageTest, APageThatIsLeftOutHasABoundThoughItsTimeIsCovered) {
  post_run(disk, 0h, 24h);
  post(kEast, run(disk, 1h, 2h), &stranger);
  EXPECT_THAT(lacks(), ElementsAre(HasSubstr("is left out")));
  EXPECT_NEAR(findings.unknown.most_dollars(), 24 * 2.7, 1e-6);
}

// Each of these took time with the square of the pages, which is minutes here.
TEST_F(CoverageTest, AMonthOfPagesThatSkipNumbersAndNameRunsIsChecked) {
  BankPages bank{.in_session = TimeSpans(TimeSpan(day - days(30), day + 24h))};
  for (int number = 0; number < 31'000; ++number) {
    const Duration from = days(number / 1000 - 30) + number % 1000 * 1min;
    LedgerPage one = run(disk, from, from + 1s, PageEnd::kOpen);
    one.place.sequence *= 2;
    bank.marks.push_back({one.day, one.place});
    if (number % 10 == 0) bank.sightings.push_back({.time = day + from + 2s, .run_started = day + from + 2s});
  }
  const Coverage found = check_coverage(bank, {day - days(30), day}, now);
  EXPECT_EQ(std::ranges::count(found.gaps, Gap::Kind::kNoPage, &Gap::kind), 31'000);
}

TEST_F(CoverageTest, AStopMayHaveAnyTimeOfRfc3339AndIsWidenedToWholeSeconds) {
  for (const char* times : {"2027-01-31T10:00:00.123Z,2027-01-31T10:59:59.5Z", "2027-01-31 11:00+01:00,2027-1-31 11:00",
                            "2027-01-31t04:30:00.000001-05:30,2027-01-31T10:59:60z"}) {
    const auto read = read_stops(write("stops.csv", fmt::format("bank,from,until\neast,{}\n", times)), map(1).network);
    ASSERT_TRUE(read) << fault_of(read);
    EXPECT_TRUE(read->at(kEast).at(0) == TimeSpans(TimeSpan(day + 10h, day + 11h))) << times;
  }
}

TEST_F(CoverageTest, ReadsStopsAsTheyAreListedOrTyped) {
  const auto read = [&](const std::string& csv) { return read_stops(write("stops.csv", csv), map(1).network); };
  post_run(members[1], 1h, 24h);
  ASSERT_EQ(lacks().size(), 2);
  stops = read(listing()).value();
  EXPECT_THAT(lacks(), IsEmpty());
  stops = read("Bank;From;Until\neast;2027-01-30 23:00;2027-01-31\n").value();
  EXPECT_THAT(lacks(), IsEmpty());
  for (const char* row :
       {"oak-1,2027-01-31,2027-01-31", "east,2027-01-31,2027-01-30", "east,,2027-01-31",
        "east,2027-01-31T10:00:00+24:00,2027-01-31", "east,2027-02-30 10:00,2027-03-31", "east,2027-01-31,9999-12-31"})
    EXPECT_THAT(fault_of(read(fmt::format("bank,from,until\n{}\n", row))), HasSubstr("line 2")) << row;
}

}  // namespace
}  // namespace relaymesh::admin
