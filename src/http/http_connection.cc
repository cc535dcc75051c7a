#include "http/http_connection.h"

#include <fmt/chrono.h>

#include <boost/beast/core/string.hpp>

namespace relaymesh::io {
namespace {

/// Closing with input unread would reset the connection, and the client might never see the answer. Many read
/// it only once they have sent their whole body, so each piece of that renews the wait.
constexpr Duration kLinger = 10s;
constexpr Duration kLongestLinger = 10min;
/// Java 11 to 19, whose client never returns from an answer that comes in place of `100 Continue` (JDK-8286171).
constexpr std::string_view kAgentThatNeedsContinue = "Java-http-client/1";

template <typename F>
void for_each_part(std::string_view text, char separator, F visit) {
  for (size_t start = 0, end = 0; end < text.size(); start = end + 1) {
    end = std::min(text.find(separator, start), text.size());
    visit(text.substr(start, end - start));
  }
}

/// A client that takes this server for a proxy names the host too.
std::string_view without_origin(std::string_view target) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!boost::beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    return target.substr(std::min(target.find_first_of("/?", scheme.size()), target.size()));
  }
  return target;
}

Result<HttpRequest> decode_request(HttpHead head) {
  HttpRequest request{.method = head.method, .headers = std::move(head.headers), .content_length = head.body_bytes};
  const std::string_view target = without_origin(head.target);
  const size_t mark = std::min(target.find('?'), target.size());
  bool valid = target.starts_with('/');
  bool repeated = false;
  const auto decode = [&valid](std::string_view text) {
    std::optional<std::string> decoded = percent_decode(text);
    valid = valid && decoded;
    return std::move(decoded).value_or("");
  };
  if (valid) for_each_part(target.substr(1, mark - 1), '/', [&](auto part) { request.path.push_back(decode(part)); });
  for_each_part(target.substr(std::min(mark + 1, target.size())), '&', [&](std::string_view text) {
    // As forms and most HTTP libraries write a query.
    std::string pair(text);
    std::ranges::replace(pair, '+', ' ');
    const size_t equals = pair.find('=');
    if (pair.empty()) return;
    const std::string value = equals < pair.size() ? decode(pair.substr(equals + 1)) : "";
    repeated = !request.query.emplace(decode(pair.substr(0, equals)), value).second || repeated;
  });
  if (!valid) return fail("the path must start with /, and each % must be followed by two hex digits");
  if (repeated) return fail("a query parameter is given twice");
  return request;
}

/// It is written once a second, and not for each answer.
const std::string& http_date(WallTime now) {
  thread_local std::time_t second = -1;
  thread_local std::string text;
  if (const std::time_t latest = now.time_since_epoch() / 1s; std::exchange(second, latest) != latest)
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(latest));
  return text;
}

}  // namespace

HttpConnection::HttpConnection(EventLoop& loop, Descriptor socket, const std::optional<TlsContext>& tls,
                               Duration patience, Listener& listener)
    : loop_(loop),
      listener_(listener),
      patience_(patience),
      stream_(std::make_unique<SocketStream>(loop, std::move(socket))),
      socket_(static_cast<SocketStream*>(stream_.get())),
      deadline_(loop, [this] { on_deadline(); }),
      piece_timer_(loop, [this] { give_piece(); }) {
  if (tls) {
    stream_ = std::make_unique<TlsStream>(loop, *tls, TlsSide::kServer, std::move(stream_));
    tls_ = static_cast<TlsStream*>(stream_.get());
  }
  stream_->set_listener(*this);
  await_request();
}

void HttpConnection::on_deadline() {
  // An answer's end may be queued long before a slow reader has it, and the socket is seldom writable meanwhile.
  const std::optional<Duration> stalled = socket_->stalled_for();
  if (stalled && *stalled < patience_) return deadline_.set_after(patience_ - *stalled);
  close({"the client was silent for too long"});
}

void HttpConnection::await_request() {
  phase_ = Phase::kHead;
  keep_alive_ = head_only_ = false;
  deadline_.set_after(patience_);
  stream_->set_reading(true);
  if (reader_.has_input()) read_head();
}

void HttpConnection::on_readable() {
  if (phase_ == Phase::kHead) {
    read_head();
  } else if (phase_ == Phase::kLingering || (phase_ == Phase::kAnswering && !reader_.body_done())) {
    std::array<uint8_t, 64 * 1024> unwanted;
    const auto bytes = stream_->read_into(unwanted);
    if (!bytes) return close(bytes.error());
    if (phase_ == Phase::kLingering && *bytes > 0) deadline_.set(std::min(loop_.now() + kLinger, linger_ends_));
  } else if (piece_) {
    fill_piece();
  } else {
    watch_for_departure();
  }
}

