#include "protocol/lanes/demultiplexer.h"

#include "base/channel_id.h"
#include "wire/messages.h"

namespace relaymesh::protocol {
namespace {

/// A status may be skipped, so later ones repeat its news for this long. The sender asks for any that it still missed.
constexpr Duration kRepeatFor = 200ms;
constexpr std::string_view kNoSuchChannel = "its map does not list this channel";
/// Each opening costs a sync. An honest sender rests for longer.
constexpr Duration kLeastLaneLife = 100ms;
constexpr size_t kLeastMeanPieceBytes = 4096;

/// One lane's pieces of a buffer, or a copy of them. A lane may keep them for long, and credit counts only their bytes:
/// not the rest of the buffer that they would keep in memory, nor what each piece costs.
std::vector<Buffer> worth_keeping(std::vector<Buffer> pieces, size_t whole_bytes) {
  const size_t bytes = size_of(pieces);
  if (bytes >= whole_bytes / 2 && bytes / pieces.size() >= kLeastMeanPieceBytes) return pieces;
  return {pieces.size() == 1 ? Buffer::copy_of(pieces.front().view()) : flatten(pieces)};
}

}  // namespace

class Demultiplexer::ReceiveLane final : public ReceiveChannel {
 public:
  ReceiveLane(Demultiplexer& owner, Lane number, StreamSink& sink)
      : owner_(owner), stream_(*owner.stream_), sink_(&sink), news_{.lane = number} {}

  [[nodiscard]] std::optional<crypto::PublicKey> senders_key() const override {
    return stream_.transport.senders_key();
  }
  void consumed(size_t bytes) override {
    unconsumed_bytes_ -= bytes;
    const size_t unparked = std::min(bytes, parked_bytes_);
    park(parked_bytes_ - unparked);
    if (bytes > unparked) stream_.transport.consumed(bytes - unparked);
    if (news_.state == LaneNews::State::kStalled && unconsumed_bytes_ == 0) change(LaneNews::State::kOpen);
  }
  void stall() override {
    if (has_ended() || unconsumed_bytes_ == 0 || !stream_.is_shared) return;
    const uint64_t most = owner_.parking_.most_bytes();
    const size_t more = std::min(unconsumed_bytes_ - parked_bytes_, most - std::min(most, owner_.parked_bytes_));
    park(parked_bytes_ + more);
    if (more > 0) stream_.transport.consumed(more);
    if (news_.state == LaneNews::State::kOpen) change(LaneNews::State::kStalled);
  }
  void set_status(Bytes status, Urgency urgency) override {
    if (has_ended()) return;
    news_.bytes = status;
    stream_.is_shared ? change(news_.state, urgency) : stream_.transport.set_status(std::move(status), urgency);
  }
  void abort(std::string_view cause) override {
    if (!stream_.is_shared) return stream_.transport.abort(cause);
    if (has_ended()) return;
    news_.bytes = to_bytes(as_bytes(wire::printable_cause(cause)));
    change(LaneNews::State::kAborted);
    lifetime_.renew();
    owner_.close_timer_.set_within(0us);
  }

  [[nodiscard]] const LaneNews& news() const { return news_; }
  [[nodiscard]] Instant opened_at() const { return opened_at_; }
  [[nodiscard]] Instant changed_at() const { return changed_at_; }
  [[nodiscard]] bool has_ended() const { return news_.state == LaneNews::State::kAborted; }

  void on_data(Buffer bytes) {
    unconsumed_bytes_ += bytes.size();
    sink_->on_data(std::move(bytes));
  }
  void on_question(ByteView question, std::function<void(Bytes)> answer) {
    sink_->on_question(question, lifetime_.guard(std::move(answer)));
  }
  /// Returns the bytes that the transport still counts as unconsumed.
  size_t close() {
    if (sink_ != nullptr) std::exchange(sink_, nullptr)->on_close();
    const size_t dropped = std::exchange(unconsumed_bytes_, 0) - parked_bytes_;
    park(0);
    return dropped;
  }
  void close_and_release() {
    if (const size_t dropped = close(); dropped > 0) stream_.transport.consumed(dropped);
  }
  void change(LaneNews::State state, Urgency urgency = Urgency::kUrgent) {
    news_.state = state;
    news_.stamp = ++stream_.stamp;
    changed_at_ = owner_.runtime_.now();
    owner_.announce(urgency);
  }

