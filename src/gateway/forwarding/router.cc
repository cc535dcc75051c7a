#include "gateway/forwarding/router.h"

#include "gateway/api/call.h"
#include "gateway/forwarding/old_owner.h"
#include "gateway/forwarding/replay.h"

namespace relaymesh::gateway {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kFoundersPatience = 30s;
constexpr Duration kMajorityInterval = 100ms;
/// A new owner compares chains first. That takes a few round trips, which no client should be refused for.
constexpr Duration kCatchingUpTime = 2500ms;

bool submits(const io::HttpRequest& request) {
  return request.path.at(1) == "outbox" && (request.method == "PUT" || request.method == "POST");
}

/// A 207 refuses some of its batches.
bool refuses(const io::HttpResponse& head) { return head.status >= 400 || head.status == 207; }

/// An owner may act on it at once, and not only at the end of its body.
bool writes_without_body(const io::HttpRequest& request) {
  return request.method == "DELETE" || (request.method == "POST" && !submits(request) && request.content_length == 0);
}

/// These refusals are given only for a batch that the store does not have.
bool shows_batch_is_not_held(const io::HttpResponse& head) {
  return head.status == 412 || head.status == 422 ||
         (head.status == 503 && head.body_text().starts_with(R"({"error":"checking_routes")")) ||
         (head.status == 409 && head.body_text().starts_with(R"({"error":"id_conflict")"));
}

}  // namespace

struct Router::Trip {
  Trip(Runtime& runtime, Admitted given, group::ShardId shard, std::shared_ptr<uint64_t> replay_bytes)
      : request(std::move(given)),
        shard(shard),
        began(runtime.now()),
        body(runtime, request.exchange, std::move(replay_bytes)) {}

  /// A fork that was resolved is gone, so a second try would be refused though the first had its effect.
  [[nodiscard]] bool may_repeat() const {
    return request.exchange->request().path.back() != "resolve" || request.exchange->request().method != "POST";
  }

  /// Whether that refusal would be untrue if an earlier try has had its effect.
  [[nodiscard]] bool doubts(const io::HttpResponse& head) const {
    if (!is_in_doubt || !refuses(head)) return false;
    // An owner's own answer to a withdrawal is about the batch, and stands whoever has stored the wish.
    if (request.exchange->request().method == "DELETE") return head.status >= 500;
    return may_yet_land || !shows_batch_is_not_held(head);
  }

  /// Whether its last try has waited to the end. That owner was confirmed only as the wait began.
  [[nodiscard]] bool has_waited_in_vain(Instant now) const {
    const io::HttpRequest& asked = request.exchange->request();
    const Instant end = began + parse_wait(asked, 0s).value_or(0s);
    return (asked.method == "GET" || asked.method == "HEAD") && attempt_began < end && now >= end;
  }

  /// With what is left of its `wait`, which for an upload begins at the end of its body.
  [[nodiscard]] io::HttpRequest as_of(Instant now) const {
    io::HttpRequest asked = request.exchange->request();
    const bool is_upload = submits(asked);
    const Duration waited = now - (is_upload ? body.first_gave_end_at().value_or(now) : began);
    const Duration wait = parse_wait(asked, is_upload ? kDefaultPutWait : 0s).value_or(0s);
    if (wait > 0s && waited >= std::min(wait, kRetryInterval))
      asked.query["wait"] = fmt::format("{}", to_seconds(std::max<Duration>(wait - waited, 0s)));
    return asked;
  }

  Admitted request;
  group::ShardId shard;
  Instant began;
  Replay body;
  /// When it stops looking for an owner.
  Instant deadline;
  Instant attempt_began;
  group::MemberId target = 0;
  std::weak_ptr<io::RelayedExchange> attempt;
  bool client_is_gone = false;
  /// An owner was lost after it had the whole request. No write has any effect before that.
  bool is_in_doubt = false;
  /// And that owner may still be at work on it.
  bool may_yet_land = false;
  std::list<TripPtr>::iterator place;
};

Router::Router(Gateway& gateway, Api api)
    : gateway_(gateway), api_(std::move(api)), awaiting_owner_(gateway.runtime()) {}

Router::~Router() {
  if (group_ != nullptr) group_->listener = {};
}

