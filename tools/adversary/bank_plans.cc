// A bank's tactics that sign plans: exhaust and hog.
#include "adversary/bank_tactic.h"
#include "network/session_entry.h"
#include "protocol/plans/live_plan.h"

namespace relaymesh::adversary {
namespace {

/// Signs whatever plan it is given, and sends generations on it whose tags are all right.
class Planner : public BankTactic {
 public:
  using BankTactic::BankTactic;

 protected:
  struct Launched {
    wire::Plan plan;
    wire::PlanId id{};
    protocol::GenerationCoder coder;
  };

  /// Each route is a stripe of one symbol.
  wire::Plan plan_on(std::span<const wire::Route> routes) {
    wire::Plan plan{.source_symbols = 1, .vertices = {self()}};
    size_t last = 1;
    for (const wire::Route& route : routes) last += route.size() - 2;
    for (const wire::Route& route : routes) {
      uint8_t from = 0;
      for (const NodeId relay : std::span(route).subspan(1, route.size() - 2)) {
        const auto to = static_cast<uint8_t>(plan.vertices.size());
        plan.edges.push_back({std::exchange(from, to), to, 1, kLongestWaitMs});
        plan.vertices.push_back(relay);
      }
      plan.edges.push_back({from, static_cast<uint8_t>(last), 1, kLongestWaitMs});
    }
    plan.vertices.push_back(routes.front().back());
    if (const network::Session* session = network().find_session(self(), plan.vertices.back())) {
      plan.session_entry = network::session_entry(*attacker_.keyring.map(), *session);
    }
    return plan;
  }

  Launched launch(wire::Plan plan) {
    plan.nonce = attacker_.random.array<16>();
    plan.issued = clock_.read();
    const crypto::Digest hash = wire::hash_of(plan);
    // With no vouchers, every node has to check the signature.
    const wire::Frame frame = wire::encode(
        wire::SignedPlan{plan, attacker_.keyring.identity().sign(wire::kPlanPurpose, wire::signed_bytes(plan))});
    std::set<NodeId> first_relays;
    for (const wire::Edge& edge : plan.edges) {
      if (edge.from == 0) first_relays.insert(plan.vertices[edge.to]);
    }
    for (const NodeId relay : first_relays) attacker_.inject({relay, frame});
    return {plan, wire::id_of(hash), {attacker_.keyring, plan, hash, crypto::SaltedAead(attacker_.random.array<32>())}};
  }

  /// Returns false if no link had room.
  bool send(const Launched& launched, uint64_t number, size_t bytes) {
    const wire::Plan& plan = launched.plan;
    const auto has_room = [&](const wire::Edge& edge) {
      return edge.from == 0 && attacker_.links.writable(plan.vertices[edge.to]);
    };
    if (std::ranges::none_of(plan.edges, has_room)) return false;
    const wire::GenerationHeader header{.number = number, .geometry = launched.coder.geometry_for(bytes)};
    const auto outputs = launched.coder.code(header, {ByteView(filler_).first(bytes)}, attacker_.random);
    for (size_t edge = 0, output = 0; edge < plan.edges.size(); ++edge) {
      if (plan.edges[edge].from != 0) continue;
      const wire::SymbolsFrame frame{0, launched.id, static_cast<uint16_t>(edge), header, outputs[output++]};
      if (has_room(plan.edges[edge])) attacker_.inject({plan.vertices[plan.edges[edge].to], wire::encode(frame)});
    }
    return true;
  }

  static constexpr size_t kLargeBytes = 60'000;

 private:
  static constexpr uint16_t kLongestWaitMs = wire::kMaxWait / 1ms;

  Bytes filler_ = Bytes(kLargeBytes);
};

/// Tries in turn each way to make a node keep or do much for few bytes.
class Exhauster final : public Planner {
 public:
  using Planner::Planner;

 private:
  enum class Way : uint8_t { kManyPlans, kLoops, kParallelEdges, kBorrowedRate, kCountingDown, kHalfGenerations, kEnd };

  Duration next_phase() override {
    if (attacker_.runtime.now() >= change_at_) {
      change_at_ = attacker_.runtime.now() + attacker_.between(200ms, 2s);
      way_ = static_cast<Way>(attacker_.random.below(static_cast<uint64_t>(Way::kEnd)));
      lasting_.reset();
    }
    const std::vector<wire::Route>& routes = routes_to_a_victim();
    if (routes.empty()) return 1s;
    if (way_ >= Way::kCountingDown) {
      if (!lasting_) lasting_ = launch(crooked_plan(routes));
      const bool small = way_ == Way::kCountingDown;
      for (int sent = 0; sent < (small ? 100 : 8); ++sent) send(*lasting_, --number_, small ? 1 : kLargeBytes);
    } else if (attacker_.links.writable(routes.front()[1])) {
      for (int made = 0; made < (way_ == Way::kManyPlans ? 5 : 1); ++made) send(launch(crooked_plan(routes)), 0, 1000);
    }
    return 10ms;
  }

  wire::Plan crooked_plan(const std::vector<wire::Route>& routes) {
    wire::Route route = attacker_.any_of(routes);
    if (way_ == Way::kLoops) {
      const wire::Route loop(route.begin() + 1, route.begin() + std::min<size_t>(3, route.size() - 1));
      while (route.size() + loop.size() < kLoopedNodes) route.insert(route.begin() + 1, loop.begin(), loop.end());
      return plan_on({&route, 1});
    }
    wire::Plan plan = plan_on(routes);
    if (way_ == Way::kParallelEdges) {
      plan.recoded = attacker_.chance(0.5);
      const wire::Edge copied = plan.edges[1];
      plan.edges.resize(wire::kMaxEdges, copied);
    } else if (way_ == Way::kBorrowedRate && !network().sessions().empty()) {
      plan.session_entry = network::session_entry(*attacker_.keyring.map(), attacker_.any_of(network().sessions()));
    } else if (way_ == Way::kHalfGenerations) {
      // The receiver holds what can never be decoded.
      plan.source_symbols = 2 * routes.size();
    }
    return plan;
  }

  static constexpr size_t kLoopedNodes = 250;

  Way way_ = Way::kEnd;
  Instant change_at_;
  std::optional<Launched> lasting_;
  uint64_t number_ = uint64_t{1} << 40;
};

/// Keeps its links full with lawful plans, whatever rate it declared.
class Hog final : public Planner {
 public:
  using Planner::Planner;

 private:
  Duration next_phase() override {
    constexpr size_t kPlans = 4;
    constexpr int kMostEachTurn = 16;
    if (plans_.size() < kPlans) {
      if (const std::vector<wire::Route>& routes = routes_to_a_victim(); !routes.empty()) {
        plans_.push_back(launch(plan_on(routes)));
      }
      return 2ms;
    }
    for (int sent = 0; sent < kMostEachTurn && send(attacker_.any_of(plans_), number_, kLargeBytes); ++sent) ++number_;
    return 2ms;
  }

  std::vector<Launched> plans_;
  uint64_t number_ = 0;
};

}  // namespace

std::unique_ptr<Tactic> make_exhauster(Attacker& attacker) { return std::make_unique<Exhauster>(attacker); }
std::unique_ptr<Tactic> make_hog(Attacker& attacker) { return std::make_unique<Hog>(attacker); }

}  // namespace relaymesh::adversary
