#pragma once

#include <functional>

#include "base/buffer.h"
#include "node/incident.h"

// Incidents as they go to a carrier: the magic, the signed map's outsider's view, which has the keys and no price,
// a list of such views of the earlier maps that the accusations name, and a list of the banks' signed accusations.
// Format 1 has no earlier maps.

namespace relaymesh::admin {

inline constexpr size_t kMaxIncidentFileBytes = size_t{1} << 30;

class IncidentExport {
 public:
  /// Gives the signed map of a version, or nothing if it was not kept.
  using GetMap = std::function<Result<std::optional<Buffer>>(uint64_t version)>;

  /// With a `carrier`, only the incidents of relays that were its own at the time are taken. Where the map of that time
  /// is not known, the newest decides.
  static Result<IncidentExport> start(const Buffer& signed_map, const network::OperatorKeys& operator_keys,
                                      std::optional<std::string> carrier, GetMap get_map);

  /// As the coordinator serves a day's.
  Status add_day(ByteView accusations);

  /// Refuses a carrier that none of the maps has, whose export would be empty.
  [[nodiscard]] Status check_carrier() const;
  [[nodiscard]] size_t size() const { return accusations_.size(); }
  /// How many come without the map of their time, and so name no carrier.
  [[nodiscard]] size_t unattributed() const { return unattributed_; }
  /// How many the newest map does not vouch for, by the reason.
  [[nodiscard]] const std::map<std::string, size_t>& left_out() const { return left_out_; }
  [[nodiscard]] Bytes file() const;

 private:
  struct Earlier {
    /// Null if it was not kept, or cannot be trusted.
    network::MapPtr map;
    /// Empty too if it cannot be shown without its prices.
    Buffer view;
    bool is_needed = false;
  };

  IncidentExport() = default;

  Result<Earlier*> earlier(uint64_t version);
  [[nodiscard]] bool wants(std::string_view carrier) const;

  network::MapPtr map_;
  Buffer view_;
  std::optional<std::string> carrier_;
  network::OperatorKeys earlier_keys_;
  GetMap get_map_;
  std::map<uint64_t, Earlier> earlier_;
  std::vector<Bytes> accusations_;
  size_t unattributed_ = 0;
  std::map<std::string, size_t> left_out_;
};

/// Checks every signature, and gives a CSV row for each link in each accusation.
Result<std::string> verify_incident_file(ByteView file, const network::OperatorKeys& operator_keys);

}  // namespace relaymesh::admin
