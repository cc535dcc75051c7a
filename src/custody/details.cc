#include "custody/details.h"

#include <boost/locale/utf.hpp>

#include "base/extensions.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kPropertiesTag = 1;
constexpr uint64_t kStopTermsTag = 3;

bool is_property_name(std::string_view name) {
  const auto is_allowed = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
           std::string_view("_.-$").find(c) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= kMaxPropertyNameBytes && std::ranges::all_of(name, is_allowed);
}

bool is_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* next = text.begin(); next != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

}  // namespace

Status check_properties(const Properties& properties) {
  size_t bytes = 0;
  for (const auto& [name, value] : properties) {
    if (!is_property_name(name)) {
      return fail("a property's name must be 1 to {} letters, digits or any of _.-$, and {:?} is not",
                  kMaxPropertyNameBytes, name.substr(0, kMaxPropertyNameBytes));
    }
    if (!is_utf8(value)) return fail("the value of the property {} is not UTF-8", name);
    bytes += name.size() + value.size();
  }
  if (properties.size() <= kMaxProperties && bytes <= kMaxPropertyBytes) return {};
  return fail("a batch may have {} properties of {} bytes in all, and this one has {} of {}", kMaxProperties,
              kMaxPropertyBytes, properties.size(), bytes);
}

Bytes encode_details(const Properties& properties, const std::optional<StopTerms>& terms) {
  if (properties.empty() && !terms) return {};
  Writer writer;
  if (!properties.empty()) {
    write_extension(writer, kPropertiesTag, [&](Writer& value) {
      value.varint(properties.size());
      for (const auto& [name, text] : properties) value.text(name).text(text);
    });
  }
  if (terms) {
    write_extension(writer, kStopTermsTag, [&own = *terms](Writer& value) {
      // Zero stands for never.
      value.varint(own.expires_at ? std::max<int64_t>(own.expires_at->time_since_epoch().count(), 1) : 0);
      if (!own.after.empty()) value.text(own.after);
    });
  }
  return writer.take();
}

Properties Details::properties() const {
  Properties found;
  Reader reader(more);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    for (size_t left = tag == kPropertiesTag ? value.count(kMaxProperties) : 0; left > 0; --left) {
      std::string name(value.text(kMaxPropertyNameBytes));
      found.emplace(std::move(name), value.text(kMaxPropertyBytes));
    }
  });
  return found;
}

std::optional<StopTerms> Details::stop_terms() const {
  std::optional<StopTerms> found;
  Reader reader(more);
  read_extensions(reader, [&](uint64_t tag, Reader& value) {
    if (tag != kStopTermsTag) return;
    StopTerms& terms = found.emplace();
    if (const uint64_t since_1970 = value.varint(kLatestSigningTime.time_since_epoch().count()); since_1970 > 0)
      terms.expires_at = SigningTime(SigningTime::duration(since_1970));
    if (value.remaining() > 0) terms.after = value.text(kMaxIdBytes);
  });
  return found;
}

uint64_t Details::format() const {
  if (more.empty()) return empty() ? kPlainLabels : kDatedLabels;
  return stop_terms() ? kStoppableLabels : kLabelsWithProperties;
}

bool Details::is_known_format() const {
  if (more.empty()) return true;
  const Properties given = properties();
  return check_properties(given) && encode_details(given, stop_terms()) == more;
}

}  // namespace relaymesh::custody
