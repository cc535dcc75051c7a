#include <boost/json/serialize.hpp>
#include <future>
#include <thread>

#include "bank/client/fields.h"
#include "bank/client/position.h"
#include "bank/folders/checksum.h"
#include "base/block_heap.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"
#include "cli/run.h"
#include "cli/send_to_many.h"
#include "custody/receipts/receipt.h"
#include "ledger/days.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

/// Enough to fill a request.
constexpr size_t kFilesReadAhead = 1000;
constexpr uint64_t kBytesReadAhead = 4 * 1024 * 1024;
/// For a fork to end once it has the bytes that it lacked. No answer says whether it will.
constexpr uint64_t kBytesReadFurther = 3 * kBytesReadAhead;
constexpr Duration kMendingPatience = 10s;

struct SendOptions {
  GatewayAccess gateway;
  PeerChannel peer;
  std::vector<std::string> files;
  std::string id;
  std::string name;
  std::string after;
  std::vector<std::string> properties;
  std::string expires;
  double wait_seconds = 600;
  bool all = false;
  std::vector<std::string> many_peers;
  bool no_wait = false;
  bool json = false;
  bool as_is = false;
};

/// What all the batches have in common.
Result<bank::Submission> common_details(const SendOptions& options) {
  bank::Submission common{.name = options.name};
  for (const std::string& given : options.properties) {
    const size_t equals = given.find('=');
    if (equals == std::string::npos ||
        !common.properties.emplace(given.substr(0, equals), given.substr(equals + 1)).second)
      return fail("--property takes NAME=VALUE, and each name once");
  }
  RM_TRY(custody::check_properties(common.properties));
  if (options.expires.empty()) return common;
  common.expires_at = custody::parse_rfc3339(options.expires);
  // As seconds, a day such as 20270109 would be eight months off.
  const bool is_compact_day = options.expires.size() == 8 &&
                              node::parse_day(fmt::format("{}-{}-{}", options.expires.substr(0, 4),
                                                          options.expires.substr(4, 2), options.expires.substr(6)));
  if (double seconds = 0;
      !is_compact_day && CLI::detail::lexical_cast(options.expires, seconds) && seconds >= 0 && seconds <= 1e9)
    common.expires_at =
        std::chrono::floor<custody::SigningTime::duration>(std::chrono::system_clock::now() + from_seconds(seconds));
  if (!common.expires_at) return fail("--expires takes seconds from now, or a time such as 2027-01-06T17:00:00+01:00");
  return common;
}

/// The batches to submit, with every fault found before anything is sent.
Result<std::vector<bank::Submission>> plan_submissions(const SendOptions& options) {
  if (!options.id.empty() && options.files.size() > 1) return fail("--id names one batch: give it one file");
  if (!options.name.empty() && options.files.size() > 1) return fail("--name names one batch: give it one file");
  RM_ASSIGN(bank::Submission next, common_details(options));
  std::vector<bank::Submission> submissions;
  std::set<std::string> ids;
  for (const fs::path file : options.files) {
    std::error_code error;
    if (!fs::is_regular_file(file, error)) {
      return fail("cannot send {}: {}", file.string(), error ? error.message() : "it is not a regular file");
    }
    const std::string id = options.id.empty() ? file.filename().string() : options.id;
    if (!ids.insert(id).second) return fail("two files are named {}, and a name is a batch's id: rename one", id);
    next.id = id;
    next.file = file;
    submissions.push_back(next);
  }
  return submissions;
}

/// Empty if there is none. As in the hot folders, the letters of its suffix may have either case.
std::string checksum_beside(const fs::path& file) {
  for (const char* letters : {"sha", "SHA", "Sha", "SHa", "ShA", "sHA", "sHa", "shA"}) {
    std::string path = fmt::format("{}.{}256", file.string(), letters);
    std::error_code error;
    if (fs::symlink_status(path, error).type() != fs::file_type::not_found && error != std::errc::filename_too_long)
      return path;
  }
  return "";
}

