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

size_t fell_short(bool wide, uint32_t spare, Random& random) {
  coding::Symbols all{
      .geometry = {kSymbols, 2, wide}, .count = kSymbols, .payload = noise(size_t{2} * kSymbols, random)};
  while (coding::rank({&all, 1}) < kSymbols)
    all.coefficients = noise(all.geometry.coefficient_bytes() * kSymbols, random);
  const auto relay_sends = [&](uint32_t count) {
    return coding::recode({&all, 1}, std::vector<coding::Output>{{count}}, random).front();
  };
  size_t failures = 0;
  for (size_t trial = 0; trial < kTrials; ++trial) {
    failures += coding::rank(std::array{relay_sends(kSymbols / 2), relay_sends(kSymbols / 2 + spare)}) < kSymbols;
  }
  return failures;
}

}  // namespace
}  // namespace relaymesh::bench

int main() {
  using namespace relaymesh::bench;
  auto random = relaymesh::Random::from_seed(1);
  fmt::print("generations of {} symbols that fell short at one cut, of {}\n", kSymbols, kTrials);
  for (const uint32_t spare : {0, 1, 2}) fmt::print("GF(2^8), {} spare: {}\n", spare, fell_short(false, spare, random));
  fmt::print("GF(2^16), 0 spare: {}\n", fell_short(true, 0, random));
}
