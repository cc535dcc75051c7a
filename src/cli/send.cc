#include <boost/json/serialize.hpp>
#include <thread>

#include "bank/client/fields.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"
#include "cli/run.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

/// Small files go side by side. Each waits only a moment for the one before, so a group ends with any large one.
constexpr size_t kFilesInGroup = 256;
constexpr uint64_t kBytesInGroup = 4 * 1024 * 1024;
constexpr size_t kFilesAskedAbout = 32;
/// For a fork to end once it has the bytes that it lacked. No answer says whether it will.
constexpr Duration kMendingPatience = 10s;

struct SendOptions {
  GatewayAccess gateway;
  std::string peer;
  std::vector<std::string> files;
  std::string id;
  std::string name;
  std::string after;
  double wait_seconds = 600;
  bool no_wait = false;
  bool json = false;
};

/// The batches to submit, with every fault found before anything is sent.
Result<std::vector<bank::Submission>> plan_submissions(const SendOptions& options) {
  if (!options.id.empty() && options.files.size() > 1) return fail("--id names one batch: give it one file");
  if (!options.name.empty() && options.files.size() > 1) return fail("--name names one batch: give it one file");
  std::vector<bank::Submission> submissions;
  std::set<std::string> ids;
  for (const fs::path file : options.files) {
    std::error_code error;
    if (!fs::is_regular_file(file, error)) {
      return fail("cannot send {}: {}", file.string(), error ? error.message() : "it is not a regular file");
    }
    const std::string id = options.id.empty() ? file.filename().string() : options.id;
    if (!ids.insert(id).second) return fail("two files are named {}, and a name is a batch's id: rename one", id);
    submissions.push_back({.peer = options.peer, .id = id, .file = file, .name = options.name});
  }
  return submissions;
}

bool will_pass(const bank::Answer& refusal) {
  const std::string code = refusal.code();
  return code == "catching_up" || code == "checking_routes" || code == "spool_full" || code == "no_owner" ||
         code == "in_doubt";
}

/// A proxy may answer for a gateway that has taken the batch.
bool is_unsure(const bank::Answer& answer) { return answer.status / 100 != 4 && !answer.had_no_effect(); }

/// Gives the gateway the bytes of a batch that it already has under that id, and says whether it took them.
bool supply(bank::Client& client, bank::Submission submission) {
  const Result<bank::Content> content = bank::hash_file(submission.file);
  if (!content) return false;
  submission.content = *content;
  const Result<bank::Answer> answer = client.submit({&submission, 1}).front();
  return answer && answer->succeeded();
}

/// A batch in doubt still has its old receipt, though the peer may have lost it. But the fork may only lack its bytes.
Status check_none_in_doubt(bank::Client& client, const std::string& peer, std::span<const bank::Submission> submissions,
                           std::optional<std::map<std::string, bool>> in_doubt) {
  const auto is_in_doubt = [&](const bank::Submission& one) { return in_doubt && in_doubt->contains(one.id); };
  bool has_supplied = false;
  for (const bank::Submission& submission : submissions) {
    if (in_doubt && is_in_doubt(submission) && !in_doubt->at(submission.id)) has_supplied |= supply(client, submission);
  }
  for (const auto deadline = Clock::now() + kMendingPatience; has_supplied && in_doubt && Clock::now() < deadline;) {
    std::this_thread::sleep_for(200ms);
    in_doubt = client.in_doubt(peer).value_or(in_doubt);
  }
  const auto doubted = std::ranges::find_if(submissions, is_in_doubt);
  if (doubted == submissions.end()) return {};
  return fail("{} is in doubt, since the session is forked: see `relaymesh fork list {}`", doubted->id, peer);
}

class Sender {
 public:
  Sender(bank::Client& client, const SendOptions& options)
      : client_(client), options_(options), predecessor_(options.after) {}

