#include <gtest/gtest.h>

#include "coding/decoder.h"
#include "coding/encoder.h"
#include "coding/recoder.h"

namespace relaymesh::coding {
namespace {

std::vector<Symbols> source_symbols(uint32_t count, Random& random, bool wide = true) {
  const std::array checkers{Checker{TagKey(crypto::Key{})}};
  const Geometry geometry{count, 2, wide};
  return encode(Buffer::copy_of(Bytes(geometry.source_bytes())), geometry, {}, checkers,
                std::vector<Output>{{count, {0}}}, random);
}

TEST(Independence, AnyTwoLinksThatSplitAMixHaveItAll) {
  Random random = Random::from_seed(1);
  const std::vector<Output> outputs(4, {3, {0}});
  // Over GF(2^8), links that drew apart would fail about 47 times.
  for (int generation = 0; generation < 4000; ++generation) {
    const std::vector<Symbols> inputs = source_symbols(6, random, generation % 2 == 0);
    const std::vector<Symbols> sent = recode(inputs, outputs, random);
    for (size_t one = 0; one < sent.size(); ++one) {
      for (size_t other = 0; other < one; ++other) ASSERT_EQ(rank(std::array{sent[one], sent[other]}), 6U);
    }
  }
}

TEST(Independence, TwoRelaysThatExactlyFillACutNeedNoSpareSymbol) {
  Random random = Random::from_seed(1);
  const std::vector<Symbols> inputs = source_symbols(6, random);
  const std::vector<Output> half{{3, {0}}};
  int short_of_rank = 0;
  for (int generation = 0; generation < 20'000; ++generation)
    short_of_rank += rank(std::array{recode(inputs, half, random)[0], recode(inputs, half, random)[0]}) < 6 ? 1 : 0;
  // 0.3 are expected, and 78 over GF(2^8).
  EXPECT_LE(short_of_rank, 3);
}

TEST(Independence, EachLinkIsWholePastTheRowsOfOneCode) {
  Random random = Random::from_seed(1);
  const std::vector<Output> outputs(60, {11, {0}});
  for (int generation = 0; generation < 100; ++generation) {
    const std::vector<Symbols> inputs = source_symbols(12, random, generation % 2 == 0);
    for (const Symbols& sent : recode(inputs, outputs, random)) ASSERT_EQ(rank({&sent, 1}), 11U);
  }
}

TEST(Independence, EachOfAsManyLinksAsAPlanCanHaveGetsItsSymbol) {
  Random random = Random::from_seed(1);
  const std::vector<Symbols> inputs = source_symbols(2, random);
  for (const Symbols& sent : recode(inputs, std::vector<Output>(511, {1, {0}}), random))
    ASSERT_EQ(rank({&sent, 1}), 1U);
}

}  // namespace
}  // namespace relaymesh::coding
