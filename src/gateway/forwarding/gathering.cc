#include "gateway/forwarding/gathering.h"

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <set>

#include "gateway/api/call.h"
#include "gateway/api/reports.h"

namespace relaymesh::gateway {
namespace {

constexpr size_t kMostBodyBytes = 4 * 1024 * 1024;
constexpr Duration kGatheringRetryInterval = 100ms;
/// Each round of a poll waits this much longer than it asked the members to, for one that may have failed.
constexpr Duration kRoundGrace = 300ms;
/// Once one member has had news during a long poll, the others have this long to add theirs.
constexpr Duration kPollGrace = 5ms;
/// A long poll asks the members afresh this often, since a peer may have moved to one that was away.
constexpr Duration kPollRound = 1s;

class RoutedMembers final : public Members {
 public:
  RoutedMembers(Gateway& gateway, Router& router) : gateway_(gateway), router_(router) {}

  [[nodiscard]] bool is_lone() const override { return gateway_.is_lone(); }
  [[nodiscard]] std::vector<group::MemberId> answering() const override {
    if (gateway_.is_displaced()) return {};
    const group::GroupReport report = is_lone() ? group::GroupReport() : gateway_.group()->report();
    std::vector<group::MemberId> members{report.self};
    for (const group::MemberReport& other : report.members) {
      if (other.answers && other.member != members.front()) members.push_back(other.member);
    }
    return members;
  }
  void send_to(group::MemberId member, const Admitted& request) override { router_.send_to(member, request); }
  [[nodiscard]] Instant patient_until() const override { return router_.patient_until(); }

  [[nodiscard]] NodeId bank() const override { return gateway_.self(); }
  [[nodiscard]] const network::Network& network() const override { return gateway_.map().network; }
  [[nodiscard]] bool knows_all_sessions() const override { return gateway_.knows_all_sessions(); }

 private:
  Gateway& gateway_;
  Router& router_;
};

class Gathering : public std::enable_shared_from_this<Gathering> {
 public:
  Gathering(Runtime& runtime, std::shared_ptr<Members> members, const Lifetime& lifetime, Admitted request, Buffer body)
      : runtime_(runtime),
        members_(std::move(members)),
        lifetime_(lifetime),
        request_(std::move(request)),
        body_(std::move(body)),
        deadline_(runtime.now() + Router::kPatience) {
    const io::HttpRequest& asked = request_.exchange->request();
    const custody::Outcome<Duration> wait = parse_wait(asked, 0s);
    if (asked.path.at(1) != "inbox" || !wait) return;
    poll_ends_ = runtime.now() + *wait;
    deadline_ += *wait;
  }

  void begin() {
    request_.exchange->on_gone([weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->finish(no_owner());
    });
    ask_all();
  }

 private:
  [[nodiscard]] const std::string& name_of(NodeId node) const { return members_->network().node(node).name; }
  [[nodiscard]] bool is_first_round() const { return poll_ends_ && round_ == 1 && !was_lone_; }

  /// The first asks every member for what it has now.
  [[nodiscard]] Duration wait_of_round(Instant poll_ends) const {
    const Duration left = std::max<Duration>(poll_ends - runtime_.now(), 0s);
    return was_lone_ ? left : std::min<Duration>(left, is_first_round() ? 0s : kPollRound);
  }

  void end_round(uint64_t round) {
    if (round != round_ || unanswered_ == 0) return;
    is_patient_ = false;
    if (has_news() || runtime_.now() < poll_ends_) conclude();
  }

  void ask_all() {
    if (finished_) return;
    ++round_;
    leave_members();
    const std::vector<group::MemberId> members = members_->answering();
    if (members.empty()) return finish(no_owner());
    sum_.reset();
    covered_.reset();
    refusal_.reset();
    was_lone_ = members_->is_lone();
    unanswered_ = members.size();
    is_last_round_ = poll_ends_ && runtime_.now() >= *poll_ends_;
    if (poll_ends_ && !was_lone_) after(wait_of_round(*poll_ends_) + kRoundGrace, &Gathering::end_round, round_);
    for (const group::MemberId member : members) {
      if (!finished_) ask(member);
    }
  }

  /// The lone gateway has become a member under it.
  void ask_again() {
    deadline_ = runtime_.now() + Router::kPatience;
    ask_all();
  }

