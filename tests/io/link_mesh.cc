#include "io/link_mesh.h"

#include <gtest/gtest.h>

namespace relaymesh::io {
namespace {

class UnderlayStream final : public Stream {
 public:
  UnderlayStream(Underlay& underlay, std::unique_ptr<Stream> inner) : underlay_(underlay), inner_(std::move(inner)) {
    underlay_.sockets.push_back(inner_.get());
  }
  ~UnderlayStream() override {
    std::erase(underlay_.sockets, inner_.get());
    if (underlay_.keep) underlay_.keep(std::move(inner_));
  }

  void set_listener(StreamListener& listener) override { inner_->set_listener(listener); }
  void set_reading(bool on) override { inner_->set_reading(on); }
  Result<size_t> read(std::span<const MutableBytes> pieces) override { return inner_->read(pieces); }
  bool writable() override { return inner_->writable(); }

  void write(Buffer bytes) override {
    underlay_.written_bytes += bytes.size();
    if (underlay_.rewrite) {
      bytes = Buffer::copy_of(bytes.view());
      underlay_.rewrite(bytes.writable());
    }
    if (!underlay_.dark) inner_->write(std::move(bytes));
  }

 private:
  Underlay& underlay_;
  std::unique_ptr<Stream> inner_;
};

network::Network complete_network(size_t nodes) {
  std::vector<network::Node> relays;
  std::vector<network::Link> links;
  for (size_t i = 0; i < nodes; ++i) {
    relays.push_back({.name = fmt::format("relay-{}", i)});
    for (size_t j = 0; j < i; ++j) links.push_back({static_cast<NodeId>(j), static_cast<NodeId>(i)});
  }
  return {relays, links, {}};
}

}  // namespace

TestNode::TestNode(EventLoop& loop, network::MapPtr map, network::Credentials credentials, LinkOptions options) {
  options.wrap_stream = [this](EventLoop&, NodeId, std::unique_ptr<Stream> socket) {
    return std::make_unique<UnderlayStream>(underlay, std::move(socket));
  };
  links = TcpLinks::listen(loop, options, std::move(map), std::move(credentials)).value();
  links->start(*this);
}

void TestNode::on_link_up(NodeId neighbour) { EXPECT_FALSE(std::exchange(up[neighbour], true)); }

void TestNode::on_link_down(NodeId neighbour, wire::LinkLoss loss) {
  EXPECT_TRUE(std::exchange(up[neighbour], false));
  losses.push_back(loss);
}

void TestNode::on_frame(NodeId neighbour, Buffer frame) {
  EXPECT_TRUE(up[neighbour]);
  frames.push_back(std::move(frame));
}

LinkMesh::LinkMesh(size_t nodes, size_t threads) : LoopbackMap(complete_network(nodes)), threads(threads) {}

std::unique_ptr<TestNode> LinkMesh::start(NodeId id, std::optional<crypto::Identity> key, const std::string& listen) {
  const network::Credentials credentials{id, {key.value_or(keys[index(id)])}};
  return std::make_unique<TestNode>(loop, snapshot(), credentials, LinkOptions{.listen = listen, .threads = threads});
}

void LinkMesh::publish(TestNode& node, NodeId id) { node.links->set_map(snapshot(), credentials(id)); }

}  // namespace relaymesh::io
