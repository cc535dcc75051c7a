#include "lab/real_links.h"

#include <algorithm>

#include "network/network_files.h"

namespace relaymesh::lab {
namespace {

/// A quicker link is a cable inside a building.
constexpr double kLongHaulMs = 1;

struct Column {
  const char* name;
  double RealLink::*field;
  double least;
  double most;
};
constexpr Column kCapacity{"capacity_mbps", &RealLink::capacity_mbps, 0.001, 1e9};
constexpr std::array kColumns{kCapacity,
                              Column{"latency_ms", &RealLink::latency_ms, 0, kLongestDelayMs},
                              Column{"jitter_ms", &RealLink::jitter_ms, 0, kLongestDelayMs},
                              Column{"loss_percent", &RealLink::loss_percent, 0, 100},
                              Column{"loss_burst", &RealLink::loss_burst, 1, kLongestBurst},
                              Column{"reorder_percent", &RealLink::reorder_percent, 0, 100}};

RealLink with_options(const network::Link& link, const RealLinkOptions& options) {
  RealLink real{link.latency_ms * options.latency_factor, link.capacity_mbps};
  if (link.latency_ms >= kLongHaulMs) {
    real = {real.latency_ms,    real.capacity_mbps * options.capacity_factor,
            options.jitter_ms,  options.loss_percent,
            options.loss_burst, options.reorder_percent};
  }
  real.mtu = options.mtu;
  return real;
}

Status apply_row(const network::Row& row, const network::Network& network, RealNetwork& real) {
  RM_ASSIGN(const NodeId from, network::node_in(row, "from", network));
  if (row.text("to").empty()) {
    const auto is_misplaced = [&](const Column& c) { return c.field != kCapacity.field && !row.text(c.name).empty(); };
    if (std::ranges::any_of(kColumns, is_misplaced) || !row.text("mtu").empty()) {
      return row.fault("a row with no 'to' is about a node, which has only a capacity_mbps");
    }
    RM_ASSIGN(real.node_mbps[index(from)], row.number(kCapacity.name, kCapacity.least, kCapacity.most));
    return {};
  }
  RM_ASSIGN(const NodeId to, network::node_in(row, "to", network));
  const std::optional<LinkId> id = network.find_link(from, to);
  if (!id) return row.fault("links.csv has no link from {:?} to {:?}", row.text("from"), row.text("to"));
  RealLink& link = real.links[index(*id)];
  for (const Column& column : kColumns) {
    if (row.text(column.name).empty()) continue;
    RM_ASSIGN(link.*column.field, row.number(column.name, column.least, column.most));
  }
  if (row.text("mtu").empty()) return {};
  RM_ASSIGN(link.mtu, row.whole_number("mtu", kLargestMtu));
  if (link.mtu < kLeastMtu) return row.fault("an mtu is at least {}", kLeastMtu);
  return {};
}

}  // namespace

Result<RealNetwork> load_real_network(const network::Network& network, const RealLinkOptions& options) {
  RealNetwork real;
  for (const network::Link& link : network.links()) real.links.push_back(with_options(link, options));
  for (const network::Node& node : network.nodes()) real.node_mbps.push_back(node.capacity_mbps);
  if (std::error_code error; std::filesystem::exists(options.file, error) || error) {
    network::Columns columns{{"from", "to"}, {"mtu"}};
    for (const Column& column : kColumns) columns.optional.emplace_back(column.name);
    RM_ASSIGN(const auto table, network::Table::read(options.file, columns));
    for (const network::Row& row : table.rows()) RM_TRY(apply_row(row, network, real));
  }
  return real;
}

}  // namespace relaymesh::lab
