#include "protocol/hop/link_queue.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxControlQueueBytes = 1 << 20;
/// Of the plans that wait among symbols.
constexpr size_t kMaxPlanBytes = 3 << 19;
/// What one origin's control frames may take of a busy link ahead of all symbols.
constexpr double kRationOfLink = 0.05;
constexpr double kLeastRationBytesPerSecond = 64 << 10;
constexpr double kRationBurstBytes = 256 << 10;
/// Bytes beyond the rations, for each byte of symbols.
constexpr double kExcessShare = 0.05;
/// Sessions that declare next to nothing still burst at a useful rate. Those of one bank share this.
constexpr double kLeastShareOfLink = 0.04;
/// A frame that waited this long asks its sender to slow down.
constexpr Duration kCongestedAfter = 40ms;
/// How many flows with nothing queued a busy link remembers.
constexpr size_t kMostIdleFlows = 1024;

}  // namespace

LinkQueue::LinkQueue(Runtime& runtime, wire::Links& links, Tally& tally, Connection connection)
    : runtime_(runtime),
      links_(links),
      tally_(tally),
      connection_(connection),
      counters_(tally.link(connection.neighbour)),
      at_once_(std::make_shared<Delivery>(wire::Output::kWritten, connection.number)) {}

LinkQueue::~LinkQueue() {
  while (!flows_.empty()) {
    take(flows_.begin()).delivery->state = wire::Output::kDown;
    tally_.drop(Drop::kLinkDown);
  }
}

void LinkQueue::note_unsent() const {
  std::vector<ByteView> heads;
  for (const auto& [ends, flow] : flows_) {
    for (const Waiting& waiting : flow.frames) heads.emplace_back(waiting.frame.head);
  }
  links_.note_unsent(connection_.neighbour, heads);
}

bool LinkQueue::writable() {
  return connection_.member == 0 ? links_.writable(connection_.neighbour)
                                 : links_.member_writable(connection_.neighbour, connection_.member);
}

void LinkQueue::write(wire::Frame frame) {
  counters_.sent_bytes += frame.size();
  frame.member = connection_.member;
  links_.send(connection_.neighbour, std::move(frame));
}

std::shared_ptr<const Delivery> LinkQueue::hand_on(const Flow& flow, wire::Frame frame) {
  auto label = std::make_shared<Label>(connection_.number, flow);
  frame.label = label;
  write(std::move(frame));
  return label;
}

void LinkQueue::send_control(wire::Frame frame, Ends owner) {
  if (connection_.is_switched) return void(hand_on({owner.first, owner.second}, std::move(frame)));
  if (is_empty() && writable()) return write(std::move(frame));
  const double per_second = std::max(connection_.link_mbps * 1e6 / 8 * kRationOfLink, kLeastRationBytesPerSecond);
  SplitBudget& ration = rations_.at(runtime_.now(), owner.first, per_second, kRationBurstBytes);
  const bool is_rationed = ration.take(runtime_.now(), owner.second, static_cast<double>(frame.size()));
  if (is_rationed && control_.frames.empty() && writable()) return write(std::move(frame));
  ControlQueue& control = is_rationed ? control_ : excess_;
  const bool fits = control.bytes + frame.size() <= kMaxControlQueueBytes;
  if (wire::is_plan(frame.head) && !(is_rationed && fits)) {
    if (plan_bytes_ + footprint(frame) > kMaxPlanBytes) return tally_.drop(Drop::kShed);
    plan_bytes_ += footprint(frame);
    // Symbols that overtook their plan would be dropped, so it leads its session's, and takes that session's turn.
    const Flow flow{owner.first, owner.second, 0, connection_.link_mbps};
    return enqueue(flow, std::move(frame), std::make_shared<Delivery>(wire::Output::kQueued, connection_.number));
  }
  if (!fits) return tally_.drop(Drop::kShed);
  control.bytes += frame.size();
  control.frames.push_back(std::move(frame));
}

