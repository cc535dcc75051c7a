#include "admin/invoice.h"

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "network/table.h"

namespace relaymesh::admin {
namespace {

using network::Row;

constexpr double kMostBytes = 1e18;
constexpr double kMostDollars = 1e12;

/// Half a unit in the last decimal that the value needs.
double rounding_of(double value, int least_decimals) {
  constexpr int kMostDecimals = 9;
  int decimals = least_decimals;
  const auto fits = [&] {
    const double scaled = value * std::pow(10, decimals);
    return std::abs(scaled - std::round(scaled)) < 1e-6;
  };
  while (decimals < kMostDecimals && !fits()) ++decimals;
  return std::pow(10, -decimals) / 2;
}

struct InvoiceRow {
  BillKey key;
  double bytes = 0;
  std::optional<double> dollars;
};

Result<InvoiceRow> read_row(const Row& row, node::Day first, node::Day last) {
  InvoiceRow read{
      {.day = std::string(row.text("day")), .from = std::string(row.text("from")), .to = std::string(row.text("to"))}};
  if (read.key.from.empty() || read.key.to.empty()) return row.fault("from and to must name the link's two ends");
  if (!read.key.day.empty()) {
    const std::optional<node::Day> day = node::parse_day(read.key.day);
    if (!day) return row.fault("day is '{:.40}'; write it as YYYY-MM-DD", read.key.day);
    if (*day < first || *day > last) return row.fault("{} is outside the period; set --from and --to", read.key.day);
  }
  if (!row.text("bytes").empty()) {
    RM_ASSIGN(read.bytes, row.number("bytes", 0, kMostBytes));
  } else if (!row.text("gb").empty()) {
    RM_ASSIGN(const double gb, row.number("gb", 0, kMostBytes / 1e9));
    read.bytes = gb * 1e9;
  } else {
    return row.fault("there is no quantity; give it in a column named gb or bytes");
  }
  if (!row.text("dollars").empty()) {
    RM_ASSIGN(read.dollars, row.number("dollars", 0, kMostDollars));
  }
  return read;
}

bool is_total(const Row& row) {
  const auto says_total = [&](std::string_view column) { return boost::istarts_with(row.text(column), "total"); };
  return row.text("to").empty() && (says_total("from") || says_total("day"));
}

/// By the ledger, which knows the prices of the time, or else by today's map. Nothing for an unknown link.
std::optional<double> price_per_byte(const BillKey& key, const Charge& counted, const network::Network& network) {
  if (counted.bytes > 0) return counted.dollars / static_cast<double>(counted.bytes);
  const std::optional<NodeId> from = network.find_node(key.from);
  const std::optional<NodeId> to = network.find_node(key.to);
  const std::optional<LinkId> link = from && to ? network.find_link(*from, *to) : std::nullopt;
  return link ? std::optional(network.link(*link).price_per_gb / 1e9) : std::nullopt;
}

std::string_view judge(const InvoiceLine& line, const Charge& counted, std::optional<double> price,
                       Tolerance tolerance) {
  constexpr double kPriceSlack = 1.001;
  if (!price) return "unknown_link";
  const double honest_bytes =
      static_cast<double>(counted.bytes) * (1 + tolerance.percent / 100) + tolerance.allowance_bytes;
  if (line.bytes - line.rounding_bytes > honest_bytes) return "too_many_bytes";
  const double agreed_dollars = (line.bytes + line.rounding_bytes) * *price * kPriceSlack;
  return line.dollars && *line.dollars - line.rounding_dollars > agreed_dollars ? "price_too_high" : "ok";
}

}  // namespace

Result<Invoice> read_invoice(const std::filesystem::path& path, node::Day first, node::Day last) {
  RM_ASSIGN(const auto table,
            network::Table::read(path, {.required = {"from", "to"}, .optional = {"gb", "bytes", "dollars", "day"}}));
  std::vector<InvoiceRow> rows;
  // The finest digit anywhere in a column is the invoice's precision, since spreadsheets drop trailing zeros.
  double rounding_gb = rounding_of(0, 0);
  double rounding_dollars = rounding_of(0, 2);
  for (const Row& row : table.rows()) {
    if (is_total(row)) continue;
    RM_ASSIGN(rows.emplace_back(), read_row(row, first, last));
    const InvoiceRow& read = rows.back();
    if (read.key.day.empty() != rows.front().key.day.empty()) return row.fault("give a day on every row, or on none");
    if (read.dollars.has_value() != rows.front().dollars.has_value())
      return row.fault("give dollars on every row, or on none");
    rounding_gb = std::min(rounding_gb, row.text("bytes").empty() ? rounding_of(read.bytes / 1e9, 0) : 0);
    rounding_dollars = std::min(rounding_dollars, rounding_of(read.dollars.value_or(0), 2));
  }
  if (rows.empty()) return fail("{} has no rows under its header", path.string());

  Invoice invoice{.by_day = !rows.front().key.day.empty()};
  for (const InvoiceRow& row : rows) {
    InvoiceLine& line = invoice.lines[row.key];
    line.bytes += row.bytes;
    if (row.dollars) line.dollars = line.dollars.value_or(0) + *row.dollars;
    line.rounding_bytes += rounding_gb * 1e9;
    line.rounding_dollars += rounding_dollars;
  }
  return invoice;
}

Comparison compare(const Invoice& invoice, const Bill& ledger, const network::Network& network, Tolerance tolerance) {
  network::TableWriter table({"day", "from", "to", "finding", "invoiced_bytes", "ledger_bytes", "invoiced_dollars",
                              "ledger_dollars", "over_billed_dollars", "rejected_bytes", "rejected_dollars"});
  Comparison result;
  for (const auto& [key, line] : invoice.lines) {
    const auto found = ledger.rows().find(key);
    const Charge counted = found != ledger.rows().end() ? found->second : Charge();
    const std::optional<double> price = price_per_byte(key, counted, network);
    const std::string_view finding = judge(line, counted, price, tolerance);
    const double invoiced_dollars = line.dollars.value_or(line.bytes * price.value_or(0));
    const double over_billed = finding == "ok" ? 0 : std::max(invoiced_dollars - counted.dollars, 0.0);

    table.text(key.day).text(key.from).text(key.to).text(finding).number(line.bytes, 0).whole_number(counted.bytes);
    for (const double dollars : {invoiced_dollars, counted.dollars, over_billed})
      table.number(dollars, kDollarDecimals);
    table.whole_number(counted.rejected_bytes).number(counted.rejected_dollars, kDollarDecimals).end_row();
    if (finding != "ok") ++result.disputed_lines;
    result.invoiced_dollars += invoiced_dollars;
    result.over_billed_dollars += over_billed;
    result.ledger += counted;
  }
  result.csv = table.csv();
  return result;
}

}  // namespace relaymesh::admin
