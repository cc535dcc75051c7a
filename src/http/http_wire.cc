#include "http/http_wire.h"

#include <boost/asio/buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <charconv>

#include "http/http_server.h"

namespace relaymesh::io {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

constexpr size_t kWriteSliceBytes = 1024 * 1024;
/// Read at a time in search of a line's end. What follows it stays in memory for as long as the request waits.
constexpr size_t kTextReadBytes = 4096;
/// After this many parts of a body, a sender of tiny chunks lets others have their turn.
constexpr int kMostPartsInARead = 256;
/// The first byte of a TLS handshake record.
constexpr char kTlsHandshake = 0x16;

/// Parses a head that has arrived whole. It is given no body, since Beast 1.81 asserts on a last chunk that
/// arrives a byte at a time.
class HeadParser final : private http::basic_parser<true> {
 public:
  Result<HttpHead> parse(std::string_view text) {
    header_limit(HttpServer::kMaxHeadBytes);
    body_limit(std::numeric_limits<uint64_t>::max());
    error_code error;
    put(boost::asio::buffer(text.data(), text.size()), error);
    if (error) return fail("{}", error.message());
    head_.keep_alive = keep_alive() && version_ >= 11;
    // Any other coding under the chunks would pass for the body itself.
    if (const auto coding = head_.headers.find("Transfer-Encoding");
        coding && (!boost::beast::iequals(*coding, "chunked") || head_.headers.count("Transfer-Encoding") > 1)) {
      return fail("the only Transfer-Encoding is chunked: send the bytes as they are");
    }
    if (is_done()) {
      head_.body_bytes = 0;
    } else if (const auto length = content_length()) {
      head_.body_bytes = *length;
    }
    return std::move(head_);
  }

 private:
  void on_request_impl(http::verb, string_view method, string_view target, int version, error_code&) override {
    head_.method = method;
    head_.target = target;
    version_ = version;
  }
  void on_response_impl(int, string_view, int, error_code&) override {}
  void on_field_impl(http::field, string_view name, string_view value, error_code&) override {
    head_.headers.add(name, value);
  }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  size_t on_body_impl(string_view, error_code&) override { return 0; }
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  size_t on_chunk_body_impl(uint64_t, string_view, error_code&) override { return 0; }
  void on_finish_impl(error_code&) override {}

  HttpHead head_;
  int version_ = 0;
};

}  // namespace

bool HttpHead::expects_continue() const {
  return boost::beast::iequals(headers.find("Expect").value_or(""), "100-continue");
}

Result<size_t> HttpReader::fill(Stream& stream, size_t most_bytes) {
  std::array<uint8_t, HttpServer::kMaxHeadBytes> scratch;
  const size_t room = std::min(most_bytes, scratch.size() - input_.size());
  RM_ASSIGN(const size_t bytes, stream.read_into(std::span(scratch).first(room)));
  input_ += as_text(std::span(scratch).first(bytes));
  return bytes;
}

Result<bool> HttpReader::read_ahead(Stream& stream) {
  if (input_.size() == HttpServer::kMaxHeadBytes) return false;
  RM_TRY(fill(stream, kTextReadBytes));
  return true;
}

tl::unexpected<Error> HttpReader::fault(int status, std::string message) {
  fault_status_ = status;
  return tl::unexpected(Error{std::move(message)});
}

Result<size_t> HttpReader::await(Stream& stream, std::string_view ending) {
  while (true) {
    if (const size_t found = input_.find(ending, searched_); found != std::string::npos) {
      searched_ = 0;
      return found + ending.size();
    }
    searched_ = input_.size() - std::min(input_.size(), ending.size());
    if (input_.size() == HttpServer::kMaxHeadBytes) {
      return fault(431, fmt::format("the headers are longer than {} bytes", HttpServer::kMaxHeadBytes));
    }
    RM_ASSIGN(const size_t bytes, fill(stream, kTextReadBytes));
    if (bytes == 0) return 0;
  }
}

