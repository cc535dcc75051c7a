#include "admin/invoice_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <set>

#include "admin/currency.h"
#include "network/table_header.h"

namespace relaymesh::admin {
namespace {

using network::Figure;
using network::Row;

constexpr double kLargestFigure = 1e18;
constexpr int kMostDecimals = 9;
/// That of three digits, since trailing zeros may have been dropped.
constexpr double kMostShortening = 0.005;

struct InvoiceRow {
  Row row;
  std::optional<double> bytes;
  std::optional<double> dollars;
  bool is_total = false;
  /// By how much `bytes` may be out, when a spreadsheet has written it as 1.23457E+11.
  double shortening = 0;
};

std::string label_of(const Row& row) {
  std::vector<std::string_view> cells;
  if (!row.line_label().empty()) cells.push_back(row.line_label());
  for (const char* column : {"day", "from", "to", "description"}) {
    if (!row.text(column).empty()) cells.push_back(row.text(column));
  }
  return fmt::format("{}", fmt::join(cells, " "));
}

bool has_word(const std::string& text, std::initializer_list<std::string_view> any) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(text), !boost::is_alpha());
  return std::ranges::any_of(any, [&](std::string_view word) {
    return std::ranges::count(words, word) + std::ranges::count(words, std::string(word) + "s") > 0;
  });
}

/// As "Total" and "r1 Sum" do.
bool ends_in_total(std::string_view cell) {
  const std::string_view last = cell.substr(cell.rfind(' ') + 1);
  return std::ranges::any_of(std::array{"total", "totals", "subtotal", "sub-total", "sum"},
                             [&](const char* word) { return boost::iequals(last, word); });
}

bool names_a_link(const Row& row) {
  const auto is_node = [&](const char* column) {
    return std::ranges::none_of(std::array{"", "total", "totals", "subtotal", "sub-total", "grand total"},
                                [&](const char* word) { return boost::iequals(row.text(column), word); });
  };
  return is_node("from") && is_node("to");
}

/// A credit may give the quantity that it is for, which is no more traffic. A negative quantity corrects the link's.
bool is_traffic(const InvoiceRow& read) {
  return names_a_link(read.row) && read.bytes && (*read.bytes < 0 || read.dollars.value_or(0) >= 0);
}

std::vector<std::string> words_besides(const std::string& label, std::initializer_list<std::string_view> these) {
  std::vector<std::string> words;
  boost::split(words, label, !boost::is_alpha());
  std::erase_if(words, [&](const std::string& word) {
    return word.empty() || has_word(word, these) ||
           has_word(word, {"amount", "balance", "payment", "invoice", "grand", "net", "gross", "now"});
  });
  return words;
}

/// As "Amount due" and "Sum of links" are, but not "Rent due" or "Lump sum".
bool is_called_a_total(const std::string& label) {
  const std::vector<std::string> words = words_besides(label, {});
  return has_word(label, {"total", "subtotal"}) || (!words.empty() && has_word(words.front(), {"sum", "due"}));
}

/// As "Grand total" can, but not "Total port rent".
bool says_only_total(std::string_view label) {
  return words_besides(std::string(label), {"total", "subtotal", "sub", "sum", "due", "payable", "usd"}).empty();
}

bool can_only_be_a_total(const Row& row) { return says_only_total(label_of(row)); }

/// A node may be named "sum-1", so a name counts only with such a word after it.
bool is_called_its_links_total(const Row& row) {
  const std::string said = fmt::format("{} {}", row.line_label(), row.text("description"));
  const auto is_marked = [&](const char* column) {
    return row.text(column).find(' ') != std::string_view::npos && ends_in_total(row.text(column));
  };
  return says_only_total(boost::ireplace_all_copy(std::string(row.text("description")), "link", "")) &&
         (has_word(said, {"total", "subtotal", "sum"}) || is_marked("from") || is_marked("to"));
}

bool is_called_a_subtotal(const std::string& wording) { return has_word(wording, {"subtotal", "sub"}); }

/// As "Total surcharge" does, but not "Total with surcharge".
bool leaves_out_the_links(const std::string& label) {
  return has_word(label, {"surcharge", "fee", "tax", "taxe", "vat", "credit", "discount", "extra", "adjustment"}) &&
         !has_word(label, {"inc", "incl", "including", "inclusive", "ex", "excl", "excluding", "exclusive", "before",
                           "after", "with", "without", "plus", "less", "and", "net"});
}

