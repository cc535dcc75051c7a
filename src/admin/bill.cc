#include "admin/bill.h"

#include "base/codec.h"
#include "network/table.h"

namespace relaymesh::admin {

Charge& Charge::operator+=(const Charge& other) {
  bytes += other.bytes;
  rejected_bytes += other.rejected_bytes;
  dollars += other.dollars;
  rejected_dollars += other.rejected_dollars;
  return *this;
}

Status Bill::add_day(node::Day day, ByteView pages) {
  std::set<std::pair<NodeId, uint64_t>> seen;
  for (Reader in(pages); !in.finished();) {
    if (const Status added = add_page(day, in.blob(node::kMaxMessageBytes), seen); !added) {
      return fail("the coordinator's ledger for {} cannot be trusted: {}", node::to_text(day), added.error().message);
    }
  }
  return {};
}

Status Bill::add_page(node::Day day, ByteView signed_page, std::set<std::pair<NodeId, uint64_t>>& seen) {
  const network::Network& network = map_.network;
  RM_ASSIGN(const node::Report report, node::open_report(node::ReportKind::kLedgerPage, signed_page));
  const auto holds_signer = [&](const auto& keys) { return std::ranges::count(keys, report.signer) > 0; };
  if (!network.has(report.bank) || network.is_relay(report.bank) ||
      !(holds_signer(map_.enrolment(report.bank).keys) || holds_signer(map_.enrolment(report.bank).former_keys))) {
    return fail("a page is signed by {}, which was never its bank's key", to_hex(report.signer));
  }
  RM_ASSIGN(const node::LedgerPage page, node::decode_ledger_page(report.body));
  if (page.day != day || !seen.emplace(report.bank, page.id).second)
    return fail("a page is there twice, or is another day's");

  const BillKey of_page{.day = grouping_.day ? node::to_text(day) : "",
                        .bank = grouping_.bank ? network.node(report.bank).name : ""};
  for (const auto& [link, counts] : page.lines) {
    if (!network.has(std::max(link.from, link.to))) return fail("a page names a node that is not in the map");
    if (carrier_ && link.carrier != *carrier_) continue;
    BillKey key = of_page;
    if (grouping_.carrier) key.carrier = link.carrier;
    if (grouping_.link) std::tie(key.from, key.to) = std::tie(network.node(link.from).name, network.node(link.to).name);
    const auto dollars = [price = link.price_per_gb](uint64_t bytes) {
      return static_cast<double>(bytes) / 1e9 * price;
    };
    rows_[std::move(key)] +=
        {counts.bytes, counts.rejected_bytes, dollars(counts.bytes), dollars(counts.rejected_bytes)};
  }
  return {};
}

std::string Bill::csv() const {
  const auto shown = [this](const BillKey& key) {
    std::vector<std::string_view> cells;
    if (grouping_.day) cells.push_back(key.day);
    if (grouping_.carrier) cells.push_back(key.carrier);
    if (grouping_.link) cells.insert(cells.end(), {key.from, key.to});
    if (grouping_.bank) cells.push_back(key.bank);
    return cells;
  };
  const BillKey names{"day", "carrier", "from", "to", "bank"};
  std::vector<std::string_view> header = shown(names);
  header.insert(header.end(), {"bytes", "dollars", "rejected_bytes", "rejected_dollars"});
  network::TableWriter table(header);
  for (const auto& [key, charge] : rows_) {
    for (const std::string_view cell : shown(key)) table.text(cell);
    table.whole_number(charge.bytes).number(charge.dollars, kDollarDecimals);
    table.whole_number(charge.rejected_bytes).number(charge.rejected_dollars, kDollarDecimals).end_row();
  }
  return table.csv();
}

}  // namespace relaymesh::admin
