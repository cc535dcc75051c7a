#include "network/network_files.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>

namespace relaymesh::network {
namespace {

using Ends = std::pair<NodeId, NodeId>;

/// Reads a table into one item for each row.
template <typename Item, typename ReadRow>
Result<std::vector<Item>> read_items(const std::filesystem::path& path, const Columns& columns, ReadRow read_row) {
  RM_ASSIGN(const Table table, Table::read(path, columns));
  std::vector<Item> items;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(items.emplace_back(), read_row(row));
  }
  return items;
}

Result<std::string> name_in(const Row& row, std::string_view column) {
  const std::string_view name = row.text(column);
  if (name.size() > kMaxNameBytes) return row.fault("{} is over {} bytes long; shorten it", column, kMaxNameBytes);
  if (std::ranges::any_of(name, [](unsigned char c) { return std::iscntrl(c) != 0; })) {
    return row.fault("{} holds a line break or another control character; remove it", column);
  }
  return std::string(name);
}

Result<std::vector<Node>> read_nodes(const std::filesystem::path& path) {
  std::map<std::string, size_t> lines;
  std::map<std::string, std::string> carriers;
  const Columns columns{.required = {"id", "kind", "carrier", "region", "capacity_mbps"}, .most_rows = kMaxNodes};
  return read_items<Node>(path, columns, [&](const Row& row) -> Result<Node> {
    Node node;
    RM_ASSIGN(node.name, name_in(row, "id"));
    if (node.name.empty()) return row.fault("id is empty; give the node a name");
    if (const auto [first, fresh] = lines.emplace(node.name, row.line()); !fresh) {
      return row.fault("'{}' is already on line {}; give each node its own id", node.name, first->second);
    }
    RM_ASSIGN(const size_t kind, row.choice("kind", {"site", "relay"}));
    node.kind = static_cast<NodeKind>(kind);
    RM_ASSIGN(node.carrier, name_in(row, "carrier"));
    // Two spellings would count as two carriers, which fail apart.
    const std::string& spelt = carriers.try_emplace(boost::to_lower_copy(node.carrier), node.carrier).first->second;
    if (spelt != node.carrier)
      return row.fault("carrier is '{}', but '{}' further up; spell it one way", node.carrier, spelt);
    RM_ASSIGN(node.region, name_in(row, "region"));
    RM_ASSIGN(node.capacity_mbps, row.number("capacity_mbps", 0, kMaxMbps));
    return node;
  });
}

/// The row's two nodes, which `lines` has not seen in this order before.
Result<Ends> new_ends(const Row& row, const Network& nodes, std::map<Ends, size_t>& lines) {
  RM_ASSIGN(const NodeId from, node_in(row, "from", nodes));
  RM_ASSIGN(const NodeId to, node_in(row, "to", nodes));
  if (from == to) return row.fault("from and to are both '{}'; name two different nodes", row.text("to"));
  const auto [first, fresh] = lines.emplace(Ends{from, to}, row.line());
  if (!fresh) {
    return row.fault("{}>{} is already on line {}; keep one of them", row.text("from"), row.text("to"), first->second);
  }
  return first->first;
}

Result<std::vector<Link>> read_links(const std::filesystem::path& path, const Network& nodes) {
  std::map<Ends, size_t> lines;
  const Columns columns{.required = {"from", "to", "price_per_gb", "capacity_mbps", "latency_ms"},
                        .most_rows = kMaxLinks};
  return read_items<Link>(path, columns, [&](const Row& row) -> Result<Link> {
    Link link;
    RM_ASSIGN(std::tie(link.from, link.to), new_ends(row, nodes, lines));
    RM_ASSIGN(link.price_per_gb, row.number("price_per_gb", 0, kMaxPricePerGb));
    RM_ASSIGN(link.capacity_mbps, row.number("capacity_mbps", 0, kMaxMbps));
    RM_ASSIGN(link.latency_ms, row.number("latency_ms", 0, kMaxLatencyMs));
    return link;
  });
}

Result<std::vector<Session>> read_sessions(const std::filesystem::path& path, const Network& nodes) {
  std::map<Ends, size_t> lines;
  const Columns columns{
      .required = {"from", "to", "mbps", "z"}, .optional = {"unit", "surplus"}, .most_rows = kMaxSessions};
  return read_items<Session>(path, columns, [&](const Row& row) -> Result<Session> {
    Session session;
    RM_ASSIGN(std::tie(session.from, session.to), new_ends(row, nodes, lines));
    for (const NodeId end : {session.from, session.to}) {
      if (nodes.is_relay(end)) return row.fault("'{}' is a relay; a session joins two sites", nodes.node(end).name);
    }
    RM_ASSIGN(session.mbps, row.number("mbps", 0, kMaxMbps));
    RM_ASSIGN(session.z, row.whole_number("z", kMaxZ));
    RM_ASSIGN(const size_t unit, row.choice("unit", {"relay", "carrier"}));
    session.unit = static_cast<FailureUnit>(unit);
    RM_ASSIGN(const size_t surplus, row.choice("surplus", {"full", "standby"}));
    session.surplus = static_cast<Surplus>(surplus);
    return session;
  });
}

}  // namespace

Result<NodeId> node_in(const Row& row, std::string_view column, const Network& network) {
  if (const auto id = network.find_node(row.text(column))) return *id;
  return row.fault("{} is '{:.128}', which is not an id in nodes.csv; check its spelling and letter case", column,
                   row.text(column));
}

Result<Network> load_network(const std::filesystem::path& folder) {
  if (std::error_code error; !std::filesystem::is_directory(folder, error)) {
    return fail("{} is not a folder; give the folder that holds nodes.csv, links.csv and sessions.csv",
                folder.string());
  }
  RM_ASSIGN(std::vector<Node> nodes, read_nodes(folder / "nodes.csv"));
  const Network nodes_alone(nodes, {}, {});
  RM_ASSIGN(std::vector<Link> links, read_links(folder / "links.csv", nodes_alone));
  RM_ASSIGN(std::vector<Session> sessions, read_sessions(folder / "sessions.csv", nodes_alone));
  return Network(std::move(nodes), std::move(links), std::move(sessions));
}

}  // namespace relaymesh::network
