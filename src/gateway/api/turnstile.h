#pragma once

#include <map>

#include "base/ids.h"
#include "base/runtime.h"

namespace relaymesh::gateway {

/// Shares a budget of memory among uploads, a piece at a time. The rest wait in their sockets.
///
/// Peers take turns, and within a peer the lowest rank goes first. Read all together, each upload would hold a
/// buffer, and none would end and go on its way until nearly all did.
class Turnstile {
 public:
  /// For the pieces being read and handed over.
  static constexpr uint64_t kTurnBytes = 16 * 1024 * 1024;
  /// For what uploads keep while they wait for their clients.
  static constexpr uint64_t kParkedBytes = 8 * 1024 * 1024;

  using Rank = std::pair<uint64_t, uint64_t>;

  /// A place in the line, and then a turn. Destroying it gives up either. The turnstile outlives it.
  class Ticket {
   public:
    /// `bytes` fits the budget. `on_turn` runs once, never inside a call.
    Ticket(Turnstile& turnstile, NodeId peer, Rank rank, uint64_t bytes, Task on_turn);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

   private:
    friend class Turnstile;

    Turnstile& turnstile_;
    NodeId peer_;
    uint64_t bytes_;
    /// Null once the turn has come.
    Task on_turn_;
    std::multimap<Rank, Ticket*>::iterator place_;
  };

  /// One upload's part of `kParkedBytes`.
  class Parking {
   public:
    explicit Parking(Turnstile& turnstile) : turnstile_(turnstile) {}
    Parking(const Parking&) = delete;
    Parking& operator=(const Parking&) = delete;
    ~Parking() { resize(0); }

    /// Changes nothing if there is no room.
    bool resize(uint64_t bytes);

   private:
    Turnstile& turnstile_;
    uint64_t bytes_ = 0;
  };

  explicit Turnstile(Runtime& runtime) : admit_timer_(runtime, [this] { admit(); }) {}

 private:
  void admit();
  void leave_line(Ticket& ticket);

  /// None is empty.
  std::map<NodeId, std::multimap<Rank, Ticket*>> lines_;
  NodeId last_served_{};
  uint64_t inside_bytes_ = 0;
  uint64_t parked_bytes_ = 0;
  Timer admit_timer_;
};

}  // namespace relaymesh::gateway
