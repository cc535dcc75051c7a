#pragma once

#include "bank/client/client.h"
#include "cli/certificate_options.h"

namespace relaymesh::cli {

/// `--channel`. The name outlives the command.
CLI::Option* add_channel_option(CLI::App& command, std::string& name,
                                const std::string& description = "The session's channel, instead of the unnamed one");

/// The options with which a bank's commands find their gateway.
class GatewayAccess {
 public:
  /// This object outlives the command.
  void add_options(CLI::App& command);

  [[nodiscard]] Result<io::HttpClientOptions> resolve() const;
  [[nodiscard]] Result<bank::Client> client() const;

 private:
  std::string url_;
  std::string token_file_;
  std::string ca_file_;
  node::ClientProof proof_;
};

}  // namespace relaymesh::cli
