#pragma once

#include <boost/json/value.hpp>

#include "group/network/group_settings.h"
#include "http/http_client.h"

namespace relaymesh::node {

/// One node of etcd, over the JSON form of its v3 API. If the settings name a user, it logs in, and again after
/// any failure.
class EtcdEndpoint {
 public:
  /// Comes once, and never inside the call. An error names the URL, and what would help.
  using Done = std::function<void(const Result<boost::json::value>&)>;

  static Result<std::unique_ptr<EtcdEndpoint>> create(io::EventLoop& loop, const EtcdSettings& settings,
                                                      const std::string& url, Duration patience);

  /// The request may be sent more than once.
  void call(const std::string& target, const Buffer& body, const Done& done);

 private:
  EtcdEndpoint(io::EventLoop& loop, EtcdSettings settings, std::string url, Duration patience);

  void post(const std::string& target, const Buffer& body, io::HttpClient::Callback done);
  void call_once_logged_in(const std::string& target, const Buffer& body, const Done& done);
  void log_in();
  void on_login(const Result<std::string>& token);
  [[nodiscard]] Result<boost::json::value> answer_in(Result<io::HttpResponse> response) const;

  EtcdSettings settings_;
  std::string url_;
  Duration patience_;
  /// Nothing until it has logged in, and empty if none is needed.
  std::optional<std::string> token_;
  /// They share one login, since etcd takes a tenth of a second over each.
  std::vector<std::function<void(const Result<std::string>& token)>> waiting_;
  Timer login_timer_;
  std::unique_ptr<io::HttpClient> client_;
};

}  // namespace relaymesh::node
