// The tactic that aims at what nodes remember of old frames.
#include "adversary/tactic.h"
#include "wire/messages.h"

namespace relaymesh::adversary {
namespace {

/// Forwards everything, and keeps every handshake, piece of news and plan, each plan with a generation. It plays them
/// back in rotation, so that any memory which evicts its oldest entry has forgotten each one when it comes again.
class Hoarder final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    if (hoarded_bytes_ < kMostBytes) keep(outgoing);
    attacker_.pass(std::move(outgoing));
  }

 private:
  static constexpr size_t kMostBytes = 16 << 20;
  static constexpr int kEachTurn = 20;

  /// Frames that are played together.
  using Item = std::vector<Outgoing>;

  void keep(const Outgoing& outgoing) {
    const wire::Frame& frame = outgoing.frame;
    if (const auto summary = wire::summarise(frame.head)) {
      const auto plan = bare_plans_.extract({summary->plan, outgoing.to});
      if (!plan) return;
      // A mark that is believed slows the session, though the plan is long out of use.
      wire::add_mark(hoard_[plan.mapped()].emplace_back(outgoing).frame, wire::kMarkCongested);
    } else if (const wire::ParsedFrame parsed = outgoing.parse(); is_worth_keeping(parsed)) {
      if (const auto* plan = std::get_if<wire::SignedPlan>(&parsed)) {
        bare_plans_[{wire::id_of(wire::hash_of(plan->plan)), outgoing.to}] = hoard_.size();
      }
      hoard_.push_back({outgoing});
    } else {
      return;
    }
    hoarded_bytes_ += frame.size();
  }

  static bool is_worth_keeping(const wire::ParsedFrame& frame) {
    const auto* envelope = std::get_if<wire::Envelope>(&frame);
    if (envelope == nullptr) return std::holds_alternative<wire::SignedPlan>(frame);
    if (envelope->cargo != wire::Cargo::kMessage) return envelope->cargo != wire::Cargo::kTrace;
    const auto message = wire::parse_message(envelope->body);
    return message && !std::holds_alternative<wire::Sealed>(*message);
  }

  Duration next_phase() override {
    for (int played = 0; played < kEachTurn && !hoard_.empty(); ++played) {
      const Item& item = hoard_[next_++ % hoard_.size()];
      if (!attacker_.links.writable(item.front().to)) continue;
      for (const Outgoing& outgoing : item) attacker_.inject(outgoing);
    }
    return attacker_.between(5ms, 40ms);
  }

  std::vector<Item> hoard_;
  /// Where the plans lie that have no generation yet.
  std::map<std::pair<wire::PlanId, NodeId>, size_t> bare_plans_;
  size_t hoarded_bytes_ = 0;
  size_t next_ = 0;
};

}  // namespace

std::unique_ptr<Tactic> make_hoarder(Attacker& attacker) { return std::make_unique<Hoarder>(attacker); }

}  // namespace relaymesh::adversary
