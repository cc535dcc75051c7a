// The tactics that keep frames back: drop, selective-drop, delay and stall.
#include "adversary/tactic.h"
#include "wire/trace.h"

namespace relaymesh::adversary {
namespace {

/// Its answers to traces say that all went out.
class Dropper final : public Tactic {
 public:
  using Tactic::Tactic;

  void on_send(Outgoing outgoing) override {
    if (!outgoing.frame.body.empty()) return;
    const wire::ParsedFrame parsed = outgoing.parse();
    if (std::holds_alternative<wire::TraceReply>(parsed) || std::holds_alternative<wire::PlanWanted>(parsed)) {
      attacker_.pass(std::move(outgoing));
    }
  }
};

/// Picks a new kind of victim every second or so. It always carries traces, so it looks healthy.
class SelectiveDropper final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    const auto summary = wire::summarise(outgoing.frame.head);
    // A connection that breaks is held against a link for less time than symbols that go missing.
    if (summary && victim_ == Victim::kConnections && attacker_.chance(share_)) {
      return attacker_.links.close(outgoing.to, "this relay misbehaves");
    }
    if (summary && victim_ == Victim::kSymbols && summary->count > 1) return pass_some(outgoing);
    if (!(summary ? drops(outgoing, *summary) : drops(outgoing.parse()))) attacker_.pass(std::move(outgoing));
  }

 private:
  enum class Victim : uint8_t {
    kSymbols,
    kGenerations,
    kSessions,
    kNeighbours,
    kAllButProbes,
    kConnections,
    kPlans,
    kMessages,
    kNone
  };

  Duration next_phase() override {
    const bool rests = victim_ != Victim::kNone && attacker_.chance(0.5);
    victim_ = rests ? Victim::kNone : static_cast<Victim>(attacker_.random.below(static_cast<uint64_t>(Victim::kNone)));
    share_ = attacker_.any_of(std::array{0.05, 0.3, 0.9});
    parity_ = attacker_.random.below(2);
    return attacker_.between(100ms, 2s);
  }

  bool drops(const Outgoing& outgoing, const wire::SymbolsSummary& summary) {
    const wire::Plan* plan = attacker_.plan(summary.plan);
    switch (victim_) {
      case Victim::kSymbols:
      case Victim::kGenerations:
        return attacker_.chance(share_);
      case Victim::kSessions:
        return plan != nullptr && (index(plan->vertices.front()) + index(plan->vertices.back())) % 2 == parity_;
      case Victim::kNeighbours:
        return index(outgoing.to) % 2 == parity_;
      case Victim::kAllButProbes:
        return summary.generation.geometry.source_symbols > 1 || outgoing.frame.body.size() > kMostProbeBytes;
      default:
        return false;
    }
  }

  [[nodiscard]] bool drops(const wire::ParsedFrame& frame) const {
    if (victim_ == Victim::kPlans) return std::holds_alternative<wire::SignedPlan>(frame);
    const auto* envelope = std::get_if<wire::Envelope>(&frame);
    return victim_ == Victim::kMessages && envelope != nullptr && envelope->cargo != wire::Cargo::kTrace;
  }

  void pass_some(const Outgoing& outgoing) {
    auto frame = std::get<wire::SymbolsFrame>(outgoing.parse());
    coding::Symbols& symbols = frame.symbols;
    const auto kept = static_cast<uint32_t>(std::max(1.0, symbols.count * (1 - share_)));
    for (Buffer* part : {&symbols.coefficients, &symbols.tags, &symbols.payload}) {
      *part = part->slice(0, part->size() / symbols.count * kept);
    }
    symbols.count = kept;
    attacker_.pass({outgoing.to, wire::encode(frame)});
  }

  Victim victim_ = Victim::kNone;
  double share_ = 0;
  size_t parity_ = 0;
};

/// Reads each deadline from the plan or the trace, and aims at one side of it or the other.
class Delayer final : public Tactic {
 public:
  using Tactic::Tactic;