/// A file whose writer has paused looks whole. Only a checksum beside it, or the kernel, can tell.
/// With `may_skim`, a file that has no checksum is left for its upload to hash.
Result<bank::Content> read_whole(const fs::path& file, bool as_is, bool may_skim = false) {
  const std::string checksum = checksum_beside(file);
  const bool has_checksum = !checksum.empty();
  std::error_code error;
  const bank::Writers writers = has_checksum ? bank::Writers::kNone : bank::writers_of(file);
  if (writers == bank::Writers::kSome)
    return fail("a process has {} open for writing, so it may be half written, and is not sent", file.string());
  if (writers == bank::Writers::kUnknown && !as_is) {
    RM_TRY(bank::open_to_read(file));
    return fail(
        "{} is not sent, since it may be half written: the kernel cannot rule out a writer, as for another user's file "
        "or one on a network. Put its checksum beside it as NAME{}, or give --as-is if you know that it is whole",
        file.string(), bank::kChecksumSuffix);
  }
  if (may_skim && !has_checksum) return bank::skim_file(file);
  RM_ASSIGN(const bank::Content content, bank::hash_file(file));
  if (!has_checksum) return content;
  const Result<std::string> stated = fs::is_regular_file(checksum, error)
                                         ? bank::read_checksum(checksum, file.filename().string())
                                         : fail("{} is not a regular file", checksum);
  if (!stated) return fail("{} cannot be checked, and is not sent: {}", file.string(), stated.error().message);
  if (*stated == to_hex(content.sha256)) return content;
  return fail("{} does not match {}, so it may be half written, and is not sent", file.string(), checksum);
}

bool is_large(const fs::path& file) {
  std::error_code unknown;
  return fs::file_size(file, unknown) > kBytesReadFurther && !unknown;
}

/// Gives the gateway the bytes of a batch that it already has under that id, and says whether it took them.
bool supply(bank::Client& client, const PeerChannel& peer, bank::Submission submission) {
  const Result<bank::Content> content = bank::hash_file(submission.file);
  if (!content) return false;
  submission.content = *content;
  return !client.submit(peer, {&submission, 1}).accepted.empty();
}

/// A batch in doubt still has its old receipt, though the peer may have lost it. But the fork may only lack its bytes.
Status check_none_in_doubt(bank::Client& client, const PeerChannel& peer, std::span<const bank::Submission> submissions,
                           std::optional<std::map<std::string, bool>> in_doubt) {
  const auto is_in_doubt = [&](const bank::Submission& one) { return in_doubt && in_doubt->contains(one.id); };
  bool has_supplied = false;
  for (const bank::Submission& submission : submissions) {
    if (in_doubt && is_in_doubt(submission) && !in_doubt->at(submission.id))
      has_supplied |= supply(client, peer, submission);
  }
  for (const auto deadline = Clock::now() + kMendingPatience; has_supplied && in_doubt && Clock::now() < deadline;) {
    std::this_thread::sleep_for(200ms);
    in_doubt = client.in_doubt(peer).value_or(in_doubt);
  }
  const auto doubted = std::ranges::find_if(submissions, is_in_doubt);
  if (doubted == submissions.end()) return {};
  return fail("{} is in doubt, since the session is forked: see `relaymesh fork list {}`", doubted->id,
              peer.arguments());
}

class Sender {
 public:
  Sender(bank::Client& client, const SendOptions& options)
      : client_(client), options_(options), predecessor_(options.after), may_be_stopped_(!options.after.empty()) {}

