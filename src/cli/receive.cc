#include "bank/collector.h"
#include "bank/local_files.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestPoll = 30s;

struct ReceiveOptions {
  GatewayAccess gateway;
  std::string peer;
  std::string folder = ".";
  double wait_seconds = 0;
  bool follow = false;
};

Status receive(const ReceiveOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  // A mistyped peer leaves no folder behind.
  RM_TRY(client.get("/v1/sessions?peer=" + io::percent_encode(options.peer)));
  const fs::path folder = options.folder;
  RM_ASSIGN(auto collector, bank::Collector::open(client, options.peer, folder,
                                                  folder / (".relaymesh-from-" + bank::file_name_for(options.peer))));
  ProgressLine progress;
  const auto show = [&](uint64_t done, uint64_t total) { progress.show_transfer("receiving", done, total); };
  Duration wait_left = from_seconds(options.wait_seconds);
  size_t received = 0;
  while (true) {
    const Duration wait = options.follow ? kLongestPoll : std::min(wait_left, kLongestPoll);
    RM_ASSIGN(const auto files, collector.collect(wait, show));
    progress.clear();
    for (const fs::path& file : files) fmt::print("{}\n", file.lexically_normal().string());
    std::fflush(stdout);
    received += files.size();
    wait_left = files.empty() ? wait_left - wait : 0s;
    if (files.empty() && wait_left <= 0s && !options.follow) break;
  }
  if (received == 0) fmt::print(stderr, "nothing new from {}\n", options.peer);
  return {};
}

}  // namespace

void add_receive(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("receive", "Save another bank's new batches as files, and mark them collected");
  const auto options = std::make_shared<ReceiveOptions>();
  command.add_option("PEER", options->peer, "The sending bank")->required();
  command.add_option("FOLDER", options->folder, "Where the files go")->capture_default_str();
  CLI::Option* wait =
      command.add_option("--wait", options->wait_seconds, "If nothing is new, wait this long for a batch")
          ->check(CLI::Range(0.0, 1e6).description(""))
          ->type_name("SECONDS");
  command.add_flag("--follow", options->follow, "Keep receiving until interrupted")->excludes(wait);
  options->gateway.add_options(command);
  command.footer(
      "Prints each file's path. A file is named SEQ-ID, and appears whole, in order and once.\n\n"
      "Examples:\n"
      "  relaymesh receive bank-01 incoming\n"
      "  relaymesh receive bank-01 incoming --follow | while read -r file; do import \"$file\"; done");
  on_run(command, [options] { return receive(*options); });
}

}  // namespace relaymesh::cli
