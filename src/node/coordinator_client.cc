#include "node/coordinator_client.h"

#include <boost/json.hpp>

#include "node/client_proof.h"
#include "node/key_proof.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMostQuotedBytes = 1000;

}  // namespace

Result<Buffer> successful_body(Result<io::HttpResponse> response) {
  RM_ASSIGN(const io::HttpResponse answer, std::move(response));
  if (answer.status / 100 == 2) return answer.body;
  boost::json::error_code error;
  const boost::json::value body = boost::json::parse(answer.body_text().substr(0, kMostQuotedBytes), error);
  const boost::json::value* message = body.find_pointer("/message", error);
  if (message == nullptr || !message->is_string()) return fail("the coordinator answered {}", answer.status);
  return fail("the coordinator answered {}: {}", answer.status, message->get_string().c_str());
}

Result<CoordinatorClient::List> CoordinatorClient::create(io::EventLoop& loop, const CoordinatorAddress& address,
                                                          const std::vector<crypto::Identity>& keys) {
  List clients;
  RM_ASSIGN(io::HttpClientOptions options, with_proof({.token = address.token,
                                                       .ca_file = address.ca_file,
                                                       .token_file = address.token_file,
                                                       .proxy = address.proxy,
                                                       .proxy_login = address.proxy_login},
                                                      address.proof));
  for (const std::string& url : address.urls) {
    options.url = url;
    RM_ASSIGN(auto http, io::HttpClient::create(loop, options));
    clients.push_back(std::make_unique<CoordinatorClient>(loop, url, std::move(http), keys));
  }
  return clients;
}

std::optional<WallTime> CoordinatorClient::time() const {
  if (!ahead_of_steady_clock_) return std::nullopt;
  return WallTime(runtime_.now().time_since_epoch() + *ahead_of_steady_clock_);
}

void CoordinatorClient::call(io::HttpCall call, io::HttpClient::Callback done) {
  // A refusal that tells the time may be for a proof that had the wrong one.
  auto once_more = [this, call, done = std::move(done)](Result<io::HttpResponse> response) {
    if (response && response->status == 401 && response->headers.find(kTimeHeader)) return attempt(call, done);
    done(std::move(response));
  };
  attempt(std::move(call), std::move(once_more));
}

void CoordinatorClient::attempt(io::HttpCall call, io::HttpClient::Callback done) {
  if (!keys_.empty()) {
    call.headers.add(std::string(kKeyProofHeader), prove_keys(keys_, time().value_or(runtime_.wall_time())));
  }
  http_->call(std::move(call), [this, done = std::move(done)](Result<io::HttpResponse> response) {
    if (const auto told = response ? parse_time(response->headers.find(kTimeHeader).value_or("")) : std::nullopt) {
      ahead_of_steady_clock_ = told->time_since_epoch() - runtime_.now().time_since_epoch();
    }
    done(std::move(response));
  });
}

}  // namespace relaymesh::node
