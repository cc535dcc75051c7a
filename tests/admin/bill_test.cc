#include <gmock/gmock.h>

#include "admin/commit_forecast.h"
#include "admin/served_ledger.h"
#include "gateway/reporting/ledger_members.h"
#include "network/session_entry.h"
#include "network/signed_map.h"
#include "support/known_bug.h"

namespace relaymesh::admin {
namespace {

using std::chrono::days;
using ::testing::ElementsAre;
using testing::fault_of;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct BillTest : ::testing::Test, ServedLedger {
  BillTest() { post(kWest, page()); }

  Charge east() {
    const Bill sum = bill({.bank = true}).value();
    const auto found = sum.rows().find({.bank = "east"});
    EXPECT_TRUE(sum.rows().contains({.bank = "west"})) << "another bank's fault hid west's pages";
    return found != sum.rows().end() ? found->second : Charge();
  }

  /// Days count from the period's last.
  void post_east(uint64_t sequence, int on, int previous, node::PageEnd end = node::PageEnd::kClosed,
                 uint64_t series = 7) {
    node::LedgerPage counts = page();
    counts.day = day + days(on);
    counts.id = 100 * series + sequence;
    counts.place = {series, sequence, day + days(previous), 0, end, counts.day + std::chrono::hours(sequence)};
    if (sequence > 1) counts.place.previous_until = day + days(previous) + std::chrono::hours(sequence - 1);
    post(kEast, counts);
  }

  std::vector<std::string> lacks() {
    east();
    return findings.lacks;
  }
};

TEST_F(BillTest, GroupsAndFilters) {
  post(kEast, page());
  EXPECT_THAT(bill({.day = true, .carrier = true})->csv(),
              HasSubstr("2027-01-31,oak,100000000000,1.000000000,2000000000,0.020000000"));
  const Bill by_bank = bill({.link = true, .bank = true}, "elm").value();
  EXPECT_EQ(by_bank.rows().size(), 2);
  EXPECT_THAT(by_bank.csv(), ::testing::StartsWith("from,to,bank,bytes,dollars,rejected_bytes,rejected_dollars"));
  EXPECT_THAT(by_bank.csv(), HasSubstr("elm-1,west,east,10000000000,"));
  EXPECT_THAT(findings.lacks, IsEmpty());
  EXPECT_THAT(findings.notes, IsEmpty());
}

TEST_F(BillTest, AHostileNameIsNoFormula) {
  post(kEast, {day, 1, {{{kEast, kOak, 0.01, "=cmd|'/c calc'!A1,\"x\""}, {kGb}}}});
  EXPECT_THAT(bill({.carrier = true})->csv(), HasSubstr("\"'=cmd|'/c calc'!A1,\"\"x\"\"\","));
}

TEST_F(BillTest, BelievesNoMapThatTheOperatorDidNotSign) {
  answers["/v1/map"] = network::sign_map(map(1), stranger);
  EXPECT_THAT(fault_of(bill()), HasSubstr("the coordinator's map cannot be trusted"));
}

TEST_F(BillTest, TakesPricesAndCarriersFromThePagesOwnMap) {
  publish(2, 0.5);
  node::LedgerPage cheating = page();
  cheating.lines = {{{kEast, kOak, 0, "elm"}, {50 * kGb}}};
  post(kEast, cheating);
  EXPECT_NEAR(east().sent.dollars, 0.5, 1e-9);
  EXPECT_THAT(bill({.carrier = true, .bank = true})->csv(), HasSubstr("\noak,east,"));
  EXPECT_EQ(east().unverified.bytes, 0);

  for (const Bytes& instead : {network::sign_map(map(1, 9), stranger), answers["/v1/map"], Bytes()}) {
    answers["/v1/maps/1"] = instead;
    EXPECT_EQ(east().unverified.bytes, 50 * kGb);
    EXPECT_THAT(findings.notes, ::testing::Contains(HasSubstr("east: pages of 2027-01-31 are unverified")));
    EXPECT_THAT(findings.lacks, IsEmpty());
  }
}

TEST_F(BillTest, CountsWhatItCanOfAPageUnderAThiefsMap) {
  node::LedgerPage counts = page();
  counts.map_root = crypto::Digest{1};
  const auto added = static_cast<NodeId>(map(1).network.nodes().size());
  counts.lines[{kEast, kOak, 0.01, "oak", added}] = {kGb};
  counts.lines[{kEast, added, 0.01, "thief"}] = {7};
  counts.payload_bytes[added] = 1;
  post(kEast, counts);
  EXPECT_EQ(east().unverified.bytes, 61 * kGb);
  EXPECT_THAT(findings.lacks, ElementsAre(HasSubstr("7 bytes of 2027-01-31 are left out")));
}

TEST_F(BillTest, AndGivesNoneOfItToTheBankThatHasThatPlaceNow) {
  node::LedgerPage counts = page();
  counts.map_root = crypto::Digest{1};
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {kGb}}};
  counts.last_heard.peers[kWest] = counts.last_heard.senders[kWest] = day + 12h;
  counts.names[kWest] = node::fingerprint_of_name("thief");
  post(kEast, counts);
  post(kWest, counts, &stranger);
  EXPECT_THAT(bill({.bank = true, .peer = true})->csv(), ::testing::Not(HasSubstr("east,west,")));
  EXPECT_EQ(east().unverified.bytes, kGb);
  EXPECT_THAT(findings.lacks, IsEmpty());
  EXPECT_THAT(findings.notes, ::testing::Contains(HasSubstr("west: pages of 2027-01-31 are left out")));

