#include "support/certificate_file.h"

#include <openssl/pem.h>
#include <openssl/x509.h>

#include "base/bytes.h"

namespace relaymesh {

CertificateFile::CertificateFile() {
  EVP_PKEY* key = EVP_EC_gen("P-256");
  X509* certificate = X509_new();
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_bytes("localhost").data(), -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, key);
  RM_CHECK(X509_sign(certificate, key, EVP_sha256()) > 0);
  BIO* file = BIO_new_file(path().c_str(), "w");
  RM_CHECK(PEM_write_bio_X509(file, certificate) == 1);
  RM_CHECK(PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  BIO_free(file);
  X509_free(certificate);
  EVP_PKEY_free(key);
}

}  // namespace relaymesh
