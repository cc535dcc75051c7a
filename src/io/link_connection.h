#pragma once

#include "io/link_framing.h"
#include "io/link_preamble.h"
#include "io/tls.h"

namespace relaymesh::io {

/// One connection with a neighbour: a TLS handshake, then frames under its keys. It does not judge the key that the
/// other end proves.
class LinkConnection final : private StreamListener {
 public:
  /// How long a connection may take to become a link.
  static constexpr Duration kSetUpLimit = 10s;

  enum class Failure : uint8_t { kEnded, kMalformed };

  /// Any of these may call `silence`, and none may destroy the connection.
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void on_secured(LinkConnection& connection) = 0;
    virtual void on_frame(LinkConnection& connection, Buffer frame) = 0;
    virtual void on_writable(LinkConnection& connection) = 0;
    virtual void on_failed(LinkConnection& connection, Failure failure, std::string_view reason) = 0;
  };

  /// A dialler, which is the TLS client, sends the preamble. An acceptor has already read it.
  LinkConnection(EventLoop& loop, const TlsContext& context, TlsSide side, LinkPreamble preamble,
                 std::unique_ptr<Stream> stream, Listener& listener);

  [[nodiscard]] bool dialled() const { return side_ == TlsSide::kClient; }
  /// Nothing until it is secured.
  [[nodiscard]] const std::optional<crypto::PublicKey>& peer_key() const { return peer_key_; }

  /// Lifts `kSetUpLimit`.
  void settle();
  /// Ends the calls to the listener. What was sent still leaves.
  void silence();

  // Once it is secured:
  void send(wire::Frame frame);
  [[nodiscard]] bool writable();

 private:
  struct Framing {
    FrameWriter writer;
    FrameReader reader;
  };

  void on_readable() override;
  void on_writable() override;
  void shake_hands();
  void read_frames();
  void watch_partial_frame(bool progressed);
  void fail_with(Failure failure, std::string_view reason);

  Listener* listener_;
  TlsSide side_;
  LinkPreamble preamble_;
  std::unique_ptr<Stream> stream_;  ///< TLS until the handshake ends, and then the stream that was beneath it.
  std::optional<crypto::PublicKey> peer_key_;
  std::unique_ptr<Framing> framing_;
  std::vector<Buffer> frames_;
  size_t partial_bytes_at_check_ = 0;
  size_t bytes_past_room_ = 0;
  Timer set_up_deadline_;
  Timer frame_deadline_;
  Timer overflow_;
};

}  // namespace relaymesh::io
