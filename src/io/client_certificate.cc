#include "io/client_certificate.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/check.h"
#include "io/revocation_lists.h"

namespace relaymesh::io {
namespace {

/// RSA of 2,048 bits or the like, and no SHA-1.
constexpr int kLeastSecurityLevel = 2;
/// OpenSSL rounds a key's strength, so that level alone takes some that are shorter.
constexpr int kLeastRsaBits = 2048;

std::string common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int place = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (place < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, place) >= 0) return "";
  unsigned char* text = nullptr;
  const int size = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, place)));
  std::string name(as_text({text, static_cast<size_t>(std::max(size, 0))}));
  OPENSSL_free(text);
  return name;
}

/// One that is trusted, or else one that the client showed. Null if there is none.
X509* find_issuer(X509_STORE_CTX* context, X509* certificate) {
  if (X509* trusted = nullptr; X509_STORE_CTX_get1_issuer(&trusted, context, certificate) == 1) {
    X509_free(trusted);  // The store keeps it.
    return trusted;
  }
  const STACK_OF(X509)* shown = X509_STORE_CTX_get0_untrusted(context);
  for (int place = 0; place < sk_X509_num(shown); ++place) {
    if (X509_check_issued(sk_X509_value(shown, place), certificate) == X509_V_OK) return sk_X509_value(shown, place);
  }
  return nullptr;
}

/// The verified chain ends at the first authority that is trusted. Those above it may have revoked it too.
/// Gives OpenSSL's code for what the lists hold against the chain.
int judge_by_lists(X509_STORE_CTX* context, const RevocationLists& lists, WallTime now) {
  bool is_stale = false;
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context);
  X509* link = nullptr;
  for (int place = 0; place < sk_X509_num(chain); ++place) {
    link = sk_X509_value(chain, place);
    X509* issuer = place + 1 < sk_X509_num(chain) ? sk_X509_value(chain, place + 1) : nullptr;
    if (lists.revoke(context, link, issuer, now)) return X509_V_ERR_CERT_REVOKED;
    is_stale = is_stale || lists.are_stale_for(link, now);
  }
  // Authorities may have signed each other.
  std::set<X509*> seen{link};
  for (link = find_issuer(context, link); link != nullptr && seen.insert(link).second;
       link = find_issuer(context, link)) {
    if (lists.revoke(context, link, nullptr, now)) return X509_V_ERR_CERT_REVOKED;
    is_stale = is_stale || lists.are_stale_for(link, now);
  }
  return is_stale ? X509_V_ERR_CRL_HAS_EXPIRED : X509_V_OK;
}

bool has_short_key(X509_STORE_CTX* context) {
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context);
  for (int place = 0; place < sk_X509_num(chain); ++place) {
    const EVP_PKEY* key = X509_get0_pubkey(sk_X509_value(chain, place));
    const int kind = EVP_PKEY_get_base_id(key);
    if ((kind == EVP_PKEY_RSA || kind == EVP_PKEY_RSA_PSS) && EVP_PKEY_get_bits(key) < kLeastRsaBits) return true;
  }
  return false;
}

Status verify(X509_STORE* store, RevocationLists& lists, const std::vector<std::shared_ptr<X509>>& chain,
              WallTime now) {
  const auto free_stack = [](STACK_OF(X509) * stack) { sk_X509_free(stack); };
  const std::unique_ptr<STACK_OF(X509), decltype(free_stack)> shown(sk_X509_new_null(), free_stack);
  for (const auto& certificate : chain) sk_X509_push(shown.get(), certificate.get());
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  RM_CHECK(X509_STORE_CTX_init(context.get(), store, chain.front().get(), shown.get()) == 1);
  X509_STORE_CTX_set_app_data(context.get(), &lists);
  X509_STORE_CTX_set_default(context.get(), "ssl_client");
  X509_STORE_CTX_set_time(context.get(), 0, now.time_since_epoch() / 1s);
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(context.get()), kLeastSecurityLevel);
  // OpenSSL reads only one list, and only for the client's own certificate. It is left to see that one is current.
  X509_STORE_CTX_set_verify_cb(context.get(), [](int passed, X509_STORE_CTX* at) {
    return X509_STORE_CTX_get_error(at) == X509_V_ERR_CERT_REVOKED ? 1 : passed;
  });
  if (X509_verify_cert(context.get()) == 1) {
    if (has_short_key(context.get())) return fail("its key or an authority's is too weak: RSA needs 2,048 bits");
    const int verdict = judge_by_lists(context.get(), lists, now);
    if (verdict == X509_V_OK) return {};
    X509_STORE_CTX_set_error(context.get(), verdict);
  }
  ERR_clear_error();
  switch (const int cause = X509_STORE_CTX_get_error(context.get())) {
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:
      return fail("no authority that this server trusts has issued it");
    default:
      return fail("{}", X509_verify_cert_error_string(cause));
  }
}

}  // namespace

std::shared_ptr<const ClientCertificate> ClientCertificate::of(const SSL* connection) {
  X509* own = SSL_get0_peer_certificate(connection);
  if (own == nullptr) return nullptr;
  auto made = std::make_shared<ClientCertificate>();
  made->name = common_name(own);
  X509_digest(own, EVP_sha256(), made->sha256.data(), nullptr);
  const auto keep = [&](X509* certificate) {
    X509_up_ref(certificate);
    made->chain_.emplace_back(certificate, X509_free);
  };
  keep(own);
  const STACK_OF(X509)* others = SSL_get_peer_cert_chain(connection);
  for (int i = 0; i < sk_X509_num(others); ++i) keep(sk_X509_value(others, i));
  return made;
}

Result<ClientAuthorities> ClientAuthorities::load(const std::string& ca_file, const std::string& crl_file) {
  ClientAuthorities made;
  made.store_.reset(X509_STORE_new(), X509_STORE_free);
  X509_LOOKUP* files = X509_STORE_add_lookup(made.store_.get(), X509_LOOKUP_file());
  const bool has_authority = X509_load_cert_file(files, ca_file.c_str(), X509_FILETYPE_PEM) > 0;
  ERR_clear_error();
  if (!has_authority) return fail("cannot use {} as PEM certificates to trust", ca_file);
  // A bank may trust one issuing authority, and not all that are under its root.
  X509_STORE_set_flags(made.store_.get(), X509_V_FLAG_PARTIAL_CHAIN);
  made.lists_ = std::make_shared<RevocationLists>();
  if (crl_file.empty()) return made;
  RM_TRY(made.lists_->load(crl_file));
  made.lists_->require_in(made.store_.get());
  return made;
}

Status ClientAuthorities::check(const ClientCertificate& certificate, WallTime now) const {
  now = std::chrono::floor<std::chrono::seconds>(now);
  if (certificate.judged_at_ != now || certificate.judge_.lock() != store_) {
    certificate.verdict_ = verify(store_.get(), *lists_, certificate.chain_, now);
    certificate.judged_at_ = now;
    certificate.judge_ = store_;
  }
  return certificate.verdict_;
}

}  // namespace relaymesh::io
