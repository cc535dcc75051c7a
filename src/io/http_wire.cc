#include "io/http_wire.h"

#include <boost/asio/buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <cstring>

#include "io/http_server.h"

namespace relaymesh::io {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

/// Beast's parsers of requests and of responses, as one type.
class HttpReader::Parser {
 public:
  virtual ~Parser() = default;

  virtual size_t feed(std::string_view input, error_code& error) = 0;

  HttpHead head;
  bool head_done = false;
  bool in_chunks = false;
  bool chunks_done = false;
  MutableBytes room;  ///< For the bytes of chunks.
};

namespace {

constexpr size_t kWriteSliceBytes = 1024 * 1024;

template <bool kIsRequest>
class BeastParser final : public HttpReader::Parser, private http::basic_parser<kIsRequest> {
 public:
  explicit BeastParser(bool has_no_body) {
    this->header_limit(HttpServer::kMaxHeadBytes);
    this->body_limit(std::numeric_limits<uint64_t>::max());
    this->skip(has_no_body);
  }

  size_t feed(std::string_view input, error_code& error) override {
    const size_t used = this->put(boost::asio::buffer(input.data(), input.size()), error);
    if (!head_done && this->is_header_done()) {
      head_done = true;
      head.keep_alive = this->keep_alive() && version_ >= 11;
      in_chunks = this->chunked();
      if (this->is_done()) {
        head.body_bytes = 0;
      } else if (const auto length = this->content_length()) {
        head.body_bytes = *length;
      }
      if (!in_chunks && head.headers.find("Transfer-Encoding")) error = http::error::bad_transfer_encoding;
    }
    chunks_done = this->is_done();
    return used;
  }

 private:
  void on_request_impl(http::verb, string_view method, string_view target, int version, error_code&) override {
    head.method = method;
    head.target = target;
    version_ = version;
  }
  void on_response_impl(int status, string_view, int version, error_code&) override {
    head.status = status;
    version_ = version;
  }
  void on_field_impl(http::field, string_view name, string_view value, error_code&) override {
    if (!head_done) head.headers.add(name, value);
  }
  size_t on_chunk_body_impl(uint64_t, string_view bytes, error_code&) override {
    const size_t taken = std::min(bytes.size(), room.size());
    std::memcpy(room.data(), bytes.data(), taken);
    room = room.subspan(taken);
    return taken;
  }
  // Only chunked bodies pass through the parser.
  size_t on_body_impl(string_view, error_code&) override { return 0; }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  int version_ = 0;
};

}  // namespace

bool HttpHead::expects_continue() const {
  return boost::beast::iequals(headers.find("Expect").value_or(""), "100-continue");
}

HttpReader::HttpReader() = default;
HttpReader::~HttpReader() = default;

void HttpReader::expect(Kind kind) {
  if (kind == Kind::kRequest) {
    parser_ = std::make_unique<BeastParser<true>>(false);
  } else {
    parser_ = std::make_unique<BeastParser<false>>(kind == Kind::kResponseToHead);
  }
  body_done_ = false;
  started_ = has_input();
  input_.shrink_to_fit();
}

Result<size_t> HttpReader::fill(Stream& stream) {
  std::array<uint8_t, HttpServer::kMaxHeadBytes> scratch;
  RM_ASSIGN(const size_t bytes, stream.read_into(std::span(scratch).subspan(input_.size())));
  input_ += as_text(std::span(scratch).first(bytes));
  started_ = started_ || bytes > 0;
  return bytes;
}

Result<bool> HttpReader::read_ahead(Stream& stream) {
  if (input_.size() == HttpServer::kMaxHeadBytes) return false;
  RM_TRY(fill(stream));
  return true;
}

Result<bool> HttpReader::parse(Stream& stream) {
  error_code error = http::error::need_more;
  const size_t used = has_input() ? parser_->feed(input_, error) : 0;
  input_.erase(0, used);
  if (!error) return true;
  if (error == http::error::header_limit || input_.size() == HttpServer::kMaxHeadBytes) {
    fault_status_ = 431;
    return fail("the headers are longer than {} bytes", HttpServer::kMaxHeadBytes);
  }
  if (error != http::error::need_more) {
    fault_status_ = 400;
    return fail("not valid HTTP/1.1: {}", error.message());
  }
  RM_ASSIGN(const size_t bytes, fill(stream));
  return bytes > 0;
}

Result<std::optional<HttpHead>> HttpReader::read_head(Stream& stream) {
  while (!parser_->head_done) {
    RM_ASSIGN(const bool moved, parse(stream));
    if (!moved) return std::nullopt;
  }
  body_left_ = parser_->head.body_bytes;
  body_done_ = body_left_ == 0;
  return std::move(parser_->head);
}

Result<size_t> HttpReader::read_chunks(Stream& stream, MutableBytes room) {
  parser_->room = room;
  // A sender of tiny chunks does not get to keep the loop.
  for (int step = 0; !parser_->room.empty() && !parser_->chunks_done && (step < 256 || has_input()); ++step) {
    RM_ASSIGN(const bool moved, parse(stream));
    if (!moved) break;
  }
  body_done_ = parser_->chunks_done;
  return room.size() - parser_->room.size();
}

Result<size_t> HttpReader::read_body(Stream& stream, MutableBytes room) {
  if (body_done_ || room.empty()) return 0;
  if (parser_->in_chunks) return read_chunks(stream, room);
  room = room.first(std::min<uint64_t>(room.size(), body_left_.value_or(room.size())));
  size_t bytes = input_.copy(reinterpret_cast<char*>(room.data()), room.size());
  input_.erase(0, bytes);
  if (bytes < room.size()) {
    const Result<size_t> more = stream.read_into(room.subspan(bytes));
    if (!more && body_left_) return more;
    body_done_ = !more;
    bytes += more.value_or(0);
  }
  if (body_left_) body_done_ = (*body_left_ -= bytes) == 0;
  return bytes;
}

Buffer encode_head(std::string first_line, const HttpHeaders& headers) {
  std::string text = std::move(first_line);
  for (const auto& [name, value] : headers.fields) text.append("\r\n").append(name).append(": ").append(value);
  return Buffer::copy_of(as_bytes(text.append("\r\n\r\n")));
}

std::string status_line(int status) {
  return fmt::format("HTTP/1.1 {} {}", status, std::string_view(http::obsolete_reason(http::int_to_status(status))));
}

bool write_while_room(Stream& stream, Buffer& rest) {
  while (stream.writable()) {
    if (rest.empty()) return true;
    const size_t bytes = std::min(rest.size(), kWriteSliceBytes);
    stream.write(rest.slice(0, bytes));
    rest = bytes < rest.size() ? rest.slice(bytes) : Buffer();
  }
  return false;
}

}  // namespace relaymesh::io
