#pragma once

#include <boost/json/value.hpp>

#include "custody/waiters.h"
#include "gateway/api/folder_reports.h"
#include "gateway/api/lobby.h"
#include "gateway/api/request_budget.h"
#include "gateway/api/transfers.h"
#include "gateway/api/turnstile.h"
#include "gateway/control.h"
#include "node/access.h"

namespace relaymesh::gateway {

/// How often each error code was answered.
using RefusalCounts = std::map<std::string_view, uint64_t>;

class Founding;

/// What all the calls on one loop share.
struct ApiState {
  Gateway& gateway;
  /// These two are for the control loop, which has the requests that are about no one peer.
  Control& control;
  Founding& founding;
  RequestBudget budget;
  FolderMark folder_mark;
  RefusalCounts refusals;
  Turnstile turnstile{gateway.runtime()};
  uint64_t uploads = 0;
  Transfers transfers{gateway.runtime()};
  Lobby lobby{gateway.runtime(), [this](NodeId to) { return gateway.intake(to); }};
  /// The control loop's polls of all inboxes, and how often a worker has had news for them.
  custody::Waiters inbox_polls{gateway.runtime()};
  uint64_t inbox_news = 0;
  /// Such a poll has looked at this worker's inboxes since it last told of news.
  bool is_polled = false;
  /// What stood in each session's way a moment ago. Finding out costs more than a small batch does.
  std::map<ChannelId, std::pair<Instant, std::string>> recent_problems;
  std::optional<FolderReport> folders;
};

/// For whatever would deny a session, unless the gateway `knows_all_sessions`.
custody::Refusal old_map_refusal();
/// For a request that the `RequestBudget` has no room for. Its code is one that every release's client repeats.
custody::Refusal busy_refusal();
/// `what` names the number in a refusal.
custody::Outcome<uint64_t> parse_seq(std::string_view text, std::string_view what);
/// The same for the value of a `Chain` header.
custody::Outcome<crypto::Digest> parse_chain(std::string_view text, std::string_view what);
/// For a request about all peers.
inline constexpr std::string_view kEveryChannel = "*";
inline constexpr std::string_view kNoSuchInbox = "no session to this bank has that channel";
/// Empty for the unnamed one.
inline std::string channel_of(const io::HttpRequest& request) {
  return std::string(request.parameter("channel").value_or(""));
}

inline constexpr Duration kDefaultPutWait = 60s;
/// The `wait` parameter. A longer one than the limit is shortened.
custody::Outcome<Duration> parse_wait(const io::HttpRequest& request, Duration fallback);

/// A refusal, as the client is told it.
struct Rejection {
  static Rejection of(const custody::Refusal& refusal);
  static Rejection displaced();
  /// From the proof that a batch is void or in doubt.
  static Rejection stopped(const custody::Receipt& proof);

  int status = 0;
  /// A literal.
  std::string_view code;
  std::string message;
  /// They join the error's members.
  boost::json::object details;
};

struct Session {
  ChannelId channel;
  custody::Side side;
};
inline Session session_to(const ChannelId& channel) { return {channel, custody::Side::kOutbox}; }
inline Session session_from(const ChannelId& channel) { return {channel, custody::Side::kInbox}; }

/// Comes before an answer that these sessions have no such batch, or nothing newer: see `Custody::confirm`. If a batch
/// is on its way, the refusal waits up to `patience` for it, and has a `coming_seq` only if it has come.
void confirm_sessions(const Gateway& gateway, const std::vector<Session>& sessions, Duration patience,
                      custody::Reply<void> reply);

/// An admitted request. Copies are cheap.
class Call {
 public:
  Call(ApiState& api, io::HttpExchangePtr exchange, std::shared_ptr<node::Admission> admission)
      : api_(&api), exchange_(std::move(exchange)), admission_(std::move(admission)) {}

  [[nodiscard]] ApiState& api() const { return *api_; }
  [[nodiscard]] Gateway& gateway() const { return api_->gateway; }
  [[nodiscard]] io::HttpExchange& exchange() const { return *exchange_; }
  [[nodiscard]] const io::HttpRequest& request() const { return exchange_->request(); }

