#pragma once

#include "base/result.h"
#include "protocol/back_off.h"
#include "protocol/blame/outlook.h"
#include "protocol/sending/repair_search.h"

namespace relaymesh::protocol {

/// What a session is about to send.
struct Backlog {
  uint64_t bytes = 0;
  size_t most_generation_bytes = kMaxGenerationBytes;
  uint64_t generations_so_far = 0;
  double top_up_share = 0;  ///< What top-ups are likely to add to the bill of any recoded plan.
  double frame_worth_bytes = planner::kFrameWorthBytes;
};

/// The plans of one session, and which of them the present failures leave fit to use. Advice comes first. Stripes
/// made here stand in while a failure touches it, and the session returns to it afterwards.
class PlanBook {
 public:
  PlanBook(Outlook& outlook, const network::Session& session, bool recoding);
  PlanBook(const PlanBook&) = delete;
  PlanBook& operator=(const PlanBook&) = delete;

  [[nodiscard]] const network::Session& session() const { return session_; }
  /// Dollars for each GB on stripes, with nothing failing. Never zero.
  [[nodiscard]] double usual_cost() const { return usual_cost_; }
  /// Whether that is over a quarter more than the advice.
  [[nodiscard]] bool has_dear_stripes() const { return advice_ && usual_cost_ > 1.25 * advice_per_gb_; }
  [[nodiscard]] const std::optional<planner::Advice>& advice() const { return advice_; }

  /// Advice, and what it was worth on the map that it was made for.
  struct Legacy {
    planner::Advice advice;
    double declared_mbps = 0;
    double dollars_per_gb = 0;
    double share_of_stripes = 0;  ///< That cost over the usual one.
  };
  [[nodiscard]] std::optional<Legacy> legacy() const;
  /// Takes an earlier map's advice, unless this map has made it slower, or dearer beside stripes.
  void inherit(Legacy legacy);

  /// With no search, keeps the plans that the outlook's new map leaves as they were certified, at their old prices.
  /// False if none is left to use. The book then serves until a new one is made, and is not reviewed.
  bool carry_over(const network::Network& before);

  /// These certify what they take, and change nothing if that fails.
  Status advise(const planner::Advice& advice);
  Status take_refined(const planner::Advice& refined);
  /// The link brings top-ups, so for a while they count in the price of each recoded plan that crosses it.
  void shun(LinkEnds link, Instant now);
  /// Top-ups have lately added this share to the bill, which the links that are shunned answer for.
  void note_top_ups(double share);
  /// While on trial, shunned links cost no more. One promise ends that, with no new audit.
  void try_shunned(bool on_trial);
  /// The places that the session holds, and that failures have closed.
  [[nodiscard]] std::vector<planner::Place> damage() const;
  /// What stand-ins have cost over the advice, and would for this backlog, as a multiple of what mending's processor
  /// time is worth. Zero if there is nothing to mend.
  [[nodiscard]] double stake_in_mending(const Candidate& picked, const Backlog& backlog) const;
  /// For full-size generations. With no advice, stripes on the whole map.
  [[nodiscard]] const planner::Plan& advised_plan() const { return preferred_.front()->plan; }
  /// What to plan around, as far as this session heeds it.
  [[nodiscard]] planner::Conditions conditions() const;
  /// As `Outlook::exposure`, but the failures that the session cannot avoid close no plan, and a shunned link adds to a
  /// recoded one's.
  [[nodiscard]] std::optional<double> exposure(const planner::Plan& plan) const;
  /// The session at the rate that is reserved for it.
  [[nodiscard]] network::Session as_reserved() const;
  /// What it may count on at a link: its reservation and its share of the spare. Cheap. It may use more while others
  /// do not, and has none where it neither holds the link nor is displaced.
  [[nodiscard]] double assured_mbps(LinkId link) const { return claim_.mbps(outlook_.network(), link); }
  /// Where plans that stand in may go: that share, or as many times it as the stripes needed.
  [[nodiscard]] planner::Room fair_room() const;
  /// What it holds and all that nobody does, for what is brief or small.
  [[nodiscard]] planner::Room room() const {
    return claim_.whole_room(outlook_.network(), outlook_.whole().capacity());
  }

  /// The rate that marks cannot take the session below on this plan: what is reserved for it, if the plan's links have
  /// room for that beside the other sessions, and otherwise none.
  double floor_mbps(Candidate& candidate) const;
  /// That, or where there is no room for it, the rate that the session's shares carry.
  double least_mbps(Candidate& candidate) const;

  /// Whether a review could change anything.
  [[nodiscard]] bool is_stale(Instant now) const;
  /// Whether it could change only prices, and leave the state as it is.
  [[nodiscard]] bool still_works() const;
  /// Returns whether it will have the search run elsewhere.
  using Delegate = std::function<bool(const RepairSearch&)>;
  /// Returns whether a plan that was fit to use is now closed. If it delegates a search, the plans stay as they are
  /// until a review that follows `take_repair`.
  bool review(Instant now, const Delegate& delegate = {});
  void take_repair(Repair repair) { found_ = std::move(repair); }
  /// The next review is not put off.
  void make_stale() { reviewed_version_.reset(); }

  [[nodiscard]] bool map_is_feasible() const { return map_is_feasible_; }
  /// If it is not, the relays that limit the session.
  [[nodiscard]] const std::vector<NodeId>& map_cut() const { return map_cut_; }
  /// The failures leave no plan that meets the cut condition, or none at a reserved rate that a backlog needs. The one
  /// in use leans on them as little as it can.
  [[nodiscard]] bool falls_short() const { return falls_short_; }
  /// It is new, and so `falls_short` says nothing until a review.
  [[nodiscard]] bool has_yet_to_weigh_failures() const {
    return map_is_feasible_ && !reviewed_ && outlook_.has_doubts();
  }
  /// None if the map itself is infeasible.
  [[nodiscard]] const std::vector<std::shared_ptr<Candidate>>& usable() const { return usable_; }