  /// Submits some from the front, and says how many were accepted. It waits out a gateway that is catching up or full.
  Result<size_t> submit(std::span<bank::Submission> rest) {
    RM_ASSIGN(std::span<bank::Submission> group, read_ahead(rest));
    const std::string& id = group.front().id;
    // A gateway of 0.6.0 or earlier applies `After` to the first file only, and a repeat passes without it.
    if (!options_.after.empty() && predecessor_seq_ == 0) group = group.first(1);
    const auto show = [&](uint64_t done, uint64_t total) { progress_.show_transfer(id, done, total); };
    for (const auto deadline = next_deadline();; std::this_thread::sleep_for(500ms)) {
      if (perhaps_taken_ > 0) {
        const auto tried = rest.first(std::min(perhaps_taken_, rest.size()));
        const Result<bank::Page> page = client_.find_sent(options_.peer, bank::ids_of(tried));
        if (!page && client_.gateway_is_away()) {
          RM_TRY(pause_to_ask_again(id + " may have been accepted", page.error().message, deadline));
          continue;
        }
        // Any other refusal, such as a fork's, is the upload's too.
        for (size_t i = 0; page && i < tried.size(); ++i) RM_TRY(bank::check_not_dropped(tried[i], *page));
      }
      const Result<std::string> after = choose_after();
      if (!after) {
        RM_TRY(pause_to_ask_again(id, after.error().message, deadline));
        continue;
      }
      group.front().needs_predecessor = may_be_stopped_;
      auto further = std::async([this, rest] { return read_further(rest); });
      const bank::Submitted done = client_.submit(options_.peer, group, *after, "", show);
      read_ = further.get();
      const size_t accepted = done.accepted.size();
      unsure_ = std::max(unsure_ - std::min(unsure_, accepted), done.unsure);
      perhaps_taken_ = std::max(perhaps_taken_ - std::min(perhaps_taken_, accepted), done.perhaps_taken);
      read_ -= accepted;
      if (bank::Content& first = group.front().content; first.quick_sum && !done.is_files_fault) {
        if (done.found_sha256) first = {first.stamp, *done.found_sha256};
        if (accepted == 0) {
          // An earlier release refuses a digest that follows the bytes. Any other refusal will come again.
          RM_ASSIGN(first,
                    first.quick_sum ? read_whole(group.front().file, options_.as_is) : Result<bank::Content>(first));
          continue;
        }
      }
      if (accepted > 0 && accepted < rest.size()) follow(group, done.accepted);
      if (accepted > 0) return accepted;
      const std::string why = done.stop.error().message;
      if (done.status == 0 && unsure_ == 0) return tl::unexpected(done.stop.error());
      if (!bank::will_pass(done.code) || Clock::now() >= deadline) {
        return fail("{} {}: {}", id, unsure_ > 0 ? "may have been accepted, so run this again" : "was refused", why);
      }
      progress_.show(fmt::format("{}: trying again: {}", id, why));
      group = group.first(1);
    }
  }

  /// Prints the receipts of some from the front, and says how many.
  Result<size_t> await_receipts(std::span<const bank::Submission> rest) {
    const std::string& id = rest.front().id;
    bool was_catching_up = false;
    for (const auto deadline = next_deadline();;) {
      RM_ASSIGN(const auto answers, client_.receipts(options_.peer, rest, options_.no_wait ? 0ms : 500ms));
      const bank::Answer& answer = answers.front();
      if (answer.is_stopped()) ++stopped_;
      const size_t printed =
          answer.status == 200 || answer.is_stopped() || (answer.succeeded() && options_.no_wait) ? answers.size() : 0;
      if (answer.status == 200) {
        // A gateway that was catching up has only now been able to tell.
        const auto in_doubt = client_.in_doubt(options_.peer);
        // One that gives receipts and stays so has a session that has left the map, and never learns of a fork.
        const bool stays_so = client_.gateway_catches_up() && std::exchange(was_catching_up, true);
        if (!in_doubt && !stays_so) {
          // Only a second look tells that, so it is made however short the wait.
          const auto until = client_.gateway_catches_up() ? Clock::time_point::max() : deadline;
          RM_TRY(pause_to_ask_again(id, in_doubt.error().message, until));
          continue;
        }
        RM_TRY(check_none_in_doubt(client_, options_.peer, rest.first(printed), in_doubt.value_or(std::nullopt)));
      }
      for (size_t i = 0; i < printed; ++i) print(rest[i].id, answers[i]);
      RM_TRY(flush_output());
      if (printed > 0) return printed;
      if (!answer.succeeded()) {
        const std::string why = answer.refusal().value().message;
        if (!bank::will_pass(answer.code())) return fail("{}: {}", id, why);
        RM_TRY(pause_to_ask_again(id, why, deadline));
        continue;
      }
      const std::string problem = bank::text_at(answer.body, "/problem");
      const std::string state = bank::text_at(answer.body, "/state") + (problem.empty() ? "" : " (" + problem + ")");
      if (Clock::now() >= deadline) {
        return fail(
            "{} is spooled but has no receipt yet, and the session is {}. The gateway keeps trying: keep your "
            "copy, and run the same command again for the receipt",
            id, state);
      }
      progress_.show(fmt::format("{}: waiting for the receipt; {} of {} sent on, {} batches ahead, session {}", id,
                                 format_bytes(bank::number_at(answer.body, "/sent_bytes")),
                                 format_bytes(bank::number_at(answer.body, "/bytes")),
                                 bank::count_at(answer.body, "/batches_ahead"), state));
    }
  }

