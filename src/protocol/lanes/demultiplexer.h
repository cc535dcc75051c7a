#pragma once

#include <map>

#include "protocol/lanes/lane_messages.h"
#include "protocol/shared_budget.h"

namespace relaymesh::protocol {

/// The receiving end of a `Multiplexer`.
///
/// When a lane stalls, its sender is told to pause it. What was already on its way would use up the session's credit,
/// so it is *parked*: the transport counts it as consumed, and `parking` as held. Only if that budget is spent does a
/// stalled lane hold up the others.
class Demultiplexer final : public StreamSink {
 public:
  Demultiplexer(Runtime& runtime, SharedBudget& parking);
  ~Demultiplexer() override;

  /// Null takes a named channel away. The unnamed one is set before the first handshake.
  void set_sink(const std::string& channel, StreamSink* sink);

  void on_open(ReceiveChannel& transport) override;
  void on_close() override;
  void on_data(Buffer bytes) override;
  bool on_frames(const Buffer& frames) override;
  void on_question(ByteView bytes, std::function<void(Bytes)> answer) override;

 private:
  class ReceiveLane;
  struct Channel {
    StreamSink* sink = nullptr;
    /// Its newest in this handshake, which may have ended.
    std::unique_ptr<ReceiveLane> lane;
  };
  /// What has come of the next header, and what is to come of the last one's frame.
  struct Framing {
    Bytes header;
    LaneHeader frame;

    /// False if no header is so long.
    bool take_header_byte(uint8_t byte);
  };
  /// All that lasts only as long as one handshake.
  struct Stream {
    ReceiveChannel& transport;
    bool is_shared = false;
    uint64_t bare_bytes = 0;
    uint64_t framed_from = UINT64_MAX;
    Framing framing;
    uint64_t stamp = 0;
  };

  void hand_out(Buffer bytes, Framing& framing);
  /// Null if it has ended, or never opened.
  [[nodiscard]] ReceiveLane* find_open(Lane number) const;
  void take_question(const LaneQuestion& question, const std::function<void(Bytes)>& answer);
  void announce(Urgency urgency);
  /// The newest first.
  [[nodiscard]] std::vector<const ReceiveLane*> lanes_changed_after(uint64_t stamp) const;
  void close_aborted();

  Runtime& runtime_;
  SharedBudget::Share parking_;
  uint64_t parked_bytes_ = 0;
  std::map<std::string, Channel> channels_;
  std::unique_ptr<Stream> stream_;
  Timer close_timer_;
};

}  // namespace relaymesh::protocol
