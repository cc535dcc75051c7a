#include "http/http_client.h"

#include <sys/epoll.h>

#include <boost/algorithm/string/trim.hpp>
#include <deque>
#include <list>
#include <unordered_map>

#include "base/descriptor.h"
#include "base/files.h"
#include "http/curl_transfer.h"
#include "io/address.h"
#include "io/tls.h"

namespace relaymesh::io {
namespace {

/// To find a free connection, libcurl looks at every one that a multi handle has.
constexpr size_t kCallsInPool = 64;
constexpr Duration kCredentialsLife = 1s;
constexpr size_t kMaxTokenFileBytes = 4096;
constexpr size_t kMaxCertificateFileBytes = 1 << 20;

/// A multi handle on the loop: some calls, and the connections that they share.
class Pool {
 public:
  explicit Pool(EventLoop& loop)
      : loop_(loop), timer_(loop, [this] {
          act(CURL_SOCKET_TIMEOUT, 0);
          report_ends();
        }) {
    RM_CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, long{kCallsInPool});
    curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, &Pool::watch_socket);
    curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, &Pool::set_timer);
  }
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    for (const auto& [handle, running] : running_) curl_multi_remove_handle(multi_, handle);
    running_.clear();
    curl_multi_cleanup(multi_);
  }

  [[nodiscard]] bool has_room() const { return running_.size() < kCallsInPool; }

  /// `done` may destroy the pool.
  void start(const HttpClientOptions& server, HttpCall call, HttpClient::Callback done) {
    if (const Status opened = open_sockets(); !opened) {
      return loop_.post(lifetime_.guard([opened, done = std::move(done)] { done(tl::unexpected(opened.error())); }));
    }
    const auto handle = std::make_shared<CURL*>();
    auto transfer = std::make_unique<CurlTransfer>(loop_, server, std::move(call),
                                                   [this, handle] { end(*handle, CURLE_OPERATION_TIMEDOUT); });
    *handle = transfer->handle();
    running_[*handle] = {std::move(transfer), std::move(done)};
    RM_CHECK(curl_multi_add_handle(multi_, *handle) == CURLM_OK);
  }

 private:
  struct Running {
    std::unique_ptr<CurlTransfer> transfer;
    HttpClient::Callback done;
  };

  static int watch_socket(CURL* /*handle*/, curl_socket_t socket, int what, void* pointer, void* /*own*/) {
    const int sockets = static_cast<Pool*>(pointer)->sockets_.get();
    epoll_event event{
        .events = ((what & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) | ((what & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U),
        .data = {.fd = socket}};
    if (what == CURL_POLL_REMOVE) {
      ::epoll_ctl(sockets, EPOLL_CTL_DEL, socket, &event);
    } else if (::epoll_ctl(sockets, EPOLL_CTL_ADD, socket, &event) != 0) {
      ::epoll_ctl(sockets, EPOLL_CTL_MOD, socket, &event);
    }
    return 0;
  }

  static int set_timer(CURLM* /*multi*/, long ms, void* pointer) {
    Timer& timer = static_cast<Pool*>(pointer)->timer_;
    ms < 0 ? timer.cancel() : timer.set_after(ms * 1ms);
    return 0;
  }

  /// Opened at the first call that finds a descriptor free.
  Status open_sockets() {
    if (watch_) return {};
    sockets_ = Descriptor(::epoll_create1(EPOLL_CLOEXEC));
    if (!sockets_.valid()) return cannot("watch", "a connection");
    watch_.emplace(loop_, sockets_.get(), [this](bool, bool) { serve_sockets(); }).want(true, false);
    return {};
  }

  void serve_sockets() {
    std::array<epoll_event, kCallsInPool> ready;
    const int count = ::epoll_wait(sockets_.get(), ready.data(), ready.size(), 0);
    for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) {
      const bool readable = (event.events & ~EPOLLOUT) != 0;
      const bool writable = (event.events & ~EPOLLIN) != 0;
      act(event.data.fd, (readable ? CURL_CSELECT_IN : 0) | (writable ? CURL_CSELECT_OUT : 0));
    }
    report_ends();
  }

  void act(curl_socket_t socket, int events) {
    int running = 0;
    curl_multi_socket_action(multi_, socket, events, &running);
  }

  void report_ends() {
    int count = 0;
    // A timer that fires a little early by libcurl's clock is not set again by it.
    if (long ms = -1; !timer_.armed() && curl_multi_timeout(multi_, &ms) == CURLM_OK) set_timer(multi_, ms, this);
    bool ended = true;
    auto end_one = lifetime_.guard([&] {
      const CURLMsg* message = curl_multi_info_read(multi_, &count);
      ended = message != nullptr;
      if (ended) end(message->easy_handle, message->data.result);
    });
    while (std::exchange(ended, false)) end_one();
  }

  void end(CURL* handle, CURLcode code) {
    Running ended = std::move(running_.extract(handle).mapped());
    Result<HttpResponse> outcome = ended.transfer->outcome(code);
    curl_multi_remove_handle(multi_, handle);
    ended.transfer.reset();
    ended.done(std::move(outcome));
  }

  EventLoop& loop_;
  CURLM* multi_ = curl_multi_init();
  Timer timer_;
  /// An epoll set of its own, since libcurl may close a socket before it says so, which a `Watch` does not allow.
  Descriptor sockets_;
  std::optional<Watch> watch_;
  std::unordered_map<CURL*, Running> running_;
  Lifetime lifetime_;
};

