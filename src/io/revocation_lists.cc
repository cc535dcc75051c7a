#include "io/revocation_lists.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/hash.h"

namespace relaymesh::io {
namespace {

/// Callers choose what they show, so what is remembered of them is bounded.
constexpr size_t kMostRememberedChecks = 4096;

using Number = std::unique_ptr<ASN1_STRING, decltype(&ASN1_STRING_free)>;

Number own(void* number) { return {static_cast<ASN1_STRING*>(number), ASN1_STRING_free}; }
Number number_of(const X509_CRL* list) { return own(X509_CRL_get_ext_d2i(list, NID_crl_number, nullptr, nullptr)); }
Number base_of(const X509_CRL* delta) { return own(X509_CRL_get_ext_d2i(delta, NID_delta_crl, nullptr, nullptr)); }
/// No number is lower than any.
bool is_lower(const Number& a, const Number& b) { return b && (!a || ASN1_INTEGER_cmp(a.get(), b.get()) < 0); }

bool is_delta(const X509_CRL* list) { return X509_CRL_get_ext_by_NID(list, NID_delta_crl, -1) >= 0; }

/// Null if it has none.
const ASN1_STRING* extension_of(const X509_CRL* list, int kind) {
  const int place = X509_CRL_get_ext_by_NID(list, kind, -1);
  return place < 0 ? nullptr : X509_EXTENSION_get_data(X509_CRL_get_ext(list, place));
}

bool agree_on(int kind, const X509_CRL* one, const X509_CRL* other) {
  const ASN1_STRING* a = extension_of(one, kind);
  const ASN1_STRING* b = extension_of(other, kind);
  return a != nullptr && b != nullptr ? ASN1_STRING_cmp(a, b) == 0 : a == b;
}

/// An authority that was renewed has one name, and may have lists for each of its keys.
bool have_one_signer(const X509_CRL* one, const X509_CRL* other) {
  return X509_NAME_cmp(X509_CRL_get_issuer(one), X509_CRL_get_issuer(other)) == 0 &&
         agree_on(NID_authority_key_identifier, one, other);
}

/// A list that names no scope is for all of its signer's certificates.
bool updates(const X509_CRL* later, const X509_CRL* earlier) {
  constexpr int kScope = NID_issuing_distribution_point;
  return have_one_signer(later, earlier) &&
         (extension_of(later, kScope) == nullptr || agree_on(kScope, later, earlier));
}

std::string fingerprint_of(const X509* certificate) {
  crypto::Digest digest{};
  X509_digest(certificate, EVP_sha256(), digest.data(), nullptr);
  return std::string(as_text(digest));
}

/// All of a certificate that decides whether it is within a list's scope.
std::string scope_marks_of(X509* certificate, const X509_CRL* list) {
  if (extension_of(list, NID_issuing_distribution_point) == nullptr) return "";
  std::string marks((X509_get_extension_flags(certificate) & EXFLAG_CA) != 0 ? "authority" : "client");
  if (const int place = X509_get_ext_by_NID(certificate, NID_crl_distribution_points, -1); place >= 0) {
    const ASN1_STRING* points = X509_EXTENSION_get_data(X509_get_ext(certificate, place));
    marks += as_text(crypto::sha256({ASN1_STRING_get0_data(points), static_cast<size_t>(ASN1_STRING_length(points))}));
  }
  return marks;
}

bool is_current(const X509_CRL* list, time_t now) {
  const ASN1_TIME* end = X509_CRL_get0_nextUpdate(list);
  return X509_cmp_time(X509_CRL_get0_lastUpdate(list), &now) < 0 && (end == nullptr || X509_cmp_time(end, &now) > 0);
}

bool has_latest_expired(const std::vector<std::shared_ptr<X509_CRL>>& lists, const X509_NAME* issuer, WallTime now) {
  const time_t second = now.time_since_epoch() / 1s;
  const auto latest = std::find_if(lists.rbegin(), lists.rend(), [&](const auto& list) {
    return X509_NAME_cmp(X509_CRL_get_issuer(list.get()), issuer) == 0 &&
           ASN1_TIME_cmp_time_t(X509_CRL_get0_lastUpdate(list.get()), second) <= 0;
  });
  return latest != lists.rend() && !is_current(latest->get(), second);
}

X509_STORE_CTX_check_crl_fn openssl_list_check() {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> plain(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  RM_CHECK(X509_STORE_CTX_init(plain.get(), nullptr, nullptr, nullptr) == 1);
  return X509_STORE_CTX_get_check_crl(plain.get());
}

}  // namespace

Status RevocationLists::load(const std::string& pem_file) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(pem_file.c_str(), "r"), BIO_free);
  while (X509_CRL* list = file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr) : nullptr)
    lists_.emplace_back(list, X509_CRL_free);
  const bool is_all_read = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (lists_.empty() || !is_all_read) return fail("cannot use {} as PEM revocation lists", pem_file);

  std::ranges::sort(lists_, [](const auto& a, const auto& b) {
    const int order = ASN1_TIME_compare(X509_CRL_get0_lastUpdate(a.get()), X509_CRL_get0_lastUpdate(b.get()));
    return order != 0 ? order < 0 : is_lower(number_of(a.get()), number_of(b.get()));
  });
  for (const auto& delta : lists_) {
    const auto is_base = [&](const auto& list) {
      return !is_delta(list.get()) && have_one_signer(list.get(), delta.get()) &&
             !is_lower(number_of(list.get()), base_of(delta.get()));
    };
    if (is_delta(delta.get()) && std::ranges::none_of(lists_, is_base))
      return fail("{} has a delta list, but not the full list that it adds to; put that in the file too", pem_file);
  }
  return {};
}

