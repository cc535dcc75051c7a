#pragma once

#include "http/http_server.h"
#include "http/http_wire.h"
#include "io/socket_stream.h"
#include "io/tls.h"

namespace relaymesh::io {

/// The server's end of one connection, on whichever loop does its I/O. It serves one request at a time.
class HttpConnection final : private StreamListener {
 public:
  /// No call to the connection but `retire` may be made from inside these.
  class Listener {
   public:
    virtual ~Listener() = default;

    /// `body` is the whole body if it is small and came with the head, and is otherwise empty.
    virtual void on_request(HttpRequest request, Buffer body) = 0;
    virtual void on_body(Result<BodyPart> part) = 0;
    /// A streamed answer has room for more.
    virtual void on_room() = 0;
    /// The last of these calls.
    virtual void on_closed(const Error& reason) = 0;
  };

  HttpConnection(EventLoop& loop, Descriptor socket, const std::optional<TlsContext>& tls, Duration patience,
                 Listener& listener);

  void read_body(BodyWant want);
  /// What `response.body` lacks of `body_bytes` is asked for with `on_room`.
  void respond(HttpResponse response, uint64_t body_bytes);
  void write_body(std::vector<Buffer> pieces);
  /// Makes the next answer the last, unless another request has already come.
  void retire() { retiring_ = true; }
  void close(const Error& reason);

 private:
  enum class Phase : uint8_t { kHead, kHandling, kAnswering, kLingering, kClosed };

  void on_readable() override;
  void on_writable() override;
  void on_deadline();
  void await_request();
  void read_head();
  void fill_piece();
  void give_piece();
  Buffer drop_piece();
  void watch_for_departure();
  void continue_answer();
  void linger();

  EventLoop& loop_;
  Listener& listener_;
  const Duration patience_;
  std::unique_ptr<Stream> stream_;
  SocketStream* socket_;
  TlsStream* tls_ = nullptr;
  Timer deadline_;
  Timer piece_timer_;
  HttpReader reader_;
  Phase phase_ = Phase::kHead;
  Instant linger_ends_;

  bool keep_alive_ = false;
  bool retiring_ = false;
  bool owes_continue_ = false;
  bool hangs_without_continue_ = false;
  bool head_only_ = false;
  std::optional<Buffer> piece_;  ///< Of the request's body, while one is wanted.
  size_t piece_filled_ = 0;
  size_t least_piece_bytes_ = 0;
  std::vector<Buffer> unwritten_;
  std::vector<std::shared_ptr<const void>> kept_;
  uint64_t unfetched_bytes_ = 0;
  bool fetching_ = false;
};

}  // namespace relaymesh::io
