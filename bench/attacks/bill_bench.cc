// Plays a whole workload on virtual time, and prints where its dollars went. Links are ideal, so their packets are
// counted by `wire::ip_bytes`, and their keepalives and repairs not at all.

#include <CLI/CLI.hpp>

#include "lab/judging/timings.h"
#include "planner/baselines.h"
#include "support/virtual_lab.h"
#include "wire/trace.h"

namespace relaymesh {
namespace {

using LinkSymbols = std::map<std::pair<NodeId, NodeId>, uint32_t>;

bool is_laid_out_as(const planner::Plan& plan, const wire::Plan& laid) {
  LinkSymbols planned;
  LinkSymbols sent;
  for (const planner::PlanLink& link : plan.links) planned[{link.from, link.to}] += link.symbols;
  for (const wire::Edge& edge : laid.edges) sent[{laid.vertices[edge.from], laid.vertices[edge.to]}] += edge.symbols;
  return planned == sent;
}

const char* cause_of(const wire::Envelope& envelope) {
  if (envelope.cargo == wire::Cargo::kMessage) return "Acknowledgements, receipts and polls";
  if (envelope.cargo == wire::Cargo::kWatch) return "Watches";
  if (envelope.cargo != wire::Cargo::kTrace) return "Link state";
  if (envelope.route.size() == 2) return "Traces: uplinks";
  const auto query = wire::parse_trace_query(envelope.body, envelope.route.size() - 1);
  return query && query->edges.empty() ? "Traces: checks and knocks" : "Traces: audits";
}

/// Whether a fault explains a session's leaving its `advised` plan now.
const char* state_of(const planner::Plan& advised, const testing::VirtualLab& lab) {
  constexpr double kLatelyMs = 1000;
  constexpr double kLongAgoMs = 5000;
  double mended_ms = kLongAgoMs;
  for (const lab::Spell& spell : lab.spells()) {
    if (std::ranges::count(advised.links, static_cast<NodeId>(spell.place), &planner::PlanLink::to) > 0)
      mended_ms = std::min(mended_ms, lab.now_ms() - spell.until_ms);
  }
  if (mended_ms < 0) return "In a fault";
  if (mended_ms < kLatelyMs) return "Within 1 s of one";
  return mended_ms < kLongAgoMs ? "Within 5 s of one" : "With no fault";
}

/// Puts each frame's dollars down to their causes. They add up to the bill.
class Causes {
 public:
  Causes(const lab::Workload& workload, const planner::Allocation& allocation, double from_ms)
      : network_(workload.network), allocation_(allocation) {
    const planner::PricedGraph graph(network_, {});
    for (lab::SessionIndex session = 0; session < workload.by_session.size(); ++session) {
      double gb = 0;
      for (const lab::BatchIndex batch : workload.by_session[session]) {
        if (workload.batches[batch].due_ms >= from_ms) gb += static_cast<double>(workload.batches[batch].bytes) / 1e9;
      }
      if (gb == 0 || !allocation.verdicts[session].advice) continue;
      three_copies_ += gb * planner::baselines(graph, network_.sessions()[session]).three_copies_per_gb;
      optimum_ += gb * allocation.verdicts[session].advice->optimum_per_gb;
    }
    start_counting();
  }

  void start_counting() { rows_ = {{"The optimum", {optimum_}}, {kSealing, {-optimum_}}}; }

  void count(const testing::VirtualLab& lab, const network::Link& link, const wire::Frame& frame) {
    const double price = link.price_per_gb / 1e9;
    const double dollars = price * static_cast<double>(frame.size());
    add("Packets' headers and acknowledgements", price * static_cast<double>(wire::ip_bytes(frame.size())) - dollars);
    const wire::ParsedFrame parsed = wire::parse_frame(wire::join(frame)).value_or(wire::PlanWanted{});
    if (const auto* symbols = std::get_if<wire::SymbolsFrame>(&parsed))
      return count_symbols(lab, *symbols, link, dollars);
    if (const auto* plan = std::get_if<wire::SignedPlan>(&parsed)) {
      learn(plan->plan);
      return add(plan->plan.lifetime == wire::kProbeLifetime ? "Probes" : "Plans", dollars, 1);
    }
    const auto* envelope = std::get_if<wire::Envelope>(&parsed);
    add(envelope != nullptr ? cause_of(*envelope) : "Traces: replies", dollars, 1);
  }

  void print() const {
    fmt::print("{:<44}{:>9}{:>9}{:>9}{:>9}\n", "", "optimum", "3 copies", "frames", "carried");
    Row all;
    for (const auto& [name, row] : rows_) {
      print(name, row);
      all = {all.dollars + row.dollars, all.frames + row.frames, all.carried + row.carried};
    }
    print("The bill", all);
  }

 private:
  static constexpr const char* kSealing = "Sealing and padding";

  struct Row {
    double dollars = 0;
    uint64_t frames = 0;
    double carried = 0;  ///< The optimum of the generations that went this way.
  };
  struct KnownPlan {
    std::string kind;
    const planner::Advice* advice = nullptr;
    std::map<uint64_t, std::string> generations;  ///< The row of each.
    std::set<std::pair<uint64_t, uint16_t>> crossings;
  };

