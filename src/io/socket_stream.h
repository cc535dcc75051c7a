#pragma once

#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "io/address.h"
#include "io/event_loop.h"
#include "io/stream.h"

namespace relaymesh::io {

struct SocketOptions {
  /// The most that the kernel holds unsent, beyond what is in flight. Zero leaves it to the kernel.
  int unsent_bytes = 0;
  /// The connection ends when sent bytes go unacknowledged for this long. Zero leaves it to the kernel.
  Duration unacknowledged_for{};
};

/// A TCP connection.
class SocketStream final : public Stream {
 public:
  SocketStream(EventLoop& loop, Descriptor accepted, SocketOptions options = {});
  /// Dials `host:port`. Writes wait for the connection, and a failure ends the stream.
  SocketStream(EventLoop& loop, const std::string& address, SocketOptions options = {});

  void set_listener(StreamListener& listener) override;
  void set_reading(bool on) override;
  Result<size_t> read(std::span<const MutableBytes> pieces) override;
  void write(Buffer bytes) override;
  bool writable() override;

  /// Written, and not yet with the kernel.
  [[nodiscard]] size_t unsent_bytes() const { return unsent_bytes_; }
  /// Another descriptor of the socket. Not valid until it is connected, or if the process has none left.
  [[nodiscard]] Descriptor duplicate() const;
  /// Ends this direction, once all that was written has left.
  void finish();
  /// Gives up the socket of a stream that has written nothing, and is of no more use.
  Descriptor release();

 private:
  void dial(Result<std::vector<SocketAddress>> addresses);
  void dial_next();
  void on_dial_ended();
  void adopt(Descriptor socket);
  void on_ready(bool readable, bool writable);
  void flush();
  void forget_sent(size_t bytes);
  void update_watch();
  void notify_if_writable();
  void report_dial_error();

  EventLoop& loop_;
  SocketOptions options_;
  StreamListener* listener_ = nullptr;
  Descriptor socket_;
  std::optional<Watch> watch_;

  std::vector<SocketAddress> untried_;
  std::optional<Error> dial_error_;
  bool connected_ = false;
  bool reading_ = false;

  std::vector<Buffer> unsent_;
  size_t unsent_bytes_ = 0;
  bool flush_due_ = false;
  bool blocked_ = false;  ///< The kernel took less than it was offered.
  bool finishing_ = false;
  bool owes_writable_ = false;
  int send_error_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
