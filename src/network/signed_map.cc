#include "network/signed_map.h"

#include <numeric>
#include <unordered_set>

#include "base/codec_parts.h"
#include "base/extensions.h"
#include "network/network_files.h"
#include "network/session_entry.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kMagic = "RMMAP";
constexpr uint8_t kFormat = 2;
constexpr std::string_view kPurposeOfFormat1 = "relaymesh map";
constexpr std::string_view kPurpose = "relaymesh map root";
constexpr size_t kEnvelopeBytes = kMagic.size() + 1 + sizeof(crypto::PublicKey) + sizeof(crypto::Signature);
constexpr size_t kSaltBytes = 16;

/// The root lists a hash of each part. After these two comes one for each node.
enum PartPlace : uint8_t { kPricedLinks, kAllSessions, kFirstNode };

/// The rows of one part, or of all that were read.
struct Rows {
  std::vector<Link> links;
  std::vector<Session> sessions;
  std::vector<Contract> contracts;
};

std::vector<size_t> parts_in_view(const std::vector<Node>& nodes, NodeId node) {
  if (node == kOutsider) return {};
  if (nodes[index(node)].kind == NodeKind::kRelay) return {kFirstNode + index(node)};
  return {kPricedLinks, kFirstNode + index(node)};
}

std::vector<Rows> split_into_parts(const Network& network) {
  std::vector<Rows> parts(kFirstNode + network.nodes().size());
  parts[kPricedLinks].links = network.links();
  parts[kAllSessions] = {.sessions = network.sessions(), .contracts = network.contracts()};
  for (Link link : network.links()) {
    link.price_per_gb = 0;
    for (const NodeId end : {link.from, link.to}) {
      if (network.is_relay(end)) parts[kFirstNode + index(end)].links.push_back(link);
    }
  }
  for (const Session& session : network.sessions()) {
    for (const NodeId end : {session.from, session.to}) parts[kFirstNode + index(end)].sessions.push_back(session);
  }
  return parts;
}

/// The salt keeps a node from testing guesses at a part that it lacks against the hash in the root.
Bytes write_part(const Rows& rows, const SessionEntries& entries, const crypto::Key& salt) {
  Writer out;
  write_list(out.raw(ByteView(salt).first(kSaltBytes)), rows.links, write_record<Link>);
  write_list(out, rows.sessions, [&](Writer& to, const Session& session) {
    write_record(to, session);
    to.blob(entries.by_session.at({session.from, session.to}));
  });
  write_list(out, rows.contracts, write_record<Contract>);
  return out.take();
}

bool read_part(ByteView part, Rows& rows, SessionEntries& entries) {
  Reader in(part);
  in.raw(kSaltBytes);
  std::ranges::move(read_list(in, kMaxLinks, read_record<Link>), std::back_inserter(rows.links));
  for (size_t left = in.count(kMaxSessions); left > 0 && in.ok(); --left) {
    const Session& session = rows.sessions.emplace_back(read_record<Session>(in));
    entries.by_session[{session.from, session.to}] = to_bytes(in.blob(kMaxSessionEntryBytes));
  }
  std::ranges::move(read_list(in, kMaxNodes, read_record<Contract>), std::back_inserter(rows.contracts));
  skip_extensions(in);
  return in.ok();
}

bool names_differ(const std::vector<Node>& nodes) {
  std::unordered_set<std::string_view> names;
  return std::ranges::all_of(nodes, [&](const Node& node) { return names.insert(node.name).second; });
}

/// Whether each link or session joins two different nodes that it may, and no pair is there twice.
template <typename Item, typename MayJoin>
bool pairs_are_valid(const std::vector<Item>& items, MayJoin may_join) {
  std::vector<uint32_t> pairs;
  pairs.reserve(items.size());
  for (const Item& item : items) {
    if (item.from == item.to || !may_join(item.from) || !may_join(item.to)) return false;
    pairs.push_back(index(item.from) << 16 | index(item.to));
  }
  std::ranges::sort(pairs);
  return std::ranges::adjacent_find(pairs) == pairs.end();
}

tl::unexpected<Error> malformed() {
  return fail("the map is malformed or past a limit; make it again with `relaymesh map sign`");
}

tl::unexpected<Error> altered() {
  return fail("the map's signature does not match: it is unsigned, cut short or altered");
}

Result<Map> with_network(Map map, std::vector<Node> nodes, Rows rows) {
  const auto is_node = [&](NodeId id) { return index(id) < nodes.size(); };
  const auto is_site = [&](NodeId id) { return is_node(id) && nodes[index(id)].kind == NodeKind::kSite; };
  if (map.enrolments.size() != nodes.size() || !names_differ(nodes) || !pairs_are_valid(rows.links, is_node) ||
      !pairs_are_valid(rows.sessions, is_site)) {
    return malformed();
  }
  map.network = Network(std::move(nodes), std::move(rows.links), std::move(rows.sessions), std::move(rows.contracts));
  return map;
}

