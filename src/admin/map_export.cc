#include "admin/map_export.h"

#include <fmt/format.h>

#include "base/files.h"
#include "network/table.h"

namespace relaymesh::admin {
namespace {

using network::Map;
using network::Network;
using network::TableWriter;

std::string spaced(const std::vector<std::string>& items) { return fmt::to_string(fmt::join(items, " ")); }

/// An optional column is written only if some row needs it.
TableWriter table_with(std::vector<std::string_view> header, const std::vector<std::string_view>& more, bool needed) {
  if (needed) header.insert(header.end(), more.begin(), more.end());
  return TableWriter(header);
}

TableWriter nodes_of(const Map& map) {
  const auto& nodes = map.network.nodes();
  const bool tagged = std::ranges::any_of(nodes, [](const network::Node& node) { return !node.tags.empty(); });
  TableWriter table = table_with({"id", "kind", "carrier", "region", "capacity_mbps"}, {"tags"}, tagged);
  for (size_t place = 0; place < nodes.size(); ++place) {
    const network::Node& node = nodes[place];
    if (map.enrolments[place].has_left()) continue;
    table.text(node.name).text(node.kind == network::NodeKind::kSite ? "site" : "relay");
    table.text(node.carrier).text(node.region).number(node.capacity_mbps);
    if (tagged) table.text(spaced(node.tags));
    table.end_row();
  }
  return table;
}

std::string_view state_of(const network::Enrolment& enrolment) {
  if (enrolment.keys.empty()) return "revoked";
  if (enrolment.draining) return "draining";
  return enrolment.closing ? "closing" : "active";
}

TableWriter enrolments_of(const Map& map) {
  TableWriter table({"id", "address", "public_keys", "state"});
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    const network::Enrolment& enrolment = map.enrolments[place];
    if (enrolment.has_left()) continue;
    std::vector<std::string> keys(enrolment.keys.size());
    std::ranges::transform(enrolment.keys, keys.begin(), [](const crypto::PublicKey& key) { return to_hex(key); });
    table.text(map.network.nodes()[place].name).text(enrolment.address).text(spaced(keys));
    table.text(state_of(enrolment)).end_row();
  }
  return table;
}

TableWriter links_of(const Network& network) {
  TableWriter table({"from", "to", "price_per_gb", "capacity_mbps", "latency_ms"});
  for (const network::Link& link : network.links()) {
    table.text(network.node(link.from).name).text(network.node(link.to).name);
    table.number(link.price_per_gb).number(link.capacity_mbps).number(link.latency_ms).end_row();
  }
  return table;
}

TableWriter sessions_of(const Map& map) {
  const Network& network = map.network;
  const auto closes_alone = [&](const network::Session& session) {
    return session.closing && !map.enrolment(session.from).closing && !map.enrolment(session.to).closing;
  };
  const bool more = std::ranges::any_of(network.sessions(), [&](const network::Session& session) {
    return closes_alone(session) || !session.policy.empty();
  });
  const bool has_channels = network.has_named_channels();
  std::vector<std::string_view> header{"from", "to", "mbps", "z", "unit", "surplus"};
  if (has_channels) header.emplace_back("channels");
  const bool has_marks = std::ranges::any_of(
      network.sessions(), [](const network::Session& session) { return !session.stoppable.empty(); });
  if (has_marks) header.insert(header.end(), {"stoppable", "instant"});
  const bool has_volumes = std::ranges::any_of(
      network.sessions(), [](const network::Session& session) { return session.gb_per_month.has_value(); });
  if (has_volumes) header.emplace_back("gb_per_month");
  const bool has_bounds = std::ranges::any_of(
      network.sessions(), [](const network::Session& session) { return session.max_ms.has_value(); });
  if (has_bounds) header.emplace_back("max_ms");
  TableWriter table = table_with(std::move(header), {"state", "only", "avoid"}, more);
  for (const network::Session& session : network.sessions()) {
    table.text(network.node(session.from).name).text(network.node(session.to).name).number(session.mbps);
    table.whole_number(session.z).text(name_of(session.unit)).text(name_of(session.surplus));
    if (has_channels) table.text(spaced(session.channels));
    if (has_marks) table.text(spaced(session.stoppable)).text(spaced(session.instant));
    if (has_volumes) session.gb_per_month ? table.number(*session.gb_per_month) : table.text("");
    if (has_bounds) session.max_ms ? table.number(*session.max_ms) : table.text("");
    if (more) {
      table.text(closes_alone(session) ? "closing" : "active");
      table.text(spaced(session.policy.only)).text(spaced(session.policy.avoid));
    }
    table.end_row();
  }
  return table;
}

TableWriter contracts_of(const Network& network) {
  TableWriter table({"carrier", "commit_dollars_per_month"});
  for (const network::Contract& contract : network.contracts()) {
    table.text(contract.carrier).number(contract.commit_dollars_per_month).end_row();
  }
  return table;
}

}  // namespace

Status export_map(const Map& map, const std::filesystem::path& folder) {
  if (map.view_of) return fail("this is only a node's view of the map; `relaymesh map fetch` saves the whole one");
  std::vector<std::pair<std::filesystem::path, TableWriter>> files{{folder / "nodes.csv", nodes_of(map)},
                                                                   {folder / "enrolments.csv", enrolments_of(map)},
                                                                   {folder / "links.csv", links_of(map.network)},
                                                                   {folder / "sessions.csv", sessions_of(map)}};
  if (!map.network.contracts().empty()) files.emplace_back(folder / "contracts.csv", contracts_of(map.network));
  for (const auto& [path, table] : files) {
    if (std::error_code error; std::filesystem::exists(path, error))
      return fail("{} exists; name an empty folder", path.string());
  }
  for (const auto& [path, table] : files) RM_TRY(replace_file(path, as_bytes(table.csv())));
  return {};
}

}  // namespace relaymesh::admin
