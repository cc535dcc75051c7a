#include "network/signed_map.h"

#include <numeric>
#include <unordered_set>

#include "base/codec_parts.h"
#include "base/extensions.h"
#include "network/final_statement.h"
#include "network/network_files.h"
#include "network/session_entry.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kMagic = "RMMAP";
/// For a map with one signature and no handover, which 0.3.3 reads too.
constexpr uint8_t kLoneFormat = 2;
constexpr uint8_t kQuorumFormat = 3;
constexpr uint32_t kWireVersionOfQuorums = 5;
constexpr std::string_view kPurposeOfFormat1 = "relaymesh map";
constexpr size_t kSaltBytes = 16;

/// The root lists a hash of each part. After these two comes one for each node.
enum PartPlace : uint8_t { kPricedLinks, kAllSessions, kFirstNode };
enum PartTag : uint8_t { kTombstones = 1 };

/// The rows of one part, or of all that were read.
struct Rows {
  std::vector<Link> links;
  std::vector<Session> sessions;
  std::vector<Contract> contracts;
  std::vector<Tombstone> tombstones;
};

std::vector<size_t> parts_in_view(const std::vector<Node>& nodes, NodeId node) {
  if (node == kOutsider) return {};
  if (nodes[index(node)].kind == NodeKind::kRelay) return {kFirstNode + index(node)};
  return {kPricedLinks, kFirstNode + index(node)};
}

std::vector<Rows> split_into_parts(const Map& map) {
  const Network& network = map.network;
  std::vector<Rows> parts(kFirstNode + network.nodes().size());
  parts[kPricedLinks].links = network.links();
  parts[kAllSessions] = {
      .sessions = network.sessions(), .contracts = network.contracts(), .tombstones = map.tombstones};
  for (Link link : network.links()) {
    link.price_per_gb = 0;
    for (const NodeId end : {link.from, link.to}) {
      if (network.is_relay(end)) parts[kFirstNode + index(end)].links.push_back(link);
    }
  }
  for (Session session : network.sessions()) {
    // Only the allocator needs it, and a gateway starts a session again when its record changes.
    session.gb_per_month.reset();
    for (const NodeId end : {session.from, session.to}) parts[kFirstNode + index(end)].sessions.push_back(session);
  }
  for (const Tombstone& ended : map.tombstones) {
    for (const NodeId end : {ended.from, ended.to}) parts[kFirstNode + index(end)].tombstones.push_back(ended);
  }
  return parts;
}

/// The salt keeps a node from testing guesses at a part that it lacks against the hash in the root.
Bytes write_part(const Rows& rows, const SessionEntries& entries, ByteView salt) {
  Writer out;
  write_list(out.raw(salt.first(kSaltBytes)), rows.links, write_record<Link>);
  write_list(out, rows.sessions, [&](Writer& to, const Session& session) {
    write_record(to, session);
    to.blob(entries.by_session.at({session.from, session.to}));
  });
  write_list(out, rows.contracts, write_record<Contract>);
  if (!rows.tombstones.empty())
    write_extension(out, kTombstones, [&](Writer& to) { write_list(to, rows.tombstones, write_tombstone); });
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
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == kTombstones) rows.tombstones = read_list(value, value.remaining(), read_tombstone);
  });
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
  const auto is_sound = [&](const Tombstone& one) {
    return one.from != one.to && is_site(one.from) && is_site(one.to) && one.version <= map.version;
  };
  const auto is_misplaced = [](const Tombstone& one, const Tombstone& next) { return one.key() >= next.key(); };
  if (!std::ranges::all_of(rows.tombstones, is_sound) ||
      std::ranges::adjacent_find(rows.tombstones, is_misplaced) != rows.tombstones.end()) {
    return malformed();
  }
  map.tombstones = std::move(rows.tombstones);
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
Result<Map> read_root_and_parts(ByteView root, Reader& rest) {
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
  return with_network(std::move(map), std::move(nodes), std::move(rows));
}

/// All that comes before the holder and the parts.
struct Envelope {
  uint8_t format = 0;
  std::vector<Approval> approvals;
  ByteView lineage;
  ByteView root;
};

