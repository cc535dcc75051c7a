#include <boost/json/serialize.hpp>
#include <thread>

#include "bank/fields.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

struct SendOptions {
  GatewayAccess gateway;
  std::string peer;
  std::vector<std::string> files;
  std::string id;
  std::string after;
  double wait_seconds = 600;
  bool no_wait = false;
  bool json = false;
};

/// The batches to submit, each behind the one before, with every fault found before anything is sent.
Result<std::vector<bank::Submission>> plan_submissions(const SendOptions& options) {
  if (!options.id.empty() && options.files.size() > 1) return fail("--id names one batch: give it one file");
  std::vector<bank::Submission> submissions;
  std::set<std::string> ids;
  for (const fs::path file : options.files) {
    std::error_code error;
    if (!fs::is_regular_file(file, error)) {
      return fail("cannot send {}: {}", file.string(), error ? error.message() : "it is not a regular file");
    }
    const std::string id = options.id.empty() ? file.filename().string() : options.id;
    if (!ids.insert(id).second) return fail("two files are named {}, and a name is a batch's id: rename one", id);
    submissions.push_back({options.peer, id, file, submissions.empty() ? options.after : submissions.back().id});
  }
  return submissions;
}

class Sender {
 public:
  Sender(bank::Client& client, const SendOptions& options) : client_(client), options_(options) {}

  /// Waits out a gateway that is catching up or full.
  Status submit(bank::Submission submission) {
    submission.progress = [&](uint64_t done, uint64_t total) { progress_.show_transfer(submission.id, done, total); };
    for (const auto deadline = next_deadline();; std::this_thread::sleep_for(500ms)) {
      RM_ASSIGN(const bank::Answer answer, client_.submit(submission));
      if (answer.status == 200 || answer.status == 202) return {};
      const bool passing = answer.code() == "catching_up" || answer.code() == "spool_full";
      const std::string why = answer.refusal().value().message;
      if (!passing || Clock::now() >= deadline) return fail("{} was refused: {}", submission.id, why);
      progress_.show(fmt::format("{}: trying again: {}", submission.id, why));
    }
  }

  Status await_receipt(const std::string& id) {
    for (const auto deadline = next_deadline();;) {
      RM_ASSIGN(const bank::Answer answer, client_.receipt(options_.peer, id, options_.no_wait ? 0ms : 500ms));
      if (answer.status != 200 && answer.status != 202) return fail("{}: {}", id, answer.refusal().value().message);
      if (answer.status == 200 || options_.no_wait) {
        print(id, answer);
        return {};
      }
      const std::string state = bank::text_at(answer.body, "/state");
      if (Clock::now() >= deadline) {
        return fail(
            "{} is spooled but has no receipt yet, and the session is {}. The gateway keeps trying: keep your "
            "copy, and run the same command again for the receipt",
            id, state);
      }
      show_delivery(id, state);
    }
  }

 private:
  [[nodiscard]] Clock::time_point next_deadline() const { return Clock::now() + from_seconds(options_.wait_seconds); }

  void show_delivery(const std::string& id, const std::string& state) {
    const auto sessions = client_.get("/v1/sessions?peer=" + io::percent_encode(options_.peer));
    if (!sessions) return;
    const double streamed_bytes = bank::number_at(*sessions, "/sessions/0/stream_bytes");
    if (!first_streamed_bytes_) first_streamed_bytes_ = streamed_bytes;
    progress_.show(fmt::format("{}: waiting for the receipt; {} sent on, {} pending, session {}", id,
                               format_bytes(std::max(0.0, streamed_bytes - *first_streamed_bytes_)),
                               format_bytes(bank::number_at(*sessions, "/sessions/0/backlog/bytes")), state));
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
    std::fflush(stdout);
  }

  bank::Client& client_;
  const SendOptions& options_;
  ProgressLine progress_;
  std::optional<double> first_streamed_bytes_;
};

Status send(const SendOptions& options) {
  RM_ASSIGN(const auto submissions, plan_submissions(options));
  RM_ASSIGN(bank::Client client, options.gateway.client());
  Sender sender(client, options);
  // The files before one that is refused are on their way, so they get their receipts all the same.
  Status submitted;
  size_t accepted = 0;
  for (; accepted < submissions.size(); ++accepted) {
    submitted = sender.submit(submissions[accepted]);
    if (!submitted) break;
  }
  for (size_t i = 0; i < accepted; ++i) RM_TRY(sender.await_receipt(submissions[i].id));
  if (submitted || accepted + 1 == submissions.size()) return submitted;
  return fail("{}. The files after it were not sent", submitted.error().message);
}

}  // namespace

void add_send(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("send", "Send files to another bank, and wait for their receipts");
  const auto options = std::make_shared<SendOptions>();
  command.add_option("PEER", options->peer, "The receiving bank")->required();
  command.add_option("FILE", options->files, "Each is one batch, and they arrive in this order")->required();
  command.add_option("--id", options->id, "The batch's id, instead of the file's name");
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
