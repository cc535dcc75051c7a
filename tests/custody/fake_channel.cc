#include "custody/fake_channel.h"

#include <utility>

#include "base/channel_id.h"
#include "protocol/lanes/lane_messages.h"

namespace relaymesh::testing {

FakeChannel::FakeChannel(Runtime& runtime, protocol::StreamSource& source, protocol::StreamSink& sink)
    : runtime_(runtime), source_(source), sink_(sink), status_timer_(runtime, [this] {
        if (!loses_statuses) source_.on_status(status_);
      }) {
  sink.on_open(*this);
  source.on_open(*this);
}

FakeChannel::~FakeChannel() {
  source_.on_close();
  sink_.on_close();
}

void FakeChannel::later(Duration delay, Task task) {
  runtime_.schedule(runtime_.now() + delay, lifetime_.guard(std::move(task)));
}

void FakeChannel::write(Buffer bytes, uint64_t following) {
  if (corrupt) bytes = corrupt(bytes);
  unconsumed_bytes_ += bytes.size();
  stream_bytes += bytes.size();
  last_following = following;
  const size_t cut = runtime_.random().below(bytes.size() + 1);
  later(kDelay, [this, bytes, cut] {
    sink_.on_data(bytes.slice(0, cut));
    sink_.on_data(bytes.slice(cut));
  });
}

void FakeChannel::ask(Bytes question, size_t most_bytes, std::function<void(ByteView)> answered) {
  ++questions;
  if (loses_questions) return;
  const bool is_in_lane = protocol::is_about_lanes(question);
  RM_CHECK(++open_questions_ <= 16 * (is_in_lane ? kMaxChannels + 1 : 1) &&
           question.size() <= protocol::kMaxQuestionBytes);
  const auto answer = lifetime_.guard(
      [this, most_bytes, is_in_lane, answered, open = std::make_shared<bool>(true)](const Bytes& bytes) {
        RM_CHECK(bytes.size() <= most_bytes && most_bytes <= protocol::kMaxAnswerBytes + (is_in_lane ? 1 : 0));
        if (!std::exchange(*open, false)) return;
        answer_bytes += bytes.size();
        later(some_delay(), [this, answered, bytes] {
          --open_questions_;
          answered(bytes);
        });
      });
  for (const Duration delay : {some_delay(), 5 * some_delay()}) {
    later(delay, [this, question, answer] { sink_.on_question(question, answer); });
  }
}

void FakeChannel::consumed(size_t bytes) {
  later(kDelay, [this, bytes] {
    RM_CHECK(bytes <= unconsumed_bytes_);
    const bool was_full = room() == 0;
    unconsumed_bytes_ -= bytes;
    if (was_full && room() > 0) source_.on_room();
  });
}

void FakeChannel::set_status(Bytes status, protocol::Urgency urgency) {
  RM_CHECK(status.size() <= protocol::kMaxStatusBytes);
  status_ = std::move(status);
  awaited_statuses += urgency == protocol::Urgency::kAwaited ? 1 : 0;
  status_timer_.set_within(urgency >= protocol::Urgency::kUrgent ? kDelay : 1s);
}

}  // namespace relaymesh::testing