  /// So many files after the accepted ones may have been too.
  [[nodiscard]] size_t unsure() const { return unsure_; }
  [[nodiscard]] size_t stopped() const { return stopped_; }

 private:
  Status pause_to_ask_again(const std::string& id, const std::string& why, Clock::time_point deadline) {
    if (Clock::now() >= deadline) return fail("{}: {}. Keep your copy, and run the same command again", id, why);
    progress_.show(fmt::format("{}: asking again: {}", id, why));
    std::this_thread::sleep_for(500ms);
    return {};
  }

  /// A request can name only one batch. That is the one of `--after` until it is stored, since the file before may be
  /// a repeat that does not depend on it. Meanwhile the lookup keeps the order: if the gateway has lost the file
  /// before, the request names that file, and is refused. Fails only while the gateway is away.
  Result<std::string> choose_after() {
    if (!may_be_stopped_ || predecessor_ == options_.after) return predecessor_;
    const Result<bank::Page> page = client_.find_sent(options_.peer, std::array{options_.after, predecessor_});
    if (!page && client_.gateway_is_away()) return tl::unexpected(page.error());
    if (!page) return options_.after;
    may_be_stopped_ = std::ranges::none_of(page->batches, [&](const bank::Batch& batch) {
      return batch.id == options_.after && !batch.is_pending && batch.outcome.empty();
    });
    const bool is_lost = std::ranges::count(page->batches, predecessor_, &bank::Batch::id) == 0;
    return may_be_stopped_ && !is_lost ? options_.after : predecessor_;
  }

  /// A repeated file keeps its old number, so it would not hold the next one behind those before it.
  void follow(std::span<const bank::Submission> group, const std::vector<uint64_t>& numbers) {
    if (!options_.after.empty() && predecessor_seq_ == 0) {
      const bank::Page named = client_.find_sent(options_.peer, {&options_.after, 1}).value_or(bank::Page());
      // If its number is not known, `choose_after` still names it until it is stored, and the files follow each other.
      if (!named.batches.empty()) predecessor_seq_ = named.batches.front().seq;
    }
    for (size_t i = 0; i < numbers.size(); ++i) {
      if (numbers[i] == 0 || numbers[i] > predecessor_seq_) predecessor_ = group[i].id;
      predecessor_seq_ = std::max(predecessor_seq_, numbers[i]);
    }
  }

  [[nodiscard]] Clock::time_point next_deadline() const { return Clock::now() + from_seconds(options_.wait_seconds); }

