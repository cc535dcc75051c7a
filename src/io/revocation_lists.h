#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/time.h"

struct X509_crl_st;
struct x509_st;
struct x509_store_ctx_st;
struct x509_store_st;

namespace relaymesh::io {

/// Every list of one file, full or delta (RFC 5280, section 5). The server's own staff chose the file, so a list
/// revokes whether or not its signer's certificate is at hand.
class RevocationLists {
 public:
  /// Refuses a delta list if the full one that it adds to is missing.
  Status load(const std::string& pem_file);

  /// Has each verification by that store demand a current full list of the certificate's issuer. The context of such a
  /// verification must have this object as its application data.
  void require_in(x509_store_st* store) const;
  /// A revocation in any list is final. Only a hold ends, by a later list. `issuer` is null unless `context` has
  /// verified it.
  [[nodiscard]] bool revoke(x509_store_ctx_st* context, x509_st* certificate, x509_st* issuer, WallTime now) const;
  /// Whether the file has lists of the certificate's issuer, and the latest, full or delta, has expired.
  [[nodiscard]] bool are_stale_for(const x509_st* certificate, WallTime now) const;
  /// The name of an issuer of which that is so. Empty if there is none.
  [[nodiscard]] std::string stale_issuer(WallTime now) const;

 private:
  using ListAndDigest = std::pair<const X509_crl_st*, std::string>;

  static int check_list(x509_store_ctx_st* context, X509_crl_st* list);
  [[nodiscard]] bool is_signed_by(X509_crl_st* list, const x509_st* authority) const;
  [[nodiscard]] bool is_of_an_earlier_key(x509_store_ctx_st* context, X509_crl_st* list, const x509_st* issuer) const;

  /// Oldest first.
  std::vector<std::shared_ptr<X509_crl_st>> lists_;
  // A check of a signature reads the whole list, so each is made once.
  mutable std::mutex mutex_;
  mutable std::set<ListAndDigest> passed_;            ///< By `check_list`.
  mutable std::map<ListAndDigest, bool> signatures_;  ///< By `is_signed_by`.
};

}  // namespace relaymesh::io
