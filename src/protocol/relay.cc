#include "protocol/relay.h"

#include "protocol/hop/exchange.h"

namespace relaymesh::protocol {
namespace {

class RelayCore final : public Relay {
 public:
  RelayCore(Runtime& runtime, wire::Links& links, Keyring keyring)
      : exchange_(runtime, links, std::move(keyring), nullptr) {}

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    exchange_.set_keyring({std::move(map), std::move(credentials)});
  }
  [[nodiscard]] NodeCounters counters() const override { return exchange_.counters(); }

  void on_link_up(NodeId neighbour) override { exchange_.on_link_up(neighbour); }
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override { exchange_.on_link_down(neighbour, loss); }
  void on_frame(NodeId neighbour, Buffer frame) override { exchange_.on_frame(neighbour, std::move(frame)); }
  void on_writable(NodeId neighbour) override { exchange_.on_writable(neighbour); }

 private:
  Exchange exchange_;
};

}  // namespace

std::unique_ptr<Relay> Relay::create(Runtime& runtime, wire::Links& links, network::MapPtr map,
                                     network::Credentials credentials) {
  return std::make_unique<RelayCore>(runtime, links, Keyring(std::move(map), std::move(credentials)));
}

}  // namespace relaymesh::protocol
