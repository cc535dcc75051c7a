#include "protocol/switch.h"

#include "base/overloaded.h"

namespace relaymesh::protocol {
namespace {

/// Of one link's frames, with all workers. Further ones wait in the link, where they hold their sender back.
constexpr size_t kMostBacklogBytes = 32 << 20;
constexpr Duration kReadOnAfter = 1ms;
constexpr size_t kMostUnknownPlans = 1024;
/// Half as many are more than one worker keeps for a link.
constexpr size_t kMostNotedPlans = 32768;

}  // namespace

Switch::Switch(Runtime& runtime, const Post& post, wire::Links& links, const std::vector<Worker>& workers,
               network::MapPtr map, NodeId self, WorkerOf worker_of)
    : runtime_(runtime), links_(links), self_(self), incoming_(workers.size()) {
  common_->worker_of = std::move(worker_of);
  common_->started = links.started();
  common_->wake_switch = [post, task = Task(lifetime_.guard([this] { flush(); }))] { post(task); };
  common_->ticked = runtime.now();
  common_->readers.resize(workers.size());
  for (const Worker& worker : workers)
    ports_.push_back(std::make_shared<Port>(common_, ports_.size(), *worker.runtime, worker.post));
  set_map(std::move(map));
}

void Switch::set_map(network::MapPtr map) {
  map_ = std::move(map);
  workers_.assign(map_->network.nodes().size(), 0);
  for (size_t place = 0; place < workers_.size(); ++place) {
    const auto node = static_cast<NodeId>(place);
    if (node != self_ && !map_->network.is_relay(node)) workers_[place] = common_->worker_of(map_->network, node);
  }
  publish();
}

void Switch::claim(wire::Claims claims) {
  if (claims.member == claims_.member && claims.terms == claims_.terms) return;
  claims_ = std::move(claims);
  for (const NodeId relay : map_->network.neighbours(self_)) send_claims(relay);
}

void Switch::send_claims(NodeId relay) {
  if (claims_.member != 0 && queues_.connection(relay) != 0)
    queues_.send_control(relay, wire::encode(claims_), {relay, relay});
}

NodeCounters Switch::counters() const {
  NodeCounters counters = tally_.snapshot();
  for (LinkCounters& link : counters.links) link.sent_bytes = 0;
  return counters;
}

void Switch::flush() {
  for (auto& [neighbour, connection, content] : common_->outgoing.take()) {
    if (connection == 0 || connection != queues_.connection(neighbour)) {
      tally_.drop(Drop::kLinkDown);
    } else if (wire::Frame* frame = std::get_if<wire::Frame>(&content)) {
      queues_.send_labelled(neighbour, std::move(*frame));
    } else {
      links_.close(neighbour, std::get<std::string>(content));
    }
  }
}

void Switch::on_link_up(NodeId neighbour) {
  const auto link = map_->network.link_between(self_, neighbour);
  queues_.on_link_up(neighbour, link ? map_->network.link(*link).capacity_mbps : 0);
  up_.obtain(neighbour);
  send_claims(neighbour);
  const auto number = [neighbour, connection = queues_.connection(neighbour)](Port& port) {
    port.connections_.obtain(neighbour) = connection;
  };
  for (size_t worker = 0; worker < ports_.size(); ++worker) add(worker, {.event = number});
  tell_all([=](wire::LinkListener& core) { core.on_link_up(neighbour); });
}

void Switch::on_link_down(NodeId neighbour, wire::LinkLoss loss) {
  queues_.on_link_down(neighbour);
  up_.take(neighbour);
  tell_all([=](wire::LinkListener& core) { core.on_link_down(neighbour, loss); });
}

void Switch::on_link_silent(NodeId neighbour, bool silent) {
  tell_all([=](wire::LinkListener& core) { core.on_link_silent(neighbour, silent); });
}

void Switch::on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) {
  queues_.on_member(neighbour, member, state);
  tell_all([=](wire::LinkListener& core) { core.on_member(neighbour, member, state); });
}

void Switch::tell_all(const std::function<void(wire::LinkListener&)>& event) {
  publish();
  const auto tell = [event](Port& port) {
    if (port.listener_ != nullptr) event(*port.listener_);
  };
  for (size_t worker = 0; worker < ports_.size(); ++worker) add(worker, {.event = tell});
}

void Switch::post(size_t worker, Task task) {
  add(worker, {.event = [task = std::move(task)](Port&) { task(); }});
  hand_over();
}

