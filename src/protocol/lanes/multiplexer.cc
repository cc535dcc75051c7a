#include "protocol/lanes/multiplexer.h"

#include <algorithm>
#include <utility>

#include "base/channel_id.h"
#include "planner/instant.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

class Multiplexer::SendLane final : public SendChannel {
 public:
  using Answered = std::function<void(ByteView)>;

  SendLane(Multiplexer& owner, std::string channel, StreamSource& source)
      : owner_(owner), stream_(*owner.stream_), channel_(std::move(channel)), source_(source) {}

  [[nodiscard]] std::optional<crypto::PublicKey> receivers_key() const override {
    return stream_.transport.receivers_key();
  }
  [[nodiscard]] size_t room() const override {
    if (!stream_.is_shared) return stream_.transport.room();
    return stream_.is_agreed && is_open() ? stream_.transport.room_in(number_) : 0;
  }
  void write(Buffer bytes, uint64_t following) override {
    following_ = following;
    if (!stream_.is_shared) {
      stream_.bare_bytes += bytes.size();
      stream_.transport.write(std::move(bytes), following);
    } else if (!stream_.is_agreed) {
      // Any other lane has had no room.
      RM_CHECK(number_ == 0);
      stream_.held.push_back(std::move(bytes));
    } else if (!has_ended()) {
      const bool is_small = bytes.size() + following <= planner::kMostInstantBytes;
      const bool is_instant = stream_.transport.is_instant(channel_);
      if (is_instant && !is_small) stream_.transport.hurry();
      owner_.write_frames(number_, std::move(bytes), is_instant && is_small);
    }
  }
  bool before_leaving(const Task& task) override {
    before_leaving_ = task;
    return stream_.transport.before_leaving([&owner = owner_] {
      for (auto& [name, channel] : owner.channels_) {
        if (channel.lane && channel.lane->before_leaving_) std::exchange(channel.lane->before_leaving_, {})();
      }
    });
  }
  void hurry() override {
    // A small instant batch leaves by itself, and the other lanes' may go on waiting.
    if (!stream_.transport.is_instant(channel_)) stream_.transport.hurry();
  }
  void ask(Bytes question, size_t answer_bytes, Answered answered) override {
    pass_on(&SendChannel::ask, std::move(question), answer_bytes, std::move(answered));
  }
  void fetch(Bytes question, size_t answer_bytes, Answered answered) override {
    pass_on(&SendChannel::fetch, std::move(question), answer_bytes, std::move(answered));
  }
  void await_status(bool waiting) override {
    awaits_status_ = waiting;
    owner_.await_status();
  }
  void abort(std::string_view cause) override {
    if (!stream_.is_shared) return stream_.transport.abort(cause);
    state_ = LaneNews::State::kAborted;
    lifetime_.renew();
    stream_.transport.drop_frames(number_);
    owner_.tend_timer_.set_within(0us);
  }
  void reopen(std::string_view cause) override {
    if (!stream_.is_shared) return stream_.transport.reopen(cause);
    owner_.channels_.at(channel_).rest.reset();
    abort(cause);
  }

  [[nodiscard]] Lane number() const { return number_; }
  [[nodiscard]] bool is_open() const { return state_ == LaneNews::State::kOpen; }
  [[nodiscard]] bool has_ended() const { return state_ == LaneNews::State::kAborted; }
  [[nodiscard]] bool awaits_status() const { return awaits_status_ || state_ == LaneNews::State::kStalled; }
  [[nodiscard]] uint64_t following() const { return is_open() ? following_ : 0; }

  void take(const LaneNews& news) {
    if (has_ended() || news.stamp <= stamp_) return;
    stamp_ = news.stamp;
    if (news.state == LaneNews::State::kAborted) return on_refused(news.bytes);
    const bool has_changed = std::exchange(state_, news.state) != news.state;
    if (!news.bytes.empty()) source_.on_status(news.bytes);
    if (has_changed) owner_.await_status();
    if (has_changed && is_open()) source_.on_room();
  }

 private:
  void pass_on(void (SendChannel::*send)(Bytes, size_t, Answered), Bytes question, size_t answer_bytes,
               Answered answered) {
    if (!stream_.is_shared)
      return (stream_.transport.*send)(std::move(question), answer_bytes, lifetime_.guard(std::move(answered)));
    if (has_ended()) return;
    auto take = lifetime_.guard([this, answered = std::move(answered)](const LaneAnswer& answer) {
      answer.is_refused ? on_refused(answer.bytes) : answered(answer.bytes);
    });
    (stream_.transport.*send)(encode(LaneQuestion{stream_.bare_bytes, number_, channel_, std::move(question)}),
                              std::max(answer_bytes, kMaxStatusBytes) + 1,
                              [&owner = owner_, take = std::move(take)](ByteView answer) mutable {
                                owner.agree();
                                take(decode_lane_answer(answer));
                              });
  }

