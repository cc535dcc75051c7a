#include "network/signed_map.h"

#include <unordered_set>

#include "base/codec_parts.h"
#include "network/network_files.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kMagic = "RMMAP";
constexpr uint8_t kFormatVersion = 1;
constexpr std::string_view kPurpose = "relaymesh map";

void write_network(Writer& out, const Network& network) {
  write_list(out, network.nodes(), [](Writer& to, const Node& node) {
    write_enum(to.text(node.name), node.kind);
    to.text(node.carrier).text(node.region).real(node.capacity_mbps);
  });
  write_list(out, network.links(), [](Writer& to, const Link& link) {
    to.varint(index(link.from)).varint(index(link.to));
    to.real(link.price_per_gb).real(link.capacity_mbps).real(link.latency_ms);
  });
  write_list(out, network.sessions(), [](Writer& to, const Session& session) {
    to.varint(index(session.from)).varint(index(session.to)).real(session.mbps).varint(session.z);
    write_enum(to, session.unit);
    write_enum(to, session.surplus);
  });
}

void write_key(Writer& out, const crypto::PublicKey& key) { out.raw(key); }
crypto::PublicKey read_key(Reader& in) { return in.array<32>(); }

double read_up_to(Reader& in, double most) {
  const double amount = read_amount(in);
  in.require(amount <= most);
  return amount;
}

Node read_node_row(Reader& in) {
  return {.name = std::string(in.text(kMaxNameBytes)),
          .kind = read_enum(in, NodeKind::kRelay),
          .carrier = std::string(in.text(kMaxNameBytes)),
          .region = std::string(in.text(kMaxNameBytes)),
          .capacity_mbps = read_up_to(in, kMaxMbps)};
}

Link read_link(Reader& in) {
  return {.from = read_node(in),
          .to = read_node(in),
          .price_per_gb = read_up_to(in, kMaxPricePerGb),
          .capacity_mbps = read_up_to(in, kMaxMbps),
          .latency_ms = read_up_to(in, kMaxLatencyMs)};
}

Session read_session(Reader& in) {
  return {.from = read_node(in),
          .to = read_node(in),
          .mbps = read_up_to(in, kMaxMbps),
          .z = static_cast<uint32_t>(in.varint(kMaxZ)),
          .unit = read_enum(in, FailureUnit::kCarrier),
          .surplus = read_enum(in, Surplus::kStandby)};
}

Enrolment read_enrolment(Reader& in) {
  return {.address = std::string(in.text(kMaxAddressBytes)),
          .keys = read_list(in, kMaxAcceptedKeys, read_key),
          .former_keys = read_list(in, kMaxFormerKeys, read_key),
          .draining = in.varint(1) == 1};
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

Result<Map> read_body(ByteView body) {
  Reader in(body);
  const uint64_t version = in.varint();
  std::vector<Node> nodes = read_list(in, kMaxNodes, read_node_row);
  std::vector<Link> links = read_list(in, kMaxLinks, read_link);
  std::vector<Session> sessions = read_list(in, kMaxSessions, read_session);
  std::vector<Enrolment> enrolments = read_list(in, kMaxNodes, read_enrolment);
  const auto is_node = [&](NodeId id) { return index(id) < nodes.size(); };
  const auto is_site = [&](NodeId id) { return is_node(id) && nodes[index(id)].kind == NodeKind::kSite; };
  if (!in.finished() || enrolments.size() != nodes.size() || !names_differ(nodes) || !pairs_are_valid(links, is_node) ||
      !pairs_are_valid(sessions, is_site)) {
    return fail("the map is malformed or past a limit; make it again with `relaymesh map sign`");
  }
  return Map{version, Network(std::move(nodes), std::move(links), std::move(sessions)), std::move(enrolments)};
}

struct Envelope {
  crypto::PublicKey signer{};
  ByteView body;
};

Result<Envelope> open_envelope(ByteView signed_map) {
  Reader in(signed_map);
  if (as_text(in.raw(kMagic.size())) != kMagic) return fail("this is not a signed relaymesh map");
  if (const auto format = in.fixed<uint8_t>(); format != kFormatVersion) {
    return fail("the map is in format {}, and this program reads only format {}", format, kFormatVersion);
  }
  const auto signer = in.array<32>();
  const auto signature = in.array<64>();
  const ByteView body = in.rest();
  if (!in.ok() || !crypto::verify(signer, kPurpose, crypto::sha256(body), signature)) {
    return fail("the map's signature does not match: it is unsigned, cut short or altered");
  }
  return Envelope{signer, body};
}

}  // namespace

Bytes map_body(const Map& map) {
  Writer body;
  body.varint(map.version);
  write_network(body, map.network);
  write_list(body, map.enrolments, [](Writer& to, const Enrolment& enrolment) {
    write_list(to.text(enrolment.address), enrolment.keys, write_key);
    write_list(to, enrolment.former_keys, write_key);
    to.varint(enrolment.draining ? 1 : 0);
  });
  return body.take();
}

Bytes sign_map_body(ByteView body, const crypto::Identity& operator_key) {
  Writer out;
  out.raw(as_bytes(kMagic)).fixed(kFormatVersion).raw(operator_key.public_key());
  return out.raw(operator_key.sign(kPurpose, crypto::sha256(body))).raw(body).take();
}

Bytes sign_map(const Map& map, const crypto::Identity& operator_key) {
  return sign_map_body(map_body(map), operator_key);
}

Result<Map> verify_map(ByteView signed_map, std::span<const crypto::PublicKey> operator_keys) {
  RM_ASSIGN(const Envelope envelope, open_envelope(signed_map));
  if (std::ranges::find(operator_keys, envelope.signer) == operator_keys.end()) {
    return fail("the map is signed by {}, which is not the operator's key", to_hex(envelope.signer));
  }
  return read_body(envelope.body);
}

Result<Map> inspect_map(ByteView signed_map) {
  RM_ASSIGN(const Envelope envelope, open_envelope(signed_map));
  return read_body(envelope.body);
}

Status check_succession(const Map& current, const Map& next) {
  if (next.version <= current.version) {
    return fail("the map is stale: its version is {}, and version {} is in use", next.version, current.version);
  }
  const std::vector<Node>& before = current.network.nodes();
  const std::vector<Node>& after = next.network.nodes();
  for (size_t id = 0; id < before.size(); ++id) {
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
  write_network(out, map.network);
  write_list(out, closed_relays(map), write_enum<NodeId>);
  return crypto::sha256(out.view());
}

}  // namespace relaymesh::network
