#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "crypto/identity.h"
#include "crypto/siv.h"
#include "link/datagrams.h"

// The datagrams of a link that is up. docs/contributors/links.md gives the layouts.

namespace relaymesh::io {

/// Any path is taken to carry this much.
inline constexpr size_t kSafeDatagramBytes = 1200;
/// A link falls back to this at the worst. Greetings are padded to it, so a path that carries less gets no link.
inline constexpr size_t kLeastDatagramBytes = 228;
/// What the kernel cuts up in one call.
inline constexpr size_t kMostSegments = 64;
inline constexpr size_t kMostHolesInAnAck = 128;
/// So many fit the least datagram.
inline constexpr size_t kMostHolesInASmallAck = 20;

/// The low three bits of a datagram's first byte. The odd values are kinds, and the even ones are data with flags.
inline constexpr uint8_t kKindBits = 7;
inline constexpr uint8_t kControlPacket = 1;
inline constexpr uint8_t kHandshakePacket = 3;
/// New data that follows an acknowledgement, which so needs no headers of its own.
inline constexpr uint8_t kPiggybackPacket = 5;
inline constexpr uint8_t kRepairFlag = 2;
/// The sender has more to send, and wants acknowledgements often.
inline constexpr uint8_t kPromptFlag = 4;

struct PacketHead {
  uint8_t kind = 0;
  /// For data, the place of its first byte in the stream. Control packets are counted.
  uint64_t number = 0;

  [[nodiscard]] bool is_data() const { return (kind & 1) == 0 || kind == kPiggybackPacket; }
};

/// A header has only the low 29 bits of its number, so this takes the number nearest to the one that is expected.
/// Nothing for a datagram that is neither data nor control.
std::optional<PacketHead> read_packet_head(ByteView datagram, uint64_t expected_offset, uint64_t expected_count);

/// Seals or opens one direction's datagrams. The nonce is the whole number, the length and the kind, so bytes can be
/// sent again in other cuts, and a datagram that is replayed from long ago does not open. Two copies of one process put
/// different bytes under one nonce, which the cipher is made to withstand.
class PacketCipher {
 public:
  explicit PacketCipher(const crypto::Key& secret);

  /// `datagram` is `kPacketOverheadBytes` longer than the pieces.
  void seal(PacketHead head, std::span<const ByteView> pieces, MutableBytes datagram);
  /// Cuts the pieces, joined, into data that begins at `first`. `train` takes datagrams of `each` bytes, and a last
  /// one.
  void seal_train(PacketHead first, std::span<const ByteView> pieces, size_t each, MutableBytes train);
  /// `out` is `kPacketOverheadBytes` shorter than the datagram. On failure it is junk.
  [[nodiscard]] bool open(PacketHead head, ByteView datagram, MutableBytes out);
  /// Opens datagrams of `each` bytes into `out`, for as long as they are true, fit, and follow `first` in the stream
  /// with its kind. `train` begins with the one after `first`. Returns how many.
  size_t open_followers(PacketHead first, ByteView train, size_t each, MutableBytes out);

 private:
  struct Era {
    uint64_t number;
    crypto::Siv cipher;
  };

  crypto::Siv& cipher_for(PacketHead head);

  crypto::Key secret_;
  crypto::Siv first_;
  std::array<std::optional<Era>, 2> later_;
};

/// Bytes of the stream, from `begin` up to `end`.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

/// An acknowledgement, and whatever else one end has to say about the link.
struct Control {
  struct Timing {
    uint32_t arrived_us = 0;  ///< On the receiver's clock.
    Duration held{};
  };
  struct Answer {
    uint64_t ping = 0;  ///< The number of the packet that asked.
    Duration held{};
    uint32_t received_bytes = 0;  ///< Before that packet.
  };
  struct Close {
    /// Shows that another process has taken the place of the one that reads this.
    std::optional<crypto::Signature> succession;
  };

  uint64_t whole = 0;            ///< All before this has arrived.
  uint64_t newest = 0;           ///< The end of all that is known to have been sent.
  uint64_t backlog_bytes = 0;    ///< Of what is whole, how much the node has yet to work through.
  uint32_t received_bytes = 0;   ///< IP bytes of every kind. It wraps.
  size_t largest = 0;            ///< The largest control packet of late, which shows what the path carries.
  std::optional<Timing> timing;  ///< Of the datagram that ends at `newest`.
  std::vector<Range> holes;      ///< What should be sent again, in order, between `whole` and `newest`.

  /// Asks for an answer at once, and says how far the stream has been sent.
  std::optional<uint64_t> ping;
  std::optional<Answer> answer;
  std::optional<Close> close;
  bool move = false;  ///< Asks the reader to try a new port.

  /// Padded to about `least_bytes`, and never past it by padding.
  [[nodiscard]] Bytes encode(size_t least_bytes = 0) const;
  static std::optional<Control> decode(ByteView bytes);
};

}  // namespace relaymesh::io
