// The tactics that send more than they should: replay and flood.
#include "adversary/forgery.h"
#include "adversary/tactic.h"

namespace relaymesh::adversary {
namespace {

/// Keeps some of what it forwards, from all sessions, beside the control frames that it kept while honest.
class Repeater : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

 protected:
  void keep(const Outgoing& outgoing) {
    constexpr size_t kMaxKept = 32;
    if (kept_.size() < kMaxKept) return kept_.push_back(outgoing);
    kept_[attacker_.random.below(kMaxKept)] = outgoing;
  }

  /// Null until it has seen a frame.
  const Outgoing* any_old_frame() {
    const auto& frames = !kept_.empty() && attacker_.chance(0.5) ? kept_ : attacker_.old_control();
    return frames.empty() ? nullptr : &attacker_.any_of(frames);
  }

 private:
  std::vector<Outgoing> kept_;
};

class Replayer final : public Repeater {
 public:
  using Repeater::Repeater;

  void on_send(Outgoing outgoing) override {
    keep(outgoing);
    if (const auto summary = wire::summarise(outgoing.frame.head)) return send_symbols(std::move(outgoing), *summary);
    // What is kept back now is new to every hop when it is replayed, however stale it has become.
    if (!wire::is_plan(outgoing.frame.head) && attacker_.chance(0.3)) return;
    attacker_.pass(outgoing);
    attacker_.inject(std::move(outgoing));
  }

 private:
  /// Half the time, the last symbols for that neighbour go in place of these: as they were, or under the new header.
  void send_symbols(Outgoing outgoing, const wire::SymbolsSummary& summary) {
    Outgoing last = std::exchange(last_symbols_[outgoing.to], outgoing);
    if (last.frame.body.empty() || attacker_.chance(0.5)) {
      attacker_.pass(outgoing);
      return attacker_.inject(std::move(outgoing));
    }
    if (attacker_.chance(0.9)) return attacker_.pass(std::move(last));
    auto frame = std::get<wire::SymbolsFrame>(last.parse());
    frame.plan = summary.plan;
    frame.edge = summary.edge;
    frame.generation.number = summary.generation.number;
    attacker_.pass({outgoing.to, wire::encode(frame)});
  }

  Duration next_phase() override {
    if (const Outgoing* old = any_old_frame(); old != nullptr && !attacker_.connected.empty()) {
      const NodeId to = attacker_.chance(0.8) ? old->to : attacker_.any_of(attacker_.connected);
      if (attacker_.links.writable(to)) attacker_.inject({to, old->frame});
    }
    return attacker_.between(1ms, 30ms);
  }

  std::map<NodeId, Outgoing> last_symbols_;
};

/// Fills every link with replays and forgeries. All are well formed, so no neighbour has cause to hang up.
class Flooder final : public Repeater {
 public:
  using Repeater::Repeater;

  void on_send(Outgoing outgoing) override {
    keep(outgoing);
    attacker_.pass(std::move(outgoing));
  }

 private:
  Duration next_phase() override {
    constexpr int kFramesPerTurn = 32;
    for (const NodeId neighbour : attacker_.connected) {
      for (int sent = 0; sent < kFramesPerTurn && attacker_.links.writable(neighbour); ++sent) {
        attacker_.inject({neighbour, junk()});
      }
    }
    return 2ms;
  }

  wire::Frame junk() {
    const Outgoing* old = any_old_frame();
    if (old == nullptr || attacker_.chance(0.1)) return symbols_of_no_plan();
    // A few bytes that ask for a whole plan in return.
    if (const auto summary = wire::summarise(old->frame.head); summary && attacker_.chance(0.5)) {
      return wire::encode(wire::PlanWanted{summary->plan});
    }
    return attacker_.chance(0.5) ? old->frame : forge(attacker_, *old).frame;
  }

  wire::Frame symbols_of_no_plan() {
    const coding::Geometry geometry{1, static_cast<uint32_t>(1 + attacker_.random.below(noise_.size()))};
    const coding::Symbols symbols{
        geometry, 1, 1, noise_.slice(0, 1), noise_.slice(0, coding::kTagBytes), noise_.slice(0, geometry.symbol_bytes)};
    const auto plan = static_cast<wire::PlanId>(attacker_.random.next());
    return wire::encode(wire::SymbolsFrame{.plan = plan, .generation = {.geometry = geometry}, .symbols = symbols});
  }

  Buffer noise_ = Buffer::copy_of(attacker_.noise(coding::kMaxSymbolBytes));
};

}  // namespace

std::unique_ptr<Tactic> make_replayer(Attacker& attacker) { return std::make_unique<Replayer>(attacker); }
std::unique_ptr<Tactic> make_flooder(Attacker& attacker) { return std::make_unique<Flooder>(attacker); }

}  // namespace relaymesh::adversary
