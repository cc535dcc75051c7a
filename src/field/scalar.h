#pragma once

#include <array>
#include <cstdint>

/// GF(2^8) modulo x^8 + x^4 + x^3 + x + 1, the polynomial that GFNI multiplies by. Addition is XOR.
namespace relaymesh::field {

inline constexpr uint8_t kReduction = 0x1b;

/// One element's products with every low nibble and every high nibble.
struct alignas(32) NibbleProducts {
  std::array<uint8_t, 16> low;
  std::array<uint8_t, 16> high;
};

extern const std::array<NibbleProducts, 256> kNibbleProducts;

constexpr uint8_t times_x(uint8_t a) { return static_cast<uint8_t>((a << 1) ^ (a >= 0x80 ? kReduction : 0)); }

inline uint8_t multiply(uint8_t a, uint8_t b) {
  return kNibbleProducts[a].low[b & 15] ^ kNibbleProducts[a].high[b >> 4];
}

/// `a` is not zero.
uint8_t inverse(uint8_t a);

}  // namespace relaymesh::field
