#include "cli/gateway_access.h"

#include "gateway/settings.h"
#include "node/client_proof.h"

namespace relaymesh::cli {
namespace {

constexpr std::string_view kInstalledTokenFile = "/etc/relaymesh/gateway.token";

}  // namespace

CLI::Option* add_channel_option(CLI::App& command, std::string& name, const std::string& description) {
  const auto check = [](const std::string& given) {
    return given.empty() || is_channel_name(given) ? "" : fmt::format("a channel's name is {}", kChannelNameRule);
  };
  return command.add_option("--channel", name, description)->check(check)->type_name("NAME");
}

void GatewayAccess::add_options(CLI::App& command) {
  const std::string group = "Finding the gateway";
  url_ = fmt::format("http://{}", gateway::kDefaultApiAddress);
  command.add_option("--gateway", url_, "Its base URL, or those of several members with commas between")
      ->envname("RELAYMESH_GATEWAY")
      ->type_name("URL")
      ->capture_default_str()
      ->group(group);
  command
      .add_option("--token-file", token_file_,
                  fmt::format("Holds its token. Otherwise $RELAYMESH_TOKEN, then {}", kInstalledTokenFile))
      ->envname("RELAYMESH_TOKEN_FILE")
      ->type_name("FILE")
      ->group(group);
  command.add_option("--ca-file", ca_file_, "Certificates to trust for https, instead of the system's")
      ->envname("RELAYMESH_CA_FILE")
      ->type_name("FILE")
      ->group(group);
  add_certificate_options(command, proof_, group);
}

Result<io::HttpClientOptions> GatewayAccess::resolve() const {
  RM_ASSIGN(io::HttpClientOptions options, node::with_proof({.url = url_, .ca_file = ca_file_}, proof_));
  if (const char* token = std::getenv("RELAYMESH_TOKEN"); token != nullptr && token_file_.empty()) {
    options.token = token;
    return options;
  }
  if (token_file_.empty() && !proof_.certificate_file.empty() && url_.starts_with("https:")) return options;
  options.token_file = token_file_.empty() ? kInstalledTokenFile : token_file_;
  const Result<std::string> token = node::read_token_file(options.token_file);
  if (!token) return fail("{}: give the gateway's token with --token-file or RELAYMESH_TOKEN", token.error().message);
  options.token = *token;
  return options;
}

Result<bank::Client> GatewayAccess::client() const { return resolve().and_then(bank::Client::create); }

}  // namespace relaymesh::cli
