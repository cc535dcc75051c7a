#pragma once

#include "http/http_server.h"

namespace relaymesh::coordinator {

/// Long polls that wait for the map or the advice to change.
class Waiters {
 public:
  /// Returns whether it has answered. A request that still has no answer after its `last_chance` gets 204.
  using Answer = std::function<bool(io::HttpExchange& exchange, bool last_chance)>;

  explicit Waiters(Runtime& runtime) : runtime_(runtime) {}

  void add(io::HttpExchangePtr exchange, Duration wait, Answer answer);
  /// Asks each waiter again.
  void wake();

 private:
  struct Waiter {
    io::HttpExchangePtr exchange;
    Answer answer;
    std::unique_ptr<Timer> timer;
  };

  void try_to_answer(uint64_t id, bool last_chance);

  Runtime& runtime_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