Result<Envelope> read_envelope(Reader& in) {
  if (as_text(in.raw(kMagic.size())) != kMagic) return fail("this is not a signed relaymesh map");
  Envelope envelope{in.fixed<uint8_t>()};
  if (envelope.format < 1 || envelope.format > kQuorumFormat) {
    return fail("the map is in format {}, and this program reads only formats 1 to {}", envelope.format, kQuorumFormat);
  }
  if (envelope.format == kQuorumFormat) {
    envelope.approvals = read_approvals(in);
    envelope.lineage = in.blob(in.remaining());
  } else {
    envelope.approvals = {{in.array<32>(), in.array<64>()}};
  }
  envelope.root = envelope.format == 1 ? in.rest() : in.blob(in.remaining());
  if (!in.ok()) return altered();
  return envelope;
}

Status read_lineage_into(Map& map, ByteView bytes) {
  Reader in(bytes);
  map.lineage = read_lineage(in, map.version);
  if (!in.finished()) return altered();
  if (!map.lineage.empty() && map.lineage.handovers.back().version == map.version) {
    map.lineage.handovers.back().root = map.root;
    map.lineage.handovers.back().approvals = map.approvals;
  }
  return {};
}

/// With no `trusted`, any signers will do.
Result<Map> read_map(ByteView signed_map, const OperatorKeys* trusted) {
  Reader in(signed_map);
  RM_ASSIGN(Envelope envelope, read_envelope(in));
  // The signatures cover the version and the mesh, which begin the root. The rest is read once they hold.
  Reader start(envelope.root);
  Map signed_for{.version = start.varint(),
                 .mesh = std::string(start.text(kMaxNameBytes)),
                 .root = crypto::sha256(envelope.root),
                 .approvals = std::move(envelope.approvals)};
  if (envelope.format == kQuorumFormat) RM_TRY(read_lineage_into(signed_for, envelope.lineage));
  Ballot ballot = Ballot::of(signed_for.mesh, signed_for.version, signed_for.root, signed_for.lineage);
  if (envelope.format == 1) ballot.purpose = kPurposeOfFormat1;
  if (!ballot.is_signed_by_all(signed_for.approvals)) return altered();
  if (trusted != nullptr) RM_TRY(check_authority(signed_for, *trusted));

  RM_ASSIGN(Map map, envelope.format == 1 ? read_format_1(envelope.root) : read_root_and_parts(envelope.root, in));
  map.is_format_3 = envelope.format == kQuorumFormat;
  if (map.is_format_3 && !map.view_of && !in.finished()) in.require(!in.blob(in.remaining()).empty());
  if (!in.finished()) return altered();
  map.root = signed_for.root;
  map.approvals = std::move(signed_for.approvals);
  map.lineage = std::move(signed_for.lineage);
  if (trusted != nullptr) map.operator_keys = *trusted;
  return map;
}

/// A sound whole map that is not in format 1, in pieces that view its bytes.
struct Layout {
  ByteView root;
  std::vector<ByteView> parts;
  ByteView enclosure;

  Layout(ByteView signed_map, const Map& map) {
    Reader in(signed_map);
    root = read_envelope(in).value().root;
    for (in.varint(); parts.size() < kFirstNode + map.enrolments.size();) parts.push_back(in.blob(in.remaining()));
    if (!in.finished()) enclosure = in.blob(in.remaining());
  }
};

/// What the signatures cover.
struct Contents {
  Bytes root;
  std::vector<Bytes> parts;
};

template <typename SaltOf>
Contents write_contents(const Map& map, const SessionEntries& entries, const crypto::Digest& planning, SaltOf salt_of) {
  Contents contents;
  for (const Rows& rows : split_into_parts(map)) {
    contents.parts.push_back(write_part(rows, entries, salt_of(contents.parts.size())));
  }
  Writer root;
  write_seconds(root.varint(map.version).text(map.mesh), map.signed_at);
  write_list(root.varint(map.wire_version).raw(planning), map.network.nodes(), write_record<Node>);
  write_list(root, map.enrolments, write_record<Enrolment>);
  write_list(root, entries.accepted, [](Writer& to, const SessionEntries::Digest& digest) { to.raw(digest); });
  write_list(root, contents.parts, [](Writer& to, const Bytes& part) { to.raw(crypto::sha256(part)); });
  contents.root = root.take();
  return contents;
}

Bytes write_whole(const Map& map, std::span<const Approval> approvals, ByteView root, const auto& parts,
                  ByteView enclosure) {
  Writer out;
  out.raw(as_bytes(kMagic));
  if (approvals.size() == 1 && map.lineage.empty() && enclosure.empty()) {
    out.fixed(kLoneFormat).raw(approvals[0].key).raw(approvals[0].signature);
  } else {
    Writer lineage;
    write_lineage(lineage, map.lineage, map.version);
    write_approvals(out.fixed(kQuorumFormat), approvals);
    out.blob(lineage.view());
  }
  out.blob(root).varint(0);
  for (const auto& part : parts) out.blob(part);
  if (!enclosure.empty()) out.blob(enclosure);
  return out.take();
}

