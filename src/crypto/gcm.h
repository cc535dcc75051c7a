#pragma once

#include "crypto/hash.h"

namespace relaymesh::crypto {

/// One library's AES-256-GCM under one key. Thread-safe.
class Gcm {
 public:
  using Iv = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  /// Runs anywhere.
  static std::unique_ptr<Gcm> from_openssl(const Key& key);
  /// Several times faster. Nothing on a CPU that it does not support.
  static std::unique_ptr<Gcm> from_ipsec_mb(const Key& key);

  virtual ~Gcm() = default;

  virtual Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const = 0;
  /// `tag` may be the front of a tag.
  [[nodiscard]] virtual bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag,
                                     uint8_t* out) const = 0;
};

}  // namespace relaymesh::crypto
