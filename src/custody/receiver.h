#pragma once

#include "custody/stream_reader.h"

namespace relaymesh::custody {

/// The receiving side of one session, towards its sender: adds what arrives to the book, signs what is synced,
/// and answers questions.
class Receiver : public protocol::StreamSink {
 public:
  /// `on_change` follows every change that a reader may be waiting for.
  Receiver(Context& context, Book& book, Task on_change);

  void on_open(protocol::ReceiveChannel& channel) override;
  void on_close() override;
  void on_data(Buffer bytes) override;
  void on_question(ByteView question, std::function<void(Bytes)> answer) override;

  /// Batches through this one are synced, and may be released.
  [[nodiscard]] uint64_t durable() const { return durable_; }
  /// Whether all that the sender had when this gateway first heard from it is here.
  [[nodiscard]] bool caught_up() const { return caught_up_ && !context_.displaced; }
  [[nodiscard]] bool forked() const { return position_ && position_->forked; }
  [[nodiscard]] InboxStats stats() const;

  /// Syncs the book's changes, and tells the sender. `patience` is the store's.
  void commit(Duration patience = {});
  /// Looks whether a full inbox has room again.
  void tick();

 private:
  bool accept(StreamReader::Arrival arrival);
  void publish(uint64_t seq, uint64_t collected);
  void send_status();
  void take_position(const Position& position);
  void notice_change();
  [[nodiscard]] crypto::Signature sign(uint64_t seq) const;
  [[nodiscard]] Progress progress() const;
  [[nodiscard]] NamesAnswer names(const NamesQuestion& question) const;
  void fetch(const BytesQuestion& question, std::function<void(Bytes)> answer);

  Context& context_;
  Book& book_;
  Task on_change_;
  InboxStats stats_;

  uint64_t durable_;
  uint64_t durable_collected_;
  bool caught_up_ = false;
  std::optional<Position> position_;

  // These last as long as the channel.
  protocol::ReceiveChannel* channel_ = nullptr;
  std::optional<StreamReader> reader_;
  uint64_t position_round_ = 0;
  uint64_t once_collected_ = 0;

  // Each gathers what happens in one turn of the loop, so that a group costs one signature.
  Timer commit_timer_;
  Timer status_timer_;
  bool status_is_urgent_ = false;
};

}  // namespace relaymesh::custody
