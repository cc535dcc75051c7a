#include "http/multipart.h"

#include <fmt/format.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <charconv>
#include <cstring>
#include <utility>

namespace relaymesh::io {
namespace {

using boost::beast::iequals;

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kMaxBoundaryBytes = 70;

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

/// Much faster than `std::string_view::find` on bytes with many dashes.
size_t find(std::string_view text, std::string_view wanted, size_t from) {
  const void* found = ::memmem(text.data() + from, text.size() - from, wanted.data(), wanted.size());
  return found != nullptr ? static_cast<const char*>(found) - text.data() : std::string_view::npos;
}

/// Each line has its end.
Result<HttpHeaders> parse_fields(std::string_view lines, std::string_view boundary) {
  HttpHeaders headers;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find(kLineEnd));
    lines.remove_prefix(line.size() + kLineEnd.size());
    // One with a colon would pass for a header.
    if (line.starts_with(boundary)) return fail("a part's headers are not followed by an empty line");
    const size_t colon = line.find(':');
    const std::string_view name = line.substr(0, colon);
    const auto is_control = [](unsigned char c) { return (c < ' ' && c != '\t') || c == 0x7f; };
    const auto is_visible = [](unsigned char c) { return c > ' ' && c < 0x7f; };
    if (colon == std::string_view::npos || name.empty() || !std::ranges::all_of(name, is_visible) ||
        std::ranges::any_of(trimmed(line.substr(colon + 1)), is_control)) {
      return fail("each header of a part must be one line, as NAME: VALUE, with no control characters");
    }
    headers.fields.emplace_back(name, trimmed(line.substr(colon + 1)));
  }
  return headers;
}

}  // namespace

std::string MultipartWriter::head(const HttpHeaders& headers, uint64_t bytes) const {
  fmt::basic_memory_buffer<char, 1024> text;
  const auto append = [&](auto... pieces) { (text.append(std::string_view(pieces)), ...); };
  append("\r\n--", std::string_view(boundary_));
  for (const auto& [name, value] : headers.fields)
    append(kLineEnd, std::string_view(name), ": ", std::string_view(value));
  append("\r\nContent-Length: ", fmt::format_int(bytes).c_str(), "\r\n\r\n");
  return fmt::to_string(text);
}

MultipartReader::MultipartReader(std::string_view boundary, Listener listener)
    : boundary_(fmt::format("--{}", boundary)), listener_(std::move(listener)) {}

Result<MultipartReader> MultipartReader::create(std::string_view content_type, Listener listener) {
  const size_t end = std::min(content_type.find(';'), content_type.size());
  const std::string_view type = trimmed(content_type.substr(0, end));
  if (iequals(type, "multipart/mixed") || iequals(type, "multipart/form-data")) {
    for (const auto& [name, value] : boost::beast::http::param_list(content_type.substr(end))) {
      if (iequals(name, "boundary") && !value.empty() && value.size() <= kMaxBoundaryBytes)
        return MultipartReader(value, std::move(listener));
    }
  }
  return fail("the Content-Type must be multipart/form-data or multipart/mixed, with a boundary of 1 to {} characters",
              kMaxBoundaryBytes);
}

Status MultipartReader::add(ByteView piece) {
  std::string_view text = unread_.empty() ? as_text(piece) : unread_.append(as_text(piece));
  for (bool goes_on = true; goes_on;) {
    RM_ASSIGN(goes_on, read(text));
  }
  unread_ = std::string(text);
  return {};
}

Status MultipartReader::finish() const {
  if (stage_ == Stage::kEpilogue) return {};
  return fail("the body ends before its last boundary. Its lines must end in CRLF");
}

