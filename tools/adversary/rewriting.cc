// The tactics that change what they forward: flip, forge and lie.
#include "adversary/forgery.h"
#include "adversary/tactic.h"
#include "base/overloaded.h"
#include "wire/trace.h"

namespace relaymesh::adversary {
namespace {

/// Spoils all symbols and half of the rest. Nearly always the frame stays well formed, so that the connection lasts.
class Flipper final : public Tactic {
 public:
  using Tactic::Tactic;

  void on_send(Outgoing outgoing) override {
    if (attacker_.chance(0.002)) {
      attacker_.flip_a_bit(outgoing.frame.head);
    } else if (!outgoing.frame.body.empty() || attacker_.chance(0.5)) {
      wire::ParsedFrame parsed = outgoing.parse();
      std::visit(
          Overloaded{[&](wire::SymbolsFrame& frame) { spoil(frame); },
                     [&](wire::Envelope& envelope) { spoil(envelope); },
                     [&](wire::SignedPlan& plan) { attacker_.flip_a_bit(plan.plan.nonce); },
                     [&](wire::TraceReply& reply) { attacker_.flip_a_bit(reply.layers); }, [](auto& /*other*/) {}},
          parsed);
      outgoing.frame = std::visit([](const auto& frame) { return wire::encode(frame); }, parsed);
    }
    attacker_.pass(std::move(outgoing));
  }

 private:
  void spoil(wire::SymbolsFrame& frame) {
    coding::Symbols& symbols = frame.symbols;
    const std::array<MutableBytes, 5> parts{symbols.payload.writable(), symbols.coefficients.writable(),
                                            symbols.tags.writable(),
                                            symbols.tags.writable().last(coding::kTagBytes),  // the receiver's
                                            MutableBytes(&frame.generation.patience, 1)};
    if (attacker_.chance(0.85)) return attacker_.flip_a_bit(attacker_.any_of(parts));
    if (attacker_.chance(0.5)) {
      frame.generation.number ^= 1ULL << attacker_.random.below(40);
    } else {
      frame.edge ^= 1U << attacker_.random.below(3);
    }
  }

  /// A spoilt MAC of a later hop is meant to have an honest link blamed.
  void spoil(wire::Envelope& envelope) {
    attacker_.flip_a_bit(envelope.cargo != wire::Cargo::kMessage || attacker_.chance(0.5)
                             ? MutableBytes(envelope.macs.back())
                             : MutableBytes(envelope.body));
  }
};

/// Sends a forgery ahead of every control frame, and one in place of all symbols.
class Forger final : public Tactic {
 public:
  using Tactic::Tactic;

  void on_send(Outgoing outgoing) override {
    const auto summary = wire::summarise(outgoing.frame.head);
    if (!summary) {
      attacker_.inject(forge(attacker_, outgoing));
      return attacker_.pass(std::move(outgoing));
    }
    // One bad tag closes the link for the plan, so on most plans it keeps to valid symbols that are worth little.
    if (summary->count > 1 && (static_cast<uint64_t>(summary->plan) + salt_) % 4 != 0) {
      const auto useless = make_useless(attacker_, std::get<wire::SymbolsFrame>(outgoing.parse()));
      return attacker_.pass({outgoing.to, wire::encode(useless)});
    }
    attacker_.pass(forge(attacker_, outgoing));
  }

 private:
  uint64_t salt_ = attacker_.random.next();
};

/// Prompts traces with false marks, and answers them with one false story at a time, under its true MAC.
class Liar final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    if (!outgoing.frame.body.empty()) {
      if (withholding_) return;
      wire::add_mark(outgoing.frame, story_ == Story::kCongested ? wire::kMarkCongested : wire::kMarkShort);
    } else if (wire::ParsedFrame parsed = outgoing.parse(); auto* reply = std::get_if<wire::TraceReply>(&parsed)) {
      wire::Layer layer = wire::parse_layer(reply->layers).value_or(wire::Layer{});
      tell(layer);
      layer.mac = attacker_.keyring.mac(reply->origin, wire::authenticated_bytes(reply->stamp, layer));
      reply->layers = wire::encode(layer);
      outgoing.frame = wire::encode(*reply);
    }
    attacker_.pass(std::move(outgoing));
  }

  void falsify(protocol::NodeCounters& counters) const override {
    for (protocol::LinkCounters& link : counters.links) {
      link.sent_bytes *= 3;
      link.rejected_bytes = link.received_bytes;
      link.queued_bytes = 1U << 30;
    }
    counters.forwarded_bytes *= 3;
  }

 private:
  enum class Story : uint8_t {
    kGotNothing,
    kGotGarbage,
    kGotItLate,
    kNextIsSilent,
    kNextIsDown,
    kSentMore,
    kCongested,
    kCount
  };

  Duration next_phase() override {
    story_ = static_cast<Story>(attacker_.random.below(static_cast<uint64_t>(Story::kCount)));
    // A story is better if the symbols really are missing further on.
    withholding_ = attacker_.chance(0.3);
    return attacker_.between(200ms, 2s);
  }

  void tell(wire::Layer& layer) const {
    wire::HopReport& report = layer.report;
    switch (story_) {
      case Story::kGotNothing:
        report = {.input = wire::Input::kMissing};
        break;
      case Story::kGotGarbage:
        report = {.input = wire::Input::kCorrupt};
        break;
      case Story::kGotItLate:
        report.input = wire::Input::kLate;
        report.input_marks = wire::kMarkShort | wire::kMarkCongested;
        break;
      case Story::kNextIsDown:
        report.next = wire::NextLink::kDown;
        report.output = wire::Output::kDown;
        [[fallthrough]];
      case Story::kNextIsSilent:
        if (report.next == wire::NextLink::kUp && layer.mac[0] % 2 == 0) report.next = wire::NextLink::kSilent;
        layer.inner.clear();
        break;
      case Story::kSentMore:
        report.output = wire::Output::kWritten;
        report.output_symbols = UINT8_MAX;
        break;
      default:
        report.output = wire::Output::kShed;
        report.output_waited = true;
    }
  }

  Story story_ = Story::kGotNothing;
  bool withholding_ = false;
};

}  // namespace

std::unique_ptr<Tactic> make_flipper(Attacker& attacker) { return std::make_unique<Flipper>(attacker); }
std::unique_ptr<Tactic> make_forger(Attacker& attacker) { return std::make_unique<Forger>(attacker); }
std::unique_ptr<Tactic> make_liar(Attacker& attacker) { return std::make_unique<Liar>(attacker); }

}  // namespace relaymesh::adversary
