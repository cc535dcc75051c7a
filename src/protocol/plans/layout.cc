#include "protocol/plans/layout.h"

#include <functional>
#include <map>

#include "planner/failure_units.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::protocol {
namespace {

/// What a mixer allows for queues and busy processors on the way to it. What comes later costs a top-up.
constexpr double kLeastMixerSlackMs = 50;
/// On slow links, a burst of another session takes longer than that to drain. This covers most of one generation.
constexpr double kQueuedBits = 10e6;
/// With the stagger and the most patience that hearsay adds, a silent relay still costs under two seconds.
constexpr double kMostMixerSlackMs = 700;
/// The receiver only reports what is late, so it can afford to be wrong.
constexpr double kReceiverSlackMs = 80;
/// Shared among the stages of the longest path: what each allows beyond the deadline of a mixer before it.
constexpr double kAllStaggersMs = 80;
constexpr double kLeastStaggerMs = 10;
constexpr double kLongestWaitMs = to_ms(wire::kMaxWait);
constexpr double kNever = 1e18;

void add_edge(wire::Plan& laid, size_t from, size_t to, uint32_t symbols) {
  laid.edges.push_back({static_cast<uint8_t>(from), static_cast<uint8_t>(to), static_cast<uint8_t>(symbols)});
}

void lay_out_stripes(const planner::Plan& plan, wire::Plan& laid) {
  size_t last = 1;
  for (const planner::Stripe& stripe : plan.stripes) last += stripe.route.size() - 2;
  laid.vertices = {plan.stripes.front().route.front()};
  for (const planner::Stripe& stripe : plan.stripes) {
    size_t before = 0;
    for (NodeId relay : std::span(stripe.route).subspan(1, stripe.route.size() - 2)) {
      add_edge(laid, before, laid.vertices.size(), stripe.symbols);
      before = laid.vertices.size();
      laid.vertices.push_back(relay);
    }
    add_edge(laid, before, last, stripe.symbols);
  }
  laid.vertices.push_back(plan.stripes.front().route.back());
}

/// Numbers the nodes so that every link runs forward. Links that the sender cannot reach, or that lead nowhere,
/// would carry nothing and are left out.
void lay_out_mixers(const network::Session& session, const planner::Plan& plan, wire::Plan& laid) {
  std::map<NodeId, bool> leads_on{{session.to, true}};
  laid.vertices = {session.to};
  const std::function<bool(NodeId)> visit = [&](NodeId node) {
    if (const auto known = leads_on.find(node); known != leads_on.end()) return known->second;
    bool useful = false;
    for (const planner::PlanLink& link : plan.links) {
      if (link.from == node && link.symbols > 0 && visit(link.to)) useful = true;
    }
    if (useful) laid.vertices.push_back(node);
    return leads_on[node] = useful;
  };
  visit(session.from);
  std::ranges::reverse(laid.vertices);
  const auto place = [&](NodeId node) -> size_t {
    return std::ranges::find(laid.vertices, node) - laid.vertices.begin();
  };
  for (const planner::PlanLink& link : plan.links) {
    if (link.symbols > 0 && std::max(place(link.from), place(link.to)) < laid.vertices.size()) {
      add_edge(laid, place(link.from), place(link.to), link.symbols);
    }
  }
}

/// For each way that z units can fail, which vertices do. The first is no failure.
std::vector<std::vector<bool>> failure_sets(const network::Network& network, const network::Session& session,
                                            const wire::Plan& plan) {
  std::vector<std::vector<bool>> sets{std::vector<bool>(plan.vertices.size())};
  if (!plan.recoded) return sets;
  const std::vector<NodeId> unit_of = planner::failure_unit_of(network, session.unit);
  std::map<NodeId, std::vector<size_t>> units;
  for (size_t vertex = 1; vertex + 1 < plan.vertices.size(); ++vertex) {
    units[unit_of[index(plan.vertices[vertex])]].push_back(vertex);
  }
  std::vector<uint32_t> sizes{0};
  for (const auto& [unit, vertices] : units) {
    for (size_t smaller = 0, known = sets.size(); smaller < known; ++smaller) {
      if (sizes[smaller] == session.z) continue;
      sets.push_back(sets[smaller]);
      sizes.push_back(sizes[smaller] + 1);
      for (size_t vertex : vertices) sets.back()[vertex] = true;
    }
  }
  return sets;
}

/// Works out deadlines in milliseconds from the sender's sending, one vertex after another. A mixer reckons that
/// moment from when the plan reached it, which errs on the late side if a failure lies on the fastest way.
class Stagger {
 public:
  Stagger(const network::Network& network, wire::Plan& plan, size_t generation_bytes, const Latency& latency,
          std::vector<std::vector<bool>> failed)
      : plan_(plan),
        failed_(std::move(failed)),
        inputs_(plan.vertices.size()),
        earliest_(plan.vertices.size()),
        repaired_(plan.vertices.size()),
        plan_arrives_(failed_.size(), std::vector<double>(plan.vertices.size())),
        sends_(plan_arrives_) {
    for (size_t number = 0; number < plan.edges.size(); ++number) {
      const wire::Edge& edge = plan.edges[number];
      const network::Link& link = network.link(*network.find_link(plan.vertices[edge.from], plan.vertices[edge.to]));
      const double bits = 8.0 * static_cast<double>(generation_bytes) * edge.symbols / plan.source_symbols;
      const double sending_ms = std::min(bits / (link.capacity_mbps * 1e3), kLongestWaitMs);
      mixer_slack_ms_ = std::clamp(kQueuedBits / (link.capacity_mbps * 1e3), mixer_slack_ms_, kMostMixerSlackMs);
      const double latency_ms =
          latency ? std::max(to_ms(latency(link.from, link.to)), link.latency_ms) : link.latency_ms;
      inputs_[edge.to].push_back({number, edge.from, link.latency_ms, latency_ms, latency_ms + sending_ms});
    }
    stagger_ms_ = std::max(kLeastStaggerMs, kAllStaggersMs / stages());
    for (size_t vertex = 1; vertex < plan.vertices.size(); ++vertex) schedule(vertex);
  }

