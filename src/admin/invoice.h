#pragma once

#include "admin/invoice_file.h"

namespace relaymesh::admin {

/// How far an honest invoice may run over the ledger.
struct Terms {
  double percent = 2;
  /// For each line: the links' own handshakes and heartbeats, which no gateway sees.
  double allowance_bytes = 0;
  /// Whether the carrier counts whole packets, or only what is written to sockets.
  bool meters_ip = true;
  /// Fixed fees are in order up to this sum.
  double agreed_fees = 0;
  /// As in `Findings`. Each has a connection of its own on each of its bank's links.
  std::map<std::string, std::set<uint32_t>> members;
  /// The most that a line may have carried in time that no page covers.
  std::function<UnknownTime::Bound(const BillKey&)> unknown = [](const BillKey&) { return UnknownTime::Bound(); };
  /// As in `Findings`.
  std::vector<const network::Map*> maps;
  /// Whose invoice it is, if the operator said.
  std::optional<std::string> carrier;
};

struct InvoiceComparison {
  std::string csv;
  size_t lines = 0;
  size_t disputed_lines = 0;
  /// Those above the ledger by no more than unknown time could explain.
  size_t unknown_lines = 0;
  double invoiced_dollars = 0;
  double over_billed_dollars = 0;
  /// These are of the invoice's lines only.
  Amount ledger;
  Amount rejected;
  /// What it charges for each carrier's links, unless one carrier had them all or the terms name it.
  std::map<std::string, double> dollars_by_carrier;
};

/// For `Terms::unknown`. The arguments outlive the result.
std::function<UnknownTime::Bound(const BillKey&)> unknown_by_line(const UnknownTime& unknown,
                                                                  const network::Network& network, Period period);

/// `ledger` is grouped by link, and by day if the invoice is. An invoice with no dollars is priced as the ledger is.
InvoiceComparison compare(const Invoice& invoice, const Bill& ledger, const network::Network& network,
                          const Terms& terms);

}  // namespace relaymesh::admin
