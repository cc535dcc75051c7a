#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

namespace relaymesh::io {
namespace {

constexpr size_t kReadAheadBytes = 64 * 1024;
constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kRecordOverheadBytes = 32;
constexpr long kMaxNodeCertificateBytes = 1024;
constexpr long kMaxClientChainBytes = 16 * 1024;
/// A list of one name, for ALPN.
constexpr std::string_view kHandOver = "\x0brelaymesh/2";
constexpr std::string_view kHandOverLabel = "EXPERIMENTAL relaymesh hand-over";

std::string openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::system_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "closed by the other side";
}

void read_ahead(SSL_CTX* context) {
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadAheadBytes);
}

int agree_to_hand_over(SSL*, const uint8_t** chosen, uint8_t* chosen_size, const uint8_t* offered, unsigned size,
                       void*) {
  if (as_text(ByteView(offered, size)) != kHandOver) return SSL_TLSEXT_ERR_NOACK;
  *chosen = offered + 1;
  *chosen_size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

void take_any_certificate(SSL_CTX* context) {
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
}

std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> parse_key(std::string_view text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> source(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())),
                                                         BIO_free);
  return {PEM_read_bio_PrivateKey(source.get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
}

int use_key(SSL_CTX* context, const std::string& file, std::string_view text) {
  if (text.empty()) return SSL_CTX_use_PrivateKey_file(context, file.c_str(), SSL_FILETYPE_PEM);
  const auto key = parse_key(text);
  return key ? SSL_CTX_use_PrivateKey(context, key.get()) : 0;
}

WallTime wall_time_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return WallTime(std::chrono::seconds(::timegm(&parts)));
}

}  // namespace

bool is_private_key(std::string_view pem) { return parse_key(pem) != nullptr; }

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  RM_CHECK(context_ != nullptr);
  SSL_CTX_set_min_proto_version(context_.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(context_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context_.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_.get(), 0);
}

TlsContext TlsContext::for_node(const crypto::Identity& identity) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  RM_CHECK(SSL_CTX_set_alpn_protos(context, as_bytes(kHandOver).data(), kHandOver.size()) == 0);
  SSL_CTX_set_alpn_select_cb(context, agree_to_hand_over, nullptr);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context, "X25519");
  SSL_CTX_set1_sigalgs_list(context, "ed25519");
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, kMaxNodeCertificateBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The certificate only carries the key, so it has no chain, name or dates to check.
  take_any_certificate(context);

  const crypto::Key& seed = identity.seed();
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  ASN1_TIME_set(X509_getm_notBefore(certificate.get()), 0);
  ASN1_TIME_set(X509_getm_notAfter(certificate.get()), 0);
  RM_CHECK(X509_set_pubkey(certificate.get(), key.get()) == 1 && X509_sign(certificate.get(), key.get(), nullptr) > 0);
  RM_CHECK(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1);
  return made;
}

Result<TlsContext> TlsContext::for_server(const std::string& certificate_file, const std::string& key_file,
                                          std::string_view key_text) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  read_ahead(context);
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return fail("cannot use {} as a PEM certificate: {}", certificate_file, openssl_error());
  }
  if (use_key(context, key_file, key_text) != 1 || SSL_CTX_check_private_key(context) != 1) {
    return fail("cannot use {} as the PEM key of {}: {}", key_file, certificate_file, openssl_error());
  }
  return made;
}

void TlsContext::ask_for_certificates() {
  SSL_CTX_set_max_cert_list(context_.get(), kMaxClientChainBytes);
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  take_any_certificate(context_.get());
}

WallTime TlsContext::beginning() const {
  return wall_time_of(X509_get0_notBefore(SSL_CTX_get0_certificate(context_.get())));
}

WallTime TlsContext::expiry() const {
  const auto end_of = [](const X509* certificate) { return wall_time_of(X509_get0_notAfter(certificate)); };
  WallTime first = end_of(SSL_CTX_get0_certificate(context_.get()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), &chain);
  for (int i = 0; i < sk_X509_num(chain); ++i) first = std::min(first, end_of(sk_X509_value(chain, i)));
  return first;
}

Result<TlsContext> TlsContext::for_client(const std::string& ca_file) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  read_ahead(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if (ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else if (SSL_CTX_load_verify_file(context, ca_file.c_str()) != 1) {
    return fail("cannot use {} as PEM certificates to trust: {}", ca_file, openssl_error());
  }
  return made;
}

TlsStream::TlsStream(EventLoop& loop, const TlsContext& context, TlsSide side, std::unique_ptr<Stream> inner,
                     const std::string& host)
    : loop_(loop), inner_(std::move(inner)), ssl_(SSL_new(context.context_.get())) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(made, pull);
    BIO_meth_set_write_ex(made, push);
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  BIO* bio = BIO_new(method);
  RM_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  if (!host.empty() && X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_), host.c_str()) != 1) {
    SSL_set1_host(ssl_, host.c_str());
    SSL_set_tlsext_host_name(ssl_, host.c_str());
  }
  side == TlsSide::kClient ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

