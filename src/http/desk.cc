#include "http/desk.h"

#include "base/overloaded.h"
#include "http/answer_observers.h"

namespace relaymesh::io {
namespace {

/// Of a streamed answer, passed to its connection at a time if the source has it ready.
constexpr size_t kGatheredBytes = 1024 * 1024;

/// New requests get this much of each turn of the loop. With thousands waiting, they would otherwise keep it from
/// its other work for so long that the requests already taken could not be finished.
constexpr Duration kRequestTimeInTurn = 1ms;
/// While they queue, they get a part of what that other work took, or a hub would receive and never send.
constexpr int kOtherWorkForEachRequest = 5;
constexpr Duration kMostRequestTimeInTurn = 20ms;

}  // namespace

class Desk::Exchange final : public HttpExchange, public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Desk& desk, Arrival& arrival)
      : loop_(desk.loop_),
        desk_(&desk),
        shard_(*arrival.shard),
        id_(arrival.id),
        request_(std::move(arrival.request)),
        early_body_(std::move(arrival.body)) {}
  ~Exchange() override {
    if (!answered_) Exchange::respond(dropped());
  }

  [[nodiscard]] const HttpRequest& request() const override { return *request_; }

  void read_part(BodyWant want, PartCallback callback) override {
    RM_CHECK(want.most_bytes > 0 && want.least_bytes <= want.most_bytes && !on_piece_);
    if (answered_) return;
    on_piece_ = std::move(callback);
    if (desk_ == nullptr) return report_loss_soon();
    if (early_body_.empty()) return tell([want](HttpConnection& connection) { connection.read_body(want); });
    loop_.post([weak = weak_from_this(), part = cut_part(early_body_, want)]() mutable {
      if (const auto self = weak.lock()) self->deliver(std::move(part));
    });
  }

  Buffer take_early_body() override { return std::exchange(early_body_, {}); }
  [[nodiscard]] Buffer early_body() const override { return early_body_; }

  void respond(HttpResponse response) override { answer(response.body.size(), std::move(response)); }

  void respond(HttpResponse head, StreamedBody body) override {
    if (!answered_ && desk_ != nullptr && body.bytes > 0 && request_->method != "HEAD") {
      body_ = body;
      streaming_self_ = shared_from_this();
    }
    head.body = {};
    answer(body.bytes, std::move(head));
  }

  void on_gone(Task task) override {
    if (answered_) return;
    on_gone_ = std::move(task);
    if (desk_ == nullptr) report_loss_soon();
  }

  void on_answer(std::function<void(int)> observer) override { observers_.add(std::move(observer)); }

  void deliver(Result<BodyPart> piece) {
    if (on_piece_) std::exchange(on_piece_, nullptr)(std::move(piece));
  }

  void on_room() {
    has_room_ = true;
    stream();
  }

  void lose(const Error& reason) {
    desk_ = nullptr;
    loss_ = reason;
    end_stream();
    deliver(tl::unexpected(loss_));
    if (on_gone_) std::exchange(on_gone_, nullptr)();
  }

  void abandon() {
    desk_ = nullptr;
    streaming_self_.reset();
    body_ = {};
    answer(0, {.status = kNoAnswer});
  }

 private:
  enum class Haste : uint8_t { kNow, kSoon };

  HttpExchangePtr shared() override { return shared_from_this(); }

  template <typename F>
  void tell(F action, bool is_last = false, Haste haste = Haste::kNow) {
    if (desk_ == nullptr) return;
    if (is_last) desk_->under_way_.erase(id_);
    Task task = [&shard = shard_, id = id_, is_last, action = std::move(action)]() mutable {
      if (HttpConnection* connection = is_last ? shard.finish(id) : shard.find(id)) action(*connection);
    };
    haste == Haste::kNow ? shard_.post(std::move(task)) : desk_->post_soon(shard_, std::move(task));
  }

  void answer(uint64_t body_bytes, HttpResponse&& response) {
    if (std::exchange(answered_, true)) return;
    observers_.tell(response.status);
    pass_kept_to(response);
    auto give = [response = std::move(response), body_bytes](HttpConnection& connection) mutable {
      connection.respond(std::move(response), body_bytes);
    };
    tell(std::move(give), !streaming_self_, Haste::kSoon);
    // These may hold the last reference to this exchange, on which the caller may still rely.
    if (on_piece_ || on_gone_) loop_.post([a = std::exchange(on_piece_, {}), b = std::exchange(on_gone_, {})] {});
  }

  /// Sends what the source has ready, once the connection has room.
  void stream() {
    if (!streaming_self_ || !has_room_ || std::exchange(gathering_, true)) return;
    while (!fetching_ && body_.bytes > 0 && gathered_bytes_ < kGatheredBytes) {
      fetching_ = true;
      body_.next([weak = weak_from_this()](Result<Buffer> piece) {
        if (const auto exchange = weak.lock()) exchange->gather(std::move(piece));
      });
    }
    gathering_ = false;
    if (gathered_.empty()) {
      if (source_failed_) tell([](HttpConnection& connection) { connection.close({"the answer's body failed"}); });
      return;
    }
    has_room_ = false;
    gathered_bytes_ = 0;
    auto give = [pieces = std::exchange(gathered_, {})](HttpConnection& connection) mutable {
      connection.write_body(std::move(pieces));
    };
    tell(std::move(give), body_.bytes == 0);
    if (body_.bytes == 0) end_stream();
  }

  void gather(Result<Buffer> piece) {
    source_failed_ = !piece || piece->empty() || piece->size() > body_.bytes;
    if (!source_failed_) {
      fetching_ = false;
      body_.bytes -= piece->size();
      gathered_bytes_ += piece->size();
      gathered_.push_back(std::move(*piece));
    }
    stream();
  }

  /// The source may hold this exchange, and may be running now.
  void end_stream() {
    if (streaming_self_) loop_.post([self = std::move(streaming_self_)] { self->body_ = {}; });
  }

  void report_loss_soon() {
    loop_.post([self = shared_from_this()] { self->lose(self->loss_); });
  }

  EventLoop& loop_;
  Desk* desk_;  ///< Null once the connection is gone.
  Shard& shard_;
  ConnectionId id_;
  std::shared_ptr<const HttpRequest> request_;
  Buffer early_body_;
  bool answered_ = false;
  Error loss_;
  PartCallback on_piece_;
  AnswerObservers observers_;
  Task on_gone_;
  StreamedBody body_;
  std::shared_ptr<Exchange> streaming_self_;
  std::vector<Buffer> gathered_;
  size_t gathered_bytes_ = 0;
  bool has_room_ = false;
  bool gathering_ = false;
  bool fetching_ = false;
  bool source_failed_ = false;
};

