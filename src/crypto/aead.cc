#include "crypto/aead.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/gcm.h"

namespace relaymesh::crypto {
namespace {

Gcm::Iv to_iv(uint64_t nonce) {
  Gcm::Iv iv{};
  for (size_t i = 0; i < sizeof nonce; ++i) iv[i] = static_cast<uint8_t>(nonce >> (8 * i));
  return iv;
}

}  // namespace

Aead::Aead(const Key& key, size_t overhead_bytes) : gcm_(Gcm::from_ipsec_mb(key)), overhead_bytes_(overhead_bytes) {
  RM_CHECK(overhead_bytes == kOverheadBytes || overhead_bytes == kShortOverheadBytes);
  if (!gcm_) gcm_ = Gcm::from_openssl(key);
}

void Aead::seal(uint64_t nonce, ByteView associated, std::span<const ByteView> pieces, MutableBytes out) const {
  size_t text_bytes = 0;
  for (ByteView piece : pieces) text_bytes += piece.size();
  RM_CHECK(out.size() == text_bytes + overhead_bytes_);
  const Gcm::Tag tag = gcm_->encrypt(to_iv(nonce), associated, pieces, out.data());
  std::copy_n(tag.begin(), overhead_bytes_, out.data() + text_bytes);
}

bool Aead::open(uint64_t nonce, ByteView associated, ByteView sealed, MutableBytes out) const {
  if (sealed.size() != out.size() + overhead_bytes_) return false;
  return gcm_->decrypt(to_iv(nonce), associated, sealed.first(out.size()), sealed.last(overhead_bytes_), out.data());
}

}  // namespace relaymesh::crypto
