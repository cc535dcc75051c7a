#include "network/spaces.h"

#include <boost/locale/utf.hpp>

namespace relaymesh::network {
namespace {

namespace utf = boost::locale::utf;

bool is_space(utf::code_point c) {
  return c == ' ' || c == 0x85 || c == 0xa0 || (c >= 0x2000 && c <= 0x200a) || c == 0x2028 || c == 0x2029 ||
         c == 0x202f || c == 0x205f || c == 0x3000;
}

/// The soft hyphen, joiners, and marks of direction and of byte order.
bool is_unseen(utf::code_point c) {
  return c == 0xad || c == 0x61c || (c >= 0x200b && c <= 0x200f) || (c >= 0x202a && c <= 0x202e) ||
         (c >= 0x2060 && c <= 0x206f) || c == 0xfeff;
}

}  // namespace

std::string with_plain_spaces(std::string_view text) {
  std::string plain;
  for (const auto* at = text.begin(); at != text.end();) {
    const auto* start = at;
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (is_space(point)) {
      if (!plain.empty() && !plain.ends_with(' ')) plain += ' ';
    } else if (!is_unseen(point)) {
      plain.append(start, at);
    }
  }
  if (plain.ends_with(' ')) plain.pop_back();
  return plain;
}

}  // namespace relaymesh::network
