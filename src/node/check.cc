#include "node/check.h"

#include "io/revocation_lists.h"
#include "io/tls.h"
#include "ledger/days.h"
#include "node/access.h"
#include "node/client_proof.h"
#include "node/hsm/token_keys.h"
#include "node/key_file.h"
#include "node/map_files.h"
#include "node/operator_keys_file.h"

namespace relaymesh::node {

Status check_api(const ApiSettings& api, std::vector<std::string_view> scopes) {
  scopes.push_back(kMetricsScope);
  RM_TRY(load_tokens(api, scopes));
  if (!api.client_ca_file.empty()) RM_TRY(io::ClientAuthorities::load(api.client_ca_file, api.client_crl_file));
  if (io::RevocationLists lists; !api.client_crl_file.empty() && lists.load(api.client_crl_file)) {
    if (const std::string issuer = lists.stale_issuer(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
        !issuer.empty())
      return fail("the revocation list of {} in {} has expired, so its clients would be refused", issuer,
                  api.client_crl_file.string());
  }
  if (api.tls_certificate_file.empty()) return {};
  RM_ASSIGN(const std::string key_text, unwrap_if_uri(api.tls_key_file));
  RM_ASSIGN(const auto tls, io::TlsContext::for_server(api.tls_certificate_file, api.tls_key_file, key_text));
  if (tls.expiry() > std::chrono::system_clock::now()) return {};
  return fail("{} expired on {}", api.tls_certificate_file.string(), to_text(day_of(tls.expiry())));
}

Result<std::string> check_node(const NodeSettings& settings, network::NodeKind kind) {
  RM_ASSIGN(const auto keys, read_private_keys(settings.key_file));
  RM_TRY(read_operator_keys(settings.operator_key_file));
  if (!settings.coordinator.ca_file.empty()) RM_TRY(io::TlsContext::for_client(settings.coordinator.ca_file));
  RM_TRY(with_proof({}, settings.coordinator.proof));
  std::error_code error;
  if (settings.map_file.empty() && !settings.coordinator.urls.empty() &&
      !std::filesystem::exists(kept_map_path(settings), error)) {
    return "It has no map yet, and will ask the coordinator.";
  }
  RM_ASSIGN(const SignedMap found, load_map(settings, settings.name));
  RM_TRY(newer_map_file(settings, {found.map, inspect_kept_maps(settings).shown}, settings.name));
  const network::Map& map = *found.map;
  RM_ASSIGN(const NodeId self, find_self(map, settings.name, kind));
  if (!holds_accepted_key(map.enrolment(self), keys)) {
    return fail("version {} of the map accepts no key in {}; send the operator {}", map.version,
                settings.key_file.string(), to_hex(keys.back().public_key()));
  }
  return fmt::format("Version {} of the map accepts its key.", map.version);
}

}  // namespace relaymesh::node
