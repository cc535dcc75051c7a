#include "simulator/load/hardships.h"

namespace relaymesh::simulator {
namespace {

using adversary::Misbehaviour;

/// The real link cannot slow down for a narrower path, and may lose its connection there.
constexpr double kLeastPathMbps = 0.3;

std::set<NodeId> draw_relays(size_t count, const Crowd& crowd, Random& random) {
  std::set<NodeId> relays;
  while (relays.size() < count) relays.insert(any_of(random, crowd.relays));
  return relays;
}

double reserved_mbps(const Crowd& crowd, LinkId link) {
  double mbps = 0;
  for (const planner::Advice& advice : crowd.advice) {
    const planner::Plan& plan = advice.plans.front();
    for (const planner::PlanLink& used : plan.links)
      mbps +=
          planner::link_id(crowd.network, used) == link ? advice.reserved_mbps * used.symbols / plan.source_symbols : 0;
  }
  return mbps;
}

}  // namespace

std::set<NodeId> draw_bad_relays(Scenario scenario, const Crowd& crowd, Random& random) {
  if (scenario == Scenario::kLiars) return draw_relays(crowd.z, crowd, random);
  if (scenario != Scenario::kClose) return {};
  // Churn takes one more, which only a wide crowd can spare.
  return draw_relays(crowd.spare_relays > crowd.z ? crowd.z : crowd.z - 1, crowd, random);
}

Hardships::Hardships(testing::VirtualMesh& mesh, const Crowd& crowd, Nodes& nodes, Log& log)
    : mesh_(mesh), random_(mesh.time.random().fork()), crowd_(crowd), nodes_(nodes), log_(log) {
  for (size_t link = 0; link < crowd.network.links().size(); ++link)
    capacities_[static_cast<LinkId>(link)] = crowd.network.links()[link].capacity_mbps;
}

void Hardships::begin(Scenario scenario, const std::set<NodeId>& bad) {
  const auto plays = [&](Scenario part) {
    return scenario == part || (scenario == Scenario::kClose && random_.below(3) == 0);
  };
  if (plays(Scenario::kNarrow)) narrow_some_links();
  if (plays(Scenario::kStarved)) starve_some_nodes();
  if (scenario == Scenario::kNarrow) {
    for (const NodeId relay : draw_relays(crowd_.z, crowd_, random_)) after(0, 3, [=, this] { throttle(relay); });
  }
  for (const NodeId relay : bad) after(0, 2, [=, this] { misbehave(relay, random_.below(3) != 0); });
  if (scenario != Scenario::kClose) return;
  within_z_ = bad.size() < crowd_.z;
  std::vector<NodeId> honest;
  std::ranges::set_difference(crowd_.relays, bad, std::back_inserter(honest));
  after(0, 3, [=, this] { churn(honest); });
}

void Hardships::calm() {
  is_calm_ = true;
  after(60, 60, [this] {
    for (const network::Link& link : crowd_.network.links()) mesh_.set_width(link.from, link.to, 1);
  });
}

void Hardships::narrow(LinkId link, double share) {
  const network::Link& ends = crowd_.network.link(link);
  log_.note("{}>{} carries {:.2f} of its {:.1f} Mbit/s", index(ends.from), index(ends.to), share, ends.capacity_mbps);
  mesh_.set_width(ends.from, ends.to, share);
  capacities_[link] = share * ends.capacity_mbps;
}

void Hardships::narrow_some_links() {
  const double chance = any_of(random_, std::array{0.0, 0.2, 1.0});
  others_are_slow_ = chance > 0;
  for (size_t link = 0; link < crowd_.network.links().size(); ++link) {
    if (random_.fraction() < chance) narrow(static_cast<LinkId>(link), between(random_, 0.4, 0.9));
  }
}

void Hardships::throttle(NodeId relay) {
  const double share = any_of(random_, std::array{0.03, 0.08, 0.2, 0.5});
  const network::Network& network = crowd_.network;
  for (const LinkId link : random_.below(2) == 0 ? network.links_from(relay) : network.links_to(relay)) {
    throttled_.insert(link);
    const double before = capacities_[link];
    narrow(link, share);
    if (mesh_.has_packets() && capacities_[link] < kLeastPathMbps) nodes_.allow_loss(network.link(link));
    capacities_[link] = std::max(capacities_[link], std::min(before, reserved_mbps(crowd_, link)));
  }
}

void Hardships::starve_some_nodes() {
  const double chance = any_of(random_, std::array{0.2, 0.5, 1.0});
  others_are_slow_ = true;
  for (size_t place = 0; place < crowd_.network.nodes().size(); ++place) {
    if (random_.fraction() >= chance) continue;
    const auto node = static_cast<NodeId>(place);
    // For what it takes in and sends together, so a relay with 2 just fills one link.
    const double mbps = crowd_.link_mbps * between(random_, 1, 4) * (crowd_.network.is_relay(node) ? 1 : 2);
    const double share = any_of(random_, std::array{1.0, 0.8, 0.5});
    const Duration gap = any_of(random_, std::array{20ms, 100ms, 250ms});
    log_.note("{} handles {:.1f} Mbit/s, and runs {} of the time in gaps of {} ms", place, mbps, share, gap / 1ms);
    testing::VirtualMachine& machine = machines_[node] = {.cores = 0.2};
    machine.seconds_per_byte = machine.cores / bytes_per_second(mbps);
    nodes_.process(node).move_to(machine);
    capacities_[node] = mbps * share;
    // A link sends only while its process runs.
    for (const LinkId link : crowd_.network.links_from(node))
      capacities_[link] = std::min(capacities_[link], share * crowd_.network.link(link).capacity_mbps);
    if (share < 1) run_in_gaps(node, gap, share);
  }
}

void Hardships::run_in_gaps(NodeId node, Duration gap, double share) {
  testing::VirtualNode* process = &nodes_.process(node);
  after(0, to_seconds(gap) * share / (1 - share), [=, this] {
    if (is_calm_ || !process->running()) return;
    process->pause();
    after(0, to_seconds(gap), [=, this] {
      process->resume();
      run_in_gaps(node, gap, share);
    });
  });
}

void Hardships::misbehave(NodeId relay, bool only_slows) {
  using enum Misbehaviour;
  // A flood would cost many times the rest of the run.
  const Misbehaviour misbehaviour = only_slows
                                        ? any_of(random_, std::array{kMark, kLag, kTrickle, kWithhold})
                                        : any_of(random_, std::array{kFlip, kForge, kReplay, kDrop, kSelectiveDrop,
                                                                     kDelay, kStall, kLie, kTopUp, kRumour});
  if (is_calm_) return;
  log_.note("{} begins to {}", index(relay), adversary::name(misbehaviour));
  nodes_.misbehave(relay, misbehaviour);
  after(2, 30, [=, this] { misbehave(relay, only_slows); });
}

void Hardships::churn(const std::vector<NodeId>& relays) {
  if (is_calm_) return;
  const NodeId relay = any_of(random_, relays);
  stopped_.insert(relay);
  stopped_lately_ = relay;
  const uint64_t way = random_.below(3);
  log_.note("{} {}", index(relay), std::array{"is paused", "is killed", "loses power"}[way]);
  way == 0 ? nodes_.process(relay).pause() : nodes_.kill(relay, way == 2);
  after(0.1, 4, [=, this] {
    log_.note("{} is back", index(relay));
    way == 0 ? nodes_.process(relay).resume() : nodes_.start(relay);
    if (way != 0 && machines_.contains(relay)) nodes_.process(relay).move_to(machines_[relay]);
    mesh_.time.schedule(mesh_.time.now() + 2s, [this] { stopped_lately_.reset(); });
    after(2, 4, [=, this] { churn(relays); });
  });
}

void Hardships::after(double least_s, double most_s, Task task) {
  mesh_.time.schedule(mesh_.time.now() + from_seconds(between(random_, least_s, most_s)), std::move(task));
}

}  // namespace relaymesh::simulator
