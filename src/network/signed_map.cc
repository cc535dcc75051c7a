#include "network/signed_map.h"

#include <cmath>
#include <unordered_set>

#include "base/codec.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kMagic = "RMMAP";
constexpr uint8_t kFormatVersion = 1;
constexpr std::string_view kPurpose = "relaymesh map";
constexpr size_t kMaxTextBytes = 1024;
constexpr size_t kMaxIds = std::numeric_limits<uint16_t>::max();

void write_network(Writer& out, const Network& network) {
  out.varint(network.nodes().size());
  for (const Node& node : network.nodes()) {
    out.text(node.name).varint(static_cast<uint8_t>(node.kind)).text(node.carrier).text(node.region);
    out.real(node.capacity_mbps);
  }
  out.varint(network.links().size());
  for (const Link& link : network.links()) {
    out.varint(index(link.from)).varint(index(link.to));
    out.real(link.price_per_gb).real(link.capacity_mbps).real(link.latency_ms);
  }
  out.varint(network.sessions().size());
  for (const Session& session : network.sessions()) {
    out.varint(index(session.from)).varint(index(session.to)).real(session.mbps).varint(session.z);
    out.varint(static_cast<uint8_t>(session.unit)).varint(static_cast<uint8_t>(session.surplus));
  }
}

void write_keys(Writer& out, const std::vector<crypto::PublicKey>& keys) {
  out.varint(keys.size());
  for (const crypto::PublicKey& key : keys) out.raw(key);
}

std::vector<crypto::PublicKey> read_keys(Reader& in, size_t most) {
  std::vector<crypto::PublicKey> keys(in.count(most));
  for (crypto::PublicKey& key : keys) key = in.array<32>();
  return keys;
}

double read_amount(Reader& in) {
  const double amount = in.real();
  in.require(std::isfinite(amount) && amount >= 0);
  return amount;
}

std::vector<Node> read_nodes(Reader& in) {
  std::vector<Node> nodes(in.count(kMaxIds));
  std::unordered_set<std::string_view> names;
  for (Node& node : nodes) {
    node.name = in.text(kMaxTextBytes);
    node.kind = static_cast<NodeKind>(in.varint(1));
    node.carrier = in.text(kMaxTextBytes);
    node.region = in.text(kMaxTextBytes);
    node.capacity_mbps = read_amount(in);
    in.require(!node.name.empty() && names.insert(node.name).second);
  }
  return nodes;
}

/// Reads a list of links or sessions, each between two different nodes and no pair twice.
template <typename Item, typename ReadRest>
std::vector<Item> read_pairs(Reader& in, size_t nodes, ReadRest read_rest) {
  constexpr size_t kLeastItemBytes = 13;
  std::vector<Item> items(in.count(in.remaining() / kLeastItemBytes));
  std::vector<uint32_t> pairs;
  pairs.reserve(items.size());
  for (Item& item : items) {
    const uint64_t from = in.varint();
    const uint64_t to = in.varint();
    if (!in.require(from < nodes && to < nodes && from != to)) return {};
    item.from = static_cast<NodeId>(from);
    item.to = static_cast<NodeId>(to);
    pairs.push_back(from << 16 | to);
    read_rest(item);
  }
  std::ranges::sort(pairs);
  in.require(std::ranges::adjacent_find(pairs) == pairs.end());
  return items;
}

Result<Map> read_body(ByteView body) {
  Reader in(body);
  Map map;
  map.version = in.varint();
  std::vector<Node> nodes = read_nodes(in);
  auto links = read_pairs<Link>(in, nodes.size(), [&](Link& link) {
    link.price_per_gb = read_amount(in);
    link.capacity_mbps = read_amount(in);
    link.latency_ms = read_amount(in);
  });
  auto sessions = read_pairs<Session>(in, nodes.size(), [&](Session& session) {
    session.mbps = read_amount(in);
    session.z = in.varint(kMaxIds);
    session.unit = static_cast<FailureUnit>(in.varint(1));
    session.surplus = static_cast<Surplus>(in.varint(1));
    in.require(nodes[index(session.from)].kind == NodeKind::kSite && nodes[index(session.to)].kind == NodeKind::kSite);
  });
  map.enrolments.resize(nodes.size());
  for (Enrolment& enrolment : map.enrolments) {
    enrolment.address = in.text(kMaxTextBytes);
    enrolment.keys = read_keys(in, kMaxAcceptedKeys);
    enrolment.former_keys = read_keys(in, kMaxFormerKeys);
    enrolment.draining = in.varint(1) == 1;
  }
  if (!in.finished()) return fail("the map is malformed; build it again with `relaymesh map build`");
  map.network = Network(std::move(nodes), std::move(links), std::move(sessions));
  return map;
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

Bytes sign_map(const Map& map, const crypto::Identity& operator_key) {
  Writer body;
  body.varint(map.version);
  write_network(body, map.network);
  for (const Enrolment& enrolment : map.enrolments) {
    body.text(enrolment.address);
    write_keys(body, enrolment.keys);
    write_keys(body, enrolment.former_keys);
    body.varint(enrolment.draining ? 1 : 0);
  }
  Writer out;
  out.raw(as_bytes(kMagic)).fixed(kFormatVersion).raw(operator_key.public_key());
  return out.raw(operator_key.sign(kPurpose, crypto::sha256(body.view()))).raw(body.view()).take();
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
      return fail("map version {} does not keep {} in its place; build it with --previous set to version {}",
                  next.version, before[id].name, current.version);
    }
  }
  return {};
}

crypto::Digest planning_digest(const Map& map) {
  Writer out;
  write_network(out, map.network);
  for (const Enrolment& enrolment : map.enrolments) out.varint(enrolment.draining || enrolment.keys.empty() ? 1 : 0);
  return crypto::sha256(out.view());
}

}  // namespace relaymesh::network
