#include "admin/enrolment.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "io/address.h"
#include "network/network_files.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::admin {
namespace {

using network::Enrolment;
using network::Map;
using network::Network;
using network::Row;

/// Errors never quote the cell, where someone may have pasted a private key.
Result<std::vector<crypto::PublicKey>> keys_in(const Row& row, std::map<crypto::PublicKey, size_t>& lines) {
  std::vector<crypto::PublicKey> keys;
  std::istringstream words{std::string(row.text("public_keys"))};
  for (std::string word; words >> word;) {
    const std::optional<crypto::PublicKey> key = node::parse_public_key(word);
    if (!key) {
      return row.fault(
          "public_keys must hold what `relaymesh key show` prints: 64 hexadecimal digits for each key, "
          "with spaces between");
    }
    if (const auto [first, fresh] = lines.emplace(*key, row.line()); !fresh) {
      return row.fault("the key {} is already on line {}; each node makes its own", word, first->second);
    }
    keys.push_back(*key);
  }
  if (keys.size() > network::kMaxAcceptedKeys)
    return row.fault("a node may have {} keys at most", network::kMaxAcceptedKeys);
  return keys;
}

Result<Enrolment> enrolment_in(const Row& row, bool is_relay, std::map<crypto::PublicKey, size_t>& key_lines) {
  enum State : size_t { kActive, kDraining, kRevoked };
  RM_ASSIGN(const size_t state, row.choice("state", {"active", "draining", "revoked"}));
  Enrolment enrolment{.address = std::string(row.text("address")), .draining = state == kDraining};
  const Result<io::HostPort> address = io::parse_host_port(enrolment.address);
  if (!address || address->port == 0 || enrolment.address.size() > network::kMaxAddressBytes) {
    return row.fault("address must be host:port, where the node's neighbours reach it");
  }
  if (enrolment.draining && !is_relay) return row.fault("only a relay can drain; remove a bank's sessions instead");
  if (state == kRevoked) return enrolment;
  RM_ASSIGN(enrolment.keys, keys_in(row, key_lines));
  if (enrolment.keys.empty()) return row.fault("public_keys is empty; give the node's key, or set state to revoked");
  return enrolment;
}

/// In the order of the network's nodes.
Result<std::vector<Enrolment>> read_enrolments(const std::filesystem::path& path, const Network& network) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return fail("there is no {}. A map needs it, with the columns id,address,public_keys and a row for each node",
                path.string());
  }
  RM_ASSIGN(const auto table,
            network::Table::read(path, {.required = {"id", "address", "public_keys"}, .optional = {"state"}}));
  std::vector<Enrolment> enrolments(network.nodes().size());
  std::map<crypto::PublicKey, size_t> key_lines;
  std::map<std::string, size_t> address_lines;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(const NodeId id, network::node_in(row, "id", network));
    Enrolment& enrolment = enrolments[index(id)];
    if (!enrolment.address.empty()) {
      return row.fault("'{}' is already on line {}; put all its keys in one cell", row.text("id"),
                       address_lines.at(enrolment.address));
    }
    RM_ASSIGN(enrolment, enrolment_in(row, network.is_relay(id), key_lines));
    if (const auto [first, fresh] = address_lines.emplace(enrolment.address, row.line()); !fresh) {
      return row.fault("the address {} is already on line {}; give each node its own", first->first, first->second);
    }
  }
  for (size_t place = 0; place < enrolments.size(); ++place) {
    if (!enrolments[place].address.empty()) continue;
    return fail("{} has no row for '{}'; add its address and public key", path.string(), network.nodes()[place].name);
  }
  return enrolments;
}

/// Gives each of the network's nodes its id in the map, and fills `nodes` in that order.
Result<std::vector<NodeId>> place_nodes(const Network& network, const Network& previous,
                                        std::vector<network::Node>& nodes) {
  nodes = previous.nodes();
  std::vector<NodeId> ids;
  for (const network::Node& node : network.nodes()) {
    const NodeId id = previous.find_node(node.name).value_or(static_cast<NodeId>(nodes.size()));
    if (!previous.has(id)) nodes.push_back(node);
    if (nodes[index(id)].kind != node.kind)
      return fail("'{}' cannot change its kind; enrol it under a new id", node.name);
    nodes[index(id)] = node;
    ids.push_back(id);
  }
  if (nodes.size() > network::kMaxNodes) {
    return fail("with those that have left, the map would hold over {} nodes; reuse their ids", network::kMaxNodes);
  }
  return ids;
}

/// In a fixed order, so that sorting a spreadsheet changes no plan.
template <typename Item>
std::vector<Item> renumbered(std::vector<Item> items, const std::vector<NodeId>& ids) {
  for (Item& item : items) std::tie(item.from, item.to) = std::pair(ids[index(item.from)], ids[index(item.to)]);
  std::ranges::sort(items, {}, [](const Item& item) { return std::pair(item.from, item.to); });
  return items;
}

Status remember_former_keys(Map& map, const Map& previous) {
  for (size_t place = 0; place < previous.enrolments.size(); ++place) {
    const Enrolment& before = previous.enrolments[place];
    Enrolment& after = map.enrolments[place];
    after.former_keys = before.former_keys;
    after.former_keys.insert(after.former_keys.end(), before.keys.begin(), before.keys.end());
    std::erase_if(after.former_keys, [&](const auto& key) { return std::ranges::count(after.keys, key) > 0; });
    if (after.former_keys.size() > network::kMaxFormerKeys) {
      return fail("'{}' has had over {} keys; enrol it under a new id", map.network.nodes()[place].name,
                  network::kMaxFormerKeys);
    }
  }
  return {};
}

}  // namespace

Result<Map> build_map(const std::filesystem::path& folder, const Map& previous) {
  RM_ASSIGN(const Network network, network::load_network(folder));
  RM_ASSIGN(std::vector<Enrolment> enrolments, read_enrolments(folder / "enrolments.csv", network));
  std::vector<network::Node> nodes;
  RM_ASSIGN(const std::vector<NodeId> ids, place_nodes(network, previous.network, nodes));

  Map map{.version = previous.version + 1, .enrolments = std::vector<Enrolment>(nodes.size())};
  map.network = Network(std::move(nodes), renumbered(network.links(), ids), renumbered(network.sessions(), ids));
  for (size_t row = 0; row < ids.size(); ++row) map.enrolments[index(ids[row])] = std::move(enrolments[row]);
  RM_TRY(remember_former_keys(map, previous));
  return map;
}

}  // namespace relaymesh::admin
