#include "simulator/load/overload.h"

#include <malloc.h>

#include <cmath>

#include "simulator/load/service.h"

namespace relaymesh::simulator {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLongestHardship = 40s;
constexpr Duration kLongestRecovery = 200s;
/// What may wait for a link: this long at the map's rate, and so much for each session.
constexpr Duration kQueueTime = 2s;
constexpr double kQueueBytesOfASession = 2 << 20;
/// A session that cannot avoid a narrow link keeps its reserved rate there, until it has used up its bank's room.
constexpr double kRoomBytesOfASession = 66 << 20;
/// After this long with no traffic, the heap has grown by at most so much for each node.
constexpr Duration kTimeToForget = 2 * wire::kPlanIdleTime;
constexpr size_t kKeptBytesOfANode = 256 << 10;

size_t heap_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

class Overload {
 public:
  Overload(uint64_t seed, const Reading& reading)
      : scenario_(scenario_of(seed)),
        random_(Random::from_seed(~seed)),
        crowd_(draw_crowd(random_)),
        bad_(draw_bad_relays(scenario_, crowd_, random_)),
        mesh_(crowd_.network, seed,
              random_.below(8) == 0 ? std::optional(testing::PacketFaults{.loss = 0.001}) : std::nullopt),
        log_(mesh_.time, reading) {}

  Outcome run() {
    log_.note("z = {}, {} relays, {} links of {:.1f} Mbit/s", crowd_.z, crowd_.relays.size(),
              mesh_.has_packets() ? "real" : "ideal", crowd_.link_mbps);
    for (const std::vector<NodeId>& kind : {crowd_.relays, crowd_.banks}) {
      for (const NodeId node : kind) nodes_.start(node);
      mesh_.time.run_for(2500ms);
    }
    mesh_.time.run_for(log_.reading().delay);
    const size_t heap_before = heap_bytes();
    offer_traffic();
    hardships_.begin(scenario_, bad_);
    for (const Instant end = log_.now() + kLongestHardship; log_.now() < end && !is_delivered() && tick();)
      service_.check(kTick, bad_);
    service_.check_throughput();
    settle();
    if (!log_.violation()) check_heap(heap_before);
    return outcome();
  }

 private:
  /// Each session is offered what it can carry in about ten seconds: at once, or in uneven batches at up to three times
  /// that rate. But some, never the first, send less than they have reserved.
  void offer_traffic() {
    std::vector<planner::Plan> plans;
    plans.reserve(crowd_.advice.size());
    for (const planner::Advice& advice : crowd_.advice) plans.push_back(advice.plans.front());
    const std::vector<double> rates = fair_mbps(crowd_, plans, hardships_.capacities());
    const double seconds = between(random_, 6, 12);
    for (size_t session = 0; session < rates.size(); ++session) {
      const bool is_light = session > 0 && random_.below(4) == 0;
      const double rate = bytes_per_second(is_light ? crowd_.advice[session].reserved_mbps / 2 : rates[session]);
      const double haste = is_light ? 1 : any_of(random_, std::array{1.5, 2.0, 3.0, 1000.0});
      const Instant start = log_.now() + from_seconds(any_of(random_, std::array{0.0, 0.0, between(random_, 0, 4)}));
      for (double offered_s = 0; offered_s < seconds;) {
        const double batch_s = 2 * std::pow(0.002, random_.fraction());
        last_offer_ = std::max(last_offer_, start + from_seconds(offered_s / haste));
        mesh_.time.schedule(start + from_seconds(offered_s / haste), [=, this] {
          nodes_.process(crowd_.advice[session].from).post([=, this] {
            nodes_.streams[session].offer(static_cast<uint64_t>(1 + rate * batch_s));
          });
        });
        offered_s += batch_s;
      }
    }
  }

  [[nodiscard]] bool is_delivered() const {
    return log_.now() > last_offer_ + 1s &&
           std::ranges::all_of(nodes_.streams, [](const Stream& stream) { return stream.backlog() == 0; });
  }

  /// Returns whether all is still well.
  bool tick() {
    mesh_.time.run_for(kTick);
    if (++ticks_ % 5 == 0) {
      check_queues();
      describe_sessions();
    }
    return !log_.violation();
  }

