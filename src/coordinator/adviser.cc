#include "coordinator/adviser.h"

#include <future>

#include "base/threads.h"
#include "io/log.h"
#include "network/signed_map.h"
#include "node/messages.h"
#include "planner/baselines.h"
#include "planner/by_name.h"

namespace relaymesh::coordinator {
namespace {

constexpr Duration kThreadRetryTime = 1s;

using TierPtr = std::shared_ptr<const Tier>;

TierPtr make_tier(const PlanningSettings& settings, const network::Map& map, PricedAllocation priced, bool is_final) {
  std::vector<std::vector<planner::Advice>> by_sender(map.network.nodes().size());
  for (const planner::Verdict& verdict : priced.allocation.verdicts) {
    if (!verdict.advice) continue;
    by_sender[index(verdict.advice->from)].emplace_back(*verdict.advice).may_recode = settings.recoding;
  }
  auto tier = std::make_shared<Tier>(Tier{std::move(priced), is_final});
  const crypto::Digest digest = network::advice_digest(map);
  for (size_t place = 0; place < by_sender.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (map.network.is_relay(id)) continue;
    const Bytes message = node::encode(node::AdviceMessage{digest, std::move(by_sender[place])});
    tier->banks[id] = {Buffer::copy_of(message), node::advice_tag(message)};
  }
  return tier;
}

std::vector<double> price_three_copies(const network::Network& network, const planner::Conditions& conditions,
                                       const std::stop_token& stop) {
  const planner::PricedGraph graph(network, conditions);
  std::vector<double> prices;
  for (const network::Session& session : network.sessions()) {
    if (stop.stop_requested()) break;
    prices.push_back(planner::baselines(graph, session).three_copies_per_gb);
  }
  return prices;
}

void allocate(const PlanningSettings& settings, const network::Map& map, const std::stop_token& stop,
              const std::function<void(TierPtr)>& publish) {
  if (auto cached = find_cached(settings, map)) return publish(make_tier(settings, map, std::move(*cached), true));

  const planner::Conditions conditions = planner::conditions_of(map);
  auto three_copies = std::async(std::launch::async | std::launch::deferred,
                                 [&] { return price_three_copies(map.network, conditions, stop); });
  planner::Trails trails;
  const auto on_stripes = [&](const planner::Allocation& stripes) {
    publish(make_tier(settings, map, {stripes}, false));
    if (settings.recoding) trails = find_trails(settings);
  };
  PricedAllocation priced{planner::allocate_by_name(map.network, {.recoding = settings.recoding,
                                                                  .threads = settings.threads,
                                                                  .conditions = conditions,
                                                                  .on_stripes = on_stripes,
                                                                  .stop = stop,
                                                                  .trails = &trails}),
                          three_copies.get()};
  if (stop.stop_requested()) return;
  const Status cached = cache(settings, map, priced).and_then([&] {
    return settings.recoding ? keep_trails(settings, trails) : Status();
  });
  if (!cached) io::log_error("write_failed", {{"reason", cached.error().message}});
  io::log_info("sessions_planned", {{"searched", trails.searched}, {"untouched", trails.retraced}});
  publish(make_tier(settings, map, std::move(priced), true));
}

}  // namespace

Adviser::Adviser(io::EventLoop& loop, PlanningSettings settings, Task advised)
    : loop_(loop), settings_(std::move(settings)), advised_(std::move(advised)) {}

void Adviser::set_map(network::MapPtr map) {
  const crypto::Digest digest = network::advice_digest(*map);
  if (digest == planning_digest_) return;
  planning_digest_ = digest;
  map_ = std::move(map);
  tier_ = nullptr;
  current_map_.renew();
  if (worker_.joinable()) {
    worker_.request_stop();
  } else {
    start();
  }
}

void Adviser::start() {
  retry_timer_.cancel();
  auto take = current_map_.guard([this, started = loop_.now()](const TierPtr& tier) {
    tier_ = tier;
    io::log_info("advice_ready", {{"tier", tier->is_final ? "final" : "stripes"},
                                  {"seconds", fmt::format("{:.2f}", to_seconds(loop_.now() - started))}});
    advised_();
  });
  auto ended = lifetime_.guard([this] {
    const bool superseded = worker_.get_stop_token().stop_requested();
    worker_.join();
    if (superseded) start();
  });
  auto worker = start_thread(
      "planning", [&loop = loop_, settings = settings_, map = map_, take, ended](const std::stop_token& stop) {
        allocate(settings, *map, stop, [&](TierPtr tier) { loop.post(std::bind_front(take, tier)); });
        loop.post(ended);
      });
  if (worker) {
    worker_ = std::move(*worker);
  } else {
    io::log_warning("thread_unavailable", {{"reason", worker.error().message}});
    retry_timer_.set_after(kThreadRetryTime);
  }
}

}  // namespace relaymesh::coordinator
