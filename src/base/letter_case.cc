#include "base/letter_case.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace relaymesh {

std::string in_lower_case(std::string_view text) {
  using boost::locale::conv::utf_to_utf;
  static const std::locale unicode("C.UTF-8");
  return utf_to_utf<char>(boost::to_lower_copy(utf_to_utf<wchar_t>(std::string(text)), unicode));
}

}  // namespace relaymesh
