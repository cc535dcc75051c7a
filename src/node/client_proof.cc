#include "node/client_proof.h"

#include <sstream>

#include "io/tls.h"
#include "node/hsm/token_keys.h"
#include "node/settings.h"

namespace relaymesh::node {

Result<io::HttpClientOptions> with_proof(io::HttpClientOptions options, const ClientProof& proof) {
  std::istringstream urls(options.url);
  for (std::string url; std::getline(urls >> std::ws, url, ',');) {
    if (is_in_clear_off_loopback(url))
      return fail("{} is not on loopback, so the token would cross the network in clear: write https://", url);
  }
  if (proof.certificate_file.empty()) {
    if (proof.key_file.empty()) return options;
    return fail("a client's key needs its certificate too");
  }
  options.certificate_file = proof.certificate_file;
  options.key_file = proof.key_file.empty() ? proof.certificate_file : proof.key_file;
  RM_ASSIGN(options.key_text, unwrap_if_uri(options.key_file));
  RM_TRY(io::TlsContext::for_server(options.certificate_file, options.key_file, options.key_text));
  return options;
}

}  // namespace relaymesh::node
