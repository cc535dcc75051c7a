#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "coding/decoder.h"
#include "coding/encoder.h"
#include "coding/fill_in.h"
#include "coding/recoder.h"
#include "field/kernels.h"
#include "support/known_bug.h"

namespace relaymesh::coding {
namespace {

Buffer flipped(const Buffer& buffer, size_t at, uint8_t bits = 1) {
  Buffer copy = Buffer::copy_of(buffer.view());
  copy.writable()[at] ^= bits;
  return copy;
}

/// The sender feeds relays 0 and 1. Both feed the mixer 2, which feeds the receiver 3.
/// Each test runs in both fields, with lengths counted in elements.
class Coding : public testing::TestWithParam<bool> {
 protected:
  Coding() {
    for (const auto& covers : std::vector<std::vector<uint16_t>>{{2, 3}, {2, 3}, {3}, {}}) {
      checkers_.push_back({TagKey(random_.array<32>()), covers});
    }
  }

  std::vector<Symbols> send(Geometry geometry, const std::vector<uint32_t>& counts) {
    geometry.wide = GetParam();
    geometry.symbol_bytes *= geometry.element_bytes();
    source_ = Buffer::allocate(geometry.source_bytes());
    random_.fill(source_.writable());
    std::vector<Output> outputs;
    outputs.reserve(counts.size());
    for (const uint32_t count : counts) outputs.push_back({count, {static_cast<uint16_t>(outputs.size() % 2), 2, 3}});
    return encode(source_, geometry, header_, checkers_, outputs, random_);
  }

  [[nodiscard]] bool accepts(size_t node, const Symbols& symbols) const {
    return checkers_[node].key.verify(header_, symbols);
  }

  [[nodiscard]] bool decodes(const std::vector<Symbols>& inputs) const {
    const auto decoded = decode(inputs);
    return decoded && std::ranges::equal(decoded->view(), source_.view());
  }

  void carry_through_the_mixer(Geometry geometry) {
    const uint32_t k = geometry.source_symbols;
    std::vector<Symbols> mixed = send(geometry, {k / 2 + 1, k});
    for (size_t relay = 0; relay < 2; ++relay) {
      ASSERT_TRUE(accepts(relay, mixed[relay]));
      mixed[relay] = strip_own_tag(mixed[relay]);
      ASSERT_TRUE(accepts(2, mixed[relay]));
      mixed[relay] = strip_own_tag(mixed[relay]);
    }
    for (const Symbols& fresh : recode(mixed, std::vector<Output>{{k, {0}}, {k + 5, {0}}}, random_)) {
      ASSERT_EQ(fresh.count, k);
      ASSERT_TRUE(accepts(3, fresh));
      ASSERT_TRUE(decodes({fresh}));
    }
  }

