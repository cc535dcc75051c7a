#pragma once

#include "adversary/bad_bank.h"
#include "simulator/fleet.h"

namespace relaymesh::simulator {

/// The third bank, which does its worst as sender and as receiver. It first swaps a few true batches with each honest
/// bank, so that there is a history to forge.
class Rogue : private protocol::EndpointOwner {
 public:
  Rogue(testing::VirtualMesh& mesh, Fleet& fleet, NodeId self, Log& log);
  ~Rogue() override { process_.kill(); }

  /// That it has written nothing into an honest bank's history or ledger.
  void check();
  /// From now on it only forges history. The floods would take most of the run's CPU time.
  void calm() { calm_ = true; }

 private:
  void submit(custody::Custody& custody, NodeId to, uint64_t number);
  void change_tactic();

  protocol::StreamSource& source_for(NodeId to) override { return custody_->source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return custody_->sink_for(from); }
  void on_session_state(NodeId, protocol::SessionState) override {}
  void on_replanned(NodeId, Duration) override {}
  void on_displaced() override {}

  Fleet& fleet_;
  Log& log_;
  testing::VirtualNode& process_;
  testing::SimulatedDisk disk_;
  std::unique_ptr<custody::Custody> custody_;
  std::unique_ptr<adversary::BadBank> bank_;
  std::unique_ptr<protocol::Endpoint> endpoint_;
  std::list<std::unique_ptr<custody::Upload>> uploads_;
  std::array<uint64_t, kBanks.size()> ledger_bytes_{};
  Instant start_ = log_.now();
  bool has_submitted_ = false;
  bool calm_ = false;
  Timer timer_{process_, [this] { change_tactic(); }};
};

}  // namespace relaymesh::simulator
