#include "lab/judging/optima.h"

#include "lab/judging/bill.h"
#include "planner/allocation.h"
#include "planner/parallel.h"

namespace relaymesh::lab {
namespace {

/// Past this, a session keeps the optimum that it had, which is the stricter measure.
constexpr size_t kMostPartsTried = 32;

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

/// Each way to take back one more of the failures.
std::set<Failures> with_one_fewer(const std::set<Failures>& sets) {
  std::set<Failures> fewer;
  for (const Failures& failed : sets) {
    const auto take_back = [&](auto places) {
      for (const auto place : failed.*places) {
        Failures rest = failed;
        (rest.*places).erase(place);
        fewer.insert(std::move(rest));
      }
    };
    take_back(&Failures::relays);
    take_back(&Failures::links);
  }
  return fewer;
}

/// The largest parts of the failures that the session can avoid. None if more than z are in its way.
std::set<Failures> avoidable_parts(const Cuts& cuts, const network::Session& session, const Failures& failed) {
  std::set<Failures> tried{failed};
  std::set<Failures> parts;
  while (parts.empty() && !tried.empty() && tried.size() <= kMostPartsTried) {
    tried = with_one_fewer(tried);
    std::ranges::copy_if(tried, std::inserter(parts, parts.end()),
                         [&](const Failures& part) { return cuts.surely_carries(session, part); });
  }
  Failures in_its_way;
  for (const Failures& part : parts) {
    std::ranges::set_difference(failed.relays, part.relays, std::inserter(in_its_way.relays, in_its_way.relays.end()));
    std::ranges::set_difference(failed.links, part.links, std::inserter(in_its_way.links, in_its_way.links.end()));
  }
  return cuts.count_units(session, in_its_way) <= session.z ? parts : std::set<Failures>{};
}

/// Adds those that `found` lacks.
void allocate_each(const network::Network& network, const Record& record, const std::set<Failures>& sets,
                   std::map<Failures, Optima>& found) {
  std::vector<Failures> others;
  std::ranges::copy_if(sets, std::back_inserter(others),
                       [&](const Failures& set) { return found.try_emplace(set).second; });
  // Side by side, since an allocation of full links keeps only one core busy for most of its time.
  planner::parallel_for(others.size(), 0, [&](size_t at) {
    const size_t threads = 1 + std::thread::hardware_concurrency() / others.size();
    found.at(others[at]) =
        allocate_without(network, others[at], {.recoding = record.setup.recoding, .threads = threads});
  });
}

}  // namespace

std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& sets) {
  std::map<Failures, Optima> allocated;
  Optima& faultless = allocated[{}];
  for (SessionIndex session = 0; session < record.optima.size(); ++session)
    faultless.push_back(optimum_of(network, record, session));
  allocate_each(network, record, sets, allocated);

  const Cuts cuts(network);
  std::map<Failures, Optima> found = allocated;
  for (auto& [failed, optima] : found) {
    for (size_t session = 0; session < optima.size(); ++session) {
      Optimum& optimum = optima[session];
      if (optimum.feasible) continue;
      const std::set<Failures> parts = record.optima[session].feasible
                                           ? avoidable_parts(cuts, network.sessions()[session], failed)
                                           : std::set<Failures>{};
      allocate_each(network, record, parts, allocated);
      for (const Failures& part : parts) {
        const Optimum& other = part == Failures{} ? record.optima[session] : allocated.at(part)[session];
        if (other.feasible && (!optimum.feasible || other.per_gb < optimum.per_gb)) optimum = other;
      }
      if (!optimum.feasible) optimum = record.optima[session];
    }
  }
  return found;
}

}  // namespace relaymesh::lab
