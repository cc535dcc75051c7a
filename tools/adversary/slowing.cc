// The tactics that aim at a session's speed: mark, lag, trickle and withhold. All answer traces truly and at once, so
// that the relay stays in the plans.
#include "adversary/tactic.h"

namespace relaymesh::adversary {
namespace {

bool has_symbols(const Outgoing& outgoing) { return wire::summarise(outgoing.frame.head).has_value(); }

/// Forwards everything in time, under any marks.
class Marker final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    if (has_symbols(outgoing) && attacker_.chance(share_)) wire::add_mark(outgoing.frame, marks_);
    attacker_.pass(std::move(outgoing));
  }

 private:
  Duration next_phase() override {
    marks_ = static_cast<wire::Mark>(wire::kMarkCongested | attacker_.random.below(256));
    share_ = attacker_.any_of(std::array{0.1, 0.5, 1.0, 1.0});
    return attacker_.between(1s, 20s);
  }

  wire::Mark marks_{};
  double share_ = 0;
};

/// Forwards all symbols in order, behind a false queue for each link.
class FalseQueue : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    constexpr size_t kMaxHeldBytes = 64 << 20;
    if (!has_symbols(outgoing) || (spares_probes_ && outgoing.frame.body.size() <= kMostProbeBytes))
      return attacker_.pass(std::move(outgoing));
    if (held_bytes_ > kMaxHeldBytes) return;
    Instant& last = last_due_[outgoing.to];
    last = std::max(last, due(std::max(last, attacker_.runtime.now()), outgoing));
    held_bytes_ += outgoing.frame.size();
    held_.emplace(last, std::move(outgoing));
    timer_.set_by(last);
  }

  void end() override { release(Instant::max()); }

 private:
  /// When it leaves, if the frame before it has left by `free`.
  virtual Instant due(Instant free, const Outgoing& outgoing) = 0;

  void release(Instant until) {
    while (!held_.empty() && held_.begin()->first <= until) {
      Outgoing outgoing = std::move(held_.extract(held_.begin()).mapped());
      held_bytes_ -= outgoing.frame.size();
      attacker_.pass(std::move(outgoing));
    }
    if (!held_.empty()) timer_.set(held_.begin()->first);
  }

  bool spares_probes_ = attacker_.chance(0.5);
  std::map<NodeId, Instant> last_due_;
  std::multimap<Instant, Outgoing> held_;
  size_t held_bytes_ = 0;
  Timer timer_{attacker_.runtime, [this] { release(attacker_.runtime.now()); }};
};

/// Its delay is steady, so a window that waits for it turns over slowly.
class Lagger final : public FalseQueue {
 public:
  using FalseQueue::FalseQueue;

 private:
  Duration next_phase() override {
    lag_ = attacker_.between(100ms, attacker_.any_of(std::array<Duration, 3>{500ms, 1s, 3s}));
    return attacker_.between(1s, 20s);
  }
  Instant due(Instant /*free*/, const Outgoing& /*outgoing*/) override { return attacker_.runtime.now() + lag_; }

  Duration lag_{};
};

/// Carries a small part of each link's rate.
class Trickler final : public FalseQueue {
 public:
  using FalseQueue::FalseQueue;

 private:
  Duration next_phase() override {
    share_ = attacker_.any_of(std::array{0.01, 0.05, 0.15, 0.3, 0.6});
    return attacker_.between(1s, 20s);
  }
  Instant due(Instant free, const Outgoing& outgoing) override {
    const network::Network& network = attacker_.keyring.network();
    const auto link = network.link_between(attacker_.keyring.self(), outgoing.to);
    if (!link) return free;
    const double bytes_per_second = share_ * network.link(*link).capacity_mbps * 1e6 / 8;
    return free + from_seconds(static_cast<double>(outgoing.frame.size()) / bytes_per_second);
  }

  double share_ = 1;
};

/// Drops symbols in short spells, and works between them, so as to be waited for again.
class Withholder final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    const bool is_spared = spares_probes_ && outgoing.frame.body.size() <= kMostProbeBytes;
    if (!withholding_ || is_spared || !has_symbols(outgoing)) attacker_.pass(std::move(outgoing));
  }

 private:
  Duration next_phase() override {
    withholding_ = !withholding_;
    return attacker_.between(spell_ / 2, spell_) / (withholding_ ? 1 : rest_divisor_);
  }

  bool spares_probes_ = attacker_.chance(0.5);
  Duration spell_ = attacker_.between(200ms, 2s);
  int rest_divisor_ = attacker_.any_of(std::array{1, 4});
  bool withholding_ = false;
};

}  // namespace

std::unique_ptr<Tactic> make_marker(Attacker& attacker) { return std::make_unique<Marker>(attacker); }
std::unique_ptr<Tactic> make_lagger(Attacker& attacker) { return std::make_unique<Lagger>(attacker); }
std::unique_ptr<Tactic> make_trickler(Attacker& attacker) { return std::make_unique<Trickler>(attacker); }
std::unique_ptr<Tactic> make_withholder(Attacker& attacker) { return std::make_unique<Withholder>(attacker); }

}  // namespace relaymesh::adversary