  /// Submits some from the front, and says how many were accepted. It waits out a gateway that is catching up or full.
  Result<size_t> submit(std::span<bank::Submission> rest) {
    RM_ASSIGN(std::span<bank::Submission> group, next_group(rest));
    const std::string& id = group.front().id;
    for (size_t i = 0; i < group.size(); ++i) group[i].after = i == 0 ? predecessor_ : group[i - 1].id;
    for (const auto deadline = next_deadline();; std::this_thread::sleep_for(500ms)) {
      const std::vector<Result<bank::Answer>> answers = client_.submit(group);
      const auto refused =
          std::ranges::find_if(answers, [](const auto& answer) { return !answer || !answer->succeeded(); });
      const size_t accepted = refused - answers.begin();
      for (size_t i = 0; i < accepted; ++i) follow(group[i].id, *answers[i]);
      for (size_t i = accepted; i < answers.size(); ++i) {
        if (!answers[i] || answers[i]->follows_unsure_try) in_doubt_.insert(group[i].id);
        if (in_doubt_.contains(group[i].id) || is_unsure(*answers[i])) perhaps_sent_.insert(group[i].id);
      }
      if (accepted > 0) return accepted;
      RM_ASSIGN(const bank::Answer answer, Result<bank::Answer>(*refused));
      const std::string why = answer.refusal().value().message;
      const bool may_be_sent = (answer.status / 100 == 5 && is_unsure(answer)) || in_doubt_.contains(id);
      if (!will_pass(answer) || Clock::now() >= deadline) {
        return fail("{} {}: {}", id, may_be_sent ? "may have been accepted, so run this again" : "was refused", why);
      }
      progress_.show(fmt::format("{}: trying again: {}", id, why));
      group = group.first(1);
    }
  }

