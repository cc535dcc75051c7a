// The tactic that abuses link state.
#include "adversary/tactic.h"
#include "protocol/hop/courier.h"
#include "wire/link_state.h"

namespace relaymesh::adversary {
namespace {

/// Carries all data, but withholds other nodes' news, and keeps changing its own story: that its links are down or
/// slow, that it is draining, and that all is well.
class Rumourmonger final : public PhasedTactic {
 public:
  using PhasedTactic::PhasedTactic;

  void on_send(Outgoing outgoing) override {
    if (outgoing.frame.body.empty()) {
      const wire::ParsedFrame parsed = outgoing.parse();
      const auto* envelope = std::get_if<wire::Envelope>(&parsed);
      if (envelope != nullptr) find_audience(*envelope);
      if (envelope != nullptr && envelope->cargo == wire::Cargo::kNews) return;
    }
    attacker_.pass(std::move(outgoing));
  }

 private:
  struct Listener {
    wire::Route route;
    uint64_t watch = 0;
  };

  /// Any bank whose messages it carries.
  void find_audience(const wire::Envelope& envelope) {
    const NodeId self = attacker_.keyring.self();
    if (envelope.cargo == wire::Cargo::kNews) {
      const auto news = wire::parse_link_state(envelope.body);
      if (news && envelope.route.front() == self) audience_[envelope.route.back()] = {envelope.route, news->watch};
      return;
    }
    Listener& listener = audience_[envelope.route.front()];
    listener.route.assign(std::find(envelope.route.rbegin(), envelope.route.rend(), self), envelope.route.rend());
    const auto watch = envelope.cargo == wire::Cargo::kWatch ? wire::parse_watch(envelope.body) : std::nullopt;
    if (watch) listener.watch = watch->serial;
  }

  Duration next_phase() override {
    wire::SignedLinkState news{any_story()};
    news.signature = attacker_.keyring.identity().sign(wire::kLinkStatePurpose, wire::signed_bytes(news.state));
    for (const auto& [bank, listener] : audience_) {
      if (listener.route.size() < 2) continue;
      news.watch = listener.watch;
      wire::Envelope envelope{wire::Cargo::kNews, listener.route, {clock_.read(), ++sent_}, {}, wire::encode(news)};
      envelope.macs.resize(listener.route.size() - 1);
      protocol::write_macs(attacker_.keyring, envelope);
      attacker_.inject({listener.route[1], wire::encode(envelope)});
    }
    return attacker_.between(1ms, attacker_.chance(0.8) ? 50ms : 3s);
  }

  wire::LinkState any_story() {
    wire::LinkState state{{clock_.read(), ++sent_}, attacker_.chance(0.2)};
    const double share = attacker_.any_of(std::array{0.0, 0.4, 1.0});
    for (const NodeId neighbour : attacker_.connected) {
      if (!attacker_.chance(share)) continue;
      if (attacker_.chance(0.8)) {
        state.down.push_back(neighbour);
      } else {
        state.slow.push_back({neighbour, UINT16_MAX});
      }
    }
    return state;
  }

  protocol::OwnClock clock_{attacker_.runtime};
  uint64_t sent_ = 0;
  std::map<NodeId, Listener> audience_;
};

}  // namespace

std::unique_ptr<Tactic> make_rumourmonger(Attacker& attacker) { return std::make_unique<Rumourmonger>(attacker); }

}  // namespace relaymesh::adversary