bool Router::can_repeat_all() const {
  return std::ranges::all_of(trips_, [](const TripPtr& trip) { return trip->may_repeat() && trip->body.can_rewind(); });
}

bool Router::has_collectors_request() const {
  return std::ranges::any_of(trips_, [](const TripPtr& trip) {
    const io::HttpRequest& request = trip->request.exchange->request();
    return request.method == "POST" && request.path.at(1) == "inbox" && trip->body.gave_end();
  });
}

void Router::withdraw() {
  patient_until_ = Instant::max();
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) on_closing(shard);
  lone_gatherers_.dismiss();
}

void Router::join(Group& group) {
  group_ = &group;
  patient_until_ = std::min(patient_until_, gateway_.runtime().now() + kFoundersPatience);
  tunnels_.emplace(gateway_.runtime(), group.network(), [this](Admitted request) { serve(std::move(request)); });
  const auto soon = [this] {
    gateway_.runtime().schedule(gateway_.runtime().now(), lifetime_.guard([this] { on_owners_changed(); }));
  };
  group.listener = {.on_closing = std::bind_front(&Router::on_closing, this),
                    .is_busy = [this](group::ShardId shard) { return visitors_[shard].huge.use_count() > 1; },
                    .on_owners_changed = soon,
                    .on_message = std::bind_front(&Tunnels::on_message, &*tunnels_),
                    .on_hung_up = std::bind_front(&Tunnels::on_hung_up, &*tunnels_)};
  majority_timer_.set_after(kMajorityInterval);
}

void Router::send_to(group::MemberId member, const Admitted& request) {
  if (!tunnels_ || member == group_->self()) return serve(request);
  if (!submits(request.exchange->request()) ||
      group_->member().store_format_of(member) >= custody::kLabelsWithProperties)
    return tunnels_->forward(member, request);
  if (const auto screened = screen_for_old_owner(gateway_.runtime(), member, request))
    tunnels_->forward(member, *screened);
}

std::optional<group::MemberId> Router::owner_of(group::ShardId shard) const {
  return group_ != nullptr ? group_->member().owner(shard) : 0;
}

bool Router::is_quiet() const {
  return std::ranges::all_of(trips_,
                             [](const TripPtr& trip) { return trip->request.exchange->request().method == "GET"; });
}

void Router::send_to_owner(Admitted request, NodeId peer) {
  const auto trip =
      std::make_shared<Trip>(gateway_.runtime(), std::move(request), group::shard_of(peer), replay_bytes_);
  trip->place = trips_.insert(trips_.end(), trip);
  trip->deadline = gateway_.runtime().now() + kPatience;
  trip->request.exchange->on_gone([weak = std::weak_ptr(trip)] {
    const TripPtr left = weak.lock();
    if (!left) return;
    left->client_is_gone = true;
    if (const auto attempt = left->attempt.lock()) attempt->leave();
  });
  set_out(trip);
}

void Router::set_out(const TripPtr& trip) {
  const std::optional<group::MemberId> owner = owner_of(trip->shard);
  trip->deadline = std::max(trip->deadline, patient_until_);
  if (is_cut_off()) return finish(trip, no_owner(), std::nullopt);
  if (!owner && awaiting_owner_.may_wait(trip->deadline)) {
    return awaiting_owner_.add(0, trip->deadline, [this, trip] { set_out(trip); });
  }
  if (!owner || trip->client_is_gone) return finish(trip, no_owner(), std::nullopt);
  const std::weak_ptr weak = trip;
  const auto read = [weak](io::BodyWant want, io::PartCallback callback) {
    if (const TripPtr going = weak.lock()) going->body.read(want, std::move(callback));
  };
  const auto take = [this, weak](io::HttpResponse head, std::optional<io::StreamedBody> body) {
    if (const TripPtr going = weak.lock()) on_answer(going, std::move(head), std::move(body));
  };
  const auto take_early_body = [weak] { return weak.expired() ? Buffer() : weak.lock()->body.take_early_body(); };
  const auto attempt =
      std::make_shared<io::RelayedExchange>(gateway_.runtime(), trip->as_of(gateway_.runtime().now()),
                                            io::RelayedExchange::Client{read, lifetime_.guard(take), take_early_body});
  trip->attempt = attempt;
  trip->attempt_began = gateway_.runtime().now();
  trip->target = *owner;
  send_to(*owner, {attempt, trip->request.admission});
}