Result<bool> MultipartReader::read(std::string_view& text) {
  switch (stage_) {
    case Stage::kPreamble:
    case Stage::kUncountedBytes:
    case Stage::kBoundary:
      return read_to_boundary(text);
    case Stage::kAfterBoundary:
    case Stage::kPadding:
      return read_after_boundary(text);
    case Stage::kHead:
      return read_head(text);
    case Stage::kCountedBytes: {
      const std::string_view bytes = text.substr(0, bytes_left_);
      if (!bytes.empty()) RM_TRY(listener_.on_bytes(as_bytes(bytes)));
      text.remove_prefix(bytes.size());
      bytes_left_ -= bytes.size();
      if (bytes_left_ == 0) stage_ = Stage::kBoundary;
      return bytes_left_ == 0;
    }
    case Stage::kEpilogue:
      break;
  }
  // An epilogue begins a line. And the last boundary might be a piece of an uncounted part, which would be cut there.
  const size_t epilogue = text.find_first_not_of(" \t\r\n");
  is_at_line_start_ = is_at_line_start_ || text.find('\n') < epilogue;
  if (epilogue != std::string_view::npos && !(is_at_line_start_ && are_all_counted_))
    return fail("bytes follow the last boundary. They need a line of their own, and a Content-Length in every part");
  text = {};
  return false;
}

Result<size_t> MultipartReader::find_boundary(std::string_view text) {
  if (std::exchange(is_at_line_start_, false) && text.starts_with(boundary_)) return 0;
  for (size_t at = find(text, boundary_, 0); at != std::string_view::npos; at = find(text, boundary_, at + 1)) {
    const std::string_view before = text.substr(0, at);
    if (before.ends_with(kLineEnd)) return at;
    // Its writer, or another parser, may take it for the start of a part, which would be lost here.
    if (!is_in_part_ || before.ends_with('\r') || before.ends_with('\n'))
      return fail("a boundary does not follow CRLF, or a part holds it");
  }
  return std::string_view::npos;
}

Result<bool> MultipartReader::read_to_boundary(std::string_view& text) {
  if (text.size() < boundary_.size()) return false;
  RM_ASSIGN(const size_t found, find_boundary(text));
  // The last bytes may be the first of a boundary.
  const size_t earliest = std::min(found, text.size() - boundary_.size());
  const std::string_view bytes = text.substr(0, earliest - std::min(earliest, kLineEnd.size()));
  if (stage_ == Stage::kBoundary && !bytes.empty()) return fail("a part does not end where its Content-Length says");
  if (is_in_part_ && !bytes.empty()) RM_TRY(listener_.on_bytes(as_bytes(bytes)));
  if (found == std::string_view::npos) {
    text.remove_prefix(bytes.size());
    return false;
  }
  text.remove_prefix(found + boundary_.size());
  stage_ = Stage::kAfterBoundary;
  return true;
}

Result<bool> MultipartReader::read_after_boundary(std::string_view& text) {
  const size_t padding = std::min(text.find_first_not_of(" \t"), text.size());
  if (padding > 0) stage_ = Stage::kPadding;
  text.remove_prefix(padding);
  if (text.size() < kLineEnd.size()) return false;
  const bool is_last = stage_ == Stage::kAfterBoundary && text.starts_with("--");
  if (!is_last && !text.starts_with(kLineEnd)) return fail("a boundary is not followed by CRLF, or a part holds it");
  if (is_last) text.remove_prefix(2);
  stage_ = is_last ? Stage::kEpilogue : Stage::kHead;
  if (std::exchange(is_in_part_, false)) RM_TRY(listener_.on_end());
  return true;
}

Result<bool> MultipartReader::read_head(std::string_view& text) {
  // It begins with the end of the boundary's line.
  const size_t length = text.substr(0, kMaxHeadBytes).find("\r\n\r\n");
  if (length == std::string_view::npos) {
    if (text.size() < kMaxHeadBytes) return false;
    return fail("a part's headers are longer than {} bytes", kMaxHeadBytes);
  }
  RM_ASSIGN(HttpHeaders headers, parse_fields(text.substr(kLineEnd.size(), length), boundary_));
  text.remove_prefix(length + 2 * kLineEnd.size());
  stage_ = Stage::kUncountedBytes;
  if (const std::optional<std::string_view> stated = headers.find("Content-Length")) {
    const auto [end, error] = std::from_chars(stated->begin(), stated->end(), bytes_left_);
    if (error != std::errc() || end != stated->end() || headers.count("Content-Length") > 1)
      return fail("a part's Content-Length must be one whole number");
    stage_ = Stage::kCountedBytes;
  }
  are_all_counted_ = are_all_counted_ && stage_ == Stage::kCountedBytes;
  is_in_part_ = true;
  is_at_line_start_ = bytes_left_ == 0;
  RM_TRY(listener_.on_head(std::move(headers)));
  return true;
}

}  // namespace relaymesh::io
