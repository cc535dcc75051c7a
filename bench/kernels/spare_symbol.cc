// How often random recoding falls short across tight cuts: GF(2^8) with 0 to 2 spare symbols, and GF(2^16) with none.
// At each cut, two relays each hold all k symbols, and each sends its own random half.
#include <fmt/core.h>

#include "coding/decoder.h"
#include "coding/recoder.h"
#include "timing.h"

namespace relaymesh::bench {
namespace {

constexpr uint32_t kSymbols = 24;
constexpr size_t kTrials = 1'000'000;

size_t short_in_gf256(uint32_t spare, Random& random) {
  coding::Symbols all{.geometry = {kSymbols, 1}, .count = kSymbols, .payload = noise(kSymbols, random)};
  while (coding::rank({&all, 1}) < kSymbols) all.coefficients = noise(size_t{kSymbols} * kSymbols, random);
  const auto relay_sends = [&](uint32_t count) {
    return coding::recode({&all, 1}, std::vector<coding::Output>{{count}}, random).front();
  };
  size_t failures = 0;
  for (size_t trial = 0; trial < kTrials; ++trial) {
    failures += coding::rank(std::array{relay_sends(kSymbols / 2), relay_sends(kSymbols / 2 + spare)}) < kSymbols;
  }
  return failures;
}

/// Modulo x^16 + x^12 + x^3 + x + 1, by logarithms.
class Gf65536 {
 public:
  Gf65536() : powers_(3 * kOrder), logs_(kOrder + 1) {
    for (uint32_t i = 0, power = 1; i < powers_.size(); ++i, power = power << 1 ^ (power >> 15) * 0x1100b) {
      powers_[i] = static_cast<uint16_t>(power);
      logs_[power] = i % kOrder;
    }
  }

  bool draws_a_singular_matrix(Random& random) const {
    std::array<std::array<uint16_t, kSymbols>, kSymbols> rows;
    random.fill({reinterpret_cast<uint8_t*>(&rows), sizeof rows});
    for (size_t c = 0; c < kSymbols; ++c) {
      auto* pivot = std::find_if(rows.begin() + c, rows.end(), [c](const auto& row) { return row[c] != 0; });
      if (pivot == rows.end()) return true;
      std::swap(*pivot, rows[c]);
      for (size_t r = c + 1; r < kSymbols; ++r) {
        if (rows[r][c] == 0) continue;
        const uint32_t ratio = logs_[rows[r][c]] + kOrder - logs_[rows[c][c]];
        for (size_t i = c; i < kSymbols; ++i) rows[r][i] ^= rows[c][i] == 0 ? 0 : powers_[ratio + logs_[rows[c][i]]];
      }
    }
    return false;
  }

 private:
  static constexpr uint32_t kOrder = 65535;
  std::vector<uint16_t> powers_;
  std::vector<uint32_t> logs_;
};

}  // namespace
}  // namespace relaymesh::bench

int main() {
  using namespace relaymesh::bench;
  auto random = relaymesh::Random::from_seed(1);
  fmt::print("generations of {} symbols that fell short at one cut, of {}\n", kSymbols, kTrials);
  for (const uint32_t spare : {0, 1, 2}) fmt::print("GF(2^8), {} spare: {}\n", spare, short_in_gf256(spare, random));
  const Gf65536 field;
  size_t failures = 0;
  for (size_t trial = 0; trial < kTrials; ++trial) failures += field.draws_a_singular_matrix(random);
  fmt::print("GF(2^16), 0 spare: {}\n", failures);
}
