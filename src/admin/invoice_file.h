#pragma once

#include <filesystem>

#include "admin/bill.h"
#include "admin/invoice_days.h"

namespace relaymesh::admin {

/// The rows of one link, and of one day if the invoice has days, summed.
struct InvoiceLine {
  double bytes = 0;
  std::optional<double> dollars;
  size_t rows = 0;
};

/// Money that is for no traffic.
struct InvoiceExtra {
  std::string description;
  double dollars = 0;  ///< Negative for a credit.
  double bytes = 0;
};

/// A carrier's word.
struct Invoice {
  bool by_day = false;
  std::map<BillKey, InvoiceLine> lines;
  std::vector<InvoiceExtra> extras;
  /// What its highest total has above the figures of its rows. Lines with no dollars are still to be taken from this.
  InvoiceExtra above_the_rows;
  /// Half a unit in the last digit that it shows.
  double rounding_bytes = 0;
  double rounding_dollars = 0;
};

struct InvoiceFormat {
  /// The carrier's name for a column, and the name that it is read as.
  std::vector<std::pair<std::string, std::string>> renamed;
  DateOrder dates = DateOrder::kUnknown;
  /// The operator's word, which outweighs any title.
  bool is_in_dollars = false;
};

const std::vector<std::string>& invoice_columns();

/// docs/operators/billing.md gives the columns. Its days must be within the period.
Result<Invoice> read_invoice(const std::filesystem::path& path, Period period, const InvoiceFormat& format = {});

}  // namespace relaymesh::admin
