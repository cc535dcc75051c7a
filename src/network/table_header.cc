#include "network/table_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <numeric>

#include "network/record_reader.h"

namespace relaymesh::network {
namespace {

constexpr size_t kMaxRowsAboveHeader = 20;

/// Each optional column, and the words that people use for it instead.
constexpr std::array<std::pair<std::string_view, std::string_view>, 17> kOtherNames{{
    {"state", "status active enabled disabled revoked draining drain closing closed"},
    {"revoked_keys", "stolen compromised"},
    {"retired_keys", "retired lost former"},
    {"unit", "domain granularity"},
    {"surplus", "redundancy standby spare mode"},
    {"only", "allow allowed include via policy whitelist allowlist"},
    {"avoid", "deny denied exclude excluded never except blacklist blocklist"},
    {"arg", "argument parameter param value"},
    {"day", "date period"},
    {"dollars", "amount cost charge fee surcharge tax vat total subtotal net gross usd eur gbp due billed sum $"},
    {"price_per_gb", "price rate tariff"},
    {"gb", "gib tb tib mb mib gigabytes terabytes megabytes quantity qty volume usage traffic unit uom"},
    {"dollars_per_month", "fee monthly rent mrc"},
    {"gb_per_month", "gb gib tb tib gigabytes terabytes volume"},
    {"carrier", "provider vendor supplier"},
    {"bytes", "octets"},
    {"currency", "ccy"},
}};

std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words;
  boost::split(words, text, !(boost::is_alnum() || boost::is_any_of("$")), boost::token_compress_on);
  std::erase(words, "");
  return words;
}

/// One letter more, fewer or other, or two that changed places.
bool is_one_slip_from(std::string_view a, std::string_view b) {
  const size_t same = std::ranges::mismatch(a, b).in1 - a.begin();
  a.remove_prefix(same);
  b.remove_prefix(same);
  const auto after = [](std::string_view text, size_t count) { return text.substr(std::min(count, text.size())); };
  const bool swapped = a.size() > 1 && b.size() > 1 && a[0] == b[1] && a[1] == b[0] && after(a, 2) == after(b, 2);
  return swapped || after(a, 1) == after(b, 1) || after(a, 1) == b || a == after(b, 1);
}

bool resembles(const std::string& word, std::string_view name) {
  constexpr size_t kShortestToMisspell = 4;
  if (word == name || word == std::string(name) + "s") return true;
  return name.size() >= kShortestToMisspell && is_one_slip_from(word, name);
}

/// A column for people alone.
bool is_note(std::string_view header) {
  return header.starts_with('#') || resembles(std::string(header), "comment") || header == "note" || header == "notes";
}

/// The first of `names` that the header may be meant for: a misspelling, a plural, a usual other name, or the name
/// among more words.
std::optional<std::string> meant_for(std::string_view header, const std::vector<std::string>& names) {
  std::vector<std::string> words = words_of(header);
  words.push_back(std::accumulate(words.begin(), words.end(), std::string()));
  for (const std::string& name : names) {
    const auto* others = std::ranges::find(kOtherNames, name, &std::pair<std::string_view, std::string_view>::first);
    const std::vector<std::string> other_names = words_of(others != kOtherNames.end() ? others->second : "");
    std::string bare = name;
    std::erase(bare, '_');
    for (const std::string& word : words) {
      const auto is_word = [&](const std::string& other) { return word == other || word == other + "s"; };
      if (resembles(word, bare) || std::ranges::any_of(other_names, is_word)) return name;
    }
  }
  return std::nullopt;
}

bool has(const std::vector<std::string>& list, const std::string& word) {
  return std::ranges::find(list, word) != list.end();
}

}  // namespace

std::string as_word(std::string_view text) {
  std::string word(text);
  for (char& c : word) c = c == ' ' ? '_' : static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return word;
}

bool numbers_the_rows(std::string_view header) {
  return header == "line" || header == "line_no" || header == "line_number" || header == "row";
}

Header find_header(std::string_view text, const Columns& columns) {
  const std::vector<std::string>& required = columns.required;
  Header best{.missing = required};
  // A title such as `From,1 May,To,31 May` has fewer of the optional ones than the header, or else more other cells.
  const auto score = [&](const Header& header) {
    const auto is_named = [&](const std::string& name) { return has(header.words, name); };
    return std::tuple(required.size() - header.missing.size(), std::ranges::count_if(columns.optional, is_named),
                      std::ranges::count(header.words, "") - std::ssize(header.words));
  };
  for (const char delimiter : {',', ';', '\t'}) {
    RecordReader reader(text, delimiter);
    for (size_t row = 0; row <= kMaxRowsAboveHeader && reader.next(); ++row) {
      Header header{.delimiter = delimiter, .line = reader.line(), .names = reader.cells()};
      std::ranges::transform(reader.cells(), std::back_inserter(header.words), as_word);
      for (std::string& word : header.words) {
        const auto is_it = [&](const auto& renaming) { return as_word(renaming.first) == word; };
        const auto renaming = std::ranges::find_if(columns.renamed, is_it);
        if (renaming != columns.renamed.end()) word = renaming->second;
      }
      std::ranges::copy_if(required, std::back_inserter(header.missing),
                           [&](const std::string& name) { return std::ranges::count(header.words, name) == 0; });
      if (score(header) > score(best)) best = std::move(header);
    }
  }
  return best;
}

