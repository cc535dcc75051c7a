#include "group/network/etcd_endpoint.h"

#include <boost/json.hpp>
#include <utility>

#include "base/files.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::node {
namespace {

namespace json = boost::json;

constexpr size_t kMostAnswerBytes = 1024 * 1024;
constexpr size_t kMostPasswordBytes = 4096;
const std::string kLogin = "/v3/auth/authenticate";

/// By what etcd's refusal says.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kRemedies{{
    {"database space exceeded", "etcd has the alarm NOSPACE, and takes no write"},
    {"CommonName",
     "With authentication on, etcd takes no user from a certificate here. Use one with no CommonName, and set "
     "`group.etcd_user` and `group.etcd_password_file`"},
    {"user name is empty", "etcd has authentication on: set `group.etcd_user` and `group.etcd_password_file`"},
    {"permission denied", "`group.etcd_user` needs a role that may read and write under `group.prefix`"},
    {"page not found",
     "It must be etcd 3.4 or later, with its JSON gateway on. One that is started with --config-file needs "
     "`enable-grpc-gateway: true` in that file"},
}};

std::string_view first_line(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

std::string describe_refusal(const io::HttpResponse& response, const json::value& body) {
  const json::value* message = body.is_object() ? body.get_object().if_contains("message") : nullptr;
  const bool has_message = message != nullptr && message->is_string();
  const std::string said(has_message ? std::string_view(message->get_string()) : first_line(response.body_text()));
  for (const auto& [sign, remedy] : kRemedies) {
    if (said.find(sign) != std::string::npos) return fmt::format("{:.200}. {}", said, remedy);
  }
  if (has_message) return fmt::format("{:.200}", said);
  return fmt::format("it answered {}, and not as etcd does", response.status);
}

Result<std::string> read_password(const std::filesystem::path& file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  RM_ASSIGN(const Bytes bytes, read_file(file, kMostPasswordBytes));
  const std::string_view line = first_line(as_text(bytes));
  return std::string(line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
}

Result<std::string> token_in(const Result<json::value>& answer) {
  // So that the members can be given their user before etcd asks for one.
  if (!answer && answer.error().message.ends_with("authentication is not enabled")) return "";
  RM_TRY(answer);
  const json::value* token = answer->get_object().if_contains("token");
  if (token == nullptr || !token->is_string()) return fail("etcd gave no token");
  return std::string(first_line(token->get_string()));
}

}  // namespace

EtcdEndpoint::EtcdEndpoint(io::EventLoop& loop, EtcdSettings settings, std::string url, Duration patience)
    : settings_(std::move(settings)),
      url_(std::move(url)),
      patience_(patience),
      login_timer_(loop, [this] { log_in(); }) {
  if (settings_.user.empty()) token_.emplace();
}

Result<std::unique_ptr<EtcdEndpoint>> EtcdEndpoint::create(io::EventLoop& loop, const EtcdSettings& settings,
                                                           const std::string& url, Duration patience) {
  if (!settings.user.empty()) RM_TRY(read_password(settings.password_file));
  std::unique_ptr<EtcdEndpoint> endpoint(new EtcdEndpoint(loop, settings, url, patience));
  RM_ASSIGN(const std::string key_text,
            settings.key_text.empty() ? unwrap_if_uri(settings.key_file) : settings.key_text);
  RM_ASSIGN(endpoint->client_, io::HttpClient::create(loop, {.url = url,
                                                             .ca_file = settings.ca_file,
                                                             .certificate_file = settings.certificate_file,
                                                             .key_file = settings.key_file,
                                                             .key_text = key_text}));
  return endpoint;
}

void EtcdEndpoint::call(const std::string& target, const Buffer& body, const Done& done) {
  if (!token_) return call_once_logged_in(target, body, done);
  post(target, body, [=, this](Result<io::HttpResponse> response) {
    if (settings_.user.empty() || !response || response->status == 200) return done(answer_in(std::move(response)));
    call_once_logged_in(target, body, done);
  });
}

void EtcdEndpoint::call_once_logged_in(const std::string& target, const Buffer& body, const Done& done) {
  const auto send = [=, this](const Result<std::string>& token) {
    if (!token) return done(tl::unexpected(token.error()));
    post(target, body, [=, this](Result<io::HttpResponse> response) { done(answer_in(std::move(response))); });
  };
  if (token_) return send(*token_);
  waiting_.emplace_back(send);
  if (waiting_.size() == 1) login_timer_.set_after(0s);
}

void EtcdEndpoint::post(const std::string& target, const Buffer& body, io::HttpClient::Callback done) {
  io::HttpCall request{
      .method = "POST", .target = target, .body = body, .max_gathered_bytes = kMostAnswerBytes, .patience = patience_};
  // An etcd member that is cut off from its peers then refuses at once, and does not wait for a leader.
  request.headers.add("Grpc-Metadata-hasleader", "true").add("Content-Type", "application/json");
  if (token_ && !token_->empty()) request.headers.add("Authorization", *token_);
  client_->call(std::move(request), [this, used = token_, done = std::move(done)](Result<io::HttpResponse> response) {
    // Any failure may be the token's. Releases of etcd refuse an old one with 400, 401 or 500, and one that was
    // restored holds the request until its log is as long as when it gave the token.
    if (!settings_.user.empty() && token_ == used && !(response && response->status == 200)) token_.reset();
    done(std::move(response));
  });
}

void EtcdEndpoint::log_in() {
  // It is read each time, so that it can be changed with no restart.
  const Result<std::string> password = read_password(settings_.password_file);
  if (!password) return on_login(password);
  const std::string body = json::serialize(json::object{{"name", settings_.user}, {"password", *password}});
  post(kLogin, Buffer::copy_of(as_bytes(body)),
       [this](Result<io::HttpResponse> response) { on_login(token_in(answer_in(std::move(response)))); });
}

void EtcdEndpoint::on_login(const Result<std::string>& token) {
  if (token) token_ = *token;
  for (const auto& send : std::exchange(waiting_, {})) send(token);
}

Result<json::value> EtcdEndpoint::answer_in(Result<io::HttpResponse> response) const {
  // The client's own errors name the URL.
  RM_ASSIGN(const io::HttpResponse answer, std::move(response));
  json::error_code error;
  json::value body = json::parse(answer.body_text(), error);
  if (answer.status == 200 && body.is_object() && body.get_object().contains("header")) return body;
  return fail("{}: {}", url_, describe_refusal(answer, body));
}

}  // namespace relaymesh::node
