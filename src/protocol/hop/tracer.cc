#include "protocol/hop/tracer.h"

#include <utility>

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxPendingPerOrigin = 4096;
/// Several pings have gone unanswered by then, which no chance loss explains.
constexpr Duration kLongOverdue = 300ms;
/// How long after a short answer a hop still passes on a fuller one: for as long as the next would accept the trace.
/// A relay that is far behind has no other way to show that it works.
constexpr Duration kLateReplyTime = wire::kStampLifetime;

/// Whether the layers reach the end of a route that has this many nodes left.
bool is_whole(Bytes layers, size_t nodes) {
  for (; nodes > 0; --nodes) {
    auto layer = wire::parse_layer(layers);
    if (!layer) return false;
    layers = std::move(layer->inner);
  }
  return true;
}

}  // namespace

Tracer::Tracer(NodeContext& context, Courier& courier, const PlanTable& plans, const wire::Links& links)
    : context_(context), courier_(courier), plans_(plans), links_(links) {}

wire::HopReport Tracer::observe(const wire::Route& route, size_t place, const wire::TraceQuery& query) const {
  wire::HopReport report;
  const bool last = place + 1 == route.size();
  if (!last && silent_.contains(route[place + 1])) report.next = wire::NextLink::kSilent;
  if (!last && context_.queues.connection(route[place + 1], route.front()) == 0)
    report.next = links_.measures(route[place + 1]).dials_unanswered ? wire::NextLink::kSilent : wire::NextLink::kDown;
  InstalledPlan* plan = query.edges.empty() ? nullptr : plans_.find(query.plan);
  if (plan == nullptr || plan->facts.flow.from != route.front()) return report;
  if (place > 0) {
    const Station* station = plan->station_with_input(query.edges[place - 1], route[place - 1]);
    if (station != nullptr) station->report_input(query.edges[place - 1], query.generation, report);
  }
  if (!last) {
    const Station* station = plan->station_with_output(query.edges[place], route[place + 1]);
    if (station != nullptr) station->report_output(query.edges[place], query.generation, report);
  }
  return report;
}

wire::Envelope Tracer::start(wire::Route route, const wire::TraceQuery& query, Callback callback) {
  Pending pending{route, 0, observe(route, 0, query), context_.now(), {}, std::move(callback)};
  wire::Envelope envelope = courier_.send(std::move(route), wire::encode(query), wire::Cargo::kTrace, context_.member);
  make_room_for(context_.self());
  await({context_.self(), envelope.stamp}, std::move(pending), query);
  return envelope;
}

void Tracer::on_trace(wire::Envelope envelope) {
  const auto query = wire::parse_trace_query(envelope.body, envelope.route.size() - 1);
  if (!query) return context_.tally.drop(Drop::kMalformed);
  const Key key{envelope.route.front(), envelope.stamp};
  const size_t place = place_of(envelope);
  Pending pending{envelope.route, place, observe(envelope.route, place, *query), context_.now()};
  pending.member = wire::member_of(envelope);
  if (place + 1 == envelope.route.size()) return answer(key, pending, {});
  if (!make_room_for(key.first)) return context_.tally.drop(Drop::kOverBudget);
  courier_.forward(std::move(envelope));
  await(key, std::move(pending), *query);
}

bool Tracer::make_room_for(NodeId origin) {
  if (pending_by_origin_[origin] < kMaxPendingPerOrigin) return true;
  const auto oldest = pending_.lower_bound({origin, {}});
  if (oldest == pending_.end() || oldest->first.first != origin || !oldest->second.answered) return false;
  pending_.erase(oldest);
  --pending_by_origin_[origin];
  return true;
}

void Tracer::await(const Key& key, Pending pending, const wire::TraceQuery& query) {
  pending.replies_left = pending.route.size() - pending.place;
  pending.timer = std::make_unique<Timer>(context_.runtime, [this, key] { on_timeout(key); });
  const Duration wait = pending.report.next == wire::NextLink::kUp ? query.timeouts_ms[pending.place] * 1ms : 0ms;
  pending.gives_up = context_.now() + wait;
  // The rest of the route's time is of no use to a neighbour that has taken nothing.
  const Duration overdue = overdue_for(pending);
  const Duration own_share =
      pending.place + 1 < query.timeouts_ms.size() ? wait - query.timeouts_ms[pending.place + 1] * 1ms : wait;
  pending.timer->set_after(overdue > 0s ? std::min(wait, std::max(own_share, kLongOverdue - overdue)) : wait);
  if (pending_.try_emplace(key, std::move(pending)).second) ++pending_by_origin_[key.first];
}

