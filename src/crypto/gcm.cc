#include "crypto/gcm.h"

#include "crypto/x86.h"

namespace relaymesh::crypto {

std::unique_ptr<Gcm> Gcm::fastest(const Key& key) {
  if (aes_width() == AesWidth::kNone) return from_openssl(key);
  return aes_width() == AesWidth::k256 ? from_vaes(key) : from_ipsec_mb(key);
}

std::unique_ptr<Ctr> Ctr::fastest(const Key& key) {
  return aes_width() == AesWidth::kNone ? from_openssl(key) : from_ipsec_mb(key);
}

}  // namespace relaymesh::crypto
