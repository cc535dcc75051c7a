#include "cli/coordinator_access.h"

#include "node/client_proof.h"
#include "node/coordinator_client.h"

namespace relaymesh::cli {

void CoordinatorAccess::add_options(CLI::App& command) {
  command.add_option("--coordinator", url_, "The coordinator's URL")
      ->envname("RELAYMESH_COORDINATOR")
      ->capture_default_str();
  command.add_option("--token-file", token_file_, "A file that holds the operator's token")
      ->envname("RELAYMESH_COORDINATOR_TOKEN_FILE");
  command.add_option("--ca-file", ca_file_, "Certificates to trust, instead of the system's")
      ->envname("RELAYMESH_CA_FILE");
  add_certificate_options(command, proof_);
}

Result<Buffer> CoordinatorAccess::call(io::HttpCall call) { return node::successful_body(ask(std::move(call))); }

Result<io::HttpResponse> CoordinatorAccess::ask(io::HttpCall call) {
  if (!client_) {
    RM_ASSIGN(io::HttpClientOptions options, node::with_proof({.url = url_, .ca_file = ca_file_}, proof_));
    if (!token_file_.empty()) {
      RM_ASSIGN(options.token, node::read_token_file(token_file_));
    }
    RM_ASSIGN(client_, io::BlockingHttpClient::create(std::move(options)));
  }
  return client_->call(std::move(call));
}

}  // namespace relaymesh::cli
