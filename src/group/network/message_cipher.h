#pragma once

#include "base/buffer.h"
#include "crypto/aead.h"

namespace relaymesh::node {

/// Seals or opens the messages of one direction of a connection, in order, with AES-256-GCM. A message's nonce is its
/// number, so one that is dropped, repeated or moved does not open. Each takes one pass over its bytes and no copy.
class MessageCipher {
 public:
  static constexpr size_t kLengthBytes = 4;
  /// TLS 1.3 allows a key six times as much.
  static constexpr uint64_t kBytesPerKey = uint64_t{64} << 30;

  explicit MessageCipher(const crypto::Key& secret, uint64_t bytes_per_key = kBytesPerKey);

  /// The length of what follows, the pieces joined and enciphered, and the tag.
  Buffer seal(std::span<const Buffer> pieces);
  /// Takes what followed a length, and writes over it. After a failure the connection must end.
  std::optional<Buffer> open(Buffer sealed);

 private:
  void count(size_t sealed_bytes);

  crypto::Key secret_;
  crypto::Aead aead_;
  uint64_t bytes_per_key_;
  uint64_t bytes_ = 0;  ///< Under this key.
  uint64_t messages_ = 0;
};

}  // namespace relaymesh::node
