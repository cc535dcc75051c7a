#include "network/signed_map.h"

#include <gmock/gmock.h>

#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

using testing::fault_of;
using ::testing::HasSubstr;

struct SignedMapTest : ::testing::Test, testing::EnrolledNetwork {
  [[nodiscard]] Result<Map> verify(ByteView bytes) const {
    return verify_map(bytes, std::span(&operator_key.public_key(), 1));
  }

  [[nodiscard]] Map with(std::vector<Link> links, std::vector<Session> sessions) const {
    Map changed = map(1);
    changed.network = Network(changed.network.nodes(), std::move(links), std::move(sessions));
    return changed;
  }
};

TEST_F(SignedMapTest, KeepsEveryField) {
  Map original =
      with({{kEast, kOak, 0.25, 50, 3.5}}, {{kWest, kEast, 2.5, 2, FailureUnit::kCarrier, Surplus::kStandby}});
  original.enrolments[2] = {"[::1]:9", {key(kOak).public_key(), stranger.public_key()}, {key(kElm).public_key()}, true};
  const Result<Map> read = verify(sign(original).view());
  ASSERT_TRUE(read) << fault_of(read);
  EXPECT_EQ(sign_map(*read, operator_key), sign_map(original, operator_key));
  EXPECT_EQ(read->network.links()[0].latency_ms, 3.5);
  EXPECT_EQ(read->network.sessions()[0].surplus, Surplus::kStandby);
  EXPECT_EQ(read->enrolment(kOak).former_keys, original.enrolments[2].former_keys);
  EXPECT_TRUE(read->enrolment(kOak).draining);
}

TEST_F(SignedMapTest, RefusesEveryChangedByteAndEveryCut) {
  const Bytes whole = sign_map(map(1), operator_key);
  for (size_t at = 0; at < whole.size(); ++at) {
    Bytes changed = whole;
    changed[at] ^= 1;
    EXPECT_FALSE(verify(changed)) << at;
    EXPECT_FALSE(verify(ByteView(whole).first(at))) << at;
  }
}

TEST_F(SignedMapTest, RefusesAnotherSignerAndAnotherFormat) {
  EXPECT_THAT(fault_of(verify(sign_map(map(1), stranger))), HasSubstr("not the operator's key"));
  Bytes later = sign_map(map(1), operator_key);
  later[5] = 2;
  EXPECT_THAT(fault_of(verify(later)), HasSubstr("format 2"));
}

TEST_F(SignedMapTest, RefusesNonsenseEvenFromTheOperator) {
  for (const Map& bad : {with({{kEast, kOak}, {kEast, kOak}}, {}), with({{kOak, kOak}}, {}),
                         with({{kEast, kOak, -1}}, {}), with({}, {{kEast, kOak}})}) {
    EXPECT_THAT(fault_of(verify(sign(bad).view())), HasSubstr("malformed"));
  }
}

TEST_F(SignedMapTest, OnlyANewerMapWithTheSameIdsMayFollow) {
  EXPECT_TRUE(check_succession(map(2), map(5)));
  EXPECT_THAT(fault_of(check_succession(map(2), map(2))), HasSubstr("stale"));
  EXPECT_THAT(fault_of(check_succession(map(2), map(1))), HasSubstr("stale"));
  Map swapped = map(3);
  std::vector<Node> nodes = swapped.network.nodes();
  std::swap(nodes[2], nodes[3]);
  swapped.network = Network(nodes, {}, {});
  EXPECT_THAT(fault_of(check_succession(map(2), swapped)), HasSubstr("oak-1"));
}

TEST_F(SignedMapTest, PlanningIgnoresKeysAndAddressesButNotPricesOrDraining) {
  Map rotated = map(2);
  rotated.enrolments[2] = {"elsewhere:1", {stranger.public_key()}};
  EXPECT_EQ(planning_digest(rotated), planning_digest(map(1)));
  EXPECT_NE(planning_digest(map(1, 0.02)), planning_digest(map(1)));
  rotated.enrolments[2].draining = true;
  EXPECT_NE(planning_digest(rotated), planning_digest(map(1)));
}

}  // namespace
}  // namespace relaymesh::network
