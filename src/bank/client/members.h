#pragma once

#include <map>

#include "http/http_client.h"

namespace relaymesh::bank {

/// The URLs of a bank's gateway or members, and which of them to ask. Blocking, from one thread.
class Members {
 public:
  struct Request {
    /// Called afresh for each try, with how long the member may wait before it answers.
    std::function<io::HttpCall(Duration wait)> make;
    Duration wait{};
    /// Of one that carries batches, which another member would have to pass on.
    std::string peer;
    uint64_t upload_bytes = 0;
    std::function<void(const Result<io::HttpResponse>&)> see_try = [](const auto&) {};
    /// If not, the other members are asked too, and it stands only if none does better.
    std::function<bool(const io::HttpResponse&)> is_enough = [](const auto&) { return true; };
  };

  /// The URL may be a list with commas.
  static Result<Members> create(io::HttpClientOptions options);

  /// One with a peer goes first to that peer's owner, if that is known and listed, and waits for nothing there.
  /// Otherwise it goes to the last member that answered, and to each next one while it is left unanswered.
  Result<io::HttpResponse> call(const Request& request);

 private:
  using Clock = std::chrono::steady_clock;

  struct Member {
    io::BlockingHttpClient client;
    io::HttpClientOptions options;
    std::string number;  ///< Empty until it has told it.
    /// It has failed, and may be silent, so it is tried only in its turn.
    Clock::time_point shunned_until;
    std::optional<io::BlockingHttpClient> prober;
    /// It answered the last call, whose connection the next may find closed.
    bool has_answered = false;
  };

  Result<io::HttpResponse> call_in_turn(const Request& request);
  /// Tries once more, with no wait, if something on the way has ended a poll or closed a kept connection.
  Result<io::HttpResponse> call_one(Member& member, const Request& request, Duration wait,
                                    std::optional<Duration> patience,
                                    const std::function<bool()>& is_worth_waiting = {});
  Member* owner_of(const Request& request);

  std::vector<Member> members_;
  size_t current_ = 0;
  std::map<std::string, std::string> owners_;  ///< Their numbers, by peer.
};

}  // namespace relaymesh::bank
