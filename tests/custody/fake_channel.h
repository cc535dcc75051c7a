#pragma once

#include <optional>

#include "base/runtime.h"
#include "protocol/channel.h"

namespace relaymesh::testing {

/// One channel, open for as long as it lives. It takes all the liberties that protocol/channel.h allows: it cuts
/// the stream anywhere, repeats and reorders questions, and skips statuses.
class FakeChannel : public protocol::SendChannel, public protocol::ReceiveChannel {
 public:
  static constexpr Duration kDelay = 20ms;

  FakeChannel(Runtime& runtime, protocol::StreamSource& source, protocol::StreamSink& sink);
  ~FakeChannel() override;

  [[nodiscard]] std::optional<crypto::PublicKey> receivers_key() const override { return keys.receiver; }
  [[nodiscard]] std::optional<crypto::PublicKey> senders_key() const override { return keys.sender; }
  [[nodiscard]] size_t room() const override { return window_bytes - std::min(window_bytes, unconsumed_bytes_); }
  void write(Buffer bytes, uint64_t following) override;
  void ask(Bytes question, size_t most_bytes, std::function<void(ByteView)> answered) override;
  void hurry() override { ++hurries; }
  void await_status(bool waiting) override { awaits_status = waiting; }
  void consumed(size_t bytes) override;
  void set_status(Bytes status, protocol::Urgency urgency) override;
  void abort(std::string_view cause) override { aborted = cause; }

  struct {
    std::optional<crypto::PublicKey> sender;
    std::optional<crypto::PublicKey> receiver;
  } keys;
  size_t window_bytes = 100'000;
  bool loses_statuses = false;
  bool loses_questions = false;
  /// Changes what is written, as a faulty sender would.
  std::function<Buffer(Buffer)> corrupt;

  std::optional<std::string> aborted;
  bool awaits_status = false;
  uint64_t hurries = 0;
  uint64_t questions = 0;
  uint64_t awaited_statuses = 0;
  uint64_t stream_bytes = 0;
  uint64_t answer_bytes = 0;
  uint64_t last_following = 0;

 private:
  void later(Duration delay, Task task);
  Duration some_delay() { return kDelay + Duration(runtime_.random().below(kDelay.count())); }

  Runtime& runtime_;
  protocol::StreamSource& source_;
  protocol::StreamSink& sink_;
  size_t unconsumed_bytes_ = 0;
  size_t open_questions_ = 0;
  Bytes status_;
  Timer status_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::testing
