#include "gateway/api/properties.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/beast/core/string.hpp>

namespace relaymesh::gateway {
namespace {

using boost::beast::iequals;

/// Each header, and the property that it becomes.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kIncidental{{
    {"Content-Type", "content-type"},
    {"Correlation-Id", "correlation-id"},
    {"X-Correlation-Id", "correlation-id"},
    {"traceparent", "traceparent"},
    {"tracestate", "tracestate"},
}};

/// Clients send these when they were told no type.
bool says_nothing(std::string_view type) {
  return iequals(type, "application/octet-stream") || iequals(type, "application/x-www-form-urlencoded");
}

}  // namespace

custody::Outcome<custody::Properties> stated_properties(const io::HttpHeaders& headers) {
  custody::Properties properties;
  for (const auto& [header, list] : headers.fields) {
    if (!iequals(header, kPropertiesHeader)) continue;
    std::vector<std::string> items;
    for (std::string& item : boost::split(items, list, [](char c) { return c == ','; })) {
      boost::trim(item);
      if (item.empty()) continue;
      const size_t equals = item.find('=');
      const auto value = equals != std::string::npos ? io::percent_decode(item.substr(equals + 1)) : std::nullopt;
      if (value && properties.emplace(item.substr(0, equals), *value).second) continue;
      return custody::refuse(custody::Refusal::Code::kInvalid,
                             "{} must be NAME=VALUE,NAME=VALUE with each name once. In a value, write a % as %25 and a "
                             "comma as %2C",
                             kPropertiesHeader);
    }
  }
  if (const Status sound = custody::check_properties(properties); !sound)
    return custody::refuse(custody::Refusal::Code::kInvalid, "{}", sound.error().message);
  return properties;
}

custody::Properties incidental_properties(const io::HttpHeaders& headers) {
  custody::Properties properties;
  for (const auto& [header, name] : kIncidental) {
    // Several lines mean the same as one with commas (RFC 9110, section 5.3).
    std::string value;
    for (const auto& [field, line] : headers.fields) {
      if (iequals(field, header) && !line.empty()) value.append(value.empty() ? "" : ",").append(line);
    }
    if (!value.empty() && !says_nothing(value)) properties.emplace(name, value);
  }
  return properties;
}

void add_properties(const custody::Properties& properties, io::HttpHeaders& headers) {
  std::string list;
  for (const auto& [name, value] : properties) {
    list.append(list.empty() ? "" : ",").append(name).append("=");
    for (const char& c : value)
      c > ' ' && c <= '~' && c != '%' && c != ',' ? list += c : list += io::percent_encode({&c, 1});
  }
  if (!list.empty()) headers.add(std::string(kPropertiesHeader), std::move(list));
}

void DroppedProperties::compare(const custody::Properties& incidental, const custody::Details& kept) {
  if (incidental.empty()) return;
  const custody::Properties properties = kept.properties();
  for (const auto& [name, value] : incidental) {
    if (const auto own = properties.find(name); own == properties.end() || own->second != value) names_.insert(name);
  }
}

io::HttpHeaders DroppedProperties::headers() const {
  io::HttpHeaders headers;
  if (!names_.empty()) headers.add("Batch-Properties-Dropped", fmt::to_string(fmt::join(names_, ",")));
  return headers;
}

}  // namespace relaymesh::gateway
