#include "planner/baselines.h"

#include "planner/routes.h"

namespace relaymesh::planner {
namespace {

double copies_per_gb(const PricedGraph& graph, const network::Session& session, size_t copies) {
  const std::vector<Route> routes = disjoint_routes(graph, {.from = session.from, .to = session.to, .most = copies});
  if (routes.empty()) return 0;
  std::vector<Stripe> stripes;
  for (size_t copy = 0; copy < copies; ++copy) stripes.push_back({routes[copy % routes.size()], 1});
  return cost_per_gb(graph.network(), plan_of_stripes(1, std::move(stripes)));
}

}  // namespace

Baselines baselines(const PricedGraph& graph, const network::Session& session) {
  return {.one_path_per_gb = copies_per_gb(graph, session, 1),
          .z_plus_1_copies_per_gb = copies_per_gb(graph, session, session.z + 1),
          .three_copies_per_gb = copies_per_gb(graph, session, 3)};
}

Baselines baselines(const network::Network& network, const network::Session& session, const Conditions& conditions) {
  return baselines(PricedGraph(network, conditions), session);
}

}  // namespace relaymesh::planner
