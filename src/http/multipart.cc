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

/// Each line has its end.
Result<HttpHeaders> parse_fields(std::string_view lines) {
  HttpHeaders headers;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find(kLineEnd));
    lines.remove_prefix(line.size() + kLineEnd.size());
    const size_t colon = line.find(':');
    const std::string_view name = line.substr(0, colon);
    const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7f; };
    if (colon == std::string_view::npos || name.empty() || name.find(' ') != std::string_view::npos ||
        std::ranges::any_of(name, is_control) || std::ranges::any_of(trimmed(line.substr(colon + 1)), is_control)) {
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
    : boundary_(fmt::format("\r\n--{}", boundary)), listener_(std::move(listener)) {}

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
      return read_to_boundary(text);
    case Stage::kAfterBoundary:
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
    case Stage::kBoundary:
      if (text.size() < boundary_.size()) return false;
      if (!text.starts_with(boundary_)) return fail("a part does not end where its Content-Length says");
      text.remove_prefix(boundary_.size());
      stage_ = Stage::kAfterBoundary;
      return true;
    case Stage::kEpilogue:
      break;
  }
  // The last boundary might otherwise be a piece of a part, which would be cut there.
  if (text.find_first_not_of(" \t\r\n") != std::string_view::npos) return fail("bytes follow the last boundary");
  text = {};
  return false;
}

Result<bool> MultipartReader::read_to_boundary(std::string_view& text) {
  // The first needs no line break before it.
  const std::string_view bare = std::string_view(boundary_).substr(kLineEnd.size());
  if (text.size() < bare.size()) return false;
  const std::string_view wanted = std::exchange(is_at_start_, false) && text.starts_with(bare) ? bare : boundary_;
  const auto* found = static_cast<const char*>(::memmem(text.data(), text.size(), wanted.data(), wanted.size()));
  const size_t before = found != nullptr ? found - text.data() : text.size() - std::min(text.size(), wanted.size());
  if (is_in_part_ && before > 0) RM_TRY(listener_.on_bytes(as_bytes(text.substr(0, before))));
  text.remove_prefix(before);
  if (found == nullptr) return false;
  text.remove_prefix(wanted.size());
  stage_ = Stage::kAfterBoundary;
  return true;
}

Result<bool> MultipartReader::read_after_boundary(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  if (text.size() < kLineEnd.size()) return false;
  const bool is_last = text.starts_with("--");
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
  RM_ASSIGN(HttpHeaders headers, parse_fields(text.substr(kLineEnd.size(), length)));
  text.remove_prefix(length + 2 * kLineEnd.size());
  stage_ = Stage::kUncountedBytes;
  if (const std::optional<std::string_view> stated = headers.find("Content-Length")) {
    const auto [end, error] = std::from_chars(stated->begin(), stated->end(), bytes_left_);
    if (error != std::errc() || end != stated->end() || headers.count("Content-Length") > 1)
      return fail("a part's Content-Length must be one whole number");
    stage_ = Stage::kCountedBytes;
  }
  is_in_part_ = true;
  RM_TRY(listener_.on_head(std::move(headers)));
  return true;
}

}  // namespace relaymesh::io