  Result<std::span<bank::Submission>> read_ahead(std::span<bank::Submission> rest) {
    uint64_t bytes = bytes_of(rest.first(read_));
    for (; read_ < std::min(rest.size(), kFilesReadAhead) && bytes < kBytesReadAhead; ++read_) {
      const bool goes_alone = is_large(rest[read_].file);
      if (goes_alone && read_ > 0) break;
      const Result<bank::Content> content =
          read_whole(rest[read_].file, options_.as_is, goes_alone && perhaps_taken_ == 0);
      if (!content && read_ > 0) break;
      RM_ASSIGN(rest[read_].content, Result<bank::Content>(content));
      bytes += content->stamp.bytes;
    }
    return rest.first(read_);
  }

  /// On another thread, while a request is out: hashes the files of the next, and gives the new count of those read.
  /// A fault or a huge file is left for `read_ahead`, and so holds up no answer.
  [[nodiscard]] size_t read_further(std::span<bank::Submission> rest) const {
    size_t read = read_;
    for (uint64_t bytes = bytes_of(rest.first(read));
         read < std::min(rest.size(), 2 * kFilesReadAhead) && bytes < kBytesReadFurther; ++read) {
      if (bank::stamp_of(rest[read].file).value_or(bank::FileStamp{.bytes = UINT64_MAX}).bytes > kBytesReadFurther)
        break;
      const Result<bank::Content> content = read_whole(rest[read].file, options_.as_is);
      if (!content) break;
      rest[read].content = *content;
      bytes += content->stamp.bytes;
    }
    return read;
  }

  static uint64_t bytes_of(std::span<const bank::Submission> files) {
    uint64_t bytes = 0;
    for (const bank::Submission& one : files) bytes += one.content.stamp.bytes;
    return bytes;
  }

  void print(const std::string& id, const bank::Answer& answer) {
    progress_.clear();
    if (options_.json) {
      fmt::print("{}\n", boost::json::serialize(answer.body));
    } else if (answer.is_stopped()) {
      fmt::print("{}: {}\n", id, bank::text_at(answer.body, "/message"));
    } else if (answer.status == 202) {
      fmt::print("{}: spooled for {}, with no receipt yet\n", id, options_.peer.label());
    } else {
      fmt::print("{}: stored by {} as batch {} ({})\n", id, options_.peer.label(), bank::count_at(answer.body, "/seq"),
                 format_bytes(bank::number_at(answer.body, "/bytes")));
    }
  }

  bank::Client& client_;
  const SendOptions& options_;
  ProgressLine progress_;
  /// The id that the next new file must follow.
  std::string predecessor_;
  uint64_t predecessor_seq_ = 0;
  /// `--after` names a batch that is not known to be stored.
  bool may_be_stopped_;
  /// These count from the first file that is not accepted.
  size_t read_ = 0;
  size_t unsure_ = 0;
  size_t perhaps_taken_ = 0;
  size_t stopped_ = 0;
};

/// The bytes that a fork lacks count only under the batch's own file name, as the hot folders give a daily file.
void take_name_from_fork(bank::Client& client, const PeerChannel& peer, bank::Submission& submission) {
  const boost::json::value fork = client.fork(peer).value_or(nullptr);
  for (const boost::json::value& batch : bank::list_at(fork, "/in_doubt")) {
    if (bank::text_at(batch, "/id") == submission.id) submission.name = bank::text_at(batch, "/name");
  }
}

Status send_to_many(SendOptions options) {
  if (!options.peer.peer.empty()) options.files.insert(options.files.begin(), options.peer.peer);
  if (options.files.empty()) return fail("name the files to send");
  RM_ASSIGN(auto submissions, plan_submissions(options));
  for (bank::Submission& submission : submissions) {
    RM_ASSIGN(submission.content, read_whole(submission.file, options.as_is));
  }
  return cli::send_to_many(
      options.gateway, submissions,
      {options.many_peers, options.peer.channel, from_seconds(options.wait_seconds), options.no_wait, options.json});
}