  /// The plan that bills least for a generation of this size. There is one unless `usable()` is empty.
  [[nodiscard]] Candidate& choose(size_t generation_bytes) const;
  /// The same with its frames priced too, which may be stripes that have a late route.
  Candidate& pick(const Backlog& backlog);
  void note_sent(const Candidate& candidate, size_t generation_bytes);
  /// The best stripes, which have no deadlines to miss. A recoded plan only if there are none.
  [[nodiscard]] Candidate& plainest(size_t generation_bytes) const;
  /// The cheapest single route of the best stripes.
  Candidate& standby();
  [[nodiscard]] bool uses(const LivePlan& live) const;
  /// Forgets every signed form, so that the next generation gets a new nonce.
  void renew_all();

 private:
  using Candidates = std::vector<std::shared_ptr<Candidate>>;
  struct Shun {
    BackOff time;
    double top_up_share = 0;  ///< The most that was seen meanwhile.
  };

  [[nodiscard]] std::shared_ptr<Candidate> held(const planner::Plan& plan) const;
  /// Certifies the plan, unless it is one that the book holds.
  [[nodiscard]] Result<std::shared_ptr<Candidate>> candidate_for(planner::Plan plan) const;
  [[nodiscard]] std::shared_ptr<Candidate> own_candidate(planner::Plan stripes) const;
  [[nodiscard]] Result<Candidates> certified(const planner::Advice& advice) const;
  [[nodiscard]] double price_of(const Candidate& candidate, size_t generation_bytes) const;
  /// A guess at the optimum's, which failures change.
  [[nodiscard]] double fewest_link_bytes() const;
  [[nodiscard]] double price_with_frames(const Candidate& candidate, const Backlog& backlog) const;
  /// The session's own stripes, if only lateness has closed them and going round it would cost more. Every node of a
  /// starved mesh is late in turn, and the surplus is there to cover one.
  Candidate* late_stripes(const Candidate& open, const Backlog& backlog);
  [[nodiscard]] double cost_of_standing_in(const Candidate& candidate, size_t bytes) const;
  [[nodiscard]] bool is_reserved(const Candidate& candidate) const;
  /// How much of the surcharges to heed, from 0 to 1. When more than z of the session's relays are in doubt, an
  /// attacker is on the move, and most of them are honest again.
  [[nodiscard]] double credence() const;
  /// Makes usable the cheapest of those that no failure closes.
  void add_open(const Candidates& candidates, size_t most = SIZE_MAX);
  std::optional<Repair> find_repair(const Delegate& delegate);
  [[nodiscard]] bool may_improve_repair(Instant now) const;
  /// False if that was delegated.
  bool repair(Instant now, const Delegate& delegate);
  /// Whether the repair has no room for the reserved rate, while the advised stripes that keep up still decode.
  [[nodiscard]] bool only_advice_has_room() const;
  void fall_short();
  [[nodiscard]] bool may_return(LinkEnds shunned, Instant now) const { return !shuns_.at(shunned).time.is_on(now); }
  [[nodiscard]] bool is_unavoidable(NodeId from, NodeId to) const {
    return unavoidable_.contains(from) || unavoidable_.contains(to);
  }

  Outlook& outlook_;
  network::Session session_;
  bool recoding_;
  bool map_is_feasible_ = false;
  bool needs_draining_ = false;
  double usual_cost_ = 1e-6;
  double doubt_cost_ = usual_cost_;  ///< Dollars a GB for each unit of surcharge.
  double link_price_per_gb_ = 0;     ///< The mean over the usual stripes.
  std::optional<planner::Advice> advice_;
  double advice_per_gb_ = 0;
  double advice_share_of_stripes_ = 0;  ///< On the map that it was made for.
  planner::CapacityClaim claim_;
  std::optional<double> shares_ = 1;  ///< Of the spare, that `repair_` needed. None if it needed the whole room.

  Candidates preferred_;  ///< The advice, or else stripes on the whole map.
  Candidates refined_;
  std::shared_ptr<Candidate> repair_;
  std::optional<Repair> found_;
  std::shared_ptr<Candidate> standby_;
  Candidates usable_;
  LinkSet shunned_;
  bool tries_shunned_ = false;
  std::map<LinkEnds, Shun> shuns_;  ///< Also those that are back.

  std::optional<uint64_t> reviewed_version_;
  uint64_t repair_version_ = 0;
  double repair_exposure_ = 0;
  std::optional<Instant> reviewed_;
  Instant repaired_;
  bool falls_short_ = false;
  /// While it falls short, the failing relays that its stripes lean on, if its surplus covers them. Any certified plan
  /// that meets no other failure has as much surplus left.
  std::set<NodeId> unavoidable_;
  /// Since the last review, a backlog has needed more than the repair has room for.
  bool wants_its_reserve_ = false;
  /// Until then it stays on its advised stripes for that, or z relays could hold it under its reserved rate.
  std::optional<Instant> keeps_reserve_until_;
  double stand_in_dollars_ = 0;  ///< Over the advice, since the session last used it or was mended.
  double repair_dollars_ = 0;    ///< Over the advised stripes, since `repair_` was last planned.
  std::vector<NodeId> map_cut_;
};

}  // namespace relaymesh::protocol