class InvoiceReader {
 public:
  Result<Invoice> read(std::span<const Row> rows, std::string_view heading, Period period,
                       const InvoiceFormat& format) && {
    for (const Row& row : rows) RM_TRY(read_figures(row));
    invoice_.rounding_bytes = gb_decimals_ ? 1e9 * std::pow(10, -*gb_decimals_) / 2 : 0;
    invoice_.rounding_dollars = std::pow(10, -dollar_decimals_) / 2;
    drop_subtotals_of_links();
    RM_TRY(add_traffic(period, format.dates));
    if (!format.is_in_dollars) RM_TRY(check_currency(heading, format));
    RM_TRY(add_extras());
    return std::move(invoice_);
  }

 private:
  static Result<std::optional<Figure>> figure_in(const Row& row, std::string_view column) {
    if (row.text(column).empty()) return std::nullopt;
    RM_ASSIGN(Figure figure, row.figure(column));
    if (std::abs(figure.value) > kLargestFigure)
      return row.fault("{} is {:.40}, which is too large", column, row.text(column));
    figure.decimals = std::clamp(figure.decimals, column == "bytes" ? -99 : 0, kMostDecimals);
    return figure;
  }

  /// The finest digit anywhere in a column is the invoice's precision, since spreadsheets drop trailing zeros.
  Status read_figures(const Row& row) {
    RM_TRY(row.choice("currency", {"usd", "$", "us$"}));
    RM_ASSIGN(const auto bytes, figure_in(row, "bytes"));
    RM_ASSIGN(const auto gb, figure_in(row, "gb"));
    RM_ASSIGN(const auto dollars, figure_in(row, "dollars"));
    RM_ASSIGN(const auto price, figure_in(row, "price_per_gb"));
    const double shortening = bytes && bytes->decimals < 0 ? std::min(std::pow(10, -bytes->decimals) / 2,
                                                                      kMostShortening * std::abs(bytes->value))
                                                           : 0;
    if (bytes && gb &&
        std::abs(gb->value - bytes->value / 1e9) > std::pow(10, -gb->decimals) * 0.501 + shortening / 1e9) {
      return row.fault("gb is {} but bytes is {}; ask the carrier which it means", row.text("gb"), row.text("bytes"));
    }
    InvoiceRow& read = rows_.emplace_back(InvoiceRow{.row = row, .shortening = shortening});
    if (bytes || gb) read.bytes = bytes ? bytes->value : gb->value * 1e9;
    if (gb && !bytes) gb_decimals_ = std::max(gb_decimals_.value_or(0), gb->decimals);
    if (dollars) dollar_decimals_ = std::max(dollar_decimals_, dollars->decimals);
    if (dollars || (price && read.bytes)) read.dollars = dollars ? dollars->value : price->value * *read.bytes / 1e9;
    return {};
  }

  /// Figures are dollars only if the invoice says so, and nothing that speaks for the whole of it says otherwise. What
  /// a charge is for says nothing of its currency. A column of currencies settles it, and was checked.
  Status check_currency(std::string_view heading, const InvoiceFormat& format) const {
    const auto is_unlabelled = [](const InvoiceRow& read) { return read.dollars && read.row.text("currency").empty(); };
    if (std::ranges::none_of(rows_, is_unlabelled)) return {};
    const auto ask = [](const Row& row, const std::string& doubt) {
      return row.fault(
          "{}, but prices are in US dollars; give --currency USD if the invoice is too, or ask for one that is", doubt);
    };
    if (const auto currency = foreign_currency_in(heading))
      return ask(rows_.front().row, fmt::format("the heading above this row says '{:.40}'", *currency));
    bool is_declared = declares_us_dollars(heading);
    for (const InvoiceRow& read : rows_) {
      const std::string wording = is_traffic(read) ? "" : wording_of(read.row);
      if (is_traffic(read) || (read.dollars && !is_called_a_total(wording))) continue;
      if (const auto currency = foreign_currency_in(wording))
        return ask(read.row, fmt::format("this row says '{:.40}'", *currency));
      is_declared |= declares_us_dollars(wording);
    }
    for (const auto& [header, column] : format.renamed) {
      // A title does not speak for a column that may have a unit of its own.
      const bool has_own_unit =
          header.find_first_of("([") != std::string::npos && header.find("($)") == std::string::npos;
      if ((column == "dollars" || column == "price_per_gb") && (!is_declared || has_own_unit) &&
          !names_us_dollars(header) && network::as_word(header) != column)
        return ask(rows_.front().row, fmt::format("nothing says which currency '{:.60}' is in", header));
    }
    return {};
  }

