#include "http/curl_transfer.h"

#include <netinet/in.h>
#include <openssl/x509.h>

#include <boost/algorithm/string/trim.hpp>
#include <system_error>

#include "io/address.h"

namespace relaymesh::io {
namespace {

/// Under the server's patience, so that no call begins on a connection that is about to be closed.
constexpr long kIdleSeconds = 30;
/// For the lookup, TCP and TLS together. libcurl gives each of a name's addresses but the last half of what is left.
constexpr Duration kLongestConnect = 15s;
constexpr Duration kConnectStep = 250ms;
/// A server that does not know `Expect` says nothing.
constexpr long kContinueWaitMs = 5000;
/// libcurl allocates its buffers for each call, so a small call gets small ones.
constexpr uint64_t kLeastBufferBytes = 16 * 1024;
constexpr uint64_t kMostUploadBufferBytes = 256 * 1024;
constexpr long kDownloadBufferBytes = 48 * 1024;

CurlTransfer& transfer_at(void* pointer) { return *static_cast<CurlTransfer*>(pointer); }

/// A call to one of this machine's own addresses comes from that address, as RFC 6724 has it for IPv6. For IPv4 Linux
/// would take the interface's first, and the call would fail whenever that one is filtered.
curl_socket_t open_socket(void* /*unused*/, curlsocktype /*purpose*/, curl_sockaddr* to) {
  const int opened = socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol);
  if (opened < 0 || to->family != AF_INET) return opened;
  const SocketAddress source = SocketAddress::of(to->addr).with_port(0);
  const int on = 1;
  // If either fails, the kernel chooses.
  if (source.is_own() && setsockopt(opened, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof(on)) == 0)
    std::ignore = bind(opened, source.get(), source.size);
  return opened;
}

}  // namespace

CurlTransfer::CurlTransfer(Runtime& runtime, const HttpClientOptions& server, HttpCall call, Task on_stuck)
    : runtime_(runtime),
      call_(std::move(call)),
      on_stuck_(std::move(on_stuck)),
      last_moved_(runtime.now()),
      patience_timer_(runtime, [this] { check_patience(); }),
      stillness_timer_(runtime, [this] { check_stillness(); }),
      resume_timer_(runtime, [this] { curl_easy_pause(handle(), CURLPAUSE_CONT); }),
      unsent_(call_.body),
      unfetched_bytes_(call_.streamed_body ? call_.streamed_body->bytes : 0) {
  RM_CHECK(handle_ != nullptr);
  set_connection(server);
  set_request(server);
  set(CURLOPT_ERRORBUFFER, curl_message_.data());
  for (const CURLoption option : {CURLOPT_READDATA, CURLOPT_SEEKDATA, CURLOPT_HEADERDATA, CURLOPT_WRITEDATA}) {
    set(option, this);
  }
  set(
      CURLOPT_READFUNCTION, +[](char* room, size_t size, size_t count, void* self) {
        return transfer_at(self).give_body({reinterpret_cast<uint8_t*>(room), size * count});
      });
  // For when a kept connection turns out to be closed, and libcurl begins again on a new one.
  set(
      CURLOPT_SEEKFUNCTION, +[](void* pointer, curl_off_t, int) {
        CurlTransfer& self = transfer_at(pointer);
        if (self.call_.streamed_body) return CURL_SEEKFUNC_FAIL;
        self.unsent_ = self.call_.body;
        return CURL_SEEKFUNC_OK;
      });
  set(
      CURLOPT_HEADERFUNCTION, +[](char* line, size_t size, size_t count, void* self) {
        transfer_at(self).take_header({line, size * count});
        return size * count;
      });
  set(
      CURLOPT_WRITEFUNCTION, +[](char* piece, size_t size, size_t count, void* pointer) -> size_t {
        CurlTransfer& self = transfer_at(pointer);
        const Status taken = self.take_body(as_bytes({piece, size * count}));
        if (!taken) self.error_ = taken.error();
        return taken ? size * count : 0;
      });
  patience_timer_.set_after(std::min(call_.patience, kConnectStep));
  if (call_.is_worth_waiting) stillness_timer_.set_after(HttpCall::kStillness);
}

