#pragma once

#include <bit>
#include <cstring>

#include "crypto/hash.h"

// AES under one key, from each library that has it. `from_openssl` runs anywhere. The others are several times faster,
// and give nothing on a CPU that they do not support.

namespace relaymesh::crypto {

/// AES-256-GCM's tag for associated bytes alone. Thread-safe.
class Gmac {
 public:
  using Iv = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  static Iv iv_of(uint64_t nonce) {
    static_assert(std::endian::native == std::endian::little);
    Iv iv{};
    std::memcpy(iv.data(), &nonce, sizeof nonce);
    return iv;
  }

  virtual ~Gmac() = default;

  /// Of the runs, joined. All but the last are whole blocks of 16 bytes.
  [[nodiscard]] virtual Tag authenticate(const Iv& iv, std::span<const ByteView> runs) const = 0;
};

/// AES-256-GCM. Thread-safe.
class Gcm : public Gmac {
 public:
  static std::unique_ptr<Gcm> from_openssl(const Key& key);
  static std::unique_ptr<Gcm> from_ipsec_mb(const Key& key);
  static std::unique_ptr<Gcm> from_vaes(const Key& key);
  static std::unique_ptr<Gcm> fastest(const Key& key);

  virtual Tag encrypt(const Iv& iv, ByteView associated, std::span<const ByteView> pieces, uint8_t* out) const = 0;
  [[nodiscard]] virtual bool decrypt(const Iv& iv, ByteView associated, ByteView text, ByteView tag,
                                     uint8_t* out) const = 0;
};

/// AES-128 in counter mode, under the front of the key. One thread at a time.
class Ctr {
 public:
  using Block = std::array<uint8_t, 16>;

  static std::unique_ptr<Ctr> from_openssl(const Key& key);
  static std::unique_ptr<Ctr> from_ipsec_mb(const Key& key);
  static std::unique_ptr<Ctr> fastest(const Key& key);

  virtual ~Ctr() = default;

  /// The last four bytes of the block count, and must not wrap. `out` may start at the same byte as `bytes`.
  virtual void apply(const Block& first, ByteView bytes, uint8_t* out) = 0;
};

}  // namespace relaymesh::crypto