void Router::on_answer(const TripPtr& trip, io::HttpResponse head, std::optional<io::StreamedBody> body) {
  trip->attempt.reset();
  if ((trip->body.gave_end() || writes_without_body(trip->request.exchange->request())) &&
      (is_no_owner(head) || head.status == 500)) {
    trip->is_in_doubt = true;
    trip->may_yet_land |= !is_owner_closed(head);
  }
  const Instant now = gateway_.runtime().now();
  if (now > trip->attempt_began + kPatience / 3 || head.status == 507) trip->deadline = now + kPatience;
  if (head.status == 507 && group_ != nullptr && trip->may_repeat()) return await_sound_copy(trip, head);
  if (is_no_owner(head) && trip->may_repeat() && now < std::max(trip->deadline, patient_until_) &&
      trip->body.rewind()) {
    gateway_.runtime().schedule(now + kRetryInterval, lifetime_.guard([this, trip] { set_out(trip); }));
    return;
  }
  if (group_ != nullptr && !body && head.status < 300 && !trip->client_is_gone && trip->has_waited_in_vain(now))
    return set_out(trip);
  finish(trip, std::move(head), std::move(body));
}

void Router::await_sound_copy(const TripPtr& trip, const io::HttpResponse& failure) {
  const bool has_moved = owner_of(trip->shard) != trip->target;
  if (!has_moved && awaiting_owner_.may_wait(trip->deadline))
    return awaiting_owner_.add(0, trip->deadline, [this, trip, failure] { await_sound_copy(trip, failure); });
  has_moved ? on_answer(trip, no_owner(), std::nullopt) : finish(trip, failure, std::nullopt);
}

void Router::finish(const TripPtr& trip, io::HttpResponse head, std::optional<io::StreamedBody> body) {
  // A refusal promises that nothing has changed, which a later try cannot know of an earlier one.
  if (trip->doubts(head)) {
    trip->request.admission->detail = "in_doubt";
    head = io::HttpResponse::error(504, "in_doubt",
                                   "the peer's owner was lost under this request, which may have had its effect: "
                                   "repeat it until it gets another answer");
    head.headers.add("Retry-After", "1");
  }
  // A client that has the members' addresses can spare the next request this hop.
  if (trip->target != 0 && head.status < 500) head.headers.add("Relaymesh-Owner", std::to_string(trip->target));
  trips_.erase(trip->place);
  const bool is_others = group_ != nullptr && trip->target != group_->self();
  if (body && is_others && !api_.reserve(trip->request, body->bytes)) return;
  io::pass_on(*trip->request.exchange, std::move(head), std::move(body));
}

void Router::check_majority() {
  majority_timer_.set_after(kMajorityInterval);
  // Twice in a row, since a member that was paused has yet to read what the others have said.
  const bool heard_before = std::exchange(heard_majority_, group_->hears_majority());
  was_cut_off_ = !heard_before && !heard_majority_;
  if (was_cut_off_) on_owners_changed();
}

bool Router::is_cut_off() const { return was_cut_off_ && !group_->hears_majority(); }

void Router::on_owners_changed() {
  std::vector<std::shared_ptr<io::RelayedExchange>> astray;
  for (const TripPtr& trip : trips_) {
    const auto attempt = trip->attempt.lock();
    if (attempt && (is_cut_off() || owner_of(trip->shard).value_or(trip->target) != trip->target))
      astray.push_back(attempt);
  }
  for (const auto& attempt : astray) attempt->respond(no_owner());
  awaiting_owner_.wake();
}

