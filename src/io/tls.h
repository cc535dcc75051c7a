#pragma once

#include <memory>
#include <optional>
#include <string>

#include "crypto/identity.h"
#include "io/client_certificate.h"
#include "io/event_loop.h"
#include "io/stream.h"

struct ssl_st;
struct ssl_ctx_st;
struct bio_st;

namespace relaymesh::io {

/// What one side of TLS shows and trusts. Copies are cheap, and may cross threads.
class TlsContext {
 public:
  /// TLS 1.3 in which each side proves that it holds a key. Whether that is the right key is for the caller to say.
  /// It offers to end with the handshake, as in `TlsStream::hand_over`.
  static TlsContext for_node(const crypto::Identity& identity);
  /// `key_text`, unless it is empty, is the PEM key, and `key_file` then only names it.
  static Result<TlsContext> for_server(const std::string& certificate_file, const std::string& key_file,
                                       std::string_view key_text = {});
  /// With no file, it trusts what the system does.
  static Result<TlsContext> for_client(const std::string& ca_file);

  /// For a server that is not yet in use. It takes any certificate or none: see io/client_certificate.h.
  void ask_for_certificates();
  /// Of a server: when the first certificate of its chain to expire does so.
  [[nodiscard]] WallTime expiry() const;
  /// When its own certificate begins.
  [[nodiscard]] WallTime beginning() const;

 private:
  friend class TlsStream;
  TlsContext();

  std::shared_ptr<ssl_ctx_st> context_;
};

enum class TlsSide : uint8_t { kClient, kServer };

/// TLS over another stream. Writes wait for the handshake, which reading drives.
class TlsStream final : public Stream, private StreamListener {
 public:
  /// A client checks the server's certificate against `host`, unless that is empty.
  TlsStream(EventLoop& loop, const TlsContext& context, TlsSide side, std::unique_ptr<Stream> inner,
            const std::string& host = "");
  ~TlsStream() override;

  void set_listener(StreamListener& listener) override;
  void set_reading(bool on) override;
  Result<size_t> read(std::span<const MutableBytes> pieces) override;
  void write(Buffer bytes) override;
  bool writable() override;

  /// Takes the handshake as far as it can go. Returns whether it is complete.
  Result<bool> handshake();
  /// Tells the other side that nothing follows.
  void say_goodbye();

  // After the handshake:
  [[nodiscard]] std::optional<crypto::PublicKey> peer_key() const;
  [[nodiscard]] std::shared_ptr<const ClientCertificate> client_certificate();
  struct HandOver {
    crypto::Key secret;       ///< Only this connection's two ends have it.
    Stream* inner = nullptr;  ///< Nothing past the handshake has been read from it. Its events come as before.
  };
  /// Between nodes that both offered it, the caller goes on with records of its own.
  [[nodiscard]] std::optional<HandOver> hand_over() const;

 private:
  static int pull(bio_st* bio, char* out, size_t size, size_t* given);
  static int push(bio_st* bio, const char* bytes, size_t size, size_t* taken);

  void on_readable() override { listener_->on_readable(); }
  void on_writable() override { listener_->on_writable(); }
  /// Records why a call gave nothing, unless it only has to wait.
  void note_failure(int result);
  void announce_buffered();

  EventLoop& loop_;
  std::unique_ptr<Stream> inner_;
  ssl_st* ssl_;
  StreamListener* listener_ = nullptr;
  bool reading_ = true;
  bool established_ = false;
  std::vector<Buffer> early_writes_;
  /// For the records of one long write. An allocation for each would have the heap give pages back and fault them in
  /// again.
  Buffer room_;
  std::optional<Error> error_;
  std::shared_ptr<const ClientCertificate> client_certificate_;
  Lifetime lifetime_;
};

bool is_private_key(std::string_view pem);

}  // namespace relaymesh::io
