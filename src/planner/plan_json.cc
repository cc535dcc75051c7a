#include "planner/plan_json.h"

#include <boost/json/value.hpp>

namespace relaymesh::planner {

boost::json::object plan_json(const network::Network& network, const Plan& plan) {
  boost::json::array links;
  for (const PlanLink& link : plan.links) {
    links.push_back(boost::json::object{
        {"from", network.node(link.from).name}, {"to", network.node(link.to).name}, {"symbols", link.symbols}});
  }
  return {{"kind", name_of(plan.kind)}, {"source_symbols", plan.source_symbols}, {"links", std::move(links)}};
}

}  // namespace relaymesh::planner
