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

/// Raises the optima by as much as those of stripes rose.
Optima in_proportion(Optima optima, const Optima& stripes_before, const Optima& stripes_after) {
  for (size_t session = 0; session < optima.size(); ++session) {
    const Optimum& before = stripes_before[session];
    const Optimum& after = stripes_after[session];
    Optimum& own = optima[session];
    own = {after.feasible, before.per_gb == 0 ? after.per_gb : own.per_gb * after.per_gb / before.per_gb,
           own.link_bytes * ratio(after.link_bytes, before.link_bytes)};
  }
  return optima;
}

}  // namespace

std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& exact, const std::set<Failures>& estimated) {
  std::map<Failures, Optima> found;
  Optima& faultless = found[{}];
  for (SessionIndex session = 0; session < record.optima.size(); ++session)
    faultless.push_back(optimum_of(network, record, session));

  std::vector<Failures> sets;
  const auto add_new = [&](const std::set<Failures>& wanted) {
    std::ranges::copy_if(wanted, std::back_inserter(sets),
                         [&](const Failures& set) { return found.try_emplace(set).second; });
  };
  add_new(exact);
  const size_t exact_sets = sets.size();
  add_new(estimated);
  const size_t wanted_sets = sets.size();
  if (wanted_sets > exact_sets) sets.emplace_back();

  // Side by side, since an allocation of full links keeps only one core busy for most of its time.
  std::vector<Optima> allocated(sets.size());
  planner::parallel_for(sets.size(), 0, [&](size_t at) {
    allocated[at] = at < exact_sets ? allocate_without(network, sets[at], {.recoding = record.setup.recoding})
                                    : allocate_without(network, sets[at], {.recoding = false, .threads = 1});
  });
  for (size_t at = 0; at < wanted_sets; ++at) {
    Optima& optima = found[sets[at]];
    optima = at < exact_sets ? allocated[at] : in_proportion(record.optima, allocated.back(), allocated[at]);
    for (size_t session = 0; session < optima.size(); ++session) {
      if (!optima[session].feasible) optima[session] = record.optima[session];
    }
  }
  return found;
}

}  // namespace relaymesh::lab
