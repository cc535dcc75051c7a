#pragma once

#include "protocol/channel.h"
#include "simulator/log.h"
#include "support/stream_pattern.h"

namespace relaymesh::simulator {

/// Both ends of one session, with a checked stream of bytes in place of batches.
class Stream : public protocol::StreamSource, public protocol::StreamSink {
 public:
  explicit Stream(Log& log) : log_(log) {}

  void offer(uint64_t bytes) {
    offered_ += bytes;
    on_room();
  }
  [[nodiscard]] uint64_t delivered() const { return delivered_; }
  [[nodiscard]] uint64_t backlog() const { return offered_ - delivered_; }

 private:
  void on_open(protocol::SendChannel& channel) override {
    sending_ = &channel;
    on_room();
  }
  void on_open(protocol::ReceiveChannel& channel) override { receiving_ = &channel; }
  void on_close() override {
    sending_ = nullptr;
    log_.demand(false, Property::kProgress, "a session shook hands again, though no gateway restarted");
  }
  void on_room() override {
    while (sending_ != nullptr && written_ < offered_ && sending_->room() > 0) {
      const Buffer piece = testing::stream_at(written_, offered_ - written_);
      written_ += piece.size();
      sending_->write(piece, offered_ - written_);
    }
  }
  void on_data(Buffer bytes) override {
    log_.demand(testing::is_stream_at(delivered_, bytes.view()), Property::kExactness, "a stream was altered");
    delivered_ += bytes.size();
    receiving_->consumed(bytes.size());
  }
  void on_status(ByteView /*status*/) override {}
  void on_question(ByteView /*question*/, std::function<void(Bytes)> /*answer*/) override {}

  Log& log_;
  protocol::SendChannel* sending_ = nullptr;
  protocol::ReceiveChannel* receiving_ = nullptr;
  uint64_t offered_ = 0;
  uint64_t written_ = 0;
  uint64_t delivered_ = 0;
};

}  // namespace relaymesh::simulator
