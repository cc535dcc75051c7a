// The tactic of a bank that abuses control messages.
#include "adversary/bank_tactic.h"
#include "protocol/epoch.h"
#include "protocol/hop/courier.h"
#include "wire/trace.h"

namespace relaymesh::adversary {
namespace {

/// Sends every other bank authentic messages that are dear to handle, dear to answer, or meant to stop it. Some claim
/// to have come by a long way round, in the hope that the victim is billed for it.
class Pesterer final : public BankTactic {
 public:
  using BankTactic::BankTactic;

 private:
  Duration next_phase() override {
    constexpr int kEachTurn = 8;
    for (int sent = 0; sent < kEachTurn; ++sent) {
      const std::vector<wire::Route>& routes = routes_to_a_victim();
      if (routes.empty()) continue;
      const wire::Route& route = attacker_.any_of(routes);
      if (attacker_.links.writable(route[1])) attacker_.inject({route[1], wire::encode(envelope_on(route))});
    }
    return 10ms;
  }

  wire::Envelope envelope_on(const wire::Route& route) {
    wire::Envelope envelope{.route = route, .stamp = {clock_.read(), ++sent_}};
    envelope.macs.resize(route.size() - 1);
    if (attacker_.chance(0.2)) {
      envelope.cargo = wire::Cargo::kTrace;
      envelope.body = wire::encode(wire::TraceQuery{std::vector<uint16_t>(route.size() - 1, wire::kMaxWait / 1ms)});
    } else {
      envelope.body = wire::encode(any_message(route.back()));
      if (attacker_.chance(0.3)) invent_hops(envelope.route);
    }
    // Each new start of a bank is one more for every node to remember.
    if (attacker_.chance(0.1)) envelope.stamp.sent.boot = static_cast<uint32_t>(attacker_.random.next());
    protocol::write_macs(attacker_.keyring, envelope);
    return envelope;
  }

  wire::Message any_message(NodeId victim) {
    Random& random = attacker_.random;
    const auto incarnation = static_cast<wire::Incarnation>(random.next());
    const auto epoch = static_cast<uint32_t>(random.next());
    switch (random.below(5)) {
      case 0:
        return protocol::Offer(attacker_.keyring, victim, {incarnation}, random).hello();
      case 1:
        return wire::Wake{incarnation, epoch};
      case 2:
        return wire::Displaced{incarnation, random.array<64>()};
      case 3:
        return wire::Welcome{incarnation, random.array<32>(), random.array<64>()};
      default:
        return wire::Sealed{attacker_.chance(0.5), epoch, random.next(), Bytes(wire::kMaxControlBytes - 1024)};
    }
  }

  /// To and fro on the dearest link, and then from this bank again.
  void invent_hops(wire::Route& route) const {
    const auto dearest = std::ranges::max_element(network().links(), {}, &network::Link::price_per_gb);
    wire::Route invented{self()};
    while (invented.size() + route.size() + 2 <= wire::kMaxRouteNodes) {
      invented.insert(invented.end(), {dearest->from, dearest->to});
    }
    route.insert(route.begin(), invented.begin(), invented.end());
  }

  uint64_t sent_ = 0;
};

}  // namespace

std::unique_ptr<Tactic> make_pesterer(Attacker& attacker) { return std::make_unique<Pesterer>(attacker); }

}  // namespace relaymesh::adversary
