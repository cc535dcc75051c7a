#pragma once

#include "node/coordinator_client.h"

namespace relaymesh::node {

/// Follows something that the coordinator serves, by asking again and again for what comes after the last one.
/// Whatever the coordinator answers, it asks only a few times a second.
class LongPoll {
 public:
  struct Subject {
    std::string name;
    /// The path and query, which has `after=...`.
    std::function<std::string()> target;
    /// An error is logged and counted, and slows the polling.
    std::function<Status(Buffer)> take;
  };

  /// Not empty. After a failure or a refused answer, the next one is asked.
  using Clients = std::span<const std::unique_ptr<CoordinatorClient>>;

  LongPoll(Runtime& runtime, Clients clients, Subject subject);

  /// Asks afresh, since the question or the keys have changed.
  void restart();

  [[nodiscard]] bool reachable() const { return reachable_; }
  [[nodiscard]] uint64_t refusals() const { return refusals_; }

 private:
  void ask();
  /// Returns whether all was well.
  bool take(Result<Buffer> body);

  Runtime& runtime_;
  Clients clients_;
  size_t turn_ = 0;
  Subject subject_;
  Duration pause_{};
  bool reachable_ = true;
  uint64_t refusals_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
