#pragma once

#include <atomic>
#include <mutex>

#include "base/descriptor.h"
#include "io/address.h"
#include "link/datagrams.h"

namespace relaymesh::io {

/// The two ends of a flow of datagrams.
struct Flow {
  SocketAddress peer;
  SocketAddress local;
};

/// A node's listening socket, or one that is connected to one neighbour. Each of those has a buffer of its own and
/// hears only its own ICMP, so no neighbour or stranger can crowd out another. Any thread may send or read.
class UdpSocket : public std::enable_shared_from_this<UdpSocket> {
 public:
  /// What each socket asks for, both ways. The kernel doubles it, and packaging/sysctl.conf allows it.
  static constexpr int kWantedBufferBytes = 4 << 20;

  /// What has gone wrong since the last look.
  struct Trouble {
    int error = 0;           ///< `errno`, from ICMP or from this host's firewall or routes.
    bool too_large = false;  ///< The path's MTU has shrunk.
    bool refuses_trains =
        false;  ///< For the first time, datagrams that the interface refused together left one by one.
  };
  using Taker = std::function<void(const Arrival&, const Flow&)>;

  /// With `offload`, the kernel takes and gives several datagrams at once.
  static Result<std::shared_ptr<UdpSocket>> listen(const SocketAddress& local, bool offload);
  /// From a new port, on the host of `from` if there is one.
  static Result<std::shared_ptr<UdpSocket>> dial(const SocketAddress& peer, const std::optional<SocketAddress>& from,
                                                 bool offload);
  /// Takes a flow over from this listening socket, which then stays open for as long.
  Result<std::shared_ptr<UdpSocket>> accept(const Flow& flow) const;

  UdpSocket(Descriptor socket, bool offload);

  /// What does not fit the buffer is lost, as on any full link.
  void send(const Datagrams& datagrams);
  /// One datagram on a listening socket, from the address that the peer called.
  void reply(const Flow& flow, ByteView datagram) const;
  /// Reads a fair share of what waits. `now` is on the clock that arrivals are to be timed by.
  /// Returns whether that left the socket empty.
  bool read(const std::function<Instant()>& now, const Taker& take);
  /// Where this thread's reads land, and so in the cache. It is free for other use between reads.
  static const Buffer& warm_room();

  [[nodiscard]] const Descriptor& descriptor() const { return socket_; }
  /// The peer of a listening socket is empty.
  [[nodiscard]] const Flow& flow() const { return flow_; }
  [[nodiscard]] size_t ip_udp_bytes() const { return flow_.peer.host().size() == 4 ? kIpv4UdpBytes : kIpv6UdpBytes; }
  /// As far as the kernel knows, or last knew if it has no route just now.
  [[nodiscard]] size_t mtu() const;
  [[nodiscard]] size_t receive_buffer_bytes() const;
  [[nodiscard]] size_t send_buffer_bytes() const;

  [[nodiscard]] bool has_trouble() const { return troubled_; }
  Trouble take_trouble();
  /// Datagrams that found either buffer full since the last call.
  uint64_t take_drops() { return drops_.exchange(0); }

 private:
  static Result<std::shared_ptr<UdpSocket>> open(int family, bool offload);
  Status connect(const SocketAddress& peer);
  [[nodiscard]] int option(int level, int name) const;
  /// Returns `errno`.
  [[nodiscard]] int send_once(ByteView bytes, size_t each);
  void note_error(int error, size_t datagrams);

  std::shared_ptr<const UdpSocket> listening_;
  Descriptor socket_;
  Flow flow_;
  bool offload_;
  bool connected_ = false;
  std::mutex reading_;
  uint32_t kernel_drops_ = 0;
  /// Of the wall clock over that of arrivals.
  std::optional<Duration> lead_when_empty_;
  bool segments_;
  std::atomic<bool> troubled_ = false;
  std::atomic<int> error_ = 0;
  std::atomic<bool> too_large_ = false;
  std::atomic<bool> refuses_trains_ = false;
  std::atomic<bool> has_refused_train_ = false;
  mutable std::atomic<int> mtu_ = 0;
  std::atomic<uint64_t> drops_ = 0;
};

}  // namespace relaymesh::io
