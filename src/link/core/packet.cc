#include "link/core/packet.h"

#include <boost/container/static_vector.hpp>
#include <cstring>

#include "base/extensions.h"

namespace relaymesh::io {
namespace {

constexpr size_t kHeadBytes = 4;
static_assert(kHeadBytes + crypto::Siv::kOverheadBytes == kPacketOverheadBytes);
static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kNumberSpan = uint64_t{1} << 29;
/// One key seals this much of the stream, so that a number fits the nonce and no key wears out.
constexpr int kEraBits = 36;
constexpr uint64_t kMostOffset = uint64_t{1} << 62;
constexpr uint64_t kMostHeldUs = 60'000'000;

enum class Field : uint8_t { kPing = 1, kAnswer = 2, kClose = 3, kMove = 4, kPadding = 127 };

crypto::Siv era_cipher(const crypto::Key& secret, uint64_t era) {
  return crypto::Siv(crypto::derive_key(secret, "relaymesh link era 1", Writer().varint(era).view()));
}

/// The number is lowest, since the cipher keeps only the low half of a nonce apart from its tag.
uint64_t nonce_of(PacketHead head, size_t datagram_bytes) {
  constexpr uint64_t kNumberMask = (uint64_t{1} << 40) - 1;
  return (head.number & kNumberMask) | uint64_t{datagram_bytes} << 40 | uint64_t{head.kind} << 56;
}

uint32_t word_of(PacketHead head) { return static_cast<uint32_t>(head.number << 3 | head.kind); }

void write_head(PacketHead head, MutableBytes datagram) {
  const uint32_t word = word_of(head);
  std::memcpy(datagram.data(), &word, kHeadBytes);
}

class PieceReader {
 public:
  explicit PieceReader(std::span<const ByteView> pieces) : rest_(pieces.front()), later_(pieces.subspan(1)) {}

  /// As many bytes as the room has. They are joined there only if they lie across a seam.
  ByteView next(MutableBytes room) {
    if (rest_.size() >= room.size()) return take(room.size());
    for (auto out = room.begin(); out != room.end();) {
      if (rest_.empty()) rest_ = std::exchange(later_, later_.subspan(1)).front();
      const ByteView part = take(std::min<size_t>(rest_.size(), room.end() - out));
      out = std::copy(part.begin(), part.end(), out);
    }
    return room;
  }

 private:
  ByteView take(size_t size) { return std::exchange(rest_, rest_.subspan(size)).first(size); }