Result<std::optional<HttpHead>> HttpReader::read_head(Stream& stream) {
  Result<size_t> ended = await(stream, "\r\n\r\n");
  // No blank line would follow, so both sides would wait out their patience.
  if (input_.starts_with(kTlsHandshake)) return fault(400, "this is TLS, where plain HTTP was expected");
  RM_ASSIGN(const size_t length, std::move(ended));
  if (length == 0) return std::optional<HttpHead>();
  std::string_view text(input_.data(), length);
  // Some clients end a body with a line break that its length leaves out.
  if (text.starts_with("\r\n") && text != "\r\n\r\n") text.remove_prefix(2);
  Result<HttpHead> head = HeadParser().parse(text);
  if (!head) return fault(400, "not valid HTTP/1.1: " + head.error().message);
  input_.erase(0, length);
  if (input_.empty()) input_.shrink_to_fit();
  sized_ = head->body_bytes.has_value();
  data_left_ = head->body_bytes.value_or(0);
  if (sized_) {
    next_ = data_left_ > 0 ? Part::kData : Part::kNothing;
  } else {
    next_ = Part::kChunkSize;
  }
  return std::optional(std::move(*head));
}

Result<bool> HttpReader::read_chunk_line(Stream& stream) {
  RM_ASSIGN(const size_t length, await(stream, "\r\n"));
  if (length == 0) return false;
  const std::string_view line(input_.data(), length - 2);
  if (next_ == Part::kChunkSize) {
    const auto [end, error] = std::from_chars(line.begin(), line.end(), data_left_, 16);
    if (error != std::errc() || (end != line.end() && *end != ';')) return fault(400, "a chunk has no valid size");
    next_ = data_left_ > 0 ? Part::kData : Part::kTrailer;
  } else if (line.empty()) {
    next_ = next_ == Part::kChunkEnd ? Part::kChunkSize : Part::kNothing;
  } else if (next_ == Part::kChunkEnd) {
    return fault(400, "a chunk is longer than its size");
  } else if (names_digest(line.substr(0, line.find(':')))) {
    return fault(400, "a digest in a trailer is not checked: send it as a header");
  }
  input_.erase(0, length);
  return true;
}

Result<size_t> HttpReader::read_data(Stream& stream, MutableBytes room) {
  room = room.first(std::min<uint64_t>(room.size(), data_left_));
  Result<size_t> bytes = input_.copy(reinterpret_cast<char*>(room.data()), room.size());
  input_.erase(0, *bytes);
  if (*bytes == 0) bytes = stream.read_into(room);
  data_left_ -= bytes.value_or(0);
  if (data_left_ == 0) next_ = sized_ ? Part::kNothing : Part::kChunkEnd;
  if (body_done()) input_.shrink_to_fit();
  return bytes;
}

Buffer HttpReader::read_small_body(Stream& stream) {
  if (!sized_ || data_left_ == 0 || data_left_ > HttpServer::kMostEarlyBodyBytes) return {};
  if (input_.size() < data_left_ && !fill(stream, data_left_ - input_.size())) return {};
  if (input_.size() < data_left_) return {};
  Buffer body = Buffer::allocate(data_left_);
  RM_CHECK(read_data(stream, body.writable()) == body.size());
  return body;
}

Result<size_t> HttpReader::read_body(Stream& stream, MutableBytes room) {
  size_t total = 0;
  for (int part = 0; total < room.size() && !body_done() && (part < kMostPartsInARead || has_input()); ++part) {
    if (next_ == Part::kData) {
      const bool buffered = has_input();
      RM_ASSIGN(const size_t bytes, read_data(stream, room.subspan(total)));
      total += bytes;
      if (!buffered && next_ != Part::kChunkEnd) break;
    } else {
      RM_ASSIGN(const bool had_come, read_chunk_line(stream));
      if (!had_come) break;
    }
  }
  return total;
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
