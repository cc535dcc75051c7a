#pragma once

#include "io/http_client.h"
#include "node/settings.h"

namespace relaymesh::node {

io::HttpClientOptions client_options(const CoordinatorAddress& address);

/// The body of a 2xx answer. Any other is an error that carries the server's message.
Result<Buffer> successful_body(Result<io::HttpResponse> response);

/// Follows something that the coordinator serves, by asking again and again for what comes after the last one.
/// Whatever the coordinator answers, it asks only a few times a second.
class LongPoll {
 public:
  struct Subject {
    std::string name;
    /// The path and query, which ends in `after=...`.
    std::function<std::string()> target;
    /// An error is logged and counted, and slows the polling.
    std::function<Status(Buffer)> take;
  };

  LongPoll(Runtime& runtime, io::HttpClient& client, Subject subject);

  [[nodiscard]] bool reachable() const { return reachable_; }
  [[nodiscard]] uint64_t refusals() const { return refusals_; }

 private:
  void ask();
  /// Returns whether all was well.
  bool take(Result<Buffer> body);

  Runtime& runtime_;
  io::HttpClient& client_;
  Subject subject_;
  Duration pause_{};
  bool reachable_ = true;
  uint64_t refusals_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
