#include "node/settings.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/files.h"
#include "io/address.h"
#include "node/audit/audit_chain.h"

namespace relaymesh::node {
namespace {

constexpr std::string_view kPlain = "http://";
constexpr size_t kMaxTokenFileBytes = 4096;

std::string read_address(SettingsFile& file, std::string_view key, std::string_view fallback) {
  std::string address = file.text(key, std::string(fallback));
  if (address == fallback || io::parse_host_port(address)) return address;
  file.reject(key, "must be host:port");
  return std::string(fallback);
}

CoordinatorAddress read_coordinator_address(SettingsFile& file) {
  CoordinatorAddress address{
      .urls = read_coordinator_urls(file, "coordinator.url"),
      .token = read_token(file, "coordinator.token"),
      .ca_file = file.path("coordinator.ca_file", ""),
      .token_file = file.path("coordinator.token_file", ""),
      .proof = {file.path("coordinator.certificate_file", ""), file.path("coordinator.key_file", "")},
      .proxy = file.text("coordinator.proxy", ""),
      .proxy_login = read_token(file, "coordinator.proxy_login")};
  const auto is_plain = [](const std::string& url) { return url.starts_with(kPlain); };
  const std::string& proxy = address.proxy;
  if (!proxy.empty() &&
      (!is_plain(proxy) || proxy.find('@') != std::string::npos || !io::parse_host_port(proxy.substr(kPlain.size()))))
    file.reject("coordinator.proxy", "must be http://host:port");
  if (!proxy.empty() && std::ranges::any_of(address.urls, is_plain))
    file.reject("coordinator.proxy", "needs an https:// coordinator, or the proxy would read the tokens");
  if (!address.proxy_login.empty() && (proxy.empty() || address.proxy_login.find(':') == std::string::npos))
    file.reject("coordinator.proxy_login", "must be user:password, and needs `coordinator.proxy`");
  return address;
}

}  // namespace

bool is_in_clear_off_loopback(std::string_view url) {
  if (!url.starts_with(kPlain)) return false;
  const std::string server(url.substr(kPlain.size(), url.find('/', kPlain.size()) - kPlain.size()));
  return !io::is_loopback(io::parse_host_port(server) ? server : server + ":80");
}

std::vector<std::string> read_coordinator_urls(SettingsFile& file, std::string_view key) {
  std::vector<std::string> urls = file.texts(key);
  for (const std::string& url : urls) {
    if (url.starts_with(kPlain) ? is_in_clear_off_loopback(url) : !url.starts_with("https://")) {
      file.reject(key, "must be https://host:port, or http://host:port on loopback");
    }
  }
  return urls;
}

Result<std::string> read_token_file(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxTokenFileBytes));
  std::string token = boost::algorithm::trim_copy(std::string(as_text(bytes)));
  if (!is_token(token)) {
    return fail("{} must hold one word of ASCII, with no byte order mark", path.string());
  }
  return token;
}

std::string read_token(SettingsFile& file, const std::string& key) {
  std::string token = file.text(key, "");
  const std::filesystem::path path = file.path(key + "_file", "");
  if (path.empty()) return token;
  if (!token.empty()) file.reject(key, fmt::format("cannot be given together with `{}_file`", key));
  const Result<std::string> stored = read_token_file(path);
  if (!stored) file.reject(key + "_file", "is no use: " + stored.error().message);
  return stored.value_or("");
}

bool is_token(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) { return c > ' ' && c <= '~'; });
}

ApiSettings read_api_settings(SettingsFile& file, std::string_view default_listen) {
  ApiSettings api{.listen = read_address(file, "api.listen", default_listen),
                  .token = read_token(file, "api.token"),
                  .tls_certificate_file = file.path("api.tls_certificate_file", ""),
                  .tls_key_file = file.path("api.tls_key_file", ""),
                  .token_file = file.path("api.token_file", ""),
                  .tokens_file = file.path("api.tokens_file", ""),
                  .audit_file = file.path("api.audit_file", ""),
                  .client_ca_file = file.path("api.client_ca_file", ""),
                  .client_crl_file = file.path("api.client_crl_file", ""),
                  .require_client_certificate = file.flag("api.require_client_certificate", false)};
  if (api.client_ca_file.empty() && (api.require_client_certificate || !api.client_crl_file.empty()))
    file.reject("api.client_ca_file", "is needed to check clients' certificates");
  if (!api.client_ca_file.empty() && (api.tls_key_file.empty() || !api.has_tokens()))
    file.reject("api.client_ca_file", "needs `api.tls_certificate_file`, `api.tls_key_file` and `api.tokens_file`");
  api.old_audit_files =
      file.integer("api.old_audit_files", static_cast<int64_t>(api.old_audit_files), 1, kMostOldAuditFiles);
  if (api.audit_file.extension() == ".head" || api.audit_file.extension() == ".synced")
    file.reject("api.audit_file", "needs another extension, since its heads have that one");
  if (api.audit_file.empty()) api.audit_file = file.path("data_dir", "") / "audit.log";
  if (api.tls_certificate_file.empty() != api.tls_key_file.empty()) {
    file.reject("api", "needs both `tls_certificate_file` and `tls_key_file`, or neither");
  } else if (api.tls_key_file.empty() && !io::is_loopback(api.listen)) {
    file.reject("api.listen", "is not loopback, so it needs `api.tls_certificate_file` and `api.tls_key_file`");
  }
  const bool is_weak = api.token.empty() ? api.tokens_file.empty() : api.token.size() < kLeastPublicTokenBytes;
  if (is_weak && !io::is_loopback(api.listen)) {
    file.reject("api.listen",
                fmt::format("is not loopback, so it needs `api.token` or `api.token_file`, of {} characters or more",
                            kLeastPublicTokenBytes));
  }
  return api;
}

MapSettings read_map_settings(SettingsFile& file) {
  return {.data_dir = file.path("data_dir"),
          .operator_key_file = file.path("operator_key_file"),
          .map_file = file.path("map_file", "")};
}

NodeSettings read_node_settings(SettingsFile& file, std::string_view default_api_listen, size_t default_link_threads) {
  return {read_map_settings(file),
          file.text("name"),
          file.path("key_file"),
          read_address(file, "listen", ""),
          static_cast<size_t>(file.integer("link_threads", static_cast<int64_t>(default_link_threads), 0, 64)),
          file.flag("udp_offload", true),
          read_api_settings(file, default_api_listen),
          read_coordinator_address(file)};
}

}  // namespace relaymesh::node
