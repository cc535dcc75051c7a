#pragma once

#include <array>
#include <string>

#include "base/random.h"

namespace relaymesh::testing {

/// What an outsider might write where a sender escapes nothing: bits of markup, and a guess.
inline std::string injected_xml(Random& random, std::string_view guess) {
  using namespace std::string_view_literals;
  static constexpr std::array kParts{"<"sv,
                                     ">"sv,
                                     "</"sv,
                                     "/>"sv,
                                     "<a"sv,
                                     "<a "sv,
                                     " b=\""sv,
                                     "\""sv,
                                     "'"sv,
                                     "\">"sv,
                                     "<![CDATA["sv,
                                     "]]>"sv,
                                     "<!--"sv,
                                     "-->"sv,
                                     "<?"sv,
                                     "?>"sv,
                                     "<IBAN>"sv,
                                     "</IBAN>"sv,
                                     " \r\n"sv,
                                     "\0"sv,
                                     "\xc3\xa9"sv,
                                     "&"sv,
                                     "<![CD"sv,
                                     "123"sv,
                                     " c = '"sv,
                                     "<a1b2c3"sv,
                                     "<a xmlns=\"urn:"sv,
                                     "AbcdefghijklmnopqrstuvwX"sv};
  std::string text;
  for (uint64_t parts = 1 + random.below(6); parts > 0; --parts)
    text += random.below(6) == 0 ? guess : kParts[random.below(kParts.size())];
  return text;
}

}  // namespace relaymesh::testing
