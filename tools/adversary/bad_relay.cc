#include "adversary/tactic.h"

namespace relaymesh::adversary {
namespace {

/// In the order of Misbehaviour.
constexpr std::array kTactics{make_flipper,   make_forger,       make_replayer, make_dropper, make_selective_dropper,
                              make_delayer,   make_staller,      make_flooder,  make_liar,    make_false_topper,
                              make_hoarder,   make_rumourmonger, make_marker,   make_lagger,  make_trickler,
                              make_withholder};
static_assert(kTactics.size() == static_cast<size_t>(Misbehaviour::kExhaust));

class Wrapper final : public BadRelay, private wire::Links {
 public:
  Wrapper(Runtime& runtime, wire::Links& links, Underlay& underlay, network::MapPtr map,
          network::Credentials credentials)
      : attacker_(runtime, links, underlay, {map, credentials}),
        core_(protocol::Relay::create(runtime, *this, std::move(map), std::move(credentials))) {}

  void set_misbehaviour(std::optional<Misbehaviour> misbehaviour) override {
    if (tactic_) tactic_->end();
    tactic_ = misbehaviour && !is_of_a_bank(*misbehaviour) ? kTactics[static_cast<size_t>(*misbehaviour)](attacker_)
                                                           : nullptr;
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    attacker_.keyring = {map, credentials};
    core_->set_map(std::move(map), std::move(credentials));
  }

  [[nodiscard]] protocol::NodeCounters counters() const override {
    protocol::NodeCounters counters = core_->counters();
    if (tactic_) tactic_->falsify(counters);
    return counters;
  }

  void drain(Task drained) override { core_->drain(std::move(drained)); }
  void observe(protocol::SymbolsObserver observer) override { core_->observe(std::move(observer)); }
  void observe_seized(protocol::SymbolsObserver observer) override { on_seized_ = std::move(observer); }

  void on_link_up(NodeId neighbour) override {
    attacker_.connected.insert(neighbour);
    core_->on_link_up(neighbour);
  }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override {
    attacker_.connected.erase(neighbour);
    core_->on_link_down(neighbour, loss);
  }
  void on_link_silent(NodeId neighbour, bool silent) override { core_->on_link_silent(neighbour, silent); }
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override {
    core_->on_member(neighbour, member, state);
  }
  void on_frame(NodeId neighbour, Buffer frame) override { core_->on_frame(neighbour, std::move(frame)); }
  void on_writable(NodeId neighbour) override { core_->on_writable(neighbour); }

 private:
  bool writable(NodeId neighbour) override { return attacker_.links.writable(neighbour); }
  bool member_writable(NodeId neighbour, wire::Member member) override {
    return attacker_.links.member_writable(neighbour, member);
  }
  void close(NodeId neighbour, std::string_view reason) override { attacker_.links.close(neighbour, reason); }
  void note_unsent(NodeId neighbour, std::span<const ByteView> heads) override {
    attacker_.links.note_unsent(neighbour, heads);
  }
  [[nodiscard]] wire::LinkMeasures measures(NodeId neighbour) const override {
    return attacker_.links.measures(neighbour);
  }
  void send(NodeId neighbour, wire::Frame frame) override {
    if (const auto symbols = tactic_ && on_seized_ ? wire::summarise(frame.head) : std::nullopt) on_seized_(*symbols);
    Outgoing outgoing{neighbour, std::move(frame)};
    attacker_.observe(outgoing);
    tactic_ ? tactic_->on_send(std::move(outgoing)) : attacker_.pass(std::move(outgoing));
  }

  Attacker attacker_;
  std::unique_ptr<Tactic> tactic_;
  protocol::SymbolsObserver on_seized_;
  std::unique_ptr<protocol::Relay> core_;
};

}  // namespace

std::unique_ptr<BadRelay> BadRelay::create(Runtime& runtime, wire::Links& links, Underlay& underlay,
                                           network::MapPtr map, network::Credentials credentials) {
  return std::make_unique<Wrapper>(runtime, links, underlay, std::move(map), std::move(credentials));
}

}  // namespace relaymesh::adversary