/// Format 1 did not say why a key was withdrawn. A node that has no key now is all that tells.
void explain_former_keys(Enrolment& enrolment, uint64_t version) {
  enrolment.is_format_1 = true;
  if (enrolment.has_left()) {
    enrolment.parting_keys = enrolment.former_keys;
  } else if (enrolment.keys.empty()) {
    for (const crypto::PublicKey& key : enrolment.former_keys) enrolment.revocations.push_back({key, version});
  }
}

Result<Map> read_format_1(ByteView body) {
  Reader in(body);
  Map map{.version = in.varint()};
  std::vector<Node> nodes = read_list(in, kMaxNodes, read_bare<Node>);
  Rows rows{read_list(in, kMaxLinks, read_bare<Link>), read_list(in, kMaxSessions, read_bare<Session>)};
  map.enrolments = read_list(in, kMaxNodes, read_bare<Enrolment>);
  if (!in.finished()) return malformed();
  for (Enrolment& enrolment : map.enrolments) explain_former_keys(enrolment, map.version);
  return with_network(std::move(map), std::move(nodes), std::move(rows));
}

/// `rest` follows the root: whose view this is, and its parts.
Result<Map> read_format_2(ByteView root, Reader& rest) {
  Reader in(root);
  Map map{.version = in.varint(),
          .mesh = std::string(in.text(kMaxNameBytes)),
          .signed_at = read_seconds(in),
          .wire_version = static_cast<uint32_t>(in.varint(UINT32_MAX)),
          .salted_planning_digest = in.array<32>()};
  std::vector<Node> nodes = read_list(in, kMaxNodes, read_record<Node>);
  map.enrolments = read_list(in, kMaxNodes, read_record<Enrolment>);
  map.entries.accepted = read_list(in, 2 * kMaxSessions, [](Reader& from) { return from.array<16>(); });
  const auto hashes = read_list(in, kFirstNode + kMaxNodes, [](Reader& from) { return from.array<32>(); });
  skip_extensions(in);
  if (!in.ok() || hashes.size() != kFirstNode + nodes.size() || !std::ranges::is_sorted(map.entries.accepted)) {
    return malformed();
  }

  std::vector<size_t> present(hashes.size());
  std::iota(present.begin(), present.end(), 0);
  if (const uint64_t holder = rest.varint(index(kOutsider) + 1); holder > 0) {
    const auto node = static_cast<NodeId>(holder - 1);
    if (node != kOutsider && index(node) >= nodes.size()) return altered();
    map.view_of = node;
    present = parts_in_view(nodes, node);
  }
  Rows rows;
  for (const size_t place : present) {
    const ByteView part = rest.blob(rest.remaining());
    if (crypto::sha256(part) != hashes[place]) return altered();
    // In a whole map, the nodes' parts only repeat the first two.
    if ((map.view_of || place < kFirstNode) && !read_part(part, rows, map.entries)) return malformed();
  }
  if (!rest.finished()) return altered();
  return with_network(std::move(map), std::move(nodes), std::move(rows));
}

/// With no `operator_keys`, any signer will do.
Result<Map> read_map(ByteView signed_map, std::optional<std::span<const crypto::PublicKey>> operator_keys) {
  Reader in(signed_map);
  if (as_text(in.raw(kMagic.size())) != kMagic) return fail("this is not a signed relaymesh map");
  const auto format = in.fixed<uint8_t>();
  if (format != 1 && format != kFormat) {
    return fail("the map is in format {}, and this program reads only formats 1 and {}", format, kFormat);
  }
  const auto signer = in.array<32>();
  const auto signature = in.array<64>();
  const ByteView root = format == 1 ? in.rest() : in.blob(in.remaining());
  const crypto::Digest digest = crypto::sha256(root);
  if (!in.ok() || !crypto::verify(signer, format == 1 ? kPurposeOfFormat1 : kPurpose, digest, signature)) {
    return altered();
  }
  if (operator_keys && std::ranges::count(*operator_keys, signer) == 0) {
    return fail("the map is signed by {}, which is not the operator's key", to_hex(signer));
  }
  RM_ASSIGN(Map map, format == 1 ? read_format_1(root) : read_format_2(root, in));
  map.root = digest;
  map.signer = signer;
  if (operator_keys) map.operator_keys.assign(operator_keys->begin(), operator_keys->end());
  return map;
}

}  // namespace

