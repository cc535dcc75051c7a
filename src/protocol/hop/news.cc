#include "protocol/hop/news.h"

#include <utility>

#include "planner/failure_units.h"
#include "planner/routes.h"

namespace relaymesh::protocol {
namespace {

/// A watch outlasts the loss of the next.
constexpr Duration kRenewAfter = wire::kWatchLifetime * 2 / 5;
/// Early watches are spaced by twice as much each time, since a liar can prompt them.
constexpr Duration kFirstRetryGap = 100ms;
/// A node that has drained says nothing when it is back, unless it is asked.
constexpr Duration kAskDrainingEvery = 5s;
/// For a dial and a hold-down. A node that still says that a neighbour is down may have restarted, and tell no one.
constexpr Duration kTimeToTakeBack = 2s;
constexpr size_t kWatchesRemembered = 8;
/// Each needs a search for routes, and a burst's first plans name many nodes at once.
constexpr int kWatchesAtOnce = 4;
constexpr Duration kPause = 1ms;
constexpr int kMostLatencyFactor = 3;
constexpr Duration kMostLatencyExtra = 25ms;

/// One route after another. The planner's exact search would take too long for every node that is watched.
std::vector<wire::Route> apart_by_carrier(const planner::PricedGraph& graph, planner::RouteQuery query) {
  const std::vector<NodeId> unit_of = planner::failure_unit_of(graph.network(), network::FailureUnit::kCarrier);
  planner::Conditions avoiding = *query.avoiding;
  query.avoiding = &avoiding;
  std::vector<wire::Route> routes;
  for (size_t left = std::exchange(query.most, 1); left > 0; --left) {
    std::vector<wire::Route> found = planner::disjoint_routes(graph, query);
    if (found.empty()) break;
    const wire::Route& route = routes.emplace_back(std::move(found.front()));
    // No relay can stop what comes by a link of its own.
    if (route.size() == 2) return {route};
    for (const NodeId relay : std::span(route).subspan(1, route.size() - 2)) {
      for (size_t other = 0; other < unit_of.size(); ++other) {
        if (unit_of[other] == unit_of[index(relay)]) avoiding.closed_relays.insert(static_cast<NodeId>(other));
      }
    }
    avoiding.closed_relays.erase(query.to);
  }
  return routes;
}

}  // namespace

NewsTable::NewsTable(NodeContext& context, Courier& courier, NewsListener* listener)
    : context_(context),
      courier_(courier),
      listener_(listener),
      // So that news for an earlier process answers no watch of this one.
      serial_(context.runtime.random().next() >> 30),
      timer_(context.runtime, [this] { on_timer(); }) {}

std::shared_ptr<void> NewsTable::watch(NodeId node, uint32_t z, network::FailureUnit unit,
                                       const network::Policy& policy) {
  Watched& watched = watched_.try_emplace(node, Watched{.due = context_.now()}).first->second;
  // The lookout may have to take other routes.
  if (ask_lookout && (z > watched.z || unit > watched.unit)) watched.due = context_.now();
  watched.z = std::max(watched.z, z);
  watched.unit = std::max(watched.unit, unit);
  if (!policy.empty() && std::ranges::count(watched.policies, policy) == 0) {
    watched.policies.push_back(policy);
    // News comes by the routes of the last watch.
    watched.due = context_.now();
  }
  watched.wanted_until = context_.now() + kRenewAfter;
  watched.due =
      std::min(watched.due, watched.watches.empty() ? context_.now() : watched.watches.back().when + kRenewAfter);
  timer_.set_by(watched.due);
  std::shared_ptr<void> holder = watched.holder.lock();
  if (!holder) watched.holder = holder = std::make_shared<char>();
  return holder;
}

const wire::LinkState* NewsTable::state_of(NodeId node) const {
  if (const auto copy = copies_.find(node); copy != copies_.end()) return &copy->second;
  const auto found = watched_.find(node);
  return found == watched_.end() ? nullptr : &found->second.state;
}

void NewsTable::copy_state(NodeId node, const wire::LinkState& state) {
  state.is_empty() ? void(copies_.erase(node)) : void(copies_[node] = state);
}

bool NewsTable::is_down(NodeId a, NodeId b) const {
  const auto says_so = [this](NodeId reporter, NodeId neighbour) {
    const wire::LinkState* state = state_of(reporter);
    return state != nullptr && std::ranges::binary_search(state->down, neighbour);
  };
  return says_so(a, b) || says_so(b, a);
}

bool NewsTable::is_draining(NodeId node) const {
  const wire::LinkState* state = state_of(node);
  return state != nullptr && state->draining;
}

Duration NewsTable::latency(NodeId a, NodeId b) const {
  const auto link = context_.network().link_between(a, b);
  const Duration by_map = link ? from_ms(context_.network().link(*link).latency_ms) : Duration{};
  Duration latency = by_map;
  for (const auto& [reporter, neighbour] : {std::pair(a, b), std::pair(b, a)}) {
    const wire::LinkState* state = state_of(reporter);
    if (state == nullptr) continue;
    const auto slow = std::ranges::find(state->slow, neighbour, &wire::SlowLink::neighbour);
    if (slow != state->slow.end()) latency = std::max<Duration>(latency, slow->round_trip_ms * 500us);
  }
  return std::min(latency, kMostLatencyFactor * by_map + kMostLatencyExtra);
}

std::vector<wire::Route> NewsTable::routes_to(NodeId node, const Watched& watched) {
  const network::Network& network = context_.network();
  if (map_ != context_.keyring.map()) {
    graph_.emplace(network, planner::Conditions{}, true);
    map_ = context_.keyring.map();
  }
  planner::Conditions avoiding;
  const auto avoid = [&](NodeId a, NodeId b) {
    for (const auto link : {network.find_link(a, b), network.find_link(b, a)}) {
      if (link) avoiding.closed_links.insert(*link);
    }
  };
  for (const NodeId neighbour : network.neighbours(context_.self())) {
    if (context_.queues.connection(neighbour) == 0) avoid(context_.self(), neighbour);
  }
  // What was said of the node's own links is what the watch is to bring up to date.
  for (const auto& [reporter, other] : watched_) {
    if (reporter == node) continue;
    if (other.state.draining) avoiding.closed_relays.insert(reporter);
    for (const NodeId neighbour : other.state.down) {
      if (neighbour != node) avoid(reporter, neighbour);
    }
  }
  for (const network::Policy& policy : watched.policies) {
    // Such a one was a session's under an earlier map.
    if (!policy.allows(network.node(node)) && network.is_relay(node)) continue;
    for (size_t place = 0; place < network.nodes().size(); ++place) {
      const auto other = static_cast<NodeId>(place);
      if (network.is_relay(other) && !policy.allows(network.node(other))) avoiding.closed_relays.insert(other);
    }
  }
  const size_t most = std::min<size_t>(watched.z + 1, wire::kMaxNewsRoutes);
  const planner::RouteQuery query{context_.self(), node, most, network::FailureUnit::kRelay, true, &avoiding};
  std::vector<wire::Route> routes;
  if (watched.unit == network::FailureUnit::kCarrier) routes = apart_by_carrier(*graph_, query);
  if (routes.size() < most) routes = planner::disjoint_routes(*graph_, query);
  std::erase_if(routes, [](const wire::Route& route) { return route.size() > wire::kMaxNewsRouteNodes; });
  return routes;
}

void NewsTable::send_watch(NodeId node, Watched& watched) {
  const Instant now = context_.now();
  if (!watched.watches.empty() && now - watched.watches.back().when > 4 * watched.retry_gap) watched.retry_gap = {};
  if (watched.watches.size() == kWatchesRemembered) watched.watches.pop_front();
  watched.watches.push_back({++serial_, now});
  if (ask_lookout) {
    // In good time, since the lookout holds the watch for only so long.
    watched.due = now + kRenewAfter / 2;
    return ask_lookout([node, z = watched.z, unit = watched.unit, policies = watched.policies](NewsTable& table) {
      table.watch(node, z, unit);
      for (const network::Policy& policy : policies) table.watch(node, z, unit, policy);
    });
  }
  watched.due = now + (watched.state.draining ? kAskDrainingEvery : kRenewAfter);
  const wire::Watch watch{serial_, !watched.state.is_empty(), routes_to(node, watched)};
  const Bytes body = wire::encode(watch);
  for (const wire::Route& route : watch.routes)
    listener_->on_news_traffic(courier_.send(route, body, wire::Cargo::kWatch, context_.member));
  if (watch.routes.empty()) retry(watched);
}

void NewsTable::retry(Watched& watched) {
  if (watched.watches.empty()) return;
  const Duration gap = std::clamp(2 * watched.retry_gap, kFirstRetryGap, kRenewAfter);
  const Instant when = std::max(watched.watches.back().when + gap, context_.now());
  if (when >= watched.due) return;
  watched.retry_gap = gap;
  watched.due = when;
  timer_.set_by(when);
}

void NewsTable::on_back(NodeId node) {
  if (ask_lookout) return ask_lookout([node](NewsTable& table) { table.on_back(node); });
  if (const auto found = watched_.find(node); found != watched_.end()) retry(found->second);
  for (auto& [reporter, watched] : watched_) {
    if (watched.owes_news_by || !std::ranges::binary_search(watched.state.down, node)) continue;
    watched.owes_news_by = context_.now() + kTimeToTakeBack;
    timer_.set_by(*watched.owes_news_by);
  }
}

void NewsTable::on_link_state(const wire::Envelope& envelope) {
  const NodeId node = envelope.route.front();
  auto news = wire::parse_link_state(envelope.body);
  if (!news) return context_.tally.drop(Drop::kMalformed);
  const auto found = watched_.find(node);
  if (found == watched_.end()) return context_.tally.drop(Drop::kUnasked);
  Watched& watched = found->second;
  const auto watch = std::ranges::find(watched.watches, news->watch, &Sent::serial);
  if (watch == watched.watches.end() || context_.now() - watch->when >= wire::kWatchLifetime)
    return context_.tally.drop(Drop::kUnasked);
  listener_->on_news_traffic(envelope);
  if (const std::pair told(watch->serial, news->top_ups_serial);
      !news->top_ups.empty() && told > watched.top_ups_told) {
    watched.top_ups_told = told;
    for (const wire::TopUps& sent : news->top_ups) listener_->on_top_ups(node, sent);
  }

  const auto order = [](uint64_t serial, const wire::Stamp& stamp) {
    return std::tuple(serial, stamp.sent.unix_s, stamp.count);
  };
  if (order(watch->serial, news->state.stamp) <= order(watched.answered.serial, watched.state.stamp)) return;
  if (news->state.stamp != watched.state.stamp) {
    if (!watched.changes.take(context_.now())) return context_.tally.drop(Drop::kOverBudget);
    if (!context_.keyring.signing_key(node, wire::kLinkStatePurpose, wire::signed_bytes(news->state), news->signature))
      return context_.tally.drop(Drop::kBadMac);
  }
  watched.answered = *watch;
  timer_.set_by(watch->when + wire::kWatchLifetime);
  if (news->state.stamp != watched.state.stamp) adopt(node, watched, std::move(news->state));
}

void NewsTable::adopt(NodeId node, Watched& watched, wire::LinkState state) {
  // A node's word counts only against its own links.
  std::erase_if(state.down, [&](NodeId neighbour) { return !context_.network().link_between(node, neighbour); });
  state.draining = state.draining && context_.network().is_relay(node);
  watched.owes_news_by.reset();
  const wire::LinkState old = std::exchange(watched.state, state);
  if (on_state) on_state(node, state);
  for (const NodeId neighbour : state.down) {
    if (!std::ranges::binary_search(old.down, neighbour)) listener_->on_news({node, neighbour, News::Kind::kDown});
  }
  for (const NodeId neighbour : old.down) {
    if (std::ranges::binary_search(state.down, neighbour)) continue;
    on_back(neighbour);
    listener_->on_news({node, neighbour, News::Kind::kUp});
  }
  if (state.draining == old.draining) return;
  if (state.draining) {
    watched.due = std::min(watched.due, context_.now() + kAskDrainingEvery);
    timer_.set_by(watched.due);
  }
  listener_->on_news({node, node, state.draining ? News::Kind::kDraining : News::Kind::kServing});
}

void NewsTable::on_timer() {
  const Instant now = context_.now();
  int sent = 0;
  for (auto entry = watched_.begin(); entry != watched_.end();) {
    auto& [node, watched] = *entry;
    const Instant lapses = watched.answered.when + wire::kWatchLifetime;
    if (!watched.state.is_empty() && lapses <= now) adopt(node, watched, {});
    if (watched.owes_news_by && *watched.owes_news_by <= now) {
      watched.owes_news_by.reset();
      retry(watched);
    }
    if (watched.owes_news_by) timer_.set_by(*watched.owes_news_by);
    const bool is_wanted = !watched.holder.expired() || now < watched.wanted_until;
    if (watched.due <= now && !is_wanted && watched.state.is_empty()) {
      entry = watched_.erase(entry);
      continue;
    }
    if (watched.due <= now && sent < kWatchesAtOnce) {
      // A node that no plan crosses is asked only whether it still drains, and its other words are left to lapse.
      if (is_wanted || watched.state.draining) {
        send_watch(node, watched);
        ++sent;
      } else {
        watched.due = lapses;
      }
    }
    timer_.set_by(std::max(watched.state.is_empty() ? watched.due : std::min(watched.due, lapses), now + kPause));
    ++entry;
  }
}

}  // namespace relaymesh::protocol
