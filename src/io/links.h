#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/stream.h"
#include "network/map.h"
#include "wire/link.h"

namespace relaymesh::io {

/// Puts something between a link's security and its socket. Every byte that the node writes to the neighbour
/// passes through the result, and every byte that it reads but for an accepted connection's preamble. It may keep
/// the socket after the links are destroyed.
using StreamWrapper =
    std::function<std::unique_ptr<Stream>(EventLoop& loop, NodeId neighbour, std::unique_ptr<Stream> socket)>;

struct LinkOptions {
  /// `host:port` to listen on. If empty, the node's address in the map.
  std::string listen;
  StreamWrapper wrap_stream;
  /// Threads that take over the sending on fast links. With none the loop does it all, which takes least CPU.
  size_t threads = 0;
};

/// Totals since the start.
struct LinkStatistics {
  uint64_t neighbours = 0;  ///< Now.
  uint64_t up = 0;          ///< Now.
  uint64_t connections = 0;
  uint64_t failed_handshakes = 0;
  uint64_t malformed_frames = 0;
};

/// One mutually authenticated TCP connection to each neighbour in the map. All calls, in and out, are on the
/// loop's thread.
class TcpLinks : public wire::Links {
 public:
  static Result<std::unique_ptr<TcpLinks>> listen(EventLoop& loop, LinkOptions options, network::MapPtr map,
                                                  network::Credentials credentials);

  /// Starts to dial and accept. The listener is not called once this object's destruction has begun.
  virtual void start(wire::LinkListener& listener) = 0;
  /// Give the core a new map first. Links that the new map does not touch stay up.
  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  [[nodiscard]] virtual LinkStatistics statistics() const = 0;
};

}  // namespace relaymesh::io
