#include "base/random.h"

#include <sodium.h>

#include <bit>
#include <cstring>

#include "base/check.h"

namespace relaymesh {

Random Random::from_system() {
  RM_CHECK(sodium_init() >= 0);
  std::array<uint8_t, 32> key{};
  randombytes_buf(key.data(), key.size());
  return {key, true};
}

Random Random::from_seed(uint64_t seed) {
  RM_CHECK(sodium_init() >= 0);
  std::array<uint8_t, 32> key{};
  std::memcpy(key.data(), &seed, sizeof seed);
  return from_key(key);
}

void Random::generate(MutableBytes out) {
  const auto nonce = std::bit_cast<std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES>>(nonce_++);
  crypto_stream_chacha20(out.data(), out.size(), nonce.data(), key_.data());
}

void Random::fill(MutableBytes out) {
  if (out.empty()) return;
  if (out.size() > pool_.size()) return generate(out);
  if (out.size() > pool_left_) {
    generate(pool_);
    pool_left_ = pool_.size();
  }
  pool_left_ -= out.size();
  std::memcpy(out.data(), pool_.data() + pool_left_, out.size());
}

void Random::fill_afresh(MutableBytes out) { is_from_system_ ? randombytes_buf(out.data(), out.size()) : fill(out); }

uint64_t Random::next() { return std::bit_cast<uint64_t>(array<8>()); }

}  // namespace relaymesh
