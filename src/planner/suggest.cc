#include "planner/suggest.h"

#include <algorithm>
#include <deque>

#include "planner/billing.h"
#include "planner/by_name.h"
#include "planner/lower_bound.h"
#include "planner/parallel.h"
#include "planner/refine.h"
#include "planner/usage.h"

namespace relaymesh::planner {
namespace {

using network::Candidate;
using network::Network;
using network::Session;

/// Stripes overrate a bank's third new uplink beside another's first, so they only draw up a list this many times as
/// long.
constexpr size_t kShortlist = 3;
constexpr size_t kSample = 12;
/// How many offers are worked out together. Fixed, so that the answer does not depend on the threads.
constexpr size_t kNewAtOnce = 32;
constexpr size_t kAgainAtOnce = 4;
constexpr double kNoSaving = 1e-9;

Network with_links(const Network& network, const std::vector<const Candidate*>& candidates) {
  std::vector<network::Link> links = network.links();
  for (const Candidate* candidate : candidates)
    links.insert(links.end(), candidate->links.begin(), candidate->links.end());
  return {network.nodes(), std::move(links), network.sessions(), network.contracts()};
}

struct Offer {
  const Candidate* candidate = nullptr;
  size_t makes_feasible = 0;
  double gross_per_month = 0;
  /// Whether it has been worked out at all, and since the last pick that bears on it. Later picks seldom raise it.
  bool is_known = false;
  bool is_current = false;

  [[nodiscard]] double net() const { return gross_per_month - candidate->dollars_per_month; }
  [[nodiscard]] auto worth() const { return std::tuple(!is_known, makes_feasible, net()); }
};

/// Picks greedily. With `advised` plans to start from, it estimates recoded costs on a sample of the sessions.
class Picker {
 public:
  Picker(const Network& network, const AllocationOptions& options, const std::vector<const Candidate*>& candidates,
         const Allocation* advised)
      : options_(options),
        advised_(advised),
        all_(with_links(network, candidates)),
        whole_(all_, options.conditions),
        unrented_(options.conditions),
        costs_(network.sessions().size()) {
    for (size_t link = network.links().size(); link < all_.links().size(); ++link)
      unrented_.closed_links.insert(static_cast<LinkId>(link));
    for (const Candidate* candidate : candidates) offers_.push_back({candidate});
  }

  std::vector<Offer> pick(size_t most) && {
    std::vector<Offer> picked;
    while (picked.size() < most && !offers_.empty()) {
      std::ranges::stable_sort(offers_, std::greater(), &Offer::worth);
      const Offer& best = offers_.front();
      if (!best.is_current) {
        std::vector<Offer*> stale;
        for (Offer& offer : offers_) {
          if (!offer.is_current && stale.size() < (best.is_known ? kAgainAtOnce : kNewAtOnce)) stale.push_back(&offer);
        }
        work_out(stale);
        continue;
      }
      if (best.makes_feasible == 0 && best.net() <= kNoSaving) break;
      picked.push_back(best);
      offers_.erase(offers_.begin());
      rent(*picked.back().candidate);
    }
    return picked;
  }

 private:
  using PerGb = std::optional<double>;

  [[nodiscard]] std::vector<LinkId> links_of(const Candidate& candidate) const {
    std::vector<LinkId> links(candidate.links.size());
    std::ranges::transform(candidate.links, links.begin(), [&](const network::Link& link) {
      return link_id(all_, {link.from, link.to});
    });
    return links;
  }

  /// The bank whose sessions alone can use it, if there is one.
  [[nodiscard]] std::optional<NodeId> bank_of(const Candidate& candidate) const {
    const network::Link& link = candidate.links.front();
    return !all_.is_relay(link.from) ? link.from : !all_.is_relay(link.to) ? std::optional(link.to) : std::nullopt;
  }

  void rent(const Candidate& candidate) {
    unrented_ = opened(std::move(unrented_), links_of(candidate));
    const std::optional<NodeId> bank = bank_of(candidate);
    for (size_t at = 0; at < costs_.size(); ++at) {
      if (!bank || all_.sessions()[at].from == bank || all_.sessions()[at].to == bank) costs_[at].reset();
    }
    // Uplinks of two banks share only the sessions between them, which matters only to one that lacks both.
    for (Offer& offer : offers_) {
      const std::optional<NodeId> other = bank_of(*offer.candidate);
      if (!bank || !other || bank == other || offer.makes_feasible > 0) offer.is_current = false;
    }
  }

