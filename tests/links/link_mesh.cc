#include "links/link_mesh.h"

#include <gtest/gtest.h>

namespace relaymesh::io {
namespace {

network::Network complete_network(size_t nodes, double mbps) {
  std::vector<network::Node> relays;
  std::vector<network::Link> links;
  for (size_t i = 0; i < nodes; ++i) {
    relays.push_back(
        {.name = fmt::format("node-{}", i), .kind = i == 1 ? network::NodeKind::kSite : network::NodeKind::kRelay});
    for (size_t j = 0; j < i; ++j) {
      links.push_back({.from = static_cast<NodeId>(j), .to = static_cast<NodeId>(i), .capacity_mbps = mbps});
    }
  }
  return {relays, links, {}};
}

}  // namespace

void Underlay::send(NodeId neighbour, const Datagrams& datagrams, const Deliver& deliver) {
  sent_bytes += datagrams.bytes.size();
  if (dark) return;
  intercept ? intercept(neighbour, {Buffer::copy_of(datagrams.bytes.view()), datagrams.each}, deliver)
            : deliver(datagrams);
}

void Underlay::receive(NodeId /*neighbour*/, const Arrival& arrival, const Accept& accept) {
  if (!deaf) accept(arrival);
}

TestNode::TestNode(EventLoop& loop, network::MapPtr map, network::Credentials credentials, LinkOptions options) {
  options.shaper = [this] { return &underlay; };
  links = UdpLinks::listen(loop, options, std::move(map), std::move(credentials)).value();
  links->start(*this);
}

void TestNode::on_link_up(NodeId neighbour) { EXPECT_FALSE(std::exchange(up[neighbour], true)); }

void TestNode::on_link_down(NodeId neighbour, wire::LinkLoss loss) {
  EXPECT_TRUE(std::exchange(up[neighbour], false));
  silent[neighbour] = false;
  losses.push_back(loss);
}

void TestNode::on_frame(NodeId neighbour, Buffer frame) {
  EXPECT_TRUE(up[neighbour]);
  frames.push_back(std::move(frame));
  if (work) work(neighbour);
}

void TestNode::on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) {
  EXPECT_TRUE(up[neighbour]);
  EXPECT_NE(members.try_emplace(member, wire::MemberLink::kDown).first->second, state);
  members[member] = state;
}

LinkReport TestNode::report(NodeId neighbour) const {
  const LinkStatistics statistics = links->statistics();
  return *std::ranges::find(statistics.links, neighbour, &LinkReport::neighbour);
}

LinkMesh::LinkMesh(size_t nodes, size_t threads, double mbps)
    : LoopbackMap(complete_network(nodes, mbps)), threads(threads) {}

std::unique_ptr<TestNode> LinkMesh::start(NodeId id, std::optional<crypto::Identity> key, const std::string& listen) {
  const network::Credentials credentials{id, {key.value_or(keys[index(id)])}};
  return std::make_unique<TestNode>(loop, snapshot(), credentials, LinkOptions{.listen = listen, .threads = threads});
}

std::unique_ptr<TestNode> LinkMesh::start_member(NodeId id, wire::Member member) {
  return std::make_unique<TestNode>(loop, snapshot(), credentials(id), LinkOptions{.member = member});
}

void LinkMesh::publish(TestNode& node, NodeId id) { node.links->set_map(snapshot(), credentials(id)); }

bool LinkMesh::carries(TestNode& from, NodeId to_id, TestNode& to, size_t bytes) {
  const Buffer sent = noise(bytes, ++seed_);
  from.links->send(to_id, frame_of(sent, 40));
  return until([&] { return !to.frames.empty() && as_text(to.frames.back().view()) == as_text(sent.view()); });
}

}  // namespace relaymesh::io