  ++counts.id;
  counts.names[kWest] = node::fingerprint_of_name("west");
  post(kEast, counts);
  post(kWest, counts, &stranger);
  EXPECT_THAT(bill({.bank = true, .peer = true})->csv(), HasSubstr("east,west,1000000000,"));
  EXPECT_THAT(findings.lacks, ::testing::Contains(HasSubstr("never its bank's key")));
}

TEST_F(BillTest, NorOfAPageThatAnEarlierReleaseWrote) {
  node::LedgerPage counts = page();
  counts.map_root = crypto::Digest{1};
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {kGb}}};
  post(kEast, counts);
  const std::string csv = bill({.bank = true, .peer = true})->csv();
  known_bug("east,west,", [&] { EXPECT_THAT(csv, ::testing::Not(HasSubstr("east,west,"))); });
}

TEST_F(BillTest, ACarrierThatWasSignedAsPastedIsFoundByEitherSpelling) {
  network::Map pasted = map(1);
  std::vector<network::Node> nodes = pasted.network.nodes();
  nodes[index(kOak)].carrier = "Big\u00a0Oak\u202f";
  pasted.network = network::Network(nodes, pasted.network.links(), pasted.network.sessions());
  publish(pasted);
  for (const char* name : {"Big\u00a0Oak", "Big Oak"})
    EXPECT_THAT(bill({.carrier = true}, name)->csv(), HasSubstr("\"Big Oak\",50000000000,"));
}

TEST_F(BillTest, LacksABankThatLeftOnlyAfterALostMap) {
  network::Map later = map(3);
  later.signed_at = day + days(1);
  later.enrolments[0] = {};
  publish(later);
  node::LedgerPage under_a_lost_map = page();
  under_a_lost_map.day = period.first;
  under_a_lost_map.map_version = 2;
  post(kWest, under_a_lost_map);
  known_bug("no gap", [&] { EXPECT_THAT(lacks(), ::testing::Contains(HasSubstr("east: "))) << "no gap"; });
}

TEST_F(BillTest, NotesABankThatKeepsToAnOldMapsPrices) {
  post(kEast, page());
  network::Map dearer = map(2, 0.5);
  for (const int age : {1, 2}) {
    dearer.signed_at = day - days(age);
    publish(dearer);
    east();
    EXPECT_EQ(::testing::Matches(::testing::Contains(HasSubstr("east: pages of 2027-01-31 have the prices of a map")))(
                  findings.notes),
              age == 2);
  }
}

TEST_F(BillTest, AlsoIfTheVersionBetweenWasNeverPublished) {
  post(kEast, page());
  network::Map dearer = map(3, 0.5);
  dearer.signed_at = day - days(2);
  publish(dearer);
  east();
  EXPECT_THAT(findings.notes, ::testing::Contains(HasSubstr("east: pages of 2027-01-31 have the prices of a map")));
}

