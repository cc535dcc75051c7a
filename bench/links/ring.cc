// What links alone cost: frames go round a ring of processes that only pass them on.
//
//   bench_links HOPS FRAME_BYTES FRAMES_PER_SECOND [SECONDS [tcp]] 2>/dev/null

#include <list>

#include "link/links.h"
#include "support/child.h"
#include "support/loopback_map.h"
#include "tcp_links.h"

namespace relaymesh::bench {
namespace {

constexpr size_t kHeadBytes = 200;

network::Network ring_of(size_t nodes) {
  std::vector<network::Link> links;
  for (size_t i = 0; i < nodes; ++i) links.push_back({static_cast<NodeId>(i), static_cast<NodeId>((i + 1) % nodes)});
  return {std::vector<network::Node>(nodes), links, {}};
}

/// Node 0 counts what comes back. The others pass it on.
class Hop final : public wire::LinkListener {
 public:
  Hop(const LoopbackMap& ring, size_t place, bool over_tcp)
      : first_(place == 0), next_(static_cast<NodeId>((place + 1) % ring.keys.size())) {
    const auto self = static_cast<NodeId>(place);
    if (over_tcp) {
      links_ =
          std::make_unique<TcpLinks>(loop, ring.map.enrolment(self).address, ring.map.enrolment(next_).address, *this);
      return;
    }
    auto links = io::UdpLinks::listen(loop, {}, ring.snapshot(), ring.credentials(self)).value();
    links->start(*this);
    links_ = std::move(links);
  }

  void pass_on(const Buffer& frame) {
    waiting_.push_back(frame);
    on_writable(next_);
  }

  void on_link_up(NodeId) override {}
  void on_link_down(NodeId, wire::LinkLoss) override {}
  void on_frame(NodeId, Buffer frame) override { first_ ? void(++returned) : pass_on(frame); }
  void on_writable(NodeId) override {
    for (; !waiting_.empty() && links_->writable(next_); waiting_.pop_front()) {
      const Buffer& frame = waiting_.front();
      const size_t head = std::min(kHeadBytes, frame.size());
      links_->send(next_, {to_bytes(frame.view().first(head)), frame.slice(head)});
    }
  }

  io::EventLoop loop;
  uint64_t returned = 0;

 private:
  bool first_;
  NodeId next_;
  std::unique_ptr<wire::Links> links_;
  std::list<Buffer> waiting_;
};

void measure(size_t hops, size_t frame_bytes, double frames_per_second, Duration length, bool over_tcp) {
  const LoopbackMap ring(ring_of(hops + 1));
  std::list<Child> children;
  for (size_t place = 1; place <= hops; ++place) children.emplace_back([&] { Hop(ring, place, over_tcp).loop.run(); });
  const auto cpu_seconds = [&] {
    double total = 0;
    for (const Child& child : children) total += child.cpu_seconds();
    return total;
  };

  Hop source(ring, 0, over_tcp);
  const Buffer frame = Buffer::copy_of(Bytes(frame_bytes, 1));
  const Instant start = source.loop.now() + 1s;
  uint64_t sent = 0;
  Timer pace(source.loop, [&] {
    const double due = to_seconds(source.loop.now() - start) * frames_per_second;
    const double most_in_flight = std::max(frames_per_second / 20, 100.0);
    for (; sent <= due && sent - source.returned < most_in_flight; ++sent) source.pass_on(frame);
    pace.set(std::max(start + from_seconds(sent / frames_per_second), source.loop.now() + 20us));
  });
  pace.set(start);
  const auto run_until = [&](Instant end) {
    source.loop.schedule(end, [&] { source.loop.stop(); });
    source.loop.run();
  };

  run_until(start + 500ms);
  const double cpu_before = cpu_seconds();
  const uint64_t frames_before = source.returned;
  run_until(start + 500ms + length);
  const double cpu = (cpu_seconds() - cpu_before) / hops;
  const double frames = source.returned - frames_before;
  const double gb = frames * frame_bytes / 1e9;
  fmt::print("{} hops, {} B frames, {:.2f} Gbit/s: {:.1f} us a frame, {:.3f} CPU-s/GB, {:.2f} cores a hop\n", hops,
             frame_bytes, gb * 8 / to_seconds(length), cpu / frames * 1e6, cpu / gb, cpu / to_seconds(length));
}

}  // namespace
}  // namespace relaymesh::bench

int main(int argc, char** argv) {
  if (argc < 4 || std::stoul(argv[1]) < 2) {
    fmt::print(stderr, "usage: bench_links HOPS FRAME_BYTES FRAMES_PER_SECOND [SECONDS [tcp]], with 2 hops or more\n");
    return 2;
  }
  relaymesh::bench::measure(std::stoul(argv[1]), std::stoul(argv[2]), std::stod(argv[3]),
                            relaymesh::from_seconds(argc > 4 ? std::stod(argv[4]) : 2),
                            argc > 5 && std::string_view(argv[5]) == "tcp");
}
