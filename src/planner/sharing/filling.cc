#include "planner/sharing/filling.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "planner/sharing/turns.h"
#include "planner/stripes.h"

namespace relaymesh::planner {
namespace {

constexpr double kStep = 1.1;
/// Below this use of its fullest place, a session has no reason to move.
constexpr double kCrowded = 0.7;
/// A place charges this many times the mean cost of a GB when it is full, and steeply less below that.
constexpr double kPriceWhenFull = 2;
constexpr double kSteepness = 8;
constexpr size_t kRepricingsEachStep = 16;
constexpr double kPriceOfBlock = 10;
constexpr int kAppeals = 2;
constexpr int kCheapeningPasses = 3;

class Filling {
 public:
  Filling(const network::Network& network, const Conditions& closed, std::span<const Demand> demands,
          Reservations& reservations, size_t threads, const std::stop_token& stop)
      : network_(network),
        closed_(closed),
        demands_(demands),
        reservations_(reservations),
        threads_(threads),
        stop_(stop) {}

  std::vector<PacedPlan> run() && {
    std::vector<size_t> all(demands_.size());
    std::iota(all.begin(), all.end(), 0);
    // Every session can keep its cheapest plan up to the level at which the fullest place is just full.
    for (const size_t at : all) shares_.push_back({demands_[at].cheapest, demands_[at].session.mbps});
    for (const size_t at : all) reservations_.hold(at, load_at(at, shares_[at]));
    double level = 1 / std::max(1.0, fullest());
    for (const size_t at : all) {
      shares_[at].mbps *= level;
      reservations_.hold(at, load_at(at, shares_[at]));
    }

    for (std::vector<size_t> rising = all; level < 1 && !rising.empty() && !stop_.stop_requested();) {
      level = std::min(1.0, level * std::max(kStep, kCrowded / fullest()));
      raise(rising, level);
      for (int appeal = 0; appeal < kAppeals; ++appeal) appeal_against_blocks(rising, level);
      std::erase_if(rising, [&](size_t at) { return shares_[at].slowed_by.has_value(); });
    }
    for (int pass = 0; pass < kCheapeningPasses; ++pass) cheapen(all);
    return std::move(shares_);
  }

 private:
  [[nodiscard]] Load load_at(size_t at, const PacedPlan& share) const {
    return load_of(network_, at_rate(demands_[at].session, share.mbps), share.plan);
  }

  [[nodiscard]] double fullest() const {
    double most = 0;
    for (const auto& [place, use] : reservations_.places_over(0)) most = std::max(most, use);
    return most;
  }

  void raise(std::span<const size_t> sessions, double level) {
    const size_t batch = 1 + sessions.size() / kRepricingsEachStep;
    for (size_t first = 0; first < sessions.size(); first += batch) {
      raise_at_one_price(sessions.subspan(first, std::min(batch, sessions.size() - first)), level);
    }
  }

  /// Makes the places that block a session dear for good, so that those with a choice leave, and tries again.
  void appeal_against_blocks(const std::vector<size_t>& rising, double level) {
    std::vector<size_t> blocked;
    std::set<Place> blocks;
    for (const size_t at : rising) {
      if (const auto& place = shares_[at].slowed_by) {
        blocked.push_back(at);
        blocks.insert(*place);
      }
    }
    for (const Place place : blocks) block_prices_[place] += kPriceOfBlock * mean_per_gb_;
    std::vector<size_t> in_the_way;
    std::ranges::copy_if(rising, std::back_inserter(in_the_way), [&](size_t at) {
      const auto is_block = [&](const auto& used) { return blocks.contains(used.first); };
      return !shares_[at].slowed_by && std::ranges::any_of(load_at(at, shares_[at]), is_block);
    });
    raise(in_the_way, level);
    raise(blocked, level);
  }

  void raise_at_one_price(std::span<const size_t> sessions, double level) {
    Prices prices = reservations_.places_over(kCrowded / 2);
    for (auto& [place, use] : prices) use = kPriceWhenFull * mean_per_gb_ * std::pow(use, kSteepness);
    for (const auto& [place, price] : block_prices_) prices[place] += price;
    const PricedGraph graph = graph_at(network_, closed_, prices);
    settle(sessions, [&](size_t at) -> PacedPlan {
      const network::Session session = at_rate(demands_[at].session, level * demands_[at].session.mbps);
      PacedPlan unmoved{shares_[at].plan, session.mbps};
      if (unmoved.mbps > shares_[at].mbps && reservations_.has_room(at, load_at(at, unmoved), 1 - kCrowded))
        return unmoved;
      const Room room = reservations_.room_for(at, 0);
      if (auto plan = plan_stripes(graph, session, room)) return {std::move(*plan), session.mbps};
      return fastest_within(network_, room, session, std::move(unmoved.plan));
    });
  }

  /// Undoes the detours that turned out not to be needed.
  void cheapen(std::span<const size_t> sessions) {
    const PricedGraph graph(network_, closed_);
    settle(sessions, [&](size_t at) {
      PacedPlan share = shares_[at];
      auto plan = plan_stripes(graph, at_rate(demands_[at].session, share.mbps), reservations_.room_for(at, 0));
      if (plan && cost_per_gb(network_, *plan) < cost_per_gb(network_, share.plan)) share.plan = std::move(*plan);
      return share;
    });
  }

  template <typename Propose>
  void settle(std::span<const size_t> sessions, Propose propose) {
    // Small groups, since sessions that plan at once tend to want the same room.
    constexpr size_t kGroup = 32;
    for (size_t first = 0; first < sessions.size() && !stop_.stop_requested(); first += kGroup) {
      const auto group = sessions.subspan(first, std::min(kGroup, sessions.size() - first));
      take_turns({group.begin(), group.end()}, threads_, propose, [&](size_t at, PacedPlan share, bool final) {
        Load load = load_at(at, share);
        if (!final && !reservations_.has_room(at, load, 0)) return false;
        reservations_.hold(at, std::move(load));
        shares_[at] = std::move(share);
        return true;
      });
    }
  }

  const network::Network& network_;
  const Conditions& closed_;
  std::span<const Demand> demands_;
  Reservations& reservations_;
  size_t threads_;
  const std::stop_token& stop_;
  double mean_per_gb_ = mean_cost_per_gb(network_, demands_);
  std::vector<PacedPlan> shares_;
  Prices block_prices_;
};

}  // namespace

std::vector<PacedPlan> fill_in_steps(const network::Network& network, const Conditions& closed,
                                     std::span<const Demand> demands, Reservations& reservations, size_t threads,
                                     const std::stop_token& stop) {
  return Filling(network, closed, demands, reservations, threads, stop).run();
}

}  // namespace relaymesh::planner
