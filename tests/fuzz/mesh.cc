// Frames into the real relay and endpoint cores, in the middle of a session.

#include "fuzz/fixture.h"
#include "fuzz/target.h"
#include "planner/refine.h"
#include "protocol/endpoint.h"
#include "protocol/plans/live_plan.h"
#include "recoding/cities.h"
#include "support/virtual_mesh.h"

namespace relaymesh::fuzz {
namespace {

constexpr size_t kWriteBytes = 1500;
constexpr Duration kStep = 15ms;

/// Both ends of the stream. Byte n of it is a function of n, so the receiver can check each one.
class Stream final : public protocol::EndpointOwner, protocol::StreamSource, protocol::StreamSink {
 public:
  void write() {
    if (sending_ == nullptr) return;
    Buffer bytes = Buffer::allocate(kWriteBytes);
    for (uint8_t& byte : bytes.writable()) byte = byte_at(written_++);
    sending_->write(std::move(bytes), 0);
  }
  [[nodiscard]] bool all_arrived() const { return sending_ != nullptr && arrived_ == written_; }

  protocol::StreamSource& source_for(NodeId /*to*/) override { return *this; }
  protocol::StreamSink& sink_for(NodeId /*from*/) override { return *this; }

 private:
  static uint8_t byte_at(uint64_t offset) { return offset % 251; }

  void on_open(protocol::SendChannel& channel) override {
    sending_ = &channel;
    written_ = 0;
  }
  void on_open(protocol::ReceiveChannel& channel) override {
    receiving_ = &channel;
    arrived_ = 0;
  }
  void on_data(Buffer bytes) override {
    for (uint8_t byte : bytes.view()) RM_CHECK(byte == byte_at(arrived_++));
    receiving_->consumed(bytes.size());
  }
  /// One relay cannot end a session, and a stranger with the sender's key never finishes a handshake.
  void on_close() override { RM_CHECK(false); }
  void on_displaced() override { RM_CHECK(false); }
  void on_room() override {}
  void on_status(ByteView /*status*/) override {}
  void on_question(ByteView /*question*/, std::function<void(Bytes)> /*answer*/) override {}
  void on_session_state(NodeId /*to*/, protocol::SessionState /*state*/) override {}
  void on_replanned(NodeId /*to*/, Duration /*took*/) override {}

  protocol::SendChannel* sending_ = nullptr;
  protocol::ReceiveChannel* receiving_ = nullptr;
  uint64_t written_ = 0;
  uint64_t arrived_ = 0;
};

/// Links that spoil the next frames of one core, each as a step says.
class TamperingLinks final : public wire::Links {
 public:
  explicit TamperingLinks(wire::Links& links) : links_(links) {}

  bool writable(NodeId neighbour) override { return links_.writable(neighbour); }
  void close(NodeId neighbour, std::string_view reason) override { links_.close(neighbour, reason); }
  void send(NodeId neighbour, wire::Frame frame) override {
    if (!steps.empty()) {
      frame.head = tampered(frame.head, steps.front());
      steps.pop_front();
    }
    if (frame.size() > 0) links_.send(neighbour, std::move(frame));
  }

  std::deque<Step> steps;

 private:
  wire::Links& links_;
};

/// Every node runs its real core, apart from the sender if it is left out.
class Mesh : public testing::VirtualMesh {
 public:
  explicit Mesh(bool with_sender) : VirtualMesh(small_network()) {
    for (size_t place = 0; place < network().nodes().size(); ++place) {
      const auto id = static_cast<NodeId>(place);
      testing::VirtualNode& node = *nodes.emplace_back(&spawn(id));
      wire::Links& out = links.emplace_back(node);
      if (network().is_relay(id)) {
        node.start(*cores_.emplace_back(protocol::Relay::create(node, out, map(), credentials(id))));
      } else if (id == kReceiver || with_sender) {
        auto endpoint = protocol::Endpoint::create(node, out, stream, map(), credentials(id), {.refining = false});
        // With no stripes among them, even these small generations are recoded.
        planner::Advice advice = small_advice();
        advice.plans = {advice.plans.end()[-2]};
        if (id == kSender) RM_CHECK(endpoint->advise(advice));
        node.start(*cores_.emplace_back(std::move(endpoint)));
      }
    }
  }
  ~Mesh() {
    for (testing::VirtualNode* node : nodes) node->kill();
  }

  void send_raw(NodeId from, const Step& step) {
    if (step.bytes.empty()) return;
    const std::vector<NodeId> neighbours = network().neighbours(from);
    nodes[index(from)]->send(neighbours[step.argument % neighbours.size()], {step.bytes});
  }

  Stream stream;
  std::vector<testing::VirtualNode*> nodes;
  std::deque<TamperingLinks> links;

