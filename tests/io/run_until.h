#pragma once

#include "base/buffer.h"
#include "io/event_loop.h"

namespace relaymesh::io {

/// Runs the loop until the condition holds. The limit is only there to end a test that would hang.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition, Duration limit = 60s) {
  const Instant deadline = loop.now() + limit;
  while (!condition() && loop.now() < deadline) {
    loop.schedule(loop.now() + 500us, [&loop] { loop.stop(); });
    loop.run();
  }
  return condition();
}

inline void run_for(EventLoop& loop, Duration time) {
  run_until(
      loop, [] { return false; }, time);
}

inline Buffer noise(size_t size, uint64_t seed) {
  Buffer bytes = Buffer::allocate(size);
  Random::from_seed(seed).fill(bytes.writable());
  return bytes;
}

}  // namespace relaymesh::io
