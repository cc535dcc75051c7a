#pragma once

#include "link/commons.h"

namespace relaymesh::io {

/// One flow to a neighbour: a connected socket that one loop reads, with the shaper before it.
class Path {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Either may destroy the path.
    virtual void on_arrival(const Arrival& arrival, const Flow& flow) = 0;
    /// The socket has been read, and may have trouble to report.
    virtual void on_read() = 0;
  };

  /// What the paths of one thread share.
  struct Host {
    EventLoop& loop;
    DatagramShaper* shaper;
    const UdpSocket::Taker& on_stranger;
  };

  /// The listener outlives any call to it.
  Path(Host host, NodeId neighbour, std::shared_ptr<UdpSocket> socket, Listener& listener);
  Path(LinkCommons& commons, NodeId neighbour, std::shared_ptr<UdpSocket> socket, Listener& listener)
      : Path(Host{commons.loop, commons.shaper, commons.on_stranger}, neighbour, std::move(socket), listener) {}

  void send(const Datagrams& datagrams);
  /// Leaves the socket unread until then, so that one wake-up takes all that comes meanwhile. A shaper may know that
  /// it can be left for longer. It is never left for more than `longest`.
  void rest(Instant until, Duration longest);
  /// Reads the socket now, unless that was done a moment ago. The listener may destroy the path.
  void catch_up();
  /// Leaves the reading to another thread's path, or takes it up again.
  void set_lent(bool lent);
  /// All that came before this has been read. `Instant::max()` if the last read left nothing.
  [[nodiscard]] Instant read_until() const { return read_until_; }
  [[nodiscard]] UdpSocket& socket() const { return *socket_; }
  [[nodiscard]] const std::shared_ptr<UdpSocket>& shared_socket() const { return socket_; }
  [[nodiscard]] NodeId neighbour() const { return neighbour_; }
  [[nodiscard]] size_t mtu() const;
  [[nodiscard]] bool carries(const Flow& flow) const {
    return flow.peer == socket_->flow().peer && flow.local.port() == socket_->flow().local.port();
  }

 private:
  enum class Reading : uint8_t { kUndecided, kWhenReady, kWhenCalled };

  void read();
  void offer_reading_to_shaper();

  Host host_;
  NodeId neighbour_;
  std::shared_ptr<UdpSocket> socket_;
  Listener& listener_;
  Watch watch_;
  Reading reading_ = Reading::kUndecided;
  bool is_lent_ = false;
  Timer rest_timer_;
  Instant emptied_;
  Instant read_until_ = Instant::max();
  DatagramShaper::Deliver deliver_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace relaymesh::io
