#pragma once

#include "cli/certificate_options.h"
#include "http/http_client.h"

namespace relaymesh::cli {

/// How an operator's command reaches the coordinator.
class CoordinatorAccess {
 public:
  void add_options(CLI::App& command);
  /// The body of a successful answer.
  Result<Buffer> call(io::HttpCall call);
  /// Any answer.
  Result<io::HttpResponse> ask(io::HttpCall call);

 private:
  std::string url_ = "http://127.0.0.1:7700";
  std::string token_file_;
  std::string ca_file_;
  node::ClientProof proof_;
  std::optional<io::BlockingHttpClient> client_;
};

}  // namespace relaymesh::cli
