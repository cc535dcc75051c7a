// How long a 2 kB payment takes alone and behind a large file in another channel, and what that costs the file. It runs
// the real custody, transport and links on virtual time, so a busy machine changes nothing.
//
// channels_bench [MEGABYTES [UPLINKS [LOSS_PERCENT [SEED]]]]. It needs about four times the file in memory.

#include "planner/refine.h"
#include "simulator/fleet.h"

namespace relaymesh::simulator {
namespace {

constexpr double kUplinkMbps = 100;
constexpr double kLatencyMs = 10;

struct Shape {
  size_t bytes;
  size_t uplinks;
  double loss;
  uint64_t seed;
};

World make_world(size_t uplinks, const std::vector<std::string>& channels) {
  std::vector<network::Node> nodes{{"east", network::NodeKind::kSite, "", "", 1000},
                                   {"west", network::NodeKind::kSite, "", "", 1000}};
  std::vector<network::Link> links;
  while (nodes.size() < kBanks.size() + uplinks) {
    const auto relay = static_cast<NodeId>(nodes.size());
    const std::string name = fmt::format("r{}", nodes.size());
    nodes.push_back({name, network::NodeKind::kRelay, name, "", 1000});
    for (const NodeId bank : kBanks)
      links.insert(links.end(),
                   {{bank, relay, 0.01, kUplinkMbps, kLatencyMs}, {relay, bank, 0.01, kUplinkMbps, kLatencyMs}});
  }
  const network::Session session{.from = kBanks[0], .to = kBanks[1], .mbps = 1, .z = 1, .channels = channels};
  World world{.network = {std::move(nodes), std::move(links), {session}}};
  world.advice.push_back(planner::refine(world.network, session));
  return world;
}

class Run {
 public:
  Run(const Shape& shape, const std::vector<std::string>& channels)
      : shape_(shape),
        world_(make_world(shape.uplinks, channels)),
        mesh_(world_.network, shape.seed, testing::PacketFaults{.loss = shape.loss}) {
    mesh_.time.run_for(5s);
  }

  void pay_while_idle() {
    while (payments_ < 300) {
      pay();
      mesh_.time.run_until([&] { return waits_ms_.size() == payments_; }, 1h);
    }
    fmt::print("idle: {}\n", describe_waits());
  }

  void send_file(bool pays) {
    Buffer file = Buffer::allocate(shape_.bytes);
    std::ranges::fill(file.writable(), 0);
    bool is_stored = false;
    gateway().put("", {"bulk"}, file, 1h, [&](const auto&) { is_stored = true; });
    mesh_.time.run_until([&] { return gateway().custody->outbox_stats(kBanks[1]).last_seq > 0; }, 1h);
    const Instant began = mesh_.time.now();
    while (!is_stored) pays ? pay() : mesh_.time.run_for(10ms);
    const double mbps = static_cast<double>(shape_.bytes) * 8e-6 / to_seconds(mesh_.time.now() - began);
    fmt::print("{}: the file at {:.1f} Mbit/s; {}\n", pays ? "shared" : "no channels", mbps,
               pays ? describe_waits() : "");
  }

 private:
  Gateway& gateway() { return *fleet_.gateway(kBanks[0]); }

  /// Five a second, whatever becomes of the earlier ones.
  void pay() {
    mesh_.time.run_for(Duration(mesh_.time.random().below(400'000)));
    gateway().put("pay", {std::to_string(++payments_)}, Buffer::copy_of(Bytes(2000)), 1h,
                  [this, began = mesh_.time.now()](const custody::Verdict& receipt) {
                    RM_CHECK(receipt && *receipt);
                    waits_ms_.push_back(to_ms(mesh_.time.now() - began));
                  });
  }

  std::string describe_waits() {
    mesh_.time.run_for(10s);
    std::vector<double> waits = std::exchange(waits_ms_, {});
    std::ranges::sort(waits);
    return fmt::format("{} payments, p50 {:.0f} ms, p99 {:.0f} ms, longest {:.0f} ms", waits.size(),
                       waits[waits.size() / 2], waits[waits.size() * 99 / 100], waits.back());
  }

  Shape shape_;
  World world_;
  testing::VirtualMesh mesh_;
  Reading reading_;
  Log log_{mesh_.time, reading_};
  Fleet fleet_{mesh_, world_, {}, log_};
  uint64_t payments_ = 0;
  std::vector<double> waits_ms_;
};

}  // namespace
}  // namespace relaymesh::simulator

int main(int argc, char** argv) {
  using namespace relaymesh::simulator;
  const auto number = [&](int place, double fallback) {
    return place < argc ? std::strtod(argv[place], nullptr) : fallback;
  };
  const Shape shape{static_cast<size_t>(number(1, 2000) * 1e6), static_cast<size_t>(number(2, 2)), number(3, 0.1) / 100,
                    static_cast<uint64_t>(number(4, 1))};
  Run(shape, {}).send_file(false);
  Run shared(shape, {"pay"});
  shared.pay_while_idle();
  shared.send_file(true);
}
