#pragma once

#include "crypto/siv_kernel.h"

namespace relaymesh::crypto {

/// Authenticated encryption that survives a repeated nonce, as when a process is resumed twice from one memory
/// snapshot: two messages under one nonce show only whether they are equal. It is the synthetic IV construction of
/// GCM-SIV (RFC 8452), with keys that are derived once and a short tag:
///
///     tag = the front of AES(k2, GMAC(k1, nonce, text))        sealed = AES-CTR(k3, IV from nonce and tag, text), tag
///
/// The tag is pseudo-random, so unlike GCM's it can be cut short: a forgery has one chance in 2^64 however long it is.
/// One thread at a time.
class Siv {
 public:
  static constexpr size_t kOverheadBytes = 8;

  explicit Siv(const Key& secret);

  /// Seals the pieces, joined. `out` is `kOverheadBytes` longer than they are, and overlaps none.
  void seal(uint64_t nonce, std::span<const ByteView> pieces, MutableBytes out);
  /// Messages of one length are quicker together.
  void seal(std::span<const SivKernel::Message> messages) { kernel_->seal(messages); }
  /// `out` is `kOverheadBytes` shorter than `sealed`. On failure it is junk.
  [[nodiscard]] bool open(uint64_t nonce, ByteView sealed, MutableBytes out);

 private:
  std::unique_ptr<SivKernel> kernel_;
};

}  // namespace relaymesh::crypto
