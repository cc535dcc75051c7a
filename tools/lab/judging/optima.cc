#include "lab/judging/optima.h"

#include "lab/judging/bill.h"
#include "planner/allocation.h"
#include "planner/parallel.h"

namespace relaymesh::lab {
namespace {

Optima allocate_without(const network::Network& network, const Failures& failed, planner::AllocationOptions options) {
  options.conditions = {failed.relays, failed.links};
  // Each direction carries the other's acknowledgements.
  for (const LinkId id : failed.links) {
    if (const auto back = network.find_link(network.link(id).to, network.link(id).from))
      options.conditions.closed_links.insert(*back);
  }
  Optima optima;
  for (const auto& [advice, slowed_by] : planner::allocate(network, options).verdicts)
    optima.push_back(advice ? Optimum{true, advice->optimum_per_gb, advice->optimum_link_bytes} : Optimum{});
  return optima;
}

}  // namespace

std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& sets) {
  std::map<Failures, Optima> found;
  Optima& faultless = found[{}];
  for (SessionIndex session = 0; session < record.optima.size(); ++session)
    faultless.push_back(optimum_of(network, record, session));

  std::vector<Failures> others;
  std::ranges::copy_if(sets, std::back_inserter(others),
                       [&](const Failures& set) { return found.try_emplace(set).second; });
  // Side by side, since an allocation of full links keeps only one core busy for most of its time.
  planner::parallel_for(others.size(), 0, [&](size_t at) {
    const size_t threads = 1 + std::thread::hardware_concurrency() / others.size();
    Optima& optima = found.at(others[at]);
    optima = allocate_without(network, others[at], {.recoding = record.setup.recoding, .threads = threads});
    for (size_t session = 0; session < optima.size(); ++session) {
      if (!optima[session].feasible) optima[session] = record.optima[session];
    }
  });
  return found;
}

}  // namespace relaymesh::lab