 private:
  std::vector<std::unique_ptr<wire::LinkListener>> cores_;
};

enum RelayAction : uint8_t { kWrite, kWait, kTamper, kSendRaw, kRelayActions };

/// One relay, which the first step picks, does as the script says. The stream must still arrive whole and exact.
void run_bad_relay(ByteView input) {
  const std::vector<Step> steps = read_script(input);
  if (steps.empty()) return;
  Mesh mesh(true);
  const auto bad = static_cast<NodeId>(2 + steps.front().argument % (mesh.nodes.size() - 2));
  for (const Step& step : std::span(steps).subspan(1)) {
    const int action = step.action % kRelayActions;
    if (action == kWrite) mesh.stream.write();
    if (action == kTamper) mesh.links[index(bad)].steps.push_back(step);
    if (action == kSendRaw) mesh.send_raw(bad, step);
    mesh.time.run_for(action == kWait ? step.argument * 4ms : kStep);
  }
  RM_CHECK(mesh.time.run_until([&] { return mesh.stream.all_arrived(); }, 60s));
}

std::vector<Bytes> bad_relay_seeds() {
  std::vector<Bytes> seeds;
  uint8_t relay = 0;
  for (const Bytes& frame : honest_frames()) {
    const Step tamper{kTamper, static_cast<uint8_t>(seeds.size() * 7), {1}};
    seeds.push_back(write_script(
        {{0, relay++}, {kWait, 100}, {kWrite}, {kWait, 20}, {kSendRaw, relay, frame}, tamper, {kWrite}, {kWrite}}));
  }
  return seeds;
}

/// A bank that has its real key, and signs or authenticates whatever it is told to.
class RogueBank final : protocol::Site {
 public:
  explicit RogueBank(Mesh& mesh)
      : mesh_(mesh),
        node_(*mesh.nodes[index(kSender)]),
        exchange_(node_, node_, {mesh.map(), mesh.credentials(kSender)}, this) {
    node_.start(exchange_);
  }
  ~RogueBank() override { node_.kill(); }

  void follow(const Step& step) {
    const auto frame = wire::parse_frame(Buffer::copy_of(step.bytes));
    if (!frame) return;
    if (const auto* plan = std::get_if<wire::SignedPlan>(&*frame)) return send_on(plan->plan, step);
    const auto* envelope = std::get_if<wire::Envelope>(&*frame);
    if (envelope == nullptr || !starts_here(envelope->route)) return mesh_.send_raw(kSender, step);
    exchange_.courier.send(envelope->route, envelope->body, envelope->cargo);
  }

 private:
  [[nodiscard]] bool starts_here(const wire::Route& route) const {
    return route.front() == kSender && mesh_.network().link_between(kSender, route[1]);
  }

  /// Sends the plan, and one generation with valid tags, whose number and size the step gives.
  void send_on(const wire::Plan& plan, const Step& step) {
    protocol::Keyring& keyring = exchange_.context.keyring;
    const wire::SignedPlan signed_plan{plan, keyring.identity().sign(wire::kPlanPurpose, wire::signed_bytes(plan))};
    const crypto::Digest hash = wire::hash_of(plan);
    const protocol::GenerationCoder coder(keyring, plan, hash, crypto::SaltedAead(crypto::Key{}));
    const wire::GenerationHeader header{.number = step.action, .geometry = coder.geometry_for(step.argument)};
    const Bytes plain(step.argument);
    std::vector<coding::Symbols> symbols = coder.code(header, {plain}, node_.random());
    size_t output = 0;
    for (size_t edge = 0; edge < plan.edges.size(); ++edge) {
      if (plan.edges[edge].from != 0) continue;
      const NodeId to = plan.vertices[plan.edges[edge].to];
      const wire::SymbolsFrame frame{0, wire::id_of(hash), static_cast<uint16_t>(edge), header, symbols[output++]};
      if (!mesh_.network().link_between(kSender, to)) continue;
      node_.send(to, wire::encode(signed_plan));
      node_.send(to, wire::encode(frame));
    }
  }

  void on_message(const wire::Envelope& /*envelope*/) override {}
  void on_decodable(const protocol::PlanFacts&, const wire::GenerationHeader&, std::vector<coding::Symbols>) override {}
  void on_trouble(const protocol::PlanFacts&, uint64_t, bool) override {}
  void on_congestion(const protocol::PlanFacts&) override {}
  void on_top_up(const protocol::PlanFacts&) override {}

  Mesh& mesh_;
  testing::VirtualNode& node_;
  protocol::Exchange exchange_;
};

void run_rogue_bank(ByteView input) {
  Mesh mesh(false);
  RogueBank bank(mesh);
  mesh.time.run_for(300ms);
  for (const Step& step : read_script(input)) {
    bank.follow(step);
    mesh.time.run_for(kStep);
  }
  mesh.time.run_for(1s);
}

std::vector<Bytes> rogue_bank_seeds() {
  std::vector<Bytes> seeds;
  for (const Bytes& frame : honest_frames()) seeds.push_back(write_script({{0, 200, frame}, {1, 9, frame}}));
  return seeds;
}

}  // namespace

const network::Network& small_network() {
  static const network::Network network = planner::recoding::two_cities(0, {});
  return network;
}

const planner::Advice& small_advice() {
  static const planner::Advice advice = planner::refine(small_network(), small_network().sessions().front());
  RM_CHECK(advice.plans.size() > 1);
  return advice;
}

std::vector<Bytes> honest_frames() {
  std::map<size_t, Bytes> by_size;
  Mesh mesh(true);
  mesh.on_send = [&](const testing::VirtualNode& /*from*/, NodeId /*to*/, const wire::Frame& frame) {
    by_size.emplace(frame.size(), copy_of(wire::join(frame).view()));
  };
  // A cut link makes the banks trace, too.
  for (const bool cut : {false, false, true, true}) {
    mesh.cut(kSender, mesh.network().neighbours(kSender).front(), cut);
    mesh.stream.write();
    mesh.time.run_for(1s);
  }
  RM_CHECK(mesh.stream.all_arrived());
  std::vector<Bytes> frames;
  frames.reserve(by_size.size());
  for (auto& [size, frame] : by_size) frames.push_back(std::move(frame));
  return frames;
}

std::vector<Target> mesh_targets() {
  return {{"bad_relay", run_bad_relay, bad_relay_seeds, 300}, {"rogue_bank", run_rogue_bank, rogue_bank_seeds, 1000}};
}

}  // namespace relaymesh::fuzz
