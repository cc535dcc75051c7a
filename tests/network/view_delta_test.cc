#include "network/view_delta.h"

#include <gtest/gtest.h>

#include "network/session_entry.h"
#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

constexpr size_t kBanks = 60;
constexpr size_t kNodes = 160;
constexpr NodeId kBank{3};
constexpr NodeId kRelay{kBanks};

struct ViewDeltaTest : ::testing::Test, testing::EnrolledNetwork {
  /// Each version has another price on one link, and another rate for one session.
  [[nodiscard]] MapViews views(uint64_t version) {
    std::vector<Node> nodes;
    std::vector<Link> links;
    std::vector<Session> sessions;
    for (size_t from = 0; from < kNodes; ++from) {
      nodes.push_back({"n" + std::to_string(from), from < kBanks ? NodeKind::kSite : NodeKind::kRelay, "c", "r", 1000});
      for (size_t to = 0; to < kNodes; ++to) {
        const auto ends = std::pair(static_cast<NodeId>(from), static_cast<NodeId>(to));
        const double amount = 1 / static_cast<double>(1 + from * kNodes + to);
        if (from != to && from < kBanks && to < kBanks) sessions.push_back({ends.first, ends.second, amount, 1});
        if ((from < kBanks) != (to < kBanks)) links.push_back({ends.first, ends.second, amount, 100, 1});
      }
    }
    links[500].price_per_gb = sessions[200].mbps = static_cast<double>(version);
    Map next{version, Network(nodes, links, sessions), std::vector(kNodes, Enrolment{"h:1"})};
    if (latest) next.entries = inherit_entries(*latest, next.network);
    const Buffer bytes = sign(next);
    latest = std::make_shared<const Map>(inspect_map(bytes.view()).value());
    return {latest, bytes};
  }

  MapPtr latest;
  MapViews before = views(1);
  MapViews after = views(2);
  ViewDeltas deltas{before, after};
};

TEST_F(ViewDeltaTest, TakesLittleMoreThanTheHashesOfTheParts) {
  for (const NodeId node : {kBank, kRelay, NodeId{4}}) {
    const Buffer held = before.joined(node);
    const Buffer delta = deltas.of(node, view_name(held.view())).value();
    EXPECT_EQ(to_bytes(apply_view_delta(held.view(), delta.view()).value().view()),
              to_bytes(after.joined(node).view()));
    EXPECT_LT(delta.size(), 32 * kNodes + 2000);
    EXPECT_GT(held.size(), 8 * delta.size());
  }
}

TEST_F(ViewDeltaTest, IsOnlyForTheNodesOwnViewOfTheMapBefore) {
  EXPECT_FALSE(deltas.of(kRelay, view_name(before.joined(kBank).view())));
  EXPECT_FALSE(deltas.of(kBank, view_name(after.joined(kBank).view())));
}

TEST_F(ViewDeltaTest, OneThatIsCutShortIsRefused) {
  const Buffer held = before.joined(kRelay);
  const Buffer delta = deltas.of(kRelay, view_name(held.view())).value();
  for (size_t size = 0; size < delta.size(); ++size) {
    EXPECT_FALSE(apply_view_delta(held.view(), delta.view().first(size))) << size;
  }
  EXPECT_FALSE(apply_view_delta({}, delta.view()));
}

}  // namespace
}  // namespace relaymesh::network