void Switch::on_frame(NodeId neighbour, Buffer frame) {
  Link* link = up_.find(neighbour);
  if (link == nullptr) return tally_.drop(Drop::kLinkDown);
  link->heard = runtime_.now();
  const std::optional<size_t> only = worker_for(neighbour, *link, frame);
  std::atomic<size_t>& backlog_bytes = common_->backlog_bytes.obtain(neighbour);
  const size_t readers = only ? 1 : ports_.size();
  const size_t before = backlog_bytes.fetch_add(readers * Port::backlog_of(frame), std::memory_order_relaxed);
  for (size_t other = 1; other < readers; ++other) add(other, {neighbour, frame, &backlog_bytes});
  add(only.value_or(0), {neighbour, std::move(frame), &backlog_bytes});
  if (before < kMostBacklogBytes || !unread_.try_emplace(neighbour, link->heard).second) return;
  links_.set_reading(neighbour, false);
  read_timer_.set_within(kReadOnAfter);
}

std::optional<size_t> Switch::worker_for(NodeId neighbour, Link& link, const Buffer& frame) {
  using Choice = std::optional<size_t>;
  if (const auto symbols = wire::summarise(frame.view())) {
    // Any worker may be the one that needs to ask for an unknown plan.
    const std::optional<NodeId> sender = link.sender_of(symbols->plan);
    if (sender) return worker_of(*sender);
    if (link.unknown_plans.size() == kMostUnknownPlans) link.unknown_plans.clear();
    link.unknown_plans.insert(symbols->plan);
    return std::nullopt;
  }
  const std::optional<wire::ParsedFrame> parsed = wire::parse_frame(frame);
  if (!parsed) return 0;
  return std::visit(Overloaded{
                        [&](const wire::SignedPlan& signed_plan) -> Choice {
                          const wire::PlanId id = wire::id_of(wire::hash_of(signed_plan.plan));
                          const NodeId sender = signed_plan.plan.vertices.front();
                          link.note(id, sender);
                          return link.unknown_plans.erase(id) == 0 ? Choice(worker_of(sender)) : std::nullopt;
                        },
                        [&](const wire::Envelope& envelope) -> Choice {
                          return envelope.cargo == wire::Cargo::kNews ? 0 : worker_of(envelope.route.front());
                        },
                        // See `OwnClock`.
                        [&](const wire::TraceReply& reply) -> Choice { return reply.stamp.sent.boot % ports_.size(); },
                        [&](const wire::Claims& claims) -> Choice {
                          queues_.on_claims(neighbour, claims);
                          return std::nullopt;
                        },
                        [](const auto&) -> Choice { return std::nullopt; },
                    },
                    *parsed);
}

size_t Switch::worker_of(NodeId origin) const { return index(origin) < workers_.size() ? workers_[index(origin)] : 0; }

void Switch::Link::note(wire::PlanId plan, NodeId sender) {
  if (plans[0].size() == kMostNotedPlans / 2) plans[1] = std::exchange(plans[0], {});
  plans[0][plan] = sender;
}

std::optional<NodeId> Switch::Link::sender_of(wire::PlanId plan) {
  if (const auto newer = plans[0].find(plan); newer != plans[0].end()) return newer->second;
  const auto older = plans[1].find(plan);
  if (older == plans[1].end()) return std::nullopt;
  const NodeId sender = older->second;
  note(plan, sender);
  return sender;
}

void Switch::add(size_t worker, Port::Incoming item) {
  incoming_[worker].push_back(std::move(item));
  if (!hand_over_timer_.armed()) hand_over_timer_.set_after(0s);
}

void Switch::hand_over() {
  for (const std::shared_ptr<Port>& port : ports_) {
    std::vector<Port::Incoming>& items = incoming_[port->worker()];
    if (!items.empty() && port->incoming_.add(items)) port->post_([port] { port->take_incoming(); });
  }
}

void Switch::read_on() {
  for (const auto& [neighbour, since] : std::map(unread_)) {
    if (common_->backlog_bytes.obtain(neighbour) > kMostBacklogBytes / 2) continue;
    unread_.erase(neighbour);
    links_.set_reading(neighbour, true);
  }
  if (!unread_.empty()) read_timer_.set_after(kReadOnAfter);
}

void Switch::publish() {
  const Instant now = runtime_.now();
  std::map<NodeId, Port::Sighting> sightings;
  for (const NodeId neighbour : map_->network.neighbours(self_)) {
    const Link* link = up_.find(neighbour);
    sightings[neighbour] = {link != nullptr, link != nullptr ? link->heard : Instant(), links_.measures(neighbour)};
  }
  // One worker that has stopped keeps every link from being read, for all.
  const bool is_blocked =
      std::ranges::any_of(unread_, [&](const auto& entry) { return now > entry.second + Port::kLeastStall; });
  tick_timer_.set_after(Port::kTick);
  const std::lock_guard lock(common_->sightings_mutex);
  common_->sightings.swap(sightings);
  if (is_blocked || now > common_->ticked + Port::kTick + Port::kLeastStall) common_->stalled = now;
  common_->ticked = now;
}

}  // namespace relaymesh::protocol
