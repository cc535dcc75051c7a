#pragma once

#include <map>

#include "protocol/back_off.h"
#include "protocol/lanes/lane_messages.h"

namespace relaymesh::protocol {

/// Gives each channel of a session what it would have from a transport of its own. One that stalls or aborts holds up
/// no other. While there is only the unnamed one, all passes through unchanged.
class Multiplexer final : public StreamSource {
 public:
  explicit Multiplexer(Runtime& runtime);
  ~Multiplexer() override;

  /// Null takes a named channel away. The unnamed one is set before the first handshake.
  void set_source(const std::string& channel, StreamSource* source);

  void on_open(SendChannel& transport) override;
  void on_close() override;
  void on_room() override;
  void on_status(ByteView status) override;

 private:
  class SendLane;
  struct Channel {
    StreamSource* source = nullptr;
    /// Null while it is closed.
    std::unique_ptr<SendLane> lane;
    BackOff rest{250ms, 8s};
  };
  /// All that lasts only as long as one handshake.
  struct Stream {
    SendChannel& transport;
    /// Written by lane zero while it was alone.
    uint64_t bare_bytes = 0;
    bool is_shared = false;
    /// The receiver has answered a lane, and so knows where frames begin. Until then lane zero's bytes are held.
    bool is_agreed = false;
    std::vector<Buffer> held;
    Lane next_lane = 0;
    /// Stamps. All news through the first is here, and there is some through the second.
    uint64_t heard = 0;
    uint64_t announced = 0;
    bool asks_for_news = false;
  };

  /// Closes the lanes that have ended, and opens those that are due.
  void tend();
  static void close(Channel& channel);
  void agree();
  void write_frames(Lane lane, Buffer bytes, bool is_instant);
  void take_bulletin(ByteView bytes);
  void await_status();

  Runtime& runtime_;
  std::map<std::string, Channel> channels_;
  std::unique_ptr<Stream> stream_;
  Timer tend_timer_;
};

}  // namespace relaymesh::protocol
