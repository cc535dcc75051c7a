#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <variant>

#include "http/shard.h"

namespace relaymesh::io {

/// Runs a server's handlers on one loop, for connections on any.
class Desk {
 public:
  struct Arrival {
    Shard* shard = nullptr;
    ConnectionId id = 0;
    std::shared_ptr<const HttpRequest> request;
    Buffer body;
    /// If it is null, the desk's own serves.
    HttpHandler handler;
  };

  Desk(EventLoop& loop, size_t shards, HttpHandler handler)
      : loop_(loop), handler_(std::move(handler)), held_back_(shards) {}

  // A connection's events, from its thread. They are taken in their order.
  void on_request(Arrival arrival) { add({arrival.id, std::move(arrival)}); }
  void on_body(ConnectionId id, Result<BodyPart> part) { add({id, std::move(part)}); }
  void on_room(ConnectionId id) { add({id, Room()}); }
  void on_closed(ConnectionId id, const Error& reason) { add({id, reason}); }

  /// Comes before the shards or this go, and while its loop runs on no other thread. The answers that were given still
  /// leave. Of the other requests, no callback runs but the observers.
  void abandon();

 private:
  class Exchange;
  struct Room {};
  struct Event {
    ConnectionId id = 0;
    std::variant<Arrival, Result<BodyPart>, Room, Error> what;
  };

  void add(Event event);
  void take_events();
  void begin_exchanges();
  /// Waking a thread costs more than a small answer, so those of one turn of the loop go together.
  void post_soon(Shard& shard, Task task);
  void hand_over();

  EventLoop& loop_;
  HttpHandler handler_;
  std::mutex mutex_;
  std::vector<Event> events_;
  std::vector<Event> taken_;
  /// Each request until the last of its answer is given. The exchange is null while it is among the arrivals.
  boost::unordered_flat_map<ConnectionId, std::weak_ptr<Exchange>> under_way_;
  std::deque<Arrival> arrivals_;
  /// When this turn's time for requests is over. Nothing before its first request.
  std::optional<Instant> turn_ends_;
  /// When the last turn's was, if that left some waiting.
  std::optional<Instant> queueing_since_;
  /// By the shard's number.
  std::vector<std::pair<Shard*, std::vector<Task>>> held_back_;
  bool holds_back_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
