#pragma once

#include <map>

#include "bank/client/members.h"
#include "bank/client/transfers.h"

namespace relaymesh::bank {

/// A gateway's answer. A success has been checked against the request.
struct Answer {
  int status = 0;
  boost::json::value body;  ///< Null unless it is JSON.

  [[nodiscard]] bool succeeded() const { return status / 100 == 2; }
  /// The `error` code of a refusal.
  [[nodiscard]] std::string code() const;
  /// Whether it says that its batch is void or in doubt. That is final.
  [[nodiscard]] bool is_stopped() const;
  /// The refusal in words.
  [[nodiscard]] tl::unexpected<Error> refusal() const;
};

/// Whether a refusal with this code ends by itself, so that the request is worth repeating.
bool will_pass(std::string_view code);

/// What became of the files of one request.
struct Submitted {
  /// The numbers of those that were accepted, from the front. Zero for one that the gateway did not tell.
  std::vector<uint64_t> accepted;
  /// Why the next was not, unless it only did not fit. The status and code are of a refusal.
  Status stop;
  int status = 0;
  std::string code;
  /// So many from there on may have been all the same, as by a gateway whose disk failed or whose proxy gave up.
  size_t unsure = 0;
  /// The same, without those that only an earlier call could have brought.
  size_t perhaps_taken = 0;
  /// Of a first file that had only a `quick_sum`. Without it, that file has reached no gateway whole.
  std::optional<crypto::Digest> found_sha256;
  /// The reason to stop is a file that has changed, or cannot be read.
  bool is_files_fault = false;
};

struct Downloaded {
  Answer answer;
  /// In order, and at least one if the status is 200. A fault after those comes up again in the next call.
  std::vector<SavedBatch> batches;
};

/// Blocking calls to a gateway's HTTP API, from one thread. An error means that no answer came, or one that does not
/// fit its request. Where requests for many batches are turned down, as by 0.3.3 or a proxy, they go singly.
class Client {
 public:
  /// The URL may be a list with commas, of a bank's members. A request that one leaves unanswered goes to the next.
  static Result<Client> create(io::HttpClientOptions options);

  /// As many from the front as fit in a request, in order. A file that changes meanwhile is never delivered. If they
  /// are not empty, `after` and `peer_keys` are the headers of those names.
  Submitted submit(const PeerChannel& peer, std::span<const Submission> files, const std::string& after = "",
                   const std::string& peer_keys = "", const Progress& progress = {});
  /// The answer about the first. If that is its receipt, those of some of the next follow.
  Result<std::vector<Answer>> receipts(const PeerChannel& peer, std::span<const Submission> files, Duration wait);
  /// The answer of `DELETE /v1/outbox/PEER/ID`.
  Result<Answer> withdraw(const PeerChannel& peer, const std::string& id, Duration wait);
  /// If an answer is cut short, it asks for the rest.
  Result<Downloaded> download(Download download);
  Result<Answer> look(const std::string& target);
  /// A `POST` that earlier releases do not know. If one member turns it down, the others are asked.
  Result<Answer> ask(const std::string& target, const boost::json::value& body);
  /// A success must be 204.
  Result<Answer> offer(const std::string& target, const boost::json::value& body, const std::string& method = "POST");

  // For the rest, a refusal is an error too.

  /// A page with the outbox's batches of these ids. It may be stale: only a receipt is final.
  Result<Page> find_sent(const PeerChannel& peer, std::span<const std::string> ids);
  /// The answer of `GET /v1/forks/PEER`, with every page of its batches.
  Result<boost::json::value> fork(const PeerChannel& peer);
  /// The ids that a fork of the outbox puts in doubt, and whether the gateway can resend each. Nothing if it is not
  /// forked, or will go on by itself.
  Result<std::optional<std::map<std::string, bool>>> in_doubt(const PeerChannel& peer);
  /// It may end early, if the gateway has been replaced.
  Result<Page> list_received(const PeerChannel& peer, uint64_t after);
  /// From a member that knows them all, if there is one.
  Result<boost::json::value> list_peers();
  /// The answer must have `member`, a JSON pointer. A `wait` is added to the query, and a proxy may shorten it.
  Result<boost::json::value> get(const std::string& target, std::string_view member, std::optional<Duration> wait = {});
  /// The same for a POST.
  Result<boost::json::value> ask(const std::string& target, const boost::json::value& body, std::string_view member);
  /// The answer must be 204.
  Status post(const std::string& target, const boost::json::value& body, const std::string& method = "POST");

  /// For a client that must not wait for the peer, and loses nothing by a stale denial since it only asks again.
  void accept_stale_answers() { accepts_stale_ = true; }

  /// Whether the last request found the gateway away, or not yet ready, as when it restarts.
  [[nodiscard]] bool gateway_is_away() const { return gateway_is_away_; }
  /// Whether that was its own word: it has yet to compare chains with the peer.
  [[nodiscard]] bool gateway_catches_up() const { return gateway_is_away_ && gateway_catches_up_; }
  /// Whether the last request was of a kind that this gateway, or this token, does not allow.
  [[nodiscard]] bool was_turned_down() const { return was_turned_down_; }

 private:
  explicit Client(Members members) : members_(std::move(members)) {}
  Result<io::HttpResponse> call(const io::HttpCall& same, std::optional<Duration> wait = {});
  Result<Answer> answer_from(const Result<io::HttpResponse>& response);
  Result<boost::json::value> success_from(const Result<io::HttpResponse>& response);

  Members members_;
  bool gateway_is_away_ = false;
  bool gateway_catches_up_ = false;
  bool was_turned_down_ = false;
  bool accepts_stale_ = false;
};

}  // namespace relaymesh::bank
