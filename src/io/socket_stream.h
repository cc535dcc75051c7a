#pragma once

#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "io/name_lookup.h"
#include "io/stream.h"

namespace relaymesh::io {

struct SocketOptions {
  /// The connection ends when sent bytes go unacknowledged for this long. Zero leaves it to the kernel.
  Duration unacknowledged_for{};
  /// The kernel takes no more while this many bytes have yet to leave it. Zero is no limit but its buffer.
  int most_unsent_bytes = 0;
  Watch::Urgency urgency = Watch::Urgency::kUsual;  ///< Once it is connected.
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

  /// Ends this direction, once all that was written has left.
  void finish();
  /// How long the other end has taken nothing of what is written. Nothing if it has taken it all.
  [[nodiscard]] std::optional<Duration> stalled_for() const;

 private:
  void dial(Result<std::vector<SocketAddress>> addresses);
  void dial_next();
  void on_dial_ended();
  void adopt(Descriptor socket);
  void watch(const Descriptor& socket);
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

  std::optional<NameLookup> lookup_;
  std::vector<SocketAddress> untried_;
  Timer next_address_{loop_, [this] { dial_next(); }};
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