Duration Tracer::overdue_for(const Pending& pending) const {
  return links_.measures(pending.route[pending.place + 1]).silent_for;
}

void Tracer::on_timeout(const Key& key) {
  Pending& pending = pending_.at(key);
  if (pending.answered) {
    --pending_by_origin_[key.first];
    pending_.erase(key);
    return;
  }
  if (pending.report.next == wire::NextLink::kUp) {
    const bool is_overdue = overdue_for(pending) > 0s;
    if (!is_overdue && context_.now() < pending.gives_up) return pending.timer->set(pending.gives_up);
    if (is_overdue) pending.report.next = wire::NextLink::kOverdue;
  }
  const NodeId next = pending.route[pending.place + 1];
  pending.report.next_is_catching_up = backlogs_[next].sees_one_move(links_.measures(next), context_.now());
  forget(pending, pending.report.next != wire::NextLink::kDown);
  answer(key, pending, {});
}

void Tracer::forget(Pending& pending, bool expects_more) {
  pending.timer->set(expects_more ? tidying_after(context_.now() + kLateReplyTime) : context_.now());
}

void Tracer::on_link_silent(NodeId neighbour, bool silent) {
  if (!silent) return void(silent_.erase(neighbour));
  silent_.insert(neighbour);
  for (auto& [key, pending] : pending_) {
    if (pending.route[pending.place + 1] == neighbour && !pending.answered) pending.timer->set_after(0s);
  }
}

void Tracer::on_link_down(NodeId neighbour) {
  silent_.erase(neighbour);
  backlogs_.erase(neighbour);
  for (auto& [key, pending] : pending_) {
    if (pending.route[pending.place + 1] != neighbour) continue;
    pending.report.next = wire::NextLink::kDown;
    pending.timer->set_after(0s);
  }
}

void Tracer::on_reply(NodeId neighbour, const wire::TraceReply& reply, size_t bytes) {
  const auto found = pending_.find({reply.origin, reply.stamp});
  if (found == pending_.end() || found->second.replies_left == 0 ||
      found->second.route[found->second.place + 1] != neighbour) {
    return context_.tally.reject(neighbour, bytes, Drop::kUnasked);
  }
  Pending& pending = found->second;
  const bool whole = is_whole(reply.layers, pending.route.size() - pending.place - 1);
  pending.replies_left = whole ? 0 : pending.replies_left - 1;
  forget(pending, !whole);
  answer(found->first, pending, reply.layers);
}

void Tracer::answer(const Key& key, Pending& pending, const Bytes& inner) {
  const bool late = std::exchange(pending.answered, true);
  pending.report.held_ms = (context_.now() - pending.since) / 1ms;
  if (pending.place == 0) return deliver(key, pending, inner, late);

  // Each hop allows for the layers that the hops before it will add, so no honest reply is ever too long.
  const size_t most_inner = (pending.route.size() - pending.place - 1) * wire::kMaxLayerBytes;
  wire::Layer layer = wire::layer_of(pending.report, inner.size() <= most_inner ? inner : Bytes{});
  layer.mac = context_.keyring.mac(key.first, wire::authenticated_bytes(key.second, layer));
  wire::Frame reply = wire::encode(wire::TraceReply{key.first, key.second, wire::encode(layer)});
  if (pending.place == 1) reply.member = pending.member;
  context_.queues.send_control(pending.route[pending.place - 1], std::move(reply), {key.first, key.first});
}

void Tracer::deliver(const Key& key, const Pending& pending, Bytes layers, bool late) {
  TraceResult result{{pending.report}, late, layers.size()};
  for (NodeId hop : std::span(pending.route).subspan(1)) {
    auto layer = wire::parse_layer(layers);
    if (!layer) break;
    const auto held = context_.keyring.mac_key(hop, wire::authenticated_bytes(key.second, *layer), layer->mac);
    if (!held) break;
    context_.keyring.set_current_key(hop, *held);
    result.hops.push_back(layer->report);
    layers = std::move(layer->inner);
  }
  result.is_spoilt = !layers.empty() && result.hops.size() < pending.route.size();
  pending.callback(result);
}

}  // namespace relaymesh::protocol
