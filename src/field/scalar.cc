#include "field/scalar.h"

#include <cstddef>

namespace relaymesh::field {
namespace {

constexpr std::array<uint8_t, 16> multiples(uint8_t a) {
  std::array<uint8_t, 16> products{};
  for (size_t n = 1; n < products.size(); ++n) products[n] = times_x(products[n / 2]) ^ (n % 2 == 1 ? a : 0);
  return products;
}

constexpr std::array<uint8_t, 256> kInverses = [] {
  // x + 1 generates the multiplicative group.
  std::array<uint8_t, 256> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = times_x(powers[i - 1]) ^ powers[i - 1];
  std::array<uint8_t, 256> inverses{};
  for (size_t i = 0; i < powers.size(); ++i) inverses[powers[i]] = powers[255 - i];
  return inverses;
}();

}  // namespace

constexpr std::array<NibbleProducts, 256> kNibbleProducts = [] {
  std::array<NibbleProducts, 256> table{};
  for (size_t a = 0; a < table.size(); ++a) {
    table[a].low = multiples(static_cast<uint8_t>(a));
    table[a].high = multiples(times_x(table[a].low[8]));
  }
  return table;
}();

uint8_t inverse(uint8_t a) { return kInverses[a]; }

}  // namespace relaymesh::field
