#include "link/core/handshake.h"

#include "base/extensions.h"
#include "link/core/packet.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMacBytes = std::tuple_size_v<crypto::ShortMac>;
constexpr size_t kSignatureBytes = std::tuple_size_v<crypto::Signature>;
constexpr uint64_t kLeastBytes = 16 * 1024;
constexpr uint64_t kMostBytes = 192 << 20;

enum class HandshakeField : uint8_t {
  kSuccession = 1,
  kLink = 2,
  kSeenAt = 3,
  kBehindNat = 4,
  kTerse = 5,
  kPadding = 127
};

crypto::ShortMac mac_of(ByteView bytes, const crypto::Key& pair_secret) {
  return crypto::short_mac(crypto::derive_key(pair_secret, "relaymesh link handshake 1"), bytes);
}

}  // namespace

Bytes Handshake::transcript() const {
  Writer out;
  out.fixed(kHandshakePacket).fixed(static_cast<uint8_t>(step));
  out.fixed(static_cast<uint16_t>(from)).fixed(static_cast<uint16_t>(to)).varint(oldest_version).varint(newest_version);
  out.fixed(member).fixed(nonce).raw(cookie).fixed(standing.incarnation).fixed(standing.member);
  if (greets()) {
    out.raw(greeting.share).fixed(greeting.incarnation);
    out.varint(std::clamp(greeting.window_bytes, kLeastBytes, kMostBytes));
    out.varint(std::clamp(greeting.buffer_bytes, kLeastBytes, kMostBytes));
  }
  return out.take();
}

Datagrams Handshake::encode(const crypto::Key& pair_secret) const {
  Writer out;
  out.raw(transcript());
  if (is_signed()) out.raw(signature);
  if (succession) write_extension(out, HandshakeField::kSuccession, [&](Writer& value) { value.raw(*succession); });
  if (link) write_extension(out, HandshakeField::kLink, [&](Writer& value) { value.fixed(*link); });
  if (seen_at) write_extension(out, HandshakeField::kSeenAt, [&](Writer& value) { value.raw(*seen_at); });
  if (is_behind_nat) write_extension(out, HandshakeField::kBehindNat, [](Writer&) {});
  if (is_terse) write_extension(out, HandshakeField::kTerse, [](Writer&) {});
  if (const size_t size = out.view().size() + 2 + kMacBytes; greets() && size < kLeastDatagramBytes + 2) {
    const Bytes padding(kLeastDatagramBytes - std::min(size, kLeastDatagramBytes));
    write_extension(out, HandshakeField::kPadding, [&](Writer& value) { value.raw(padding); });
  }
  const crypto::ShortMac mac = mac_of(out.view(), pair_secret);
  return Datagrams::one(Buffer::copy_of(out.raw(mac).view()));
}

std::optional<Handshake> Handshake::decode(ByteView datagram) {
  if (datagram.size() < kMacBytes || datagram.size() > kSafeDatagramBytes) return std::nullopt;
  Reader in(datagram.first(datagram.size() - kMacBytes));
  in.require(in.fixed<uint8_t>() == kHandshakePacket);
  Handshake said{.step = static_cast<Step>(in.varint(static_cast<uint8_t>(Step::kRenewal))),
                 .from = NodeId{in.fixed<uint16_t>()},
                 .to = NodeId{in.fixed<uint16_t>()},
                 .oldest_version = static_cast<uint32_t>(in.varint(UINT32_MAX)),
                 .newest_version = static_cast<uint32_t>(in.varint(UINT32_MAX)),
                 .member = in.fixed<wire::Member>(),
                 .nonce = in.fixed<uint64_t>(),
                 .cookie = in.array<kMacBytes>(),
                 .standing = {in.fixed<uint64_t>(), in.fixed<wire::Member>()}};
  if (said.greets()) {
    said.greeting = {.share = in.array<32>(),
                     .incarnation = in.fixed<uint64_t>(),
                     .window_bytes = in.varint(kMostBytes),
                     .buffer_bytes = in.varint(kMostBytes)};
    in.require(said.greeting.incarnation != 0);
    in.require(std::min(said.greeting.window_bytes, said.greeting.buffer_bytes) >= kLeastBytes);
  }
  if (said.is_signed()) said.signature = in.array<kSignatureBytes>();
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == static_cast<uint64_t>(HandshakeField::kSuccession)) said.succession = value.array<kSignatureBytes>();
    if (tag == static_cast<uint64_t>(HandshakeField::kLink)) said.link = value.fixed<uint64_t>();
    if (tag == static_cast<uint64_t>(HandshakeField::kSeenAt)) said.seen_at = value.array<kMacBytes>();
    if (tag == static_cast<uint64_t>(HandshakeField::kBehindNat)) said.is_behind_nat = true;
    if (tag == static_cast<uint64_t>(HandshakeField::kTerse)) said.is_terse = true;
  });
  if (!in.finished()) return std::nullopt;
  return said;
}

bool Handshake::is_authentic(ByteView datagram, const crypto::Key& pair_secret) {
  return datagram.size() >= kMacBytes &&
         crypto::equal_secrets(mac_of(datagram.first(datagram.size() - kMacBytes), pair_secret),
                               datagram.last(kMacBytes));
}

Bytes transcript_of(const Handshake& hello, const Handshake& welcome) {
  return Writer().blob(hello.transcript()).blob(welcome.transcript()).take();
}

Bytes succession_of(NodeId node, Process process) {
  return Writer().fixed(static_cast<uint16_t>(node)).fixed(process.incarnation).fixed(process.member).take();
}

bool is_proof_of_group(NodeId node, const crypto::PublicKey& key, const crypto::Signature& succession) {
  return crypto::verify(key, kSuccessionPurpose, succession_of(node, kEveryLoneProcess), succession);
}

crypto::Key link_key(const crypto::Key& agreed, ByteView transcript, NodeId sender) {
  return crypto::derive_key(agreed, "relaymesh link key 1", Writer().varint(index(sender)).raw(transcript).view());
}

}  // namespace relaymesh::io
