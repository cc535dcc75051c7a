#pragma once

#include <functional>

#include "io/event_loop.h"
#include "io/metrics.h"
#include "network/map.h"
#include "node/settings.h"

namespace relaymesh::node {

/// A relay's or gateway's map and keys. It keeps the last map on disk, and follows the coordinator by long poll.
class Membership {
 public:
  /// Starts from the newer of the kept map and `map_file`. Only with neither does it need the coordinator.
  static Result<std::unique_ptr<Membership>> open(io::EventLoop& loop, const NodeSettings& settings,
                                                  network::NodeKind kind);
  virtual ~Membership() = default;

  [[nodiscard]] virtual const NodeSettings& settings() const = 0;
  [[nodiscard]] virtual const network::MapPtr& map() const = 0;
  [[nodiscard]] virtual const network::Credentials& credentials() const = 0;
  virtual void write_metrics(io::Metrics& metrics) const = 0;

  /// Listeners run on the loop, in the order given, after the map or the keys change. Each must stay valid for
  /// as long as the loop runs.
  virtual void on_change(std::function<void()> listener) = 0;
  /// Reads the key files and `map_file` again, for SIGHUP. The keys are also read with every new map.
  virtual void reload() = 0;
};

}  // namespace relaymesh::node