/// Empty if it cannot be read, or is a pipe, which can be read only once.
std::string read_again(const std::string& file, size_t most_bytes) {
  if (std::error_code error; !std::filesystem::is_regular_file(file, error)) return "";
  return std::string(as_text(read_file(file, most_bytes).value_or(Bytes())));
}

class Client final : public HttpClient {
 public:
  Client(EventLoop& loop, HttpClientOptions options) : loop_(loop), options_(std::move(options)) {
    renew_certificate();
  }

  void call(HttpCall call, Callback done) override {
    waiting_.emplace_back(std::move(call), std::move(done));
    dispatch();
  }

 private:
  void dispatch() {
    for (; !waiting_.empty() && running_ < options_.max_connections; waiting_.pop_front()) {
      if (loop_.now() >= credentials_read_ + kCredentialsLife) renew_credentials();
      auto& [call, done] = waiting_.front();
      const bool may_renew = !options_.token_file.empty() || !options_.certificate_file.empty();
      if (may_renew && !call.streamed_body) done = repeat_if_renewed(call, std::move(done));
      const auto free = std::ranges::find_if(pools_, &Pool::has_room);
      Pool& pool = free != pools_.end() ? *free : pools_.emplace_back(loop_);
      ++running_;
      pool.start(options_, std::move(call), [this, done = std::move(done)](Result<HttpResponse> outcome) {
        --running_;
        dispatch();
        if (outcome) return done(std::move(outcome));
        const std::string way = options_.proxy.empty() ? "" : " through " + options_.proxy;
        done(fail("{}{}: {}", options_.url, way, outcome.error().message));
      });
    }
  }

  /// A server hangs up on the calls of a token that is withdrawn, and libcurl then repeats them with that token.
  Callback repeat_if_renewed(HttpCall again, Callback done) {
    return
        [this, used = credentials(), again = std::move(again), done = std::move(done)](Result<HttpResponse> outcome) {
          if (outcome && outcome->status == 401) {
            renew_credentials();
            if (credentials() != used) return call(again, done);
          }
          done(std::move(outcome));
        };
  }

  [[nodiscard]] std::string credentials() const { return options_.token + options_.certificate_text; }

  void renew_credentials() {
    credentials_read_ = loop_.now();
    std::string token = boost::trim_copy(read_again(options_.token_file, kMaxTokenFileBytes));
    if (!token.empty()) options_.token = std::move(token);
    renew_certificate();
  }

  void renew_certificate() {
    std::string certificate = read_again(options_.certificate_file, kMaxCertificateFileBytes);
    if (certificate.empty() || certificate == options_.certificate_text) return;
    const std::string& key_file = options_.key_file.empty() ? options_.certificate_file : options_.key_file;
    std::string key = given_key_.empty() ? read_again(key_file, kMaxCertificateFileBytes) : given_key_;
    if (key.empty()) return;
    const Result<TlsContext> renewed = TlsContext::for_server(options_.certificate_file, key_file, key);
    // An authority may issue a certificate before it begins, and the old one serves until then.
    if (!renewed || (renewed->beginning() > loop_.wall_time() && !options_.certificate_text.empty())) return;
    options_.certificate_text = std::move(certificate);
    options_.key_text = std::move(key);
  }

  EventLoop& loop_;
  HttpClientOptions options_;
  Instant credentials_read_ = loop_.now();
  const std::string given_key_ = options_.key_text;
  size_t running_ = 0;
  std::deque<std::pair<HttpCall, Callback>> waiting_;
  std::list<Pool> pools_;
};

Status check_server(const HttpClientOptions& options) {
  const bool secure = options.url.starts_with("https://");
  const std::string authority = secure || options.url.starts_with("http://") ? options.url.substr(secure ? 8 : 7) : "";
  const bool has_port = authority.find(':') != std::string::npos && !authority.ends_with(']');
  if (!parse_host_port(has_port ? authority : authority + ":80") ||
      authority.find_first_of("/?#@ ") != std::string::npos) {
    return fail("\"{}\" is not a server's URL: write http://host:port or https://host:port", options.url);
  }
  if (secure && !options.ca_file.empty()) RM_TRY(TlsContext::for_client(options.ca_file));
  return {};
}

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::create(EventLoop& loop, HttpClientOptions options) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) return fail("cannot start libcurl: {}", curl_easy_strerror(started));
  if (options.url.ends_with('/')) options.url.pop_back();
  RM_TRY(check_server(options));
  return std::make_unique<Client>(loop, std::move(options));
}

Result<BlockingHttpClient> BlockingHttpClient::create(HttpClientOptions options) {
  BlockingHttpClient blocking;
  blocking.loop_ = std::make_unique<EventLoop>();
  RM_ASSIGN(blocking.client_, HttpClient::create(*blocking.loop_, std::move(options)));
  return blocking;
}

Result<HttpResponse> BlockingHttpClient::call(HttpCall call) {
  Result<HttpResponse> outcome;
  client_->call(std::move(call), [&](Result<HttpResponse> answer) {
    outcome = std::move(answer);
    loop_->stop();
  });
  loop_->run();
  return outcome;
}

}  // namespace relaymesh::io
