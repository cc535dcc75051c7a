#include "http/http.h"

#include <algorithm>
#include <array>
#include <boost/beast/core/string.hpp>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <cctype>

namespace relaymesh::io {

HttpHeaders& HttpHeaders::add(std::string name, std::string value) {
  std::ranges::replace_if(
      value, [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
  fields.emplace_back(std::move(name), std::move(value));
  return *this;
}

std::optional<std::string_view> HttpHeaders::find(std::string_view name) const {
  for (const auto& [field, value] : fields) {
    if (boost::beast::iequals(field, name)) return value;
  }
  return std::nullopt;
}

size_t HttpHeaders::count(std::string_view name) const {
  return std::ranges::count_if(fields, [name](const auto& field) { return boost::beast::iequals(field.first, name); });
}

bool names_digest(std::string_view name) {
  const auto ends_with = [name](std::string_view end) {
    return name.size() >= end.size() && boost::beast::iequals(name.substr(name.size() - end.size()), end);
  };
  static constexpr std::array<std::string_view, 12> kEndings{
      "digest", "checksum", "-hash", "md5", "sha1", "sha256", "sha-256", "sha512", "crc32", "crc32c", "crc64", "nvme"};
  const bool only_asks = boost::beast::iequals(name.substr(0, 5), "Want-");
  return !only_asks && std::ranges::any_of(kEndings, ends_with);
}

HttpResponse HttpResponse::text(int status, std::string_view content_type, std::string_view body) {
  HttpResponse response{.status = status, .body = Buffer::copy_of(as_bytes(body))};
  response.headers.add("Content-Type", std::string(content_type));
  return response;
}

HttpResponse HttpResponse::error(int status, std::string_view code, std::string_view message) {
  return json(status, boost::json::serialize(boost::json::object{{"error", code}, {"message", message}}) + "\n");
}

std::string percent_encode(std::string_view text) {
  // A segment of dots alone would be taken for a step in the path.
  const bool only_dots = text.find_first_not_of('.') == std::string_view::npos;
  std::string encoded;
  for (const unsigned char c : text) {
    if (std::isalnum(c) != 0 || c == '-' || c == '_' || c == '~' || (c == '.' && !only_dots)) {
      encoded += static_cast<char>(c);
    } else {
      encoded += fmt::format("%{:02X}", c);
    }
  }
  return encoded;
}

std::optional<std::string> percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      decoded += text[i];
      continue;
    }
    const std::optional<Bytes> byte = from_hex(text.substr(i + 1, 2));
    if (!byte || byte->size() != 1) return std::nullopt;
    decoded += as_text(*byte);
    i += 2;
  }
  return decoded;
}

}  // namespace relaymesh::io