void CurlTransfer::set_connection(const HttpClientOptions& server) {
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  // Set even if they are empty, or libcurl would follow the environment.
  set(CURLOPT_PROXY, server.proxy.c_str());
  set(CURLOPT_NOPROXY, "");
  set(CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
  if (const size_t colon = server.proxy_login.find(':'); colon != std::string::npos) {
    // Every release of libcurl decodes this option. Some decode those of the two halves too, against their manual.
    const std::string_view login = server.proxy_login;
    set(CURLOPT_PROXYUSERPWD,
        (percent_encode(login.substr(0, colon)) + ":" + percent_encode(login.substr(colon + 1))).c_str());
  }
  set(CURLOPT_NOSIGNAL, 1L);
  // Or giving up a call would wait, on the loop, for its name lookup to end.
  set(CURLOPT_QUICK_EXIT, 1L);
  set(CURLOPT_CONNECTTIMEOUT_MS, long{std::min(call_.patience, kLongestConnect) / 1ms});
  set(CURLOPT_OPENSOCKETFUNCTION, &open_socket);
  set(CURLOPT_MAXAGE_CONN, kIdleSeconds);
  set(CURLOPT_EXPECT_100_TIMEOUT_MS, kContinueWaitMs);
  if (!server.url.starts_with("https:")) return;
  set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  // Each connection reads the authorities afresh. The system's come from their folder, which is read only as needed.
  set(CURLOPT_CA_CACHE_TIMEOUT, 0L);
  set(CURLOPT_SSL_SESSIONID_CACHE, 0L);
  const char* folder = std::getenv(X509_get_default_cert_dir_env());
  if (folder == nullptr) folder = X509_get_default_cert_dir();
  const bool has_own = !server.ca_file.empty();
  set(CURLOPT_CAINFO, has_own ? server.ca_file.c_str() : std::getenv(X509_get_default_cert_file_env()));
  const auto set_pem = [this](CURLoption as_text, const std::string& text, CURLoption as_file,
                              const std::string& file) {
    curl_blob blob{const_cast<char*>(text.data()), text.size(), CURL_BLOB_COPY};
    if (!text.empty()) return set(as_text, &blob);
    if (!file.empty()) set(as_file, file.c_str());
  };
  // libcurl reuses no connection that was made with another certificate's text.
  set_pem(CURLOPT_SSLCERT_BLOB, server.certificate_text, CURLOPT_SSLCERT, server.certificate_file);
  set_pem(CURLOPT_SSLKEY_BLOB, server.key_text, CURLOPT_SSLKEY, server.key_file);
  set(CURLOPT_CAPATH, has_own ? nullptr : folder);
}

void CurlTransfer::set_request(const HttpClientOptions& server) {
  set(CURLOPT_URL, (server.url + call_.target).c_str());
  set(CURLOPT_PATH_AS_IS, 1L);
  const uint64_t bytes = unsent_.size() + unfetched_bytes_;
  if (call_.method == "HEAD") {
    set(CURLOPT_NOBODY, 1L);
  } else if (call_.method != "GET") {
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_CUSTOMREQUEST, call_.method.c_str());
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(bytes));
  }
  set(CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(std::clamp(bytes, kLeastBufferBytes, kMostUploadBufferBytes)));
  if (call_.on_body) set(CURLOPT_BUFFERSIZE, kDownloadBufferBytes);
  // A name alone takes away the header that libcurl would add.
  add_header("Accept:");
  if (!call_.headers.find("Expect")) add_header("Expect:");
  if (!server.token.empty()) call_.headers.add("Authorization", "Bearer " + server.token);
  for (const auto& [name, value] : call_.headers.fields) {
    add_header(value.empty() ? name + ";" : fmt::format("{}: {}", name, value));
  }
  set(CURLOPT_HTTPHEADER, headers_.get());
}

void CurlTransfer::add_header(const std::string& line) {
  headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
  RM_CHECK(headers_ != nullptr);
}

