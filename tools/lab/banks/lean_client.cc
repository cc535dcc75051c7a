#include "lab/banks/lean_client.h"

#include <boost/asio/buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <deque>
#include <list>

#include "io/socket_stream.h"

namespace relaymesh::lab {
namespace {

namespace http = boost::beast::http;

constexpr std::string_view kScheme = "http://";
constexpr std::string_view kEndOfHead = "\r\n\r\n";
constexpr size_t kReadBytes = 256 * 1024;

struct Exchange {
  io::HttpCall call;
  io::HttpClient::Callback done;
};

/// One answer, as it arrives.
class Answer {
 public:
  Status add(ByteView bytes, const io::HttpCall& call) {
    if (!body_left_) {
      RM_ASSIGN(bytes, add_to_head(bytes));
    }
    if (!body_left_ || bytes.empty()) return {};
    if (bytes.size() > *body_left_) return fail("the answer is longer than it says");
    *body_left_ -= bytes.size();
    if (call.on_body && response_.status / 100 == 2) return call.on_body(response_, bytes);
    if (response_.body.empty()) {
      if (*body_left_ + bytes.size() > call.max_gathered_bytes) return fail("the answer is too long");
      response_.body = Buffer::allocate(*body_left_ + bytes.size());
    }
    std::ranges::copy(bytes, response_.body.writable().last(*body_left_ + bytes.size()).begin());
    return {};
  }

  [[nodiscard]] bool has_begun() const { return !head_.empty(); }
  [[nodiscard]] bool is_whole() const { return body_left_ == 0U; }
  [[nodiscard]] bool keeps_alive() const { return keeps_alive_; }
  io::HttpResponse take() { return std::move(response_); }

 private:
  /// Gives what follows the head.
  Result<ByteView> add_to_head(ByteView bytes) {
    while (!head_.ends_with(kEndOfHead)) {
      if (bytes.empty()) return bytes;
      const size_t line = std::min(as_text(bytes).find('\n'), bytes.size() - 1) + 1;
      head_ += as_text(bytes.first(line));
      bytes = bytes.subspan(line);
    }
    http::response_parser<http::empty_body> parser;
    parser.body_limit(std::numeric_limits<uint64_t>::max());
    boost::beast::error_code error;
    parser.put(boost::asio::buffer(head_), error);
    if (error) return fail("the answer is not HTTP: {}", error.message());
    if (!parser.is_done() && !parser.content_length()) return fail("the answer states no length");
    response_.status = static_cast<int>(parser.get().result_int());
    for (const auto& field : parser.get()) response_.headers.fields.emplace_back(field.name_string(), field.value());
    keeps_alive_ = parser.keep_alive();
    body_left_ = parser.is_done() ? 0 : *parser.content_length();
    return bytes;
  }

  std::string head_;
  io::HttpResponse response_;
  std::optional<uint64_t> body_left_;
  bool keeps_alive_ = false;
};

/// Carries one exchange after another.
class Connection final : private io::StreamListener {
 public:
  struct Ending {
    /// Has no callback if the connection was idle.
    Exchange exchange;
    Result<io::HttpResponse> outcome;
    bool is_reusable = false;
    /// The server closed a kept connection as the request left.
    bool may_repeat = false;
  };

  Connection(io::EventLoop& loop, const std::string& address)
      : loop_(loop), stream_(loop, address), timer_(loop, [this] { check_patience(); }) {
    stream_.set_listener(*this);
  }

  void start(Exchange exchange, std::string_view head) {
    exchange_ = std::move(exchange);
    ++uses_;
    moved_ = loop_.now();
    timer_.set_by(moved_ + exchange_.call.patience);
    stream_.write(Buffer::copy_of(as_bytes(head)));
    stream_.write(exchange_.call.body);
    unfetched_bytes_ = exchange_.call.streamed_body ? exchange_.call.streamed_body->bytes : 0;
    on_writable();
  }

  /// May destroy the connection.
  std::function<void(Ending)> on_end;

 private:
  void on_writable() override {
    if (std::exchange(is_writing_, true)) return;
    const std::optional<io::StreamedBody>& body = exchange_.call.streamed_body;
    while (body && unfetched_bytes_ > 0 && !is_fetching_ && stream_.writable()) {
      is_fetching_ = true;
      body->next(lifetime_.guard([this](Result<Buffer> piece) {
        if (!piece || piece->empty()) return stream_.finish();
        is_fetching_ = false;
        unfetched_bytes_ -= piece->size();
        moved_ = loop_.now();
        stream_.write(std::move(*piece));
        on_writable();
      }));
    }
    is_writing_ = false;
  }