  Status add_traffic(Period period, DateOrder order) {
    std::vector<const InvoiceRow*> traffic;
    std::vector<Row> dated;
    for (const InvoiceRow& read : rows_) {
      if (!is_traffic(read)) continue;
      traffic.push_back(&read);
      for (const char* column : {"day", "from", "to"}) names_.emplace(read.row.text(column));
      if (read.row.text("day").empty() != traffic.front()->row.text("day").empty())
        return read.row.fault("give a day on every row, or on none");
      if (read.dollars.has_value() != traffic.front()->dollars.has_value())
        return read.row.fault("give dollars on every row, or on none");
      if (!read.row.text("day").empty()) dated.push_back(read.row);
    }
    if (traffic.empty())
      return rows_.front().row.fault("there is no quantity for any link; give it in a column named gb or bytes");
    RM_ASSIGN(const std::vector<node::Day> days, read_days(dated, period, order));
    invoice_.by_day = !days.empty();
    for (size_t at = 0; at < traffic.size(); ++at) {
      const InvoiceRow& read = *traffic[at];
      InvoiceLine& line = invoice_.lines[{.day = days.empty() ? "" : node::to_text(days[at]),
                                          .from = std::string(read.row.text("from")),
                                          .to = std::string(read.row.text("to"))}];
      line.bytes += read.bytes.value_or(0);
      if (read.dollars) line.dollars = line.dollars.value_or(0) + *read.dollars;
      ++line.rows;
    }
    return {};
  }

  struct Sum {
    double bytes = 0;
    double dollars = 0;
    double rows = 0;
    double shortening = 0;

    void add(const InvoiceRow& read) {
      *this = {bytes + read.bytes.value_or(0), dollars + read.dollars.value_or(0), rows + 1,
               shortening + read.shortening};
    }
  };

  [[nodiscard]] bool matches(const InvoiceRow& total, const Sum& sum, double Sum::*part) const {
    const bool is_bytes = part == &Sum::bytes;
    const std::optional<double> stated = is_bytes ? total.bytes : total.dollars;
    const double rounding = is_bytes ? invoice_.rounding_bytes : invoice_.rounding_dollars;
    const double slack = std::min((sum.rows + 1) * rounding, 2 * rounding + 1e-3 * std::abs(sum.*part)) +
                         (is_bytes ? total.shortening + sum.shortening : 0);
    return !stated || std::abs(*stated - sum.*part) <= slack + 1e-9;
  }

  [[nodiscard]] bool is_sum(const InvoiceRow& read, const Sum& sum) const {
    return matches(read, sum, &Sum::bytes) && matches(read, sum, &Sum::dollars);
  }

  /// A row that names a link is traffic, unless it is called a total and is the sum of that link's rows above it.
  void drop_subtotals_of_links() {
    std::vector<InvoiceRow> kept;
    Sum link;
    Sum day;
    for (const InvoiceRow& read : rows_) {
      const auto is_as_above = [&](const char* column) {
        const std::string_view cell = read.row.text(column);
        const std::string_view above = kept.back().row.text(column);
        return cell == above || (ends_in_total(cell) && cell.substr(0, cell.rfind(' ')) == above);
      };
      if (kept.empty() || !is_as_above("from") || !is_as_above("to")) link = {};
      if (link.rows == 0 || !is_as_above("day")) day = {};
      const Sum& above = read.row.text("day").empty() ? link : day;
      const bool is_called_so = is_called_its_links_total(read.row);
      // It is charged only through its rows, so each of them may be rounded.
      const bool is_sum_above =
          matches(read, above, &Sum::bytes) && std::abs(read.dollars.value_or(above.dollars) - above.dollars) <=
                                                   (above.rows + 1) * invoice_.rounding_dollars + 1e-9;
      if (is_called_so && names_a_link(read.row) && above.rows > 0 && is_sum_above) {
        day = {};
        if (read.row.text("day").empty()) link = {};
        continue;
      }
      kept.push_back(read);
      link.add(read);
      day.add(read);
      if (is_called_so) link = {};
    }
    rows_ = std::move(kept);
  }

