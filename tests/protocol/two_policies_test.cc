// Two sessions share a trunk, and the first may not use the second way to it. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/silence.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;

class TwoPolicies : public ::testing::Test {
 protected:
  TwoPolicies() {
    for (size_t place = 0; place < mesh_.network().nodes().size(); ++place) {
      VirtualNode& node = *nodes_.emplace_back(&mesh_.spawn(static_cast<NodeId>(place)));
      const network::Credentials& keys = mesh_.credentials(node.id());
      if (mesh_.network().is_relay(node.id())) {
        node.start(*relays_.emplace_back(protocol::Relay::create(node, node, mesh_.map(), keys)));
      } else {
        node.start(*banks_.emplace_back(protocol::Endpoint::create(node, node, silence_, mesh_.map(), keys)));
      }
    }
    mesh_.time.run_for(5s);
  }
  ~TwoPolicies() override {
    for (VirtualNode* node : nodes_) node->kill(true);
  }

  /// These two return the state of the second session, some time later.
  SessionState after_pausing(std::initializer_list<const char*> relays) {
    for (const char* relay : relays) nodes_[index(id_[relay])]->pause();
    mesh_.time.run_for(14s);
    return banks_.front()->state(id_["c"]);
  }
  SessionState after_resuming(const char* relay) {
    nodes_[index(id_[relay])]->resume();
    mesh_.time.run_for(2s);
    return banks_.front()->state(id_["c"]);
  }

 private:
  [[nodiscard]] network::Network network() const {
    const network::Network drawn = id_.network();
    network::Session barred = id_.session();
    barred.policy.avoid = {"carrier:v"};
    return {drawn.nodes(), drawn.links(), {barred, {id_["a"], id_["c"], 1, 1}}};
  }

  DrawnNetwork id_{"a-u1 a-v1$ u1-m1 v1-m1 m1-k1 k1-n1 n1-b n1-c a-g1 g1-b g1-c a-d1 d1-d2 d2-c a-e1 e1-e2 e2-c"};
  VirtualMesh mesh_{network()};
  protocol::Silence silence_;
  std::vector<std::unique_ptr<protocol::Relay>> relays_;
  std::vector<std::unique_ptr<protocol::Endpoint>> banks_;
  std::vector<VirtualNode*> nodes_;
};

TEST_F(TwoPolicies, ARefusalEndsThoughTheSessionThatFoundTheFailureCannotReachIt) {
  after_pausing({"k1"});
  ASSERT_EQ(after_pausing({"d2", "e2"}), SessionState::kInfeasible);
  after_pausing({"u1"});
  EXPECT_EQ(after_resuming("k1"), SessionState::kProtected);
}

TEST_F(TwoPolicies, ARefusalComesThoughTheSessionThatFoundTheFailureCannotReachIt) {
  after_pausing({"k1"});
  after_pausing({"u1"});
  EXPECT_EQ(after_pausing({"d2", "e2"}), SessionState::kInfeasible);
}

}  // namespace
}  // namespace relaymesh::testing
