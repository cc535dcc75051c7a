#include "admin/enrolment.h"

#include <gmock/gmock.h>

#include "admin/map_changes.h"
#include "admin/map_effect.h"
#include "admin/map_export.h"
#include "network/signed_map.h"
#include "support/enrolled_network.h"

namespace relaymesh::admin {
namespace {

using network::Map;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using testing::fault_of;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

struct EnrolmentTest : ::testing::Test, testing::EnrolledNetwork {
  struct Member {
    std::string name;
    std::string keys;
    std::string state;
    std::string revoked;
    std::string retired;
  };

  /// East and west are the banks, and every other member is a relay between them.
  [[nodiscard]] Result<Map> build(const Map& previous, double price_per_gb = 0.01) const {
    std::string nodes = "id,kind,carrier,region,capacity_mbps\n";
    std::string links = "from,to,price_per_gb,capacity_mbps,latency_ms\n";
    std::string enrolments = "\xef\xbb\xbfID;Address;Public_Keys;State;Revoked_Keys;Retired_Keys\r\n";
    for (const Member& member : members) {
      const bool bank = member.name == "east" || member.name == "west" || member.name == "bank";
      nodes += fmt::format("{},{},,,1000\n", member.name, bank ? "site" : "relay");
      if (!bank) links += fmt::format("east,{0},{1},100,1\n{0},west,{1},100,1\n", member.name, price_per_gb);
      enrolments += fmt::format("{0};{0}.example:7000;{1};{2};{3};{4}\r\n", member.name, member.keys, member.state,
                                member.revoked, member.retired);
    }
    std::ignore = std::tuple(write("nodes.csv", nodes), write("links.csv", links), write("enrolments.csv", enrolments),
                             write("sessions.csv", "from,to,mbps,z\n" + sessions));
    return build_map(folder.path(), previous);
  }
  [[nodiscard]] std::string hex(NodeId id) const { return to_hex(key(id).public_key()); }

