#include "planner/baselines.h"

#include "planner/routes.h"

namespace relaymesh::planner {
std::optional<Plan> full_copies(const PricedGraph& graph, const network::Session& session, size_t copies) {
  const std::vector<Route> routes =
      disjoint_routes(*SessionGraph(graph, session.policy), {.from = session.from, .to = session.to, .most = copies});
  if (routes.empty()) return std::nullopt;
  std::vector<Stripe> stripes;
  for (size_t copy = 0; copy < copies; ++copy) stripes.push_back({routes[copy % routes.size()], 1});
  return plan_of_stripes(1, std::move(stripes));
}

Baselines baselines(const PricedGraph& graph, const network::Session& session) {
  const auto per_gb = [&](size_t copies) {
    const std::optional<Plan> plan = full_copies(graph, session, copies);
    return plan ? cost_per_gb(graph.network(), *plan) : 0;
  };
  return {
      .one_path_per_gb = per_gb(1), .z_plus_1_copies_per_gb = per_gb(session.z + 1), .three_copies_per_gb = per_gb(3)};
}

Baselines baselines(const network::Network& network, const network::Session& session, const Conditions& conditions) {
  return baselines(PricedGraph(network, conditions), session);
}

}  // namespace relaymesh::planner
