#include "gateway/group.h"

#include <gmock/gmock.h>

#include "support/enrolled_network.h"

namespace relaymesh::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(ShardsCarriedWithout, AreThoseWhoseSessionsKeepMoreThanZRoutes) {
  using Mesh = EnrolledNetwork;
  const network::Map map = Mesh().map(1);
  EXPECT_THAT(gateway::shards_carried_without(map, Mesh::kEast, {Mesh::kOak}),
              ElementsAre(group::shard_of(Mesh::kWest)));
  EXPECT_THAT(gateway::shards_carried_without(map, Mesh::kEast, {Mesh::kOak, Mesh::kElm}), IsEmpty());
  EXPECT_THAT(gateway::shards_carried_without(map, Mesh::kWest, {}), IsEmpty());
}

}  // namespace
}  // namespace relaymesh::testing
