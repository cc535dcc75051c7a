#pragma once

#include <curl/curl.h>

#include "http/http_client.h"

namespace relaymesh::io {

/// One call, as libcurl's easy handle and the state behind its callbacks.
class CurlTransfer {
 public:
  /// `on_stuck` runs when the call must be given up from outside libcurl, and may destroy the transfer.
  CurlTransfer(Runtime& runtime, const HttpClientOptions& server, HttpCall call, Task on_stuck);

  [[nodiscard]] CURL* handle() const { return handle_.get(); }
  /// Once, at its end.
  Result<HttpResponse> outcome(CURLcode code);

 private:
  template <typename Value>
  void set(CURLoption option, Value value) {
    curl_easy_setopt(handle(), option, value);
  }
  void set_connection(const HttpClientOptions& server);
  void set_request(const HttpClientOptions& server);
  void add_header(const std::string& line);

  size_t give_body(MutableBytes room);
  void fetch_piece();
  void take_header(std::string_view line);
  Status take_body(ByteView piece);
  void check_patience();
  void check_stillness();

  Runtime& runtime_;
  HttpCall call_;
  Task on_stuck_;
  Instant last_moved_;
  Timer patience_timer_;
  Timer stillness_timer_;
  Timer resume_timer_;
  std::optional<Error> error_;
  std::array<char, CURL_ERROR_SIZE> curl_message_{};

  Buffer unsent_;
  uint64_t unfetched_bytes_ = 0;
  bool fetching_ = false;
  bool paused_ = false;

  HttpResponse response_;
  bool has_whole_head_ = false;
  Bytes gathered_;

  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