TEST_F(BillTest, CountsAFormerKeysPagesButNoForgedOrRepeatedOnes) {
  post(kEast, page(), &stranger);
  EXPECT_EQ(east().sent.bytes, 0);
  EXPECT_THAT(findings.lacks, ::testing::Contains(HasSubstr("never its bank's key")));
  network::Map next = map(2);
  next.enrolments[0].former_keys = {stranger.public_key()};
  publish(next);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_EQ(east().unverified.bytes, 0);
  next.enrolments[0].revocations = {{stranger.public_key(), 2}};
  publish(next);
  EXPECT_EQ(east().unverified.bytes, 60 * kGb);

  post(kEast, page());
  EXPECT_THAT(lacks(), ElementsAre(HasSubstr("twice")));
  EXPECT_EQ(east().sent.bytes, 60 * kGb);
  answers["/v1/ledger/2027-01-30?bank=east"] = answers["/v1/ledger/2027-01-31?bank=east"];
  EXPECT_THAT(lacks(), ::testing::Contains(HasSubstr("another day's")));
  answers["/v1/ledger/2027-01-31?bank=west"].push_back(200);
  EXPECT_THAT(lacks(), ::testing::Contains(HasSubstr("west: a page of 2027-01-31 is left out")));
}

TEST_F(BillTest, OneBankCannotOverflowItOrStopIt) {
  node::LedgerPage absurd = page();
  absurd.lines = {{{kEast, kOak, 0.01, "oak"}, {uint64_t{1} << 49}}};
  post(kEast, absurd);
  EXPECT_THAT(lacks(), ::testing::Contains(HasSubstr("counts more than east>oak-1 could carry")));
  refused.insert("/v1/ledger/2027-01-31?bank=east");
  EXPECT_THAT(lacks(), ::testing::Contains(HasSubstr("east: its pages of 2027-01-31 cannot be fetched")));

  Bill sum(ledger->map(), {}, {});
  for (int pages = 0; pages < 65'536; ++pages) sum.add({kEast, absurd});
  EXPECT_THAT(sum.csv(), HasSubstr("\n36893488147419103232,"));
}

TEST_F(BillTest, LacksABankWithNoPageUnlessItHadNoSession) {
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-28 to 2027-01-31"));
  network::Map first = map(1);
  first.signed_at = day - days(1);
  publish(first);
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-30 to 2027-01-31"));
  first.enrolments[0] = {};
  publish(first);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksNoDayBeforeABankJoinedUnlessALostMapWasInUse) {
  network::Map first = map(1);
  first.signed_at = day - days(90);
  first.enrolments[0] = {};
  publish(first);
  network::Map joined = map(3);
  joined.signed_at = day + days(1);
  publish(joined);
  EXPECT_THAT(lacks(), IsEmpty());

  node::LedgerPage under_a_lost_map = page();
  ++under_a_lost_map.id;
  under_a_lost_map.map_version = 2;
  post(kWest, under_a_lost_map);
  EXPECT_THAT(lacks(), ::testing::Contains("east: it has no page for 2027-01-28 to 2027-01-31"));
}

TEST_F(BillTest, NorAnyAfterItLeftInALostMap) {
  network::Map later = map(3);
  later.signed_at = day + days(1);
  later.enrolments[0] = {};
  publish(later);
  node::LedgerPage under_a_lost_map = page();
  under_a_lost_map.day = day - days(2);
  under_a_lost_map.map_version = 2;
  post(kWest, under_a_lost_map);
  EXPECT_THAT(lacks(), ::testing::Contains("east: it has no page for 2027-01-28"));
}

TEST_F(BillTest, LacksARevokedBanksDaysThoughTheMapsThatHadItsKeyAreLost) {
  network::Map later = map(5);
  later.signed_at = day;
  network::Enrolment& east = later.enrolments[0];
  east.revocations = {{east.keys.front(), 3, day - days(1)}};
  east.former_keys = std::exchange(east.keys, {});
  publish(later);
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-28 to 2027-01-30"));
  east.revocations[0].time = day - days(4);
  publish(later);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksAPageThatTheSequenceSkipsAndTheDaysAfterTheLast) {
  post_east(40, -3, -9);
  post_east(43, -1, -1);
  EXPECT_THAT(lacks(), ElementsAre("east: 2 pages are missing, up to number 42 of 2027-01-30",
                                   "east: it has no page for 2027-01-29", "east: it has no page for 2027-01-31"));
  post_east(41, -3, -3);
  post_east(42, -1, -3);
  post_east(44, 2, -1);
  EXPECT_THAT(lacks(), IsEmpty()) << "the later pages say that it did not run in between";
}

TEST_F(BillTest, LacksTheEndOfAPeriodThatALaterPageShows) {
  post_east(1, 0, 0);
  post_east(3, 1, 0);
  EXPECT_THAT(lacks(), ElementsAre("east: a page is missing, up to number 2 of 2027-01-31"));
}

TEST_F(BillTest, LacksTheRestOfAnOpenPageUnlessItsDiskIsGone) {
  post_east(1, 0, 0, node::PageEnd::kOpen);
  EXPECT_THAT(lacks(), ElementsAre("east: page 1 has only its counts up to 2027-01-31 01:00:00 UTC"));
  post_east(1, 1, 1, node::PageEnd::kClosed, 8);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_THAT(findings.notes, ElementsAre(HasSubstr("east: it lost its disk")));
}

TEST_F(BillTest, LacksNoMoreOfAnOpenPageOnceABackupHasGoneOnFromBeforeItsEnd) {
  post_east(1, 0, 0);
  post_east(2, 0, 0, node::PageEnd::kOpen);
  post_east(3, 0, 0);
  EXPECT_THAT(lacks(), ElementsAre(HasSubstr("page 2 has only its counts")));
  node::LedgerPage restored = page();
  restored.place = {7, 2, day, 0, node::PageEnd::kClosed, day + 150min, day + 1h};
  post(kEast, restored);
  EXPECT_THAT(lacks(), IsEmpty());
  EXPECT_THAT(findings.notes, ElementsAre(HasSubstr("east: it lost its disk")));
}

TEST_F(BillTest, LacksAMemberThatOnlyTheOthersPagesShow) {
  const auto post_member = [&](uint32_t member, uint64_t sequence, int on, int previous) {
    node::LedgerPage counts = page();
    counts.day = day + days(on);
    counts.id = 100 * uint64_t{member} + sequence;
    counts.place = {member, sequence, day + days(previous), member, node::PageEnd::kClosed, counts.day};
    for (const uint32_t listed : {1, 2, 3}) counts.place.members[listed] = counts.day;
    post(kEast, counts);
  };
  post_member(1, 1, 0, 0);
  post_member(1, 2, 1, 0);
  post_member(2, 1, 0, 0);
  EXPECT_THAT(lacks(), ElementsAre("east: member 3 has no page for 2027-01-31"));
  // It was stopped meanwhile.
  post_member(3, 9, 2, -5);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksADayOnWhichAPeerHadItsReceipts) {
  post(kEast, page());
  node::LedgerPage earlier = page();
  earlier.day = earlier.place.previous_day = day - days(1);
  earlier.place.series = 3;
  earlier.payload_bytes[kEast] = kGb;
  post(kWest, earlier);
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-30"));
}

TEST_F(BillTest, LacksNothingOfARestoredGatewaysLivePageThoughTheLostDiskHadHigherNumbers) {
  for (const uint64_t sequence : {1, 2, 3}) post_east(sequence, 0, 0);
  node::LedgerPage restored = page();
  restored.place = {7, 2, day, 0, node::PageEnd::kOpen, WallTime::max() - 1s, day + 1h};
  post(kEast, restored);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksThePagesOfADiskThatAGatewayKnowsItLost) {
  post_east(1, 0, 0);
  node::LedgerPage restored = page();
  restored.place = {7, 2, day, 0, node::PageEnd::kClosed, day + 5h, day + 1h};
  restored.place.counted_from = day + 4h;
  restored.place.lost_disk_ran_at = day + 90min;
  post(kEast, restored);
  EXPECT_THAT(lacks(),
              ElementsAre("east: it lost a disk that ran at 2027-01-31 01:30:00 UTC, and no page is of that time"));
  post_east(2, 0, 0);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksADayOfReceiptsThatARestoredBackupPassesOver) {
  post_east(1, -3, -3);
  post_east(2, 0, -3);
  EXPECT_THAT(lacks(), IsEmpty());
  node::LedgerPage earlier = page();
  earlier.day = earlier.place.previous_day = day - days(1);
  earlier.place.series = 3;
  earlier.payload_bytes[kEast] = kGb;
  post(kWest, earlier);
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-30"));
}

TEST_F(BillTest, LacksNoPageOfAListedMemberThatNeverAnswered) {
  const group::GroupReport report{.self = 1, .members = {{1, "a:1", true}, {2, "b:1", true}, {3, "c:1", false}}};
  node::LedgerPage counts = page();
  counts.place.member = 1;
  for (const auto& [member, boot] : gateway::members_with_pages(report)) counts.place.members[member] = day;
  post(kEast, counts);
  EXPECT_THAT(lacks(), ElementsAre("east: member 2 has no page for 2027-01-31"));
}

TEST_F(BillTest, LacksALostDiskOfThePeriodHoweverLateThatIsKnownAndNoLaterOne) {
  post_east(1, 0, 0);
  post_east(2, 1, 0);
  const auto post_new_disk = [&](int on, WallTime lost_disk_ran_at) {
    node::LedgerPage counts = page();
    counts.day = counts.place.previous_day = day + days(on);
    counts.id = counts.place.series = 10 + on;
    counts.place.counted_from = counts.place.counted_until = counts.day + 20h;
    counts.place.lost_disk_ran_at = lost_disk_ran_at;
    post(kEast, counts);
    east();
    return ledger ? ledger->read(period, day + days(9), [](const CheckedPage&) {})->lacks : findings.lacks;
  };
  EXPECT_THAT(post_new_disk(1, day + days(1) + 14h), IsEmpty());
  answers.erase("/v1/ledger/2027-02-01?bank=east");
  EXPECT_THAT(post_new_disk(1, WallTime()), IsEmpty());
  EXPECT_THAT(post_new_disk(3, day + 14h), ElementsAre(HasSubstr("it lost a disk that ran at 2027-01-31 14:00")));
}

TEST_F(BillTest, AndOneThatRanPastThePeriodWithNoPageBetween) {
  post_east(1, 0, 0);
  for (const int on : {2, 3}) {
    node::LedgerPage counts = page();
    counts.day = day + days(on);
    counts.id = counts.place.sequence = on - 1;
    counts.place.series = 12;
    counts.place.previous_day = day + days(2);
    counts.place.counted_from = counts.place.counted_until = counts.day + 20h;
    if (on == 3) counts.place.lost_disk_ran_at = day + days(1) + 2h;
    post(kEast, counts);
  }
  east();
  EXPECT_THAT(ledger ? ledger->read(period, day + days(9), [](const CheckedPage&) {})->lacks : findings.lacks,
              ElementsAre(HasSubstr("it lost a disk that ran at 2027-02-01 02:00")));
}

TEST_F(BillTest, LacksTheLostRunOfABankThatOnlyReceived) {
  post_east(1, 0, 0);
  node::LedgerPage witness = page();
  witness.id = witness.place.sequence = 2;
  witness.last_heard.peers[kEast] = witness.place.counted_until = day + 14h;
  post(kWest, witness);
  node::LedgerPage on_a_new_disk = page();
  on_a_new_disk.place.series = 8;
  on_a_new_disk.place.counted_from = on_a_new_disk.place.counted_until = day + 20h;
  post(kEast, on_a_new_disk);
  known_bug("the lost run", [&] { EXPECT_FALSE(lacks().empty()) << "nothing names the lost run"; });
}

TEST_F(BillTest, LacksALostDayOnWhichNoPeerHadItsBatches) {
  post_east(1, -3, -3);
  post_east(2, -1, -3);
  ASSERT_EQ(answers.erase("/v1/ledger/2027-01-30?bank=east"), 1);
  post_east(2, 0, -3);
  known_bug("the lost day", [&] { EXPECT_FALSE(lacks().empty()) << "nothing names the lost day"; });
}

TEST_F(BillTest, LacksTheBatchesOfAMemberThatNoOtherHeard) {
  node::LedgerPage witness = page();
  witness.id = witness.place.sequence = 2;
  witness.last_heard.senders[kEast] = witness.place.counted_until = day + 3h;
  post(kWest, witness);
  const auto post_alone = [&](group::MemberId self, NodeId peer) {
    node::LedgerPage counts = page();
    counts.id = counts.place.series = counts.place.member = self;
    counts.place.members[self] = day;
    counts.place.counted_until = day + 23h;
    counts.lines = {{{kEast, kOak, 0.01, "oak", peer}, {kGb}}};
    post(kEast, counts);
  };
  post_alone(1, kEast);
  EXPECT_THAT(lacks(), ElementsAre("east: it sent batches at 2027-01-31 03:00:00 UTC that no page counts"));
  post_alone(2, kWest);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, LacksThePageOfAMemberThatWasCutOffAllDay) {
  const auto post_alone = [&](group::MemberId self) {
    const group::GroupReport report{.self = self, .members = {{1, "a:1", self == 1}, {2, "b:1", self == 2}}};
    node::LedgerPage counts = page();
    counts.id = counts.place.series = counts.place.member = self;
    for (const auto& [member, boot] : gateway::members_with_pages(report)) counts.place.members[member] = day;
    post(kEast, counts);
  };
  post_alone(1);
  const uint64_t billed = east().sent.bytes;
  known_bug("the lost member", [&] { EXPECT_FALSE(lacks().empty()) << "nothing names the lost member"; });
  post_alone(2);
  EXPECT_GT(east().sent.bytes, billed);
}

TEST_F(BillTest, LacksThePageOfAGatewayThatStartedAgainTodayAndCannotPost) {
  post_east(1, 0, 0);
  node::LedgerPage later = page();
  later.id = later.place.sequence = 2;
  later.place.counted_from = day + 2h;
  later.place.counted_until = day + 3h;
  later.payload_bytes[kEast] = kGb;
  later.last_heard.peers[kEast] = day + 3h;
  post(kWest, later);
  EXPECT_THAT(lacks(), ElementsAre("east: it ran at 2027-01-31 03:00:00 UTC, after its last page"));
  post_east(2, 0, 0);
  post_east(3, 0, 0);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, AlsoIfThatRunWasShort) {
  const auto post_run = [&](uint64_t sequence, WallTime started) {
    node::LedgerPage counts = page();
    counts.id = sequence;
    counts.place = {7, sequence, day, 0, node::PageEnd::kClosed, day + 1h};
    counts.place.run_started = started;
    post(kEast, counts);
  };
  post_run(1, day + 1min);
  node::LedgerPage later = page();
  later.id = later.place.sequence = 2;
  later.place.counted_until = later.last_heard.peers[kEast] = day + 1h + 4min;
  later.place.run_started = later.last_heard.runs[kEast] = day + 1min;
  post(kWest, later);
  EXPECT_THAT(lacks(), IsEmpty());
  later.id = later.place.sequence = 3;
  later.last_heard.runs[kEast] = day + 1h + 1us;
  post(kWest, later);
  EXPECT_THAT(lacks(), ElementsAre("east: it ran at 2027-01-31 01:04:00 UTC, after its last page"));
  post_run(2, day + 1h + 1us);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, ButNotIfItsPagesAreTooOldToNameTheirRun) {
  post_east(1, 0, 0);
  node::LedgerPage later = page();
  later.id = later.place.sequence = 2;
  later.place.counted_until = later.last_heard.peers[kEast] = day + 1h;
  later.place.run_started = later.last_heard.runs[kEast] = day + 1min;
  post(kWest, later);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, AlsoIfTheShortRunWasAMembers) {
  const auto post_run = [&](uint32_t member, uint64_t sequence, WallTime until, const node::Boots& boots) {
    node::LedgerPage counts = page();
    counts.id = uint64_t{10} * member + sequence;
    counts.place = {member, sequence, day, member, node::PageEnd::kClosed, until};
    counts.place.boots = boots;
    for (const auto& [heard, boot] : boots) counts.last_heard.members[heard] = until;
    post(kEast, counts);
  };
  post_run(1, 1, day + 1h, {{1, 11}, {2, 21}});
  post_run(2, 1, day + 1h + 1min, {{1, 11}, {2, 21}});
  EXPECT_THAT(lacks(), IsEmpty());
  post_run(2, 2, day + 1h + 4min, {{1, 12}, {2, 21}});
  EXPECT_THAT(lacks(), ElementsAre("east: member 1 ran at 2027-01-31 01:04:00 UTC, after its last page"));
  post_run(1, 2, day + 1h + 3min, {{1, 12}, {2, 21}});
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, AndThoughThatMemberRunsAgainOnAnEmptyDisk) {
  const auto post_run = [&](uint64_t series, uint64_t sequence, WallTime until, uint64_t boot) {
    node::LedgerPage counts = page();
    counts.id = boot;
    counts.place = {series, sequence, day, 1, node::PageEnd::kClosed, until};
    counts.place.boots = {{1, boot}};
    post(kEast, counts);
  };
  node::LedgerPage witness = page();
  witness.place = {2, 1, day, 2, node::PageEnd::kClosed, day + 3h};
  witness.place.boots = {{1, 15}, {2, 21}};
  witness.last_heard.members = {{1, day + 3h}, {2, day + 3h}};
  for (uint64_t boot = 11; boot < 15; ++boot)
    witness.last_heard.earlier_boots.push_back({1, boot, day + 1h + boot * 1min});
  post(kEast, witness);
  // Its clock is two minutes ahead of the witness's.
  post_run(1, 1, day + 1h + 13min, 11);
  post_run(1, 2, day + 1h + 15min, 13);
  post_run(7, 1, day + 3h, 15);
  // The first of these went when a backup with page 1 replaced the disk.
  EXPECT_THAT(lacks(), ElementsAre("east: member 1 ran at 2027-01-31 01:12:00 UTC, on a disk that it has lost",
                                   "east: member 1 ran at 2027-01-31 01:14:00 UTC, on a disk that it has lost"));
  EXPECT_THAT(findings.notes, IsEmpty());
}

TEST_F(BillTest, AndTheRestOfAMembersRunFromWhichItsBackupWasTaken) {
  const auto post_run = [&](uint64_t sequence, node::PageEnd end, WallTime until, uint64_t boot) {
    node::LedgerPage counts = page();
    counts.id = boot;
    counts.place = {1, sequence, day, 1, end, until};
    counts.place.boots = {{1, boot}};
    post(kEast, counts);
  };
  node::LedgerPage witness = page();
  witness.place = {2, 1, day, 2, node::PageEnd::kClosed, day + 4h};
  witness.place.boots = {{1, 13}, {2, 21}};
  witness.last_heard.members = {{1, day + 4h}, {2, day + 4h}};
  witness.last_heard.earlier_boots = {{1, 11, day + 1h + 30s}, {1, 12, day + 3h}};
  post(kEast, witness);
  post_run(1, node::PageEnd::kInterrupted, day + 1h, 11);
  post_run(2, node::PageEnd::kInterrupted, day + 2h, 12);
  post_run(3, node::PageEnd::kClosed, day + 4h, 13);
  EXPECT_THAT(lacks(), ElementsAre("east: member 1 ran at 2027-01-31 03:00:00 UTC, on a disk that it has lost"));
}

TEST_F(BillTest, AndThoseOfASenderThatHasLeftThoughItsMapsAreLost) {
  network::Map without = map(2);
  without.network = network::Network(without.network.nodes(), without.network.links(), {});
  without.entries = network::inherit_entries(map(1), without.network);
  publish(without);
  answers.erase("/v1/maps/1");
  ASSERT_THAT(lacks(), IsEmpty());
  node::LedgerPage later = page();
  later.id = later.place.sequence = 2;
  later.last_heard.peers[kEast] = day + 3h;
  post(kWest, later);
  EXPECT_THAT(lacks(), ElementsAre("east: it has no page for 2027-01-31"));
}

TEST_F(BillTest, AnotherMapOfThePagesVersionDoesNotPriceIt) {
  node::LedgerPage counted = page();
  counted.map_root =
      network::verify_map(answers["/v1/map"], network::OperatorKeys::only(operator_key.public_key())).value().root;
  post(kEast, counted);
  EXPECT_EQ(east().unverified.bytes, 0);
  publish(1, 0.5);
  EXPECT_NEAR(east().sent.dollars, 0.6, 1e-9);
  EXPECT_EQ(east().unverified.bytes, 60 * kGb);
}

TEST_F(BillTest, AndThatOfAMemberThoughTheOthersPost) {
  const auto post_member = [&](uint32_t member, uint64_t sequence, WallTime until, WallTime heard) {
    node::LedgerPage counts = page();
    counts.id = uint64_t{10} * member + sequence;
    counts.place = {member, sequence, day, member, node::PageEnd::kClosed, until};
    counts.last_heard.members[3 - member] = heard;
    post(kEast, counts);
  };
  post_member(1, 1, day + 1h, day + 1h);
  post_member(2, 1, day + 2h, day + 61min);
  EXPECT_THAT(lacks(), IsEmpty());
  post_member(2, 2, day + 4h, day + 3h);
  EXPECT_THAT(lacks(), ElementsAre("east: member 1 ran at 2027-01-31 03:00:00 UTC, after its last page"));
}

TEST_F(BillTest, LacksThePagesOfAMembersEarlierDisk) {
  const auto post_member = [&](uint32_t member, uint64_t series, WallTime from) {
    node::LedgerPage counts = page();
    counts.id = series;
    counts.place = {series, 1, day, member, node::PageEnd::kClosed, from + 1h};
    counts.place.members = {{member == 1 ? 2 : 1, from}};
    counts.place.counted_from = from;
    post(kEast, counts);
  };
  post_member(1, 1, day + 1h);
  post_member(2, 2, day + 90min);
  EXPECT_THAT(lacks(), ElementsAre("east: member 2 ran at 2027-01-31 01:00:00 UTC, before its first page"));
  post_member(2, 3, day + 61min);
  EXPECT_THAT(lacks(), IsEmpty());
}

TEST_F(BillTest, BillsPagesOfFormatOneAsUnverified) {
  post(kEast, {day, 1, {{{kEast, kOak, 0.02, "oak"}, {50 * kGb}}}});
  EXPECT_NEAR(east().unverified.dollars, 1, 1e-9);
  EXPECT_THAT(findings.lacks, IsEmpty());
  EXPECT_THAT(bill({.bank = true}, {}, true)->statement_csv(1),
              HasSubstr("east,0,50000000000,1.000000000,0.000000000,0.000000000,"));
}

TEST_F(BillTest, StatesTheSavingAgainstThreeCopies) {
  node::LedgerPage counts = page();
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {30 * kGb, 0, 33 * kGb}}};
  counts.payload_bytes[kWest] = 10 * kGb;
  post(kEast, counts);
  EXPECT_THAT(
      bill({.bank = true, .peer = true}, {}, true)->statement_csv(40'000),
      HasSubstr("east,west,10000000000,33000000000,0.330000000,0.600000000,0.270000000,45.0,0.000000000,2.000000,8\n"));
  EXPECT_THAT(bill({.carrier = true}, {}, true)->statement_csv(40'000),
              ::testing::AllOf(HasSubstr("fir,,0,0.000000000,0.200000000,"),
                               HasSubstr("Total,10000000000,93000000000,0.930000000,0.600000000,")));
}

TEST_F(BillTest, TakesPayloadOnceThoughSeveralRunsCountedIt) {
  const auto post_run = [this](int on, uint64_t payload, std::map<uint64_t, uint64_t> own, custody::Tally inherited) {
    node::LedgerPage counts = page();
    counts.day = day + days(on);
    counts.id = payload;
    counts.payload_bytes[kWest] = payload;
    counts.tallies = std::move(own);
    counts.inherited = {{kWest, inherited}};
    post(kEast, counts);
  };
  const auto total = [this] {
    return static_cast<uint64_t>(bill({.bank = true}, {}, true)->rows().at({.bank = "east"}).payload_bytes);
  };
  post_run(-1, 50, {}, {7, 50, 100});
  EXPECT_EQ(total(), 50) << "a crash lost those receipts, and nobody else counted them";
  post_run(-1, 80, {{7, 80}}, {});
  EXPECT_EQ(total(), 100);
  post_run(0, 53, {{8, 3}}, {7, 50, 100});
  EXPECT_EQ(total(), 103) << "the same backup was restored again";
  post_run(-20, 1000, {{9, 1000}}, {});
  post_run(0, 700, {}, {9, 500, 1200});
  EXPECT_EQ(total(), 303) << "the bill of an earlier period has the rest";
}

TEST_F(BillTest, ForecastsEachCommit) {
  const network::Network plain = map(1).network;
  const network::Network contracted(plain.nodes(), plain.links(), plain.sessions(), {{"fir", 3}, {"oak", 1}});
  const std::string csv = commits_csv(contracted, bill({.carrier = true}).value(), 0.25);
  EXPECT_THAT(csv, HasSubstr("fir,3.000000000,0.000000000,0.000000000,3.000000000,3.000000000\n"));
  EXPECT_THAT(csv, HasSubstr("oak,1.000000000,0.500000000,2.000000000,0.000000000,2.000000000\n"));
}

}  // namespace
}  // namespace relaymesh::admin