Result<Approval> approve(const Map& map, const crypto::Digest& root, const crypto::Signer& signer) {
  const Ballot ballot = Ballot::of(map.mesh, map.version, root, map.lineage);
  RM_ASSIGN(const crypto::Signature signature, signer.sign(ballot.purpose, ballot.digest));
  return Approval{signer.public_key(), signature};
}

Result<Map> inspect_whole_map(ByteView signed_map) {
  RM_ASSIGN(Map map, inspect_map(signed_map));
  if (map.view_of) return fail("this is only a node's view of the map; give the whole one");
  if (!map.salted_planning_digest)
    return fail("the map is in format 1, which has one signature; sign the next version");
  return map;
}

}  // namespace

Result<Bytes> sign_map(const Map& map, const crypto::Signer& signer, const crypto::Key& secret) {
  RM_ASSIGN(const SessionEntries entries, sign_entries(map, signer));
  const crypto::Digest planning = planning_digest(map);
  const auto salt = [&](ByteView context) { return crypto::derive_key(secret, "relaymesh map salt", context); };
  const Contents contents = write_contents(map, entries, salt(planning), [&](size_t place) {
    return salt(Writer().raw(planning).varint(map.version).varint(place).view());
  });
  RM_ASSIGN(const Approval approval, approve(map, crypto::sha256(contents.root), signer));
  return write_whole(map, {&approval, 1}, contents.root, contents.parts, {});
}

Bytes sign_map(const Map& map, const crypto::Identity& operator_key) {
  return sign_map(map, crypto::Signer(operator_key), operator_key.seed()).value();
}

Result<Bytes> countersign_map(ByteView signed_map, const crypto::Signer& signer) {
  RM_ASSIGN(Map map, inspect_whole_map(signed_map));
  RM_TRY(check_has_not_signed(map, signer.public_key()));
  if (map.approvals.size() == kMaxApprovals) return fail("a map holds {} signatures at most", kMaxApprovals);
  RM_ASSIGN(map.approvals.emplace_back(), approve(map, map.root, signer));
  const Layout layout(signed_map, map);
  return write_whole(map, map.approvals, layout.root, layout.parts, layout.enclosure);
}

Result<Bytes> with_enclosure(ByteView signed_map, ByteView enclosure) {
  RM_ASSIGN(const Map map, inspect_whole_map(signed_map));
  const Layout layout(signed_map, map);
  return write_whole(map, map.approvals, layout.root, layout.parts, enclosure);
}

Bytes without_enclosure(ByteView signed_map) { return with_enclosure(signed_map, {}).value_or(to_bytes(signed_map)); }

ByteView enclosure_of(ByteView signed_map) {
  const Result<Map> map = inspect_whole_map(signed_map);
  return map ? Layout(signed_map, *map).enclosure : ByteView();
}

Status check_nothing_is_hidden(ByteView signed_map) {
  RM_ASSIGN(const Map map, inspect_whole_map(signed_map));
  const Layout layout(signed_map, map);
  if (std::ranges::any_of(layout.parts, [](ByteView part) { return part.size() < kSaltBytes; })) return malformed();
  const Contents shown =
      write_contents(map, map.entries, advice_digest(map), [&](size_t place) { return layout.parts[place]; });
  if (std::ranges::equal(shown.root, layout.root) && entries_match_sessions(map)) return {};
  return fail("the map tells some node more than can be shown here. Either a newer relaymesh made it, or it is forged");
}

Result<Map> verify_map(ByteView signed_map, const OperatorKeys& operator_keys) {
  return read_map(signed_map, &operator_keys);
}

Result<Map> inspect_map(ByteView signed_map) { return read_map(signed_map, nullptr); }

MapViews::MapViews(MapPtr map, Buffer signed_map) : map_(std::move(map)), whole_(std::move(signed_map)) {
  if (!map_->salted_planning_digest) return;
  const Buffer& whole = whole_;
  Reader in(whole.view());
  const auto offset = [&] { return whole.size() - in.remaining(); };
  std::ignore = read_envelope(in);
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

uint32_t wire_version_needed(const Map& map) {
  constexpr uint32_t kWireVersionOfChannels = 5;
  return std::max({map.wire_version, map.is_format_3 ? kWireVersionOfQuorums : 0,
                   map.network.has_named_channels() ? kWireVersionOfChannels : 0});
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
