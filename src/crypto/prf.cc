#include "crypto/prf.h"

#include <sodium.h>

#include <algorithm>

namespace relaymesh::crypto {

Prf::Prf(const Key& key) {
  const std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> nonce{};
  std::array<uint8_t, sizeof stream_key_ + sizeof nonce_key_> keys;
  crypto_stream_chacha20(keys.data(), keys.size(), nonce.data(), key.data());
  std::copy_n(keys.begin(), stream_key_.size(), stream_key_.begin());
  std::copy_n(keys.begin() + stream_key_.size(), nonce_key_.size(), nonce_key_.begin());
}

void Prf::fill(ByteView input, MutableBytes out) const {
  if (out.empty()) return;
  std::array<uint8_t, crypto_shorthash_siphashx24_BYTES> nonce;
  static_assert(nonce.size() >= crypto_stream_chacha20_ietf_NONCEBYTES);
  crypto_shorthash_siphashx24(nonce.data(), input.data(), input.size(), nonce_key_.data());
  crypto_stream_chacha20_ietf(out.data(), out.size(), nonce.data(), stream_key_.data());
}

}  // namespace relaymesh::crypto