  /// A few sessions that stand for them all, each with the volume that it stands for: one at every equal step.
  [[nodiscard]] std::map<size_t, double> sample(const std::map<size_t, double>& volumes) const {
    if (advised_ == nullptr || volumes.size() <= kSample) return volumes;
    double step = 0;
    for (const auto& [at, gb] : volumes) step += gb / kSample;
    std::map<size_t, double> sampled;
    double passed = step / 2;
    for (const auto& [at, gb] : volumes) {
      if (!advised_->verdicts[at].advice) sampled[at] = 0;
      for (passed += gb; step > 0 && passed >= step; passed -= step) sampled[at] += step;
    }
    return sampled;
  }

  [[nodiscard]] std::map<size_t, double> volumes_for(const Candidate& candidate) const {
    const std::optional<NodeId> bank = bank_of(candidate);
    std::map<size_t, double> volumes;
    for (size_t at = 0; at < costs_.size(); ++at) {
      const Session& session = all_.sessions()[at];
      const auto is_near = [&](const network::Link& link) { return is_on_the_way(link, at); };
      if (bank ? session.from == bank || session.to == bank : std::ranges::any_of(candidate.links, is_near))
        volumes[at] = gb_per_month(session);
    }
    return sample(volumes);
  }

  [[nodiscard]] PerGb on_stripes(size_t at) const {
    const auto& advice = advised_->verdicts[at].advice;
    return advice ? PerGb(cost_per_gb(all_, advice->plans.back())) : std::nullopt;
  }

  /// No stripe costs more than its whole plan, so a dearer way through the link cannot help.
  [[nodiscard]] bool is_on_the_way(const network::Link& link, size_t at) const {
    const Session& session = all_.sessions()[at];
    const PerGb cost = advised_ == nullptr ? costs_[at].value_or(PerGb()) : on_stripes(at);
    if (!cost) return true;
    Cost onward = kUnreachable;
    for (const Arc& arc : whole_.arcs_into(session.to))
      onward = std::min(onward, whole_.costs_from(link.to)[index(arc.from)] + arc.cost);
    const Cost way = whole_.costs_from(session.from)[index(link.from)] + onward;
    return whole_.dollars(static_cast<double>(way)) + link.price_per_gb < *cost;
  }

  /// With these links open too.
  struct Setting {
    Setting(const PricedGraph& whole, Conditions unrented, std::vector<LinkId> more)
        : links(std::move(more)), conditions(opened(std::move(unrented), links)), graph(whole, conditions) {}

    std::vector<LinkId> links;
    Conditions conditions;
    PricedGraph graph;
  };

  static Conditions opened(Conditions conditions, const std::vector<LinkId>& links) {
    for (const LinkId link : links) conditions.closed_links.erase(link);
    return conditions;
  }

  [[nodiscard]] PerGb cost_in(const Setting& setting, size_t at) const {
    const Session& session = all_.sessions()[at];
    if (advised_ == nullptr) {
      const auto plan = plan_stripes(setting.graph, session);
      return plan ? PerGb(running_per_gb(all_, session, {.plans = {*plan}})) : std::nullopt;
    }
    std::vector<LinkId> hints = setting.links;
    if (const auto& advice = advised_->verdicts[at].advice) {
      for (const PlanLink& link : advice->plans.front().links) hints.push_back(link_id(all_, link));
    }
    return estimate_per_gb(setting.graph, session, setting.conditions, std::move(hints));
  }

  /// Relay links are sifted by every session's cost, so those are all kept known on stripes.
  void know_costs(const std::vector<Offer*>& offers) {
    std::vector<bool> wanted(costs_.size(), advised_ == nullptr);
    for (size_t turn = 0; turn < offers.size() && advised_ != nullptr; ++turn) {
      for (const auto& [at, gb] : volumes_for(*offers[turn]->candidate)) wanted[at] = true;
    }
    std::vector<size_t> unknown;
    for (size_t at = 0; at < costs_.size(); ++at) {
      if (wanted[at] && !costs_[at]) unknown.push_back(at);
    }
    const Setting now(whole_, unrented_, {});
    parallel_for(unknown.size(), options_.threads,
                 [&](size_t turn) { costs_[unknown[turn]] = cost_in(now, unknown[turn]); });
  }

