#include "network/spelling.h"

#include <unicase.h>
#include <unictype.h>

#include <boost/locale/utf.hpp>
#include <memory>

#include "base/bytes.h"
#include "base/check.h"

namespace relaymesh::network {
namespace {

bool is_part_of_a_word(ucs4_t point) {
  // Unicode counts these as letters, but they are typed as apostrophes.
  if ((point >= 0x2b9 && point <= 0x2ff) || point == 0xa78c) return false;
  return point == '+' ||
         (uc_is_general_category_withtable(point, UC_CATEGORY_MASK_L | UC_CATEGORY_MASK_M | UC_CATEGORY_MASK_N) &&
          !uc_is_property_default_ignorable_code_point(point));
}

std::string without_punctuation(std::string_view name) {
  std::string words;
  bool follows_digit = false;
  bool follows_gap = false;
  for (const auto* at = name.begin(); at != name.end();) {
    const auto* start = at;
    const ucs4_t point = boost::locale::utf::utf_traits<char>::decode(at, name.end());
    if (!is_part_of_a_word(point)) {
      follows_gap = true;
      continue;
    }
    const bool is_digit = uc_decimal_value(point) >= 0;
    if (follows_digit && follows_gap && is_digit) words += '-';
    words.append(start, at);
    follows_digit = is_digit;
    follows_gap = false;
  }
  return words.empty() && follows_gap ? "-" : words;
}

}  // namespace

std::string plain_spelling(std::string_view name) {
  const std::string words = without_punctuation(name);
  size_t size = 0;
  const std::unique_ptr<uint8_t, decltype(&std::free)> folded(
      u8_casefold(as_bytes(words).data(), words.size(), nullptr, UNINORM_NFKC, nullptr, &size), &std::free);
  RM_CHECK(folded != nullptr);
  return std::string(as_text({folded.get(), size}));
}

}  // namespace relaymesh::network
