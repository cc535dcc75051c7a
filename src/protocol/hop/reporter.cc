#include "protocol/hop/reporter.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

/// A new link that has not come up by then is down.
constexpr Duration kFirstConnectTime = 1s;
/// Each failure within this time of the last doubles the hold-down.
constexpr Duration kFlapMemory = 30s;
constexpr Duration kLeastHoldDown = 50ms;
/// A session that was refused must be back within two seconds of its cut's healing.
constexpr Duration kLongestHoldDown = 1s;
/// Links that fail together go in one piece of news.
constexpr Duration kGatherFor = 2ms;
/// Only the ledger waits for these. The second is less than a relay that drains stays quiet for before it exits.
constexpr Duration kGatherTopUpsFor = 1s;
constexpr Duration kGatherTopUpsWhileDraining = 300ms;
/// Round trips drift, so they only ride on news and answers that are sent anyway.
constexpr Duration kRemeasureAfter = 5s;
/// But the end of a slow spell is news, since gateways wait longer for every trace across a slow link.
constexpr Duration kRecheckSlowAfter = 2s;
constexpr Duration kLeastExcess = 10ms;
/// Restarts and members of one bank.
constexpr ptrdiff_t kMaxBootsWatching = 64;

}  // namespace

Reporter::Reporter(NodeContext& context, Courier& courier, const wire::Links& links)
    : context_(context),
      courier_(courier),
      measured_(links),
      announcements_(wire::kNewsPerSecond, 2 * wire::kNewsPerSecond),
      timer_(context.runtime, [this] { review(); }),
      top_ups_timer_(context.runtime, [this] { tell_top_ups(); }) {
  on_new_map();
}

void Reporter::on_new_map() {
  std::map<NodeId, Link> kept;
  for (const NodeId neighbour : context_.network().neighbours(context_.self())) {
    const auto known = links_.find(neighbour);
    kept[neighbour] = known != links_.end() ? known->second : Link{.settles = context_.now() + kFirstConnectTime};
  }
  links_ = std::move(kept);
  // Its key may have changed.
  signed_at_.reset();
  timer_.set_within(kGatherFor);
}

void Reporter::on_link(NodeId neighbour, bool works) {
  const auto found = links_.find(neighbour);
  if (found == links_.end() || std::exchange(found->second.works, works) == works) return;
  Link& link = found->second;
  const Instant now = context_.now();
  if (!works) {
    const bool flaps = link.failed && now - *link.failed < kFlapMemory;
    link.hold_down = flaps ? std::clamp(2 * link.hold_down, kLeastHoldDown, kLongestHoldDown) : Duration{};
    link.failed = now;
  }
  link.settles = works ? now + link.hold_down : now;
  timer_.set_within(kGatherFor);
}

void Reporter::drain() {
  draining_ = has_news_ = true;
  top_ups_timer_.set_within(kGatherTopUpsWhileDraining);
  signed_at_.reset();
  review();
}

void Reporter::review() {
  const Instant now = context_.now();
  for (auto& [neighbour, link] : links_) {
    if (link.said_down != link.works) continue;
    if (link.settles > now) {
      timer_.set_by(link.settles);
      continue;
    }
    link.said_down = !link.works;
    has_news_ = true;
    signed_at_.reset();
  }
  if (has_quickened()) {
    has_news_ = true;
    signed_at_.reset();
  } else if (!signed_.state.slow.empty()) {
    timer_.set_within(kRecheckSlowAfter);
  }
  std::erase_if(watchers_, [&](const auto& entry) { return entry.second.expires < now; });
  if (has_news_ && is_watched() && !announcements_.take(now))
    return timer_.set_within(from_seconds(1 / wire::kNewsPerSecond));
  if (!std::exchange(has_news_, false)) return;
  for (const auto& [gateway, watcher] : watchers_) tell(watcher, current_state());
}

bool Reporter::has_quickened() const {
  return std::ranges::any_of(signed_.state.slow, [&](const wire::SlowLink& said) {
    if (!links_.contains(said.neighbour)) return false;
    const std::optional<Duration> measured = measured_.measures(said.neighbour).round_trip;
    return measured && *measured < said.round_trip_ms * 1ms * 2 / 3;
  });
}