  void on_refused(ByteView cause) {
    source_.on_refused(wire::printable_cause(as_text(cause)));
    abort({});
  }

  Multiplexer& owner_;
  Stream& stream_;
  std::string channel_;
  StreamSource& source_;
  Lane number_ = stream_.next_lane++;
  LaneNews::State state_ = LaneNews::State::kOpen;
  uint64_t stamp_ = 0;
  uint64_t following_ = 0;
  bool awaits_status_ = false;
  Task before_leaving_;
  Lifetime lifetime_;
};

Multiplexer::Multiplexer(Runtime& runtime) : runtime_(runtime), tend_timer_(runtime, [this] { tend(); }) {}

Multiplexer::~Multiplexer() = default;

void Multiplexer::set_source(const std::string& channel, StreamSource* source) {
  Channel& known = channels_[channel];
  if (known.source == source) return;
  close(known);
  known = {.source = source};
  if (stream_) tend_timer_.set_within(0us);
}

void Multiplexer::on_open(SendChannel& transport) {
  on_close();
  stream_.reset(new Stream{transport});
  for (auto& [name, channel] : channels_) channel.rest.end(runtime_.now());
  tend();
}

void Multiplexer::on_close() {
  for (auto& [name, channel] : channels_) close(channel);
  stream_.reset();
  tend_timer_.cancel();
}

void Multiplexer::close(Channel& channel) {
  if (channel.lane) channel.source->on_close();
  channel.lane.reset();
}

void Multiplexer::tend() {
  for (const auto& [name, channel] : channels_) stream_->is_shared |= !name.empty() && channel.source != nullptr;
  for (auto& [name, channel] : channels_) {
    if (channel.lane && channel.lane->has_ended()) {
      close(channel);
      channel.rest.start(runtime_.now());
    }
    if (channel.lane || channel.source == nullptr) continue;
    if (channel.rest.is_on(runtime_.now())) {
      tend_timer_.set_by(channel.rest.until());
    } else {
      channel.lane = std::make_unique<SendLane>(*this, name, *channel.source);
      channel.source->on_open(*channel.lane);
    }
  }
  if (stream_->is_shared) await_status();
}

void Multiplexer::agree() {
  if (std::exchange(stream_->is_agreed, true)) return;
  for (Buffer& bytes : std::exchange(stream_->held, {})) write_frames(0, std::move(bytes), false);
  on_room();
}

void Multiplexer::write_frames(Lane lane, Buffer bytes, bool is_instant) {
  uint64_t following = 0;
  for (const auto& [name, channel] : channels_) following += channel.lane ? channel.lane->following() : 0;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxLaneFrameBytes);
    stream_->transport.write_frame(
        {lane, Buffer::copy_of(encode(LaneHeader{lane, size})), bytes.slice(0, size), is_instant},
        following + bytes.size() - size);
    bytes = bytes.slice(size);
  }
}

void Multiplexer::on_room() {
  for (auto& [name, channel] : channels_) {
    if (channel.lane && channel.lane->is_open()) channel.source->on_room();
  }
}

void Multiplexer::await_status() {
  stream_->transport.await_status(std::ranges::any_of(
      channels_, [](const auto& entry) { return entry.second.lane && entry.second.lane->awaits_status(); }));
}

void Multiplexer::on_status(ByteView status) {
  if (stream_ && stream_->is_shared && is_about_lanes(status)) return take_bulletin(status);
  const Channel& unnamed = channels_.at("");
  if (unnamed.lane && unnamed.lane->number() == 0 && stream_->announced == 0) unnamed.source->on_status(status);
}

void Multiplexer::take_bulletin(ByteView bytes) {
  const std::optional<Bulletin> bulletin = decode_bulletin(bytes);
  if (!bulletin) return stream_->transport.abort("the receiver sent news that this release cannot read");
  if (bulletin->after <= stream_->heard) stream_->heard = std::max(stream_->heard, bulletin->through);
  stream_->announced = std::max(stream_->announced, bulletin->through);
  for (const LaneNews& news : bulletin->lanes) {
    for (auto& [name, channel] : channels_) {
      if (channel.lane && channel.lane->number() == news.lane) channel.lane->take(news);
    }
  }
  if (stream_->heard >= stream_->announced || std::exchange(stream_->asks_for_news, true)) return;
  stream_->transport.ask(encode(NewsQuestion{stream_->heard}),
                         (kMaxChannels + 1) * (kMaxStatusBytes + kMaxLaneOverheadBytes), [this](ByteView answer) {
                           stream_->asks_for_news = false;
                           take_bulletin(answer);
                         });
}

}  // namespace relaymesh::protocol
