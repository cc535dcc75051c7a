#pragma once

#include <deque>
#include <list>
#include <optional>

#include "base/ids.h"
#include "base/runtime.h"
#include "protocol/sending/throttle.h"

namespace relaymesh::protocol {

/// Limits what all of a gateway's sessions have in the mesh, once most of them meet queues there. The rest waits in
/// the spool, where it costs nothing and gathers into larger generations. Sessions then take turns.
class Admission {
 public:
  struct Progress {
    bool is_prompt;   ///< Its answers come in time, so the queues that others meet are not on its way.
    bool is_stopped;  ///< It awaits no answer, and so could never show that.
  };

  /// One session's place.
  class Seat {
   public:
    /// `on_turn` is called when a session that was turned away should ask again. It must not do so at once.
    Seat(Admission& admission, Task on_turn)
        : admission_(admission), on_turn_(std::move(on_turn)), timer_(admission.runtime_, [this] { on_turn_(); }) {}
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() {
      leave_queue();
      set_load(0);
    }

    /// Whether it may send one generation now. If not, it joins the queue.
    bool take_turn(Progress progress = {false, false});
    void leave_queue();
    void set_load(uint64_t bytes);

   private:
    friend class Admission;
    Admission& admission_;
    Task on_turn_;
    std::optional<std::list<Seat*>::iterator> place_;  ///< In the queue.
    Instant joined_;
    Timer timer_;
    uint64_t load_bytes_ = 0;
  };

  explicit Admission(Runtime& runtime) : runtime_(runtime) {}

  /// Of all its sessions together. A gateway that declares more keeps more of an overloaded mesh.
  void set_declared_mbps(double mbps, size_t sessions = 1);
  [[nodiscard]] uint64_t load_bytes() const { return load_bytes_; }
  /// Its load is the whole gateway's.
  void on_transit(NodeId peer, const Transit& transit);

 private:
  struct Sample {
    NodeId peer{};
    Transit transit;
  };

  [[nodiscard]] bool has_room() const {
    return static_cast<double>(load_bytes_) < std::max(least_bytes_, throttle_.bytes(runtime_.now()));
  }
  void call_next();

  Runtime& runtime_;
  Throttle throttle_;
  double least_bytes_ = 0;
  std::deque<Sample> samples_;  ///< The newest of each peer, oldest first.
  std::list<Seat*> queue_;
  uint64_t load_bytes_ = 0;
};

}  // namespace relaymesh::protocol
