#pragma once

#include <deque>

#include "coordinator/incident_log.h"
#include "coordinator/map_shelf.h"
#include "node/coordinator_client.h"

namespace relaymesh::coordinator {

/// Fetches from another coordinator the versions of the map and the accusations that came while this one was away. Both
/// are signed, so the other is not trusted.
class Backfill {
 public:
  /// The arguments outlive it.
  Backfill(Runtime& runtime, const node::MapSettings& settings, const MapShelf& shelf, IncidentLog& incidents,
           node::CoordinatorClient& peer);

  /// A new map may have skipped some.
  void on_new_map() { timer_.set_within(0s); }

 private:
  struct Errand {
    std::string target;
    std::function<void(const Buffer&)> take;
  };

  void begin_round();
  void run_next();
  void keep_map(uint64_t version, const Buffer& bytes);

  Runtime& runtime_;
  const node::MapSettings& settings_;
  const MapShelf& shelf_;
  IncidentLog& incidents_;
  node::CoordinatorClient& peer_;
  std::deque<Errand> errands_;
  /// All before it have been fetched.
  node::Day first_open_day_;
  Timer timer_{runtime_, [this] { begin_round(); }};
  Lifetime round_;
};

}  // namespace relaymesh::coordinator