std::vector<wire::SlowLink> Reporter::slow_links() const {
  std::vector<wire::SlowLink> slow;
  for (const auto& [neighbour, link] : links_) {
    const network::Network& network = context_.network();
    const Duration by_map = from_ms(2 * network.link(*network.link_between(context_.self(), neighbour)).latency_ms);
    const Duration measured = std::min(measured_.measures(neighbour).round_trip.value_or(by_map), wire::kMaxWait);
    if (link.works && measured - by_map > std::max(by_map / 4, kLeastExcess) && slow.size() < wire::kMaxNewsLinks)
      slow.push_back({neighbour, static_cast<uint16_t>(measured / 1ms)});
  }
  return slow;
}

const wire::SignedLinkState& Reporter::current_state() {
  if (signed_at_ && context_.now() - *signed_at_ < kRemeasureAfter) return signed_;
  wire::LinkState state{{context_.clock.read(), signed_.state.stamp.count + 1}, draining_, {}, slow_links()};
  for (const auto& [neighbour, link] : links_) {
    if (link.said_down && state.down.size() < wire::kMaxNewsLinks) state.down.push_back(neighbour);
  }
  if (!signed_at_ || state.slow != signed_.state.slow) {
    signed_.signature = context_.keyring.identity().sign(wire::kLinkStatePurpose, wire::signed_bytes(state));
    signed_.state = std::move(state);
  }
  signed_at_ = context_.now();
  if (!signed_.state.slow.empty()) timer_.set_within(kRecheckSlowAfter);
  return signed_;
}

void Reporter::tell(const Watcher& watcher, wire::SignedLinkState news) {
  news.watch = watcher.watch.serial;
  const Bytes body = wire::encode(news);
  for (const wire::Route& route : watcher.watch.routes) {
    if (context_.queues.connection(route[1]) != 0) courier_.send(route, body, wire::Cargo::kNews, watcher.member);
  }
}

void Reporter::on_top_up(const Flow& flow, NodeId neighbour, size_t bytes) {
  auto& untold = top_ups_[flow.from];
  wire::TopUps& sent = untold.try_emplace({flow.to, neighbour}, wire::TopUps{flow.to, neighbour}).first->second;
  ++sent.frames;
  sent.bytes += bytes;
  if (untold.size() >= wire::kMaxNewsLinks) return tell_top_ups();
  top_ups_timer_.set_within(draining_ ? kGatherTopUpsWhileDraining : kGatherTopUpsFor);
}

void Reporter::tell_top_ups() {
  for (const auto& [gateway, untold] : std::exchange(top_ups_, {})) {
    wire::SignedLinkState news = current_state();
    news.top_ups_serial = ++top_ups_serial_;
    for (const auto& [key, sent] : untold) news.top_ups.push_back(sent);
    for (const auto& [key, watcher] : watchers_) {
      if (key.first == gateway) tell(watcher, news);
    }
  }
}

void Reporter::on_watch(const wire::Envelope& envelope) {
  const NodeId gateway = envelope.route.front();
  auto watch = wire::parse_watch(envelope.body);
  if (!watch) return context_.tally.drop(Drop::kMalformed);
  for (wire::Route& route : watch->routes) {
    if (route.front() != gateway || route.back() != context_.self()) return context_.tally.drop(Drop::kMisrouted);
    std::ranges::reverse(route);
  }
  const std::pair key(gateway, envelope.stamp.sent.boot);
  const auto known = watchers_.find(key);
  // Each watch comes by several routes.
  if (known != watchers_.end() && known->second.watch.serial >= watch->serial) return;
  if (known == watchers_.end()) make_room_for(gateway);
  const Watcher& watcher =
      watchers_[key] = {std::move(*watch), context_.now() + wire::kWatchLifetime, wire::member_of(envelope)};
  if (watcher.watch.wants_answer || !current_state().state.is_empty()) tell(watcher, current_state());
}

void Reporter::make_room_for(NodeId gateway) {
  const auto first = watchers_.lower_bound({gateway, 0});
  const auto end = watchers_.upper_bound({gateway, UINT32_MAX});
  if (std::distance(first, end) < kMaxBootsWatching) return;
  watchers_.erase(std::ranges::min_element(first, end, {}, [](auto& entry) { return entry.second.expires; }));
}

}  // namespace relaymesh::protocol
