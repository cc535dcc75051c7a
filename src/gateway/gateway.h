#pragma once

#include <deque>

#include "custody/custody.h"
#include "gateway/role.h"
#include "gateway/settings.h"
#include "node/coordinator_link.h"

namespace relaymesh::gateway {

/// How long one session's re-plans took.
struct Replans {
  static constexpr size_t kMaxRecent = 256;

  std::deque<Duration> recent;
  uint64_t count = 0;
  Duration total{};
};

/// The parts that talk to other nodes.
struct Transport {
  std::unique_ptr<io::TcpLinks> links;
  std::unique_ptr<protocol::Endpoint> endpoint;
  std::unique_ptr<node::CoordinatorLink> coordinator;
};

/// One bank's map, batches and transport, joined. Used on the loop's thread.
class Gateway final : private protocol::EndpointOwner {
 public:
  static Result<std::unique_ptr<Gateway>> start(io::EventLoop& loop, const Settings& settings, const Parts& parts);

  [[nodiscard]] Runtime& runtime() const { return loop_; }
  [[nodiscard]] NodeId self() const { return membership_->credentials().self; }
  [[nodiscard]] const network::Map& map() const { return *membership_->map(); }
  [[nodiscard]] const std::string& name_of(NodeId node) const { return map().network.node(node).name; }
  [[nodiscard]] node::Membership& membership() const { return *membership_; }
  [[nodiscard]] custody::Custody& custody() const { return *custody_; }
  /// Null once a newer process has taken this gateway's place.
  [[nodiscard]] const Transport* transport() const { return displaced_ ? nullptr : transport_.get(); }

  [[nodiscard]] bool sends_to(NodeId peer) const { return map().network.find_session(self(), peer) != nullptr; }
  [[nodiscard]] bool receives_from(NodeId peer) const { return map().network.find_session(peer, self()) != nullptr; }
  /// One of the five states' names, for a session that `sends_to`, while there is a transport.
  [[nodiscard]] std::string_view state_name(NodeId to) const;
  [[nodiscard]] node::Backlog backlog(NodeId to) const;
  [[nodiscard]] const Replans& replans(NodeId to) const;

 private:
  explicit Gateway(io::EventLoop& loop) : loop_(loop) {}

  Status start_transport(const Settings& settings, const Parts& parts);
  void apply_map();
  [[nodiscard]] std::vector<node::Backlog> backlogs() const;

  protocol::StreamSource& source_for(NodeId to) override { return custody_->source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return custody_->sink_for(from); }
  void on_session_state(NodeId to, protocol::SessionState state) override;
  void on_replanned(NodeId to, Duration took) override;
  void on_displaced() override;

  io::EventLoop& loop_;
  std::map<NodeId, Replans> replans_;
  std::unique_ptr<node::Membership> membership_;
  std::unique_ptr<custody::Custody> custody_;
  std::unique_ptr<Transport> transport_;
  bool displaced_ = false;  ///< The transport outlives this by a turn of the loop, with no sessions.
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
