#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "crypto/hash.h"

struct ssl_st;
struct x509_st;
struct x509_store_st;

// A server's handshake proves only that the client holds its certificate's key. Each request is then judged by the
// authorities of that moment, so an expiry or a withdrawal reaches open connections, and a refusal can give its cause.

namespace relaymesh::io {

/// What one connection's client showed. It may be made on any thread, and is then used on one.
class ClientCertificate {
 public:
  /// Null if it showed none.
  static std::shared_ptr<const ClientCertificate> of(const ssl_st* connection);

  /// The subject's common name, in UTF-8. Empty unless it has just one.
  std::string name;
  crypto::Digest sha256{};

 private:
  friend class ClientAuthorities;

  /// Its own comes first.
  std::vector<std::shared_ptr<x509_st>> chain_;
  // The last verdict, since a check costs more than a small request does.
  mutable std::weak_ptr<x509_store_st> judge_;
  mutable WallTime judged_at_;
  mutable Status verdict_;
};

class RevocationLists;

class ClientAuthorities {
 public:
  /// PEM files. With a file of revocation lists, each client's issuer must have a current one there.
  static Result<ClientAuthorities> load(const std::string& ca_file, const std::string& crl_file);

  [[nodiscard]] Status check(const ClientCertificate& certificate, WallTime now) const;

 private:
  std::shared_ptr<x509_store_st> store_;
  std::shared_ptr<RevocationLists> lists_;
};

}  // namespace relaymesh::io
