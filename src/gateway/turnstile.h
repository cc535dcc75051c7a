#pragma once

#include <list>

#include "base/runtime.h"

namespace relaymesh::gateway {

/// Lets a few uploads be read at a time, oldest first. Read all together, each would hold a buffer, and none would
/// end and go on its way until nearly all did. A slow or huge one stops counting after a short while, so that it
/// holds up no other.
class Turnstile {
 public:
  static constexpr size_t kMostInside = 8;
  static constexpr Duration kLongestTurn = 250ms;

  /// A place in the line, and then a turn. Destroying it gives up either. The turnstile outlives it.
  class Ticket {
   public:
    /// `on_turn` runs once, never inside a call.
    Ticket(Turnstile& turnstile, Task on_turn);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave(); }

   private:
    friend class Turnstile;
    void leave();

    Turnstile& turnstile_;
    Task on_turn_;
    std::list<Ticket*>* list_;  ///< Null once it has left.
    std::list<Ticket*>::iterator place_;
    Timer turn_timer_;
  };

  explicit Turnstile(Runtime& runtime) : runtime_(runtime), admit_timer_(runtime, [this] { admit(); }) {}

 private:
  void admit();

  Runtime& runtime_;
  std::list<Ticket*> waiting_;
  std::list<Ticket*> inside_;
  Timer admit_timer_;
};

}  // namespace relaymesh::gateway
