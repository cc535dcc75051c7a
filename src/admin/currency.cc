#include "admin/currency.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace relaymesh::admin {

const std::vector<std::string>& foreign_currencies() {
  static const std::vector<std::string> all = [] {
    std::vector<std::string> words;
    boost::split(words,
                 "aed ars aud bgn bhd brl cad chf clp cnh cny czk dkk egp eur gbp hkd huf idr ils inr isk jpy kes krw "
                 "kwd mxn myr ngn nok nzd php pkr pln qar rmb sar sek sgd thb twd uah vnd zar euro euros sterling "
                 "pounds francs yen yuan renminbi rupees kronor kroner zloty pesos reais",
                 boost::is_space());
    return words;
  }();
  return all;
}

std::optional<std::string> foreign_currency_in(std::string_view text) {
  for (const char* sign : {"\u20ac", "\u00a3", "\u00a5", "\u20b9", "\u20a9", "\u20bd", "\u20ba", "\u20aa"}) {
    if (text.find(sign) != std::string_view::npos) return sign;
  }
  std::vector<std::string> words;
  boost::split(words, text, !(boost::is_alpha() || boost::is_any_of("$")), boost::token_compress_on);
  std::string before;
  for (const std::string& written : words) {
    const std::string word = boost::to_lower_copy(written);
    // As C$ and HK$ are.
    const bool is_other_sign = word.ends_with('$') && word.size() > 1 && word.size() <= 3 && word != "us$";
    if (is_other_sign || std::ranges::count(foreign_currencies(), word) > 0) return written;
    for (const char* country : {"australian", "canadian", "kong", "singapore", "taiwan", "zealand"}) {
      if (before == country && word.starts_with("dollar")) return before.append(" ").append(written);
    }
    before = word;
  }
  return std::nullopt;
}

}  // namespace relaymesh::admin
