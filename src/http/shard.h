#pragma once

#include <list>
#include <mutex>
#include <unordered_map>

#include "http/http_connection.h"
#include "io/warm_heap.h"

// A connection lives in a `Shard`, and each of its requests is handled at a `Desk`, which may be on another loop. The
// two share only the request, which nobody changes. Each reaches the other by posting, with the connection's number.

namespace relaymesh::io {

using ConnectionId = uint64_t;
class Desk;

/// A server's connections on one loop. Calls are for that loop, unless they say otherwise.
class Shard {
 public:
  /// What the server gives each of its shards.
  struct Ties {
    EventLoop& loop;
    const HttpServerOptions& options;
    /// That of the server's own loop, and then one for each of `options.other_loops`.
    const std::vector<std::unique_ptr<Desk>>& desks;
    /// Any thread may call it.
    Task on_closed;
    /// Whether the connections on the server's own loop may be made to leave it.
    std::function<bool()> may_retire;
  };

  /// With no thread, it uses the server's loop. Both it and its destructor run there.
  Shard(const Ties& ties, size_t number, std::unique_ptr<LoopThread> thread);
  ~Shard();

  [[nodiscard]] size_t number() const { return number_; }
  [[nodiscard]] EventLoop& loop() const { return loop_; }

  // From the server's loop.
  void admit(ConnectionId id, Descriptor socket, const std::optional<TlsContext>& tls);
  /// Only a handler can keep a connection from being idle, so a caller that it refuses holds no place against others.
  [[nodiscard]] Instant longest_idle_since() const;
  void close_longest_idle();
  /// These three wait for the shard's thread.
  void set_diverter(HttpDiverter diverter);
  void forget_other_desks();
  void hang_up_on(const std::function<bool(const HttpRequest&)>& condition);

  /// From any thread.
  void post(Task task) { loop_.post(lifetime_.guard(std::move(task))); }
  /// Null if it has gone.
  HttpConnection* find(ConnectionId id);
  /// The same, for one that is about to be given the last of its answer.
  HttpConnection* finish(ConnectionId id);

 private:
  class Served;

  void call(const Task& task);
  void set_idle(ConnectionId id, bool is_idle);

  const Ties& ties_;
  const size_t number_;
  std::unique_ptr<LoopThread> thread_;
  EventLoop& loop_;
  std::optional<WarmHeap> heap_;
  HttpDiverter diverter_;
  std::unordered_map<ConnectionId, std::unique_ptr<Served>> connections_;

  mutable std::mutex idle_mutex_;
  /// The longest idle is first.
  std::list<std::pair<Instant, ConnectionId>> idle_;
  std::unordered_map<ConnectionId, decltype(idle_)::iterator> idle_places_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