  void ask(group::MemberId member) {
    const auto read = [&runtime = runtime_, body = body_](io::BodyWant, const io::PartCallback& callback) {
      runtime.schedule(runtime.now(), [=] { callback(io::BodyPart{body, true}); });
    };
    const auto take = [self = shared_from_this(), round = round_](const io::HttpResponse& answer, const auto&) {
      if (round == self->round_) self->take(answer);
    };
    io::HttpRequest request = request_.exchange->request();
    if (poll_ends_) request.query["wait"] = fmt::format("{}", to_seconds(wait_of_round(*poll_ends_)));
    const auto exchange = std::make_shared<io::RelayedExchange>(
        runtime_, std::move(request), io::RelayedExchange::Client{read, lifetime_.guard(take)});
    asked_.push_back(exchange);
    members_->send_to(member, {exchange, std::make_shared<node::Admission>()});
  }

  void take(const io::HttpResponse& answer) {
    if (finished_) return;
    if (was_lone_) return is_no_owner(answer) ? after(kGatheringRetryInterval, &Gathering::ask_again) : finish(answer);
    --unanswered_;
    // A fork is one member's, and the others may still have news.
    if (answer.status / 100 == 4 && answer.status != 409) return finish(answer);
    if (answer.status != 200 && !is_no_owner(answer)) refusal_ = answer;
    const std::string& collection = request_.exchange->request().path.at(1);
    if (auto report = answer.status == 200 ? read_report(collection, answer.body_text()) : std::nullopt) {
      add(std::move(*report));
      // An answer that names no shards is about none in particular.
      covered_ |= parse_seq(answer.headers.find(kShardsHeader).value_or(""), "").value_or(UINT64_MAX);
    }
    if (unanswered_ == 0) return conclude();
    if (has_news() && !(is_first_round() && is_patient_)) after(kPollGrace, &Gathering::conclude);
  }

  void add(Report report) {
    if (!sum_) return void(sum_ = std::move(report));
    std::visit([&]<typename Kind>(Kind& sum) { sum.add(std::get<Kind>(std::move(report))); }, *sum_);
  }

  /// Null unless reports of that kind have come.
  template <typename Kind>
  [[nodiscard]] const Kind* sum() const {
    return sum_ ? std::get_if<Kind>(&*sum_) : nullptr;
  }

  [[nodiscard]] bool has_news() const { return sum<InboxReport>() != nullptr && !sum<InboxReport>()->batches.empty(); }

  /// A bank may have batches here whether or not the map still has its session.
  [[nodiscard]] bool covers_every_bank() const {
    const network::Network& network = members_->network();
    for (size_t place = 0; place < network.nodes().size(); ++place) {
      const auto node = static_cast<NodeId>(place);
      if (node != members_->bank() && !network.is_relay(node) && !covered_[group::shard_of(node)]) return false;
    }
    return true;
  }

  [[nodiscard]] bool has_every_sender() const {
    const auto* report = sum<InboxReport>();
    if (report == nullptr) return false;
    const std::string wanted = channel_of(request_.exchange->request());
    return std::ranges::all_of(members_->network().sessions(), [&](const network::Session& session) {
      const auto is_known = [&](const std::string& channel) {
        if (wanted != channel && wanted != kEveryChannel) return true;
        const std::string label = PeerChannel{name_of(session.from), channel}.label();
        return std::ranges::count(report->peers, label) > 0;
      };
      return session.to != members_->bank() || (is_known("") && std::ranges::all_of(session.channels, is_known));
    });
  }

  /// Only its peer's owner knows of a channel that has left the map.
  [[nodiscard]] bool is_unknown_channel() const {
    const std::string wanted = channel_of(request_.exchange->request());
    const auto* report = sum<InboxReport>();
    return !wanted.empty() && wanted != kEveryChannel && report != nullptr && report->peers.empty() &&
           report->unconfirmed.empty();
  }

  /// Only the owners of all the peers together can say that there is nothing new.
  void conclude_empty_poll(Instant poll_ends) {
    const Instant now = runtime_.now();
    const bool is_sure = has_every_sender() && covers_every_bank() && members_->knows_all_sessions();
    if (is_sure && is_unknown_channel()) return finish(io::HttpResponse::error(404, "unknown_channel", kNoSuchInbox));
    if (now < poll_ends || (is_sure && !is_last_round_))
      return after(is_sure || is_first_round() ? kPollGrace : kGatheringRetryInterval, &Gathering::ask_all);
    if (is_sure) return finish_with_sum();
    if (now < members_->patient_until() && (!refusal_ || refusal_->status == 503))
      return after(kGatheringRetryInterval, &Gathering::ask_all);
    if (refusal_) return finish(*refusal_);
    now < deadline_ ? after(kGatheringRetryInterval, &Gathering::ask_all) : finish(no_owner());
  }

