#include "io/revocation_lists.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

namespace relaymesh::io {
namespace {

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

}  // namespace

Result<RevocationLists> RevocationLists::load(const std::string& pem_file) {
  RevocationLists made;
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(pem_file.c_str(), "r"), BIO_free);
  while (X509_CRL* list = file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr) : nullptr)
    made.lists_.emplace_back(list, X509_CRL_free);
  const bool is_all_read = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (made.lists_.empty() || !is_all_read) return fail("cannot use {} as PEM revocation lists", pem_file);

  std::ranges::sort(made.lists_, [](const auto& a, const auto& b) {
    const int order = ASN1_TIME_compare(X509_CRL_get0_lastUpdate(a.get()), X509_CRL_get0_lastUpdate(b.get()));
    return order != 0 ? order < 0 : is_lower(number_of(a.get()), number_of(b.get()));
  });
  for (const auto& delta : made.lists_) {
    const auto is_base = [&](const auto& list) {
      return !is_delta(list.get()) && have_one_signer(list.get(), delta.get()) &&
             !is_lower(number_of(list.get()), base_of(delta.get()));
    };
    if (is_delta(delta.get()) && std::ranges::none_of(made.lists_, is_base))
      return fail("{} has a delta list, but not the full list that it adds to; put that in the file too", pem_file);
  }
  return made;
}

void RevocationLists::add_full_ones_to(X509_STORE* store) const {
  for (const auto& list : lists_) {
    if (!is_delta(list.get())) X509_STORE_add_crl(store, list.get());
  }
}

bool RevocationLists::revoke(X509* certificate, WallTime now) const {
  std::vector<const X509_CRL*> holders;
  for (const auto& list : lists_) {
    const bool has_begun = ASN1_TIME_cmp_time_t(X509_CRL_get0_lastUpdate(list.get()), now.time_since_epoch() / 1s) <= 0;
    const auto is_updated = [&](const X509_CRL* holder) { return has_begun && updates(list.get(), holder); };
    X509_REVOKED* entry = nullptr;
    if (X509_CRL_get0_by_cert(list.get(), &entry, certificate) == 0) {
      if (!is_delta(list.get())) std::erase_if(holders, is_updated);
      continue;
    }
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

}  // namespace relaymesh::io
