#include "node/client_proof.h"

#include "io/tls.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::node {

Result<io::HttpClientOptions> with_proof(io::HttpClientOptions options, const ClientProof& proof) {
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
