#include "store/parity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "store/checksum.h"

namespace relaymesh::store {
namespace {

Bytes noise(size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::mt19937(size));
  return bytes;
}

void expect_both_mended(const Bytes& whole, const Bytes& before, const Bytes& after, size_t from, size_t to) {
  const size_t after_at = whole.size() - after.size();
  EXPECT_TRUE(from >= before.size() || mend_part(whole, 0, before.size(), checksum(before)) == before) << from;
  EXPECT_TRUE(to <= after_at || mend_part(whole, after_at, after.size(), checksum(after)) == after) << from;
}

TEST(Parity, MendsAnyOneByte) {
  for (const size_t size : {1, 15, 100, 1023, 2000}) {
    const Bytes before = noise(size);
    const Bytes after = noise(size / 10 + 1);
    Bytes whole = with_parity(before, after);
    for (size_t at = 0; at < whole.size(); ++at) {
      whole[at] ^= 0x41;
      expect_both_mended(whole, before, after, at, at + 1);
      whole[at] ^= 0x41;
    }
  }
}

TEST(Parity, MendsAnyOneSectorOfEightOrMore) {
  const Bytes before = noise(7 * kWidestRow - 100);
  const Bytes after = noise(kWidestRow + 200);
  const Bytes sound = with_parity(before, after);
  for (size_t at = 0; at < sound.size(); at += kWidestRow) {
    Bytes whole = sound;
    std::ranges::fill(MutableBytes(whole).subspan(at, std::min(kWidestRow, whole.size() - at)), 0);
    expect_both_mended(whole, before, after, at, at + kWidestRow);
  }
}

TEST(Parity, GivesNothingForTwoDamagedRows) {
  const Bytes before = noise(1000);
  Bytes whole = with_parity(before, {});
  whole[1] ^= 1;
  whole[900] ^= 1;
  EXPECT_FALSE(mend_part(whole, 0, before.size(), checksum(before)));
}

}  // namespace
}  // namespace relaymesh::store