  /// Its token opens no channel but the one that it names.
  [[nodiscard]] bool keeps_to_its_channel() const { return admission_->keeps_to_its_channel(); }
  /// The request has been served before, and a batch came while its denial was being confirmed. It has had its wait.
  [[nodiscard]] bool looks_again() const { return looks_until_.has_value(); }
  [[nodiscard]] custody::Outcome<Duration> wait(Duration fallback) const {
    return looks_again() ? Duration() : parse_wait(request(), fallback);
  }
  /// Takes them from the budget until the answer has left, if it has room.
  [[nodiscard]] bool reserve(NodeId peer, custody::Side side, uint64_t bytes) const;
  /// A wait that ends early if the client goes. A call has only one.
  [[nodiscard]] custody::Wait while_here(Duration most) const;
  /// The page that the parameter `after` asks for, or else the one batch or none that `id` does.
  template <typename Item, typename List, typename Find>
  [[nodiscard]] custody::Outcome<std::vector<Item>> page(List list, Find find) const {
    const std::optional<std::string_view> id = request().parameter("id");
    const std::optional<std::string_view> after = request().parameter("after");
    if (!id) return parse_seq(after.value_or("0"), "after").and_then(list);
    if (after) return custody::refuse(custody::Refusal::Code::kInvalid, "give either id or after");
    const custody::Outcome<Item> found = find(*id);
    if (!found && found.error().code == custody::Refusal::Code::kUnknownBatch) return std::vector<Item>();
    return found.map([](const Item& item) { return std::vector{item}; });
  }
  /// Reads the body as a JSON object, or refuses the request.
  void read_object(std::function<void(const Call&, const boost::json::object&)> then) const;

  /// For the audit log, before the answer.
  void note(std::string detail) const { admission_->detail = std::move(detail); }
  void answer(int status, const boost::json::value& body, const io::HttpHeaders& headers = {}) const;
  /// About all peers. A member says which shards that covers.
  void answer_for(Shards shards, const boost::json::value& body) const;
  /// If its batch was stopped, the answer is a refusal.
  void answer_with(const custody::Receipt& receipt, const io::HttpHeaders& headers = {}) const;
  /// For JSON about so many batches. If they are many, `write` runs on another thread.
  void answer_with_text(int status, size_t batches, std::function<std::string()> write,
                        const io::HttpHeaders& headers = {}) const;
  void answer_no_content() const { exchange_->respond({.status = 204}); }
  /// `code` is a literal. `details` join the error's members.
  void refuse(int status, std::string_view code, std::string_view message, boost::json::object details = {},
              const io::HttpHeaders& headers = {}) const;
  void refuse(const Rejection& rejection) const {
    refuse(rejection.status, rejection.code, rejection.message, rejection.details);
  }
  void refuse(const custody::Refusal& refusal) const { refuse(Rejection::of(refusal)); }
  /// The same for one that may deny a batch of this session.
  void refuse(const Session& session, const custody::Refusal& refusal) const;
  [[nodiscard]] bool accepts_stale() const { return request().headers.find("Cache-Control") == "max-stale"; }
  /// As `confirm_sessions`. A client that only polls spares its peers the question, with `Cache-Control: max-stale`.
  /// If a batch comes that the denial has missed, a request that only reads is served again, and there is no reply.
  void confirm(const std::vector<Session>& sessions, custody::Reply<void> reply) const;
  /// The same, and gives the answer or refuses.
  void once_confirmed(const std::vector<Session>& sessions, Task answer) const;
  /// Answers 200 with a page of the session's batches. Its member `last`, a literal, which says that there is nothing
  /// newer, stays only if it is confirmed, and an empty page must be.
  void answer_with_page(const Session& session, boost::json::object page, std::string_view last) const;
  void refuse_as_invalid(std::string message) const;
  void refuse_as_displaced() const { refuse(Rejection::displaced()); }

 private:
  ApiState* api_;
  io::HttpExchangePtr exchange_;
  std::shared_ptr<node::Admission> admission_;
  std::optional<Instant> looks_until_;
};

/// Gives it to its route's handler.
void serve_call(const Call& call);

}  // namespace relaymesh::gateway