TlsStream::~TlsStream() { SSL_free(ssl_); }

int TlsStream::pull(BIO* bio, char* out, size_t size, size_t* given) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  const Result<size_t> bytes = stream.inner_->read_into({reinterpret_cast<uint8_t*>(out), size});
  BIO_clear_retry_flags(bio);
  *given = bytes.value_or(0);
  if (!bytes) {
    stream.error_ = bytes.error();
  } else if (*bytes == 0) {
    BIO_set_retry_read(bio);
  }
  return *given > 0 ? 1 : 0;
}

int TlsStream::push(BIO* bio, const char* bytes, size_t size, size_t* taken) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  Buffer record = size <= stream.room_.size() ? stream.room_.slice(0, size) : Buffer::allocate(size);
  // GCC 12's ranges::copy goes byte by byte from a const range.
  std::copy_n(as_bytes({bytes, size}).data(), size, record.writable().data());
  stream.room_ = stream.room_.slice(std::min(size, stream.room_.size()));
  stream.inner_->write(std::move(record));
  *taken = size;
  return 1;
}

void TlsStream::set_listener(StreamListener& listener) {
  listener_ = &listener;
  inner_->set_listener(*this);
  // A client speaks first, and does so when it is read.
  loop_.post(lifetime_.guard([this] { on_readable(); }));
}

void TlsStream::set_reading(bool on) {
  inner_->set_reading(on);
  if (!std::exchange(reading_, on)) announce_buffered();
}

void TlsStream::announce_buffered() {
  if (SSL_has_pending(ssl_) != 1 && !error_) return;
  loop_.post(lifetime_.guard([this] {
    if (reading_) on_readable();
  }));
}

void TlsStream::note_failure(int result) {
  if (error_ || SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return;
  const long verdict = SSL_get_verify_result(ssl_);
  error_ = Error{"TLS: " + (verdict != X509_V_OK ? X509_verify_cert_error_string(verdict) : openssl_error())};
}

Result<bool> TlsStream::handshake() {
  if (!established_ && !error_) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_);
    established_ = result == 1;
    if (!established_) note_failure(result);
    if (established_ && !early_writes_.empty()) {
      for (Buffer& bytes : std::exchange(early_writes_, {})) write(std::move(bytes));
      loop_.post(lifetime_.guard([this] { on_writable(); }));
    }
  }
  if (error_) return tl::unexpected(*error_);
  return established_;
}

Result<size_t> TlsStream::read(std::span<const MutableBytes> pieces) {
  RM_ASSIGN(const bool established, handshake());
  if (!established) return 0;
  ERR_clear_error();
  size_t total = 0;
  for (MutableBytes room : pieces) {
    size_t bytes = 0;
    while (!room.empty() && SSL_read_ex(ssl_, room.data(), room.size(), &bytes) == 1) {
      room = room.subspan(bytes);
      total += bytes;
    }
    if (room.empty()) continue;
    note_failure(0);
    if (!error_) return total;
    if (total == 0) return tl::unexpected(*error_);
    break;
  }
  announce_buffered();
  return total;
}

void TlsStream::write(Buffer bytes) {
  if (!established_) {
    early_writes_.push_back(std::move(bytes));
    return;
  }
  // It fails only on a broken connection, of which the reader hears.
  size_t written = 0;
  if (bytes.size() > kRecordBytes)
    room_ = Buffer::allocate(bytes.size() + (bytes.size() / kRecordBytes + 1) * kRecordOverheadBytes);
  if (!bytes.empty()) SSL_write_ex(ssl_, bytes.data(), bytes.size(), &written);
  room_ = {};
}

bool TlsStream::writable() { return early_writes_.empty() && inner_->writable(); }

void TlsStream::say_goodbye() {
  if (established_ && !error_) SSL_shutdown(ssl_);
}

std::shared_ptr<const ClientCertificate> TlsStream::client_certificate() {
  if (!client_certificate_) client_certificate_ = ClientCertificate::of(ssl_);
  return client_certificate_;
}

std::optional<crypto::PublicKey> TlsStream::peer_key() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_);
  const EVP_PKEY* key = certificate != nullptr ? X509_get0_pubkey(certificate) : nullptr;
  crypto::PublicKey bytes{};
  size_t size = bytes.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519) return std::nullopt;
  if (EVP_PKEY_get_raw_public_key(key, bytes.data(), &size) != 1) return std::nullopt;
  return bytes;
}

std::optional<TlsStream::HandOver> TlsStream::hand_over() const {
  const uint8_t* agreed = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_, &agreed, &size);
  if (as_text(ByteView(agreed, size)) != kHandOver.substr(1)) return std::nullopt;
  HandOver made{.inner = inner_.get()};
  RM_CHECK(SSL_export_keying_material(ssl_, made.secret.data(), made.secret.size(), kHandOverLabel.data(),
                                      kHandOverLabel.size(), nullptr, 0, 0) == 1);
  return made;
}

}  // namespace relaymesh::io
