#pragma once

#include <deque>
#include <set>
#include <utility>

#include "adversary/bad_relay.h"
#include "protocol/hop/keyring.h"

namespace relaymesh::adversary {

/// A frame that the honest core wants to send, or once did.
struct Outgoing {
  NodeId to{};
  wire::Frame frame;

  /// A private copy, free to be changed.
  [[nodiscard]] wire::ParsedFrame parse() const;
};

/// What a bad relay has and knows, whatever it is doing at the moment.
class Attacker {
 public:
  Attacker(Runtime& runtime, wire::Links& links, Underlay& underlay, protocol::Keyring keyring);

  /// Learns plans, and keeps a fair sample of all control frames since the start.
  void observe(const Outgoing& outgoing);
  [[nodiscard]] const wire::Plan* plan(wire::PlanId id);
  [[nodiscard]] const std::vector<Outgoing>& old_control() const { return old_control_; }

  /// In place of a frame that the core sent.
  void pass(Outgoing outgoing) {
    if (outgoing.frame.member == 0 && !last_member_.empty()) outgoing.frame.member = last_member_[outgoing.to];
    links.send(outgoing.to, std::move(outgoing.frame));
  }
  /// Beyond what the core sent. Does nothing if the link is down.
  void inject(Outgoing outgoing);

  bool chance(double probability) { return random.fraction() < probability; }
  Duration between(Duration least, Duration most);
  Bytes noise(size_t size);
  void flip_a_bit(MutableBytes bytes);
  /// The range is not empty.
  template <typename Range>
  const auto& any_of(const Range& range) {
    return *std::next(range.begin(), static_cast<ptrdiff_t>(random.below(range.size())));
  }

  Runtime& runtime;
  wire::Links& links;
  Underlay& underlay;
  protocol::Keyring keyring;
  Random random;
  std::set<NodeId> connected;

 private:
  std::map<NodeId, wire::Member> last_member_;  ///< Takes the frames that a tactic has made itself.
  /// Nearly all of a lab's relays stay honest, so plans are parsed only once a tactic asks for one.
  std::deque<Outgoing> unread_plans_;
  std::map<wire::PlanId, wire::Plan> plans_;
  std::deque<wire::PlanId> plan_order_;
  std::vector<Outgoing> old_control_;
  uint64_t control_frames_ = 0;
};

}  // namespace relaymesh::adversary