void Router::serve(Admitted request) {
  const std::optional<NodeId> peer = api_.peer_of(request.exchange->request());
  if (!peer && group_ == nullptr) lone_gatherers_.add(request.exchange);
  if (!peer && group_ != nullptr && request.exchange->request().path.at(1) == "inbox")
    return serve_all_inboxes(request);
  if (!peer) return api_.serve(std::move(request));
  Visitors& visitors = visitors_[group::shard_of(*peer)];
  visitors.add(request.exchange);
  if (group_ == nullptr) return api_.serve(std::move(request));
  const io::HttpRequest& asked = request.exchange->request();
  if (submits(asked) && asked.content_length.value_or(UINT64_MAX) > Replay::kMostBytes)
    request.admission = holding(request.admission, visitors.huge);
  if (submits(asked) && group_->member().serves_in_touch(group::shard_of(*peer)))
    return serve_once_caught_up(answered_once_confirmed(request, group::shard_of(*peer)), *peer, visitors.is_open);
  group_->member().confirm_owner(
      group::shard_of(*peer), lifetime_.guard([this, request, peer = *peer, is_open = visitors.is_open](bool is_owner) {
        is_owner ? serve_once_caught_up(request, peer, is_open) : request.exchange->respond(no_owner());
      }));
}

void Router::serve_all_inboxes(const Admitted& request) {
  const Shards served = group_->served();
  if (served.none()) return api_.serve(request);
  const auto open = std::make_shared<size_t>(served.count());
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
    if (!served[shard]) continue;
    // A shard that has another owner is closed by then, and so left out of the answer.
    group_->member().confirm_owner(shard, lifetime_.guard([this, request, open](bool /*is_owner*/) {
      if (--*open == 0) api_.serve(request);
    }));
  }
}

Admitted Router::answered_once_confirmed(const Admitted& request, group::ShardId shard) {
  struct Gate {
    bool is_confirmed = false;
    std::optional<io::HttpResponse> answer;
  };
  const auto gate = std::make_shared<Gate>();
  const io::HttpExchangePtr& outer = request.exchange;
  const auto take = [gate, outer](io::HttpResponse answer, const auto& /*body*/) {
    gate->is_confirmed ? outer->respond(std::move(answer)) : void(gate->answer = std::move(answer));
  };
  const auto inner = std::make_shared<io::RelayedExchange>(
      gateway_.runtime(), outer->request(),
      io::RelayedExchange::Client{std::bind_front(&io::HttpExchange::read_part, outer), take,
                                  std::bind_front(&io::HttpExchange::take_early_body, outer)});
  outer->on_gone([weak = std::weak_ptr(inner)] {
    if (const auto served = weak.lock()) served->leave();
  });
  outer->on_answer([weak = std::weak_ptr(inner)](int /*status*/) {
    if (const auto served = weak.lock()) served->respond(no_owner());
  });
  group_->member().confirm_owner(shard, [gate, outer](bool is_owner) {
    gate->is_confirmed = is_owner;
    if (!is_owner) return outer->respond(no_owner());
    if (gate->answer) outer->respond(std::move(*gate->answer));
  });
  return {inner, request.admission};
}

void Router::serve_once_caught_up(Admitted request, NodeId peer, std::shared_ptr<bool> is_open) {
  const group::ShardId shard = group::shard_of(peer);
  if (!*is_open || !group_->served()[shard]) return request.exchange->respond(no_owner());
  if (gateway_.runtime().now() >= std::max(group_->served_since(shard) + kCatchingUpTime, patient_until_))
    return api_.serve(std::move(request));
  const auto go_on = [=, this](bool is_catching_up) {
    if (*is_open && !is_catching_up) return api_.serve(request);
    gateway_.runtime().schedule(gateway_.runtime().now() + kRetryInterval,
                                lifetime_.guard([=, this] { serve_once_caught_up(request, peer, is_open); }));
  };
  api_.ask_if_catching_up(request.exchange->request(), peer, lifetime_.guard(go_on));
}

void Router::on_closing(group::ShardId shard) {
  visitors_[shard].dismiss();
  api_.end_transfers(shard);
}

void Router::Visitors::add(const io::HttpExchangePtr& exchange) {
  if (exchanges.size() >= prune_at) {
    std::erase_if(exchanges, [](const auto& visitor) { return visitor.expired(); });
    prune_at = 2 * exchanges.size() + 64;
  }
  exchanges.push_back(exchange);
}

void Router::Visitors::dismiss() {
  const Visitors left = std::exchange(*this, {});
  *left.is_open = false;
  for (const auto& visitor : left.exchanges) {
    if (const io::HttpExchangePtr exchange = visitor.lock()) exchange->respond(owner_closed());
  }
}

}  // namespace relaymesh::gateway