Titles::Titles(const Header& header, const Columns& columns) {
  for (const std::string& word : header.words) columns_.push_back({.is_required = has(columns.required, word)});
}

void Titles::add(size_t line, const std::vector<std::string>& cells) { titles_.emplace_back(line, cells); }

void Titles::learn(const std::vector<std::string>& cells) {
  for (size_t place = 0; place < columns_.size() && !titles_.empty(); ++place) {
    Column& column = columns_[place];
    const bool is_filled = place < cells.size() && !cells[place].empty();
    column.always_filled = column.always_filled && is_filled;
    if (is_filled) (parse_figure(cells[place]) ? column.has_numbers : column.has_words) = true;
  }
}

std::optional<size_t> Titles::line_of_data() const {
  for (const auto& [line, cells] : titles_) {
    if (cells.size() - std::ranges::count(cells, "") < 2) continue;
    bool has_a_figure = false;
    bool lacks_a_cell = false;
    for (size_t place = 0; place < columns_.size(); ++place) {
      const Column& column = columns_[place];
      const std::string cell = place < cells.size() ? cells[place] : "";
      const bool is_figure = parse_figure(cell).has_value();
      has_a_figure = has_a_figure || (is_figure && (column.has_numbers || !column.has_words));
      const bool is_lacking = column.has_numbers ? !is_figure : column.is_required && cell.empty();
      lacks_a_cell = lacks_a_cell || (column.always_filled && is_lacking);
    }
    if (has_a_figure || !lacks_a_cell) return line;
  }
  return std::nullopt;
}

UnknownColumns::UnknownColumns(const Header& header, const Columns& columns) : header_(header), columns_(columns) {
  for (size_t place = 0; place < header.words.size(); ++place) {
    const std::string& word = header.words[place];
    if (!has(columns.required, word) && !has(columns.optional, word) && !is_note(word)) unused_.insert(place);
  }
  for (const std::string& name : columns.optional) {
    if (!has(header.words, name) || has(columns.never_twice, name)) wanted_.push_back(name);
  }
}

std::optional<std::string> UnknownColumns::check(const std::vector<std::string>& cells) {
  for (const size_t place : unused_) {
    if (place >= cells.size() || cells[place].empty()) continue;
    if (has(columns_.telltales, as_word(cells[place]))) {
      return fmt::format("the column {} says '{}', but is not read; {}", label(place), cells[place], remedy());
    }
    if (!numbers_the_rows(header_.words[place]) && could_be_money(cells[place])) {
      return fmt::format("the column {} is not read, and may hold {}; {}", label(place), columns_.takes_numbers,
                         remedy());
    }
    if (!filled_.insert(place).second) continue;
    if (const auto name = meant_for(header_.words[place], wanted_)) {
      return fmt::format("the column {} is not read, and looks meant for {}; {}", label(place), *name, remedy());
    }
  }
  return std::nullopt;
}

bool UnknownColumns::could_be_money(const std::string& cell) const {
  if (columns_.takes_numbers.empty()) return false;
  const bool has_sign = std::ranges::any_of(std::array{"$", "\u20ac", "\u00a3"},
                                            [&](const char* sign) { return cell.find(sign) != std::string::npos; });
  return has_sign || parse_figure(cell);
}

std::vector<std::string> UnknownColumns::ignored() const {
  std::vector<std::string> labels(filled_.size());
  std::ranges::transform(filled_, labels.begin(), [&](size_t place) { return label(place); });
  return labels;
}

std::string UnknownColumns::label(size_t place) const {
  const std::string& name = header_.names[place];
  return name.empty() ? fmt::format("number {}", place + 1) : fmt::format("'{:.60}'", name);
}

std::string UnknownColumns::remedy() const {
  if (!columns_.remedy.empty()) return columns_.remedy;
  const std::string names = fmt::format("{}", fmt::join(columns_.optional, ", "));
  return (names.empty() ? "remove it" : "give it one of the names " + names) +
         ", or put # before its name if it is only a note";
}

}  // namespace relaymesh::network
