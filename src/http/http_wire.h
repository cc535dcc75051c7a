#pragma once

#include "http/http.h"
#include "io/stream.h"

// HTTP/1.1 on a stream, for the server.

namespace relaymesh::io {

struct HttpHead {
  std::string method;
  std::string target;
  HttpHeaders headers;
  /// Nothing if the body is chunked.
  std::optional<uint64_t> body_bytes;
  bool keep_alive = false;

  [[nodiscard]] bool expects_continue() const;
};

/// Reads one request after another. It holds no more than one head's worth of input.
class HttpReader {
 public:
  /// Nothing until the head is complete.
  Result<std::optional<HttpHead>> read_head(Stream& stream);
  /// Gives what is ready of the body. A body of known length goes from the stream to `room` with no copy.
  Result<size_t> read_body(Stream& stream, MutableBytes room);
  /// The whole body, if its length is known, it is no longer than a head may be, and all of it has come. Otherwise
  /// it is empty, and `read_body` reports any error.
  Buffer read_small_body(Stream& stream);
  /// Takes input that belongs to a later message. Returns whether there was room for any.
  Result<bool> read_ahead(Stream& stream);

  [[nodiscard]] bool body_done() const { return next_ == Part::kNothing; }
  [[nodiscard]] std::optional<uint64_t> body_left() const { return sized_ ? std::optional(data_left_) : std::nullopt; }
  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  /// The status that answers the last error, if it was a fault in the message and not the end of the stream.
  [[nodiscard]] std::optional<int> fault_status() const { return fault_status_; }

 private:
  enum class Part : uint8_t { kData, kChunkSize, kChunkEnd, kTrailer, kNothing };

  Result<size_t> fill(Stream& stream, size_t most_bytes);
  /// The length of the input up to and including `ending`. Zero if that has not come yet.
  Result<size_t> await(Stream& stream, std::string_view ending);
  /// Reads one of the lines around a chunk. Returns whether it had come.
  Result<bool> read_chunk_line(Stream& stream);
  Result<size_t> read_data(Stream& stream, MutableBytes room);
  tl::unexpected<Error> fault(int status, std::string message);

  std::string input_;
  size_t searched_ = 0;
  Part next_ = Part::kNothing;
  uint64_t data_left_ = 0;  ///< Of the body, or of a chunk.
  bool sized_ = false;
  std::optional<int> fault_status_;
};

/// Ends with the blank line.
Buffer encode_head(std::string first_line, const HttpHeaders& headers);
std::string status_line(int status);

/// Writes from the front of `rest` for as long as the stream has room. Returns whether all is written and there
/// is room for more. Otherwise `on_writable` follows.
bool write_while_room(Stream& stream, Buffer& rest);

}  // namespace relaymesh::io
