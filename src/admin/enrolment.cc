#include "admin/enrolment.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "admin/tombstones.h"
#include "io/address.h"
#include "network/network_files.h"
#include "network/session_entry.h"
#include "network/signed_map.h"
#include "node/key_file.h"

namespace relaymesh::admin {
namespace {

using network::Enrolment;
using network::Map;
using network::Network;
using network::Row;

using Keys = std::vector<crypto::PublicKey>;

bool has(const Keys& keys, const crypto::PublicKey& key) { return std::ranges::count(keys, key) > 0; }

/// A row of enrolments.csv.
struct Entry {
  Enrolment enrolment;
  /// What the operator says of keys that are no longer accepted.
  Keys revoked;
  Keys retired;
  size_t line = 0;
};

/// Errors never quote the cell, where someone may have pasted a private key.
Result<Keys> keys_in(const Row& row, std::string_view column, std::map<crypto::PublicKey, size_t>& lines) {
  Keys keys;
  std::istringstream words{std::string(row.text(column))};
  for (std::string word; words >> word;) {
    const std::optional<crypto::PublicKey> key = node::parse_public_key(word);
    if (!key) {
      return row.fault(
          "{} must hold what `relaymesh key show` prints: 64 hexadecimal digits for each key, with spaces between",
          column);
    }
    if (const auto [first, fresh] = lines.emplace(*key, row.line()); !fresh) {
      return row.fault("the key {} is already on line {}; a key belongs to one node, and in one cell", word,
                       first->second);
    }
    keys.push_back(*key);
  }
  return keys;
}

Result<Entry> entry_in(const Row& row, bool is_relay, std::map<crypto::PublicKey, size_t>& key_lines) {
  using enum network::NodeState;
  RM_ASSIGN(const network::NodeState state, network::state_in(row, is_relay));
  Entry entry{
      {.address = std::string(row.text("address")), .draining = state == kDraining, .closing = state == kClosing}};
  entry.line = row.line();
  Enrolment& enrolment = entry.enrolment;
  const Result<io::HostPort> address = io::parse_host_port(enrolment.address);
  if (!address || address->port == 0 || enrolment.address.size() > network::kMaxAddressBytes) {
    return row.fault("address must be host:port, where the node's neighbours reach it");
  }
  RM_ASSIGN(entry.revoked, keys_in(row, "revoked_keys", key_lines));
  RM_ASSIGN(entry.retired, keys_in(row, "retired_keys", key_lines));
  if (state == kRevoked) return entry;
  RM_ASSIGN(enrolment.keys, keys_in(row, "public_keys", key_lines));
  if (enrolment.keys.empty()) return row.fault("public_keys is empty; give the node's key, or set state to revoked");
  if (enrolment.keys.size() > network::kMaxAcceptedKeys) {
    return row.fault("a node may have {} keys at most", network::kMaxAcceptedKeys);
  }
  return entry;
}

/// In the order of the network's nodes.
Result<std::vector<Entry>> read_entries(const std::filesystem::path& path, const Network& network) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return fail("there is no {}. A map needs it, with the columns id,address,public_keys and a row for each node",
                path.string());
  }
  RM_ASSIGN(const auto table, network::read_enrolment_table(path));
  std::vector<Entry> entries(network.nodes().size());
  std::map<crypto::PublicKey, size_t> key_lines;
  std::map<std::string, size_t> address_lines;
  for (const Row& row : table.rows()) {
    RM_ASSIGN(const NodeId id, network::node_in(row, "id", network));
    Entry& entry = entries[index(id)];
    if (entry.line != 0) {
      return row.fault("'{}' is already on line {}; put all its keys in one cell", row.text("id"), entry.line);
    }
    RM_ASSIGN(entry, entry_in(row, network.is_relay(id), key_lines));
    if (const auto [first, fresh] = address_lines.emplace(entry.enrolment.address, row.line()); !fresh) {
      return row.fault("the address {} is already on line {}; give each node its own", first->first, first->second);
    }
  }
  for (size_t place = 0; place < entries.size(); ++place) {
    if (entries[place].line != 0) continue;
    return fail("{} has no row for '{}'; add its address and public key", path.string(), network.nodes()[place].name);
  }
  return entries;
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
    return fail("with those that have left, the map would hold over {} nodes; reuse the ids of relays",
                network::kMaxNodes);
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

/// A key that goes with none of the node's others staying was not rotated out, so it may have been stolen.
Keys keys_to_revoke(const Entry& entry, const Enrolment& before) {
  const Enrolment& after = entry.enrolment;
  const bool rotated = std::ranges::any_of(before.keys, [&](const auto& key) { return has(after.keys, key); });
  Keys keys = entry.revoked;
  if (!rotated && !after.has_left()) keys.insert(keys.end(), before.keys.begin(), before.keys.end());
  return keys;
}

/// The entry's enrolment, with what became of the keys that the node had.
Result<Enrolment> with_history(const Entry& entry, const Enrolment& before, const Map& map) {
  Enrolment after = entry.enrolment;
  after.former_keys = before.former_keys;
  after.former_keys.insert(after.former_keys.end(), before.keys.begin(), before.keys.end());
  std::erase_if(after.former_keys, [&](const auto& key) { return has(after.keys, key); });
  if (after.former_keys.size() > network::kMaxFormerKeys) {
    return fail("has had over {} keys; enrol it under a new id", network::kMaxFormerKeys);
  }
  if (after.has_left()) after.parting_keys = before.has_left() ? before.parting_keys : before.keys;
  after.revocations = before.revocations;
  for (const crypto::PublicKey& key : keys_to_revoke(entry, before)) {
    // A first map, as after an export, has no history to check against.
    if (!has(after.former_keys, key) && map.version > 1)
      return fail("never had the key {} in revoked_keys", to_hex(key));
    if (after.revocation(key) == nullptr) after.revocations.push_back({key, map.version, map.signed_at});
  }
  std::erase_if(after.revocations, [&](const network::Revocation& revocation) {
    return has(after.keys, revocation.key) || has(entry.retired, revocation.key);
  });
  return after;
}

/// Peers keep a bank's batches under its id, and would hand them to whoever holds it next.
Status keep_one_firm(const Enrolment& before, const Enrolment& after) {
  if (!after.has_left() && before.has_left() &&
      std::ranges::none_of(before.parting_keys, [&](const auto& key) { return has(after.keys, key); })) {
    return fail(
        "names a bank that has left, and whoever has that id can read its batches. Give a new firm a new id. The same "
        "firm returns with a key that it held when it left. To revoke one, set state to revoked and list it in "
        "revoked_keys");
  }
  return {};
}

/// Only the operator knows whether a key that 0.2.0 withdrew was stolen, and receipts under it depend on that.
Status check_old_keys_are_explained(const Entry& entry, const Enrolment& before) {
  if (!before.is_format_1 || entry.enrolment.has_left()) return {};
  std::vector<std::string> unexplained;
  for (const crypto::PublicKey& key : before.former_keys) {
    if (!has(entry.enrolment.keys, key) && !has(entry.retired, key) && !has(entry.revoked, key))
      unexplained.push_back(to_hex(key));
  }
  if (unexplained.empty()) return {};
  return fail(
      "once had {}, and the previous map does not say why not now. List each key in the column retired_keys if it "
      "was rotated out or lost, or in revoked_keys if it may have been stolen",
      fmt::join(unexplained, " "));
}

Result<std::vector<Enrolment>> enrol(const std::vector<Entry>& entries, const std::vector<network::Node>& nodes,
                                     const Map& previous, const Map& map) {
  std::vector<Enrolment> enrolments;
  for (size_t place = 0; place < entries.size(); ++place) {
    const bool is_new = place >= previous.enrolments.size();
    const Enrolment before = is_new ? Enrolment() : previous.enrolments[place];
    Result<Enrolment> after = with_history(entries[place], before, map);
    Status sound = after.map([](const Enrolment&) {});
    if (after && !is_new && nodes[place].kind == network::NodeKind::kSite)
      sound =
          keep_one_firm(before, *after).and_then([&] { return check_old_keys_are_explained(entries[place], before); });
    if (!sound) {
      return fail("enrolments.csv:{}: '{}' {}", entries[place].line, nodes[place].name, sound.error().message);
    }
    enrolments.push_back(std::move(*after));
  }
  return enrolments;
}

}  // namespace

