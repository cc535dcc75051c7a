#include "io/http_client.h"

#include <deque>
#include <list>

#include "io/http_wire.h"
#include "io/socket_stream.h"
#include "io/tls.h"

namespace relaymesh::io {
namespace {

/// Under the server's patience, so that the client is the one to close.
constexpr Duration kIdleLife = 30s;
/// A server that does not know `Expect` says nothing.
constexpr Duration kContinueWait = 5s;
constexpr size_t kReadPieceBytes = 256 * 1024;
constexpr int kMostReadsInATurn = 8;

struct Origin {
  std::string url;
  std::string authority;  ///< As the URL has it.
  std::string address;    ///< Always with a port.
  std::string host;
  std::string token;
  std::optional<TlsContext> tls;
};

struct Pending {
  HttpCall call;
  HttpClient::Callback done;
};

/// Makes one call at a time. An idle connection that is closed reports a failure too.
class Connection final : private StreamListener {
 public:
  using OnEnd = std::function<void(Result<HttpResponse>)>;

  Connection(EventLoop& loop, const Origin& origin)
      : origin_(origin),
        stream_(std::make_unique<SocketStream>(loop, origin.address)),
        deadline_(loop, [this] { end(tl::unexpected(body_error_.value_or(Error{"no answer in time"}))); }),
        resume_(loop, [this] { send_body(); }) {
    if (origin.tls) {
      stream_ = std::make_unique<TlsStream>(loop, *origin.tls, TlsSide::kClient, std::move(stream_), origin.host);
    }
    stream_->set_listener(*this);
  }

  void start(Pending pending) {
    pending_ = std::move(pending);
    const HttpCall& call = pending_.call;
    ++calls_;
    active_ = true;
    sent_ = fetching_ = head_done_ = keep_alive_ = false;
    unwritten_ = call.body;
    unfetched_bytes_ = call.streamed_body ? call.streamed_body->bytes : 0;
    HttpHead head{.headers = call.headers};
    head.headers.add("Host", origin_.authority);
    if (!origin_.token.empty()) head.headers.add("Authorization", "Bearer " + origin_.token);
    if (call.method != "GET" && call.method != "HEAD") {
      head.headers.add("Content-Length", std::to_string(unwritten_.size() + unfetched_bytes_));
    }
    stream_->write(encode_head(fmt::format("{} {} HTTP/1.1", call.method, call.target), head.headers));
    expect_response();
    deadline_.set_after(call.patience);
    awaits_continue_ = head.expects_continue();
    resume_.set_after(awaits_continue_ ? kContinueWait : 0s);
  }

  [[nodiscard]] bool active() const { return active_; }
  [[nodiscard]] bool reusable() const { return keep_alive_ && sent_ && !reader_.has_input(); }
  /// The server may have closed a kept connection just as the call began, and the call is safe to repeat.
  [[nodiscard]] bool worth_repeating() const {
    return calls_ > 1 && !reader_.started() && deadline_.armed() && !pending_.call.streamed_body &&
           pending_.call.method != "POST";
  }

  Pending finish() {
    active_ = false;
    unwritten_ = {};
    call_lifetime_.renew();
    resume_.cancel();
    deadline_.set_after(kIdleLife);
    return std::exchange(pending_, {});
  }

  OnEnd on_end;

 private:
  void end(Result<HttpResponse> outcome) { OnEnd{on_end}(std::move(outcome)); }

  void expect_response() {
    reader_.expect(pending_.call.method == "HEAD" ? HttpReader::Kind::kResponseToHead : HttpReader::Kind::kResponse);
  }

  void on_writable() override {
    if (active_ && !awaits_continue_) send_body();
  }

  void send_body() {
    awaits_continue_ = false;
    if (sent_ || fetching_ || head_done_) return;
    deadline_.set_after(pending_.call.patience);
    const bool room = write_while_room(*stream_, unwritten_);
    sent_ = unwritten_.empty() && unfetched_bytes_ == 0;
    if (sent_ || !room || !pending_.call.streamed_body) return;
    fetching_ = true;
    // The source may answer at once, and so must not be able to end the call from inside itself.
    pending_.call.streamed_body->next(call_lifetime_.guard([this](Result<Buffer> piece) {
      if (!piece || piece->empty() || piece->size() > unfetched_bytes_) {
        body_error_ = piece ? Error{"the body is not as long as it was said to be"} : piece.error();
        deadline_.set_after(0s);
        return;
      }
      fetching_ = false;
      unfetched_bytes_ -= piece->size();
      unwritten_ = std::move(*piece);
      resume_.set_after(0s);
    }));
  }

  void on_readable() override {
    if (!active_) {
      std::array<uint8_t, 1> stray{};
      if (stream_->read_into(stray) != size_t{0}) end(fail("closed while idle"));
      return;
    }
    if (!body_error_) deadline_.set_after(pending_.call.patience);
    const Result<bool> complete = read_response();
    if (!complete) return end(tl::unexpected(complete.error()));
    if (!*complete) return;
    response_.body = Buffer::copy_of(std::exchange(gathered_, {}));
    end(std::exchange(response_, {}));
  }