void RevocationLists::require_in(X509_STORE* store) const {
  for (const auto& list : lists_) {
    if (!is_delta(list.get())) X509_STORE_add_crl(store, list.get());
  }
  X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK);
  X509_STORE_set_check_crl(store, check_list);
}

/// OpenSSL's own check, which is skipped if it has passed before and only the time has changed.
int RevocationLists::check_list(X509_STORE_CTX* context, X509_CRL* list) {
  const auto& self = *static_cast<const RevocationLists*>(X509_STORE_CTX_get_app_data(context));
  const X509* signer = X509_STORE_CTX_get0_current_issuer(context);
  if (signer == nullptr) return openssl_list_check()(context, list);
  ListAndDigest key(list, fingerprint_of(signer) + scope_marks_of(X509_STORE_CTX_get_current_cert(context), list));
  const std::lock_guard lock(self.mutex_);
  if (self.passed_.contains(key) && is_current(list, X509_VERIFY_PARAM_get_time(X509_STORE_CTX_get0_param(context))))
    return 1;
  if (openssl_list_check()(context, list) == 0) return 0;
  if (self.passed_.size() >= kMostRememberedChecks) self.passed_.clear();
  self.passed_.insert(std::move(key));
  return 1;
}

bool RevocationLists::is_signed_by(X509_CRL* list, const X509* authority) const {
  if (X509_NAME_cmp(X509_CRL_get_issuer(list), X509_get_subject_name(authority)) != 0) return false;
  const std::lock_guard lock(mutex_);
  if (signatures_.size() >= kMostRememberedChecks) signatures_.clear();
  const auto [entry, is_new] = signatures_.try_emplace({list, fingerprint_of(authority)});
  if (is_new) entry->second = X509_CRL_verify(list, X509_get0_pubkey(authority)) == 1;
  ERR_clear_error();
  return entry->second;
}

/// An authority that keeps its name with a new key may begin its serial numbers again, so the old key's list says
/// nothing of the new key's certificates. The reverse is not so: a new key may take over the old one's revocations.
bool RevocationLists::is_of_an_earlier_key(X509_STORE_CTX* context, X509_CRL* list, const X509* issuer) const {
  const auto is_issuers = [&](const auto& other) {
    return !is_delta(other.get()) && is_signed_by(other.get(), issuer);
  };
  if (is_signed_by(list, issuer) || std::ranges::none_of(lists_, is_issuers)) return false;
  STACK_OF(X509)* trusted = X509_STORE_CTX_get1_certs(context, X509_CRL_get_issuer(list));
  bool is_earlier = false;
  for (int place = 0; place < sk_X509_num(trusted); ++place) {
    const X509* signer = sk_X509_value(trusted, place);
    is_earlier = is_earlier || (ASN1_TIME_compare(X509_get0_notBefore(signer), X509_get0_notBefore(issuer)) <= 0 &&
                                is_signed_by(list, signer));
  }
  sk_X509_pop_free(trusted, X509_free);
  return is_earlier;
}

bool RevocationLists::revoke(X509_STORE_CTX* context, X509* certificate, X509* issuer, WallTime now) const {
  std::vector<const X509_CRL*> holders;
  for (const auto& list : lists_) {
    const bool has_begun = ASN1_TIME_cmp_time_t(X509_CRL_get0_lastUpdate(list.get()), now.time_since_epoch() / 1s) <= 0;
    const auto is_updated = [&](const X509_CRL* holder) { return has_begun && updates(list.get(), holder); };
    X509_REVOKED* entry = nullptr;
    if (X509_CRL_get0_by_cert(list.get(), &entry, certificate) == 0) {
      if (!is_delta(list.get())) std::erase_if(holders, is_updated);
      continue;
    }
    if (issuer != nullptr && is_of_an_earlier_key(context, list.get(), issuer)) continue;
    switch (ASN1_ENUMERATED_get(own(X509_REVOKED_get_ext_d2i(entry, NID_crl_reason, nullptr, nullptr)).get())) {
      case CRL_REASON_CERTIFICATE_HOLD:
        holders.push_back(list.get());
        break;
      case CRL_REASON_REMOVE_FROM_CRL:
        std::erase_if(holders, is_updated);
        break;
      default:
        return true;
    }
  }
  return !holders.empty();
}

bool RevocationLists::are_stale_for(const X509* certificate, WallTime now) const {
  return has_latest_expired(lists_, X509_get_issuer_name(certificate), now);
}

std::string RevocationLists::stale_issuer(WallTime now) const {
  for (const auto& list : lists_) {
    const X509_NAME* issuer = X509_CRL_get_issuer(list.get());
    std::array<char, 256> name{};
    if (has_latest_expired(lists_, issuer, now)) return X509_NAME_oneline(issuer, name.data(), name.size());
  }
  return "";
}

}  // namespace relaymesh::io
