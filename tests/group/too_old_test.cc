#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "group/virtual_group.h"

namespace relaymesh::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* kUpgradeStep = "runs a release before 0.6.0: upgrade it to 0.7.0 first";

class TooOldMember : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(group.run_until_whole({1, 2, 3})); }
  void TearDown() override { EXPECT_EQ(group.violation, std::nullopt); }

  void restart_as_too_old(const group::Members& members) {
    for (const group::MemberId id : members) group.kill(id);
    group.too_old = members;
    for (const group::MemberId id : members) group.start(id);
  }

  VirtualGroup group{3, 1};
};

TEST_F(TooOldMember, IsNamedAndGetsNoCopyUntilItIsUpgraded) {
  restart_as_too_old({3});
  group.run_traffic(3s);
  int shipments = 0;
  group.on_sent = [&](group::MemberId to, const group::Message& message) {
    shipments += to == 3 && std::holds_alternative<group::Shipment>(message) ? 1 : 0;
  };
  group.run_traffic(3s);
  group.on_sent = nullptr;
  EXPECT_EQ(shipments, 0);
  const group::GroupReport report = group.member(1)->report();
  EXPECT_THAT(report.members.back().problem, HasSubstr(kUpgradeStep));
  EXPECT_TRUE(std::ranges::all_of(report.shards, &group::ShardReport::is_served));

  group.too_old = {};
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
  EXPECT_EQ(group.member(1)->report().members.back().problem, "");
}

TEST_F(TooOldMember, AMemberThatSkippedAReleaseSaysThatItWaitsForTheOldOnesUpgrade) {
  group.kill(1);
  group.disk(1).restore({});
  group.too_old = {2, 3};
  group.start(1);
  group.run_traffic(1s);
  EXPECT_THAT(group.member(1)->report().waits_for, HasSubstr(kUpgradeStep));
  group.too_old = {};
  EXPECT_TRUE(group.run_until_whole({1, 2, 3}));
}

TEST_F(TooOldMember, CannotBeDeclaredStoppedInATakeover) {
  restart_as_too_old({2, 3});
  group.run_traffic(3s);
  EXPECT_THAT(group.refusal_of_takeover(1, {2, 3}), HasSubstr(kUpgradeStep));
}

TEST_F(TooOldMember, CannotBeAdded) {
  group.too_old = {4};
  group.start(4);
  EXPECT_THAT(group.refusal_of_change(1, 4, "anywhere"), HasSubstr(kUpgradeStep));
  group.too_old = {};
  EXPECT_EQ(group.refusal_of_change(1, 4, "anywhere"), "");
}

}  // namespace
}  // namespace relaymesh::testing
