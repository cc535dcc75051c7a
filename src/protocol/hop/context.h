#pragma once

#include "protocol/hop/keyring.h"
#include "protocol/hop/link_queues.h"
#include "protocol/hop/own_clock.h"
#include "protocol/hop/replay_guard.h"
#include "protocol/port.h"

namespace relaymesh::protocol {

/// All the parts of a node forget at the same moments, so that one wake-up serves them.
inline Instant tidying_after(Instant when) {
  using Tick = std::chrono::duration<int64_t, std::ratio<2>>;
  return std::chrono::floor<Tick>(when) + Tick(1);
}

/// What all the parts of one node share.
struct NodeContext {
  NodeContext(Runtime& runtime, wire::Links& links, Keyring keyring, Port* port = nullptr)
      : runtime(runtime),
        port(port),
        keyring(std::move(keyring)),
        queues(runtime, links, tally, port != nullptr),
        clock(runtime, worker(), workers()),
        replays(runtime) {}

  [[nodiscard]] Instant now() const { return runtime.now(); }
  [[nodiscard]] NodeId self() const { return keyring.self(); }
  [[nodiscard]] const network::Network& network() const { return keyring.network(); }
  [[nodiscard]] uint32_t worker() const { return port != nullptr ? port->worker() : 0; }
  [[nodiscard]] uint32_t workers() const { return port != nullptr ? port->workers() : 1; }
  /// Whether no other worker serves it.
  [[nodiscard]] bool is_own(NodeId peer) const {
    return port == nullptr || port->worker_of(network(), peer) == port->worker();
  }
  /// As `Port::stalled_at`.
  [[nodiscard]] Instant stalled_at() const { return port != nullptr ? port->stalled_at() : Instant::min(); }

  Runtime& runtime;
  Port* port;  ///< Null unless this is one of a gateway's several workers.
  Keyring keyring;
  Tally tally;
  LinkQueues queues;
  /// Verified symbols that wait for the rest of their generation, by the link that they came on.
  NodeTable<Room> holdings;
  /// The size of the records of each bank's recent generations, which its stations keep current.
  NodeTable<size_t> record_bytes;
  wire::Member member = 0;  ///< Of a bank of several.
  OwnClock clock;
  ReplayGuard replays;
  SymbolsObserver observer;  ///< May be empty.
  /// Hears of each top-up that leaves, with its size.
  std::function<void(const Flow&, NodeId neighbour, size_t bytes)> on_top_up = [](const Flow&, NodeId, size_t) {};
};

}  // namespace relaymesh::protocol