void Desk::add(Event event) {
  std::unique_lock lock(mutex_);
  events_.push_back(std::move(event));
  if (events_.size() > 1) return;
  lock.unlock();
  loop_.post(lifetime_.guard([this] { take_events(); }));
}

void Desk::take_events() {
  {
    const std::lock_guard lock(mutex_);
    taken_.swap(events_);
  }
  for (Event& event : taken_) {
    const auto place = under_way_.find(event.id);
    const std::shared_ptr<Exchange> exchange = place != under_way_.end() ? place->second.lock() : nullptr;
    std::visit(Overloaded{[&](Arrival& arrival) {
                            under_way_[event.id] = {};
                            arrivals_.push_back(std::move(arrival));
                            begin_exchanges();
                          },
                          [&](Result<BodyPart>& part) {
                            if (exchange) exchange->deliver(std::move(part));
                          },
                          [&](Room) {
                            if (exchange) exchange->on_room();
                          },
                          [&](const Error& reason) {
                            under_way_.erase(event.id);
                            if (exchange) exchange->lose(reason);
                          }},
               event.what);
  }
  taken_.clear();
}

void Desk::begin_exchanges() {
  if (!turn_ends_) {
    const Instant now = loop_.now();
    const Duration other_work = now - std::exchange(queueing_since_, std::nullopt).value_or(now);
    turn_ends_ = now + std::clamp(other_work / kOtherWorkForEachRequest, kRequestTimeInTurn, kMostRequestTimeInTurn);
    loop_.at_end_of_turn(lifetime_.guard([this] {
      const std::optional<Instant> ended = std::exchange(turn_ends_, std::nullopt);
      if (arrivals_.empty()) return;
      queueing_since_ = ended;
      loop_.post(lifetime_.guard([this] { begin_exchanges(); }));
    }));
  }
  while (!arrivals_.empty() && loop_.now() < *turn_ends_) {
    Arrival arrival = std::move(arrivals_.front());
    arrivals_.pop_front();
    const auto place = under_way_.find(arrival.id);
    if (place == under_way_.end()) continue;
    const auto exchange = std::make_shared<Exchange>(*this, arrival);
    place->second = exchange;
    const Instant began = loop_.now();
    (arrival.handler ? arrival.handler : handler_)(exchange);
    // The longer share is for many quick requests. A slow one ends it.
    if (const Instant now = loop_.now(); now - began >= kRequestTimeInTurn) turn_ends_ = now;
  }
}

void Desk::post_soon(Shard& shard, Task task) {
  if (&shard.loop() == &loop_) return shard.post(std::move(task));
  if (!std::exchange(holds_back_, true)) loop_.at_end_of_turn(lifetime_.guard([this] { hand_over(); }));
  held_back_[shard.number()].first = &shard;
  held_back_[shard.number()].second.push_back(std::move(task));
}

void Desk::hand_over() {
  holds_back_ = false;
  for (auto& [shard, held] : held_back_) {
    if (held.empty()) continue;
    shard->post([tasks = std::exchange(held, {})] {
      for (const Task& task : tasks) task();
    });
  }
}

void Desk::abandon() {
  hand_over();
  for (const auto& [id, weak] : std::exchange(under_way_, {})) {
    if (const std::shared_ptr<Exchange> exchange = weak.lock()) exchange->abandon();
  }
}

}  // namespace relaymesh::io
