#include "http/http_server.h"

#include <sys/resource.h>

#include <boost/beast/core/string.hpp>
#include <deque>
#include <list>
#include <unordered_map>

#include "crypto/hash.h"
#include "http/answer_observers.h"
#include "http/http_connection.h"
#include "io/acceptor.h"
#include "io/address.h"
#include "io/log.h"

// Handlers run on the server's loop, and a connection may live on another. So the two halves of a request share
// nothing: each reaches the other by posting, with the connection's number.

namespace relaymesh::io {
namespace {

/// Of a streamed answer, passed to its connection at a time if the source has it ready.
constexpr size_t kGatheredBytes = 1024 * 1024;
/// A connection leaves the server's loop once it has found it overworked this many times more often than not.
constexpr int kMostStrain = 8;
/// A crowd can connect before the loop has felt its load, and would then take many turns to be served once.
constexpr size_t kMostOnServersLoop = 512;

/// New requests get this much of each turn of the loop. With thousands waiting, they would otherwise keep it from
/// its other work for so long that the requests already taken could not be finished.
constexpr Duration kRequestTimeInTurn = 1ms;
/// While they queue, they get a part of what that other work took, or a hub would receive and never send.
constexpr int kOtherWorkForEachRequest = 5;
constexpr Duration kMostRequestTimeInTurn = 20ms;

size_t descriptor_limit() {
  rlimit limit{};
  RM_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

using ConnectionId = uint64_t;
class Server;
class Exchange;

/// Passes a connection's events to the server's loop.
class Served final : private HttpConnection::Listener {
 public:
  Served(Server& server, ConnectionId id, EventLoop& loop, Descriptor socket, const std::optional<TlsContext>& tls);

  HttpConnection& connection() { return connection_; }

 private:
  void on_request(HttpRequest request, Buffer body) override;
  void on_body(Result<BodyPart> part) override;
  void on_room() override;
  void on_closed(const Error& reason) override;

  Server& server_;
  ConnectionId id_;
  HttpConnection connection_;
};

struct Arrival {
  ConnectionId id = 0;
  HttpRequest request;
  Buffer body;
};

/// The connections of one loop.
struct Shard {
  std::unique_ptr<LoopThread> thread;
  std::unordered_map<ConnectionId, Served> connections;
  /// Used on the server's loop only.
  std::vector<Task> held_back;

  template <typename F>
  void tell(ConnectionId id, F& action) {
    if (const auto served = connections.find(id); served != connections.end()) action(served->second.connection());
  }
};

class Server final : public HttpServer {
 public:
  Server(EventLoop& loop, HttpServerOptions options, HttpHandler handler, std::unique_ptr<Acceptor> acceptor)
      : options(std::move(options)),
        loop_(loop),
        handler_(std::move(handler)),
        acceptor_(std::move(acceptor)),
        shards_(this->options.threads + 1),
        max_connections_(std::min(this->options.max_connections, descriptor_limit() / 3)) {
    acceptor_->start([this](Descriptor socket) { admit(std::move(socket)); });
  }
  ~Server() override;

  [[nodiscard]] std::string address() const override { return acceptor_->address(); }
  Status reload_certificate(std::string_view key_text) override {
    if (options.certificate_file.empty() != options.key_file.empty()) {
      return fail("TLS on {} needs both a certificate file and a key file", options.listen);
    }
    if (options.key_file.empty()) return {};
    RM_ASSIGN(tls_, TlsContext::for_server(options.certificate_file, options.key_file, key_text));
    if (options.asks_for_certificates) tls_->ask_for_certificates();
    return {};
  }
  void hang_up_on(const std::function<bool(const HttpRequest&)>& condition) override;
  [[nodiscard]] std::optional<WallTime> certificate_expiry() const override {
    return tls_ ? std::optional(tls_->expiry()) : std::nullopt;
  }

  /// From any thread.
  template <typename F>
  void post(F task) {
    loop_.post(lifetime_.guard(std::move(task)));
  }
  template <typename F>
  void tell_connection(ConnectionId id, F action) {
    post_to_shard(id, [id, action = std::move(action)](Shard& shard, EventLoop&) mutable { shard.tell(id, action); });
  }
  /// Waking a thread costs more than a small answer, so those of one turn of the loop go together.
  template <typename F>
  void tell_connection_soon(ConnectionId id, F action) {
    Shard& shard = shard_of(id);
    if (!shard.thread) return tell_connection(id, std::move(action));
    if (shard.held_back.empty()) loop_.at_end_of_turn(lifetime_.guard([&shard] { hand_over(shard); }));
    shard.held_back.emplace_back([&shard, id, action = std::move(action)]() mutable { shard.tell(id, action); });
  }

  void queue_request(Arrival arrival);
  /// For an event on the connection.
  std::shared_ptr<Exchange> exchange_on(ConnectionId id) { return note_event(id).latest.lock(); }
  void note_idle(ConnectionId id);
  void forget(ConnectionId id, const Error& reason);

  const HttpServerOptions options;

 private:
  struct Client {
    std::string address;
    std::weak_ptr<Exchange> latest;
    int strain = 0;
    /// Its place in `idle_`, unless it waits for an answer or is being closed.
    std::optional<std::list<ConnectionId>::iterator> idle;
  };

  Shard& shard_of(ConnectionId id) { return shards_[id % shards_.size()]; }
  void begin_exchanges();
  static void hand_over(Shard& shard);
  Client& note_event(ConnectionId id);
  template <typename F>
  void post_to_shard(ConnectionId id, F action) {
    Shard& shard = shard_of(id);
    EventLoop& loop = shard.thread ? shard.thread->loop() : loop_;
    loop.post(lifetime_.guard([&shard, &loop, action = std::move(action)]() mutable { action(shard, loop); }));
  }
  void admit(Descriptor socket);
  void end_idleness(Client& client);

  EventLoop& loop_;
  HttpHandler handler_;
  std::optional<TlsContext> tls_;
  std::unique_ptr<Acceptor> acceptor_;
  std::vector<Shard> shards_;
  const size_t max_connections_;
  std::unordered_map<ConnectionId, Client> clients_;
  /// The longest idle is first. Only a handler can keep a connection out of here, so a caller that it refuses holds
  /// no place against others.
  std::list<ConnectionId> idle_;
  std::deque<Arrival> arrivals_;
  /// When this turn's time for requests is over. Nothing before its first request.
  std::optional<Instant> turn_ends_;
  /// When the last turn's was, if that left some waiting.
  std::optional<Instant> queueing_since_;
  ConnectionId next_id_ = 0;
  Lifetime lifetime_;
};

class Exchange final : public HttpExchange, public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(EventLoop& loop, Server& server, ConnectionId id, HttpRequest request, Buffer body)
      : loop_(loop), server_(&server), id_(id), request_(std::move(request)), early_body_(std::move(body)) {}
  ~Exchange() override {
    if (!answered_) Exchange::respond(dropped());
  }

  [[nodiscard]] const HttpRequest& request() const override { return request_; }

  void read_part(BodyWant want, PartCallback callback) override {
    RM_CHECK(want.most_bytes > 0 && want.least_bytes <= want.most_bytes && !on_piece_);
    if (answered_) return;
    on_piece_ = std::move(callback);
    if (server_ == nullptr) return report_loss_soon();
    if (early_body_.empty()) return tell([want](HttpConnection& connection) { connection.read_body(want); });
    loop_.post([weak = weak_from_this(), part = cut_part(early_body_, want)]() mutable {
      if (const auto self = weak.lock()) self->deliver(std::move(part));
    });
  }

  Buffer take_early_body() override { return std::exchange(early_body_, {}); }

  void respond(HttpResponse response) override { answer(response.body.size(), std::move(response)); }

  void respond(HttpResponse head, StreamedBody body) override {
    if (!answered_ && server_ != nullptr && body.bytes > 0 && request_.method != "HEAD") {
      body_ = body;
      streaming_self_ = shared_from_this();
    }
    head.body = {};
    answer(body.bytes, std::move(head));
  }

  void on_gone(Task task) override {
    if (answered_) return;
    on_gone_ = std::move(task);
    if (server_ == nullptr) report_loss_soon();
  }

  void on_answer(std::function<void(int)> observer) override { observers_.add(std::move(observer)); }

  void deliver(Result<BodyPart> piece) {
    if (on_piece_) std::exchange(on_piece_, nullptr)(std::move(piece));
  }

  void on_room() {
    has_room_ = true;
    stream();
  }

  void lose(const Error& reason) {
    server_ = nullptr;
    loss_ = reason;
    end_stream();
    deliver(tl::unexpected(loss_));
    if (on_gone_) std::exchange(on_gone_, nullptr)();
  }

  /// For when the server goes: no callback runs but the observer.
  void abandon() {
    server_ = nullptr;
    streaming_self_.reset();
    body_ = {};
    answer(0, {.status = kNoAnswer});
  }

 private:
  HttpExchangePtr shared() override { return shared_from_this(); }

  template <typename F>
  void tell(F action) {
    if (server_ != nullptr) server_->tell_connection(id_, std::move(action));
  }

  void answer(uint64_t body_bytes, HttpResponse&& response) {
    if (std::exchange(answered_, true)) return;
    observers_.tell(response.status);
    pass_kept_to(response);
    if (server_ != nullptr) {
      if (!streaming_self_) server_->note_idle(id_);
      server_->tell_connection_soon(id_,
                                    [response = std::move(response), body_bytes](HttpConnection& connection) mutable {
                                      connection.respond(std::move(response), body_bytes);
                                    });
    }
    // These may hold the last reference to this exchange, on which the caller may still rely.
    if (on_piece_ || on_gone_) loop_.post([a = std::exchange(on_piece_, {}), b = std::exchange(on_gone_, {})] {});
  }

  /// Sends what the source has ready, once the connection has room.
  void stream() {
    if (!streaming_self_ || !has_room_ || std::exchange(gathering_, true)) return;
    while (!fetching_ && body_.bytes > 0 && gathered_bytes_ < kGatheredBytes) {
      fetching_ = true;
      body_.next([weak = weak_from_this()](Result<Buffer> piece) {
        if (const auto exchange = weak.lock()) exchange->gather(std::move(piece));
      });
    }
    gathering_ = false;
    if (gathered_.empty()) {
      if (source_failed_) tell([](HttpConnection& connection) { connection.close({"the answer's body failed"}); });
      return;
    }
    has_room_ = false;
    gathered_bytes_ = 0;
    tell([pieces = std::exchange(gathered_, {})](HttpConnection& connection) mutable {
      connection.write_body(std::move(pieces));
    });
    if (body_.bytes > 0) return;
    if (server_ != nullptr) server_->note_idle(id_);
    end_stream();
  }

  void gather(Result<Buffer> piece) {
    source_failed_ = !piece || piece->empty() || piece->size() > body_.bytes;
    if (!source_failed_) {
      fetching_ = false;
      body_.bytes -= piece->size();
      gathered_bytes_ += piece->size();
      gathered_.push_back(std::move(*piece));
    }
    stream();
  }

  /// The source may hold this exchange, and may be running now.
  void end_stream() {
    if (streaming_self_) loop_.post([self = std::move(streaming_self_)] { self->body_ = {}; });
  }

  void report_loss_soon() {
    loop_.post([self = shared_from_this()] { self->lose(self->loss_); });
  }

  EventLoop& loop_;
  Server* server_;  ///< Null once the connection is gone.
  ConnectionId id_;
  HttpRequest request_;
  Buffer early_body_;
  bool answered_ = false;
  Error loss_;
  PartCallback on_piece_;
  AnswerObservers observers_;
  Task on_gone_;
  StreamedBody body_;
  std::shared_ptr<Exchange> streaming_self_;
  std::vector<Buffer> gathered_;
  size_t gathered_bytes_ = 0;
  bool has_room_ = false;
  bool gathering_ = false;
  bool fetching_ = false;
  bool source_failed_ = false;
};

Served::Served(Server& server, ConnectionId id, EventLoop& loop, Descriptor socket,
               const std::optional<TlsContext>& tls)
    : server_(server), id_(id), connection_(loop, std::move(socket), tls, server.options.patience, *this) {}

void Served::on_request(HttpRequest request, Buffer body) {
  server_.post([&server = server_, arrival = Arrival{id_, std::move(request), std::move(body)}]() mutable {
    server.queue_request(std::move(arrival));
  });
}

void Served::on_body(Result<BodyPart> part) {
  server_.post([&server = server_, id = id_, part = std::move(part)]() mutable {
    if (const auto exchange = server.exchange_on(id)) exchange->deliver(std::move(part));
  });
}

void Served::on_room() {
  server_.post([&server = server_, id = id_] {
    if (const auto exchange = server.exchange_on(id)) exchange->on_room();
  });
}

void Served::on_closed(const Error& reason) {
  server_.post([&server = server_, id = id_, reason] { server.forget(id, reason); });
}

Server::~Server() {
  for (const auto& [id, client] : clients_) {
    if (const auto exchange = client.latest.lock()) exchange->abandon();
  }
  for (Shard& shard : shards_) {
    if (shard.thread) shard.thread->call([&shard] { shard.connections.clear(); });
    shard.thread.reset();
  }
}

void Server::admit(Descriptor socket) {
  if (clients_.size() >= max_connections_) {
    if (idle_.empty()) return log_warning("http_connection_refused", {{"limit", max_connections_}});
    tell_connection(idle_.front(), [](HttpConnection& connection) { connection.close({"the server is full"}); });
    end_idleness(clients_.at(idle_.front()));
  }
  // The number says which loop has the connection.
  const bool here = options.threads == 0 || (clients_.size() < kMostOnServersLoop && !loop_.overworked());
  const size_t place = here ? 0 : 1 + next_id_ % options.threads;
  std::unique_ptr<LoopThread>& thread = shards_[place].thread;
  if (!here && !thread) thread = LoopThread::try_start();
  const ConnectionId id = next_id_ * shards_.size() + (thread ? place : 0);
  ++next_id_;
  SocketAddress other;
  clients_[id].address = ::getpeername(socket.get(), other.get(), &other.size) == 0 ? other.text() : "";
  note_idle(id);
  const auto owned = std::make_shared<Descriptor>(std::move(socket));
  post_to_shard(id, [this, id, owned, tls = tls_](Shard& shard, EventLoop& loop) {
    shard.connections.try_emplace(id, *this, id, loop, std::move(*owned), tls);
  });
}

void Server::hang_up_on(const std::function<bool(const HttpRequest&)>& condition) {
  std::vector<ConnectionId> ids;
  for (const auto& [id, client] : clients_) {
    if (const auto exchange = client.latest.lock(); exchange && condition(exchange->request())) ids.push_back(id);
  }
  for (const ConnectionId id : ids)
    tell_connection(id, [](HttpConnection& connection) { connection.close({"the server hung up"}); });
}

void Server::note_idle(ConnectionId id) {
  Client& client = clients_.at(id);
  end_idleness(client);
  client.idle = idle_.insert(idle_.end(), id);
}

void Server::end_idleness(Client& client) {
  if (client.idle) idle_.erase(*client.idle);
  client.idle.reset();
}

void Server::hand_over(Shard& shard) {
  shard.thread->loop().post([tasks = std::exchange(shard.held_back, {})] {
    for (const Task& task : tasks) task();
  });
}

Server::Client& Server::note_event(ConnectionId id) {
  Client& client = clients_.at(id);
  if (options.threads == 0 || &shard_of(id) != &shards_.front() || client.strain == kMostStrain) return client;
  // A retired connection lingers, and must not take the place that its successor needs.
  if (clients_.size() >= max_connections_ / 2) return client;
  client.strain = std::max(0, client.strain + (loop_.overworked() ? 1 : -1));
  if (client.strain == kMostStrain) tell_connection(id, [](HttpConnection& connection) { connection.retire(); });
  return client;
}

void Server::queue_request(Arrival arrival) {
  Client& client = clients_.at(arrival.id);
  end_idleness(client);
  arrival.request.client = client.address;
  arrivals_.push_back(std::move(arrival));
  begin_exchanges();
}

void Server::begin_exchanges() {
  if (!turn_ends_) {
    const Instant now = loop_.now();
    const Duration other_work = now - std::exchange(queueing_since_, std::nullopt).value_or(now);
    turn_ends_ = now + std::clamp(other_work / kOtherWorkForEachRequest, kRequestTimeInTurn, kMostRequestTimeInTurn);
    loop_.at_end_of_turn(lifetime_.guard([this] {
      const std::optional<Instant> ended = std::exchange(turn_ends_, std::nullopt);
      if (arrivals_.empty()) return;
      queueing_since_ = ended;
      post([this] { begin_exchanges(); });
    }));
  }
  while (!arrivals_.empty() && loop_.now() < *turn_ends_) {
    auto [id, request, body] = std::move(arrivals_.front());
    arrivals_.pop_front();
    if (!clients_.contains(id)) continue;
    const auto exchange = std::make_shared<Exchange>(loop_, *this, id, std::move(request), std::move(body));
    note_event(id).latest = exchange;
    const Instant began = loop_.now();
    handler_(exchange);
    // The longer share is for many quick requests. A slow one ends it.
    if (const Instant now = loop_.now(); now - began >= kRequestTimeInTurn) turn_ends_ = now;
  }
}

void Server::forget(ConnectionId id, const Error& reason) {
  const auto exchange = exchange_on(id);
  end_idleness(clients_.at(id));
  clients_.erase(id);
  post_to_shard(id, [id](Shard& shard, EventLoop&) { shard.connections.erase(id); });
  if (exchange) exchange->lose(reason);
}

}  // namespace

std::optional<std::string_view> HttpRequest::parameter(std::string_view name) const {
  const auto found = query.find(name);
  return found != query.end() ? std::optional<std::string_view>(found->second) : std::nullopt;
}

std::string_view HttpRequest::bearer() const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view given = headers.find("Authorization").value_or("");
  return boost::beast::iequals(given.substr(0, kScheme.size()), kScheme) ? given.substr(kScheme.size()) : "";
}

