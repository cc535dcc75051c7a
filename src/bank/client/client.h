#pragma once

#include <map>
#include <set>

#include "bank/client/batch.h"
#include "bank/client/local_files.h"
#include "http/http_client.h"

namespace relaymesh::bank {

/// A gateway's answer. A success has been checked against the request.
struct Answer {
  int status = 0;
  boost::json::value body;  ///< Null unless it is JSON.
  /// Of a submission: a member had all of it and did not say what came of it. No other's refusal rules out its effect.
  bool follows_unsure_try = false;

  [[nodiscard]] bool succeeded() const { return status / 100 == 2; }
  /// The `error` code of a refusal.
  [[nodiscard]] std::string code() const;
  /// Of a submission. A failed disk may have taken the batch, and so may a gateway whose proxy gave up on it.
  [[nodiscard]] bool had_no_effect() const;
  /// The refusal in words.
  [[nodiscard]] tl::unexpected<Error> refusal() const;
};

using Progress = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;

struct Submission {
  std::string peer;
  std::string id;
  std::filesystem::path file;
  /// The file is sent only if it is still so, and only a receipt for these bytes is taken.
  Content content;
  /// If not empty, the batch is accepted only behind the one with this id.
  std::string after;
  /// If not empty, what the peer should call the file instead of the id.
  std::string name;
  /// If not empty, the batch is accepted only while the map knows one of these as the peer's. They have commas between.
  std::string peer_keys;
  Progress progress;
};

struct Download {
  std::string peer;
  uint64_t seq = 0;
  /// The `Chain` of the batch before, if it is known.
  std::string previous_chain;
  std::filesystem::path file;
  Duration wait{};
  Progress progress;
};

struct Downloaded {
  Answer answer;
  /// If the status is 200. The file then has exactly its bytes, not yet synced.
  Batch batch;
};

/// Blocking calls to a gateway's HTTP API, from one thread. The requests of one call run side by side, and their
/// answers come in the same order. An error means that no answer came, or one that does not fit its request.
class Client {
 public:
  /// The URL may be a list with commas, of a bank's members. A request that one leaves unanswered goes to the next.
  static Result<Client> create(io::HttpClientOptions options);

  /// Each is answered 200 or 202 as soon as it is spooled. A file that changes meanwhile is never delivered.
  /// The answers may end early, after one that is no success: the rest were not sent.
  std::vector<Result<Answer>> submit(std::span<const Submission> submissions);
  std::vector<Result<Answer>> receipts(std::span<const Submission> submissions, Duration wait);
  std::vector<Result<Downloaded>> download(std::span<const Download> downloads);
  /// A success must be 204.
  Result<Answer> offer(const std::string& target, const boost::json::value& body, const std::string& method = "POST");

  // For the rest, a refusal is an error too.

  /// For each id, a page with that batch of the outbox, or with none. It may be stale: only a receipt is final.
  Result<std::vector<Page>> find_sent(std::string_view peer, const std::vector<std::string>& ids);
  /// The answer of `GET /v1/forks/PEER`, with every page of its batches.
  Result<boost::json::value> fork(std::string_view peer);
  /// The ids that a fork of the outbox puts in doubt, and whether the gateway can resend each. Nothing if it is not
  /// forked, or will go on by itself.
  Result<std::optional<std::map<std::string, bool>>> in_doubt(std::string_view peer);
  /// Either may end early, if the gateway has been replaced.
  Result<Page> list_sent(std::string_view peer, uint64_t after) { return list("outbox", peer, after); }
  Result<Page> list_received(std::string_view peer, uint64_t after) { return list("inbox", peer, after); }
  /// The answer must have `member`, a JSON pointer.
  Result<boost::json::value> get(const std::string& target, std::string_view member, Duration wait = {});
  /// The answer must be 204.
  Status post(const std::string& target, const boost::json::value& body, const std::string& method = "POST");

  /// For a client that must not wait for the peer, and loses nothing by a stale denial since it only asks again.
  void accept_stale_answers() { accepts_stale_ = true; }

  /// Whether the last request found the gateway away, or not yet ready, as when it restarts.
  [[nodiscard]] bool gateway_is_away() const { return gateway_is_away_; }
  /// Whether that was its own word: it has yet to compare chains with the peer.
  [[nodiscard]] bool gateway_catches_up() const { return gateway_is_away_ && gateway_catches_up_; }

 private:
  static constexpr size_t kConnections = 64;
  using MakeCall = std::function<io::HttpCall(size_t place)>;
  using SeeTry = std::function<void(size_t place, const Result<io::HttpResponse>&)>;

  Client(io::HttpClientOptions options, std::vector<io::BlockingHttpClient> members)
      : options_(std::move(options)), members_(std::move(members)) {}
  /// A call is made afresh for each member that is tried. The gateway may take `wait` to answer it.
  std::vector<Result<io::HttpResponse>> call_all(size_t count, Duration wait, const MakeCall& make,
                                                 size_t most_at_once = kConnections, const SeeTry& see = nullptr);
  /// The same for small questions, which cost only processor time. If there are many, a second thread asks half.
  std::vector<Result<io::HttpResponse>> ask_all(size_t count, Duration wait, const MakeCall& make);
  std::vector<Result<Answer>> submit_together(std::span<const Submission> submissions);
  Result<Page> list(std::string_view collection, std::string_view peer, uint64_t after);
  Result<Answer> answer_from(const Result<io::HttpResponse>& response);
  Result<boost::json::value> success_from(const Result<io::HttpResponse>& response);

  io::HttpClientOptions options_;
  std::vector<io::BlockingHttpClient> members_;
  /// For that thread.
  std::unique_ptr<Client> twin_;
  size_t current_ = 0;
  /// How many files go together. Each waits only a second for the one before, so a slow link takes few.
  size_t window_ = 1024;
  bool gateway_is_away_ = false;
  bool gateway_catches_up_ = false;
  bool accepts_stale_ = false;
};

/// `/v1/COLLECTION/PEER`.
std::string peer_path(std::string_view collection, std::string_view peer);

}  // namespace relaymesh::bank