  [[nodiscard]] Duration delay() const { return from_ms(sends_.front().back()); }
  [[nodiscard]] Duration repaired_delay() const { return from_ms(repaired_.back()); }
  [[nodiscard]] Duration worst_delay() const { return from_ms(deadline_); }
  /// When the receiver has every input that comes, with no failure and with the worst.
  [[nodiscard]] TimeToDecode last_input() const {
    double worst = 0;
    for (const std::vector<double>& sends : sends_) {
      for (const Input& input : inputs_.back()) {
        if (sends[input.from] < kNever) worst = std::max(worst, sends[input.from] + input.crossing_ms);
      }
    }
    return {delay(), from_ms(worst)};
  }

 private:
  struct Input {
    size_t edge = 0;
    size_t from = 0;
    /// By the map. If a relay could overstate this, it could bring deadlines forward by being quick.
    double least_ms = 0;
    double latency_ms = 0;
    double crossing_ms = 0;
  };

  [[nodiscard]] double soonest(const Input& input) const { return earliest_[input.from] + input.least_ms; }

  [[nodiscard]] double stages() const {
    std::vector<double> depth(inputs_.size());
    for (size_t vertex = 0; vertex < depth.size(); ++vertex) {
      for (const Input& input : inputs_[vertex]) depth[vertex] = std::max(depth[vertex], depth[input.from] + 1);
    }
    return depth.back();
  }

  void schedule(size_t vertex) {
    const double slack_ms = vertex + 1 == plan_.vertices.size() ? kReceiverSlackMs : mixer_slack_ms_;
    deadline_ = 0;
    earliest_[vertex] = kNever;
    for (const Input& input : inputs_[vertex]) {
      earliest_[vertex] = std::min(earliest_[vertex], soonest(input));
      const double repair_ms = wire::kRepairRoundTrips * 2 * input.latency_ms;
      const double leaves = std::max(repaired_[input.from], sends_.front()[input.from] + repair_ms);
      repaired_[vertex] = std::max(repaired_[vertex], leaves + input.crossing_ms);
      // A long queue and repeated repairs seldom meet, so their allowances overlap.
      deadline_ = std::max(
          {deadline_, sends_.front()[input.from] + input.crossing_ms + slack_ms, repaired_[vertex] + slack_ms / 2});
      // Another plan's generation may be ahead of it on the link.
      const double queued_ms = input.crossing_ms - input.latency_ms;
      for (const std::vector<double>& sends : sends_) {
        if (sends[input.from] < kNever)
          deadline_ = std::max(deadline_, sends[input.from] + input.crossing_ms + queued_ms + stagger_ms_);
      }
    }
    for (const Input& input : inputs_[vertex]) {
      plan_.edges[input.edge].wait_ms = static_cast<uint16_t>(std::min(deadline_ - soonest(input) + 1, kLongestWaitMs));
    }
    for (size_t set = 0; set < failed_.size(); ++set) {
      if (failed_[set][vertex]) {
        plan_arrives_[set][vertex] = sends_[set][vertex] = kNever;
      } else {
        follow(vertex, plan_arrives_[set], sends_[set]);
      }
    }
  }

