#pragma once

#include "adversary/attacker.h"
#include "custody/messages.h"
#include "protocol/channel.h"

// The two ends of a session at a bank that forges history. While `forging` is false, each is the honest end that it
// wraps. A change takes effect with the next channel, which `restart` brings about.

namespace relaymesh::adversary {

/// Tries to get a signature for batches that it never sent, to mark the receiver's batches as collected, and to tie up
/// its disk and its control budget.
class ForgingSource final : public protocol::StreamSource {
 public:
  ForgingSource(Attacker& attacker, const bool& forging, protocol::StreamSource& honest, NodeId to)
      : attacker_(attacker), forging_(forging), honest_(honest), to_(to) {}

  void restart();

  void on_open(protocol::SendChannel& channel) override;
  void on_close() override;
  void on_room() override;
  void on_status(ByteView status) override;

 private:
  void keep_asking(uint64_t head_seq);
  void write_lie(const custody::HeadAnswer& receiver, const custody::Checkpoint& checkpoint);

  Attacker& attacker_;
  const bool& forging_;
  protocol::StreamSource& honest_;
  NodeId to_;
  protocol::SendChannel* channel_ = nullptr;
  bool is_honest_ = true;
  Timer next_lie_{attacker_.runtime, [this] { restart(); }};
};

/// Says that it holds batches which the sender never sent, and gives their names and bytes when asked.
class ForgingSink final : public protocol::StreamSink {
 public:
  ForgingSink(Attacker& attacker, const bool& forging, protocol::StreamSink& honest, NodeId from)
      : attacker_(attacker), forging_(forging), honest_(honest), from_(from) {}

  void restart();

  void on_open(protocol::ReceiveChannel& channel) override;
  void on_close() override;
  void on_data(Buffer bytes) override { honest_.on_data(std::move(bytes)); }
  void on_question(ByteView question, std::function<void(Bytes)> answer) override;

 private:
  Bytes false_head(custody::HeadAnswer head, const custody::Checkpoint& checkpoint);
  [[nodiscard]] Bytes false_names(const custody::NamesQuestion& question) const;

  Attacker& attacker_;
  const bool& forging_;
  protocol::StreamSink& honest_;
  NodeId from_;
  protocol::ReceiveChannel* channel_ = nullptr;
  /// It carries on from the true one.
  std::optional<custody::Chain> invented_;
  Timer next_lie_{attacker_.runtime, [this] { restart(); }};
};

}  // namespace relaymesh::adversary