  void work_out(const std::vector<Offer*>& offers) {
    struct Trial {
      size_t offer = 0;
      size_t session = 0;
      double gb = 0;
      PerGb cost;
    };
    know_costs(offers);
    std::deque<Setting> settings;
    std::vector<Trial> trials;
    for (Offer* offer : offers) {
      for (const auto& [at, gb] : volumes_for(*offer->candidate)) trials.push_back({settings.size(), at, gb});
      settings.emplace_back(whole_, unrented_, links_of(*offer->candidate));
      *offer = {.candidate = offer->candidate, .is_known = true, .is_current = true};
    }
    parallel_for(trials.size(), options_.threads,
                 [&](size_t turn) { trials[turn].cost = cost_in(settings[trials[turn].offer], trials[turn].session); });
    for (const auto& [offer, session, gb, cost] : trials) {
      const PerGb before = costs_[session].value_or(PerGb());
      if (cost && before) offers[offer]->gross_per_month += std::max(*before - *cost, 0.0) * gb;
      offers[offer]->makes_feasible += cost && !before ? 1 : 0;
    }
  }

  const AllocationOptions& options_;
  const Allocation* advised_;
  Network all_;
  PricedGraph whole_;
  Conditions unrented_;
  /// Of each session with the picks so far, where that has been worked out. An infeasible one has no cost.
  std::vector<std::optional<PerGb>> costs_;
  std::vector<Offer> offers_;
};

std::vector<const Candidate*> candidates_of(const std::vector<Offer>& offers) {
  std::vector<const Candidate*> candidates(offers.size());
  std::ranges::transform(offers, candidates.begin(), &Offer::candidate);
  return candidates;
}

/// A month of the sessions that are feasible both ways.
struct Month {
  double gb = 0;
  double dollars = 0;
};

/// At the optimum. With commits it is what the plans would pay, since a commit can swallow a saving.
Month month_of(const Network& network, const Allocation& allocation, const Allocation& other) {
  Month month;
  Usage usage(network);
  for (size_t at = 0; at < allocation.verdicts.size(); ++at) {
    const auto& advice = allocation.verdicts[at].advice;
    if (!advice || !other.verdicts[at].advice) continue;
    const Session& session = network.sessions()[at];
    const bool is_full = session.surplus == network::Surplus::kFull;
    const double gb = gb_per_month(session);
    month.gb += gb;
    month.dollars += gb * (is_full ? advice->optimum_per_gb : running_per_gb(network, session, *advice));
    usage.add(running_plan(network, session, *advice), advice->reserved_mbps, gb);
  }
  if (!network.contracts().empty()) month.dollars = usage.paid_per_month();
  return month;
}

/// Plans the network with all the picks, and shares what that saves among them by their estimates.
Suggestions appraise(const Network& network, const AllocationOptions& options, const Allocation& allocation,
                     const std::vector<Offer>& picked) {
  if (picked.empty()) return {{}, optimum_per_gb(allocation)};
  const Network rented = with_links(network, candidates_of(picked));
  const Allocation after = allocate_by_name(rented, options);

  const Month before = month_of(network, allocation, after);
  const double saved = before.dollars - month_of(rented, after, allocation).dollars;
  double estimated = 0;
  for (const Offer& offer : picked) estimated += offer.gross_per_month;
  Suggestions suggestions{{}, optimum_per_gb(after)};
  for (const Offer& offer : picked) {
    const double net =
        (estimated > 0 ? saved * offer.gross_per_month / estimated : 0) - offer.candidate->dollars_per_month;
    suggestions.best_first.push_back({offer.candidate, offer.makes_feasible, before.gb > 0 ? net / before.gb : 0, net});
  }
  std::ranges::stable_sort(suggestions.best_first, std::greater(),
                           [](const Suggestion& one) { return std::pair(one.makes_feasible, one.saves_per_month); });
  return suggestions;
}

}  // namespace

Suggestions suggest(const Network& network, const AllocationOptions& options, const Allocation& allocation,
                    std::span<const Candidate> candidates, size_t most) {
  std::vector<const Candidate*> chosen(candidates.size());
  std::ranges::transform(candidates, chosen.begin(), [](const Candidate& candidate) { return &candidate; });
  std::vector<Offer> picked =
      Picker(network, options, chosen, nullptr).pick(options.recoding ? kShortlist * most : most);
  if (options.recoding) picked = Picker(network, options, candidates_of(picked), &allocation).pick(most);
  // An estimate knows nothing of shared capacity or commits, so a pick may turn out to lose money.
  for (;;) {
    Suggestions suggestions = appraise(network, options, allocation, picked);
    const auto loses = [&](const Offer& offer) {
      const Suggestion& found = *std::ranges::find(suggestions.best_first, offer.candidate, &Suggestion::candidate);
      return found.makes_feasible == 0 && found.saves_per_month < 0;
    };
    if (std::erase_if(picked, loses) == 0) return suggestions;
  }
}

}  // namespace relaymesh::planner