  std::vector<Member> members = {
      {"east", hex(kEast)}, {"west", hex(kWest)}, {"oak", hex(kOak)}, {"elm", hex(kElm)}, {"fir", hex(kFir)}};
  std::string sessions = "east,west,80,1\n";
  Map first = build({}).value();
  std::string fresh = to_hex(stranger.public_key());
};

TEST_F(EnrolmentTest, SortingTheFilesChangesNothing) {
  std::ranges::reverse(members);
  const Map second = build(first).value();
  EXPECT_EQ(second.version, 2);
  EXPECT_THAT(list_changes(first, second), IsEmpty());
  EXPECT_EQ(network::planning_digest(second), network::planning_digest(first));
}

TEST_F(EnrolmentTest, ANodeThatLeavesKeepsItsIdAndItsKeyForReceipts) {
  members[2] = {"yew", fresh};
  const Map second = build(first).value();
  EXPECT_TRUE(network::check_succession(first, network::inspect_map(sign(second).view()).value()));
  EXPECT_EQ(second.network.find_node("yew"), NodeId{5});
  EXPECT_THAT(second.network.neighbours(kOak), IsEmpty());
  EXPECT_THAT(second.enrolment(kOak).keys, IsEmpty());
  EXPECT_THAT(build(second)->enrolment(kOak).former_keys, ElementsAre(key(kOak).public_key()));
  EXPECT_THAT(list_changes(first, second),
              AllOf(Contains("relay oak leaves"), Contains("relay yew joins at yew.example:7000")));
  EXPECT_THAT(list_changes(second, build(second).value()), IsEmpty());
}

TEST_F(EnrolmentTest, AllThatANewNodeOrLinkHasIsListed) {
  Map map = first;
  std::vector<network::Node> nodes = map.network.nodes();
  std::vector<network::Link> links = map.network.links();
  nodes[2].capacity_mbps = 77;
  links[0].latency_ms = 88;
  map.network = network::Network(nodes, links, map.network.sessions(), {});
  map.enrolments[2].draining = map.enrolments[0].closing = true;
  EXPECT_THAT(list_changes({}, map),
              AllOf(Contains("relay oak: capacity_mbps 0 -> 77"), Contains("relay oak starts draining"),
                    Contains("bank east starts closing"), Contains(HasSubstr("88 ms"))));
}

TEST_F(EnrolmentTest, RotatesAndRevokesKeys) {
  members[0].keys += " " + fresh;
  const Map both = build(first).value();
  EXPECT_THAT(both.enrolment(kEast).keys, ElementsAre(key(kEast).public_key(), stranger.public_key()));
  members[0].keys = fresh;
  members[2].state = "Revoked";
  const Map rotated = build(both).value();
  EXPECT_THAT(rotated.enrolment(kEast).former_keys, ElementsAre(key(kEast).public_key()));
  EXPECT_THAT(network::closed_relays(rotated), ElementsAre(kOak));
  members[2].state = "";
  EXPECT_THAT(list_changes(rotated, build(rotated).value()), ElementsAre(HasSubstr("was withdrawn, and is BACK")));
}

TEST_F(EnrolmentTest, AKeyThatIsNotRotatedOutIsRevoked) {
  using network::KeyStanding;
  const crypto::PublicKey old = key(kEast).public_key();
  members[0].keys = fresh;
  const Map replaced = build(first).value();
  EXPECT_EQ(replaced.enrolment(kEast).standing(old), KeyStanding::kRevoked);
  EXPECT_EQ(build(replaced)->enrolment(kEast).revocations.at(0).map_version, 2);
  EXPECT_THAT(list_warnings(first, replaced), ElementsAre(HasSubstr("retired_keys")));
  members[0].retired = hex(kEast);
  const Map lost = build(first).value();
  EXPECT_EQ(lost.enrolment(kEast).standing(old), KeyStanding::kRetired);

  std::swap(members[0].retired, members[0].revoked);
  EXPECT_THAT(list_changes(lost, build(lost).value()), ElementsAre(HasSubstr("REVOKED")));
  members[0].revoked = to_hex(operator_key.public_key());
  EXPECT_THAT(fault_of(build(lost)), HasSubstr("never had the key"));
}

TEST_F(EnrolmentTest, TheFirstMapAfterFormat1SaysWhatBecameOfEachBanksOldKey) {
  using network::KeyStanding;
  for (const NodeId node : {kEast, kOak}) {
    first.enrolments[index(node)].former_keys = {stranger.public_key()};
    first.enrolments[index(node)].is_format_1 = true;
  }
  EXPECT_THAT(fault_of(build(first)), AllOf(HasSubstr("'east'"), HasSubstr(fresh), HasSubstr("revoked_keys")));
  members[0].revoked = fresh;
  EXPECT_EQ(build(first)->enrolment(kEast).standing(stranger.public_key()), KeyStanding::kRevoked);

  first.enrolments[0].revocations = {{stranger.public_key(), 1}};
  std::swap(members[0].retired, members[0].revoked);
  const Map second = build(first).value();
  members[0].retired.clear();
  EXPECT_EQ(build(second)->enrolment(kEast).standing(stranger.public_key()), KeyStanding::kRetired);
}

TEST_F(EnrolmentTest, ABanksIdNamesOneFirmForEver) {
  members.push_back({"bank", fresh});
  const Map joined = build(first).value();
  members.pop_back();
  const Map left = build(build(joined).value()).value();
  members.push_back({"bank", to_hex(operator_key.public_key())});
  EXPECT_THAT(fault_of(build(left)), AllOf(HasSubstr("enrolments.csv:7"), HasSubstr("new id")));
  members.back().state = "revoked";
  EXPECT_THAT(fault_of(build(left)), HasSubstr("new id"));
  members.back() = {"bank", fresh};
  EXPECT_TRUE(build(left));
}

TEST_F(EnrolmentTest, TheKeyOfABankThatHasLeftCanBeRevoked) {
  members.push_back({"bank", fresh});
  const Map joined = build(first).value();
  const NodeId bank = joined.network.find_node("bank").value();
  members.pop_back();
  const Map left = build(joined).value();
  members.push_back({"bank", "", "revoked", fresh});
  const Result<Map> revoked = build(left);
  ASSERT_TRUE(revoked) << fault_of(revoked);
  EXPECT_EQ(revoked->enrolment(bank).standing(joined.enrolment(bank).keys.front()), network::KeyStanding::kRevoked);
  EXPECT_THAT(list_changes(left, *revoked), ElementsAre(HasSubstr("REVOKED")));
  members.back() = {"bank", to_hex(operator_key.public_key())};
  EXPECT_THAT(fault_of(build(*revoked)), HasSubstr("new id"));
}

TEST_F(EnrolmentTest, WarnsOfASessionThatIsRemovedWithoutClosing) {
  members[1].state = "closing";
  const Map closing = build(first).value();
  EXPECT_TRUE(closing.network.sessions().at(0).closing);
  EXPECT_THAT(list_changes(first, closing),
              ElementsAre("bank west starts closing", "session east>west starts closing"));
  sessions = "";
  EXPECT_THAT(list_warnings(closing, build(closing).value()), ElementsAre(HasSubstr("ends with no statement")));
  EXPECT_THAT(list_warnings(first, build(first).value()),
              ElementsAre(HasSubstr("east>west is removed without closing"), HasSubstr("ends with no statement")));
}

TEST_F(EnrolmentTest, AnExportedMapBuildsTheSameMap) {
  members[2] = {"=yew", fresh + " " + hex(kOak), "draining"};
  members[3].state = "revoked";
  const Map second = build(first, 1.25).value();
  ASSERT_TRUE(export_map(second, folder.path() / "copy"));
  EXPECT_THAT(list_changes(second, build_map(folder.path() / "copy", second).value()), IsEmpty());
  EXPECT_THAT(fault_of(export_map(second, folder.path())), HasSubstr("exists"));
}

TEST_F(EnrolmentTest, AVolumeIsSignedAndExportedButIsInNoEntryOrView) {
  const Map signed_first = network::inspect_map(sign(first).view()).value();
  std::ignore = write("sessions.csv", "from,to,mbps,z,gb_per_month\neast,west,80,1,1234.5\nwest,east,0,0,\n");
  const Buffer signed_second = sign(build_map(folder.path(), signed_first).value());
  const Map second = network::inspect_map(signed_second.view()).value();
  EXPECT_THAT(list_changes(first, second), Contains("session east>west: gb_per_month not given -> 1234.5"));
  EXPECT_EQ(second.entries.by_session.at({kEast, kWest}), signed_first.entries.by_session.at({kEast, kWest}));
  const network::MapViews views(std::make_shared<const Map>(second), signed_second);
  EXPECT_FALSE(network::inspect_map(views.joined(kEast).view())->network.sessions().at(0).gb_per_month);
  EXPECT_TRUE(network::check_nothing_is_hidden(signed_second.view()));
  EXPECT_NEAR(forecast_effect(first, second, false).after.dollars_per_month, 1234.5 * 0.03, 1e-6);
  ASSERT_TRUE(export_map(second, folder.path() / "copy"));
  EXPECT_THAT(list_changes(second, build_map(folder.path() / "copy", second).value()), IsEmpty());
}

TEST_F(EnrolmentTest, ChannelMarksAndMaxMsAreSignedShownAndExportedButAreInNoEntry) {
  const Map signed_first = network::inspect_map(sign(first).view()).value();
  const auto build_with = [&](std::string_view marks) {
    const std::string_view header = "from,to,mbps,z,max_ms,channels,stoppable,instant";
    std::ignore = write("sessions.csv", fmt::format("{}\neast,west,80,1,45,pay files logs,{}\n", header, marks));
    return build_map(folder.path(), signed_first);
  };
  EXPECT_THAT(fault_of(build_with("files,cards")), HasSubstr("instant has 'cards'; list that in the column channels"));
  const Buffer signed_second = sign(build_with("files,pay").value());
  const Map second = network::inspect_map(signed_second.view()).value();
  EXPECT_THAT(list_changes(first, second), Contains("session east>west: stoppable [] -> [files pay]"));
  EXPECT_THAT(list_changes(first, second), Contains("session east>west: instant [] -> [pay]"));
  EXPECT_EQ(second.entries.by_session.at({kEast, kWest}), signed_first.entries.by_session.at({kEast, kWest}));
  const network::MapViews views(std::make_shared<const Map>(second), signed_second);
  const network::Session seen = network::inspect_map(views.joined(kWest).view())->network.sessions().at(0);
  EXPECT_EQ(seen.stoppable, (std::vector<std::string>{"files", "pay"}));
  EXPECT_EQ(seen.max_ms, 45);
  EXPECT_THAT(list_changes(first, second), Contains("session east>west: max_ms not given -> 45"));
  EXPECT_EQ(seen.instant, std::vector<std::string>{"pay"});
  EXPECT_TRUE(network::check_nothing_is_hidden(signed_second.view()));
  ASSERT_TRUE(export_map(second, folder.path() / "copy"));
  EXPECT_THAT(list_changes(second, build_map(folder.path() / "copy", second).value()), IsEmpty());
}

TEST_F(EnrolmentTest, ForecastsCostAndFeasibility) {
  const Effect dearer = forecast_effect(first, build(first, 0.02).value(), false);
  EXPECT_NEAR(dearer.before.dollars_per_hour, 36 * 0.03, 1e-6);
  EXPECT_NEAR(dearer.after.dollars_per_hour, 36 * 0.06, 1e-6);
  members[2].state = "draining";
  EXPECT_NEAR(forecast_effect(first, build(first).value(), false).after.dollars_per_hour, 36 * 0.04, 1e-6);
  members[2].state = members[3].state = "revoked";
  EXPECT_THAT(forecast_effect(first, build(first).value(), false).newly_infeasible,
              ElementsAre("east>west at z=1 is limited by the cut fir"));
}

TEST_F(EnrolmentTest, NamesBadRowsWithoutQuotingSecrets) {
  members[2].keys = "relaymesh-private-key-1:" + fresh;
  EXPECT_THAT(fault_of(build(first)), AllOf(HasSubstr("enrolments.csv"), HasSubstr("4"), Not(HasSubstr(fresh))));
  members[2].keys = hex(kEast);
  EXPECT_THAT(fault_of(build(first)), HasSubstr("already on line 2"));
  members[2].keys = "";
  EXPECT_THAT(fault_of(build(first)), HasSubstr("public_keys is empty"));
}

}  // namespace
}  // namespace relaymesh::admin