  void on_send(Outgoing outgoing) override {
    constexpr size_t kMaxHeldBytes = 64 << 20;
    if (held_bytes_ > kMaxHeldBytes) return attacker_.pass(std::move(outgoing));
    const Instant due = attacker_.runtime.now() + delay_for(outgoing);
    held_bytes_ += outgoing.frame.size();
    held_.emplace(due, std::move(outgoing));
    timer_.set_by(due);
  }

  void end() override { release(Instant::max()); }

 private:
  Duration delay_for(const Outgoing& outgoing) {
    if (wire::is_plan(outgoing.frame.head) && attacker_.chance(0.8)) return 0s;
    const Duration deadline = deadline_of(outgoing);
    if (attacker_.chance(0.05)) return attacker_.between(1s, 5s);
    if (deadline == 0s || attacker_.chance(0.15)) return attacker_.between(0ms, 200ms);
    return attacker_.between(deadline * 8 / 10, deadline * 12 / 10);
  }

  /// Zero if it has none.
  [[nodiscard]] Duration deadline_of(const Outgoing& outgoing) const {
    if (const auto summary = wire::summarise(outgoing.frame.head)) {
      const wire::Plan* plan = attacker_.plan(summary->plan);
      return plan == nullptr ? 0ms : plan->edges[summary->edge].wait_ms * 1ms;
    }
    const wire::ParsedFrame parsed = outgoing.parse();
    const auto* envelope = std::get_if<wire::Envelope>(&parsed);
    if (envelope == nullptr || envelope->cargo != wire::Cargo::kTrace) return 0s;
    const size_t links = envelope->route.size() - 1;
    const auto query = wire::parse_trace_query(envelope->body, links);
    return query ? query->timeouts_ms[links - envelope->macs.size()] * 1ms : 0ms;
  }

  void release(Instant until) {
    while (!held_.empty() && held_.begin()->first <= until) {
      Outgoing outgoing = std::move(held_.extract(held_.begin()).mapped());
      held_bytes_ -= outgoing.frame.size();
      attacker_.pass(std::move(outgoing));
    }
    if (!held_.empty()) timer_.set(held_.begin()->first);
  }

  std::multimap<Instant, Outgoing> held_;
  size_t held_bytes_ = 0;
  Timer timer_{attacker_.runtime, [this] { release(attacker_.runtime.now()); }};
};

/// Lets up now and then, just long enough to keep its connections from timing out.
class Staller final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override { attacker_.pass(std::move(outgoing)); }

  void end() override {
    for (const NodeId neighbour : std::exchange(stalled_, {})) {
      attacker_.underlay.stall_reading(neighbour, false);
      attacker_.underlay.stall_writing(neighbour, false);
    }
  }

 private:
  Duration next_phase() override {
    if (!stalled_.empty()) {
      end();
      return attacker_.between(1ms, 20ms);
    }
    stalled_ = attacker_.keyring.network().neighbours(attacker_.keyring.self());
    for (const NodeId neighbour : stalled_) {
      const uint64_t ways = 1 + attacker_.random.below(3);
      attacker_.underlay.stall_reading(neighbour, (ways & 1) != 0);
      attacker_.underlay.stall_writing(neighbour, (ways & 2) != 0);
    }
    return attacker_.between(500ms, 8s);
  }

  std::vector<NodeId> stalled_;
};

}  // namespace

std::unique_ptr<Tactic> make_dropper(Attacker& attacker) { return std::make_unique<Dropper>(attacker); }
std::unique_ptr<Tactic> make_selective_dropper(Attacker& attacker) {
  return std::make_unique<SelectiveDropper>(attacker);
}
std::unique_ptr<Tactic> make_delayer(Attacker& attacker) { return std::make_unique<Delayer>(attacker); }
std::unique_ptr<Tactic> make_staller(Attacker& attacker) { return std::make_unique<Staller>(attacker); }

}  // namespace relaymesh::adversary
