#include "network/network_files.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <set>
#include <sstream>

#include "base/channel_id.h"
#include "network/price_sheet.h"
#include "network/records.h"
#include "network/spelling.h"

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

/// The items of a cell, which has spaces between them.
Result<std::vector<std::string>> list_in(const Row& row, std::string_view column, size_t most = kMaxListItems) {
  std::istringstream words{std::string(row.text(column))};
  std::vector<std::string> items{std::istream_iterator<std::string>(words), {}};
  if (items.size() > most) return row.fault("{} has over {} items", column, most);
  for (const std::string& item : items) {
    const auto is_barred = [](unsigned char c) { return std::iscntrl(c) != 0 || c == ',' || c == ';'; };
    if (item.size() > kMaxListItemBytes || std::ranges::any_of(item, is_barred)) {
      return row.fault("{} holds '{:.40}'; give short names, with only spaces between them", column, item);
    }
  }
  return items;
}

/// An item that matches no relay is most likely misspelt, and would let the session go where it must not.
Result<std::vector<std::string>> policy_items_in(const Row& row, std::string_view column, const Network& network,
                                                 std::set<std::string>& known) {
  RM_ASSIGN(std::vector<std::string> items, list_in(row, column));
  for (const std::string& item : items) {
    const auto is_match = [&](const Node& node) { return node.kind == NodeKind::kRelay && matches(node, item); };
    if (!known.insert(item).second) continue;
    if (std::ranges::none_of(network.nodes(), is_match)) {
      return row.fault("{} has '{}', which matches no relay; give a tag of nodes.csv, carrier:NAME or region:NAME",
                       column, item);
    }
    for (const Node& node : network.nodes()) {
      if (node.kind != NodeKind::kRelay || is_match(node) || !matches_in_any_spelling(node, item)) continue;
      return row.fault(
          "{} has '{}', which '{}' has in another letter case or punctuation in nodes.csv; spell it one way", column,
          item, node.name);
    }
  }
  return items;
}

/// Refuses a second spelling of a carrier, which would count as another carrier that fails apart.
class CarrierSpellings {
 public:
  Status add(const Row& row, const std::string& carrier) {
    const auto& [spelt, line] = first_.try_emplace(plain_spelling(carrier), carrier, row.line()).first->second;
    if (spelt == carrier) return {};
    return row.fault(
        "carrier is '{}', but '{}' on line {}; spell it one way, or if they are two carriers, give them names that "
        "differ in more than letter case and punctuation",
        carrier, spelt, line);
  }

 private:
  std::map<std::string, std::pair<std::string, size_t>> first_;
};

