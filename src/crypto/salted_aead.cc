#include "crypto/salted_aead.h"

namespace relaymesh::crypto {

SaltedAead::Salt SaltedAead::draw_salt(Random& random) {
  Salt salt;
  random.fill_afresh(salt);
  return salt;
}

void SaltedAead::seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out, const Salt& salt) const {
  std::ranges::copy(salt, out.last(kSaltBytes).begin());
  with_salt(salt).seal(nonce, {}, pieces, out.first(out.size() - kSaltBytes));
}

bool SaltedAead::open(uint64_t nonce, ByteView sealed, MutableBytes out) const {
  return sealed.size() >= kOverheadBytes &&
         with_salt(sealed.last(kSaltBytes)).open(nonce, {}, sealed.first(sealed.size() - kSaltBytes), out);
}

}  // namespace relaymesh::crypto