 private:
  void park(size_t bytes) {
    owner_.parked_bytes_ -= std::exchange(parked_bytes_, bytes);
    owner_.parking_.hold(owner_.parked_bytes_ += bytes);
  }

  Demultiplexer& owner_;
  Stream& stream_;
  /// Null once it is closed.
  StreamSink* sink_;
  LaneNews news_;
  Instant opened_at_ = owner_.runtime_.now();
  Instant changed_at_;
  size_t unconsumed_bytes_ = 0;
  /// The first of those.
  size_t parked_bytes_ = 0;
  Lifetime lifetime_;
};

Demultiplexer::Demultiplexer(Runtime& runtime, SharedBudget& parking)
    : runtime_(runtime), parking_(parking), close_timer_(runtime, [this] { close_aborted(); }) {}

Demultiplexer::~Demultiplexer() = default;

void Demultiplexer::set_sink(const std::string& channel, StreamSink* sink) {
  Channel& known = channels_[channel];
  if (std::exchange(known.sink, sink) != sink && known.lane) known.lane->abort(kNoSuchChannel);
}

void Demultiplexer::on_open(ReceiveChannel& transport) {
  on_close();
  stream_.reset(new Stream{transport});
  Channel& unnamed = channels_.at("");
  unnamed.lane = std::make_unique<ReceiveLane>(*this, 0, *unnamed.sink);
  unnamed.sink->on_open(*unnamed.lane);
}

void Demultiplexer::on_close() {
  for (auto& [name, channel] : channels_) {
    if (channel.lane) channel.lane->close();
    channel.lane.reset();
  }
  stream_.reset();
}

void Demultiplexer::close_aborted() {
  for (auto& [name, channel] : channels_) {
    if (channel.lane && channel.lane->has_ended()) channel.lane->close_and_release();
  }
}

void Demultiplexer::on_data(Buffer bytes) {
  if (!stream_) return;
  if (!stream_->is_shared) {
    stream_->bare_bytes += bytes.size();
    return channels_.begin()->second.lane->on_data(std::move(bytes));
  }
  if (stream_->bare_bytes < stream_->framed_from) {
    stream_->framing.frame = {0, std::min<uint64_t>(bytes.size(), stream_->framed_from - stream_->bare_bytes)};
    stream_->bare_bytes += stream_->framing.frame.bytes;
  }
  hand_out(std::move(bytes), stream_->framing);
}

bool Demultiplexer::on_frames(const Buffer& frames) {
  if (!stream_ || !stream_->is_shared) return false;
  Framing apart;
  hand_out(frames, apart);
  return true;
}

void Demultiplexer::hand_out(Buffer bytes, Framing& framing) {
  std::map<Lane, std::vector<Buffer>> pieces;
  const size_t whole_bytes = bytes.size();
  size_t dropped_bytes = whole_bytes;
  while (!bytes.empty()) {
    LaneHeader& frame = framing.frame;
    if (const size_t size = std::min(bytes.size(), frame.bytes); size > 0) {
      if (find_open(frame.lane) != nullptr) pieces[frame.lane].push_back(bytes.slice(0, size));
      frame.bytes -= size;
      bytes = bytes.slice(size);
    } else if (framing.take_header_byte(bytes.view().front())) {
      bytes = bytes.slice(1);
    } else {
      return stream_->transport.abort("the stream holds a frame that this release cannot read");
    }
  }
  for (auto& [number, own] : pieces) {
    for (Buffer& piece : worth_keeping(std::move(own), whole_bytes)) {
      ReceiveLane* lane = find_open(number);
      if (lane == nullptr) break;
      dropped_bytes -= piece.size();
      lane->on_data(std::move(piece));
    }
  }
  if (dropped_bytes > 0) stream_->transport.consumed(dropped_bytes);
}

bool Demultiplexer::Framing::take_header_byte(uint8_t byte) {
  if (header.size() == kMaxLaneHeaderBytes) return false;
  header.push_back(byte);
  Reader reader(header);
  if (const LaneHeader next = read_lane_header(reader); reader.ok()) {
    frame = next;
    header.clear();
  }
  return true;
}

Demultiplexer::ReceiveLane* Demultiplexer::find_open(Lane number) const {
  for (const auto& [name, channel] : channels_) {
    if (channel.lane && channel.lane->news().lane == number && !channel.lane->has_ended()) return channel.lane.get();
  }
  return nullptr;
}

void Demultiplexer::on_question(ByteView bytes, std::function<void(Bytes)> answer) {
  if (!stream_) return;
  if (!is_about_lanes(bytes)) {
    ReceiveLane& lane = *channels_.at("").lane;
    // The sender has closed lane zero and will not read this answer, but its transport asks until it has one.
    if (lane.news().lane > 0) return answer({});
    if (!lane.has_ended()) lane.on_question(bytes, std::move(answer));
    return;
  }
  const auto question = decode_lane_question(bytes);
  if (!question) return stream_->transport.abort("a question came that this release cannot read");
  if (const auto* of_lane = std::get_if<LaneQuestion>(&*question)) return take_question(*of_lane, answer);
  // Channels that have left the map have news too, so there may be more than one answer holds.
  Bulletin bulletin{std::get<NewsQuestion>(*question).after, stream_->stamp};
  const std::vector<const ReceiveLane*> changed = lanes_changed_after(bulletin.after);
  for (const ReceiveLane* lane : std::span(changed).last(std::min(changed.size(), kMaxChannels + 1)))
    bulletin.lanes.push_back(lane->news());
  if (bulletin.lanes.size() < changed.size()) bulletin.through = bulletin.lanes.front().stamp;
  answer(encode(bulletin));
}

void Demultiplexer::take_question(const LaneQuestion& question, const std::function<void(Bytes)>& answer) {
  if (!std::exchange(stream_->is_shared, true)) {
    stream_->framed_from = question.framed_from;
    // Its last status may not have arrived.
    if (ReceiveLane& first = *channels_.at("").lane; !first.news().bytes.empty()) first.change(LaneNews::State::kOpen);
  }
  const auto refuse = [&](ByteView cause) { answer(encode(LaneAnswer{true, to_bytes(cause)})); };
  const auto found = channels_.find(question.channel);
  if (found == channels_.end() || found->second.sink == nullptr) return refuse(as_bytes(kNoSuchChannel));
  Channel& channel = found->second;
  if (!channel.lane || channel.lane->news().lane < question.lane) {
    if (channel.lane && runtime_.now() < channel.lane->opened_at() + kLeastLaneLife) return;
    if (channel.lane) channel.lane->close_and_release();
    channel.lane = std::make_unique<ReceiveLane>(*this, question.lane, *channel.sink);
    channel.sink->on_open(*channel.lane);
  }
  if (channel.lane->news().lane > question.lane) return refuse({});
  if (channel.lane->has_ended()) return refuse(channel.lane->news().bytes);
  channel.lane->on_question(question.question, [answer](Bytes bytes) {
    answer(encode(LaneAnswer{false, std::move(bytes)}));
  });
}

std::vector<const Demultiplexer::ReceiveLane*> Demultiplexer::lanes_changed_after(uint64_t stamp) const {
  std::vector<const ReceiveLane*> lanes;
  for (const auto& [name, channel] : channels_) {
    if (channel.lane && channel.lane->news().stamp > stamp) lanes.push_back(channel.lane.get());
  }
  std::ranges::sort(lanes, std::greater(), [](const ReceiveLane* lane) { return lane->news().stamp; });
  return lanes;
}

void Demultiplexer::announce(Urgency urgency) {
  constexpr size_t kMostNumbersBytes = 24;
  Bulletin bulletin{.through = stream_->stamp};
  size_t bytes = kMostNumbersBytes;
  for (const ReceiveLane* lane : lanes_changed_after(0)) {
    bytes += kMostNumbersBytes + lane->news().bytes.size();
    if (bytes > kMaxStatusBytes || lane->changed_at() + kRepeatFor < runtime_.now()) {
      bulletin.after = lane->news().stamp;
      break;
    }
    bulletin.lanes.push_back(lane->news());
  }
  stream_->transport.set_status(encode(bulletin), urgency);
}

}  // namespace relaymesh::protocol