Status send(const SendOptions& options) {
  if (options.all || !options.many_peers.empty()) return send_to_many(options);
  RM_ASSIGN(auto submissions, plan_submissions(options));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  if (options.no_wait) client.accept_stale_answers();
  if (!options.id.empty() && submissions.front().name.empty())
    take_name_from_fork(client, options.peer, submissions.front());
  // If it cannot be asked, the submissions will say why.
  RM_TRY(check_none_in_doubt(client, options.peer, submissions, client.in_doubt(options.peer).value_or(std::nullopt)));
  // Otherwise malloc gives the blocks of a large file back to the kernel, and each is faulted in afresh.
  BlockHeap::use_for_buffers();
  Sender sender(client, options);
  // The files before one that is refused are on their way, so they get their receipts all the same.
  Status submitted;
  size_t accepted = 0;
  while (submitted && accepted < submissions.size()) {
    submitted = sender.submit(std::span(submissions).subspan(accepted)).map([&](size_t count) { accepted += count; });
  }
  for (size_t printed = 0; printed < accepted;) {
    RM_ASSIGN(const size_t count, sender.await_receipts(std::span(submissions).subspan(printed, accepted - printed)));
    printed += count;
  }
  if (submitted && sender.stopped() > 0)
    return fail("{} of {} files were stopped, and have no receipt", sender.stopped(), submissions.size());
  if (submitted || accepted + 1 == submissions.size()) return submitted;
  if (sender.unsure() > 0) {
    return fail("{}. Some of the files from {} on may have been accepted: run this again", submitted.error().message,
                submissions[accepted].id);
  }
  return fail("{}. The files after it were not sent", submitted.error().message);
}

}  // namespace

void add_send(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("send", "Send files to another bank, and wait for their receipts");
  const auto options = std::make_shared<SendOptions>();
  CLI::Option* peer =
      command.add_option("PEER", options->peer.peer, "The receiving bank, unless --all or --to is given");
  add_channel_option(command, options->peer.channel);
  CLI::Option* files = command.add_option("FILE", options->files, "Each is one batch, and they arrive in this order");
  CLI::Option* all = command.add_flag("--all", options->all, "Send to every peer, and upload each file once");
  CLI::Option* to = command.add_option("--to", options->many_peers, "The same for some: give it once for each")
                        ->allow_extra_args(false)
                        ->type_name("PEER")
                        ->excludes(all);
  command.add_option("--id", options->id, "The batch's id, instead of the file's name");
  command.add_option("--name", options->name, "What the peer calls the file, instead of the id");
  command.add_option("--after", options->after, "Send only behind the batch with this id")
      ->type_name("ID")
      ->excludes(all, to);
  command
      .add_option("--property", options->properties, "A signed name and value for each batch: give it once for each")
      ->allow_extra_args(false)
      ->type_name("NAME=VALUE");
  command.add_option("--expires", options->expires, "Void the batches unless they are stored by then")
      ->type_name("SECONDS|TIME");
  CLI::Option* wait = command.add_option("--wait", options->wait_seconds, "How long to wait for each receipt")
                          ->check(CLI::Range(0.0, 1e6).description(""))
                          ->type_name("SECONDS")
                          ->capture_default_str();
  command.add_flag("--no-wait", options->no_wait, "Return once the files are spooled")->excludes(wait);
  command.add_flag("--as-is", options->as_is, "Send files with no checksum where the kernel cannot rule out a writer");
  command.add_flag("--json", options->json, "Print each receipt as a line of JSON");
  options->gateway.add_options(command);
  command.footer(
      "The same id with the same bytes is the same batch, so it is safe to run a command again.\n\n"
      "Examples:\n"
      "  relaymesh send bank-02 close-0105-*.xml\n"
      "  relaymesh send --all report-0105.xml\n"
      "  relaymesh send bank-02 payments.xml --id payments-0105 --json > receipt.json");
  on_run(command, [=] {
    if (all->empty() && to->empty() && files->empty()) throw CLI::RequiredError(peer->empty() ? "PEER" : "FILE");
    return send(*options);
  });
}

}  // namespace relaymesh::cli
