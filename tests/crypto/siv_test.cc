#include "crypto/siv.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "crypto/gcm.h"

namespace relaymesh::crypto {
namespace {

Bytes sealed(uint64_t nonce, ByteView text, size_t cut = 0) {
  const std::array pieces{text.first(cut / 3), text.subspan(cut / 3, cut - cut / 3), text.subspan(cut)};
  Bytes out(text.size() + Siv::kOverheadBytes);
  Siv(Key{1}).seal(nonce, std::span(pieces).last(cut == 0 ? 1 : 3), out);
  return out;
}

/// The construction as its header gives it, on the other library.
Bytes sealed_plainly(uint64_t nonce, ByteView text) {
  const Gcm::Tag hash =
      Gcm::from_openssl(derive_key({1}, "siv hash"))->encrypt(Gcm::iv_of(nonce), text, {}, Bytes(1).data());
  Bytes out(text.size() + Siv::kOverheadBytes);
  const MutableBytes tag = MutableBytes(out).last(Siv::kOverheadBytes);
  Ctr::from_openssl(derive_key({1}, "siv tag"))->apply(hash, tag, tag.data());
  Ctr::Block counter{};
  for (size_t i = 0; i < 8; ++i) {
    counter[i] ^= static_cast<uint8_t>(nonce >> (8 * i));
    counter[4 + i] ^= tag[i];
  }
  Ctr::from_openssl(derive_key({1}, "siv text"))->apply(counter, text, out.data());
  return out;
}

TEST(Siv, AgreesWithOpensslAtEveryLengthAndSplit) {
  Random random = Random::from_seed(1);
  Siv siv(Key{1});
  for (size_t size = 0; size < 66'000; size += size < 1700 ? 1 : 997) {
    Bytes text(size);
    random.fill(text);
    const uint64_t nonce = random.next();
    const Bytes whole = sealed(nonce, text);
    ASSERT_EQ(whole, sealed_plainly(nonce, text)) << size;
    ASSERT_EQ(whole, sealed(nonce, text, random.below(size + 1)));
    Bytes opened(size);
    ASSERT_TRUE(siv.open(nonce, whole, opened));
    ASSERT_EQ(opened, text);
  }
}

TEST(Siv, EachKernelSealsSeveralAsOpensslSealsEach) {
  Random random = Random::from_seed(3);
  const SivKernel::Keys keys{derive_key({1}, "siv hash"), derive_key({1}, "siv tag"), derive_key({1}, "siv text")};
  for (const auto& kernel :
       {SivKernel::in_one_pass(keys), SivKernel::in_one_narrow_pass(keys), SivKernel::in_two_passes(keys)}) {
    for (size_t size = 0; kernel && size < 66'000; size += size < 1600 ? 1 : 997) {
      std::array<Bytes, 5> texts;
      std::array<Bytes, 5> outs;
      std::vector<SivKernel::Message> messages;
      for (size_t i = 0; i < texts.size(); ++i) {
        texts[i].resize(random.below(4) == 0 ? random.below(2000) : size);
        random.fill(texts[i]);
        (outs[i] = texts[i]).resize(texts[i].size() + Siv::kOverheadBytes);
        const ByteView text = random.below(2) == 0 ? ByteView(outs[i]).first(texts[i].size()) : texts[i];
        messages.push_back({random.next(), text, outs[i].data()});
      }
      kernel->seal(messages);
      for (size_t i = 0; i < texts.size(); ++i) {
        ASSERT_EQ(outs[i], sealed_plainly(messages[i].nonce, texts[i])) << size;
        uint64_t tag = 0;
        std::memcpy(&tag, &outs[i][texts[i].size()], sizeof tag);
        Bytes opened(texts[i].size());
        ASSERT_EQ(kernel->open(messages[i].nonce, tag, ByteView(outs[i]).first(opened.size()), opened.data()), tag);
        ASSERT_EQ(opened, texts[i]);
      }
    }
  }
}

TEST(Siv, EveryKernelAgreesWithOpenssl) {
  Random random = Random::from_seed(2);
  for (size_t size = 0; size < 66'000; size += size < 1100 ? 1 : 4999) {
    const Key key = random.array<32>();
    const auto iv = random.array<12>();
    Ctr::Block counter = random.array<16>();
    counter[12] = 0;
    Bytes text(size);
    random.fill(text);
    const size_t cut = random.below(size / 16 + 1) * 16;
    const std::array runs{ByteView(text).first(cut), ByteView(text).subspan(cut)};
    const Gmac::Tag tag = Gcm::from_openssl(key)->authenticate(iv, runs);
    for (const auto& gmac : {Gcm::from_vaes(key), Gcm::from_ipsec_mb(key)}) {
      ASSERT_TRUE(!gmac || gmac->authenticate(iv, runs) == tag) << size;
      ASSERT_TRUE(!gmac || gmac->authenticate(iv, std::array{ByteView(text)}) == tag) << size;
    }
    Bytes encrypted(size);
    Ctr::from_openssl(key)->apply(counter, text, encrypted.data());
    for (const auto& ctr : {Ctr::from_ipsec_mb(key), Ctr::from_openssl(key)}) {
      if (!ctr) continue;
      Bytes in_place = text;
      ctr->apply(counter, in_place, in_place.data());
      ASSERT_EQ(in_place, encrypted) << size;
    }
  }
}

TEST(Siv, RefusesAnyChange) {
  Siv siv(Key{1});
  Bytes message = sealed(7, Bytes(50));
  Bytes out(50);
  EXPECT_FALSE(siv.open(8, message, out));
  EXPECT_FALSE(Siv(Key{2}).open(7, message, out));
  EXPECT_FALSE(siv.open(7, ByteView(message).subspan(1), MutableBytes(out).subspan(1)));
  for (size_t bit = 0; bit < 8 * message.size(); ++bit) {
    Bytes changed = message;
    changed[bit / 8] ^= 1U << bit % 8;
    EXPECT_FALSE(siv.open(7, changed, out)) << bit;
  }
}

/// Under GCM, the tags of four texts that sum to zero would too, which is what gives its key away.
TEST(Siv, UnderOneNonceNeitherKeyStreamsNorTagsAreRelated) {
  std::set<Bytes> key_streams;
  Bytes sum_of_tags(Siv::kOverheadBytes);
  for (uint8_t last = 0; last < 4; ++last) {
    Bytes text(32);
    text.back() = last;
    const Bytes message = sealed(7, text);
    key_streams.insert(to_bytes(ByteView(message).first(16)));
    for (size_t i = 0; i < sum_of_tags.size(); ++i) sum_of_tags[i] ^= message[text.size() + i];
  }
  EXPECT_EQ(key_streams.size(), 4);
  EXPECT_NE(sum_of_tags, Bytes(Siv::kOverheadBytes));
}

}  // namespace
}  // namespace relaymesh::crypto
