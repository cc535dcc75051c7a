#pragma once

#include <array>

#include "base/bytes.h"

namespace relaymesh {

/// A ChaCha20 stream, fit for keys. One thread at a time: give another thread a `fork()`.
class Random {
 public:
  static Random from_system();
  /// The same seed gives the same stream. For simulations and tests.
  static Random from_seed(uint64_t seed);
  /// The same key gives the same stream.
  static Random from_key(const std::array<uint8_t, 32>& key) { return {key, false}; }

  Random(Random&&) = default;
  Random& operator=(Random&&) = default;

  void fill(MutableBytes out);
  /// Straight from the kernel, if the stream began there. A machine that is restored from a snapshot reseeds that.
  void fill_afresh(MutableBytes out);
  uint64_t next();
  /// In [0, bound). The bound is not zero.
  uint64_t below(uint64_t bound) { return next() % bound; }
  /// In [0, 1).
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  Random fork() { return {array<32>(), is_from_system_}; }

  template <size_t N>
  std::array<uint8_t, N> array() {
    std::array<uint8_t, N> bytes{};
    fill(bytes);
    return bytes;
  }

 private:
  Random(const std::array<uint8_t, 32>& key, bool is_from_system) : key_(key), is_from_system_(is_from_system) {}
  void generate(MutableBytes out);

  std::array<uint8_t, 32> key_;
  bool is_from_system_;
  uint64_t nonce_ = 0;
  std::array<uint8_t, 256> pool_{};
  size_t pool_left_ = 0;
};

}  // namespace relaymesh
