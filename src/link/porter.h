#pragma once

#include "base/random.h"
#include "base/token_bucket.h"
#include "crypto/hash.h"
#include "io/address.h"

namespace relaymesh::io {

/// Decides which of a neighbour's knocks get an answer, and whether a hello follows a recent one. A knock is authentic
/// for ever and from any address, so whoever has recorded one must not be able to use up the answers with it.
class Porter {
 public:
  explicit Porter(Random& random);

  [[nodiscard]] bool may_answer(uint64_t nonce, const SocketAddress& caller, Instant now);
  [[nodiscard]] crypto::ShortMac cookie_for(uint64_t nonce, const SocketAddress& caller, Instant now) const;
  [[nodiscard]] bool accepts(const crypto::ShortMac& cookie, uint64_t nonce, const SocketAddress& caller,
                             Instant now) const;
  /// For each new link, so that no hello makes two.
  void void_cookies(Random& random) { random.fill_afresh(key_); }

 private:
  struct Answered {
    uint64_t nonce;
    int times = 0;
  };

  crypto::Key key_{};
  std::vector<Answered> answered_;  ///< The oldest first.
  /// By a hash of the caller's host, so that one with more recordings than are remembered shuts out few others.
  std::vector<TokenBucket> answers_;
};

}  // namespace relaymesh::io
