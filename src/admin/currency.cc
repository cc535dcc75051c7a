#include "admin/currency.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <regex>
#include <span>

#include "admin/iso_4217.h"

namespace relaymesh::admin {
namespace {

/// Spellings and plurals that the standard lacks.
constexpr std::string_view kOtherSpellings =
    "cnh rmb yuan rouble shekel kronor kroner kronur reais soles lei leva lire z\u0142";
/// Codes and units that are also words, names or places. These need more than their spelling to be taken for money.
constexpr std::string_view kAlsoPlainWords =
    "all amd bam bob bsd che cop crc cup cve gel mad mop pen ron rub sos svc top try "
    "balboa colon cordoba dong dram kina kip lari lei leone lev pula real sol som tala won";
/// What stands before a currency.
constexpr std::string_view kCurrencyCues = "currency ccy in amount amounts price prices total";

/// Whether a list with single spaces has the word.
bool lists_word(std::string_view list, std::string_view word) {
  for (size_t at = list.find(word); !word.empty() && at != std::string_view::npos; at = list.find(word, at + 1)) {
    const size_t end = at + word.size();
    if ((at == 0 || list[at - 1] == ' ') && (end == list.size() || list[end] == ' ')) return true;
  }
  return false;
}

std::vector<std::string> currency_words_of(std::string_view text) {
  std::vector<std::string> words;
  // The two bytes are those of the Polish l with a stroke.
  boost::split(words, text, !(boost::is_alpha() || boost::is_any_of("$\xc5\x82")));
  std::erase(words, "");
  return words;
}

bool is_in_capitals(const std::string& word) { return boost::all(word, boost::is_upper()); }

/// Unicode's block of currency symbols, and those outside it.
std::optional<std::string> currency_sign_in(std::string_view text) {
  for (const char* sign :
       {"\u00a3", "\u00a5", "\u058f", "\u060b", "\u09f3", "\u0e3f", "\u17db", "\ufdfc", "\uffe1", "\uffe5", "\uffe6"}) {
    if (text.find(sign) != std::string_view::npos) return sign;
  }
  for (size_t at = 0; at < text.size(); ++at) {
    const std::string_view sign = text.substr(at, 3);
    if (sign >= "\u20a0" && sign <= "\u20cf") return std::string(sign);
  }
  return std::nullopt;
}

/// As "Canadian dollars" does. The other units here mean nothing alone.
bool is_currency_of_two_words(const std::string& before, const std::string& unit) {
  if (unit != "dollar") {
    return lists_word("brazilian_real convertible_mark korean_won peruvian_sol uzbek_sum uzbekistan_sum",
                      before + "_" + unit);
  }
  static const std::vector<std::string> lands = currency_words_of(iso_4217::kLandsOfDollars);
  // So the land's adjective matches too.
  return std::ranges::any_of(lands, [&](const std::string& land) { return before.starts_with(land.substr(0, 5)); });
}

/// `rest` is the word and those after it in its cell.
bool names_a_currency(const std::string& before, std::span<const std::string> rest) {
  const std::string word = boost::to_lower_copy(rest.front());
  // As C$ and HK$ are.
  if (word.ends_with('$')) return word.size() > 1 && word.size() <= 3 && word != "us$";
  const std::string singular = word.substr(0, word.size() - (word.ends_with('s') ? 1 : 0));
  if (is_currency_of_two_words(before, singular)) return true;
  const auto is_unit = [](const std::string& it) {
    return lists_word(iso_4217::kUnits, it) || lists_word(kOtherSpellings, it);
  };
  const bool is_code = lists_word(iso_4217::kCodes, word);
  if (!is_code && !is_unit(word) && !is_unit(singular)) return false;
  if (!lists_word(kAlsoPlainWords, is_code ? word : singular)) return true;
  const bool is_cued = lists_word(kCurrencyCues, before);
  // Capitals say nothing in a title that is all in them.
  if (is_code && is_in_capitals(rest.front())) return is_cued || rest.size() == 1 || !is_in_capitals(rest[1]);
  return before == "currency" || (is_cued && rest.size() == 1 && word != "all");
}

/// What follows each "Amounts in", "Prices in" or "Currency:", up to the end of its cell.
std::vector<std::string> declared_currencies(std::string_view text) {
  static const std::regex form(
      R"(\b(?:(?:amounts?|prices?)(?: are)? in {1,9}|currency(?:[:=] {0,9},?| is ) {0,9})([^,;()]{1,40}))",
      std::regex::icase);
  std::vector<std::string> declared;
  for (std::cregex_iterator at(text.begin(), text.end(), form); at != std::cregex_iterator(); ++at)
    declared.push_back(at->str(1));
  return declared;
}

bool starts_with_us_dollars(const std::string& text) {
  static const std::regex form(R"(\$?usd\b|us ?\$|(u\.?s\.?|united states) dollar)", std::regex::icase);
  return std::regex_search(text, form, std::regex_constants::match_continuous);
}

}  // namespace

bool names_us_dollars(std::string_view header) {
  for (size_t at = 0; at < header.size(); ++at) {
    const bool begins_a_word = at == 0 || std::isalpha(static_cast<unsigned char>(header[at - 1])) == 0;
    if (begins_a_word && starts_with_us_dollars(std::string(header.substr(at, 40)))) return true;
  }
  return false;
}

bool declares_us_dollars(std::string_view text) {
  return std::ranges::any_of(declared_currencies(text), starts_with_us_dollars) ||
         boost::icontains(text, "currency,usd");
}

const std::vector<std::string>& foreign_currencies() {
  static const std::vector<std::string> all = [] {
    std::vector<std::string> words = currency_words_of(iso_4217::kCodes);
    for (const std::string_view list : {iso_4217::kUnits, kOtherSpellings}) {
      for (const std::string& unit : currency_words_of(list)) {
        if (!lists_word(kAlsoPlainWords, unit)) words.insert(words.end(), {unit, unit + "s"});
      }
    }
    return words;
  }();
  return all;
}

std::optional<std::string> foreign_currency_in(std::string_view text) {
  if (auto sign = currency_sign_in(text)) return sign;
  std::vector<std::string> cells;
  boost::split(cells, text, boost::is_any_of(",;\t\r\n()"));
  std::string before;
  for (const std::string& cell : cells) {
    const std::vector<std::string> words = currency_words_of(cell);
    for (size_t at = 0; at < words.size(); ++at) {
      const std::string word = boost::to_lower_copy(words[at]);
      if (names_a_currency(before, std::span(words).subspan(at)))
        return word.starts_with("dollar") ? before.append(" ").append(words[at]) : words[at];
      before = word;
    }
  }
  // Whatever it is called. A bare "dollars" or "$" settles nothing, and contradicts nothing.
  for (const std::string& declared : declared_currencies(text)) {
    const bool is_bare = boost::istarts_with(declared, "dollar") || boost::trim_copy(declared) == "$";
    // As "in effect from today" is. The lists have the long names, and lack only abbreviations.
    static const std::regex prose("[a-z]{5,} +[a-z]", std::regex::icase);
    const bool is_prose = std::regex_search(declared, prose, std::regex_constants::match_continuous);
    if (!is_bare && !is_prose && !starts_with_us_dollars(declared)) return declared;
  }
  return std::nullopt;
}

}  // namespace relaymesh::admin
