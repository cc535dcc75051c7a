#pragma once

#include "protocol/endpoint.h"
#include "support/virtual_mesh.h"

namespace relaymesh::testing {

/// The real transport of one session on virtual time, with a checked stream of bytes in place of batches.
class StreamMesh {
 public:
  /// A gateway's transport, with the source or the sink of the session above it.
  class Bank : public protocol::EndpointOwner {
   public:
    Bank(StreamMesh& owner, NodeId id);

    protocol::StreamSource& source_for(NodeId /*to*/) override { return source_; }
    protocol::StreamSink& sink_for(NodeId /*from*/) override { return sink_; }
    void on_session_state(NodeId /*to*/, protocol::SessionState state) override { states.push_back(state); }
    void on_replanned(NodeId /*to*/, Duration /*took*/) override {}
    void on_displaced() override { displaced = true; }

    VirtualNode& node;
    std::vector<protocol::SessionState> states;
    bool displaced = false;
    std::unique_ptr<protocol::Endpoint> endpoint;

   private:
    friend class StreamMesh;

    /// Each channel carries the stream from where the sink has got to, as custody would arrange.
    struct Source : protocol::StreamSource {
      explicit Source(StreamMesh& owner) : mesh(owner) {}
      void on_open(protocol::SendChannel& opened) override;
      void on_close() override { channel = nullptr; }
      void on_room() override;
      void on_status(ByteView /*status*/) override {}

      StreamMesh& mesh;
      protocol::SendChannel* channel = nullptr;
      uint64_t written = 0;
    };
    struct Sink : protocol::StreamSink {
      explicit Sink(StreamMesh& owner) : mesh(owner) {}
      void on_open(protocol::ReceiveChannel& opened) override { channel = &opened; }
      void on_close() override { channel = nullptr; }
      void on_data(Buffer bytes) override;
      void on_question(ByteView question, std::function<void(Bytes)> answer) override { answer(to_bytes(question)); }

      StreamMesh& mesh;
      protocol::ReceiveChannel* channel = nullptr;
      size_t kept_bytes = 0;
    };

    Source source_;
    Sink sink_;
  };

  /// Keeps only this session of the network. Returns once it is connected, with the allocator's advice.
  StreamMesh(const network::Network& network, const network::Session& session, protocol::EndpointOptions options = {},
             uint64_t seed = 1, std::optional<PacketFaults> packets = {});
  ~StreamMesh();

  void offer(uint64_t bytes);
  /// Offers batches of uneven sizes at about this rate, and runs for that long. `tick` is called every 10 ms.
  void run_traffic(Duration duration, double mbps, const Task& tick = {});
  /// Returns whether all that was offered arrived within the limit.
  bool drain(Duration limit = 10s);

  void misbehave(NodeId relay, std::optional<adversary::Misbehaviour> misbehaviour);
  void kill(NodeId node);
  /// As SIGTERM begins to.
  void begin_draining(NodeId relay) {
    relays_.at(relay).core->drain([] {});
  }
  /// Any process that the node has lives on as a clone.
  void start(NodeId node);
  /// Every process that lives gets the changed map at once, with no new advice.
  void publish(const std::function<void(network::Map&)>& change);

  [[nodiscard]] Bank& sender() { return *banks_.at(session.from).back(); }
  [[nodiscard]] Bank& receiver() { return *banks_.at(session.to).back(); }
  [[nodiscard]] VirtualNode& process(NodeId relay) { return *relays_.at(relay).node; }
  [[nodiscard]] protocol::NodeCounters counters(NodeId relay) const { return relays_.at(relay).core->counters(); }
  [[nodiscard]] protocol::SendChannel* channel() { return sender().source_.channel; }
  [[nodiscard]] protocol::ReceiveChannel* receive_channel() { return receiver().sink_.channel; }
  [[nodiscard]] protocol::SessionReport report() { return sender().endpoint->session(session.to); }
  /// As when a batch is offered.
  protocol::Intake intake() { return sender().endpoint->intake(session.to); }
  /// Whether new batches get 422 or 503.
  [[nodiscard]] bool turns_batches_away() {
    const protocol::SessionReport now = report();
    return now.checking_routes || now.state == protocol::SessionState::kInfeasible;
  }
  /// Whether it has ever refused batches, or doubted its cut however briefly.
  [[nodiscard]] bool has_refused_or_doubted() {
    return report().doubts > 0 || std::ranges::count(sender().states, protocol::SessionState::kInfeasible) > 0;
  }
  [[nodiscard]] bool plan_uses(NodeId relay);
  /// The z relays whose loss leaves the present plan the least.
  [[nodiscard]] std::vector<NodeId> thinnest_cut();

  const network::Session session;
  VirtualMesh mesh;
  uint64_t offered_bytes = 0;
  uint64_t delivered_bytes = 0;
  uint64_t wrong_pieces = 0;
  /// Until more come, as custody keeps a record that is cut in two.
  size_t sink_keeps_bytes = 0;
  /// With bytes on offer and none arriving.
  Duration longest_stall{};
  /// Of every frame that a plan or a gateway asked for.
  double dollars = 0;
  uint64_t billed_bytes = 0;

 private:
  struct RunningRelay {
    VirtualNode* node = nullptr;
    std::unique_ptr<adversary::BadRelay> core;
    uint64_t unplanned_bytes = 0;
  };

  void meter(const VirtualNode& from, NodeId to, const wire::Frame& frame);

  protocol::EndpointOptions options_;
  planner::Advice advice_;
  Random random_;
  Instant progressed_;
  std::map<NodeId, RunningRelay> relays_;
  std::map<NodeId, std::vector<std::unique_ptr<Bank>>> banks_;
};

}  // namespace relaymesh::testing