std::shared_ptr<const Delivery> LinkQueue::send_symbols(const Flow& flow, wire::Frame frame) {
  if (connection_.is_switched) return hand_on(flow, std::move(frame));
  std::shared_ptr<Delivery> delivery = std::static_pointer_cast<Label>(std::exchange(frame.label, nullptr));
  if (is_empty() && writable()) {
    served_ = runtime_.now();
    if (delivery) delivery->state = wire::Output::kWritten;
    write(std::move(frame));
    return at_once_;
  }
  if (!delivery) delivery = std::make_shared<Delivery>(wire::Output::kQueued, connection_.number);
  enqueue(flow, std::move(frame), delivery);
  return delivery;
}

// Start-time fair queueing.
void LinkQueue::enqueue(const Flow& flow, wire::Frame frame, std::shared_ptr<Delivery> delivery) {
  if (finishes_.size() > flows_.size() + kMostIdleFlows)
    std::erase_if(finishes_, [&](const auto& entry) { return !flows_.contains(entry.first); });
  FlowQueue& own = flows_[{flow.from, flow.to}];
  if (own.frames.empty()) own.start = std::max(virtual_time_, finishes_[{flow.from, flow.to}]);
  const auto bank_flows =
      std::distance(flows_.lower_bound({flow.from, NodeId{0}}), flows_.upper_bound({flow.from, NodeId{UINT16_MAX}}));
  const double least_mbps = kLeastShareOfLink * std::max(flow.link_mbps, 1.0) / static_cast<double>(bank_flows);
  const size_t bytes = footprint(frame);
  const double cost = static_cast<double>(bytes) / std::max(flow.declared_mbps, least_mbps);
  const auto place = wire::is_plan(frame.head) ? own.frames.begin() : own.frames.end();
  own.frames.insert(place, {std::move(frame), runtime_.now(), cost, std::move(delivery)});
  room_.add(flow, bytes);
  bytes_ += bytes;
  counters_.queued_bytes += bytes;
  while (room_.is_exceeded_by(flow.from)) shed(flow.from);
}

LinkQueue::Waiting LinkQueue::take(Flows::iterator flow) {
  Waiting next = std::move(flow->second.frames.front());
  flow->second.frames.pop_front();
  const size_t bytes = footprint(next.frame);
  room_.remove(flow->first, bytes);
  plan_bytes_ -= wire::is_plan(next.frame.head) ? bytes : 0;
  bytes_ -= bytes;
  counters_.queued_bytes -= bytes;
  if (flow->second.frames.empty()) flows_.erase(flow);
  if (flows_.empty()) finishes_.clear();
  return next;
}

void LinkQueue::shed(NodeId bank) {
  const auto excess = [&](const auto& entry) { return room_.excess_bytes(entry.first); };
  take(std::ranges::max_element(flows_.lower_bound({bank, NodeId{0}}), flows_.upper_bound({bank, NodeId{UINT16_MAX}}),
                                {}, excess))
      .delivery->state = wire::Output::kShed;
  tally_.drop(Drop::kShed);
}

void LinkQueue::flush() {
  while (!is_empty() && writable()) {
    if (!control_.frames.empty()) {
      write_control(control_);
    } else if (flows_.empty()) {
      write_control(excess_);
    } else if (!excess_.frames.empty() && excess_credit_ >= 0) {
      excess_credit_ -= static_cast<double>(write_control(excess_));
    } else {
      write_symbols();
    }
  }
}

size_t LinkQueue::write_control(ControlQueue& control) {
  const size_t bytes = control.frames.front().size();
  control.bytes -= bytes;
  write(std::move(control.frames.front()));
  control.frames.pop_front();
  return bytes;
}

void LinkQueue::write_symbols() {
  const auto flow = std::ranges::min_element(flows_, {}, [](auto& entry) { return entry.second.start; });
  virtual_time_ = flow->second.start;
  flow->second.start += flow->second.frames.front().cost;
  finishes_[flow->first] = flow->second.start;
  Waiting next = take(flow);
  if (excess_credit_ < 0) excess_credit_ += kExcessShare * static_cast<double>(next.frame.size());
  served_ = runtime_.now();
  next.delivery->state = wire::Output::kWritten;
  next.delivery->waited = runtime_.now() - next.since > kCongestedAfter;
  if (next.delivery->waited && !wire::is_plan(next.frame.head)) wire::add_mark(next.frame, wire::kMarkCongested);
  write(std::move(next.frame));
}

}  // namespace relaymesh::protocol