  void conclude() {
    if (finished_) return;
    if (request_.exchange->request().method == "POST") return finish({.status = 204});
    if (poll_ends_ && !has_news()) return conclude_empty_poll(*poll_ends_);
    const auto* sessions = sum<SessionsReport>();
    const bool is_whole =
        sessions != nullptr ? unreported_peers(*sessions).empty() : poll_ends_ || !sum_ || covers_every_bank();
    if (!is_whole && runtime_.now() < deadline_) return after(kGatheringRetryInterval, &Gathering::ask_all);
    finish_with_sum();
  }

  void finish_with_sum() {
    if (!sum_) return finish(no_owner());
    if (auto* sessions = std::get_if<SessionsReport>(&*sum_)) name_unreported_peers(*sessions);
    const boost::json::object view = std::visit([](const auto& sum) { return sum.view(); }, *sum_);
    finish(io::HttpResponse::json(200, boost::json::serialize(view) + "\n"));
  }

  [[nodiscard]] std::set<std::string> unreported_peers(const SessionsReport& report) const {
    const auto has = [this](const std::vector<SessionsReport::Row>& rows, NodeId peer) {
      return std::ranges::any_of(rows, [&](const auto& row) { return row.names.front() == name_of(peer); });
    };
    std::set<std::string> peers;
    for (const network::Session& session : members_->network().sessions()) {
      if (session.from == members_->bank() && !has(report.sessions, session.to)) peers.insert(name_of(session.to));
      if (session.to == members_->bank() && !has(report.inbound, session.from)) peers.insert(name_of(session.from));
    }
    return peers;
  }

  void name_unreported_peers(SessionsReport& report) const {
    if (const std::set<std::string> peers = unreported_peers(report); !peers.empty()) {
      report.problems.push_back(fmt::format(
          "this list lacks the sessions with {}, for which no member has answered: see `relaymesh group status`",
          fmt::join(peers, ", ")));
    }
  }

  void after(Duration delay, auto step, auto... arguments) {
    runtime_.schedule(runtime_.now() + delay, lifetime_.guard(std::bind_front(step, shared_from_this(), arguments...)));
  }

  void finish(io::HttpResponse answer) {
    finished_ = true;
    request_.exchange->respond(std::move(answer));
    leave_members();
  }

  void leave_members() {
    for (const auto& asked : std::exchange(asked_, {})) {
      const auto exchange = asked.lock();
      if (!exchange) continue;
      exchange->leave();
      exchange->respond(no_owner());
    }
  }

  Runtime& runtime_;
  std::shared_ptr<Members> members_;
  const Lifetime& lifetime_;
  Admitted request_;
  Buffer body_;
  Instant deadline_;
  /// For `GET /v1/inbox` only.
  std::optional<Instant> poll_ends_;
  std::vector<std::weak_ptr<io::RelayedExchange>> asked_;
  uint64_t round_ = 0;
  bool is_patient_ = true;
  /// It began once the poll's wait was over. Owners are confirmed as a round begins, so no earlier one can deny news.
  bool is_last_round_ = false;
  size_t unanswered_ = 0;
  std::optional<Report> sum_;
  Shards covered_;
  std::optional<io::HttpResponse> refusal_;
  bool was_lone_ = false;
  bool finished_ = false;
};

}  // namespace

std::shared_ptr<Members> members_of(Gateway& gateway, Router& router) {
  return std::make_shared<RoutedMembers>(gateway, router);
}

void gather(Runtime& runtime, const std::shared_ptr<Members>& members, const Lifetime& lifetime, Admitted request) {
  const auto begin = [&runtime, members, &lifetime, request](Buffer body) {
    std::make_shared<Gathering>(runtime, members, lifetime, request, std::move(body))->begin();
  };
  if (request.exchange->request().method != "POST") return begin({});
  request.exchange->read_whole_body(kMostBodyBytes, lifetime.guard(begin));
}

}  // namespace relaymesh::gateway