  ByteView rest_;
  std::span<const ByteView> later_;
};

uint64_t held_us(Duration held) { return std::clamp<int64_t>(held.count(), 0, kMostHeldUs); }

}  // namespace

std::optional<PacketHead> read_packet_head(ByteView datagram, uint64_t expected_offset, uint64_t expected_count) {
  if (datagram.size() <= kPacketOverheadBytes || datagram.size() > kMaxDatagramBytes) return std::nullopt;
  uint32_t word = 0;
  std::memcpy(&word, datagram.data(), kHeadBytes);
  PacketHead head{.kind = static_cast<uint8_t>(word & kKindBits)};
  if (!head.is_data() && head.kind != kControlPacket) return std::nullopt;
  const uint64_t expected = head.is_data() ? expected_offset : expected_count;
  const uint64_t least = expected - std::min(expected, kNumberSpan / 2);
  head.number = least + ((word >> 3) - least) % kNumberSpan;
  return head;
}

PacketCipher::PacketCipher(const crypto::Key& secret) : secret_(secret), first_(era_cipher(secret, 0)) {}

crypto::Siv& PacketCipher::cipher_for(PacketHead head) {
  const uint64_t number = head.number >> kEraBits;
  if (number == 0) return first_;
  std::optional<Era>& era = later_[number % 2];
  if (!era || era->number != number) era = Era{number, era_cipher(secret_, number)};
  return era->cipher;
}

void PacketCipher::seal(PacketHead head, std::span<const ByteView> pieces, MutableBytes datagram) {
  write_head(head, datagram);
  cipher_for(head).seal(nonce_of(head, datagram.size()), pieces, datagram.subspan(kHeadBytes));
}

void PacketCipher::seal_train(PacketHead first, std::span<const ByteView> pieces, size_t each, MutableBytes train) {
  boost::container::static_vector<crypto::SivKernel::Message, kMostSegments> messages;
  PieceReader texts(pieces);
  crypto::Siv* cipher = &cipher_for(first);
  for (PacketHead head = first; !train.empty(); head.number += each - kPacketOverheadBytes) {
    if (&cipher_for(head) != cipher) {
      std::exchange(cipher, &cipher_for(head))->seal({messages.data(), messages.size()});
      messages.clear();
    }
    const size_t size = std::min(each, train.size());
    write_head(head, train);
    const MutableBytes out = train.subspan(kHeadBytes, size - kPacketOverheadBytes);
    messages.push_back({nonce_of(head, size), texts.next(out), out.data()});
    train = train.subspan(size);
  }
  cipher->seal({messages.data(), messages.size()});
}

bool PacketCipher::open(PacketHead head, ByteView datagram, MutableBytes out) {
  return cipher_for(head).open(nonce_of(head, datagram.size()), datagram.subspan(kHeadBytes), out);
}

size_t PacketCipher::open_followers(PacketHead first, ByteView train, size_t each, MutableBytes out) {
  const size_t payload = each - kPacketOverheadBytes;
  const size_t most = std::min(train.size() / each, out.size() / payload);
  for (size_t i = 0; i < most; ++i) {
    const PacketHead head{first.kind, first.number + (i + 1) * payload};
    const ByteView datagram = train.subspan(i * each, each);
    const uint32_t word = word_of(head);
    if (std::memcmp(datagram.data(), &word, kHeadBytes) != 0) return i;
    if (!open(head, datagram, out.subspan(i * payload, payload))) return i;
  }
  return most;
}

Bytes Control::encode(size_t least_bytes) const {
  Writer out;
  out.varint(whole).varint(newest - whole).varint(backlog_bytes).fixed(received_bytes).varint(largest);
  out.varint(timing ? 1 + held_us(timing->held) : 0);
  if (timing) out.fixed(timing->arrived_us);
  out.varint(holes.size());
  uint64_t last = whole;
  for (const Range& hole : holes) out.varint(hole.begin - std::exchange(last, hole.end)).varint(hole.size());

  if (ping) write_extension(out, Field::kPing, [&](Writer& value) { value.varint(*ping); });
  if (answer) {
    write_extension(out, Field::kAnswer, [&](Writer& value) {
      value.varint(answer->ping).varint(held_us(answer->held)).fixed(answer->received_bytes);
    });
  }
  if (close) {
    write_extension(out, Field::kClose,
                    [&](Writer& value) { value.blob(close->succession ? ByteView(*close->succession) : ByteView()); });
  }
  if (move) write_extension(out, Field::kMove, [](Writer&) {});
  if (const size_t size = out.view().size(); least_bytes > size + 4) {
    const size_t room = least_bytes - size - 2;
    const size_t padding = room - (room > 0x4000 ? 2 : room >= 0x80 ? 1 : 0);
    write_extension(out, Field::kPadding, [&](Writer& value) { value.raw(Bytes(padding)); });
  }
  return out.take();
}

std::optional<Control> Control::decode(ByteView bytes) {
  Reader in(bytes);
  Control control;
  control.whole = in.varint(kMostOffset);
  control.newest = control.whole + in.varint(kNumberSpan);
  control.backlog_bytes = in.varint(kNumberSpan);
  control.received_bytes = in.fixed<uint32_t>();
  control.largest = in.varint(kMaxDatagramBytes);
  if (const uint64_t held = in.varint(kMostHeldUs + 1); held > 0) {
    control.timing = {in.fixed<uint32_t>(), Duration(held - 1)};
  }
  control.holes.resize(in.count(kMostHolesInAnAck));
  uint64_t last = control.whole;
  for (Range& hole : control.holes) {
    hole.begin = last + in.varint(control.newest - last);
    last = hole.end = hole.begin + in.varint(control.newest - hole.begin);
  }
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == static_cast<uint64_t>(Field::kPing)) control.ping = value.varint(kMostOffset);
    if (tag == static_cast<uint64_t>(Field::kAnswer))
      control.answer = {value.varint(), Duration(value.varint(kMostHeldUs)), value.fixed<uint32_t>()};
    if (tag == static_cast<uint64_t>(Field::kMove)) control.move = true;
    if (tag == static_cast<uint64_t>(Field::kClose)) {
      constexpr size_t kSignatureBytes = std::tuple_size_v<crypto::Signature>;
      Reader proof(value.blob(kSignatureBytes));
      control.close = Close{proof.remaining() == 0 ? std::nullopt : std::optional(proof.array<kSignatureBytes>())};
    }
  });
  if (!in.finished()) return std::nullopt;
  return control;
}

}  // namespace relaymesh::io