void HttpConnection::read_head() {
  const auto refuse = [this](int status, const Error& error) {
    phase_ = Phase::kHandling;
    keep_alive_ = false;
    const auto response = HttpResponse::error(status, "bad_request", error.message);
    respond(response, response.body.size());
  };
  auto read = reader_.read_head(*stream_);
  if (!read) {
    const std::optional<int> status = reader_.fault_status();
    return status ? refuse(*status, read.error()) : close(read.error());
  }
  std::optional<HttpHead>& head = *read;
  if (!head) return;
  keep_alive_ = head->keep_alive;
  owes_continue_ = head->expects_continue();
  hangs_without_continue_ = head->headers.find("User-Agent").value_or("").starts_with(kAgentThatNeedsContinue);
  head_only_ = head->method == "HEAD";
  Result<HttpRequest> request = decode_request(std::move(*head));
  if (!request) return refuse(400, request.error());
  if (tls_ != nullptr) request->certificate = tls_->client_certificate();
  // The handler may be on another thread, and asking for the body would take a trip there and back.
  Buffer body = owes_continue_ ? Buffer() : reader_.read_small_body(*stream_);
  phase_ = Phase::kHandling;
  deadline_.cancel();
  listener_.on_request(std::move(*request), std::move(body));
}

void HttpConnection::watch_for_departure() {
  const Result<bool> room = reader_.body_done() ? reader_.read_ahead(*stream_) : false;
  if (!room) return close(room.error());
  if (!*room) stream_->set_reading(false);
}

void HttpConnection::read_body(BodyWant want) {
  if (phase_ != Phase::kHandling) return;
  if (std::exchange(owes_continue_, false)) stream_->write(encode_head(status_line(100), {}));
  piece_ = Buffer::allocate(std::min<uint64_t>(want.most_bytes, reader_.body_left().value_or(want.most_bytes)));
  piece_filled_ = 0;
  least_piece_bytes_ = want.least_bytes;
  stream_->set_reading(true);
  fill_piece();
  if (piece_ && want.within) piece_timer_.set_after(*want.within);
}

void HttpConnection::fill_piece() {
  if (!piece_) return;
  const Result<size_t> bytes = reader_.read_body(*stream_, piece_->writable().subspan(piece_filled_));
  if (!bytes && reader_.fault_status()) {
    drop_piece();
    return listener_.on_body(tl::unexpected(bytes.error()));
  }
  if (!bytes) return close(bytes.error());
  piece_filled_ += *bytes;
  if (piece_filled_ < least_piece_bytes_ && !reader_.body_done()) return deadline_.set_after(patience_);
  give_piece();
}

void HttpConnection::give_piece() {
  const Buffer piece = drop_piece();
  const Buffer filled = piece.slice(0, piece_filled_);
  // A short part is copied, so that it does not pin a large buffer.
  listener_.on_body(
      BodyPart{filled.size() < piece.size() / 2 ? Buffer::copy_of(filled.view()) : filled, reader_.body_done()});
}

Buffer HttpConnection::drop_piece() {
  deadline_.cancel();
  piece_timer_.cancel();
  return std::exchange(piece_, std::nullopt).value_or(Buffer());
}

void HttpConnection::respond(HttpResponse response, uint64_t body_bytes) {
  if (phase_ != Phase::kHandling) return;
  phase_ = Phase::kAnswering;
  drop_piece();
  keep_alive_ = keep_alive_ && reader_.body_done() && (!retiring_ || reader_.has_input());
  if (response.status != 204 && response.status != 304) {
    response.headers.add("Content-Length", std::to_string(body_bytes));
  }
  response.headers.add("Date", http_date(loop_.wall_time()));
  if (!keep_alive_) response.headers.add("Connection", "close");
  if (std::exchange(owes_continue_, false) && hangs_without_continue_)
    stream_->write(encode_head(status_line(100), {}));
  stream_->write(encode_head(status_line(response.status), response.headers));
  stream_->set_reading(true);
  kept_ = std::move(response.kept);
  unwritten_.push_back(head_only_ ? Buffer() : response.body);
  unfetched_bytes_ = head_only_ ? 0 : body_bytes - response.body.size();
  continue_answer();
}

void HttpConnection::write_body(std::vector<Buffer> pieces) {
  if (phase_ != Phase::kAnswering) return;
  RM_CHECK(size_of(pieces) <= unfetched_bytes_);
  fetching_ = false;
  unfetched_bytes_ -= size_of(pieces);
  unwritten_ = std::move(pieces);
  continue_answer();
}

void HttpConnection::on_writable() {
  if (phase_ == Phase::kAnswering && !fetching_) continue_answer();
}

void HttpConnection::continue_answer() {
  for (Buffer& piece : unwritten_) {
    if (!write_while_room(*stream_, piece)) return deadline_.set_after(patience_);
  }
  unwritten_.clear();
  if (unfetched_bytes_ == 0) {
    kept_.clear();
    return keep_alive_ ? await_request() : linger();
  }
  deadline_.cancel();
  fetching_ = true;
  listener_.on_room();
}

void HttpConnection::linger() {
  phase_ = Phase::kLingering;
  if (tls_ != nullptr) tls_->say_goodbye();
  socket_->finish();
  stream_->set_reading(true);
  linger_ends_ = loop_.now() + kLongestLinger;
  deadline_.set_after(kLinger);
}

void HttpConnection::close(const Error& reason) {
  if (std::exchange(phase_, Phase::kClosed) == Phase::kClosed) return;
  drop_piece();
  stream_.reset();
  listener_.on_closed(reason);
}

}  // namespace relaymesh::io
