#pragma once

#include <map>
#include <memory>
#include <utility>

#include "http/http.h"
#include "io/event_loop.h"

namespace relaymesh::io {

class ClientCertificate;

struct HttpRequest {
  std::string method;
  /// Decoded: `/v1/a%2Fb` is `{"v1", "a/b"}`, and `/` has no segments.
  std::vector<std::string> path;
  std::map<std::string, std::string, std::less<>> query;  ///< Decoded.
  HttpHeaders headers;
  /// The length of the body. Nothing if it is chunked.
  std::optional<uint64_t> content_length;
  /// `host:port` of the other end, which may be a proxy.
  std::string client;
  /// Null unless the client showed one. Nobody has checked it yet.
  std::shared_ptr<const ClientCertificate> certificate;

  [[nodiscard]] std::optional<std::string_view> parameter(std::string_view name) const;
  /// The token of `Authorization: Bearer`. Empty if there is none.
  [[nodiscard]] std::string_view bearer() const;
  /// Whether it carries `Authorization: Bearer` with this token, which is not empty. Takes constant time.
  [[nodiscard]] bool bears(std::string_view token) const;
};

struct BodyPart {
  Buffer bytes;
  bool last = false;
};

using PartCallback = std::function<void(Result<BodyPart>)>;

/// How much of a body to gather before it is handed over. Its end is always enough.
struct BodyWant {
  size_t most_bytes = 0;
  size_t least_bytes = 0;
  /// After this long, whatever has come is enough, even nothing.
  std::optional<Duration> within;
};

/// Takes what is wanted from the front of the rest of a body.
BodyPart cut_part(Buffer& rest, BodyWant want);

/// One request and its answer, for as long as the handler cares to keep it. Calls and callbacks are on the
/// handler's loop, and no callback runs inside a call. Dropping it unanswered answers 500.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  [[nodiscard]] virtual const HttpRequest& request() const = 0;

  /// Asks for the next part of the body, one request at a time. An error means that the upload was cut short or is
  /// malformed. The first call sends `100 Continue` to a client that waits for it.
  virtual void read_part(BodyWant want, PartCallback callback) = 0;
  /// In place of any other read: the whole body, if it is small and came with the head. Otherwise it is empty.
  virtual Buffer take_early_body() { return {}; }
  /// The same, but it stays to be read.
  [[nodiscard]] virtual Buffer early_body() const { return {}; }
  /// Each piece has `piece_bytes`, except that the last may be shorter. After the last comes an empty one.
  void read_body(size_t piece_bytes, PieceCallback callback);
  /// For small bodies. The callback does not run if the body is cut short, or is too long, which answers 413.
  void read_whole_body(size_t most_bytes, std::function<void(Buffer)> callback);

  /// Answers, whether or not the body was read. Only the first answer counts, and it drops waiting callbacks.
  virtual void respond(HttpResponse response) = 0;
  virtual void respond(HttpResponse head, StreamedBody body) = 0;

  /// Runs the task if the client goes away before the answer is given.
  virtual void on_gone(Task task) = 0;
  /// The status that an observer gets if the server goes first.
  static constexpr int kNoAnswer = 0;
  /// Tells each observer of the answer, even if the client is gone: inside the call that gives it, or else now.
  virtual void on_answer(std::function<void(int status)> observer) = 0;
  /// Keeps it until the answer has left, as `HttpResponse::kept`.
  void keep(std::shared_ptr<const void> hold) { kept_.push_back(std::move(hold)); }

 protected:
  void pass_kept_to(HttpResponse& answer) {
    for (auto& hold : std::exchange(kept_, {})) answer.kept.push_back(std::move(hold));
  }
  virtual std::shared_ptr<HttpExchange> shared() = 0;
  /// The answer to an exchange that nobody answered.
  static HttpResponse dropped() { return HttpResponse::error(500, "internal", "the request was dropped; try again"); }

 private:
  std::vector<std::shared_ptr<const void>> kept_;
};

using HttpExchangePtr = std::shared_ptr<HttpExchange>;
using HttpHandler = std::function<void(HttpExchangePtr)>;

/// Has a request handled on one of `HttpServerOptions::other_loops`, with no call on the server's own.
struct HttpDiversion {
  size_t loop = 0;
  HttpHandler handler;
};
/// Each thread that reads requests runs its own copy.
using HttpDiverter = std::function<std::optional<HttpDiversion>(const HttpRequest&)>;

struct HttpServerOptions {
  /// `host:port`. With port 0 the kernel picks one.
  std::string listen;
  /// PEM files. With both, the server speaks only TLS.
  std::string certificate_file;
  std::string key_file;
  /// Unless it is empty, the PEM key itself.
  std::string key_text;
  bool asks_for_certificates = false;
  /// Threads for sockets and parsing. They start when needed, and take the connections that arrive while the loop
  /// is overworked or has hundreds. A connection that keeps finding it overworked is closed after an answer, so that
  /// its successor gets one.
  /// While there is a diverter, they take every new connection.
  size_t threads = 0;
  /// None may be running when the server leaves them or is destroyed.
  std::vector<EventLoop*> other_loops;
  /// Or a third of the process's descriptors, if that is fewer. One more closes the one that has been idle longest.
  size_t max_connections = 16384;
  /// How long a client may take over a request's head, or stay silent in mid-body or between requests.
  Duration patience = 60s;
};

/// An HTTP/1.1 server. Destroying it closes every connection.
class HttpServer {
 public:
  static constexpr size_t kMaxHeadBytes = 16 * 1024;
  /// A body no longer than this may be read before the handler asks for it.
  static constexpr size_t kMostEarlyBodyBytes = kMaxHeadBytes;

  static Result<std::unique_ptr<HttpServer>> listen(EventLoop& loop, const HttpServerOptions& options,
                                                    HttpHandler handler);
  virtual ~HttpServer() = default;

  /// `host:port`, as bound.
  [[nodiscard]] virtual std::string address() const = 0;
  /// Reads the certificate and its key again, for the connections to come. After an error the old ones stay.
  virtual Status reload_certificate(std::string_view key_text) = 0;
  /// Closes each connection whose request is under way and meets the condition. The call waits while that runs on
  /// the connection's thread.
  virtual void hang_up_on(const std::function<bool(const HttpRequest&)>& condition) = 0;
  /// It may be null. No copy of the former one is left when this returns.
  virtual void set_diverter(HttpDiverter diverter) = 0;
  /// For good. Closes the connections whose requests are under way there.
  virtual void leave_other_loops() = 0;
  /// Nothing without TLS.
  [[nodiscard]] virtual std::optional<WallTime> certificate_expiry() const = 0;
};

}  // namespace relaymesh::io
