#include "protocol/hop/link_queues.h"

#include "wire/limits.h"

namespace relaymesh::protocol {

LinkQueues::LinkQueues(Runtime& runtime, wire::Links& links, Tally& tally, bool is_switched)
    : runtime_(runtime), links_(links), tally_(tally), is_switched_(is_switched) {}

LinkQueue* LinkQueues::queue_for(NodeId neighbour, NodeId from, wire::Member member) const {
  const Link* link = up_.find(neighbour);
  if (link == nullptr) return nullptr;
  if (const auto named = link->members.find(member); named != link->members.end()) return named->second.queue.get();
  if (member != 0) return nullptr;
  LinkQueue* owner = nullptr;
  std::pair<uint64_t, uint64_t> highest;
  for (const auto& [number, each] : link->members) {
    const auto term = each.terms.find(from);
    // Terms tie only if the bank's register has gone back, and the later connection is then the likelier owner.
    if (term == each.terms.end() || std::pair(term->second, each.queue->connection()) < highest) continue;
    highest = {term->second, each.queue->connection()};
    owner = each.queue.get();
  }
  return owner;
}

uint64_t LinkQueues::connection(NodeId neighbour) const {
  const Link* link = up_.find(neighbour);
  return link == nullptr ? 0 : link->connection;
}

uint64_t LinkQueues::connection(NodeId neighbour, NodeId from) const {
  const LinkQueue* queue = queue_for(neighbour, from);
  return queue == nullptr ? 0 : queue->connection();
}

bool LinkQueues::a_member_answers(NodeId neighbour) const {
  const Link* link = up_.find(neighbour);
  return link != nullptr && std::ranges::any_of(link->members, [](auto& entry) { return !entry.second.is_silent; });
}

bool LinkQueues::have_been_idle_for(Duration time) const {
  for (const NodeId neighbour : up_.nodes()) {
    for (const auto& [number, member] : up_.find(neighbour)->members) {
      if (member.queue->bytes() > 0 || runtime_.now() - member.queue->served() < time) return false;
    }
  }
  return true;
}

void LinkQueues::send_control(NodeId neighbour, wire::Frame frame, Ends owner) {
  LinkQueue* queue = queue_for(neighbour, owner.first, frame.member);
  queue != nullptr ? queue->send_control(std::move(frame), owner) : tally_.drop(Drop::kLinkDown);
}

void LinkQueues::send_to_each_member(NodeId neighbour, const wire::Frame& frame) {
  const Link* link = up_.find(neighbour);
  if (link == nullptr) return tally_.drop(Drop::kLinkDown);
  for (const auto& [number, member] : link->members) member.queue->send_control(frame, {neighbour, neighbour});
}

std::shared_ptr<const Delivery> LinkQueues::send_symbols(NodeId neighbour, const Flow& flow, wire::Frame frame,
                                                         wire::PlanId plan_id, const wire::Frame& plan) {
  if (LinkQueue* queue = queue_for(neighbour, flow.from)) return queue->send_symbols(flow, std::move(frame));
  const auto held = unclaimed_.find({flow.from, neighbour});
  held != unclaimed_.end() ? held->second.hold(flow, std::move(frame), plan_id, plan) : tally_.drop(Drop::kLinkDown);
  return std::make_shared<Delivery>(wire::Output::kDown);
}

void LinkQueues::send_labelled(NodeId neighbour, wire::Frame frame) {
  const Flow flow = frame.label ? static_cast<const Label*>(frame.label.get())->flow : Flow{};
  LinkQueue* queue = queue_for(neighbour, flow.from, frame.member);
  if (queue == nullptr) return tally_.drop(Drop::kLinkDown);
  if (wire::is_symbols(frame.head)) return void(queue->send_symbols(flow, std::move(frame)));
  frame.label = nullptr;
  queue->send_control(std::move(frame), {flow.from, flow.to});
}

void LinkQueues::connect(NodeId neighbour, Link& link, wire::Member member) {
  const LinkQueue::Connection connection{neighbour, member, ++connections_, link.mbps, is_switched_};
  link.members[member] = {std::make_unique<LinkQueue>(runtime_, links_, tally_, connection)};
}

void LinkQueues::on_link_up(NodeId neighbour, double link_mbps) {
  Link& link = up_.obtain(neighbour) = {++connections_, link_mbps};
  connect(neighbour, link, 0);
  tally_.link(neighbour).up = true;
}

void LinkQueues::on_link_down(NodeId neighbour) {
  if (const Link* link = up_.find(neighbour)) {
    for (const auto& [number, member] : link->members) member.queue->note_unsent();
  }
  up_.take(neighbour);
  tally_.link(neighbour).up = false;
}

void LinkQueues::on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) {
  Link* link = up_.find(neighbour);
  if (link == nullptr) return;
  link->members.erase(0);
  if (state == wire::MemberLink::kDown) return void(link->members.erase(member));
  if (!link->members.contains(member)) connect(neighbour, *link, member);
  link->members[member].is_silent = state == wire::MemberLink::kSilent;
}

void LinkQueues::on_claims(NodeId neighbour, wire::Claims claims) {
  Link* link = up_.find(neighbour);
  if (link == nullptr || !link->members.contains(claims.member)) return tally_.drop(Drop::kUnasked);
  Member& member = link->members[claims.member];
  for (const auto& [peer, term] : std::exchange(member.terms, std::move(claims.terms))) {
    if (queue_for(neighbour, peer) != nullptr) continue;
    unclaimed_.try_emplace({peer, neighbour}, tally_, runtime_.now());
    unclaimed_timer_.set_within(wire::kLongestLateness);
  }
  for (const auto& [peer, term] : member.terms) {
    if (auto held = unclaimed_.extract({peer, neighbour})) held.mapped().pass_to(*member.queue, held.key());
  }
}

void LinkQueues::forget_unclaimed() {
  std::erase_if(unclaimed_,
                [&](const auto& entry) { return runtime_.now() - entry.second.since() >= wire::kLongestLateness; });
  for (const auto& [ends, held] : unclaimed_) unclaimed_timer_.set_by(held.since() + wire::kLongestLateness + 1s);
}

void LinkQueues::on_writable(NodeId neighbour) {
  const Link* link = up_.find(neighbour);
  if (link == nullptr) return;
  for (const auto& [number, member] : link->members) member.queue->flush();
}

}  // namespace relaymesh::protocol
