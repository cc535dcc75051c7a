#pragma once

#include <atomic>
#include <memory>

#include "io/event_loop.h"
#include "support/child.h"

namespace relaymesh::bench {

/// The process under test, with two connections in and two out, and the neighbours at their other ends.
class Hop {
 public:
  virtual ~Hop() = default;

  /// On the source's loop: sends one burst on each connection in. Returns false if they have no room.
  virtual bool offer() = 0;
  virtual io::EventLoop& source_loop() = 0;
  [[nodiscard]] virtual const Child& process() const = 0;

  /// Payload that has come out, and passed its check.
  std::atomic<uint64_t> carried_bytes = 0;
};

inline constexpr size_t kSymbolsInABurst = 16;

/// `relaymesh relay`, which verifies and recodes for 50 sessions.
std::unique_ptr<Hop> start_relay(size_t symbol_bytes, size_t link_threads);
/// HAProxy, with TLS on both sides.
std::unique_ptr<Hop> start_proxy(size_t symbol_bytes);

}  // namespace relaymesh::bench
