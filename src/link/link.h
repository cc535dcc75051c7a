#pragma once

#include "base/token_bucket.h"
#include "link/loan.h"

namespace relaymesh::io {

/// A connection on real sockets. It follows the neighbour to whichever flow its newest datagrams come by.
class Link {
 public:
  /// The listener is that of every path.
  Link(LinkCommons& commons, NodeId neighbour, Path::Listener& listener, std::unique_ptr<Path> path,
       std::unique_ptr<Connection> connection, bool dialled);

  [[nodiscard]] Path& path() const { return *path_; }

  // As the connection's, wherever that is.
  [[nodiscard]] bool writable() const { return loan_ ? loan_->writable() : connection_->writable(); }
  void send(wire::Frame frame);
  Buffer take_frame();
  [[nodiscard]] wire::LinkMeasures measures() const;
  [[nodiscard]] uint64_t false_datagrams() const {
    return loan_ ? loan_->false_datagrams() : connection_->false_datagrams();
  }
  [[nodiscard]] size_t packet_bytes() const { return logged_size_ + path_->socket().ip_udp_bytes(); }
  /// At once if it has frames.
  [[nodiscard]] Instant wake_at() const;

  /// Whether the link is busy enough, and the loop, for a thread to pay.
  [[nodiscard]] bool wants_thread(Instant now);
  void lend(Loan::Lender lender);
  [[nodiscard]] bool is_lent() const { return loan_ != nullptr; }
  /// Returns whether a thread has the link on that flow, and takes these too.
  bool pass_on(const Arrival& arrival, const Flow& flow);
  /// Trades frames with the thread, and takes the connection back if the loan is over.
  void tend_loan();
  void take_back();
  /// Takes it back first. What follows is only for a link that is not lent.
  Connection& connection();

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
  void log_backlog(Instant now);
  [[nodiscard]] bool is_slowed() const { return connection_->share_of_rented_rate() < 0.5; }
  [[nodiscard]] const std::string& name() const { return commons_.map().network.node(neighbour_).name; }

  LinkCommons& commons_;
  NodeId neighbour_;
  Path::Listener& listener_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Path> path_;
  /// One that is on trial, or else the last one, which is still read.
  std::unique_ptr<Path> spare_;
  std::unique_ptr<Loan> loan_;
  std::optional<size_t> thread_;
  /// Frames from the thread. They come before any that the connection has.
  std::deque<Buffer> collected_;
  /// When its traffic was last weighed, and how much it had carried.
  Instant weighed_at_;
  uint64_t weighed_bytes_ = 0;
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
  /// While it is full: when that began or was last weighed, what the neighbour had taken, and when it was last so.
  struct Backlog {
    Instant since;
    uint64_t taken_bytes = 0;
    Instant seen;
  };
  std::optional<Backlog> backlog_;
};

}  // namespace relaymesh::io
