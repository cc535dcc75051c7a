#include <gtest/gtest.h>

#include "coding/decoder.h"
#include "coding/encoder.h"
#include "coding/recoder.h"
#include "field/kernels.h"

namespace relaymesh::coding {
namespace {

Buffer flipped(const Buffer& buffer, size_t at, uint8_t bits = 1) {
  Buffer copy = Buffer::copy_of(buffer.view());
  copy.writable()[at] ^= bits;
  return copy;
}

/// The sender feeds relays 0 and 1. Both feed the mixer 2, which feeds the receiver 3.
class Coding : public testing::Test {
 protected:
  Coding() {
    for (const auto& covers : std::vector<std::vector<uint16_t>>{{2, 3}, {2, 3}, {3}, {}}) {
      checkers_.push_back({TagKey(random_.array<32>()), covers});
    }
  }

  std::vector<Symbols> send(Geometry geometry, const std::vector<uint32_t>& counts) {
    source_ = Buffer::allocate(size_t{geometry.source_symbols} * geometry.symbol_bytes);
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

  Random random_ = Random::from_seed(1);
  ByteView header_ = as_bytes("plan 1, generation 1");
  std::vector<Checker> checkers_;
  Buffer source_;
};

TEST_F(Coding, TagsSurviveRecodingAtEveryLength) {
  for (uint32_t bytes = 1; bytes <= 300; ++bytes) carry_through_the_mixer({1 + bytes % 13, bytes});
  for (const uint32_t bytes : {8170U, 8191U, 8192U, 8193U, uint32_t{kMaxSymbolBytes}})
    carry_through_the_mixer({2, bytes});
  carry_through_the_mixer({kMaxSourceSymbols, 70});
}

TEST_F(Coding, EveryKernelAcceptsTheTagsOfEveryOther) {
  const std::vector<Symbols> sent = send({5, 9000}, {7});
  for (const field::Kernels* kernels : field::supported_kernels()) {
    field::choose_kernels(*kernels);
    EXPECT_TRUE(accepts(0, sent[0])) << kernels->name;
    carry_through_the_mixer({12, 333});
  }
  field::choose_kernels(*field::supported_kernels().front());
}

TEST_F(Coding, AnyKStripesDecodeAndFewerNeverDo) {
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

TEST_F(Coding, TheLastCauchyRowsAndTheRandomOnesDecode) {
  const std::vector<Symbols> sent = send({48, 10}, {208, 48, 52});
  EXPECT_TRUE(decodes({sent[1]}));
  EXPECT_TRUE(decodes({sent[2]}));
  EXPECT_TRUE(accepts(0, sent[0]) && accepts(0, sent[2]));
}

TEST_F(Coding, UncodedSymbolsShareTheSourceAndDecodedOnesDoNot) {
  const std::vector<Symbols> stripes = send({2, 100}, {1, 1, 1});
  EXPECT_EQ(stripes[1].payload.data(), source_.data() + 100);
  EXPECT_TRUE(accepts(1, stripes[1]) && accepts(0, stripes[2]));
  const std::vector<Symbols> copies = send({1, 100}, {1, 1});
  EXPECT_EQ(copies[1].payload.data(), source_.data());
  EXPECT_NE(decode(copies).value_or(source_).data(), source_.data());
}

TEST_F(Coding, RecodingAddsNoRank) {
  const std::vector<Symbols> sent = send({12, 50}, {5, 0});
  const std::vector<Symbols> mixed =
      recode(std::vector{sent[0], sent[0]}, std::vector<Output>{{9, {1}}, {9, {1}}, {0, {}}}, random_);
  EXPECT_EQ(mixed[0].count, 5U);
  EXPECT_EQ(rank(std::span(mixed).first(2)), 5U);
  EXPECT_FALSE(decode(std::span(mixed).first(2)));
}

TEST_F(Coding, NeitherAnEarlierMixNorAnInputForetellsAMixsSpan) {
  const std::vector<Symbols> sent = send({12, 50}, {6, 6});
  const std::vector<Output> half{{6, {1}}};
  const Symbols earlier = recode(sent, half, random_)[0];
  for (const Symbols& guess : {earlier, sent[0], sent[1]}) {
    int overlaps = 0;
    for (int trial = 0; trial < 1000; ++trial)
      overlaps += rank(std::vector{guess, recode(sent, half, random_)[0]}) < 12;
    // Two uniformly random halves overlap one time in 255.
    EXPECT_LE(overlaps, 12);
  }
}

TEST_F(Coding, AnyChangedByteIsCaughtAtTheNextHopEvenInALaterNodesTag) {
  const Symbols sent = send({3, 8300}, {2})[0];
  for (Buffer Symbols::*part : {&Symbols::coefficients, &Symbols::tags, &Symbols::payload}) {
    for (size_t at = 0; at < (sent.*part).size(); at += 1 + at / 1000) {
      Symbols changed = sent;
      changed.*part = flipped(sent.*part, at, 1 << at % 8);
      ASSERT_FALSE(accepts(0, changed)) << at;
    }
  }
}

TEST_F(Coding, ChangesThatCancelInAPlainSumAreCaught) {
  const Symbols sent = send({1, 20000}, {1})[0];
  for (const size_t gap : {1, 8, 64, 128, 4096, 8192}) {
    Symbols changed = sent;
    changed.payload = flipped(flipped(sent.payload, 5), 5 + gap);
    EXPECT_FALSE(accepts(0, changed)) << gap;
  }
}

TEST_F(Coding, ARelayCanForgeOnlyItsOwnTag) {
  Symbols forged = send({2, 100}, {1})[0];
  forged.payload = flipped(forged.payload, 0);
  forged.tags = Buffer::copy_of(forged.tags.view());
  checkers_[0].key.write_pads(header_, forged.geometry, 2, forged.coefficients.view(),
                              forged.tags.writable().first(kTagBytes));
  checkers_[0].key.add_hash(forged.payload.view(), forged.tags.view().subspan(kTagBytes),
                            forged.tags.writable().data());
  EXPECT_TRUE(accepts(0, forged));
  EXPECT_FALSE(accepts(1, forged));
  EXPECT_FALSE(accepts(2, strip_own_tag(forged)));
}

TEST_F(Coding, SymbolsOfAnotherGenerationOrOfAllZerosAreRefused) {
  const Symbols sent = send({2, 100}, {1})[0];
  EXPECT_FALSE(checkers_[0].key.verify(as_bytes("plan 1, generation 2"), sent));
  Symbols zero = sent;
  for (Buffer* part : {&zero.coefficients, &zero.tags, &zero.payload}) *part = Buffer::copy_of(Bytes(part->size()));
  EXPECT_FALSE(accepts(0, zero));
}

TEST_F(Coding, PaddingWithZerosIsCaught) {
  const auto padded = [](const Buffer& buffer, size_t zeros) {
    Bytes bytes = to_bytes(buffer.view());
    bytes.resize(bytes.size() + zeros);
    return Buffer::copy_of(bytes);
  };
  const Symbols last_hop = strip_own_tag(strip_own_tag(send({2, 100}, {1})[0]));
  ASSERT_TRUE(accepts(3, last_hop));
  Symbols longer = last_hop;
  longer.payload = padded(longer.payload, 1);
  ++longer.geometry.symbol_bytes;
  EXPECT_FALSE(accepts(3, longer));
  Symbols more_tags = last_hop;
  more_tags.tags = padded(more_tags.tags, kTagBytes);
  ++more_tags.tags_per_symbol;
  EXPECT_FALSE(accepts(3, more_tags));
}

TEST_F(Coding, InconsistentSymbolsAreRefusedEverywhere) {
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

}  // namespace
}  // namespace relaymesh::coding