Bytes sign_map(const Map& map, const crypto::Identity& operator_key) {
  const SessionEntries entries = sign_entries(map, operator_key);
  const crypto::Digest planning = planning_digest(map);
  const auto salt = [&](ByteView context) {
    return crypto::derive_key(operator_key.seed(), "relaymesh map salt", context);
  };
  Writer parts;
  std::vector<crypto::Digest> hashes;
  for (const Rows& rows : split_into_parts(map.network)) {
    const Bytes part =
        write_part(rows, entries, salt(Writer().raw(planning).varint(map.version).varint(hashes.size()).view()));
    hashes.push_back(crypto::sha256(part));
    parts.blob(part);
  }

  const auto write_raw = [](Writer& to, const auto& bytes) { to.raw(bytes); };
  Writer root;
  write_seconds(root.varint(map.version).text(map.mesh), map.signed_at);
  write_list(root.varint(map.wire_version).raw(salt(planning)), map.network.nodes(), write_record<Node>);
  write_list(root, map.enrolments, write_record<Enrolment>);
  write_list(root, entries.accepted, write_raw);
  write_list(root, hashes, write_raw);

  Writer out;
  out.raw(as_bytes(kMagic)).fixed(kFormat).raw(operator_key.public_key());
  out.raw(operator_key.sign(kPurpose, crypto::sha256(root.view())));
  return out.blob(root.view()).varint(0).raw(parts.view()).take();
}

Result<Map> verify_map(ByteView signed_map, std::span<const crypto::PublicKey> operator_keys) {
  return read_map(signed_map, operator_keys);
}

Result<Map> inspect_map(ByteView signed_map) { return read_map(signed_map, std::nullopt); }

MapViews::MapViews(MapPtr map, Buffer signed_map) : map_(std::move(map)), whole_(std::move(signed_map)) {
  if (!map_->salted_planning_digest) return;
  const Buffer& whole = whole_;
  Reader in(whole.view());
  const auto offset = [&] { return whole.size() - in.remaining(); };
  in.raw(kEnvelopeBytes);
  in.blob(in.remaining());
  head_ = whole.slice(0, offset());
  for (in.varint(); in.remaining() > 0;) {
    const size_t start = offset();
    in.blob(in.remaining());
    parts_.push_back(whole.slice(start, offset() - start));
  }
}

std::vector<Buffer> MapViews::pieces(NodeId node) const {
  if (!map_->salted_planning_digest || (map_->view_of && node != kOutsider)) return {whole_};
  std::vector<Buffer> pieces{head_, Buffer::copy_of(Writer().varint(index(node) + 1).view())};
  for (const size_t place : parts_in_view(map_->network.nodes(), node)) pieces.push_back(parts_[place]);
  return pieces;
}

Status check_succession(const Map& current, const Map& next) {
  if (!current.mesh.empty() && next.mesh != current.mesh && !next.mesh.empty()) {
    return fail("the map is of the mesh '{}', and this is '{}'", next.mesh, current.mesh);
  }
  const bool binds = next.operator_keys.empty() || std::ranges::count(next.operator_keys, current.signer) > 0;
  if (binds && next.version == current.version && next.root != current.root) {
    return fail(
        "the map is stale: another map of version {} is in use. Sign version {} with --previous set to that one",
        next.version, next.version + 1);
  }
  if (binds && next.version <= current.version) {
    return fail("the map is stale: its version is {}, and version {} is in use", next.version, current.version);
  }
  const std::vector<Node>& before = current.network.nodes();
  const std::vector<Node>& after = next.network.nodes();
  for (size_t id = 0; id < (binds ? before.size() : std::min(before.size(), after.size())); ++id) {
    if (id >= after.size() || after[id].name != before[id].name || after[id].kind != before[id].kind) {
      return fail("map version {} does not keep {} in its place; sign it with --previous set to version {}",
                  next.version, before[id].name, current.version);
    }
  }
  return {};
}

std::set<NodeId> closed_relays(const Map& map) {
  std::set<NodeId> closed;
  for (size_t place = 0; place < map.enrolments.size(); ++place) {
    const auto id = static_cast<NodeId>(place);
    if (map.network.is_relay(id) && (map.enrolment(id).draining || map.enrolment(id).keys.empty())) closed.insert(id);
  }
  return closed;
}

crypto::Digest planning_digest(const Map& map) {
  Writer out;
  write_list(out, map.network.nodes(), write_record<Node>);
  write_list(out, map.network.links(), write_record<Link>);
  write_list(out, map.network.sessions(), write_record<Session>);
  write_list(out, map.network.contracts(), write_record<Contract>);
  write_list(out, closed_relays(map), [&](Writer& to, NodeId relay) {
    to.varint(index(relay)).varint(map.enrolment(relay).keys.empty() ? 0 : 1);
  });
  return crypto::sha256(out.view());
}

crypto::Digest advice_digest(const Map& map) {
  return map.salted_planning_digest ? *map.salted_planning_digest : planning_digest(map);
}

}  // namespace relaymesh::network
