#include "crypto/aead.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/gcm.h"

namespace relaymesh::crypto {

Aead::Aead(const Key& key) : gcm_(Gcm::fastest(key)) {}

void Aead::seal(uint64_t nonce, ByteView associated, std::span<const ByteView> pieces, MutableBytes out) const {
  size_t text_bytes = 0;
  for (ByteView piece : pieces) text_bytes += piece.size();
  RM_CHECK(out.size() == text_bytes + kOverheadBytes);
  const Gcm::Tag tag = gcm_->encrypt(Gcm::iv_of(nonce), associated, pieces, out.data());
  std::copy_n(tag.begin(), kOverheadBytes, out.data() + text_bytes);
}

bool Aead::open(uint64_t nonce, ByteView associated, ByteView sealed, MutableBytes out) const {
  if (sealed.size() != out.size() + kOverheadBytes) return false;
  return gcm_->decrypt(Gcm::iv_of(nonce), associated, sealed.first(out.size()), sealed.last(kOverheadBytes),
                       out.data());
}

}  // namespace relaymesh::crypto
