#include "adversary/bad_bank.h"

#include "adversary/bank_tactic.h"
#include "adversary/false_history.h"

namespace relaymesh::adversary {
namespace {

class BankWrapper final : public BadBank {
 public:
  BankWrapper(Runtime& runtime, wire::Links& links, Underlay& underlay, protocol::EndpointOwner& honest,
              protocol::Keyring keyring)
      : attacker_(runtime, links, underlay, std::move(keyring)), honest_(honest) {
    // It does not hear of links, and one that is down drops what it is given.
    for (const NodeId relay : attacker_.keyring.network().neighbours(attacker_.keyring.self())) {
      attacker_.connected.insert(relay);
    }
  }

  void set_misbehaviour(std::optional<Misbehaviour> misbehaviour) override {
    tactic_ = misbehaviour == Misbehaviour::kExhaust  ? make_exhauster(attacker_)
              : misbehaviour == Misbehaviour::kHog    ? make_hog(attacker_)
              : misbehaviour == Misbehaviour::kPester ? make_pesterer(attacker_)
                                                      : nullptr;
    if (const bool forges = misbehaviour == Misbehaviour::kForgeHistory; std::exchange(forging_, forges) != forges) {
      for (auto& [peer, source] : sources_) source->restart();
      for (auto& [peer, sink] : sinks_) sink->restart();
    }
  }

  protocol::StreamSource& source_for(NodeId to) override {
    return *(sources_[to] = std::make_unique<ForgingSource>(attacker_, forging_, honest_.source_for(to), to));
  }
  protocol::StreamSink& sink_for(NodeId from) override {
    return *(sinks_[from] = std::make_unique<ForgingSink>(attacker_, forging_, honest_.sink_for(from), from));
  }
  void on_session_state(NodeId to, protocol::SessionState state) override { honest_.on_session_state(to, state); }
  void on_replanned(NodeId to, Duration took) override { honest_.on_replanned(to, took); }
  void on_displaced() override {
    tactic_.reset();
    honest_.on_displaced();
  }

 private:
  Attacker attacker_;
  protocol::EndpointOwner& honest_;
  std::unique_ptr<Tactic> tactic_;
  bool forging_ = false;
  std::map<NodeId, std::unique_ptr<ForgingSource>> sources_;
  std::map<NodeId, std::unique_ptr<ForgingSink>> sinks_;
};

}  // namespace

std::unique_ptr<BadBank> BadBank::create(Runtime& runtime, wire::Links& links, Underlay& underlay,
                                         protocol::EndpointOwner& honest, network::MapPtr map,
                                         network::Credentials credentials) {
  return std::make_unique<BankWrapper>(runtime, links, underlay, honest,
                                       protocol::Keyring(std::move(map), std::move(credentials)));
}

}  // namespace relaymesh::adversary
