#include "node/client_proof.h"

#include "io/tls.h"

namespace relaymesh::node {

Result<io::HttpClientOptions> with_proof(io::HttpClientOptions options, const ClientProof& proof) {
  if (proof.certificate_file.empty()) {
    if (proof.key_file.empty()) return options;
    return fail("a client's key needs its certificate too");
  }
  options.certificate_file = proof.certificate_file;
  options.key_file = proof.key_file.empty() ? proof.certificate_file : proof.key_file;
  RM_TRY(io::TlsContext::for_server(options.certificate_file, options.key_file));
  return options;
}

}  // namespace relaymesh::node
