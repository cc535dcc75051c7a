#include "adversary/attacker.h"

namespace relaymesh::adversary {
namespace {

constexpr size_t kMaxPlans = 512;
constexpr size_t kMaxOldControl = 128;
/// The first frames hold the handshakes, which are the best to replay, so the sample never loses them.
constexpr size_t kKeptForEver = 32;

}  // namespace

wire::ParsedFrame Outgoing::parse() const {
  auto parsed = wire::parse_frame(wire::join(frame));
  RM_CHECK(parsed.has_value());
  return std::move(*parsed);
}

Attacker::Attacker(Runtime& runtime, wire::Links& links, Underlay& underlay, protocol::Keyring keyring)
    : runtime(runtime),
      links(links),
      underlay(underlay),
      keyring(std::move(keyring)),
      random(runtime.random().fork()) {}

void Attacker::observe(const Outgoing& outgoing) {
  if (outgoing.frame.member != 0 || !last_member_.empty()) last_member_[outgoing.to] = outgoing.frame.member;
  if (!outgoing.frame.body.empty()) return;
  if (wire::is_plan(outgoing.frame.head)) {
    if (unread_plans_.empty() || unread_plans_.back().frame.head != outgoing.frame.head)
      unread_plans_.push_back(outgoing);
    if (unread_plans_.size() > kMaxPlans) unread_plans_.pop_front();
  }
  const uint64_t slot = random.below(++control_frames_);
  if (old_control_.size() < kMaxOldControl) {
    old_control_.push_back(outgoing);
  } else if (slot >= kKeptForEver && slot < kMaxOldControl) {
    old_control_[slot] = outgoing;
  }
}

const wire::Plan* Attacker::plan(wire::PlanId id) {
  for (; !unread_plans_.empty(); unread_plans_.pop_front()) {
    const wire::Plan seen = std::get<wire::SignedPlan>(unread_plans_.front().parse()).plan;
    const wire::PlanId id = wire::id_of(wire::hash_of(seen));
    if (plans_.emplace(id, seen).second) plan_order_.push_back(id);
    if (plan_order_.size() > kMaxPlans) {
      plans_.erase(plan_order_.front());
      plan_order_.pop_front();
    }
  }
  const auto found = plans_.find(id);
  return found == plans_.end() ? nullptr : &found->second;
}

void Attacker::inject(Outgoing outgoing) {
  if (!connected.contains(outgoing.to)) return;
  underlay.note_unplanned(outgoing.to, outgoing.frame.size() + wire::kLinkOverheadBytes);
  pass(std::move(outgoing));
}

Duration Attacker::between(Duration least, Duration most) {
  return least + Duration(random.below((most - least).count() + 1));
}

Bytes Attacker::noise(size_t size) {
  Bytes bytes(size);
  random.fill(bytes);
  return bytes;
}

void Attacker::flip_a_bit(MutableBytes bytes) {
  if (!bytes.empty()) bytes[random.below(bytes.size())] ^= 1U << random.below(8);
}

}  // namespace relaymesh::adversary