  const uint32_t element_bytes_ = GetParam() ? 2 : 1;
  Random random_ = Random::from_seed(1);
  ByteView header_ = as_bytes("plan 1, generation 1");
  std::vector<Checker> checkers_;
  Buffer source_;
};

/// As on a cut from which z relays have taken all that was spare.
TEST_P(Coding, TwoMixersAlwaysFillACutBetweenThem) {
  const std::vector<Symbols> whole{strip_own_tag(send({2, 1}, {2})[0])};
  const auto mix = [&] { return recode(whole, std::vector<Output>{{1, {0}}}, random_)[0]; };
  bool fell_short = false;
  for (int left = 1'000'000; left > 0 && !fell_short; --left) fell_short = rank(std::vector{mix(), mix()}) < 2;
  known_bug("fell_short", [&] { EXPECT_FALSE(fell_short); });
}

TEST_P(Coding, TagsSurviveRecodingAtEveryLength) {
  for (uint32_t bytes = 1; bytes <= 300; ++bytes) carry_through_the_mixer({1 + bytes % 13, bytes});
  for (const uint32_t bytes : {8170U, 8191U, 8192U, 8193U, uint32_t{kMaxSymbolBytes} / element_bytes_})
    carry_through_the_mixer({2, bytes});
  carry_through_the_mixer({uint32_t{kMaxSourceSymbols} / element_bytes_, 70});
}

TEST_P(Coding, EveryKernelAcceptsTheTagsOfEveryOther) {
  const std::vector<Symbols> sent = send({5, 9000}, {7});
  for (const field::Kernels* kernels : field::supported_kernels()) {
    field::choose_kernels(*kernels);
    EXPECT_TRUE(accepts(0, sent[0])) << kernels->name;
    carry_through_the_mixer({12, 333});
  }
  field::choose_kernels(*field::supported_kernels().front());
}

/// The sender may hash under all the keys together, and a node never does. The covered tags cross the ends of rows and
/// of blocks.
TEST_P(Coding, EveryNodeOfALongChainAcceptsTheTagsOfEveryKernel) {
  struct Shape {
    uint16_t nodes;
    uint32_t symbols;
    uint32_t elements;
  };
  for (const auto [nodes, k, elements] : {Shape{4, 1, 16384}, Shape{5, 1, 131072}, Shape{7, 2, 32760},
                                          Shape{30, 40, 450}, Shape{35, 3, 16300}, Shape{140, 2, 8300}}) {
    // The first node is not on the link.
    std::vector<Checker> chain{{TagKey(random_.array<32>()), {}}};
    std::vector<uint16_t> places(nodes);
    std::iota(places.begin(), places.end(), 1);
    for (const uint16_t place : places) {
      chain.push_back({TagKey(random_.array<32>()), {places.begin() + place, places.end()}});
    }
    const Geometry geometry{k, elements * element_bytes_, GetParam()};
    source_ = Buffer::allocate(geometry.source_bytes());
    random_.fill(source_.writable());
    for (const field::Kernels* kernels : field::supported_kernels()) {
      for (const uint32_t count : {k, 2 * k}) {
        field::choose_kernels(*kernels);
        Symbols symbols =
            encode(source_, geometry, header_, chain, std::vector<Output>{{count, places}}, random_).front();
        field::choose_kernels(*field::supported_kernels().front());
        for (const uint16_t place : places) {
          ASSERT_TRUE(chain[place].key.verify(header_, symbols)) << kernels->name << ", " << place << " of " << nodes;
          symbols = strip_own_tag(symbols);
        }
      }
    }
  }
}

TEST_P(Coding, AnyKStripesDecodeAndFewerNeverDo) {
  for (uint32_t k = 1; k <= 4; ++k) {
    const std::vector<Symbols> stripes = send({k, 100}, std::vector<uint32_t>(k + 3, 1));
    for (unsigned subset = 0; subset < 1U << stripes.size(); ++subset) {
      std::vector<Symbols> arrived;
      for (size_t s = 0; s < stripes.size(); ++s) {
        if (subset >> s & 1) arrived.insert(arrived.end(), 2, stripes[s]);
      }
      const auto distinct = static_cast<uint32_t>(std::popcount(subset));
      ASSERT_EQ(rank(arrived), std::min(distinct, k));
      ASSERT_EQ(decode(arrived).has_value(), distinct >= k);
      ASSERT_EQ(decodes(arrived), distinct >= k);
    }
  }
}

TEST_P(Coding, TheLastCauchyRowsAndTheRandomOnesDecode) {
  const std::vector<Symbols> sent = send({48, 10}, {208, 48, 52});
  EXPECT_TRUE(decodes({sent[1]}));
  EXPECT_TRUE(decodes({sent[2]}));
  EXPECT_TRUE(accepts(0, sent[0]) && accepts(0, sent[2]));
}

TEST_P(Coding, UncodedSymbolsShareTheSourceAndDecodedOnesDoNot) {
  const std::vector<Symbols> stripes = send({2, 100}, {1, 1, 1});
  EXPECT_EQ(stripes[1].payload.data(), source_.data() + size_t{100} * element_bytes_);
  EXPECT_TRUE(accepts(1, stripes[1]) && accepts(0, stripes[2]));
  const std::vector<Symbols> copies = send({1, 100}, {1, 1});
  EXPECT_EQ(copies[1].payload.data(), source_.data());
  EXPECT_NE(decode(copies).value_or(source_).data(), source_.data());
}

TEST_P(Coding, AsManySymbolsAsAreLackingFillInTheRest) {
  for (uint32_t arrived = 1; arrived < 12; ++arrived) {
    const std::vector<Symbols> sent = send({12, 50}, {6, 12});
    const Geometry geometry = sent[0].geometry;
    const Symbols rest = fill_in_symbols(geometry, fill_in_payloads(source_, geometry, 12 - arrived)).value();
    EXPECT_TRUE(decodes({recode(sent, std::vector<Output>{{arrived, {1}}}, random_)[0], rest}));
    EXPECT_EQ(decodes({sent[0], rest}), arrived <= 6);
    for (const size_t bytes : {size_t{0}, size_t{geometry.symbol_bytes} + 1, 2 * geometry.source_bytes()})
      EXPECT_FALSE(fill_in_symbols(geometry, Buffer::copy_of(Bytes(bytes))));
  }
}

TEST_P(Coding, RecodingAddsNoRank) {
  const std::vector<Symbols> sent = send({12, 50}, {5, 0});
  const std::vector<Symbols> mixed =
      recode(std::vector{sent[0], sent[0]}, std::vector<Output>{{9, {1}}, {9, {1}}, {0, {}}}, random_);
  EXPECT_EQ(mixed[0].count, 5U);
  EXPECT_EQ(rank(std::span(mixed).first(2)), 5U);
  EXPECT_FALSE(decode(std::span(mixed).first(2)));
}

TEST_P(Coding, NeitherAnEarlierMixNorAnInputForetellsAMixsSpan) {
  const std::vector<Symbols> sent = send({12, 50}, {6, 6});
  const std::vector<Output> half{{6, {1}}};
  const Symbols earlier = recode(sent, half, random_)[0];
  for (const Symbols& guess : {earlier, sent[0], sent[1]}) {
    int overlaps = 0;
    for (int trial = 0; trial < 1000; ++trial)
      overlaps += rank(std::vector{guess, recode(sent, half, random_)[0]}) < 12;
    // Two uniformly random halves overlap one time in 255, or in 65,535.
    EXPECT_LE(overlaps, GetParam() ? 1 : 12);
  }
}

TEST_P(Coding, AnyChangedByteIsCaughtAtTheNextHopEvenInALaterNodesTag) {
  const Symbols sent = send({3, 8300}, {2})[0];
  for (Buffer Symbols::*part : {&Symbols::coefficients, &Symbols::tags, &Symbols::payload}) {
    for (size_t at = 0; at < (sent.*part).size(); at += 1 + at / 1000) {
      Symbols changed = sent;
      changed.*part = flipped(sent.*part, at, 1 << at % 8);
      ASSERT_FALSE(accepts(0, changed)) << at;
    }
  }
}

TEST_P(Coding, ChangesThatCancelInAPlainSumAreCaught) {
  const Symbols sent = send({1, 20000}, {1})[0];
  for (const size_t gap : {1, 8, 64, 128, 4096, 8192}) {
    Symbols changed = sent;
    changed.payload = flipped(flipped(sent.payload, 5), 5 + gap);
    EXPECT_FALSE(accepts(0, changed)) << gap;
  }
}

TEST_P(Coding, ARelayCanForgeOnlyItsOwnTag) {
  Symbols forged = send({2, 100}, {1})[0];
  forged.payload = flipped(forged.payload, 0);
  forged.tags = Buffer::copy_of(forged.tags.view());
  checkers_[0].key.write_pads(header_, forged.geometry, 2, forged.coefficients.view(),
                              forged.tags.writable().first(kTagBytes));
  checkers_[0].key.add_hash(forged.geometry, forged.payload.view(), forged.tags.view().subspan(kTagBytes),
                            forged.tags.writable().data());
  EXPECT_TRUE(accepts(0, forged));
  EXPECT_FALSE(accepts(1, forged));
  EXPECT_FALSE(accepts(2, strip_own_tag(forged)));
}

TEST_P(Coding, SymbolsOfAnotherGenerationOrOfAllZerosAreRefused) {
  const Symbols sent = send({2, 100}, {1})[0];
  EXPECT_FALSE(checkers_[0].key.verify(as_bytes("plan 1, generation 2"), sent));
  Symbols zero = sent;
  for (Buffer* part : {&zero.coefficients, &zero.tags, &zero.payload}) *part = Buffer::copy_of(Bytes(part->size()));
  EXPECT_FALSE(accepts(0, zero));
}

TEST_P(Coding, PaddingWithZerosIsCaught) {
  const auto padded = [](const Buffer& buffer, size_t zeros) {
    Bytes bytes(buffer.size() + zeros);
    std::ranges::copy(buffer.view(), bytes.begin());
    return Buffer::copy_of(bytes);
  };
  const Symbols last_hop = strip_own_tag(strip_own_tag(send({2, 100}, {1})[0]));
  ASSERT_TRUE(accepts(3, last_hop));
  Symbols longer = last_hop;
  longer.payload = padded(longer.payload, element_bytes_);
  longer.geometry.symbol_bytes += element_bytes_;
  EXPECT_FALSE(accepts(3, longer));
  Symbols more_tags = last_hop;
  more_tags.tags = padded(more_tags.tags, kTagBytes);
  ++more_tags.tags_per_symbol;
  EXPECT_FALSE(accepts(3, more_tags));
}

TEST_P(Coding, InconsistentSymbolsAreRefusedEverywhere) {
  const Symbols good = send({3, 100}, {3})[0];
  std::vector<Symbols> bad(8, good);
  bad[0].payload = good.payload.slice(1);
  bad[1].coefficients = good.coefficients.slice(1);
  bad[2].tags = good.tags.slice(1);
  bad[3].count = UINT32_MAX;
  bad[4].geometry.source_symbols = 0;
  bad[5].tags_per_symbol = 1U << 29;
  bad[6] = Symbols{};
  bad[7] = send({3, 99}, {3})[0];
  bad[7].tags = good.tags;
  for (const Symbols& symbols : bad) {
    EXPECT_FALSE(accepts(0, symbols));
    EXPECT_FALSE(decode(std::vector{good, symbols}));
    EXPECT_EQ(recode(std::vector{good, symbols}, std::vector<Output>{{1, {1}}}, random_)[0].count, 0U);
  }
  EXPECT_EQ(recode(std::vector{good, strip_own_tag(good)}, std::vector<Output>{{1, {1}}}, random_)[0].count, 0U);
  EXPECT_FALSE(decode({}));
}

TEST_P(Coding, AChangeToOneByteMovesEveryPartOfTheTagAtRandom) {
  const Symbols sent = send({1, 50}, {1})[0];
  const Buffer changed = flipped(sent.payload, 7);
  std::array<std::set<std::pair<uint8_t, uint8_t>>, kTagBytes / 2> moves;
  for (int trial = 0; trial < 2000; ++trial) {
    const TagKey key(random_.array<32>());
    std::array<uint8_t, kTagBytes> move{};
    for (const Buffer& payload : {sent.payload, changed}) key.add_hash(sent.geometry, payload.view(), {}, move.data());
    for (size_t part = 0; part < moves.size(); ++part) moves[part].emplace(move[2 * part], move[2 * part + 1]);
  }
  // A hash of each half alone would give 256.
  for (const auto& seen : moves) EXPECT_GT(seen.size(), 1900U);
}

TEST_P(Coding, SymbolsDoNotPassForThoseOfTheOtherField) {
  Symbols sent = send({4 / element_bytes_, 100}, {1})[0];
  sent.geometry = {2 * element_bytes_, sent.geometry.symbol_bytes, !GetParam()};
  ASSERT_TRUE(sent.well_formed());
  EXPECT_FALSE(accepts(0, sent));
}

INSTANTIATE_TEST_SUITE_P(Fields, Coding, testing::Bool(),
                         [](const auto& info) { return info.param ? "Wide" : "Narrow"; });

}  // namespace
}  // namespace relaymesh::coding
