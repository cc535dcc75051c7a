#include "protocol/hop/link_queues.h"

#include "base/check.h"
#include "wire/frames.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxControlQueueBytes = 2 << 20;
/// Beyond that, for plans alone: the symbols behind a plan are of no use without it.
constexpr size_t kPlanReserveBytes = 1 << 20;
constexpr double kSymbolQueueBytes = 32 << 20;
/// All of a bank's senders can be sending when it slows, and they stop only when their answers are overdue.
constexpr double kLastHopQueueBytes = 96 << 20;
/// A faster link's queue holds what it carries in this time, which a busy neighbour can be away for.
constexpr Duration kLeastQueueTime = 125ms;
constexpr double kMostQueueBytes = 192 << 20;
/// A timer this late means that this node was not running either, and has yet to see what its neighbours took.
constexpr Duration kOwnPause = 100ms;
constexpr size_t kDeepQueueBytes = 6 << 20;
constexpr Duration kStillReading = 300ms;
/// A frame that waited this long asks its sender to slow down.
constexpr Duration kCongestedAfter = 40ms;
/// For a relay that has stopped reading, and for any. Senders back off long before the second.
constexpr Duration kShedAfter = 1500ms;
constexpr Duration kLongestWait = 10s;
/// How many flows with nothing queued a busy link remembers.
constexpr size_t kMostIdleFlows = 1024;

size_t most_queue_bytes(NodeId neighbour, const Flow& flow) {
  const double least = flow.to == neighbour ? kLastHopQueueBytes : kSymbolQueueBytes;
  return static_cast<size_t>(
      std::clamp(flow.link_mbps * 1e6 / 8 * to_seconds(kLeastQueueTime), least, kMostQueueBytes));
}

}  // namespace

LinkQueues::LinkQueues(Runtime& runtime, wire::Links& links, Tally& tally)
    : runtime_(runtime), links_(links), tally_(tally), stale_timer_(runtime, [this] { shed_stale(); }) {}

uint64_t LinkQueues::connection(NodeId neighbour) const {
  const Queue* queue = queues_.find(neighbour);
  return queue == nullptr ? 0 : queue->connection;
}

bool LinkQueues::is_backed_up(NodeId neighbour) const {
  const Queue* queue = queues_.find(neighbour);
  return queue != nullptr && queue->bytes > kDeepQueueBytes && runtime_.now() - queue->served < kStillReading;
}

void LinkQueues::write(NodeId neighbour, wire::Frame frame) {
  tally_.link(neighbour).sent_bytes += frame.size();
  links_.send(neighbour, std::move(frame));
}

void LinkQueues::send_control(NodeId neighbour, wire::Frame frame) {
  Queue* found = queues_.find(neighbour);
  if (found == nullptr) return tally_.drop(Drop::kLinkDown);
  Queue& queue = *found;
  if (queue.control.empty() && links_.writable(neighbour)) return write(neighbour, std::move(frame));
  const size_t most_bytes = kMaxControlQueueBytes + (wire::is_plan(frame.head) ? kPlanReserveBytes : 0);
  if (queue.control_bytes + frame.size() > most_bytes) return tally_.drop(Drop::kShed);
  queue.control_bytes += frame.size();
  queue.control.push_back(std::move(frame));
}

std::shared_ptr<const Delivery> LinkQueues::send_symbols(NodeId neighbour, const Flow& flow, wire::Frame frame) {
  auto delivery = std::make_shared<Delivery>();
  Queue* found = queues_.find(neighbour);
  if (found == nullptr) {
    tally_.drop(Drop::kLinkDown);
    delivery->state = wire::Output::kDown;
    return delivery;
  }
  Queue& queue = *found;
  delivery->connection = queue.connection;
  if (queue.control.empty() && queue.flows.empty() && links_.writable(neighbour)) {
    delivery->state = wire::Output::kWritten;
    queue.served = runtime_.now();
    write(neighbour, std::move(frame));
    return delivery;
  }

  // Start-time fair queueing.
  if (queue.finishes.size() > queue.flows.size() + kMostIdleFlows)
    std::erase_if(queue.finishes, [&](const auto& entry) { return !queue.flows.contains(entry.first); });
  FlowQueue& own = queue.flows[{flow.from, flow.to}];
  if (own.frames.empty()) own.start = std::max(queue.virtual_time, queue.finishes[{flow.from, flow.to}]);
  const size_t bytes = frame.size();
  own.frames.push_back({std::move(frame), runtime_.now(), static_cast<double>(bytes) / flow.weight, delivery});
  own.bytes += bytes;
  queue.bytes += bytes;
  tally_.link(neighbour).queued_bytes = queue.bytes;
  while (queue.bytes > most_queue_bytes(neighbour, flow)) {
    shed(neighbour, queue, std::ranges::max_element(queue.flows, {}, [](auto& entry) { return entry.second.bytes; }));
  }
  check_stale_by(runtime_.now() + kShedAfter);
  return delivery;
}

