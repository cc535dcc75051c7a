#include "io/http_server.h"

#include <boost/beast/core/string.hpp>
#include <unordered_map>

#include "crypto/hash.h"
#include "io/acceptor.h"
#include "io/http_connection.h"
#include "io/log.h"

// Handlers run on the server's loop, and a connection may live on another. So the two halves of a request share
// nothing: each reaches the other by posting, with the connection's number.

namespace relaymesh::io {
namespace {

using ConnectionId = uint64_t;
class Server;
class Exchange;

/// Passes a connection's events to the server's loop.
class Served final : private HttpConnection::Listener {
 public:
  Served(Server& server, ConnectionId id, EventLoop& loop, Descriptor socket);

  HttpConnection& connection() { return connection_; }

 private:
  void on_request(HttpRequest request) override;
  void on_body(Buffer piece) override;
  void on_room() override;
  void on_closed(const Error& reason) override;

  Server& server_;
  ConnectionId id_;
  HttpConnection connection_;
};

/// The connections of one loop.
struct Shard {
  std::unique_ptr<LoopThread> thread;
  std::unordered_map<ConnectionId, Served> connections;
};

class Server final : public HttpServer {
 public:
  Server(EventLoop& loop, HttpServerOptions options, HttpHandler handler, std::optional<TlsContext> tls,
         std::unique_ptr<Acceptor> acceptor)
      : options(std::move(options)),
        tls(std::move(tls)),
        loop_(loop),
        handler_(std::move(handler)),
        acceptor_(std::move(acceptor)),
        shards_(this->options.threads + 1) {
    acceptor_->start([this](Descriptor socket) { admit(std::move(socket)); });
  }
  ~Server() override;

  [[nodiscard]] std::string address() const override { return acceptor_->address(); }

  /// From any thread.
  template <typename F>
  void post(F task) {
    loop_.post(lifetime_.guard(std::move(task)));
  }
  template <typename F>
  void tell_connection(ConnectionId id, F action) {
    post_to_shard(id, [id, action = std::move(action)](Shard& shard, EventLoop&) mutable {
      const auto served = shard.connections.find(id);
      if (served != shard.connections.end()) action(served->second.connection());
    });
  }

  void begin_exchange(ConnectionId id, HttpRequest request);
  std::shared_ptr<Exchange> exchange_on(ConnectionId id) { return exchanges_.at(id).lock(); }
  void forget(ConnectionId id, const Error& reason);

  const HttpServerOptions options;
  const std::optional<TlsContext> tls;

 private:
  template <typename F>
  void post_to_shard(ConnectionId id, F action) {
    Shard& shard = shards_[id % shards_.size()];
    if (&shard != &shards_.front() && !shard.thread) shard.thread = std::make_unique<LoopThread>();
    EventLoop& loop = shard.thread ? shard.thread->loop() : loop_;
    loop.post(lifetime_.guard([&shard, &loop, action = std::move(action)]() mutable { action(shard, loop); }));
  }
  void admit(Descriptor socket);

  EventLoop& loop_;
  HttpHandler handler_;
  std::unique_ptr<Acceptor> acceptor_;
  std::vector<Shard> shards_;
  /// The latest of each open connection.
  std::unordered_map<ConnectionId, std::weak_ptr<Exchange>> exchanges_;
  ConnectionId next_id_ = 0;
  Lifetime lifetime_;
};

class Exchange final : public HttpExchange, public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(EventLoop& loop, Server& server, ConnectionId id, HttpRequest request)
      : loop_(loop), server_(&server), id_(id), request_(std::move(request)) {}
  ~Exchange() override {
    if (!answered_) Exchange::respond(HttpResponse::error(500, "internal", "the request was dropped; try again"));
  }

  [[nodiscard]] const HttpRequest& request() const override { return request_; }

  void read_body(size_t piece_bytes, PieceCallback callback) override {
    RM_CHECK(piece_bytes > 0 && !on_piece_);
    if (answered_) return;
    on_piece_ = std::move(callback);
    if (server_ == nullptr) return report_loss_soon();
    tell([piece_bytes](HttpConnection& connection) { connection.read_body(piece_bytes); });
  }

  void read_whole_body(size_t most_bytes, std::function<void(Buffer)> callback) override {
    const auto too_large = HttpResponse::error(413, "too_large", fmt::format("the limit is {} bytes", most_bytes));
    if (request_.content_length.value_or(0) > most_bytes) return respond(too_large);
    read_body(most_bytes + 1, [=, self = shared_from_this()](Result<Buffer> body) {
      if (!body) return;
      body->size() > most_bytes ? self->respond(too_large) : callback(std::move(*body));
    });
  }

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

  void deliver(Result<Buffer> piece) {
    if (on_piece_) std::exchange(on_piece_, nullptr)(std::move(piece));
  }

  void fetch_piece() {
    if (!streaming_self_) return;
    body_.next([weak = weak_from_this()](Result<Buffer> piece) {
      if (const auto exchange = weak.lock()) exchange->send_piece(std::move(piece));
    });
  }