  void on_readable() override {
    std::array<uint8_t, kReadBytes> room;
    const Result<size_t> size = stream_.read_into(room);
    if (!size) {
      const bool may_repeat = uses_ > 1 && !answer_.has_begun() && !exchange_.call.streamed_body;
      return end({.outcome = tl::unexpected(size.error()), .may_repeat = may_repeat});
    }
    if (*size == 0) return;
    moved_ = loop_.now();
    const Status taken = answer_.add(ByteView(room).first(*size), exchange_.call);
    if (!taken) return end({.outcome = tl::unexpected(taken.error())});
    if (answer_.is_whole())
      end({.outcome = answer_.take(), .is_reusable = answer_.keeps_alive() && unfetched_bytes_ == 0});
  }

  void check_patience() {
    if (!exchange_.done) return;
    const Instant limit = moved_ + exchange_.call.patience;
    loop_.now() < limit ? timer_.set(limit) : end({.outcome = fail("no answer came in time")});
  }

  void end(Ending ending) {
    ending.exchange = std::exchange(exchange_, {});
    answer_ = {};
    const auto tell = on_end;
    tell(std::move(ending));
  }

  io::EventLoop& loop_;
  io::SocketStream stream_;
  Exchange exchange_;
  Answer answer_;
  uint64_t uses_ = 0;
  uint64_t unfetched_bytes_ = 0;
  bool is_fetching_ = false;
  bool is_writing_ = false;
  Instant moved_;
  Timer timer_;
  Lifetime lifetime_;
};

class LeanClient final : public io::HttpClient {
 public:
  LeanClient(io::EventLoop& loop, const io::HttpClientOptions& options)
      : loop_(loop),
        address_(options.url.substr(kScheme.size())),
        token_(options.token),
        max_connections_(options.max_connections) {}

  void call(io::HttpCall call, Callback done) override {
    waiting_.push_back({std::move(call), std::move(done)});
    dispatch();
  }

 private:
  using Connections = std::list<Connection>;

  [[nodiscard]] std::string head_of(const io::HttpCall& call) const {
    std::string head = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}", call.method, call.target,
                                   address_, token_);
    if (call.method != "GET")
      head += fmt::format("\r\nContent-Length: {}", call.streamed_body ? call.streamed_body->bytes : call.body.size());
    for (const auto& [name, value] : call.headers.fields) head += fmt::format("\r\n{}: {}", name, value);
    return head.append(kEndOfHead);
  }

  void dispatch() {
    for (; !waiting_.empty() && busy_.size() < max_connections_; waiting_.pop_front()) {
      if (idle_.empty()) {
        const auto added = idle_.emplace(idle_.begin(), loop_, address_);
        added->on_end = [this, added](Connection::Ending ending) { on_end(added, std::move(ending)); };
      }
      busy_.splice(busy_.begin(), idle_, idle_.begin());
      const std::string head = head_of(waiting_.front().call);
      busy_.front().start(std::move(waiting_.front()), head);
    }
  }

  void on_end(Connections::iterator connection, Connection::Ending ending) {
    Connections& list = ending.exchange.done ? busy_ : idle_;
    ending.is_reusable ? idle_.splice(idle_.begin(), list, connection) : void(list.erase(connection));
    if (ending.exchange.done && ending.may_repeat) waiting_.push_front(std::exchange(ending.exchange, {}));
    dispatch();
    if (ending.exchange.done) ending.exchange.done(std::move(ending.outcome));
  }

  io::EventLoop& loop_;
  std::string address_;
  std::string token_;
  size_t max_connections_;
  std::deque<Exchange> waiting_;
  Connections busy_;
  Connections idle_;  ///< The last to be used is first, and still in the caches.
};

}  // namespace

std::unique_ptr<io::HttpClient> make_lean_client(io::EventLoop& loop, const io::HttpClientOptions& options) {
  RM_CHECK(options.url.starts_with(kScheme));
  return std::make_unique<LeanClient>(loop, options);
}

}  // namespace relaymesh::lab
