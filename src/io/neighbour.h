#pragma once

#include <deque>

#include "base/descriptor.h"
#include "io/link_connection.h"
#include "io/links.h"
#include "io/threaded_stream.h"

namespace relaymesh::io {

/// For sending on fast links, which take them in turn. Each starts when it is first needed.
struct LinkThreads {
  std::vector<std::unique_ptr<LoopThread>> threads;
  size_t next = 0;
};

/// What all of a node's links share.
struct LinkCommons {
  EventLoop& loop;
  StreamWrapper wrap_stream;
  network::MapPtr map;
  NodeId self;
  TlsContext tls;
  /// Tells this process from any other that has held the same key.
  uint64_t incarnation;
  wire::LinkListener* listener = nullptr;
  LinkStatistics statistics;
  /// Each stream holds them too, since its wrapper may keep it after the links are gone.
  std::shared_ptr<LinkThreads> link_threads = std::make_shared<LinkThreads>();
};

/// Keeps one connection to one neighbour as the link. docs/links.md says how the two ends agree on which.
class Neighbour final : private LinkConnection::Listener {
 public:
  /// Dials soon.
  Neighbour(LinkCommons& commons, NodeId id);

  /// Takes a connection whose preamble names this neighbour.
  void accept(Descriptor socket);
  /// Drops the link if its key is no longer listed.
  void on_new_map();
  /// Closes everything, and tells the core at once.
  void leave();

  [[nodiscard]] bool up() const { return link_ != nullptr; }
  [[nodiscard]] bool writable() { return up() && link_->writable(); }
  void send(wire::Frame frame);
  void close(std::string_view reason);

 private:
  using ConnectionPtr = std::unique_ptr<LinkConnection>;

  void on_secured(LinkConnection& connection) override;
  void on_frame(LinkConnection& connection, Buffer frame) override;
  void on_writable(LinkConnection& connection) override;
  void on_failed(LinkConnection& connection, LinkConnection::Failure failure, std::string_view reason) override;

  void dial();
  void add_candidate(TlsSide side, std::unique_ptr<SocketStream> socket);
  std::unique_ptr<Stream> wrap(std::unique_ptr<SocketStream> socket);
  void refuse(LinkConnection& connection, std::string_view reason);
  void greet(LinkConnection& connection);
  void on_greeting(LinkConnection& connection, ByteView greeting);
  void adopt(LinkConnection& connection, uint64_t incarnation);
  void dismiss(LinkConnection& connection);
  void on_dismissed(LinkConnection& connection);
  void drop_link(std::string_view reason);
  void announce_loss(wire::LinkLoss loss);
  ConnectionPtr take(LinkConnection& connection);
  void discard(LinkConnection& connection);
  void redial_after_backoff();

  [[nodiscard]] bool chooses() const { return commons_.self < id_; }
  [[nodiscard]] bool key_is_listed(const LinkConnection& connection) const;
  [[nodiscard]] const std::string& name() const { return commons_.map->network.node(id_).name; }

  LinkCommons& commons_;
  const NodeId id_;
  ConnectionPtr link_;
  uint64_t link_incarnation_ = 0;
  Instant linked_at_;
  bool announced_up_ = false;

  std::vector<ConnectionPtr> candidates_;  ///< Oldest first.
  std::deque<uint64_t> retired_incarnations_;
  ConnectionPtr dismissed_;  ///< Kept until its notice has had time to arrive.
  std::vector<ConnectionPtr> discarded_;
  uint32_t failures_ = 0;
  Instant quiet_until_;

  Timer redial_;
  Timer tidy_;
  Timer forget_dismissed_;
};

}  // namespace relaymesh::io
