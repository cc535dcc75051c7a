#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "base/time.h"

struct X509_crl_st;
struct x509_st;
struct x509_store_st;

namespace relaymesh::io {

/// Every list of one file, full or delta (RFC 5280, section 5). The server's own staff chose the file, so a list
/// revokes whether or not its signer's certificate is at hand.
class RevocationLists {
 public:
  /// Refuses a delta list if the full one that it adds to is missing.
  static Result<RevocationLists> load(const std::string& pem_file);

  void add_full_ones_to(x509_store_st* store) const;
  /// A revocation in any list is final. Only a hold ends, by a later list.
  [[nodiscard]] bool revoke(x509_st* certificate, WallTime now) const;

 private:
  /// Oldest first.
  std::vector<std::shared_ptr<X509_crl_st>> lists_;
};

}  // namespace relaymesh::io
