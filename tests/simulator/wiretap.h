#pragma once

#include "coding/tags.h"
#include "simulator/bad_luck.h"
#include "simulator/fleet.h"
#include "wire/frames.h"

namespace relaymesh::simulator {

/// Holds every key, and checks that no honest node sends a symbol that the next would refuse, or sends one twice.
class Wiretap {
 public:
  Wiretap(testing::VirtualMesh& mesh, const Fleet& fleet, Log& log);
  ~Wiretap();

  /// Of every frame and its time. Two runs that agree on it were the same run.
  crypto::Digest fingerprint() { return traffic_.finish(); }

  /// Only in runs without re-planning.
  BadLuck bad_luck;
  uint64_t generations = 0;
  uint64_t recoded_generations = 0;
  uint64_t resent_generations = 0;

 private:
  /// Of one generation on one edge.
  struct Sendings {
    int frames = 0;
    uint32_t topped_up_symbols = 0;
    bool promised_more = false;
  };

  void on_send(const testing::VirtualNode& from, NodeId to, const wire::Frame& frame);
  void on_arrival(NodeId from, const Buffer& frame);
  void check_symbols(const testing::VirtualNode& from, const wire::SymbolsFrame& frame);
  const coding::TagKey& key_for(wire::PlanId id, size_t vertex);

  testing::VirtualMesh& mesh_;
  const Fleet& fleet_;
  Log& log_;
  crypto::Sha256 traffic_;
  std::map<wire::PlanId, wire::Plan> plans_;
  std::map<std::pair<NodeId, NodeId>, crypto::Key> secrets_;
  std::map<std::pair<wire::PlanId, size_t>, coding::TagKey> keys_;
  std::map<std::tuple<const testing::VirtualNode*, wire::PlanId, uint16_t, uint64_t>, Sendings> sendings_;
  /// How many frames of a generation have reached each vertex.
  std::map<std::tuple<wire::PlanId, uint8_t, uint64_t>, int> inputs_;
};

}  // namespace relaymesh::simulator
