#pragma once

#include <list>

#include "base/runtime.h"

namespace relaymesh::gateway {

/// Lets as many uploads be read at a time as fit a budget of memory, oldest first. The rest wait in their sockets.
/// Read all together, each would hold a buffer, and none would end and go on its way until nearly all did.
class Turnstile {
 public:
  static constexpr uint64_t kBudgetBytes = 24 * 1024 * 1024;
  /// A slow client's upload stops counting after this long, so that it holds up no other. Time spent waiting for
  /// the disk is left out, or a slow disk would let everyone in.
  static constexpr Duration kLongestClientWait = 250ms;

  /// A place in the line, and then a turn. Destroying it gives up either. The turnstile outlives it.
  class Ticket {
   public:
    /// `bytes` is the most that the upload holds at a time, and fits the budget. `on_turn` runs once, never inside
    /// a call.
    Ticket(Turnstile& turnstile, uint64_t bytes, Task on_turn);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave(); }

    void begin_client_wait();
    void end_client_wait();

   private:
    friend class Turnstile;
    enum class State : uint8_t { kWaiting, kInside, kLeft };
    void leave();

    Turnstile& turnstile_;
    uint64_t bytes_;
    Task on_turn_;
    State state_ = State::kWaiting;
    std::list<Ticket*>::iterator place_;
    Duration patience_ = kLongestClientWait;
    Instant wait_began_;
    Timer patience_timer_;
  };

  explicit Turnstile(Runtime& runtime) : runtime_(runtime), admit_timer_(runtime, [this] { admit(); }) {}

 private:
  void admit();

  Runtime& runtime_;
  std::list<Ticket*> waiting_;
  uint64_t inside_bytes_ = 0;
  Timer admit_timer_;
};

}  // namespace relaymesh::gateway
