#include "protocol/relay.h"

#include "protocol/hop/exchange.h"

namespace relaymesh::protocol {
namespace {

/// News crosses the mesh in this time, and so does what was sent before it.
constexpr Duration kLeastDrain = 500ms;
/// A session with no other way never leaves.
constexpr Duration kLongestDrain = 5s;
/// Long enough for the links to repair what they last sent.
constexpr Duration kQuietFor = 400ms;
constexpr Duration kDrainTick = 50ms;

class RelayCore final : public Relay {
 public:
  RelayCore(Runtime& runtime, wire::Links& links, Keyring keyring)
      : exchange_(runtime, links, std::move(keyring), nullptr), drain_timer_(runtime, [this] { check_drained(); }) {}

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    exchange_.set_keyring({std::move(map), std::move(credentials)});
  }
  [[nodiscard]] NodeCounters counters() const override { return exchange_.counters(); }
  void drain(Task drained) override {
    exchange_.reporter.drain();
    drained_ = std::move(drained);
    draining_since_ = exchange_.context.now();
    drain_timer_.set_after(exchange_.reporter.is_watched() ? kLeastDrain : 0ms);
  }
  void observe(SymbolsObserver observer) override { exchange_.context.observer = std::move(observer); }

  void on_link_up(NodeId neighbour) override { exchange_.on_link_up(neighbour); }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override { exchange_.on_link_down(neighbour, loss); }
  void on_link_silent(NodeId neighbour, bool silent) override { exchange_.on_link_silent(neighbour, silent); }
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override {
    exchange_.on_member(neighbour, member, state);
  }
  void on_frame(NodeId neighbour, Buffer frame) override { exchange_.on_frame(neighbour, std::move(frame)); }
  void on_writable(NodeId neighbour) override { exchange_.on_writable(neighbour); }

 private:
  void check_drained() {
    const NodeContext& context = exchange_.context;
    const bool is_quiet = context.queues.have_been_idle_for(kQuietFor);
    is_quiet || context.now() - draining_since_ >= kLongestDrain ? drained_() : drain_timer_.set_after(kDrainTick);
  }

  Exchange exchange_;
  Task drained_;
  Instant draining_since_;
  Timer drain_timer_;
};

}  // namespace

std::unique_ptr<Relay> Relay::create(Runtime& runtime, wire::Links& links, network::MapPtr map,
                                     network::Credentials credentials) {
  return std::make_unique<RelayCore>(runtime, links, Keyring(std::move(map), std::move(credentials)));
}

}  // namespace relaymesh::protocol
