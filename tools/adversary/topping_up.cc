// The tactic that abuses a mixer's right to top up.
#include "adversary/tactic.h"

namespace relaymesh::adversary {
namespace {

/// Forwards everything in time, but says that more will follow. Its top-ups repeat the first frame, so their tags are
/// right.
class FalseTopper final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    const auto summary = wire::summarise(outgoing.frame.head);
    const wire::Plan* plan = summary ? attacker_.plan(summary->plan) : nullptr;
    if (plan == nullptr || !plan->recoded) return attacker_.pass(std::move(outgoing));
    wire::add_mark(outgoing.frame, wire::kMarkMore);
    if (says_short_) wire::add_mark(outgoing.frame, wire::kMarkShort);
    const Instant due = attacker_.runtime.now() + delay_;
    // One that tops up only some neighbours keeps the mixers where their links join waiting.
    const int copies = index(outgoing.to) % 2 == parity_ ? copies_ : wire::kMaxTopUps;
    for (int copy = 0; copy < copies && held_.size() < kMaxHeld; ++copy) held_.emplace(due, outgoing);
    timer_.set_by(due);
    attacker_.pass(std::move(outgoing));
  }

 private:
  static constexpr size_t kMaxHeld = 8192;

  Duration next_phase() override {
    // The later they come, the more generations have left before the sender hears of any.
    delay_ =
        attacker_.any_of(std::array<Duration, 3>{0ms, attacker_.between(0ms, 500ms), attacker_.between(3700ms, 4s)});
    copies_ = static_cast<int>(attacker_.random.below(wire::kMaxTopUps + 1));
    says_short_ = attacker_.chance(0.5);
    parity_ = attacker_.random.below(2);
    return attacker_.between(1s, 10s);
  }

  void release() {
    while (!held_.empty() && held_.begin()->first <= attacker_.runtime.now()) {
      attacker_.inject(std::move(held_.extract(held_.begin()).mapped()));
    }
    if (!held_.empty()) timer_.set(held_.begin()->first);
  }

  Duration delay_{};
  bool says_short_ = false;
  int copies_ = 0;
  size_t parity_ = 0;
  std::multimap<Instant, Outgoing> held_;
  Timer timer_{attacker_.runtime, [this] { release(); }};
};

}  // namespace

std::unique_ptr<Tactic> make_false_topper(Attacker& attacker) { return std::make_unique<FalseTopper>(attacker); }

}  // namespace relaymesh::adversary