  /// It sends when the last input is in, or else at its deadline.
  void follow(size_t vertex, std::vector<double>& plan_arrives, std::vector<double>& sends) const {
    double first = kNever;
    double last = 0;
    double deadline = kNever;
    plan_arrives[vertex] = kNever;
    for (const Input& input : inputs_[vertex]) {
      first = std::min(first, sends[input.from] + input.crossing_ms);
      last = std::max(last, sends[input.from] + input.crossing_ms);
      plan_arrives[vertex] = std::min(plan_arrives[vertex], plan_arrives[input.from] + input.latency_ms);
      deadline = std::min(deadline, plan_arrives[input.from] + input.latency_ms + plan_.edges[input.edge].wait_ms);
    }
    sends[vertex] = std::min(last, std::max(deadline, first + to_ms(wire::kLeastWait)));
  }

  wire::Plan& plan_;
  std::vector<std::vector<bool>> failed_;
  std::vector<std::vector<Input>> inputs_;
  std::vector<double> earliest_;
  /// When each vertex has all its inputs, if lost packets are repaired on any one link before it.
  std::vector<double> repaired_;
  /// For each failure set, the latest that each vertex gets the plan, and sends. `kNever` if nothing honest is sure
  /// to reach it.
  std::vector<std::vector<double>> plan_arrives_;
  std::vector<std::vector<double>> sends_;
  double mixer_slack_ms_ = kLeastMixerSlackMs;
  double stagger_ms_ = 0;
  double deadline_ = 0;
};

/// The latency of the slowest among the fewest quick stripes that survive the session's z.
Duration time_for_stripes(const network::Network& network, const network::Session& session, const planner::Plan& plan) {
  std::multimap<double, planner::Stripe> by_ms;
  for (const planner::Stripe& stripe : plan.stripes) by_ms.emplace(planner::latency_ms(network, stripe.route), stripe);
  std::vector<planner::Stripe> arrived;
  for (const auto& [ms, stripe] : by_ms) {
    arrived.push_back(stripe);
    const uint32_t needed = plan.source_symbols;
    if (thinnest_cut(network, session, planner::plan_of_stripes(needed, arrived), needed).symbols_left >= needed)
      return from_ms(ms);
  }
  return from_ms(by_ms.rbegin()->first);
}

/// Pushes one more symbol from this vertex to the last, along edges that have room or against those that carry some.
bool augment(const wire::Plan& plan, size_t vertex, std::vector<int>& room, std::vector<int>& flow,
             std::vector<bool>& seen) {
  if (vertex + 1 == plan.vertices.size()) return true;
  seen[vertex] = true;
  for (size_t number = 0; number < plan.edges.size(); ++number) {
    const wire::Edge& edge = plan.edges[number];
    const bool is_forward = edge.from == vertex && room[number] > 0;
    if (!is_forward && (edge.to != vertex || flow[number] == 0)) continue;
    const size_t next = is_forward ? edge.to : edge.from;
    if (seen[next] || !augment(plan, next, room, flow, seen)) continue;
    room[number] -= is_forward ? 1 : -1;
    flow[number] += is_forward ? 1 : -1;
    return true;
  }
  return false;
}

}  // namespace

bool carries_a_generation(const wire::Plan& plan, std::vector<int> room) {
  std::vector<int> flow(room.size());
  for (uint32_t symbols = 0; symbols < plan.source_symbols; ++symbols) {
    std::vector<bool> seen(plan.vertices.size());
    if (!augment(plan, 0, room, flow, seen)) return false;
  }
  return true;
}

Layout lay_out(const network::Network& network, const network::Session& session, const planner::Plan& plan,
               size_t generation_bytes, const Latency& latency) {
  wire::Plan laid;
  laid.source_symbols = plan.source_symbols;
  laid.recoded = plan.kind == planner::PlanKind::kRecoded;
  if (laid.recoded) {
    lay_out_mixers(session, plan, laid);
  } else {
    lay_out_stripes(plan, laid);
  }
  const Stagger stagger(network, laid, generation_bytes, latency, failure_sets(network, session, laid));
  return {laid, stagger.delay(), stagger.repaired_delay(), stagger.worst_delay()};
}

TimeToDecode time_to_decode(const network::Network& network, const network::Session& session,
                            const planner::Plan& plan) {
  if (plan.kind == planner::PlanKind::kStripes) {
    network::Session unharmed = session;
    unharmed.z = 0;
    return {time_for_stripes(network, unharmed, plan), time_for_stripes(network, session, plan)};
  }
  wire::Plan laid = lay_out(network, session, plan, 0).plan;
  return Stagger(network, laid, 0, {}, failure_sets(network, session, laid)).last_input();
}

}  // namespace relaymesh::protocol