  Result<bool> read_response() {
    while (!head_done_) {
      RM_ASSIGN(std::optional<HttpHead> head, reader_.read_head(*stream_));
      if (!head) return false;
      if (head->status < 200) {
        expect_response();
        resume_.set_after(0s);
        continue;
      }
      head_done_ = true;
      keep_alive_ = head->keep_alive;
      response_ = {.status = head->status, .headers = std::move(head->headers)};
    }
    static thread_local Buffer scratch = Buffer::allocate(kReadPieceBytes);
    for (int i = 0; !reader_.body_done() && (i < kMostReadsInATurn || reader_.has_input()); ++i) {
      RM_ASSIGN(const size_t bytes, reader_.read_body(*stream_, scratch.writable()));
      if (bytes == 0) break;
      RM_TRY(take(scratch.view().first(bytes)));
    }
    return reader_.body_done();
  }

  Status take(ByteView piece) {
    const HttpCall& call = pending_.call;
    if (call.on_body && response_.status < 300) return call.on_body(response_, piece);
    if (gathered_.size() + piece.size() > call.max_gathered_bytes) {
      return fail("the answer is longer than {} bytes", call.max_gathered_bytes);
    }
    gathered_.insert(gathered_.end(), piece.begin(), piece.end());
    return {};
  }

  const Origin& origin_;
  std::unique_ptr<Stream> stream_;
  Timer deadline_;
  Timer resume_;
  HttpReader reader_;
  uint64_t calls_ = 0;
  bool active_ = false;
  Pending pending_;
  Lifetime call_lifetime_;

  Buffer unwritten_;
  uint64_t unfetched_bytes_ = 0;
  std::optional<Error> body_error_;
  bool awaits_continue_ = false;
  bool fetching_ = false;
  bool sent_ = false;

  bool head_done_ = false;
  bool keep_alive_ = false;
  HttpResponse response_;
  Bytes gathered_;
};

class Client final : public HttpClient {
 public:
  Client(EventLoop& loop, Origin origin, size_t max_connections)
      : loop_(loop), origin_(std::move(origin)), max_connections_(max_connections) {}

  void call(HttpCall call, Callback done) override {
    waiting_.push_back({std::move(call), std::move(done)});
    dispatch();
  }

 private:
  using Place = std::list<Connection>::iterator;

  void dispatch() {
    for (; !waiting_.empty() && active_.size() < max_connections_; waiting_.pop_front()) {
      if (idle_.empty()) {
        const auto place = idle_.emplace(idle_.end(), loop_, origin_);
        place->on_end = [this, place](Result<HttpResponse> outcome) { on_end(place, std::move(outcome)); };
      }
      active_.splice(active_.end(), idle_, std::prev(idle_.end()));
      active_.back().start(std::move(waiting_.front()));
    }
  }

  void on_end(Place place, Result<HttpResponse> outcome) {
    if (!place->active()) {
      idle_.erase(place);
      return;
    }
    const bool repeat = !outcome && place->worth_repeating();
    Pending pending = place->finish();
    if (outcome && place->reusable()) {
      idle_.splice(idle_.end(), active_, place);
    } else {
      active_.erase(place);
    }
    if (repeat) {
      waiting_.push_front(std::move(pending));
      return dispatch();
    }
    dispatch();
    pending.done(outcome ? std::move(outcome) : fail("{}: {}", origin_.url, outcome.error().message));
  }

  EventLoop& loop_;
  const Origin origin_;
  const size_t max_connections_;
  std::list<Connection> active_;
  std::list<Connection> idle_;
  std::deque<Pending> waiting_;
};

Result<Origin> parse_origin(const HttpClientOptions& options) {
  const bool secure = options.url.starts_with("https://");
  Origin origin{.url = options.url, .token = options.token};
  if (secure || options.url.starts_with("http://")) origin.authority = options.url.substr(secure ? 8 : 7);
  if (origin.authority.ends_with('/')) origin.authority.pop_back();
  const bool has_port = origin.authority.find(':') != std::string::npos && !origin.authority.ends_with(']');
  origin.address = origin.authority + (has_port ? "" : secure ? ":443" : ":80");
  const Result<HostPort> parts = parse_host_port(origin.address);
  if (!parts || origin.authority.find_first_of("/?#@ ") != std::string::npos) {
    return fail("\"{}\" is not a server's URL: write http://host:port or https://host:port", options.url);
  }
  origin.host = parts->host;
  if (secure) {
    RM_ASSIGN(origin.tls, TlsContext::for_client(options.ca_file));
  }
  return origin;
}

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::create(EventLoop& loop, HttpClientOptions options) {
  RM_ASSIGN(Origin origin, parse_origin(options));
  return std::make_unique<Client>(loop, std::move(origin), options.max_connections);
}

Result<BlockingHttpClient> BlockingHttpClient::create(HttpClientOptions options) {
  BlockingHttpClient blocking;
  blocking.loop_ = std::make_unique<EventLoop>();
  RM_ASSIGN(blocking.client_, HttpClient::create(*blocking.loop_, std::move(options)));
  return blocking;
}

Result<HttpResponse> BlockingHttpClient::call(HttpCall call) {
  Result<HttpResponse> outcome;
  // After one turn, in which the client learns of a kept connection that has closed or grown old meanwhile.
  loop_->post([&] {
    client_->call(std::move(call), [&](Result<HttpResponse> answer) {
      outcome = std::move(answer);
      loop_->stop();
    });
  });
  loop_->run();
  return outcome;
}

}  // namespace relaymesh::io
