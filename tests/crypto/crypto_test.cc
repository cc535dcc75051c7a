#include <gtest/gtest.h>

#include "crypto/aead.h"
#include "crypto/gcm.h"
#include "crypto/identity.h"
#include "crypto/prf.h"

namespace relaymesh::crypto {
namespace {

class Crypto : public testing::Test {
 protected:
  Bytes noise(size_t size) {
    Bytes bytes(size);
    random_.fill(bytes);
    return bytes;
  }

  Random random_ = Random::from_seed(1);
  Key key_ = random_.array<32>();
};

TEST_F(Crypto, Sha256MatchesTheStandardWholeAndInPieces) {
  EXPECT_EQ(to_hex(sha256(as_bytes("abc"))), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  Sha256 hash;
  for (const char* piece : {"a", "", "bc"}) hash.update(as_bytes(piece));
  EXPECT_EQ(hash.finish(), sha256(as_bytes("abc")));
}

TEST_F(Crypto, SealMatchesTheStandard) {
  const Bytes zeros(16);
  Bytes sealed(32);
  Aead(Key{}).seal(0, {}, std::array{ByteView(zeros)}, sealed);
  EXPECT_EQ(to_hex(sealed), "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
}

TEST_F(Crypto, EveryGcmAgreesAtEveryLengthAndSplit) {
  const auto plain = Gcm::from_openssl(key_);
  if (!Gcm::from_ipsec_mb(key_)) GTEST_SKIP() << "this CPU runs only OpenSSL's";
  for (const auto& fast : {Gcm::from_ipsec_mb(key_), Gcm::from_vaes(key_)}) {
    for (size_t size = 0; fast && size < 4200; ++size) {
      const Bytes text = noise(size);
      const Bytes associated = noise(size % 40);
      const auto iv = random_.array<12>();
      const size_t cut = random_.below(size + 1);
      const size_t short_piece = std::min<size_t>(size - cut, random_.below(20));
      const std::array pieces{ByteView(text).first(cut), ByteView(text).subspan(cut, short_piece),
                              ByteView(text).subspan(cut + short_piece)};
      Bytes a(size);
      Bytes b(size);
      const Gcm::Tag tag = fast->encrypt(iv, associated, pieces, a.data());
      ASSERT_EQ(tag, plain->encrypt(iv, associated, pieces, b.data())) << size;
      ASSERT_EQ(a, b);
      ASSERT_FALSE(fast->decrypt(iv, associated, a, Gcm::Tag{}, Bytes(size).data()));
      ASSERT_FALSE(plain->decrypt(iv, associated, a, Gcm::Tag{}, Bytes(size).data()));
      ASSERT_TRUE(fast->decrypt(iv, associated, a, tag, a.data()) && plain->decrypt(iv, associated, b, tag, b.data()));
      ASSERT_TRUE(a == text && b == text);
    }
  }
}

TEST_F(Crypto, OpenRefusesAnyChange) {
  const Aead aead(key_);
  const Bytes text = noise(50);
  Bytes sealed(text.size() + Aead::kOverheadBytes);
  aead.seal(7, as_bytes("head"), std::array{ByteView(text)}, sealed);
  Bytes out(text.size());
  EXPECT_TRUE(aead.open(7, as_bytes("head"), sealed, out));
  EXPECT_EQ(out, text);
  EXPECT_FALSE(aead.open(8, as_bytes("head"), sealed, out));
  EXPECT_FALSE(aead.open(7, as_bytes("heap"), sealed, out));
  EXPECT_FALSE(aead.open(7, as_bytes("head"), ByteView(sealed).first(5), {}));
  for (uint8_t& byte : sealed) {
    byte ^= 1;
    EXPECT_FALSE(aead.open(7, as_bytes("head"), sealed, out));
    byte ^= 1;
  }
}

TEST_F(Crypto, ASignatureServesOnePurposeMessageAndSigner) {
  const Identity alice = Identity::generate(random_);
  const Signature signature = alice.sign("plan", as_bytes("s1"));
  EXPECT_TRUE(verify(alice.public_key(), "plan", as_bytes("s1"), signature));
  EXPECT_FALSE(verify(alice.public_key(), "plans", as_bytes("1"), signature));
  EXPECT_FALSE(verify(alice.public_key(), "plan", as_bytes("s2"), signature));
  EXPECT_FALSE(verify(Identity::generate(random_).public_key(), "plan", as_bytes("s1"), signature));
}

TEST_F(Crypto, BothSidesAgreeOnSecretsAndRefuseWeakKeys) {
  const Identity alice = Identity::generate(random_);
  const Identity bob = Identity::generate(random_);
  EXPECT_NE(alice.shared_secret(bob.public_key()), std::nullopt);
  EXPECT_EQ(alice.shared_secret(bob.public_key()), bob.shared_secret(alice.public_key()));
  EXPECT_NE(alice.shared_secret(bob.public_key()), alice.shared_secret(Identity::generate(random_).public_key()));
  EXPECT_EQ(alice.shared_secret(PublicKey{}), std::nullopt);

  const Ephemeral one(random_);
  const Ephemeral two(random_);
  EXPECT_NE(one.agree(two.share()), std::nullopt);
  EXPECT_EQ(one.agree(two.share()), two.agree(one.share()));
  EXPECT_EQ(one.agree(Ephemeral::Share{}), std::nullopt);
}

TEST_F(Crypto, DerivedValuesDependOnEveryInput) {
  EXPECT_NE(derive_key(key_, "ab", as_bytes("c")), derive_key(key_, "a", as_bytes("bc")));
  EXPECT_NE(derive_key(key_, "a"), derive_key(Key{}, "a"));
  EXPECT_NE(short_mac(key_, as_bytes("a")), short_mac(key_, as_bytes("b")));
  const auto prf = [](const Key& key, std::string_view input) {
    Key out{};
    Prf(key).fill(as_bytes(input), out);
    return out;
  };
  EXPECT_EQ(prf(key_, "a"), prf(key_, "a"));
  EXPECT_NE(prf(key_, "a"), prf(key_, "b"));
  EXPECT_NE(prf(key_, "a"), prf(Key{}, "a"));
}

}  // namespace
}  // namespace relaymesh::crypto
