#include "coordinator/fixture.h"

namespace relaymesh::coordinator {
namespace {

/// While a folder stands in the kept map's place, the map cannot be written, as on a full disk.
struct KeptMapTest : CoordinatorTest {
  static void block(const node::MapSettings& role) { std::filesystem::create_directories(node::kept_map_path(role)); }
  static void unblock(const node::MapSettings& role) { std::filesystem::remove(node::kept_map_path(role)); }
  static uint64_t kept_version(node::MapSettings role) {
    role.map_file.clear();
    return node::load_map(role, "east").map([](const node::SignedMap& kept) { return kept.map->version; }).value_or(0);
  }
};

TEST_F(KeptMapTest, ANodeKeepsItsMapOnceItsDiskTakesIt) {
  block(east);
  const auto member = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  // It is written after the kept map.
  ASSERT_TRUE(until([&] { return std::filesystem::exists(node::archived_map_path(east, 1)); }));
  unblock(east);
  EXPECT_TRUE(until([&] { return kept_version(east) == 1; }));
}

TEST_F(KeptMapTest, ANodeThatStopsTriesOnceMore) {
  block(east);
  auto member = node::Membership::open(loop, east, network::NodeKind::kSite).value();
  ASSERT_TRUE(until([&] { return std::filesystem::exists(node::archived_map_path(east, 1)); }));
  unblock(east);
  member.reset();
  EXPECT_EQ(kept_version(east), 1);
}

TEST_F(KeptMapTest, TheCoordinatorKeepsItsFirstMapOnceItsDiskTakesIt) {
  block(settings);
  start();
  unblock(settings);
  EXPECT_TRUE(until([&] { return kept_version(settings) == 1; }));
}

}  // namespace
}  // namespace relaymesh::coordinator