  /// A subtotal bears the name of its node or day at one end, as "r1 Sum" does. Such a name is no word of the label.
  [[nodiscard]] std::string wording_of(const Row& row) const {
    const std::string label = label_of(row);
    const std::string_view text = label;
    for (size_t at = text.find(' '); at != std::string::npos; at = text.find(' ', at + 1)) {
      if (names_.contains(text.substr(0, at))) return label.substr(at + 1);
      if (names_.contains(text.substr(at + 1))) return label.substr(0, at);
    }
    return label_of(row);
  }

  /// Gives the sums of the links' rows, of the other charges, and of both.
  std::array<Sum, 3> mark_totals() {
    Sum links;
    Sum extras;
    Sum whole;
    for (InvoiceRow& read : rows_) {
      const std::string wording = wording_of(read.row);
      if (!names_a_link(read.row) && is_called_a_total(wording)) {
        read.is_total = !leaves_out_the_links(wording) || is_sum(read, extras);
      } else {
        // Its label may be in a column that is not read.
        read.is_total = &read == &rows_.back() && label_of(read.row).empty() && is_sum(read, whole);
      }
      if (read.is_total) continue;
      whole.add(read);
      (is_traffic(read) ? links : extras).add(read);
    }
    return {links, extras, whole};
  }

  /// A total covers the rows since the last one, all before it, or all there are. With more words, also those of one
  /// kind.
  Status add_extras() {
    const auto [links, extras, whole] = mark_totals();
    Sum so_far;
    Sum section;
    const bool has_dollars = invoice_.lines.begin()->second.dollars.has_value();
    for (const InvoiceRow& read : rows_) {
      if (read.is_total) {
        std::vector<Sum> sums{std::exchange(section, {}), so_far, whole};
        if (!can_only_be_a_total(read.row)) sums.insert(sums.begin(), {links, extras});
        // Where the ledger must price the rows, a credit below a total is no part of it.
        double most = has_dollars || so_far.rows == 0 ? whole.dollars : std::max(so_far.dollars, whole.dollars);
        // Nor need one above a subtotal be.
        if (!has_dollars && is_called_a_subtotal(wording_of(read.row))) most = std::max(most, 0.0);
        if (!leaves_out_the_links(wording_of(read.row))) RM_TRY(check_total(read, sums, {whole.bytes, most}));
        continue;
      }
      so_far.add(read);
      section.add(read);
      if (is_traffic(read)) continue;
      if (!read.dollars && names_a_link(read.row))
        return read.row.fault("there is no quantity; give it in a column named gb or bytes");
      if (!read.dollars && read.bytes) return read.row.fault("from and to must name the link's two ends");
      if (!read.dollars && !read.row.text("price_per_gb").empty())
        return read.row.fault("there is a price but no quantity; give a flat fee in a column named dollars");
      if (read.dollars.value_or(0) == 0) continue;
      invoice_.extras.push_back({describe(read.row), *read.dollars});
    }
    if (has_dollars) return check_what_is_due(whole);
    add_up_sections();
    return {};
  }

  /// For rows with no dollars, where each section of traffic may have its own.
  void add_up_sections() {
    Sum traffic;
    double extras = 0;
    double dollars = 0;
    for (const InvoiceRow& read : rows_) {
      if (!read.is_total) {
        is_traffic(read) ? traffic.add(read) : void(extras += read.dollars.value_or(0));
        continue;
      }
      const bool is_of_section = read.bytes ? read.bytes > 0 && matches(read, traffic, &Sum::bytes)
                                            : is_called_a_subtotal(wording_of(read.row));
      if (read.dollars && traffic.rows > 0 && is_of_section) {
        // It may have the section's other rows in it or not, so the reading that charges less for traffic counts.
        dollars += *read.dollars - (extras > 0 && extras <= *read.dollars ? extras : 0);
        note_excess(read, dollars, 0);
      }
      traffic = {};
      extras = 0;
    }
  }

