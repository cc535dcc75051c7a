#pragma once

#include <deque>
#include <list>

#include "base/ids.h"
#include "base/runtime.h"
#include "protocol/sending/rate_controller.h"

namespace relaymesh::protocol {

/// Limits what all of a gateway's sessions have in the mesh, once most of them meet queues there. The rest waits in
/// the spool, where it costs nothing and gathers into larger generations. Sessions then take turns.
class Admission {
 public:
  /// One session's place.
  class Seat {
   public:
    /// `on_turn` is called when a session that was turned away should ask again. It must not do so at once.
    Seat(Admission& admission, Task on_turn) : admission_(admission), on_turn_(std::move(on_turn)) {}
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() {
      leave_queue();
      set_load(0);
    }

    /// Whether it may send one generation now. If not, it joins the queue.
    bool take_turn();
    void leave_queue();
    void set_load(uint64_t bytes);

   private:
    friend class Admission;
    Admission& admission_;
    Task on_turn_;
    uint64_t load_bytes_ = 0;
  };

  /// Of all its sessions together. A gateway that declares more keeps more of an overloaded mesh.
  void set_declared_mbps(double mbps);
  void on_delay(NodeId peer, Delay delay, Instant now);
  [[nodiscard]] bool has_limit() const { return window_.has_limit(); }

 private:
  struct Sample {
    NodeId peer{};
    Delay delay;
    Instant taken;
  };

  [[nodiscard]] bool has_room() const { return static_cast<double>(load_bytes_) < window_.bytes(); }
  void call_next();

  Window window_;
  std::deque<Sample> samples_;  ///< The newest of each peer, oldest first.
  std::list<Seat*> queue_;
  uint64_t load_bytes_ = 0;
};

}  // namespace relaymesh::protocol