bool HttpRequest::bears(std::string_view token) const {
  // Hashed, so that the time gives away no length either.
  return !token.empty() && crypto::equal_secrets(crypto::sha256(as_bytes(bearer())), crypto::sha256(as_bytes(token)));
}

BodyPart cut_part(Buffer& rest, BodyWant want) {
  if (rest.size() <= want.most_bytes) return {std::exchange(rest, {}), true};
  return {std::exchange(rest, rest.slice(want.most_bytes)).slice(0, want.most_bytes)};
}

void HttpExchange::read_body(size_t piece_bytes, PieceCallback callback) {
  read_part({piece_bytes, piece_bytes},
            [callback = std::move(callback)](Result<BodyPart> part) { callback(part.map(&BodyPart::bytes)); });
}

/// A relayed exchange may give less than it is asked for.
static void read_rest(const HttpExchangePtr& exchange, size_t most_bytes, std::vector<Buffer> parts, bool has_ended,
                      std::function<void(Buffer)> callback) {
  if (std::max<uint64_t>(size_of(parts), exchange->request().content_length.value_or(0)) > most_bytes)
    return exchange->respond(HttpResponse::error(413, "too_large", fmt::format("the limit is {} bytes", most_bytes)));
  if (has_ended) return callback(flatten(parts));
  const size_t wanted = most_bytes + 1 - size_of(parts);
  auto take = [=, parts = std::move(parts), callback = std::move(callback)](Result<BodyPart> part) mutable {
    if (!part) return exchange->respond(HttpResponse::error(400, "bad_request", part.error().message));
    parts.push_back(std::move(part->bytes));
    read_rest(exchange, most_bytes, std::move(parts), part->last, std::move(callback));
  };
  exchange->read_part({wanted, wanted}, std::move(take));
}

void HttpExchange::read_whole_body(size_t most_bytes, std::function<void(Buffer)> callback) {
  read_rest(shared(), most_bytes, {}, false, std::move(callback));
}

Result<std::unique_ptr<HttpServer>> HttpServer::listen(EventLoop& loop, const HttpServerOptions& options,
                                                       HttpHandler handler) {
  RM_ASSIGN(auto acceptor, Acceptor::listen(loop, options.listen));
  auto server = std::make_unique<Server>(loop, options, std::move(handler), std::move(acceptor));
  RM_TRY(server->reload_certificate(options.key_text));
  return server;
}

}  // namespace relaymesh::io