Result<std::vector<Node>> read_nodes(const std::filesystem::path& path) {
  std::map<std::string, size_t> lines;
  CarrierSpellings carriers;
  const Columns columns{
      .required = {"id", "kind", "carrier", "region", "capacity_mbps"}, .optional = {"tags"}, .most_rows = kMaxNodes};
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
    if (node.kind == NodeKind::kRelay) RM_TRY(carriers.add(row, node.carrier));
    RM_ASSIGN(node.region, name_in(row, "region"));
    RM_ASSIGN(node.capacity_mbps, row.number("capacity_mbps", 0, kMaxMbps));
    RM_ASSIGN(node.tags, list_in(row, "tags"));
    if (std::ranges::any_of(node.tags, [](const std::string& tag) { return tag.find(':') != std::string::npos; })) {
      return row.fault("a tag may not hold ':', which is for carrier:NAME and region:NAME");
    }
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

Columns link_columns(const PriceSheet& sheet) {
  if (sheet.empty()) return {{"from", "to", "price_per_gb", "capacity_mbps", "latency_ms"}, {}, kMaxLinks};
  return {{"from", "to", "capacity_mbps", "latency_ms"}, {"price_per_gb"}, kMaxLinks};
}

Result<Link> link_in(const Row& row, const Network& nodes, const PriceSheet& sheet, std::map<Ends, size_t>& lines) {
  Link link;
  RM_ASSIGN(std::tie(link.from, link.to), new_ends(row, nodes, lines));
  if (sheet.empty() || !row.text("price_per_gb").empty()) {
    RM_ASSIGN(link.price_per_gb, row.number("price_per_gb", 0, kMaxPricePerGb));
  } else if (const std::optional<double> quoted = sheet.price_of(nodes, link)) {
    link.price_per_gb = *quoted;
  } else {
    return row.fault("the link has no price, and prices.csv has none of '{}' from '{}' to '{}'",
                     carrier_of(nodes, link), nodes.node(link.from).region, nodes.node(link.to).region);
  }
  RM_ASSIGN(link.capacity_mbps, row.number("capacity_mbps", 0, kMaxMbps));
  RM_ASSIGN(link.latency_ms, row.number("latency_ms", 0, kMaxLatencyMs));
  return link;
}

Result<std::vector<Link>> read_links(const std::filesystem::path& folder, const Network& nodes) {
  RM_ASSIGN(const PriceSheet sheet, PriceSheet::load(folder, nodes));
  std::map<Ends, size_t> lines;
  return read_items<Link>(folder / "links.csv", link_columns(sheet),
                          [&](const Row& row) { return link_in(row, nodes, sheet, lines); });
}

/// By name, so that sorting the file changes no map.
Result<std::vector<Contract>> read_contracts(const std::filesystem::path& path, const Network& nodes) {
  if (is_absent(path)) return std::vector<Contract>();
  const auto carriers = carriers_of(nodes);
  std::map<std::string, size_t> lines;
  const auto contract_in = [&](const Row& row) -> Result<Contract> {
    Contract contract{std::string(row.text("carrier"))};
    if (!carriers.contains(contract.carrier))
      return row.fault("carrier is '{:.128}', which no relay in nodes.csv has", contract.carrier);
    if (const auto [first, fresh] = lines.emplace(contract.carrier, row.line()); !fresh) {
      return row.fault("'{}' is already on line {}; give its whole commit in one row", contract.carrier, first->second);
    }
    RM_ASSIGN(const Figure commit, row.figure("commit_dollars_per_month"));
    if (commit.value < 0 || commit.value > kMaxDollarsPerMonth)
      return row.fault("the commit must be from 0 to {:g} dollars", kMaxDollarsPerMonth);
    contract.commit_dollars_per_month = commit.value;
    return contract;
  };
  RM_ASSIGN(auto contracts,
            read_items<Contract>(path, {{"carrier", "commit_dollars_per_month"}, {}, kMaxNodes}, contract_in));
  std::ranges::sort(contracts, {}, &Contract::carrier);
  return contracts;
}

Result<std::vector<std::string>> channels_in(const Row& row, const Session& session, const Network& nodes) {
  RM_ASSIGN(std::vector<std::string> names, list_in(row, "channels", kMaxChannels));
  std::ranges::sort(names);
  if (const auto twice = std::ranges::adjacent_find(names); twice != names.end())
    return row.fault("channels has '{}' twice; keep one", *twice);
  for (const std::string& name : names) {
    if (!is_channel_name(name)) return row.fault("channels has '{}'; a name is {}", name, kChannelNameRule);
    for (const NodeId end : {session.from, session.to}) {
      const std::string label = PeerChannel(nodes.node(end).name, name).label();
      if (nodes.find_node(label))
        return row.fault("channel '{}' would share its hot folders with the node '{}'; rename it", name, label);
    }
  }
  return names;
}

/// Those of the session's channels that the column names.
Result<std::vector<std::string>> marked_in(const Row& row, std::string_view column, const Session& session) {
  RM_ASSIGN(const std::vector<std::string> names, list_in(row, column, kMaxChannels));
  for (const std::string& name : names) {
    if (!session.has_channel(name)) return row.fault("{} has '{}'; list that in the column channels too", column, name);
  }
  std::vector<std::string> marked = session.channels;
  std::erase_if(marked, [&](const std::string& name) { return std::ranges::count(names, name) == 0; });
  return marked;
}

Result<std::vector<Session>> read_sessions(const std::filesystem::path& path, const Network& nodes) {
  std::map<Ends, size_t> lines;
  std::set<std::string> known_items;
  const Columns columns{.required = {"from", "to", "mbps", "z"},
                        .optional = {"unit", "surplus", "state", "only", "avoid", "channels", "gb_per_month",
                                     "stoppable", "instant", "max_ms"},
                        .most_rows = kMaxSessions,
                        .telltales = {"carrier", "standby", "closing", "revoked"}};
  return read_items<Session>(path, columns, [&](const Row& row) -> Result<Session> {
    Session session;
    RM_ASSIGN(std::tie(session.from, session.to), new_ends(row, nodes, lines));
    for (const NodeId end : {session.from, session.to}) {
      if (nodes.is_relay(end)) return row.fault("'{}' is a relay; a session joins two sites", nodes.node(end).name);
    }
    RM_ASSIGN(session.mbps, row.number("mbps", 0, kMaxMbps));
    if (!row.text("gb_per_month").empty()) {
      RM_ASSIGN(session.gb_per_month, row.number("gb_per_month", 0, kMaxGbPerMonth));
    }
    if (!row.text("max_ms").empty()) {
      RM_ASSIGN(session.max_ms, row.number("max_ms", 0, kMaxLatencyMs));
    }
    RM_ASSIGN(session.z, row.whole_number("z", kMaxZ));
    RM_ASSIGN(const size_t unit, row.choice("unit", {"relay", "carrier"}));
    session.unit = static_cast<FailureUnit>(unit);
    RM_ASSIGN(const size_t surplus, row.choice("surplus", {"full", "standby"}));
    session.surplus = static_cast<Surplus>(surplus);
    RM_ASSIGN(const size_t state, row.choice("state", {"active", "closing"}));
    session.closing = state == 1;
    RM_ASSIGN(session.policy.only, policy_items_in(row, "only", nodes, known_items));
    RM_ASSIGN(session.policy.avoid, policy_items_in(row, "avoid", nodes, known_items));
    RM_ASSIGN(session.channels, channels_in(row, session, nodes));
    RM_ASSIGN(session.instant, marked_in(row, "instant", session));
    RM_ASSIGN(const auto stoppable, marked_in(row, "stoppable", session));
    std::ranges::set_union(stoppable, session.instant, std::back_inserter(session.stoppable));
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
  RM_ASSIGN(std::vector<Link> links, read_links(folder, nodes_alone));
  RM_ASSIGN(std::vector<Session> sessions, read_sessions(folder / "sessions.csv", nodes_alone));
  RM_ASSIGN(std::vector<Contract> contracts, read_contracts(folder / "contracts.csv", nodes_alone));
  return Network(std::move(nodes), std::move(links), std::move(sessions), std::move(contracts));
}

Result<Candidates> load_candidates(const std::filesystem::path& path, const std::filesystem::path& folder,
                                   const Network& network) {
  RM_ASSIGN(const PriceSheet sheet, PriceSheet::load(folder, network));
  Columns columns = link_columns(sheet);
  columns.optional.emplace_back("dollars_per_month");
  RM_ASSIGN(const Table table, Table::read(path, columns));
  Candidates candidates;
  std::map<Ends, size_t> lines;
  std::map<Ends, size_t> places;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(const Link link, link_in(row, network, sheet, lines));
    if (network.find_link(link.from, link.to)) {
      ++candidates.known_links;
      continue;
    }
    const auto [place, fresh] = places.emplace(std::minmax(link.from, link.to), candidates.pairs.size());
    Candidate& pair = fresh ? candidates.pairs.emplace_back() : candidates.pairs[place->second];
    pair.links.push_back(link);
    if (row.text("dollars_per_month").empty()) continue;
    RM_ASSIGN(const double fee, row.number("dollars_per_month", 0, kMaxDollarsPerMonth));
    pair.dollars_per_month += fee;
  }
  return candidates;
}

bool matches_in_any_spelling(Node node, std::string_view item) {
  node.carrier = plain_spelling(node.carrier);
  node.region = plain_spelling(node.region);
  for (std::string& tag : node.tags) tag = plain_spelling(tag);
  const size_t name_start = item.find(':') + 1;
  const std::string kind = boost::to_lower_copy(std::string(item.substr(0, name_start)));
  return matches(node, kind + plain_spelling(item.substr(name_start)));
}

bool is_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

std::set<std::string, std::less<>> carriers_of(const Network& network) {
  std::set<std::string, std::less<>> carriers;
  for (const Node& node : network.nodes()) {
    if (node.kind == NodeKind::kRelay && !node.carrier.empty()) carriers.insert(node.carrier);
  }
  return carriers;
}

Result<Table> read_enrolment_table(const std::filesystem::path& path) {
  return Table::read(path, {.required = {"id", "address", "public_keys"},
                            .optional = {"state", "revoked_keys", "retired_keys"},
                            .telltales = {"revoked", "draining", "closing"},
                            .never_twice = {"state"}});
}

Result<NodeState> state_in(const Row& row, bool is_relay) {
  RM_ASSIGN(const size_t place, row.choice("state", {"active", "draining", "revoked", "closing"}));
  const auto state = static_cast<NodeState>(place);
  if (state == NodeState::kDraining && !is_relay)
    return row.fault("only a relay can drain; a bank's state may be closing");
  if (state == NodeState::kClosing && is_relay)
    return row.fault("only a bank can close; a relay's state may be draining");
  return state;
}

Result<std::vector<NodeState>> load_states(const std::filesystem::path& folder, const Network& network) {
  std::vector<NodeState> states(network.nodes().size());
  const std::filesystem::path path = folder / "enrolments.csv";
  if (is_absent(path)) return states;
  RM_ASSIGN(const Table table, read_enrolment_table(path));
  std::map<NodeId, size_t> lines;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(const NodeId node, node_in(row, "id", network));
    if (const auto [first, fresh] = lines.emplace(node, row.line()); !fresh) {
      return row.fault("'{}' is already on line {}; keep one of them", row.text("id"), first->second);
    }
    RM_ASSIGN(states[index(node)], state_in(row, network.is_relay(node)));
  }
  return states;
}

}  // namespace relaymesh::network
