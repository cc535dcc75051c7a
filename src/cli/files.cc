#include <fmt/format.h>

#include <charconv>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/client/folder_lock.h"
#include "bank/folders/doubts.h"
#include "bank/folders/outgoing_doubts.h"
#include "bank/folders/peer_keys.h"
#include "bank/folders/sending_folder.h"
#include "bank/folders/staging.h"
#include "base/files.h"
#include "cli/gateway_access.h"

// These work from the disk, so they work whether or not the hot folders run, and from any machine.

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

struct FilesOptions {
  GatewayAccess gateway;
  std::string root;
  PeerChannel peer;
  std::string settlement;
  std::string collector;
  std::vector<std::string> files;
  bool all = false;
  bool outgoing = false;

  [[nodiscard]] bank::InboxFolders inbox() const { return bank::InboxFolders::of_hot_folders(root, peer); }
};

/// The files that have left the inbox, without those that have been settled already.
struct GoneFiles {
  bank::SeqSet vanished;
  /// Under `--collect removed`, the folders' next look will collect these.
  bank::SeqSet read;
};

Result<GoneFiles> find_gone(const FilesOptions& options) {
  const bank::InboxFolders inbox = options.inbox();
  // A request, or the record of a hand-over, goes only after the cursor has it.
  const auto own_files = bank::list_numbered(inbox.own).value_or(std::vector<bank::NumberedFile>());
  RM_ASSIGN(const auto cursor, bank::load_cursor(inbox.cursor()));
  if (!cursor) return fail("{} has no hot folders that receive from {}", options.root, options.peer.label());
  bank::SeqSet unshown = cursor->unshown;
  for (const bank::NumberedFile& file : own_files) {
    if (file.separator == bank::kHandedOver) unshown -= file.number;
  }
  RM_ASSIGN(bank::InboxFolders::Survey survey, inbox.survey(cursor->unread - cursor->in_doubt - unshown));
  for (const bank::NumberedFile& file : own_files) {
    if (file.separator == bank::kRequest) survey.absent -= file.number;
  }
  const bool were_removed = cursor->removing_collects && inbox.identity() == cursor->folder;
  const bank::SeqSet read = were_removed ? survey.absent - cursor->unseen : bank::SeqSet();
  return GoneFiles{survey.absent - read, read};
}

/// The batches of the files that were named. If one is not among `allowed`, `refuse` gives the error.
Result<bank::SeqSet> named_batches(const FilesOptions& options, const bank::SeqSet& allowed,
                                   const std::function<Status(const std::string& name, uint64_t seq)>& refuse) {
  if (options.all != options.files.empty()) return fail("name the files, or give --all");
  bank::SeqSet named;
  for (const fs::path file : options.files) {
    const std::string name = file.filename();
    uint64_t seq = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), seq).ptr;
    // A file's own name may start with a number too.
    if (*rest != '\0' && !bank::parse_numbered(name)) seq = 0;
    if (!icl::contains(allowed, seq)) RM_TRY(refuse(name, seq));
    named += seq;
  }
  return named;
}

