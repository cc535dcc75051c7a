#pragma once

#include <set>

#include "link/core/connection.h"
#include "link/core/handshake.h"
#include "link/links.h"
#include "link/udp_socket.h"
#include "protocol/hop/keyring.h"

namespace relaymesh::io {

/// What all of a node's links share.
struct LinkCommons {
  EventLoop& loop;
  LinkOptions options;
  protocol::Keyring keyring;
  /// Tells this process from any other that has held the same key.
  uint64_t incarnation;
  std::shared_ptr<UdpSocket> listening;
  /// The node's address in the map, if that is one of this machine's. It dials from there.
  std::optional<SocketAddress> home;
  /// Takes what comes by a flow that no link has.
  UdpSocket::Taker on_stranger;
  DatagramShaper* shaper = nullptr;
  wire::LinkListener* listener = nullptr;
  /// Neighbours whose frames the core does not want just now.
  std::set<NodeId> unread;
  LinkStatistics statistics;
  /// When a neighbour, or ICMP on its behalf, last showed that UDP gets through.
  Instant heard;
  /// For busy links, which take them in turn. Each starts when it is first needed.
  std::vector<std::unique_ptr<LoopThread>> threads;
  size_t next_thread = 0;
  Duration work{};  ///< The core's, on all links' frames.

  [[nodiscard]] const network::Map& map() const { return *keyring.map(); }
  [[nodiscard]] NodeId self() const { return keyring.self(); }
  [[nodiscard]] Process process() const { return {incarnation, options.member}; }
  /// As far as the map gives them.
  [[nodiscard]] LinkTerms terms(NodeId neighbour) const;
  /// The pair's secret under which the datagram is authentic, or null.
  const crypto::Key* secret_of(NodeId neighbour, ByteView handshake);
};

}  // namespace relaymesh::io
