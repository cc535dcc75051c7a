#pragma once

#include <filesystem>

#include "admin/bill.h"

namespace relaymesh::admin {

struct InvoiceLine {
  double bytes = 0;
  std::optional<double> dollars;
  /// Half a unit in the last digit that the invoice shows, summed over its rows.
  double rounding_bytes = 0;
  double rounding_dollars = 0;
};

/// A carrier's word, with the rows of each link (and day, if it has days) summed.
struct Invoice {
  bool by_day = false;
  std::map<BillKey, InvoiceLine> lines;
};

/// Reads the columns `from`, `to`, and `gb` or `bytes`, with `dollars` and `day` if they are there. Its days must
/// be within the period.
Result<Invoice> read_invoice(const std::filesystem::path& path, node::Day first, node::Day last);

/// How far an honest invoice may run over the ledger.
struct Tolerance {
  double percent = 2;
  /// For each line: the links' own handshakes and heartbeats, which no gateway sees.
  double allowance_bytes = 0;
};

struct Comparison {
  std::string csv;
  size_t disputed_lines = 0;
  double invoiced_dollars = 0;
  double over_billed_dollars = 0;
  Charge ledger;  ///< Of the invoice's lines only.
};

/// `ledger` is grouped by link, and by day if the invoice is. An invoice with no dollars is priced as the ledger is.
Comparison compare(const Invoice& invoice, const Bill& ledger, const network::Network& network, Tolerance tolerance);

}  // namespace relaymesh::admin