  void lose(const Error& reason) {
    server_ = nullptr;
    loss_ = reason;
    end_stream();
    deliver(tl::unexpected(loss_));
    if (on_gone_) std::exchange(on_gone_, nullptr)();
  }

  /// For when the server goes: no callback runs.
  void abandon() {
    server_ = nullptr;
    streaming_self_.reset();
    body_ = {};
    answer(0, {});
  }

 private:
  template <typename F>
  void tell(F action) {
    if (server_ != nullptr) server_->tell_connection(id_, std::move(action));
  }

  void answer(uint64_t body_bytes, HttpResponse&& response) {
    if (std::exchange(answered_, true)) return;
    tell([response = std::move(response), body_bytes](HttpConnection& connection) mutable {
      connection.respond(std::move(response), body_bytes);
    });
    // These may hold the last reference to this exchange, on which the caller may still rely.
    if (on_piece_ || on_gone_) loop_.post([a = std::exchange(on_piece_, {}), b = std::exchange(on_gone_, {})] {});
  }

  void send_piece(Result<Buffer> piece) {
    if (!piece || piece->empty() || piece->size() > body_.bytes) {
      return tell([](HttpConnection& connection) { connection.close({"the answer's body failed"}); });
    }
    tell([bytes = *piece](HttpConnection& connection) { connection.write_body(bytes); });
    body_.bytes -= piece->size();
    if (body_.bytes == 0) end_stream();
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
  bool answered_ = false;
  Error loss_;
  PieceCallback on_piece_;
  Task on_gone_;
  StreamedBody body_;
  std::shared_ptr<Exchange> streaming_self_;
};

Served::Served(Server& server, ConnectionId id, EventLoop& loop, Descriptor socket)
    : server_(server), id_(id), connection_(loop, std::move(socket), server.tls, server.options.patience, *this) {}

void Served::on_request(HttpRequest request) {
  server_.post([&server = server_, id = id_, request = std::move(request)]() mutable {
    server.begin_exchange(id, std::move(request));
  });
}

void Served::on_body(Buffer piece) {
  server_.post([&server = server_, id = id_, piece = std::move(piece)]() mutable {
    if (const auto exchange = server.exchange_on(id)) exchange->deliver(std::move(piece));
  });
}

void Served::on_room() {
  server_.post([&server = server_, id = id_] {
    if (const auto exchange = server.exchange_on(id)) exchange->fetch_piece();
  });
}

void Served::on_closed(const Error& reason) {
  server_.post([&server = server_, id = id_, reason] { server.forget(id, reason); });
}

Server::~Server() {
  for (const auto& [id, latest] : exchanges_) {
    if (const auto exchange = latest.lock()) exchange->abandon();
  }
  for (Shard& shard : shards_) {
    if (shard.thread) shard.thread->call([&shard] { shard.connections.clear(); });
    shard.thread.reset();
  }
}

void Server::admit(Descriptor socket) {
  if (exchanges_.size() >= options.max_connections) {
    log_warning("http_connection_refused", {{"limit", options.max_connections}});
    return;
  }
  // The number says which loop has the connection.
  const bool here = options.threads == 0 || !loop_.busy();
  const ConnectionId id = next_id_ * shards_.size() + (here ? 0 : 1 + next_id_ % options.threads);
  ++next_id_;
  exchanges_[id] = {};
  post_to_shard(id, [this, id, owned = std::make_shared<Descriptor>(std::move(socket))](Shard& shard, EventLoop& loop) {
    shard.connections.try_emplace(id, *this, id, loop, std::move(*owned));
  });
}

void Server::begin_exchange(ConnectionId id, HttpRequest request) {
  const auto exchange = std::make_shared<Exchange>(loop_, *this, id, std::move(request));
  exchanges_.at(id) = exchange;
  handler_(exchange);
}

void Server::forget(ConnectionId id, const Error& reason) {
  const auto exchange = exchange_on(id);
  exchanges_.erase(id);
  post_to_shard(id, [id](Shard& shard, EventLoop&) { shard.connections.erase(id); });
  if (exchange) exchange->lose(reason);
}

}  // namespace

bool HttpRequest::bears(std::string_view token) const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view given = headers.find("Authorization").value_or("");
  if (token.empty() || !boost::beast::iequals(given.substr(0, kScheme.size()), kScheme)) return false;
  // Hashed, so that the time gives away no length either.
  return crypto::equal_secrets(crypto::sha256(as_bytes(given.substr(kScheme.size()))), crypto::sha256(as_bytes(token)));
}

Result<std::unique_ptr<HttpServer>> HttpServer::listen(EventLoop& loop, const HttpServerOptions& options,
                                                       HttpHandler handler) {
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return fail("TLS on {} needs both a certificate file and a key file", options.listen);
  }
  std::optional<TlsContext> tls;
  if (!options.key_file.empty()) {
    RM_ASSIGN(tls, TlsContext::for_server(options.certificate_file, options.key_file));
  }
  RM_ASSIGN(auto acceptor, Acceptor::listen(loop, options.listen));
  return std::make_unique<Server>(loop, options, std::move(handler), std::move(tls), std::move(acceptor));
}

}  // namespace relaymesh::io
