#include "crypto/hash.h"

// The calls of OpenSSL 1.1.1 need no provider, no allocation and no lock.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>
#include <sodium.h>

#include "base/check.h"
#include "base/codec.h"

namespace relaymesh::crypto {

struct Sha256::State {
  SHA256_CTX context;
};

Digest sha256(ByteView bytes) {
  SHA256_CTX context;
  Digest digest;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &context);
  return digest;
}

Sha256::Sha256() : state_(std::make_unique<State>()) { SHA256_Init(&state_->context); }

Sha256::Sha256(const Midstate& midstate, uint64_t hashed_bytes) : Sha256() {
  RM_CHECK(hashed_bytes % SHA256_CBLOCK == 0);
  Reader words(midstate);
  for (SHA_LONG& word : state_->context.h) word = words.fixed<uint32_t>();
  state_->context.Nl = static_cast<uint32_t>(hashed_bytes << 3);
  state_->context.Nh = static_cast<uint32_t>(hashed_bytes >> 29);
}

Sha256::Sha256(Sha256&&) noexcept = default;
Sha256& Sha256::operator=(Sha256&&) noexcept = default;
Sha256::~Sha256() = default;

void Sha256::update(ByteView bytes) { SHA256_Update(&state_->context, bytes.data(), bytes.size()); }

Sha256::Midstate Sha256::midstate() const {
  RM_CHECK(state_->context.num == 0);
  Writer words;
  for (const SHA_LONG word : state_->context.h) words.fixed<uint32_t>(word);
  return Reader(words.view()).array<32>();
}

Digest Sha256::finish() {
  Digest digest;
  SHA256_Final(digest.data(), &state_->context);
  return digest;
}

Key derive_key(const Key& secret, std::string_view label, ByteView context) {
  Writer input;
  input.text(label).raw(context);
  Key key;
  RM_CHECK(crypto_generichash(key.data(), key.size(), input.view().data(), input.view().size(), secret.data(),
                              secret.size()) == 0);
  return key;
}

ShortMac short_mac(const Key& key, ByteView message) {
  ShortMac mac;
  crypto_shorthash_siphash24(mac.data(), message.data(), message.size(), key.data());
  return mac;
}

bool equal_secrets(ByteView a, ByteView b) {
  return a.size() == b.size() && sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace relaymesh::crypto