Status list_vanished(const FilesOptions& options) {
  RM_ASSIGN(const GoneFiles gone, find_gone(options));
  const bank::SeqSet& vanished = gone.vanished;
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

/// Another peer's or channel's file may have the same number, and only the gateway knows a vanished file's name. Gives
/// the names that it could not be asked about, for the hot folders to check.
Result<std::map<uint64_t, std::string>> check_names(const FilesOptions& options) {
  std::map<uint64_t, std::string> unchecked;
  Result<bank::Client> client = options.gateway.client();
  for (const fs::path given : options.files) {
    const std::optional<bank::NumberedFile> file = bank::parse_numbered(given.filename());
    if (!file || file->name.empty()) continue;
    const Result<bool> is_right = client && unchecked.empty()
                                      ? bank::is_name_of(*client, options.peer, file->number, file->name)
                                      : fail("no gateway");
    if (!is_right) unchecked[file->number] = file->name;
    if (!is_right.value_or(true)) {
      return fail("{} is no file from {}, so nothing was done: see `relaymesh files vanished {} {}`",
                  given.filename().string(), options.peer.label(), options.root, options.peer.arguments());
    }
  }
  return unchecked;
}

Status settle_vanished(const FilesOptions& options, std::string_view request) {
  const fs::path own = options.inbox().own;
  RM_ASSIGN(GoneFiles gone, find_gone(options));
  // A file that counts as read can be had back by name, while no look can collect it first.
  std::optional<bank::FolderLock> lock;
  if (!options.all && !gone.read.empty()) {
    if (Result<bank::FolderLock> taken = bank::FolderLock::take(own)) lock = std::move(*taken);
    RM_ASSIGN(gone, find_gone(options));
    if (lock) gone.vanished += gone.read;
  }
  const auto refuse = [&](const std::string& name, uint64_t seq) -> Status {
    if (icl::contains(gone.read, seq))
      return fail("{} counts as read under `--collect removed`, so nothing was done: get batch {} over HTTP", name,
                  seq);
    return fail("{} is no vanished file, so nothing was done: see `relaymesh files vanished {} {}`", name, options.root,
                options.peer.arguments());
  };
  RM_ASSIGN(bank::SeqSet chosen, named_batches(options, gone.vanished, refuse));
  if (options.all) chosen = gone.vanished;
  RM_ASSIGN(const auto names, check_names(options));
  for (auto seq = icl::elements_begin(chosen); seq != icl::elements_end(chosen); ++seq) {
    const fs::path path = own / bank::numbered_name(*seq, request, bank::kRequest);
    const auto name = names.find(*seq);
    RM_TRY(name != names.end() ? replace_file(path, as_bytes(name->second))
                               : bank::open_to_write(path).map([](const Descriptor&) {}));
  }
  RM_TRY(sync_folder(own));
  fmt::print("the hot folders will {} {} of {} vanished files\n", request == bank::kFetchAgain ? "fetch" : "collect",
             icl::length(chosen), icl::length(gone.vanished));
  return {};
}

/// The root of hot folders, or what `receive` or `receive --all` was given.
Result<bank::InboxFolders> find_inbox(const FilesOptions& options) {
  const fs::path root = options.root;
  for (const bank::InboxFolders& inbox :
       {bank::InboxFolders::of_receive(root, options.peer), options.inbox(),
        bank::InboxFolders::of_receive(root / bank::file_name_for(options.peer.label()), options.peer)}) {
    if (!bank::is_absent(inbox.cursor())) return inbox;
  }
  return fail("neither `receive` nor hot folders have received from {} in {}", options.peer.label(), options.root);
}

std::string settling_command(const FilesOptions& options) {
  return fmt::format("relaymesh files settle {} {}{}", options.root, options.peer.arguments(),
                     options.outgoing ? " --outgoing" : "");
}

Status list_doubts(const FilesOptions& options, const std::vector<std::string>& names) {
  if (options.all) return fail("say `done` for files that have been had, or `again` for those that are lacking");
  for (const std::string& name : names) fmt::print("{}\n", name);
  if (names.empty()) {
    fmt::print(stderr, "no file {} {} is in doubt\n", options.outgoing ? "to" : "from", options.peer.label());
  } else {
    fmt::print(stderr, "If {1} has had one:  {0} done FILE...\nIf {1} lacks one:    {0} again FILE...\n",
               settling_command(options), options.outgoing ? "the peer" : "the bank");
  }
  return {};
}

Status refuse_as_certain(const FilesOptions& options, const std::string& name) {
  return fail("{} is not in doubt, so nothing was done: see `{}`", name, settling_command(options));
}

Status settle_incoming(const FilesOptions& options) {
  RM_ASSIGN(const bank::InboxFolders inbox, find_inbox(options));
  const bank::Doubts doubts(inbox);
  RM_ASSIGN(const bank::SeqSet unsettled, doubts.unsettled());
  const std::vector<std::string> names = doubts.names_of(unsettled, SIZE_MAX);
  if (options.settlement.empty()) {
    if (std::ranges::any_of(names, [](const std::string& name) { return name.find('-') + 1 == name.size(); }))
      fmt::print(stderr,
                 "Those with only a number are yet to be fetched, and get their names as you settle the first\n");
    return list_doubts(options, names);
  }
  // Another peer's or channel's file may have the same number.
  const std::set<std::string> known(names.begin(), names.end());
  for (const fs::path file : options.files) {
    const std::string name = file.filename();
    if (bank::parse_numbered(name) && !known.contains(name)) return refuse_as_certain(options, name);
  }
  const auto refuse = [&](const std::string& name, uint64_t /*seq*/) { return refuse_as_certain(options, name); };
  RM_ASSIGN(bank::SeqSet chosen, named_batches(options, unsettled, refuse));
  if (options.all) chosen = unsettled;
  const bool is_done = options.settlement == "done";
  RM_TRY(doubts.settle(chosen, is_done ? bank::Settlement::kDone : bank::Settlement::kAgain));
  fmt::print("{} of {} files in doubt will be {}\n", icl::length(chosen), icl::length(unsettled),
             is_done ? "collected, and not handed over" : "handed over again");
  return {};
}

Status check_sends_to_peer(const FilesOptions& options) {
  if (!bank::is_absent(fs::path(options.root) / bank::kPrivateFolder / "to" / options.peer.label())) return {};
  return fail("{} has no hot folders that send to {}: start them first", options.root, options.peer.label());
}

Status settle_outgoing(const FilesOptions& options) {
  RM_TRY(check_sends_to_peer(options));
  const bank::OutgoingDoubts doubts(options.root, options.peer);
  RM_ASSIGN(bank::Client client, options.gateway.client());
  client.accept_stale_answers();
  RM_ASSIGN(const std::vector<std::string> unsettled, doubts.unsettled(client));
  if (options.settlement.empty()) return list_doubts(options, unsettled);
  if (options.all != options.files.empty()) return fail("name the files, or give --all");
  std::set<std::string> chosen;
  for (const fs::path file : options.all ? unsettled : options.files) {
    const std::string name = file.filename();
    if (std::ranges::count(unsettled, name) == 0) return refuse_as_certain(options, name);
    chosen.insert(name);
  }
  const bool is_done = options.settlement == "done";
  RM_TRY(is_done ? doubts.give_up(chosen) : doubts.send(client, chosen, !options.all));
  fmt::print("{} of {} files in doubt {}\n", chosen.size(), unsettled.size(),
             is_done ? "stay in `failed`, and are not sent" : "are spooled, and move to `sent` with their receipts");
  return {};
}

Status release(const FilesOptions& options) {
  // If this user made that folder, the hot folders might not be able to write there.
  RM_TRY(check_sends_to_peer(options));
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

Status take_over(const FilesOptions& options) {
  RM_ASSIGN(bank::Client client, options.gateway.client());
  boost::json::object body;
  if (!options.collector.empty()) body["collector"] = options.collector;
  RM_ASSIGN(const bank::Answer answer, client.ask(bank::peer_path("inbox", options.peer, "/lease/take-over"), body));
  if (!answer.succeeded()) return answer.refusal();
  fmt::print(
      "{0} may go on without {1}, if it asks within 10 minutes. If this gateway loses its disk before {1} is back, "
      "start no other\n",
      options.collector.empty() ? "the next collector" : options.collector, options.peer.label());
  return {};
}

}  // namespace

void add_files(CLI::App& app) {
  CLI::App& files =
      *app.add_subcommand("files", "Decide about the files that the hot folders and receive will not guess at");
  files.require_subcommand(1);
  const auto options = std::make_shared<FilesOptions>();
  const auto add = [&](std::string_view name, const std::string& description, std::string_view more) -> CLI::App& {
    CLI::App& command = *files.add_subcommand(std::string(name), description);
    command
        .add_option("ROOT", options->root,
                    name == "settle" ? "The hot folders' root, or the folder of receive"
                                     : "The folder that holds the hot folders")
        ->required();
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
    options->gateway.add_options(command);
    on_run(command, [options, request = request] { return settle_vanished(*options, request); });
  }

  CLI::App& settling =
      add("settle", "List the files in doubt, or say whether the bank has had them", " done 000000000007-close.xml");
  settling.add_option("WORD", options->settlement, "done if the bank has had them, or again if it lacks them")
      ->check(CLI::IsMember({"done", "again"}).description(""));
  settling.add_option("FILE", options->files, "As SEQ-NAME, or SEQ");
  settling.add_flag("--all", options->all, "Every file that is still in doubt");
  settling.add_flag("--outgoing", options->outgoing,
                    "Those in failed/PEER, which the peer may have had, by their names");
  options->gateway.add_options(settling);
  on_run(settling, [options] { return options->outgoing ? settle_outgoing(*options) : settle_incoming(*options); });

  CLI::App& releasing = add("release", "Send the waiting files to the firm that has the peer's id now", "");
  options->gateway.add_options(releasing);
  on_run(releasing, [options] { return release(*options); });

  CLI::App& taking = *files.add_subcommand("take-over", "Let one collector go on while the sending bank is away");
  taking.add_option("PEER", options->peer.peer, "The sending bank")->required();
  add_channel_option(taking, options->peer.channel);
  taking.add_option("--collector", options->collector, "Its name, as its refusal gives it. Needed if several wait")
      ->type_name("NAME");
  taking.footer("Example:\n  relaymesh files take-over bank-02");
  options->gateway.add_options(taking);
  on_run(taking, [options] { return take_over(*options); });
}

}  // namespace relaymesh::cli
