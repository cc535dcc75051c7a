#include "node/membership.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "network/signed_map.h"
#include "node/audit/map_lines.h"
#include "node/key_file.h"
#include "node/map_files.h"
#include "support/enrolled_network.h"

namespace relaymesh::node {
namespace {

using network::Map;
using testing::fault_of;
using ::testing::HasSubstr;

struct MembershipTest : ::testing::Test, testing::EnrolledNetwork {
  void restart() {
    member.reset();
    member = Membership::open(loop, settings, network::NodeKind::kRelay).value();
  }
  void hand_over(const Bytes& bytes) { settings.map_file = write("first.map", as_text(bytes)); }
  void hand_over(const Map& next) { hand_over(network::sign_map(next, operator_key)); }
  [[nodiscard]] std::string metrics() const {
    io::Metrics page;
    member->write_metrics(page);
    return page.text();
  }

  io::EventLoop loop;
  NodeSettings settings = settings_of(kOak);
  std::unique_ptr<Membership> member;
};

TEST_F(MembershipTest, TheAuditLogOwnsWhatWasSignedByAKeyThatAnOldMapLacks) {
  std::vector<crypto::Identity> keys = read_private_keys(settings.key_file).value();
  keys.push_back(stranger);
  ASSERT_TRUE(write_private_keys(settings.key_file, keys));
  hand_over(map(1));
  restart();
  EXPECT_TRUE(audit_author(*member).has_had(stranger.public_key()));
}

TEST_F(MembershipTest, ARestartRefusesWhateverAReloadDoes) {
  Map named = map(2);
  named.mesh = "live";
  hand_over(named);
  restart();
  const crypto::Digest root = member->map()->root;

  Map moved = map(3);
  std::vector<network::Node> nodes = moved.network.nodes();
  std::swap(nodes[3], nodes[4]);
  moved.network = network::Network(nodes, {}, {});
  Map staging = map(3);
  staging.mesh = "staging";
  int refused_at_start = 0;
  for (const Map& refused : {moved, staging, map(2, 0.5)}) {
    hand_over(refused);
    member->reload();
    EXPECT_THAT(metrics(), HasSubstr(fmt::format("refused_maps_total {}", refused_at_start + 1)));
    restart();
    EXPECT_THAT(metrics(), HasSubstr("refused_maps_total 1"));
    refused_at_start = 1;
    EXPECT_EQ(member->map()->root, root);
  }
  hand_over(map(1));
  member->reload();
  EXPECT_THAT(metrics(), HasSubstr("refused_maps_total 1"));
  restart();
  EXPECT_THAT(metrics(), HasSubstr("refused_maps_total 0"));
  EXPECT_EQ(member->map()->root, root);
}

TEST_F(MembershipTest, TheOperatorTakesOverFromAStolenKeyWithNoRestart) {
  hand_over(map(UINT64_MAX));
  restart();
  std::ignore = write("operator.pub", to_hex(stranger.public_key()));
  EXPECT_EQ(map_question(settings, member->map()), "/v1/map?after=0");
  hand_over(network::sign_map(map(2), stranger));
  member->reload();
  EXPECT_EQ(member->map()->version, 2);
}

TEST_F(MembershipTest, KeepsOnlyItsViewAndTakesNoOtherNodes) {
  restart();
  const network::MapViews views(member->map(), sign(map(1)));
  member.reset();
  settings.map_file.clear();
  EXPECT_EQ(load_map(settings, settings.name)->map->view_of, kOak);
  EXPECT_THAT(fault_of(accept_map(settings, nullptr, views.joined(kElm), settings.name)), HasSubstr("view of elm-1"));
}

TEST_F(MembershipTest, UsesNoKeyThatTheMapHasWithdrawn) {
  ASSERT_TRUE(write_private_keys(settings.key_file, std::vector{stranger, key(kOak), key(kElm)}));
  restart();
  ASSERT_EQ(member->credentials().keys.size(), 1);
  EXPECT_EQ(member->credentials().keys[0].public_key(), key(kOak).public_key());
}

TEST_F(MembershipTest, ReadsAKeyThatItsGroupMayReadButNotOneThatAnyoneMay) {
  ASSERT_EQ(::chmod(settings.key_file.c_str(), 0440), 0);
  EXPECT_TRUE(read_private_keys(settings.key_file));
  ASSERT_EQ(::chmod(settings.key_file.c_str(), 0444), 0);
  EXPECT_THAT(fault_of(read_private_keys(settings.key_file)), HasSubstr("open to other users"));
}

}  // namespace
}  // namespace relaymesh::node
