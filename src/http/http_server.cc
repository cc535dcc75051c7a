#include "http/http_server.h"

#include <sys/resource.h>

#include <boost/beast/core/string.hpp>

#include "crypto/hash.h"
#include "http/desk.h"
#include "io/acceptor.h"
#include "io/log.h"

namespace relaymesh::io {
namespace {

/// A crowd can connect before the loop has felt its load, and would then take many turns to be served once.
constexpr size_t kMostOnServersLoop = 512;

size_t descriptor_limit() {
  rlimit limit{};
  RM_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

class Server final : public HttpServer {
 public:
  Server(EventLoop& loop, HttpServerOptions options, HttpHandler handler, std::unique_ptr<Acceptor> acceptor)
      : options_(std::move(options)), loop_(loop), acceptor_(std::move(acceptor)), shards_(options_.threads + 1) {
    desks_.push_back(std::make_unique<Desk>(loop, shards_.size(), std::move(handler)));
    for (EventLoop* other : options_.other_loops)
      desks_.push_back(std::make_unique<Desk>(*other, shards_.size(), nullptr));
    shards_.front() = std::make_unique<Shard>(ties_, 0, nullptr);
    acceptor_->start([this](Descriptor socket) { admit(std::move(socket)); });
  }
  ~Server() override {
    leave_other_loops();
    desks_.front()->abandon();
    shards_.clear();
  }

  [[nodiscard]] std::string address() const override { return acceptor_->address(); }
  Status reload_certificate(std::string_view key_text) override {
    if (options_.certificate_file.empty() != options_.key_file.empty()) {
      return fail("TLS on {} needs both a certificate file and a key file", options_.listen);
    }
    if (options_.key_file.empty()) return {};
    RM_ASSIGN(tls_, TlsContext::for_server(options_.certificate_file, options_.key_file, key_text));
    if (options_.asks_for_certificates) tls_->ask_for_certificates();
    return {};
  }
  void hang_up_on(const std::function<bool(const HttpRequest&)>& condition) override {
    for_each_shard([&](Shard& shard) { shard.hang_up_on(condition); });
  }
  void set_diverter(HttpDiverter diverter) override {
    diverter_ = std::move(diverter);
    for_each_shard([this](Shard& shard) { shard.set_diverter(diverter_); });
  }
  void leave_other_loops() override {
    diverter_ = nullptr;
    const std::span others = std::span(desks_).subspan(1);
    if (others.empty() || !others.front()) return;
    for (const std::unique_ptr<Desk>& desk : others) desk->abandon();
    for_each_shard(&Shard::forget_other_desks);
    for (std::unique_ptr<Desk>& desk : others) desk.reset();
  }
  [[nodiscard]] std::optional<WallTime> certificate_expiry() const override {
    return tls_ ? std::optional(tls_->expiry()) : std::nullopt;
  }

 private:
  void for_each_shard(const std::function<void(Shard&)>& visit) {
    for (const std::unique_ptr<Shard>& shard : shards_) {
      if (shard) visit(*shard);
    }
  }

  void admit(Descriptor socket) {
    if (connections_ >= max_connections_) {
      const auto idle_since = [](const auto& shard) { return shard ? shard->longest_idle_since() : Instant::max(); };
      const std::unique_ptr<Shard>& idlest = *std::ranges::min_element(shards_, {}, idle_since);
      if (idle_since(idlest) == Instant::max())
        return log_warning("http_connection_refused", {{"limit", max_connections_}});
      idlest->close_longest_idle();
    }
    Shard& shard = choose_shard();
    ++connections_;
    shard.admit(next_id_++, std::move(socket), tls_);
  }

  Shard& choose_shard() {
    if (options_.threads == 0 || (!diverter_ && connections_ < kMostOnServersLoop && !loop_.overworked()))
      return *shards_.front();
    const size_t number = 1 + next_id_ % options_.threads;
    if (shards_[number]) return *shards_[number];
    std::unique_ptr<LoopThread> thread = LoopThread::try_start();
    if (!thread) return *shards_.front();
    shards_[number] = std::make_unique<Shard>(ties_, number, std::move(thread));
    if (diverter_) shards_[number]->set_diverter(diverter_);
    return *shards_[number];
  }

  const HttpServerOptions options_;
  EventLoop& loop_;
  const size_t max_connections_ = std::min(options_.max_connections, descriptor_limit() / 3);
  std::optional<TlsContext> tls_;
  std::unique_ptr<Acceptor> acceptor_;
  HttpDiverter diverter_;
  std::atomic<size_t> connections_ = 0;
  ConnectionId next_id_ = 0;
  std::vector<std::unique_ptr<Desk>> desks_;
  // A retired connection lingers, and must not take the place that its successor needs.
  const Shard::Ties ties_{loop_, options_, desks_, [this] { --connections_; },
                          [this] { return options_.threads > 0 && connections_ < max_connections_ / 2; }};
  /// The first is on the server's loop. The others are null until they are needed.
  std::vector<std::unique_ptr<Shard>> shards_;
};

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
