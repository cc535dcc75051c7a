#pragma once

#include "protocol/endpoint.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// One process on virtual time: a relay, a lone gateway, or a member of a bank. Its connections have the map's latency
/// and a small window, and its sessions carry zeros.
class MemberProcess final : public VirtualProcess, private wire::Links, private protocol::EndpointOwner {
 public:
  /// Both directions with one peer.
  struct Streams : protocol::StreamSource, protocol::StreamSink {
    void on_open(protocol::SendChannel& opened) override { sending = &opened; }
    void on_open(protocol::ReceiveChannel& opened) override {
      receiving = &opened;
      ++opens;
    }
    void on_close() override {}
    void on_room() override {}
    void on_status(ByteView /*status*/) override {}
    void on_data(Buffer bytes) override {
      received += bytes.size();
      receiving->consumed(bytes.size());
    }
    void on_question(ByteView /*question*/, std::function<void(Bytes)> /*answer*/) override {}

    protocol::SendChannel* sending = nullptr;  ///< Valid while the session is connected.
    protocol::ReceiveChannel* receiving = nullptr;
    size_t received = 0;
    int opens = 0;
  };

  MemberProcess(VirtualMesh& mesh, NodeId id, wire::Member member)
      : VirtualProcess(mesh.time, 1), mesh_(mesh), id_(id), member_(member) {
    if (mesh.network().is_relay(id)) {
      relay = protocol::Relay::create(*this, *this, mesh.map(), mesh.credentials(id));
    } else {
      endpoint = protocol::Endpoint::create(*this, *this, *this, mesh.map(), mesh.credentials(id), {.member = member});
    }
  }
  ~MemberProcess() override { die(); }

  void connect(MemberProcess& other) {
    if (!mesh_.network().link_between(id_, other.id_)) return;
    attach(other);
    other.attach(*this);
  }
  void kill() {
    die();
    for (const auto& [key, connection] : std::exchange(connections_, {})) connection.other->detach(*this);
  }
  /// Writes to each session that is connected and has room.
  void offer(size_t bytes) {
    for (const protocol::SessionReport& session : endpoint->sessions()) {
      protocol::SendChannel* channel = streams[session.to].sending;
      if (session.connected && channel->room() > 0) channel->write(Buffer::copy_of(Bytes(bytes)), 0);
    }
  }

  std::map<NodeId, Streams> streams;
  std::set<protocol::SessionState> states;
  bool displaced = false;

 private:
  struct Connection {
    MemberProcess* other = nullptr;
    size_t unread_bytes = 0;
  };
  static constexpr size_t kWindowBytes = 1 << 20;

  wire::LinkListener& core() { return relay ? static_cast<wire::LinkListener&>(*relay) : *endpoint; }
  [[nodiscard]] bool is_connected_to(NodeId node) const {
    return std::ranges::any_of(connections_, [&](const auto& entry) { return entry.first.first == node; });
  }
  void attach(MemberProcess& other) {
    const bool is_first = !is_connected_to(other.id_);
    connections_[{other.id_, other.member_}] = {&other};
    if (is_first) core().on_link_up(other.id_);
    if (other.member_ != 0) core().on_member(other.id_, other.member_, wire::MemberLink::kUp);
  }
  void detach(const MemberProcess& other) {
    connections_.erase({other.id_, other.member_});
    if (other.member_ != 0) core().on_member(other.id_, other.member_, wire::MemberLink::kDown);
    if (!is_connected_to(other.id_)) core().on_link_down(other.id_, wire::LinkLoss::kClosed);
  }

  bool writable(NodeId neighbour) override { return member_writable(neighbour, 0); }
  bool member_writable(NodeId neighbour, wire::Member member) override {
    const auto found = connections_.find({neighbour, member});
    return found != connections_.end() && found->second.unread_bytes < kWindowBytes;
  }
  void send(NodeId neighbour, wire::Frame frame) override {
    const auto found = connections_.find({neighbour, frame.member});
    if (found == connections_.end()) return;
    found->second.unread_bytes += frame.size();
    MemberProcess& other = *found->second.other;
    const Duration latency = from_ms(mesh_.network().link(*mesh_.network().link_between(id_, neighbour)).latency_ms);
    other.schedule(other.now() + latency, [this, &other, bytes = wire::join(frame)] {
      if (!alive()) return;
      other.core().on_frame(id_, bytes);
      post([this, &other, size = bytes.size()] { on_read(other, size); });
    });
  }
  void on_read(const MemberProcess& other, size_t bytes) {
    const auto found = connections_.find({other.id_, other.member_});
    if (found == connections_.end()) return;
    found->second.unread_bytes -= bytes;
    core().on_writable(other.id_);
  }
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override { RM_CHECK(false); }

  protocol::StreamSource& source_for(NodeId to) override { return streams[to]; }
  protocol::StreamSink& sink_for(NodeId from) override { return streams[from]; }
  void on_session_state(NodeId /*to*/, protocol::SessionState state) override { states.insert(state); }
  void on_replanned(NodeId /*to*/, Duration /*took*/) override {}
  void on_displaced() override { displaced = true; }

  VirtualMesh& mesh_;
  NodeId id_;
  wire::Member member_;
  std::map<std::pair<NodeId, wire::Member>, Connection> connections_;

 public:
  // Last, since they use all the rest until they are destroyed.
  std::unique_ptr<protocol::Relay> relay;
  std::unique_ptr<protocol::Endpoint> endpoint;
};

}  // namespace relaymesh::testing
