#pragma once

#include <functional>

#include "io/event_loop.h"
#include "io/metrics.h"
#include "network/map.h"
#include "node/coordinator_client.h"

namespace relaymesh::node {

/// A relay's or gateway's map and keys. It keeps the last map on disk, and follows every coordinator by long poll.
class Membership {
 public:
  /// Starts from the kept map or `map_file`. It asks a coordinator first only if neither has this node.
  static Result<std::unique_ptr<Membership>> open(io::EventLoop& loop, const NodeSettings& settings,
                                                  network::NodeKind kind);
  virtual ~Membership() = default;

  [[nodiscard]] virtual const NodeSettings& settings() const = 0;
  /// Its enrolments are those of `keys_version`, which is later than its own if a neighbour has shown a later map.
  [[nodiscard]] virtual const network::MapPtr& map() const = 0;
  [[nodiscard]] virtual uint64_t keys_version() const = 0;
  /// That version as the operator signed it, cut down to the nodes and their keys if its format allows that.
  [[nodiscard]] virtual const Buffer& signed_keys() const = 0;
  /// This node's view of the map, as the operator signed it.
  [[nodiscard]] virtual const Buffer& signed_view() const = 0;
  /// Only the keys that the map lists, since a withdrawn one may be in a neighbour's hands. If it lists none, one key.
  [[nodiscard]] virtual const network::Credentials& credentials() const = 0;
  /// All that its key file has.
  [[nodiscard]] virtual std::span<const crypto::Identity> held_keys() const = 0;
  [[nodiscard]] virtual const CoordinatorClient::List& coordinators() const = 0;
  /// It has coordinators, and the last call to each failed.
  [[nodiscard]] virtual bool reaches_no_coordinator() const = 0;
  virtual void write_metrics(io::Metrics& metrics) const = 0;

  /// Listeners run on the loop, in the order given, after the map or the keys change. Each must stay valid for
  /// as long as the loop runs.
  virtual void on_change(std::function<void()> listener) = 0;
  /// Takes a neighbour's `signed_keys` if the operator signed them, and they are newer.
  virtual void take_keys(NodeId neighbour, Buffer signed_keys) = 0;
  /// Takes the `signed_view` of another member of this bank, as it would a coordinator's.
  virtual void take_view(Buffer signed_view) = 0;
  /// Signs with the next listed key that it holds, until a new map comes. With only one, nothing changes.
  virtual void try_next_key() = 0;
  /// Reads the key files and `map_file` again, for SIGHUP. The keys are also read with every new map.
  virtual void reload() = 0;
  /// Asks the coordinators for no more maps, so that they no longer count on this node.
  virtual void stop_polling() = 0;
};

/// Whether a membership has stopped its loop since the last call, so that its role starts again on the map that it has
/// kept. It does that for a map with fewer nodes, as one that undoes a thief's, since a running role holds their ids.
bool take_request_to_restart();

}  // namespace relaymesh::node
