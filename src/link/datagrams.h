#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/runtime.h"

namespace relaymesh::io {

/// What IPv4 and UDP add to each datagram.
inline constexpr size_t kIpv4UdpBytes = 28;
inline constexpr size_t kIpv6UdpBytes = 48;
inline constexpr size_t kMaxDatagramBytes = 65535 - kIpv6UdpBytes;
/// The link's own header and tag, in each datagram.
inline constexpr size_t kPacketOverheadBytes = 12;

/// One or more UDP payloads end to end, as the kernel takes them in one call. All but the last have `each` bytes.
struct Datagrams {
  Buffer bytes;
  size_t each = 0;

  static Datagrams one(Buffer bytes) {
    const size_t size = bytes.size();
    return {std::move(bytes), size};
  }
  [[nodiscard]] size_t count() const { return (bytes.size() + each - 1) / each; }
  [[nodiscard]] Buffer at(size_t i) const { return bytes.slice(i * each, std::min(each, bytes.size() - i * each)); }
};

/// The same as they are read. The bytes last only for the call that is given them.
struct Arrival {
  ByteView bytes;
  size_t each = 0;
  Instant time;  ///< When they reached this machine. A shaper may hand them over ahead of that.

  [[nodiscard]] ByteView first() const { return bytes.first(std::min(each, bytes.size())); }
  ByteView take_first() {
    const ByteView taken = first();
    bytes = bytes.subspan(taken.size());
    return taken;
  }
};

/// Stands between a node's links and their sockets, to play a network at either end. It outlives the links, and may
/// call the functions that it is given on the loop's thread at any time, any number of times, even after they are gone.
class DatagramShaper {
 public:
  /// Hands datagrams to the socket that they were meant for, and keeps that socket open.
  using Deliver = std::function<void(const Datagrams&)>;
  /// Hands datagrams to the link that they came for.
  using Accept = std::function<void(const Arrival&)>;
  /// Reads a link's socket. Returns false if that has gone.
  using Read = std::function<bool()>;

  virtual ~DatagramShaper() = default;

  /// Takes all that the node sends to the neighbour, handshakes included. It is already paced at the map's rate.
  /// The bytes may be overwritten after the call.
  virtual void send(NodeId /*neighbour*/, const Datagrams& datagrams, const Deliver& deliver) { deliver(datagrams); }
  /// Takes all that the node reads from the neighbour.
  virtual void receive(NodeId /*neighbour*/, const Arrival& arrival, const Accept& accept) { accept(arrival); }
  /// The link needs nothing more from the neighbour before `until`. Returns when its socket must next be read.
  virtual Instant rest(NodeId /*neighbour*/, Instant until) { return until; }
  /// Whether it knows when a link's socket, which holds so much, needs reading. It then calls `read` at those times.
  virtual bool calls_to_read(NodeId /*neighbour*/, size_t /*buffer_bytes*/, Read /*read*/) { return false; }
  /// One for a link thread to use in its place while that runs a link. With none, links stay on the loop.
  [[nodiscard]] virtual std::unique_ptr<DatagramShaper> for_thread(Runtime& /*thread*/) { return nullptr; }
  /// The largest IP packet that the node's interface to the neighbour takes, where that is less than the real one's.
  [[nodiscard]] virtual size_t mtu(NodeId /*neighbour*/) const { return 65535; }
};

}  // namespace relaymesh::io
