#pragma once

#include <memory>

#include "http/http.h"
#include "io/event_loop.h"

namespace relaymesh::io {

struct HttpCall {
  std::string method = "GET";
  /// The path and query, already encoded.
  std::string target;
  HttpHeaders headers;
  Buffer body;
  /// Instead of `body`.
  std::optional<StreamedBody> streamed_body;
  /// If set, it takes the body of a 2xx answer piece by piece, and an error from it ends the call. Any other
  /// body is gathered in the response.
  std::function<Status(const HttpResponse& head, ByteView piece)> on_body;
  size_t max_gathered_bytes = 64 * 1024 * 1024;
  /// The call fails when no byte has moved for this long.
  Duration patience = 90s;
  /// If set, it is asked after each `kStillness` in which no byte has moved, and false ends the call in the same way.
  std::function<bool()> is_worth_waiting;
  static constexpr Duration kStillness = 500ms;
};

struct HttpClientOptions {
  /// `http://host:port` or `https://host:port`.
  std::string url;
  /// Sent as `Authorization: Bearer`, unless empty.
  std::string token;
  /// PEM certificates to trust, instead of the system's. Each new connection reads it again.
  std::string ca_file;
  /// Further calls wait their turn.
  size_t max_connections = 4096;
  /// Where `token` came from. It is read again as calls are made, so that a token can be replaced.
  std::string token_file;
  /// PEM files, for a server that asks who calls. A renewed certificate is shown once its key is there too.
  std::string certificate_file;
  std::string key_file;
  /// Unless it is empty, the PEM key itself.
  std::string key_text;
  /// The same for the certificate, as the client last read it.
  std::string certificate_text;
  /// `http://host:port` of a proxy that tunnels each connection by `CONNECT`, and any `user:password` for it.
  std::string proxy;
  std::string proxy_login;
};

/// HTTP/1.1 calls to one server by libcurl, each on a connection of its own, which is kept for later calls. Used on the
/// loop's thread. Destroying it drops the calls in progress, with no callback.
class HttpClient {
 public:
  using Callback = std::function<void(Result<HttpResponse>)>;

  static Result<std::unique_ptr<HttpClient>> create(EventLoop& loop, HttpClientOptions options);
  virtual ~HttpClient() = default;

  /// The callback runs once, never inside this call. An answer of any status is a success.
  virtual void call(HttpCall call, Callback done) = 0;
};

/// An HttpClient with a loop of its own, for commands and tests.
class BlockingHttpClient {
 public:
  static Result<BlockingHttpClient> create(HttpClientOptions options);

  Result<HttpResponse> call(HttpCall call);

 private:
  BlockingHttpClient() = default;

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<HttpClient> client_;
};

}  // namespace relaymesh::io