  void add(const std::string& cause, double dollars, uint64_t frames = 0) {
    rows_[cause].dollars += dollars;
    rows_[cause].frames += frames;
  }

  void print(std::string_view name, const Row& row) const {
    fmt::print("{:<44}{:>9.4f}{:>9.4f}{:>9}{:>9.3f}\n", name, row.dollars / optimum_, row.dollars / three_copies_,
               row.frames, row.carried / optimum_);
  }

  void learn(const wire::Plan& laid) {
    const auto [known, is_new] = plans_.try_emplace(wire::id_of(wire::hash_of(laid)));
    // An attacker may have altered its ends.
    const auto session = lab::find_session(network_, laid.vertices.front(), laid.vertices.back());
    if (!is_new || laid.lifetime == wire::kProbeLifetime || !session) return;
    const planner::Advice& advice = *allocation_.verdicts[*session].advice;
    const bool is_advised = std::ranges::any_of(advice.plans, [&](auto& plan) { return is_laid_out_as(plan, laid); });
    const char* shape = laid.recoded ? "recoded" : laid.source_symbols == 1 ? "copies" : "stripes";
    known->second = {fmt::format("{} {}", is_advised ? "advised" : "own", shape), &advice};
  }

  void count_symbols(const testing::VirtualLab& lab, const wire::SymbolsFrame& frame, const network::Link& link,
                     double dollars) {
    const double price = link.price_per_gb / 1e9;
    KnownPlan& plan = plans_[frame.plan];
    if (plan.kind.empty()) return add("Probes", dollars, 1);
    if (frame.generation.resent) return add("Resends", dollars, 1);
    if (!plan.crossings.emplace(frame.generation.number, frame.edge).second) return add("Top-ups", dollars, 1);
    const auto [generation, is_new] = plan.generations.try_emplace(frame.generation.number);
    std::string& row = generation->second;
    if (is_new) row = fmt::format("{}: {}", state_of(plan.advice->plans.front(), lab), plan.kind);
    if (is_new && !network_.is_relay(link.from)) {
      const double gb = static_cast<double>(frame.generation.geometry.source_bytes()) / 1e9;
      const double optimum = plan.advice->optimum_per_gb * gb;
      add(kSealing, optimum);
      add(row, -optimum);
      rows_[row].carried += optimum;
    }
    const double payload = price * static_cast<double>(frame.symbols.payload.size());
    const double coefficients = price * static_cast<double>(frame.symbols.coefficients.size());
    const double tags = price * static_cast<double>(frame.symbols.tags.size());
    add(row, payload, 1);
    add("Coefficients", coefficients);
    add("Tags", tags);
    add("Frames' heads", dollars - payload - coefficients - tags);
  }

  const network::Network& network_;
  const planner::Allocation& allocation_;
  double optimum_ = 0;
  double three_copies_ = 0;
  std::map<std::string, Row> rows_;
  std::map<wire::PlanId, KnownPlan> plans_;
};

int run(int argc, char** argv) {
  CLI::App app("Plays a whole workload on virtual time, and prints where its dollars went.");
  std::string folder;
  coordinator::PlanningSettings settings;
  uint64_t seed = 1;
  int after_s = 0;
  double cores = 0;
  std::optional<testing::PacketFaults> packets;
  app.add_option("WORKLOAD", folder)->required();
  app.add_option("--allocation-cache", settings.cache_dir, "Shared with lab runs. Empty it when the planner changes");
  app.add_option("--seed", seed);
  app.add_option("--cores", cores, "Put every node on one machine with this many");
  app.add_option("--after", after_s, "Leave out this many seconds, in which plans and watches are first sent");
  app.add_option_function<double>(
      "--loss-percent", [&](double percent) { packets = testing::PacketFaults{.loss = percent / 100}; },
      "Use real links, whose repairs then show in the waits. This takes many times as long");
  CLI11_PARSE(app, argc, argv);

  const auto workload = lab::load_workload(folder, std::nullopt);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return 1;
  }
  const planner::Allocation allocation = testing::allocation_for(workload->network, settings);
  Causes causes(*workload, allocation, 1e3 * after_s);
  testing::VirtualLab lab(*workload, allocation, seed, {}, packets);
  if (cores > 0) {
    std::vector<std::string> names;
    for (const network::Node& node : workload->network.nodes()) names.push_back(node.name);
    lab.crowd(names, cores);
  }
  lab.on_billed = std::bind_front(&Causes::count, &causes, std::cref(lab));
  lab.on_second = [&] {
    if (--after_s == 0) causes.start_counting();
  };
  const lab::Timings timings = lab::measure_timings(*workload, lab.run());
  causes.print();
  fmt::print("p99 {:.0f} ms, and {:.0f} within z\n", timings.waits.all.p99, timings.waits_within_z.all.p99);
  for (const lab::Episode& stall : timings.worst_stalls) fmt::print("Stall: {}\n", lab::describe(stall));
  return 0;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) { return relaymesh::run(argc, argv); }
