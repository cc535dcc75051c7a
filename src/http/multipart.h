#pragma once

#include "base/random.h"
#include "http/http.h"

// Multipart bodies, as RFC 2046 gives them. Lines end in CRLF, and a part's bytes are never encoded.

namespace relaymesh::io {

/// Makes the text around the parts' bytes.
class MultipartWriter {
 public:
  /// The boundary is random, so no part's author can have put it there.
  explicit MultipartWriter(Random& random) : boundary_(to_hex(random.array<16>())) {}

  [[nodiscard]] std::string content_type() const { return "multipart/mixed; boundary=" + boundary_; }
  /// What comes before a part of so many bytes. It adds the `Content-Length`.
  [[nodiscard]] std::string head(const HttpHeaders& headers, uint64_t bytes) const;
  /// What follows the last part.
  [[nodiscard]] std::string ending() const { return "\r\n--" + boundary_ + "--\r\n"; }

 private:
  std::string boundary_;
};

/// Takes a body in pieces of any size, and keeps no more than one part's head.
class MultipartReader {
 public:
  static constexpr size_t kMaxHeadBytes = 16 * 1024;

  /// An error from any of them ends the reading.
  struct Listener {
    std::function<Status(HttpHeaders)> on_head;
    std::function<Status(ByteView)> on_bytes;
    /// The part is whole: a boundary has followed it.
    std::function<Status()> on_end;
  };

  /// For `multipart/mixed` and `multipart/form-data`.
  static Result<MultipartReader> create(std::string_view content_type, Listener listener);

  /// After an error it must not be called again.
  Status add(ByteView piece);
  /// Fails unless the last boundary has come.
  [[nodiscard]] Status finish() const;

 private:
  enum class Stage : uint8_t {
    kPreamble,
    kAfterBoundary,
    kPadding,
    kHead,
    kCountedBytes,
    kBoundary,
    kUncountedBytes,
    kEpilogue
  };

  MultipartReader(std::string_view boundary, Listener listener);

  /// Each takes what it can from the front of `text`, and returns whether the stage is over.
  Result<bool> read(std::string_view& text);
  Result<bool> read_to_boundary(std::string_view& text);
  Result<bool> read_after_boundary(std::string_view& text);
  Result<bool> read_head(std::string_view& text);
  /// Where the first boundary that begins a line is, or `npos`.
  Result<size_t> find_boundary(std::string_view text);

  /// With the dashes before it.
  std::string boundary_;
  Listener listener_;
  Stage stage_ = Stage::kPreamble;
  /// A boundary needs no line break of its own at the start of the body, or after the head of an empty part.
  bool is_at_line_start_ = true;
  bool is_in_part_ = false;
  /// Whether every part so far has stated its length, so that no boundary can have been a piece of one.
  bool are_all_counted_ = true;
  uint64_t bytes_left_ = 0;
  std::string unread_;
};

}  // namespace relaymesh::io
