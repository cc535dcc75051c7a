#pragma once

#include "base/runtime.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// Dates what a node signs. Others age those dates only against each other, so within a boot they must never fall.
/// When the wall clock steps, or the machine is resumed from a snapshot, a new boot begins.
/// A boot leaves its worker's number when it is divided by the number of workers, so an answer shows whose it is.
class OwnClock {
 public:
  explicit OwnClock(Runtime& runtime, uint32_t worker = 0, uint32_t workers = 1)
      : runtime_(runtime), worker_(worker), workers_(workers) {
    begin_boot();
  }

  wire::Moment read() {
    if (std::chrono::abs(runtime_.wall_time() - steady_reading()) > kStep) begin_boot();
    return {boot_, static_cast<uint32_t>(std::clamp<int64_t>(steady_reading().time_since_epoch() / 1s, 0, UINT32_MAX))};
  }

 private:
  static constexpr Duration kStep = 5s;

  [[nodiscard]] WallTime steady_reading() const { return wall_start_ + (runtime_.now() - start_); }

  void begin_boot() {
    start_ = runtime_.now();
    wall_start_ = runtime_.wall_time();
    // Two machines that are resumed from one snapshot draw the same number.
    boot_ = static_cast<uint32_t>(runtime_.random().next() ^ wall_start_.time_since_epoch().count());
    boot_ = static_cast<uint32_t>(boot_ % ((1ULL << 32) / workers_)) * workers_ + worker_;
  }

  Runtime& runtime_;
  uint32_t worker_;
  uint32_t workers_;
  uint32_t boot_ = 0;
  Instant start_;
  WallTime wall_start_;
};

}  // namespace relaymesh::protocol
