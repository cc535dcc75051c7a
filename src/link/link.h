#pragma once

#include "link/core/connection.h"
#include "link/path.h"

namespace relaymesh::io {

/// A connection on real sockets. It follows the neighbour to whichever flow its newest datagrams come by.
class Link {
 public:
  /// The listener is that of every path.
  Link(LinkCommons& commons, NodeId neighbour, Path::Listener& listener, std::unique_ptr<Path> path,
       std::unique_ptr<Connection> connection, bool dialled);

  [[nodiscard]] Connection& connection() const { return *connection_; }
  [[nodiscard]] Path& path() const { return *path_; }

  /// The newest datagram came by this flow.
  void follow(const Flow& flow);
  /// The neighbour has this link too, and answers only by this path. It follows.
  void move_to(std::unique_ptr<Path> path);
  /// Sends all that is due.
  void transmit();

  /// Whether a policer holds either direction back, and it is time for this end to see whether another pair of ports
  /// does better. If that is for the other end, it is asked.
  [[nodiscard]] bool wants_new_path();
  /// The link moves there if the neighbour answers there.
  void try_path(Result<std::shared_ptr<UdpSocket>> socket);

  /// Datagrams that this host has dropped since the last call.
  uint64_t take_drops() { return path_->socket().take_drops(); }

 private:
  void switch_to_spare();
  void heed_socket(Instant now);
  void log_mtu();
  void log_rate();
  [[nodiscard]] bool is_slowed() const { return connection_->share_of_rented_rate() < 0.5; }
  [[nodiscard]] const std::string& name() const { return commons_.map().network.node(neighbour_).name; }

  LinkCommons& commons_;
  NodeId neighbour_;
  Path::Listener& listener_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Path> path_;
  /// One that is on trial, or else the last one, which is still read.
  std::unique_ptr<Path> spare_;
  bool spare_on_trial_ = false;
  bool dialled_;
  Instant slowed_since_;
  Instant tried_at_;
  Instant reads_mtu_at_;
  Duration trial_gap_;
  TokenBucket moves_;
  size_t logged_size_;
  bool logged_unsegmented_ = false;
  double logged_share_ = 1;
};

}  // namespace relaymesh::io