size_t CurlTransfer::give_body(MutableBytes room) {
  last_moved_ = runtime_.now();
  size_t given = 0;
  while (given < room.size()) {
    if (unsent_.empty() && unfetched_bytes_ > 0 && !fetching_) fetch_piece();
    if (error_) return CURL_READFUNC_ABORT;
    if (unsent_.empty()) break;
    const size_t bytes = std::min(room.size() - given, unsent_.size());
    std::copy_n(unsent_.data(), bytes, room.data() + given);
    unsent_ = bytes < unsent_.size() ? unsent_.slice(bytes) : Buffer();
    given += bytes;
  }
  paused_ = given == 0 && fetching_;
  return paused_ ? CURL_READFUNC_PAUSE : given;
}

void CurlTransfer::fetch_piece() {
  if (!call_.streamed_body) return;
  fetching_ = true;
  call_.streamed_body->next(lifetime_.guard([this](Result<Buffer> piece) {
    if (std::exchange(paused_, false)) resume_timer_.set_after(0s);
    if (!piece || piece->empty() || piece->size() > unfetched_bytes_) {
      error_ = piece ? Error{"the body is not as long as it was said to be"} : piece.error();
      return;
    }
    fetching_ = false;
    unfetched_bytes_ -= piece->size();
    unsent_ = std::move(*piece);
  }));
}

void CurlTransfer::take_header(std::string_view line) {
  last_moved_ = runtime_.now();
  if (line.starts_with("HTTP/")) response_ = {};
  has_whole_head_ = !line.starts_with("HTTP/") && (has_whole_head_ || line == "\r\n" || line == "\n");
  if (const size_t colon = line.find(':'); colon != std::string_view::npos) {
    response_.headers.add(std::string(line.substr(0, colon)), boost::trim_copy(std::string(line.substr(colon + 1))));
    return;
  }
  long status = 0;
  curl_easy_getinfo(handle(), CURLINFO_RESPONSE_CODE, &status);
  response_.status = static_cast<int>(status);
}

Status CurlTransfer::take_body(ByteView piece) {
  const bool is_streamed = call_.on_body && response_.status < 300;
  if (is_streamed) {
    RM_TRY(call_.on_body(response_, piece));
  } else if (gathered_.size() + piece.size() > call_.max_gathered_bytes) {
    return fail("the answer is longer than {} bytes", call_.max_gathered_bytes);
  } else {
    gathered_.insert(gathered_.end(), piece.begin(), piece.end());
  }
  last_moved_ = runtime_.now();
  return {};
}

void CurlTransfer::check_patience() {
  const Instant deadline = last_moved_ + call_.patience;
  if (runtime_.now() >= deadline) return Task{on_stuck_}();
  curl_off_t connected_after = 0;
  curl_easy_getinfo(handle(), CURLINFO_PRETRANSFER_TIME_T, &connected_after);
  if (connected_after > 0) return patience_timer_.set(deadline);
  // Having given up one address, libcurl 7.88 asks for no turn in which to dial the next. A pause's end gives it one.
  curl_easy_pause(handle(), CURLPAUSE_RECV);
  curl_easy_pause(handle(), CURLPAUSE_CONT);
  patience_timer_.set(std::min(deadline, runtime_.now() + kConnectStep));
}

void CurlTransfer::check_stillness() {
  if (const Instant due = last_moved_ + HttpCall::kStillness; runtime_.now() < due) return stillness_timer_.set(due);
  if (!call_.is_worth_waiting()) return Task{on_stuck_}();
  stillness_timer_.set_after(HttpCall::kStillness);
}

Result<HttpResponse> CurlTransfer::outcome(CURLcode code) {
  if (error_) return tl::unexpected(*error_);
  if (code == CURLE_OK && !has_whole_head_) return fail("the answer ended inside its headers");
  if (code == CURLE_OK) {
    response_.body = Buffer::copy_of(gathered_);
    return std::move(response_);
  }
  // libcurl's own words for these have the time taken, and so would never be the same reason twice.
  if (code == CURLE_OPERATION_TIMEDOUT) return fail("no answer in time");
  if (code == CURLE_SEND_FAIL_REWIND) return fail("the connection was closed during the upload");
  long system_error = 0;
  curl_easy_getinfo(handle(), CURLINFO_OS_ERRNO, &system_error);
  if (code == CURLE_COULDNT_CONNECT) return fail("{}", std::generic_category().message(static_cast<int>(system_error)));
  return fail("{}", curl_message_[0] != '\0' ? curl_message_.data() : curl_easy_strerror(code));
}

}  // namespace relaymesh::io
