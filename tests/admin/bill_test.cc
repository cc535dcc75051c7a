#include <gmock/gmock.h>

#include "admin/commit_forecast.h"
#include "admin/served_ledger.h"
#include "base/codec.h"
#include "network/signed_map.h"
#include "node/messages.h"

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

TEST_F(BillTest, APageUnderAThiefsMapGivesNothingToTheBankThatHasThatPlaceNow) {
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

TEST_F(BillTest, APageWithNoNamesUnderAnUnknownMapIsBilledToNoPeer) {
  node::LedgerPage counts = page();
  counts.map_root = crypto::Digest{1};
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {kGb}}};
  counts.payload_bytes[kWest] = 500;
  counts.place.run_started = counts.last_heard.runs[kWest] = counts.last_heard.senders[kWest] = day + 12h;
  post(kEast, counts);
  post(kWest, counts, &stranger);
  const std::string csv = bill({.bank = true, .peer = true}, {}, true)->statement_csv(1);
  EXPECT_THAT(csv, ::testing::Not(HasSubstr("east,west,")));
  EXPECT_THAT(csv, HasSubstr("east,,500,1000000000,0.010000000,0.000000000,0.000000000,"));
  EXPECT_THAT(findings.lacks, IsEmpty());
  EXPECT_THAT(findings.notes, ::testing::Contains(HasSubstr("west: pages of 2027-01-31 are left out, since a key")));
}

TEST_F(BillTest, APageWithNoNamesKeepsThePeersThatAnEarlierMapHas) {
  publish(3, 0.01);
  node::LedgerPage counts = page();
  counts.map_version = 2;
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {kGb}}};
  post(kEast, counts);
  EXPECT_THAT(bill({.bank = true, .peer = true})->csv(), HasSubstr("east,west,1000000000,"));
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

TEST_F(BillTest, NotesABankThatKeepsOldPricesThoughTheVersionBetweenWasNeverPublished) {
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

TEST_F(BillTest, APageThatWasDatedAgainAddsOnlyWhatItsFirstCopyLacks) {
  post(kEast, page());
  node::LedgerPage again = page();
  again.lines.begin()->second.bytes += kGb;
  for (const int back : {2, 3}) {
    again.day = again.place.previous_day = day - days(back);
    again.place.counted_until = again.day + 1h;
    post(kEast, again);
  }
  EXPECT_EQ(east().sent.bytes, 61 * kGb);
  period.last = day - days(2);
  EXPECT_EQ(bill().value().rows().at({}).sent.bytes, kGb) << "the bill of its first day has the rest";
}

TEST_F(BillTest, APageThatWasDatedAgainInTwoPeriodsIsInTheEarlierOnesBill) {
  node::LedgerPage again = page();
  again.place.counted_from = day + days(50);
  for (const int back : {0, 40}) {
    again.day = again.place.previous_day = day - days(back);
    again.place.counted_until = again.day + 1h;
    post(kEast, again);
  }
  EXPECT_EQ(east().sent.bytes, 0);
  EXPECT_THAT(findings.notes, ::testing::Contains(HasSubstr("dated some of its pages on 2026-12-22 too")));
  period = {day - days(40), day - days(40)};
  EXPECT_EQ(bill().value().rows().at({}).sent.bytes, 60 * kGb);
}

TEST_F(BillTest, LeavesOutAPageWhoseMapLacksItsBank) {
  network::Map joined = map(2);
  std::vector<network::Node> nodes = joined.network.nodes();
  const auto north = static_cast<NodeId>(nodes.size());
  nodes.push_back({"north", network::NodeKind::kSite, "", "oslo", 1000});
  joined.network = network::Network(nodes, joined.network.links(), joined.network.sessions());
  joined.enrolments.push_back({"127.0.0.1:7100", {stranger.public_key()}});
  publish(joined);
  node::LedgerPage early = page();
  early.payload_bytes[kWest] = 1;
  answers["/v1/ledger/2027-01-31?bank=north"] =
      Writer().blob(sign_report(node::ReportKind::kLedgerPage, encode(early), north, stranger)).take();
  EXPECT_FALSE(bill({.bank = true}, {}, true).value().rows().contains({.bank = "north"}));
  EXPECT_THAT(findings.lacks, ::testing::Contains(HasSubstr("names a map that does not have its bank")));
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

TEST_F(BillTest, BillsPagesOfFormatOneAsUnverified) {
  post(kEast, {day, 1, {{{kEast, kOak, 0.02, "oak"}, {50 * kGb}}}});
  EXPECT_NEAR(east().unverified.dollars, 1, 1e-9);
  EXPECT_THAT(findings.lacks, ElementsAre(HasSubstr("east: it has no page for 2027-01-31,"))) << "it names no times";
  EXPECT_THAT(bill({.bank = true}, {}, true)->statement_csv(1),
              HasSubstr("east,0,50000000000,1.000000000,0.000000000,0.000000000,"));
}

TEST_F(BillTest, StatesTheSavingAgainstThreeCopies) {
  node::LedgerPage counts = page();
  counts.lines = {{{kEast, kOak, 0.01, "oak", kWest}, {30 * kGb, 0, 33 * kGb}}};
  counts.payload_bytes[kWest] = 10 * kGb;
  post(kEast, counts);
  EXPECT_THAT(bill({.bank = true, .peer = true}, {}, true)->statement_csv(40'000),
              HasSubstr("east,west,10000000000,33000000000,0.330000000,0.600000000,0.270000000,45.0,0.000000000,2."
                        "000000,8,0,0.000000000\n"));
  EXPECT_THAT(bill({.carrier = true}, {}, true)->statement_csv(40'000),
              ::testing::AllOf(HasSubstr("fir,,0,0.000000000,0.200000000,"),
                               HasSubstr("Total,10000000000,93000000000,0.930000000,0.600000000,")));
}

TEST_F(BillTest, StatesWhatCompressionSavedApartAndGivesTheRateOfWhatWasLeft) {
  node::LedgerPage counts = page();
  counts.payload_bytes[kWest] = 10 * kGb;
  counts.saved_bytes = {{kEast, kGb}, {kWest, 8 * kGb}};
  post(kEast, counts);
  EXPECT_THAT(bill({.bank = true, .peer = true}, {}, true)->statement_csv(40'000),
              HasSubstr(",0.400000,8,8000000000,0.480000000\n"));
  EXPECT_THAT(bill({.carrier = true}, {}, true)->statement_csv(40'000),
              ::testing::AllOf(HasSubstr(",,0.160000000\n"), ::testing::EndsWith(",8000000000,0.480000000\n")));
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
