#include <fmt/format.h>

#include <charconv>

#include "bank/client/fields.h"
#include "bank/folders/inbox.h"
#include "bank/folders/peer_keys.h"
#include "bank/folders/sending_folder.h"
#include "cli/gateway_access.h"

// These leave their word on the disk, so they work whether or not the hot folders run, and from any machine.

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

struct FilesOptions {
  GatewayAccess gateway;
  std::string root;
  PeerChannel peer;
  std::vector<std::string> files;
  bool all = false;

  [[nodiscard]] bank::Inbox inbox() const { return bank::Inbox::of_hot_folders(root, peer); }
};

/// Without those that have been settled already.
Result<bank::SeqSet> find_vanished(const FilesOptions& options) {
  const bank::Inbox inbox = options.inbox();
  // A request goes only after the cursor has it.
  const auto own_files = bank::list_numbered(inbox.own).value_or(std::vector<bank::NumberedFile>());
  RM_ASSIGN(const auto cursor, bank::load_cursor(inbox.cursor()));
  if (!cursor) return fail("{} has no hot folders that receive from {}", options.root, options.peer.label());
  RM_ASSIGN(bank::Inbox::Survey survey, inbox.survey(cursor->unread));
  for (const bank::NumberedFile& file : own_files) {
    if (file.separator == bank::kRequest) survey.absent -= file.number;
  }
  return survey.absent;
}

Status list_vanished(const FilesOptions& options) {
  RM_ASSIGN(const bank::SeqSet vanished, find_vanished(options));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  for (const std::string& name : bank::name_files(client, options.peer, vanished, SIZE_MAX)) fmt::print("{}\n", name);
  if (vanished.empty()) {
    fmt::print(stderr, "no file from {} has vanished\n", options.peer.label());
  } else {
    fmt::print(stderr,
               "If the bank lacks one:         relaymesh files fetch {0} {1} FILE...\n"
               "If the bank has imported one:  relaymesh files done {0} {1} FILE...\n",
               options.root, options.peer.arguments());
  }
  return {};
}

Status settle_vanished(const FilesOptions& options, std::string_view request) {
  if (options.all != options.files.empty()) return fail("name the files, or give --all");
  RM_ASSIGN(const bank::SeqSet vanished, find_vanished(options));
  bank::SeqSet chosen = options.all ? vanished : bank::SeqSet();
  for (const fs::path file : options.files) {
    const std::string name = file.filename();
    uint64_t seq = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), seq).ptr;
    // A file's own name may start with a number too.
    if ((*rest != '\0' && !bank::parse_numbered(name)) || !icl::contains(vanished, seq)) {
      return fail("{} is no vanished file, so nothing was done: see `relaymesh files vanished {} {}`", name,
                  options.root, options.peer.arguments());
    }
    chosen += seq;
  }
  const fs::path own = options.inbox().own;
  for (auto seq = icl::elements_begin(chosen); seq != icl::elements_end(chosen); ++seq)
    RM_TRY(bank::open_to_write(own / bank::numbered_name(*seq, request, bank::kRequest)));
  RM_TRY(sync_folder(own));
  fmt::print("the hot folders will {} {} of {} vanished files\n", request == bank::kFetchAgain ? "fetch" : "collect",
             icl::length(chosen), icl::length(vanished));
  return {};
}

Status release(const FilesOptions& options) {
  // If this user made that folder, the hot folders might not be able to write there.
  if (bank::is_absent(fs::path(options.root) / bank::kPrivateFolder / "to" / options.peer.label()))
    return fail("{} has no hot folders that send to {}: start them first", options.root, options.peer.label());
  RM_ASSIGN(bank::Client client, options.gateway.client());
  RM_ASSIGN(const boost::json::value peers, client.list_peers());
  for (const boost::json::value& peer : bank::list_at(peers, "/peers")) {
    if (bank::text_at(peer, "/name") != options.peer.peer) continue;
    if (bank::flag_at(peer, "/another_firm"))
      return fail("the gateway knew another firm as {}, and sends nothing to this one: ask the operator",
                  options.peer.peer);
    std::vector<std::string> keys;
    for (const boost::json::value& key : bank::list_at(peer, "/keys")) keys.push_back(bank::text_at(key, ""));
    const std::string joined = fmt::format("{}", fmt::join(keys, ","));
    RM_TRY(bank::save_peer_keys(options.root, options.peer.label(), joined));
    fmt::print("the files for {} will go to the firm with the key {}\n", options.peer.label(), joined);
    return {};
  }
  return fail("the gateway has no peer named {}", options.peer.peer);
}

}  // namespace

void add_files(CLI::App& app) {
  CLI::App& files = *app.add_subcommand("files", "Decide about the files that the hot folders will not guess at");
  files.require_subcommand(1);
  const auto options = std::make_shared<FilesOptions>();
  const auto add = [&](std::string_view name, const std::string& description, std::string_view more) -> CLI::App& {
    CLI::App& command = *files.add_subcommand(std::string(name), description);
    command.add_option("ROOT", options->root, "The folder that holds the hot folders")->required();
    command.add_option("PEER", options->peer.peer, "The other bank")->required();
    add_channel_option(command, options->peer.channel);
    command.footer(fmt::format("Example:\n  relaymesh files {} /srv/relaymesh bank-02{}", name, more));
    return command;
  };
  CLI::App& vanished = add("vanished", "List the files that have left the inbox without being collected", "");
  options->gateway.add_options(vanished);
  on_run(vanished, [options] { return list_vanished(*options); });

  for (const auto& [request, description] :
       {std::pair(bank::kFetchAgain, "Put vanished files in the inbox again, since the bank lacks them"),
        std::pair(bank::kMarkDone, "Collect vanished files, since the bank has imported them")}) {
    CLI::App& command = add(request, description, " 000000000007-close.xml");
    command.add_option("FILE", options->files, "As SEQ-NAME, or SEQ");
    command.add_flag("--all", options->all, "Every file that has vanished");
    on_run(command, [options, request = request] { return settle_vanished(*options, request); });
  }

  CLI::App& releasing = add("release", "Send the waiting files to the firm that has the peer's id now", "");
  options->gateway.add_options(releasing);
  on_run(releasing, [options] { return release(*options); });
}

}  // namespace relaymesh::cli