Result<Map> build_map(const std::filesystem::path& folder, const Map& previous, WallTime now) {
  if (previous.view_of)
    return fail("the previous map is only a node's view; `relaymesh map fetch` saves the whole one");
  RM_ASSIGN(const Network network, network::load_network(folder));
  RM_ASSIGN(std::vector<Entry> rows, read_entries(folder / "enrolments.csv", network));
  std::vector<network::Node> nodes;
  RM_ASSIGN(const std::vector<NodeId> ids, place_nodes(network, previous.network, nodes));
  std::vector<Entry> entries(nodes.size());
  for (size_t row = 0; row < ids.size(); ++row) {
    Entry& entry = entries[index(ids[row])] = std::move(rows[row]);
    const bool has_left = previous.network.has(ids[row]) && previous.enrolment(ids[row]).has_left();
    // A row that only names stolen keys brings nobody back.
    if (has_left && entry.enrolment.keys.empty() && !entry.revoked.empty() &&
        network.neighbours(static_cast<NodeId>(row)).empty())
      entry.enrolment.address.clear();
  }

  Map map{
      .version = previous.version + 1, .mesh = previous.mesh, .signed_at = now, .wire_version = previous.wire_version};
  RM_ASSIGN(map.enrolments, enrol(entries, nodes, previous, map));
  std::vector<network::Session> sessions = renumbered(network.sessions(), ids);
  for (network::Session& session : sessions) {
    session.closing = session.closing || map.enrolment(session.from).closing || map.enrolment(session.to).closing;
  }
  map.network = Network(std::move(nodes), renumbered(network.links(), ids), std::move(sessions), network.contracts());
  map.lineage = previous.lineage;
  map.entries = network::inherit_entries(previous, map.network);
  RM_TRY(add_tombstones(map, previous, folder / kEndsFolder));
  return map;
}

}  // namespace relaymesh::admin