  void describe_sessions() {
    for (size_t session = 0; session < crowd_.advice.size() && log_.is_verbose(); ++session) {
      const planner::Advice& advice = crowd_.advice[session];
      const protocol::SessionReport report = nodes_.endpoint(advice.from).session(advice.to);
      std::string links;
      for (const planner::PlanLink& link : report.plan.links)
        links += fmt::format(" {}>{}:{}", index(link.from), index(link.to), link.symbols);
      log_.note("{}>{} of {:.2f} Mbit/s: {} kB delivered, {} wait, {} in flight, held by {}; k = {},{}",
                index(advice.from), index(advice.to), advice.reserved_mbps, nodes_.streams[session].delivered() / 1000,
                nodes_.streams[session].backlog() / 1000, report.in_flight_bytes / 1000, protocol::name(report.held_by),
                report.plan.source_symbols, links);
    }
  }

  void check_queues() {
    for (size_t place = 0; place < crowd_.network.nodes().size(); ++place) {
      const auto node = static_cast<NodeId>(place);
      if (bad_.contains(node)) continue;
      for (const protocol::LinkCounters& link : nodes_.counters(node).links) {
        if (link.queued_bytes == 0) continue;
        log_.note("{} kB are queued for {}>{}", link.queued_bytes / 1000, place, index(link.neighbour));
        const LinkId id = *crowd_.network.find_link(node, link.neighbour);
        const double mbps = crowd_.network.link(id).capacity_mbps;
        const double each =
            hardships_.may_fall_short(id) || bad_.contains(link.neighbour) || hardships_.has_stopped(link.neighbour)
                ? kRoomBytesOfASession
                : kQueueBytesOfASession;
        const double most =
            bytes_per_second(mbps) * to_seconds(kQueueTime) + each * static_cast<double>(crowd_.advice.size());
        log_.demand(static_cast<double>(link.queued_bytes) <= most, Property::kMemory,
                    "{} has {} kB queued for a link of {:.1f} Mbit/s to {}", place, link.queued_bytes / 1000, mbps,
                    index(link.neighbour));
      }
    }
  }

  void settle() {
    log_.note("CALM");
    hardships_.calm();
    for (const NodeId relay : bad_) nodes_.misbehave(relay, std::nullopt);
    const Instant end = log_.now() + kLongestRecovery;
    while (log_.now() < end && !(is_delivered() && carriage_.is_settled()) && tick()) continue;
    log_.demand(is_delivered(), Property::kProgress, "a stream was never delivered");
    if (carriage_.is_settled()) return;
    auto [node, what] = carriage_.oldest_debt();
    for (const auto& [reason, count] : nodes_.counters(node).dropped_frames) {
      if (count > 0) what += fmt::format("; {} {}", count, reason);
    }
    log_.demand(false, Property::kCarriage, "{} {}", index(node), what);
  }

  void check_heap(size_t before) {
    const size_t most = before + kKeptBytesOfANode * crowd_.network.nodes().size();
    for (const Instant end = log_.now() + kTimeToForget; log_.now() < end && heap_bytes() > most;) {
      mesh_.time.run_for(10s);
      carriage_.forget();
    }
    log_.demand(heap_bytes() <= most, Property::kMemory, "{} kB more are in use than before the traffic",
                (heap_bytes() - before) / 1000);
  }

  Outcome outcome() {
    Outcome outcome{.violation = log_.violation(),
                    .fingerprint = nodes_.fingerprint(),
                    .longest_stall = service_.longest_stall,
                    .longest_wait = carriage_.longest_wait,
                    .most_behind = service_.most_behind,
                    .share_carried = service_.share_carried()};
    for (const planner::Advice& advice : crowd_.advice) {
      const protocol::SessionReport report = nodes_.endpoint(advice.from).session(advice.to);
      outcome.totals.generations += report.generations;
      outcome.totals.recoded_generations += report.recoded_generations;
      outcome.totals.resent_generations += report.resent_generations;
    }
    return outcome;
  }

  Scenario scenario_;
  Random random_;
  const Crowd crowd_;
  const std::set<NodeId> bad_;
  testing::VirtualMesh mesh_;
  Log log_;
  Carriage carriage_{bad_, log_};
  Nodes nodes_{mesh_, crowd_, carriage_, log_};
  Hardships hardships_{mesh_, crowd_, nodes_, log_};
  Service service_{crowd_, nodes_, hardships_, log_};
  Instant last_offer_;
  uint64_t ticks_ = 0;
};

}  // namespace

Outcome simulate_overload(uint64_t seed, const Reading& reading) { return Overload(seed, reading).run(); }

}  // namespace relaymesh::simulator
