#pragma once

#include "node/settings_file.h"

// The settings that every role has. docs/operators/settings.md lists them.

namespace relaymesh::node {

/// In the `data_dir` of a gateway or the coordinator.
inline constexpr std::string_view kLedgerFolder = "ledger";

/// A shorter token is taken only for `api.token` on loopback.
inline constexpr size_t kLeastPublicTokenBytes = 16;

/// The `[api]` table: where a role serves HTTP, and to whom.
struct ApiSettings {
  std::string listen;  ///< `host:port`. Loopback, unless there are TLS and a token.
  std::string token;   ///< The one that opens everything, from `token` or `token_file`. Empty if there is none.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  std::filesystem::path token_file;
  std::filesystem::path tokens_file;  ///< Named tokens, each with its scopes.
  std::filesystem::path audit_file;
  size_t old_audit_files = 9;
  /// The authorities of clients' certificates, and their revocation lists.
  std::filesystem::path client_ca_file;
  std::filesystem::path client_crl_file;
  /// A token then counts only beside a valid certificate.
  bool require_client_certificate = false;
  /// Whether the role enforces a token's peers and channels.
  bool has_peers = false;

  [[nodiscard]] bool has_tokens() const { return !token.empty() || !tokens_file.empty(); }
};

/// Where a role finds the map, and whose signature it takes.
struct MapSettings {
  std::filesystem::path data_dir;
  std::filesystem::path operator_key_file;  ///< Public keys.
  std::filesystem::path map_file;           ///< Used when it is newer than the map kept in `data_dir`. May be empty.
};

/// What a client shows to a server that asks who calls. Both are empty if it shows nothing.
struct ClientProof {
  std::string certificate_file;
  std::string key_file;  ///< Empty if the key is in the certificate's file.
};

/// The `[coordinator]` table.
struct CoordinatorAddress {
  std::vector<std::string> urls;  ///< None for a node that runs without a coordinator.
  std::string token;
  std::filesystem::path ca_file;
  std::filesystem::path token_file;  ///< Where `token` came from, if from a file.
  ClientProof proof;
  std::string proxy;
  std::string proxy_login;
};

/// A relay's or a gateway's.
struct NodeSettings : MapSettings {
  std::string name;
  std::filesystem::path key_file;
  /// `host:port` for links. If empty, the node's address in the map.
  std::string listen;
  size_t link_threads = 0;
  bool udp_offload = true;
  ApiSettings api;
  CoordinatorAddress coordinator;
};

/// No token and no batch may go to such a URL.
bool is_in_clear_off_loopback(std::string_view url);
/// `key` holds one URL or a list of them.
std::vector<std::string> read_coordinator_urls(SettingsFile& file, std::string_view key);
ApiSettings read_api_settings(SettingsFile& file, std::string_view default_listen);
MapSettings read_map_settings(SettingsFile& file);
NodeSettings read_node_settings(SettingsFile& file, std::string_view default_api_listen,
                                size_t default_link_threads = 0);

/// Reads `KEY`, or the file that `KEY_file` names. Empty if there is neither.
std::string read_token(SettingsFile& file, const std::string& key);
Result<std::string> read_token_file(const std::filesystem::path& path);
bool is_token(std::string_view text);

}  // namespace relaymesh::node