  /// Unless some total is that of all rows, one below the last of them is what is due, and may leave out no credit.
  Status check_what_is_due(const Sum& whole) {
    const InvoiceRow* due = nullptr;
    for (const InvoiceRow& read : rows_) {
      if (!read.dollars) continue;
      if (!read.is_total && *read.dollars != 0) due = nullptr;
      if (!read.is_total) continue;
      if (matches(read, whole, &Sum::dollars)) return {};
      const std::string wording = wording_of(read.row);
      const bool is_of_a_name = wording != label_of(read.row) && !has_word(wording, {"due", "payable", "grand"});
      const bool is_subtotal = is_called_a_subtotal(wording) || is_of_a_name || leaves_out_the_links(wording);
      if (!is_subtotal && *read.dollars > whole.dollars) due = &read;
    }
    if (due == nullptr) return {};
    if (!can_only_be_a_total(due->row)) {
      return due->row.fault(
          "'{:.60}' is above the sum of all rows; call it 'Total' if it is what is due, or else add that row",
          label_of(due->row));
    }
    note_excess(*due, due->dollars.value_or(0) - whole.dollars, 0);
    return {};
  }

  Status check_total(const InvoiceRow& total, std::span<const Sum> sums, const Sum& most) {
    const auto excess = [&](std::optional<double> stated, double Sum::*part) {
      const auto is_it = [&](const Sum& sum) { return matches(total, sum, part); };
      return stated.value_or(0) == 0 || std::ranges::any_of(sums, is_it) ? 0 : *stated - most.*part;
    };
    const double dollars = excess(total.dollars, &Sum::dollars);
    const double bytes = excess(total.bytes, &Sum::bytes);
    if (!can_only_be_a_total(total.row) && (total.dollars ? dollars : bytes) != 0) {
      return total.row.fault("'{:.60}' is no sum of rows; call it 'Total' if it is one, or else give it another name",
                             label_of(total.row));
    }
    note_excess(total, dollars, bytes);
    return {};
  }

  /// Several totals may repeat one overcharge, so only the highest counts.
  void note_excess(const InvoiceRow& total, double dollars, double bytes) {
    InvoiceExtra& highest = invoice_.above_the_rows;
    if (dollars > highest.dollars || bytes > highest.bytes)
      highest = {describe(total.row), std::max(dollars, highest.dollars), std::max(bytes, highest.bytes)};
  }

  static std::string describe(const Row& row) { return fmt::format("line {}: {:.200}", row.line(), label_of(row)); }

  std::vector<InvoiceRow> rows_;
  /// The nodes and days of the rows of traffic.
  std::set<std::string_view> names_;
  std::optional<int> gb_decimals_;
  int dollar_decimals_ = 2;
  Invoice invoice_;
};

}  // namespace

const std::vector<std::string>& invoice_columns() {
  static const std::vector<std::string> names{"from",  "to",  "dollars",  "price_per_gb", "gb",
                                              "bytes", "day", "currency", "description"};
  return names;
}

Result<Invoice> read_invoice(const std::filesystem::path& path, Period period, const InvoiceFormat& format) {
  const std::vector<std::string>& names = invoice_columns();
  const network::Columns columns{
      .required = {names.begin(), names.begin() + 2},
      .optional = {names.begin() + 2, names.end()},
      .telltales = foreign_currencies(),
      .never_twice = {"dollars", "gb"},
      .takes_numbers = "dollars",
      .renamed = format.renamed,
      .remedy =
          "say what it is, as in --column 'dollars=ITS NAME' or the like for gb or bytes, or give --ignore-column"};
  RM_ASSIGN(const auto table, network::Table::read(path, columns));
  if (table.size() == 0) return fail("{} has no rows under its header", path.string());
  std::vector<std::string> heading = table.heading();
  for (const auto& renaming : format.renamed) {
    const auto is_it = [&](const std::string& cell) {
      return network::as_word(cell) == network::as_word(renaming.first);
    };
    if (renaming.second.starts_with('#')) std::erase_if(heading, is_it);
  }
  return InvoiceReader().read(table.rows(), boost::join(heading, ","), period, format);
}

}  // namespace relaymesh::admin