LinkQueues::Waiting LinkQueues::take(NodeId neighbour, Queue& queue, Flows::iterator flow) {
  Waiting next = std::move(flow->second.frames.front());
  flow->second.frames.pop_front();
  flow->second.bytes -= next.frame.size();
  queue.bytes -= next.frame.size();
  tally_.link(neighbour).queued_bytes = queue.bytes;
  if (flow->second.frames.empty()) queue.flows.erase(flow);
  if (queue.flows.empty()) queue.finishes.clear();
  return next;
}

void LinkQueues::shed(NodeId neighbour, Queue& queue, Flows::iterator flow) {
  take(neighbour, queue, flow).delivery->state = wire::Output::kShed;
  tally_.drop(Drop::kShed);
}

void LinkQueues::check_stale_by(Instant when) {
  if (stale_timer_.armed() && stale_check_due_ <= when) return;
  stale_check_due_ = when;
  stale_timer_.set(when);
}

void LinkQueues::shed_stale() {
  const bool was_paused = runtime_.now() - stale_check_due_ > kOwnPause;
  const auto oldest = [](auto& entry) { return entry.second.frames.front().since; };
  for (const NodeId neighbour : queues_.nodes()) {
    Queue& queue = *queues_.find(neighbour);
    if (was_paused) queue.served = runtime_.now();
    while (!queue.flows.empty()) {
      const auto flow = std::ranges::min_element(queue.flows, {}, oldest);
      const Instant stalled = std::max(oldest(*flow), queue.served) + kShedAfter;
      // No surplus makes up for a receiver that pauses: every route would lose the same generations.
      const bool ends_here = flow->first.second == neighbour;
      const Instant limit = std::min(ends_here ? Instant::max() : stalled, oldest(*flow) + kLongestWait);
      if (limit > runtime_.now()) {
        check_stale_by(limit);
        break;
      }
      shed(neighbour, queue, flow);
    }
  }
}

void LinkQueues::on_link_up(NodeId neighbour) {
  queues_.obtain(neighbour).connection = ++connections_;
  tally_.link(neighbour).up = true;
}

void LinkQueues::on_link_down(NodeId neighbour) {
  const auto entry = queues_.take(neighbour);
  tally_.link(neighbour).up = false;
  if (!entry) return;
  Queue& queue = *entry;
  while (!queue.flows.empty()) {
    take(neighbour, queue, queue.flows.begin()).delivery->state = wire::Output::kDown;
    tally_.drop(Drop::kLinkDown);
  }
}

void LinkQueues::on_writable(NodeId neighbour) {
  Queue* found = queues_.find(neighbour);
  if (found == nullptr) return;
  Queue& queue = *found;
  while (!queue.control.empty()) {
    if (!links_.writable(neighbour)) return;
    queue.control_bytes -= queue.control.front().size();
    write(neighbour, std::move(queue.control.front()));
    queue.control.pop_front();
  }
  while (!queue.flows.empty() && links_.writable(neighbour)) {
    const auto flow = std::ranges::min_element(queue.flows, {}, [](auto& entry) { return entry.second.start; });
    queue.virtual_time = flow->second.start;
    flow->second.start += flow->second.frames.front().cost;
    queue.finishes[flow->first] = flow->second.start;
    Waiting next = take(neighbour, queue, flow);
    queue.served = runtime_.now();
    next.delivery->state = wire::Output::kWritten;
    next.delivery->waited = runtime_.now() - next.since > kCongestedAfter;
    if (next.delivery->waited) wire::add_mark(next.frame, wire::kMarkCongested);
    write(neighbour, std::move(next.frame));
  }
}

}  // namespace relaymesh::protocol