  /// Prints the receipts of some from the front, and says how many.
  Result<size_t> await_receipts(std::span<const bank::Submission> rest) {
    const std::string& id = rest.front().id;
    const size_t at_once = std::min(rest.size(), kFilesAskedAbout);
    bool was_catching_up = false;
    for (const auto deadline = next_deadline();;) {
      const auto answers = client_.receipts(rest.first(at_once), options_.no_wait ? 0ms : 500ms);
      const auto is_final = [&](const Result<bank::Answer>& answer) {
        return answer && answer->succeeded() && (answer->status == 200 || options_.no_wait);
      };
      const size_t printed = std::ranges::find_if_not(answers, is_final) - answers.begin();
      if (std::ranges::any_of(std::span(answers).first(printed), [](const auto& one) { return one->status == 200; })) {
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
      for (size_t i = 0; i < printed; ++i) print(rest[i].id, *answers[i]);
      RM_TRY(flush_output());
      if (printed > 0) return printed;
      RM_ASSIGN(const bank::Answer answer, Result<bank::Answer>(answers.front()));
      if (!answer.succeeded()) {
        const std::string why = answer.refusal().value().message;
        if (!will_pass(answer)) return fail("{}: {}", id, why);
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

  /// Whether a try at any of them was not plainly refused.
  [[nodiscard]] bool may_have_sent(std::span<const bank::Submission> rest) const {
    return std::ranges::any_of(rest, [&](const bank::Submission& one) { return perhaps_sent_.contains(one.id); });
  }

 private:
  Status pause_to_ask_again(const std::string& id, const std::string& why, Clock::time_point deadline) {
    if (Clock::now() >= deadline) return fail("{}: {}. Keep your copy, and run the same command again", id, why);
    progress_.show(fmt::format("{}: asking again: {}", id, why));
    std::this_thread::sleep_for(500ms);
    return {};
  }

  /// A repeated file keeps its old number, so it would not hold the next one behind those before it.
  void follow(const std::string& id, const bank::Answer& answer) {
    const uint64_t seq = bank::count_at(answer.body, "/seq");
    if ((seq != 0 && seq < predecessor_seq_) || (answer.status == 200 && predecessor_seq_ == 0)) return;
    // Nothing says that a pending repeat is behind the batch that the user named.
    if (!group_is_new_ && predecessor_seq_ == 0 && !options_.after.empty()) return;
    predecessor_ = id;
    predecessor_seq_ = std::max(predecessor_seq_, seq);
  }

  [[nodiscard]] Clock::time_point next_deadline() const { return Clock::now() + from_seconds(options_.wait_seconds); }

  /// A file whose id is taken goes alone: `After` would let its successor pass, though it is refused. For the same
  /// reason, repeats and new files go apart.
  Result<std::span<bank::Submission>> next_group(std::span<bank::Submission> rest) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < std::min(rest.size(), kFilesInGroup) && bytes < kBytesInGroup; ++count) {
      bank::Submission& submission = rest[count];
      const Result<bank::Content> content = bank::hash_file(submission.file);
      if (!content && count > 0) break;
      RM_ASSIGN(submission.content, Result<bank::Content>(content));
      submission.progress = [&](uint64_t done, uint64_t total) { progress_.show_transfer(submission.id, done, total); };
      bytes += content->stamp.bytes;
    }
    if (rest.size() == 1) return rest;
    std::vector<std::string> ids;
    for (const bank::Submission& submission : rest.first(count)) ids.push_back(submission.id);
    const Result<std::vector<bank::Page>> pages = client_.find_sent(options_.peer, ids);
    group_is_new_ = pages && pages->front().batches.empty();
    size_t alike = 0;
    const auto is_alike = [&](const bank::Page& page) {
      if (pages->front().batches.empty()) return page.batches.empty();
      return !page.batches.empty() && page.batches.front().sha256 == to_hex(rest[alike].content.sha256);
    };
    while (pages && alike < count && is_alike((*pages)[alike])) ++alike;
    return rest.first(std::max<size_t>(alike, 1));
  }

  void print(const std::string& id, const bank::Answer& answer) {
    progress_.clear();
    if (options_.json) {
      fmt::print("{}\n", boost::json::serialize(answer.body));
    } else if (answer.status == 202) {
      fmt::print("{}: spooled for {}, with no receipt yet\n", id, options_.peer);
    } else {
      fmt::print("{}: stored by {} as batch {} ({})\n", id, options_.peer, bank::count_at(answer.body, "/seq"),
                 format_bytes(bank::number_at(answer.body, "/bytes")));
    }
  }

  bank::Client& client_;
  const SendOptions& options_;
  ProgressLine progress_;
  /// The id that the next new file must follow.
  std::string predecessor_;
  uint64_t predecessor_seq_ = 0;
  bool group_is_new_ = false;
  std::set<std::string> perhaps_sent_;
  /// Those of them that no later refusal can clear.
  std::set<std::string> in_doubt_;
};

/// The bytes that a fork lacks count only under the batch's own file name, as the hot folders give a daily file.
void take_name_from_fork(bank::Client& client, bank::Submission& submission) {
  const boost::json::value fork = client.fork(submission.peer).value_or(nullptr);
  for (const boost::json::value& batch : bank::list_at(fork, "/in_doubt")) {
    if (bank::text_at(batch, "/id") == submission.id) submission.name = bank::text_at(batch, "/name");
  }
}

Status send(const SendOptions& options) {
  RM_ASSIGN(auto submissions, plan_submissions(options));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  if (options.no_wait) client.accept_stale_answers();
  if (!options.id.empty() && submissions.front().name.empty()) take_name_from_fork(client, submissions.front());
  // If it cannot be asked, the submissions will say why.
  RM_TRY(check_none_in_doubt(client, options.peer, submissions, client.in_doubt(options.peer).value_or(std::nullopt)));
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
  if (submitted || accepted + 1 == submissions.size()) return submitted;
  if (sender.may_have_sent(std::span(submissions).subspan(accepted + 1))) {
    return fail("{}. Some of the files from {} on may have been accepted: run this again", submitted.error().message,
                submissions[accepted].id);
  }
  return fail("{}. The files after it were not sent", submitted.error().message);
}

}  // namespace

void add_send(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("send", "Send files to another bank, and wait for their receipts");
  const auto options = std::make_shared<SendOptions>();
  command.add_option("PEER", options->peer, "The receiving bank")->required();
  command.add_option("FILE", options->files, "Each is one batch, and they arrive in this order")->required();
  command.add_option("--id", options->id, "The batch's id, instead of the file's name");
  command.add_option("--name", options->name, "What the peer calls the file, instead of the id");
  command.add_option("--after", options->after, "Send only behind the batch with this id")->type_name("ID");
  CLI::Option* wait = command.add_option("--wait", options->wait_seconds, "How long to wait for each receipt")
                          ->check(CLI::Range(0.0, 1e6).description(""))
                          ->type_name("SECONDS")
                          ->capture_default_str();
  command.add_flag("--no-wait", options->no_wait, "Return once the files are spooled")->excludes(wait);
  command.add_flag("--json", options->json, "Print each receipt as a line of JSON");
  options->gateway.add_options(command);
  command.footer(
      "The same id with the same bytes is the same batch, so it is safe to run a command again.\n\n"
      "Examples:\n"
      "  relaymesh send bank-02 close-0105-*.xml\n"
      "  relaymesh send bank-02 payments.xml --id payments-0105 --json > receipt.json");
  on_run(command, [options] { return send(*options); });
}

}  // namespace relaymesh::cli
