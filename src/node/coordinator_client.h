#pragma once

#include "crypto/identity.h"
#include "http/http_client.h"
#include "node/settings.h"

namespace relaymesh::node {

/// The body of a 2xx answer. Any other is an error that carries the server's message.
Result<Buffer> successful_body(Result<io::HttpResponse> response);

/// Calls one coordinator, and proves the node's keys in each call.
class CoordinatorClient {
 public:
  using List = std::vector<std::unique_ptr<CoordinatorClient>>;

  /// One for each URL. `keys` outlives them, and may change. With none, calls bear only the token.
  static Result<List> create(io::EventLoop& loop, const CoordinatorAddress& address,
                             const std::vector<crypto::Identity>& keys);
  CoordinatorClient(Runtime& runtime, std::string url, std::unique_ptr<io::HttpClient> http,
                    const std::vector<crypto::Identity>& keys)
      : runtime_(runtime), url_(std::move(url)), http_(std::move(http)), keys_(keys) {}

  /// As `io::HttpClient::call`.
  void call(io::HttpCall call, io::HttpClient::Callback done);

  [[nodiscard]] const std::string& url() const { return url_; }
  /// Its clock, going by its last answer. Nothing until there is one.
  [[nodiscard]] std::optional<WallTime> time() const;

 private:
  void attempt(io::HttpCall call, io::HttpClient::Callback done);

  Runtime& runtime_;
  std::string url_;
  std::unique_ptr<io::HttpClient> http_;
  const std::vector<crypto::Identity>& keys_;
  std::optional<Duration> ahead_of_steady_clock_;
};

}  // namespace relaymesh::node
