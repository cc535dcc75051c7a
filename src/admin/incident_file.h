#pragma once

#include "base/buffer.h"
#include "node/incident.h"

// Incidents as they go to a carrier: the magic, the signed map's outsider's view, which has the keys and no price,
// and a list of the banks' signed accusations.

namespace relaymesh::admin {

inline constexpr size_t kMaxIncidentFileBytes = size_t{1} << 30;

class IncidentExport {
 public:
  /// With a `carrier`, only its relays' incidents are taken.
  static Result<IncidentExport> start(const Buffer& signed_map, std::span<const crypto::PublicKey> operator_keys,
                                      std::optional<std::string> carrier);

  /// As the coordinator serves a day's.
  Status add_day(ByteView accusations);

  [[nodiscard]] size_t size() const { return accusations_.size(); }
  [[nodiscard]] Bytes file() const;

 private:
  IncidentExport() = default;

  network::MapPtr map_;
  Buffer view_;
  std::optional<std::string> carrier_;
  std::vector<Bytes> accusations_;
};

/// Checks every signature, and gives a CSV row for each link in each accusation.
Result<std::string> verify_incident_file(ByteView file, std::span<const crypto::PublicKey> operator_keys);

}  // namespace relaymesh::admin
