// Each session's plan is the same seven vertices, and the bench plays the four next to the relay:
//
//   sender -> { in 1, in 2 } -> RELAY -> { out 1, out 2 } -> receiver

#include "coding/encoder.h"
#include "hop.h"
#include "network/session_entry.h"
#include "protocol/hop/keyring.h"
#include "relay_process.h"

namespace relaymesh::bench {
namespace {

constexpr size_t kSessions = 50;
constexpr size_t kBanks = 8;
constexpr uint32_t kSourceSymbols = 47;
// The five relays have the same numbers as nodes and as vertices.
constexpr std::array<NodeId, 2> kIn = {NodeId{1}, NodeId{2}};
constexpr NodeId kRelay{3};
constexpr std::array<NodeId, 2> kOut = {NodeId{4}, NodeId{5}};
constexpr uint16_t kFirstEdgeIn = 2;

NodeId bank(size_t number) { return static_cast<NodeId>(6 + number % kBanks); }
network::Session terms_of(size_t number) { return {bank(number), bank(number + 1 + number / kBanks), 1}; }

network::Network make_network() {
  std::vector<network::Node> nodes;
  std::vector<network::Link> links;
  for (size_t i = 0; i < 6 + kBanks; ++i) {
    const auto kind = i < 6 ? network::NodeKind::kRelay : network::NodeKind::kSite;
    nodes.push_back({.name = fmt::format("node-{}", i), .kind = kind, .capacity_mbps = 100'000});
  }
  links.reserve(kIn.size() + kOut.size());
  for (const NodeId in : kIn) links.push_back({in, kRelay, 0, 100'000, 0});
  for (const NodeId out : kOut) links.push_back({kRelay, out, 0, 100'000, 0});
  std::vector<network::Session> sessions(kSessions);
  for (size_t i = 0; i < kSessions; ++i) sessions[i] = terms_of(i);
  return {nodes, links, sessions};
}

struct Session {
  wire::SignedPlan plan;
  wire::PlanId id{};
  std::vector<coding::Checker> checkers;  ///< From the relay on.
  uint64_t generations = 0;
};

Session make_session(const LoopbackMap& mesh, size_t number, Runtime& runtime) {
  const network::Session terms = terms_of(number);
  const NodeId from = terms.from;
  wire::Plan plan{.nonce = runtime.random().array<16>(),
                  .session_entry = network::session_entry(*mesh.snapshot(), terms),
                  .source_symbols = kSourceSymbols,
                  .recoded = true,
                  .vertices = {from, kIn[0], kIn[1], kRelay, kOut[0], kOut[1], terms.to}};
  for (const auto [tail, head] :
       {std::array<uint8_t, 2>{0, 1}, {0, 2}, {1, 3}, {2, 3}, {3, 4}, {3, 5}, {4, 6}, {5, 6}}) {
    plan.edges.push_back({tail, head, kSymbolsInABurst, 1000});
  }
  protocol::Keyring keyring(mesh.snapshot(), mesh.credentials(from));
  const crypto::Digest hash = wire::hash_of(plan);
  Session session{{plan, keyring.identity().sign(wire::kPlanPurpose, wire::signed_bytes(plan))}, wire::id_of(hash)};
  auto reach = wire::reachable_vertices(plan);
  for (size_t vertex = index(kRelay); vertex < plan.vertices.size(); ++vertex) {
    for (uint16_t& later : reach[vertex]) later -= index(kRelay);
    const crypto::Key key = protocol::tag_key(keyring.secrets(plan.vertices[vertex]).front(), hash, vertex);
    session.checkers.push_back({coding::TagKey(key), reach[vertex]});
  }
  return session;
}

class RelayHop final : public Hop {
 public:
  RelayHop(size_t symbol_bytes, size_t link_threads)
      : geometry_{kSourceSymbols, static_cast<uint32_t>(symbol_bytes), true},
        source_(Buffer::allocate(kSourceSymbols * symbol_bytes)),
        process_(mesh_, kRelay, link_threads) {
    source_thread_.call([&] {
      source_loop().random().fill(source_.writable());
      for (size_t i = 0; i < kSessions; ++i) sessions_.push_back(make_session(mesh_, i, source_loop()));
      for (size_t i = 0; i < 2; ++i) in_[i].connect(source_loop(), mesh_.snapshot(), mesh_.credentials(kIn[i]), 1);
    });
    for (size_t i = 0; i < 2; ++i) {
      out_[i].take = [this, i](const Buffer& frame) { check(frame, i); };
      sink_threads_[i].call(
          [&] { out_[i].connect(sink_threads_[i].loop(), mesh_.snapshot(), mesh_.credentials(kOut[i])); });
    }
  }
  ~RelayHop() override {
    for (size_t i = 0; i < 2; ++i) {
      source_thread_.call([&] { in_[i].links.reset(); });
      sink_threads_[i].call([&] { out_[i].links.reset(); });
    }
  }

  bool offer() override {
    if (!in_[0].links->writable(kRelay) || !in_[1].links->writable(kRelay)) return false;
    Session& session = sessions_[source_loop().random().below(kSessions)];
    const wire::GenerationHeader header{session.generations++, geometry_};
    const std::vector<coding::Output> outputs(2, {kSymbolsInABurst, {0, 1, 2, 3}});
    auto symbols = coding::encode(source_, geometry_, wire::tagged_bytes(header), session.checkers, outputs,
                                  source_loop().random());
    for (uint16_t i = 0; i < 2; ++i) {
      if (header.number == 0) in_[i].links->send(kRelay, wire::encode(session.plan));
      const auto edge = static_cast<uint16_t>(kFirstEdgeIn + i);
      in_[i].links->send(kRelay, wire::encode(wire::SymbolsFrame{0, session.id, edge, header, std::move(symbols[i])}));
    }
    return true;
  }
  io::EventLoop& source_loop() override { return source_thread_.loop(); }
  [[nodiscard]] const Child& process() const override { return process_.child(); }

 private:
  void check(const Buffer& bytes, size_t out) {
    const std::optional<wire::ParsedFrame> parsed = wire::parse_frame(bytes);
    const auto* frame = parsed ? std::get_if<wire::SymbolsFrame>(&*parsed) : nullptr;
    if (frame == nullptr) return;
    const coding::TagKey& key = std::ranges::find(sessions_, frame->plan, &Session::id)->checkers[1 + out].key;
    RM_CHECK(key.verify(wire::tagged_bytes(frame->generation), frame->symbols));
    carried_bytes += frame->symbols.payload.size();
  }

  LoopbackMap mesh_{make_network()};
  coding::Geometry geometry_;
  Buffer source_;
  RelayProcess process_;
  std::vector<Session> sessions_;
  std::array<Neighbour, 2> in_;
  std::array<Neighbour, 2> out_;
  io::LoopThread source_thread_;
  std::array<io::LoopThread, 2> sink_threads_;
};

}  // namespace

std::unique_ptr<Hop> start_relay(size_t symbol_bytes, size_t link_threads) {
  return std::make_unique<RelayHop>(symbol_bytes, link_threads);
}

}  // namespace relaymesh::bench
