#pragma once

#include <deque>
#include <map>

#include "http/http_client.h"

namespace relaymesh::lab {

/// A bank's way to its gateway, as a load balancer gives it. With several members it asks each for `/readyz`, and moves
/// the calls off one that fails or falls silent. Those calls fail, and their callers repeat them.
class Switchboard {
 public:
  /// The members are by their numbers.
  static Result<std::unique_ptr<Switchboard>> create(io::EventLoop& loop,
                                                     std::map<std::string, io::HttpClientOptions> members);

  /// For calls about one peer. They go to the member that last said it was the owner, for as long as that is ready.
  io::HttpClient& new_line();

 private:
  struct Member {
    std::string number;
    io::HttpClientOptions options;
    std::unique_ptr<io::HttpClient> client;
    std::unique_ptr<io::HttpClient> prober;
    std::map<uint64_t, io::HttpClient::Callback> calls;
    bool ready = true;
    bool probing = false;
  };

  class Line final : public io::HttpClient {
   public:
    Line(Switchboard& board, size_t first) : board_(board), first_(first) {}
    void call(io::HttpCall call, Callback done) override;

   private:
    Switchboard& board_;
    size_t first_;
  };

  explicit Switchboard(io::EventLoop& loop) : loop_(loop), timer_(loop, [this] { probe(); }) {}
  void call(size_t first, io::HttpCall call, io::HttpClient::Callback done);
  void probe();
  void leave(Member& member);

  io::EventLoop& loop_;
  std::deque<Member> members_;
  std::deque<Line> lines_;
  uint64_t calls_ = 0;
  Timer timer_;
};

}  // namespace relaymesh::lab
