#pragma once

#include <filesystem>
#include <mutex>
#include <set>

#include "base/buffer.h"
#include "base/runtime.h"
#include "coordinator/mesh_health.h"
#include "node/incident.h"
#include "node/map_files.h"

namespace relaymesh::coordinator {

/// The banks' signed accusations, kept on disk by the day on which they came, with a summary of the last day.
class IncidentLog {
 public:
  static constexpr Duration kRecent = 24h;
  /// Of one bank against one relay, unless it shows another kind of fault.
  static constexpr Duration kLeastGap = 50s;
  /// Of one bank, in one day.
  static constexpr size_t kMostBytes = 4 * 1024 * 1024;

  struct History {
    /// The first and last accusation of each unbroken run. It is never empty.
    std::map<WallTime, WallTime> spells;
    /// The accusations that an outage may yet explain, and the last that none will.
    std::set<WallTime> unexcused;
    std::set<NodeId> banks;
    std::set<protocol::LinkFault> faults;
    /// That of the time. Empty if no map of that time was kept.
    std::string carrier;

    [[nodiscard]] WallTime last() const { return spells.rbegin()->second; }
  };

  /// Reads the last two days.
  IncidentLog(Runtime& runtime, const node::MapSettings& settings, const network::Map& map);

  /// Takes those that are the bank's own and new, unless the relay has only just joined.
  void take(NodeId bank, const std::vector<Bytes>& accusations, const network::Map& map, const StatusBoard& board);
  /// Adds those of another coordinator's day, as its `day_reader` gave them, that are sound and that this one lacks.
  void merge(node::Day day, Buffer accusations, network::MapPtr map);

  /// By relay, and by the coordinator's clock.
  [[nodiscard]] std::map<NodeId, History> recent(const network::Network& network) const;
  /// Call it every few seconds.
  void note_outages(const MeshHealth& health);
  /// The same as `recent`, without the relays that were accused only while they were down, and of no forgery.
  [[nodiscard]] std::map<NodeId, History> unexplained(const network::Network& network) const;
  /// A job that reads the day's accusations, one blob after another. It blocks.
  [[nodiscard]] std::function<Result<Bytes>()> day_reader(node::Day day) const;

 private:
  struct Seen {
    /// Of those that the bank may still repeat, the latest last.
    std::vector<crypto::Digest> digests;
    /// When each was last kept.
    std::map<protocol::LinkFault, WallTime> faults;

    void note(const crypto::Digest& digest);
  };

  std::string carrier_of(const node::Accusation& accusation, const network::Map& map);
  [[nodiscard]] bool was_down(NodeId node, WallTime time) const;
  void remember(const node::Incident& incident, WallTime time, const network::Map& map);

  Runtime& runtime_;
  const node::MapSettings& settings_;
  std::filesystem::path folder_;
  /// The last earlier map that was asked for. It has no nodes if it was not kept.
  network::Map earlier_;
  std::map<std::pair<NodeId, NodeId>, Seen> last_;  ///< By bank and relay.
  node::Day day_;
  std::map<NodeId, size_t> bytes_today_;
  std::map<NodeId, History> histories_;
  std::map<NodeId, WallTime> seen_up_;
  /// By node, each outage that this run saw in the last day: from when it was last seen up to when last seen down.
  std::map<NodeId, std::map<WallTime, WallTime>> outages_;
  std::shared_ptr<std::mutex> writing_ = std::make_shared<std::mutex>();
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
