#pragma once

#include "http/http_client.h"
#include "node/settings.h"

namespace relaymesh::node {

/// Refuses a certificate that cannot be used with its key, and URLs that would put a token on a network in clear.
Result<io::HttpClientOptions> with_proof(io::HttpClientOptions options, const ClientProof& proof);

}  // namespace relaymesh::node
