#include "network/price_sheet.h"

#include <set>

#include "network/network_files.h"

namespace relaymesh::network {

Result<PriceSheet> PriceSheet::load(const std::filesystem::path& folder, const Network& nodes) {
  PriceSheet sheet;
  const std::filesystem::path path = folder / "prices.csv";
  if (is_absent(path)) return sheet;
  RM_ASSIGN(const Table table, Table::read(path, {.required = {"from_region", "to_region", "price_per_gb"},
                                                  .optional = {"carrier"},
                                                  .most_rows = kMaxLinks}));
  std::set<std::string, std::less<>> regions;
  for (const Node& node : nodes.nodes()) regions.insert(node.region);
  const std::set<std::string, std::less<>> carriers = carriers_of(nodes);
  std::map<std::array<std::string, 3>, size_t> lines;
  for (const Row& row : table.rows()) {
    const std::array key{std::string(row.text("carrier")), std::string(row.text("from_region")),
                         std::string(row.text("to_region"))};
    // A misspelt name would let its links fall back on some other quote.
    if (!key[0].empty() && !carriers.contains(key[0]))
      return row.fault("carrier is '{:.128}', which no relay in nodes.csv has", key[0]);
    for (const char* column : {"from_region", "to_region"}) {
      if (!regions.contains(row.text(column)))
        return row.fault("{} is '{:.128}', which no node in nodes.csv has", column, row.text(column));
    }
    if (const auto [first, fresh] = lines.emplace(key, row.line()); !fresh) {
      return row.fault("line {} has a price for the same carrier and regions; keep one of them", first->second);
    }
    RM_ASSIGN(sheet.prices_[key], row.number("price_per_gb", 0, kMaxPricePerGb));
  }
  return sheet;
}

std::optional<double> PriceSheet::price_of(const Network& nodes, const Link& link) const {
  const std::string& from = nodes.node(link.from).region;
  const std::string& to = nodes.node(link.to).region;
  for (const std::string& carrier : {carrier_of(nodes, link), std::string()}) {
    for (const auto& key : {std::array{carrier, from, to}, std::array{carrier, to, from}}) {
      if (const auto found = prices_.find(key); found != prices_.end()) return found->second;
    }
  }
  return std::nullopt;
}

}  // namespace relaymesh::network
