#pragma once

#include <memory>

#include "custody/types.h"
#include "http/http.h"

struct evp_md_ctx_st;

namespace relaymesh::gateway {

/// The digests that a request's headers state for its body: `Batch-Sha256`, `Content-MD5`, `Content-Digest`,
/// `Repr-Digest` and `Digest`. One that cannot be checked is refused.
class StatedDigests {
 public:
  static custody::Outcome<StatedDigests> parse(const io::HttpHeaders& headers);

  /// The custody checks this one, since it hashes every batch anyway.
  [[nodiscard]] const std::optional<crypto::Digest>& sha256() const { return sha256_; }

  /// Whether there are any for `update` and `check`.
  [[nodiscard]] bool has_others() const { return !others_.empty(); }
  /// From any thread, one call at a time. Copies share their state.
  void update(ByteView bytes) const;
  [[nodiscard]] custody::Outcome<void> check() const;

 private:
  struct Other {
    std::string algorithm;
    Bytes stated;
    std::shared_ptr<evp_md_ctx_st> state;
  };

  custody::Outcome<void> add_header(const std::string& name, const std::string& value);
  custody::Outcome<void> add(std::string_view header, const std::string& algorithm, const std::optional<Bytes>& stated);

  std::optional<crypto::Digest> sha256_;
  std::vector<Other> others_;
};

}  // namespace relaymesh::gateway
