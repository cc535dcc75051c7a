// When a member claims a shard, whom it feeds, and when it hands the shard on.
#include <utility>

#include "group/election/health.h"
#include "group/election/placement.h"
#include "group/election/slowness.h"
#include "group/shard.h"

namespace relaymesh::group {
namespace {

/// Whole copies that a member makes at once for followers. More would be no quicker, and would crowd out live writes.
constexpr size_t kMostFills = 2;
/// How long one holder leaves the claim to the other, which is alive and better placed.
constexpr Duration kPrecedence = 1500ms;
constexpr Duration kLeastBackOff = 20ms;
constexpr Duration kMostBackOff = 150ms;
/// A store that has had no term for this long is closed, so that its requests and its peers stop waiting on it.
constexpr Duration kLongestSuspension = 2s;
/// A member that is alive and applies nothing for this long is passed over.
constexpr Duration kLongestStall = 3s;
constexpr int kSavesPerAdoption = 8;
/// A far slower holder leaves the other the time to give it a new stamp twice.
constexpr int kSavesOfPrecedence = 2 * kSavesPerAdoption;
constexpr Duration kQuickSave = 250ms;
constexpr Duration kLeastChoicePause = 1s;
constexpr Duration kMostChoicePause = 10min;
constexpr Duration kLongestDeferral = 60s;
constexpr Duration kLongestLevellingStall = 1s;
/// If the owner is dead after all, the wait for it adds at most this part to the shard's stall.
constexpr int kPartOfFillAwaited = 4;
constexpr Duration kLongestWaitForOwner = 10s;

}  // namespace

void Shard::arrange(const std::vector<MemberId>& order, const Members& passed_over) {
  order_ = order;
  is_passed_over_ = passed_over.contains(context_.self);
  std::erase_if(order_, [&](MemberId member) { return !context_.is_staying(member); });
  std::stable_partition(order_.begin(), order_.end(), [&](MemberId member) { return !context_.goes_last(member); });
  if (!passed_over.empty())
    std::stable_partition(order_.begin(), order_.end(), [&](MemberId member) { return !passed_over.contains(member); });
  context_.sites.interleave(order_);
  // No member counts as slow while many are.
  const Duration quick = std::max(kQuickSave, kSlowerBy * context_.last_save_of(context_.self));
  for (const auto& [member, other] : context_.others) {
    const Duration save = context_.last_save_of(member);
    if (!context_.is_slow(member) && save < quick) too_slow_.erase(member);
    // The shard would wait for its stamp, only to give it up.
    const bool is_second = tenure_ && tenure_->second() == member && tenure_->second_is_stamped();
    if (!is_second && save >= quick && save > kLongestSave + context_.slack) too_slow_.insert(member);
  }
  stand_ins_.clear();
  const std::span wanted = context_.sites.copy_keepers(order_);
  for (size_t rank = kCopies - 1; rank < wanted.size(); ++rank) {
    if (std::ranges::count(context_.sites.copy_keepers(order), wanted[rank]) == 0) stand_ins_.insert(wanted[rank]);
  }
  last_batch_bytes_ = batch_bytes().value_or(last_batch_bytes_);
}

uint64_t Shard::bytes_lacked_by(MemberId member) const {
  const Stance* theirs = stance_of(member);
  if (theirs == nullptr || theirs->holding.exists) return 0;
  return std::ranges::count(context_.sites.copy_keepers(order_), member) > 0 ? last_batch_bytes_ : 0;
}

void Shard::review(bool is_calm) {
  const Instant now = context_.now();
  const Stance* owners = stance_of(pledge().record.owner);
  if ((tenure_ && tenure_->is_serving()) || (owners != nullptr && owners->is_serving)) last_served_ = now;
  if (yielded_ && (now - *yielded_ > kPrecedence + context_.slack || pledge().record.owner != context_.self))
    yielded_.reset();

  if (tenure_ && tenure_->is_closed()) return on_tenure_changed();
  if (review_repair() || gives_way()) {
    problem_ = "its copy is damaged";
    if (claim_) on_lost(problem_);
    return resign();
  }
  if (tenure_) tenure_->let_damage_spread(holding().is_damaged && has_the_last_copy());
  if (tenure_) review_feeds();
  const auto takes_part = [&](MemberId voter) { return context_.takes_part(voter); };
  const bool has_quorum = is_majority(pledge().record.roster, takes_part);
  // An owner ends no term that none could follow. No calm comes while a member is absent.
  if (tenure_ && tenure_->is_serving() && has_quorum)
    review_term(is_calm || context_.goes_last(context_.self) || is_passed_over_);
  if (tenure_ && !tenure_->is_serving() && !claim_ && now - last_served_ > longest_suspension()) resign();

  if (tenure_ ? tenure_->is_open() && !tenure_->is_serving() : owners != nullptr && owners->has_yielded)
    ended_by_owner_ = pledge().record.term;
  const bool wants_term = tenure_ ? !tenure_->is_serving() && !tenure_->is_closed() : should_take_over();
  if (!wants_term || !has_quorum || claim_ || now < next_claim_ || has_rival()) return;
  const bool is_planned = ended_by_owner_ == pledge().record.term;
  claim_ = std::make_unique<TermClaim>(context_, id_, static_cast<Claimant&>(*this), highest_refusal_, is_planned);
}

Duration Shard::longest_suspension() const {
  // Each try at a term then takes several votes that wait behind the upload's writes.
  const bool keeps_upload = context_.host.is_busy(id_) && context_.health == Health{};
  return kLongestSuspension + context_.slack +
         (keeps_upload ? kSavesPerAdoption * context_.book.finished_save_time() : Duration());
}

bool Shard::gives_way() const {
  const Record& record = pledge().record;
  const Stance* theirs = holding().is_damaged ? stance_of(record.other_holder(context_.self)) : nullptr;
  if (theirs == nullptr) return false;
  // Its last heartbeat may be from before it took the stamp.
  const bool is_stamped =
      tenure_ && record_is_chosen() && tenure_->second_is_stamped() && tenure_->term() == record.term;
  return (is_stamped && !theirs->holding.is_damaged) || holding().gives_way_to(theirs->holding, record);
}

bool Shard::has_the_last_copy() const {
  const Record& record = pledge().record;
  const MemberId other = record.other_holder(context_.self);
  const Stance* theirs = stance_of(other);
  if (theirs == nullptr) return other == 0 || context_.is_gone(other);
  // A heartbeat that has the record is later than the stamp.
  return theirs->record.term >= record.term && (theirs->holding.is_damaged || !theirs->holding.counts_for(record));
}

bool Shard::is_held_up_by_damage() const {
  if (stance_of(pledge().record.other_holder(context_.self)) != nullptr) return false;
  const Feed* feed = tenure_ ? tenure_->feed_of(tenure_->second()) : nullptr;
  // The feeds end with the store, as the repair becomes due.
  return !donors_.empty() || (feed != nullptr && feed->awaits_adoption());
}

bool Shard::review_repair() {
  if (repair_) {
    for (const MemberId donor : Members(donors_)) {
      if (context_.takes_part(donor)) continue;
      // One that has fallen silent is asked when it returns.
      donors_.erase(donor);
      if (repair_) repair_->pass_over(donor);
    }
    return true;
  }
  if (!holding().is_damaged) former_donors_.clear();
  if (!holding().is_damaged || !may_follow_record() || !(has_the_last_copy() || is_held_up_by_damage())) {
    donors_.clear();
    return false;
  }
  for (const auto& [member, other] : context_.others) {
    const Stance* theirs = tenure_ ? stance_of(member) : nullptr;
    if (theirs != nullptr && theirs->holding.exists && !former_donors_.contains(member)) donors_.insert(member);
  }
  if (donors_.empty() || !is_at_rest()) return !donors_.empty();
  replica_.end_feed();
  repair_ = std::make_unique<Repair>(context_, id_, replica_.copy()->folder(), donors_, [this](const Flaws&) {
    if (repair_->has_mended_all()) replica_.copy()->is_damaged = false;
    former_donors_.merge(std::exchange(donors_, {}));
    repair_.reset();
    context_.on_news();
  });
  return true;
}

bool Shard::has_sounder_follower() const {
  return holding().is_damaged && std::ranges::any_of(pledge().record.roster, [&](MemberId member) {
           const Feed* feed = member != tenure_->second() ? tenure_->feed_of(member) : nullptr;
           const Stance* theirs = stance_of(member);
           return feed != nullptr && feed->is_ready() && theirs != nullptr && !theirs->holding.is_damaged;
         });
}

bool Shard::has_rival() const {
  return std::ranges::any_of(pledge().record.roster, [&](MemberId member) {
    const Stance* theirs = stance_of(member);
    return theirs != nullptr && theirs->is_claiming && theirs->promise >= pledge().promise;
  });
}

bool Shard::may_follow_record() const {
  return pledge().record.is_held_by(context_.self) && holding().counts_for(pledge().record);
}

bool Shard::should_take_over() const {
  const Record& record = pledge().record;
  const Holding own = holding();
  if (!may_follow_record()) return false;
  const MemberId other = record.other_holder(context_.self);
  const Stance* theirs = stance_of(other);
  if (theirs == nullptr) return (own.is_live && !is_worth_awaiting(other)) || other == 0 || context_.is_gone(other);
  // One that has the store open is changing terms, and closes it by itself if that fails.
  if (theirs->is_serving || theirs->is_open || yielded_) return false;
  if (!theirs->holding.counts_for(record) || theirs->holding.gives_way_to(own, record)) return true;
  if (!own.is_live) {
    return !theirs->holding.is_live && std::pair(own.place.position, context_.self == record.owner) >
                                           std::pair(theirs->holding.place.position, other == record.owner);
  }
  if (!theirs->holding.is_live || theirs->has_yielded || is_far_slower(other, context_.self)) return true;
  const Duration overdue = context_.now() - last_served_ - kPrecedence - context_.slack;
  // The other would wait for as long as this claim took.
  if (is_far_slower(context_.self, other)) return overdue > kSavesOfPrecedence * context_.last_save_of(context_.self);
  return overdue > 0s || (record.owner == context_.self && context_.is_staying(context_.self));
}

bool Shard::is_worth_awaiting(MemberId owner) const {
  const auto found = context_.others.find(owner);
  if (found == context_.others.end() || found->second.has_hung_up) return false;
  const Stance& last = found->second.said.shards[id_];
  const Duration grace = std::min(last.filling_for / kPartOfFillAwaited, kLongestWaitForOwner);
  return last.is_serving && last.copies <= 2 && last.promise == pledge().promise &&
         context_.now() - found->second.heard < grace;
}

bool Shard::is_far_slower(MemberId member, MemberId other) const {
  return context_.last_save_of(member) > std::max(kFalteringSave, kSlowerBy * context_.last_save_of(other));
}

bool Shard::awaits_feed(MemberId member) const {
  if (member == context_.self || !context_.is_prompt(member) || tenure_->feed_of(member) != nullptr) return false;
  // Two copies are better than a third that fills the disk, and so costs that member all of its others.
  return !stand_ins_.contains(member) || stance_of(member)->holding.exists || context_.others.at(member).has_room;
}

bool Shard::is_due_in_another_site() const {
  const auto is_there = [&](MemberId member) { return context_.sites.are_apart(context_.self, member); };
  return tenure_ && tenure_->is_serving() &&
         std::ranges::any_of(context_.sites.copy_keepers(order_),
                             [&](MemberId member) { return is_there(member) && awaits_feed(member); }) &&
         std::ranges::none_of(tenure_->fed(), is_there);
}

bool Shard::is_moving(MemberId member, Duration grace) const {
  const Feed* feed = tenure_->feed_of(member);
  if (feed == nullptr) return false;
  // The owner's disk needs that long for the writes under way, so another may too.
  if (feed->is_loaded() && context_.is_only_busy) grace = std::max(grace, context_.book.save_time());
  const Duration overdue = feed->stalled_for() - kLongestStall - context_.slack - grace;
  if (overdue < 0s) return true;
  // A follower makes no syncs, so it looks well on a disk that is as slow. It would need as long for the job.
  Members others = tenure_->fed();
  others.erase(member);
  return member == tenure_->second() && !others.empty() && std::ranges::all_of(others, [&](MemberId other) {
           return !is_far_slower(member, other) && overdue < kSavesInAJob * context_.last_save_of(other);
         });
}

void Shard::review_feeds() {
  for (const MemberId member : tenure_->fed()) {
    // A slow disk is given the time that it needs to adopt its copy, unless the shard waits for one that is too slow.
    const Duration save = context_.save_time_of(member);
    const bool holds_up = member == tenure_->second() && (tenure_->second_is_stamped() || save > kLongestSave);
    const Duration grace = holds_up ? Duration() : kSavesPerAdoption * save;
    const bool will_stall = holds_up && !tenure_->second_is_stamped() && too_slow_.contains(member);
    if (context_.takes_part(member) && !will_stall && is_moving(member, grace)) continue;
    // While it is the only one to be had, a slow second holder is better than none.
    if (member == tenure_->second() && context_.takes_part(member) && best_ready(pledge().record.roster) == member &&
        (tenure_->is_serving() || !context_.stands_aside(member)))
      continue;
    if (member == tenure_->second() && context_.takes_part(member)) too_slow_.insert(member);
    // Its place is not known now, but its copy may well count.
    Holding theirs = context_.others.at(member).said.shards[id_].holding;
    theirs.is_live = false;
    on_broken(member, {.feed = tenure_->feed_of(member)->id(), .holding = theirs});
  }
  if (!tenure_->is_serving()) return;

  const std::span wanted = context_.sites.copy_keepers(order_);
  for (const MemberId member : wanted) {
    if (!awaits_feed(member)) continue;
    const Holding& theirs = stance_of(member)->holding;
    // A site that returns counts as lost until it has one copy of every shard, so those come first.
    const bool may_fill =
        context_.fills < kMostFills && (context_.due_in_another_site == 0 ||
                                        !context_.sites.are_apart(context_.self, member) || is_due_in_another_site());
    if (may_fill || tenure_->can_continue(theirs)) tenure_->feed(member, theirs);
  }
  const bool has_enough = order_.size() >= kCopies && has_wanted_copies();
  for (const auto& [member, acquaintance] : context_.others) {
    if (member == tenure_->second() || std::ranges::count(wanted, member) > 0 || stance_of(member) == nullptr) continue;
    // The store takes no more than the least of its copies has room for.
    if (!has_enough && !(context_.stands_aside(member) && context_.health_of(member).is_full)) continue;
    tenure_->drop_feed(member);
    if (std::exchange(context_.others.at(member).said.shards[id_].holding, {}).exists) {
      context_.send(member, Release{{id_, tenure_->term()}});
    }
  }
}

bool Shard::has_wanted_copies() const {
  return std::ranges::all_of(context_.sites.copy_keepers(order_), [&](MemberId member) {
    const Feed* feed = tenure_->feed_of(member);
    return member == context_.self || (feed != nullptr && feed->is_ready());
  });
}

bool Shard::is_fed_in_another_site(MemberId member) const {
  const Feed* feed =
      context_.works_in_another_site(member) && !too_slow_.contains(member) ? tenure_->feed_of(member) : nullptr;
  if (feed == nullptr || feed->awaits_adoption() || !is_moving(member)) return false;
  // One that lags is waited for, unless its site has yet to catch up.
  return feed->has_closed_in() || context_.sites.spans(pledge().record);
}

bool Shard::second_will_do() const {
  const MemberId second = tenure_->second();
  return context_.is_staying(second) && context_.is_prompt(second) && is_moving(second);
}

MemberId Shard::best_ready(const Members& roster) const {
  const auto is_across = [&](MemberId member) { return roster.contains(member) && is_fed_in_another_site(member); };
  const auto across = std::ranges::find_if(order_, is_across);
  // The shard would confirm nothing until the new second holder was level.
  const bool can_wait = second_will_do() && !context_.is_slow(tenure_->second());
  const auto is_near = [&](MemberId member) {
    const Feed* feed = tenure_->feed_of(member);
    return can_wait && member != tenure_->second() ? feed->has_closed_in() : feed->is_ready();
  };
  const auto is_fit = [&](MemberId member) {
    return roster.contains(member) && is_moving(member) && is_near(member) && context_.is_prompt(member) &&
           (across == order_.end() || is_across(member));
  };
  auto best =
      std::ranges::find_if(order_, [&](MemberId member) { return is_fit(member) && !too_slow_.contains(member); });
  // A slow one is better than one that has stopped.
  if (best == order_.end() && !is_moving(tenure_->second())) best = std::ranges::find_if(order_, is_fit);
  if (best != order_.end()) return *best;
  return across == order_.end() || is_across(tenure_->second()) ? tenure_->second() : *across;
}

Members Shard::next_roster() const {
  Members roster = pledge().record.roster;
  if (!record_is_chosen()) return roster;
  for (const MemberId member : order_) {
    // The first to join must be second holder, so it waits until that takes no time.
    const Feed* feed = tenure_->feed_of(member);
    if ((roster.size() > 1 || (feed != nullptr && feed->is_ready())) && roster.insert(member).second) return roster;
  }
  for (const MemberId member : context_.listed) {
    if (roster.size() > 1 && context_.sites.is_witness(member) && context_.is_willing(member) &&
        roster.insert(member).second)
      return roster;
  }
  for (const MemberId member : pledge().record.roster) {
    if (roster.size() <= kCopies || context_.listed.contains(member) || pledge().record.is_held_by(member)) continue;
    // Until another has taken its place, its copy may be the only one that could take a holder's at once.
    if (tenure_->feed_of(member) != nullptr && !has_wanted_copies()) continue;
    Members rest = roster;
    rest.erase(member);
    if (is_majority(rest, [&](MemberId voter) { return context_.takes_part(voter); })) return rest;
  }
  return roster;
}

bool Shard::second_leads_to_first() const {
  const MemberId first = order_.front();
  const Feed* feed = tenure_->feed_of(first);
  return first == tenure_->second() ||
         (context_.sites.spans(pledge().record) && !context_.sites.are_apart(context_.self, first) && feed != nullptr &&
          feed->is_ready());
}

void Shard::review_term(bool is_calm) {
  const MemberId second = tenure_->second();
  const MemberId best = best_ready(pledge().record.roster);
  const bool regains_site = !context_.sites.spans(pledge().record) && is_fed_in_another_site(best);
  const bool is_outpaced = context_.is_slow(context_.self) && !context_.goes_last(second);
  const bool may_choose = is_calm && context_.now() >= next_choice_ && !is_outpaced && !context_.is_slow(best);
  // Of two disks that turn slow together, one is named first.
  const bool is_quicker =
      context_.is_slow(second) && (context_.health_of(second).slowness == Slowness::kNetwork ||
                                   context_.last_save_of(second) > kSlowerBy * context_.last_save_of(best));
  // The term after a change of roster ends the wait for the former one.
  if (next_roster() != pledge().record.roster || pledge().record.former != pledge().record.roster ||
      (best != second && (may_choose || !second_will_do() || is_quicker || regains_site))) {
    return tenure_->suspend();
  }
  // It can give way only to a holder.
  if (has_sounder_follower()) return tenure_->suspend();
  if (!second_will_do() || !tenure_->is_open() || !tenure_->feed_of(second)->is_ready()) return;
  // The next owner would find no second holder.
  if (context_.sites.is_witness(context_.self) && order_.size() < 2) return;
  // A more even load is not worth two claims on a slow disk.
  const bool is_detour = context_.is_slow(second) && !context_.goes_last(context_.self);
  const bool second_is_better = (is_calm && second_leads_to_first() && !is_detour) || is_outpaced;
  if (context_.is_staying(context_.self) && !second_is_better) return due_since_.reset();
  const bool is_stranded = context_.is_stranded || (context_.health.goes_last && context_.host.has_cut_off_peer(id_));
  due_since_ = due_since_.value_or(context_.now());
  const bool is_urgent = context_.is_draining || is_stranded || context_.stands_aside(context_.self) ||
                         context_.health.slowness == Slowness::kDisk;
  // The next owner's network or disk may be no quicker, and an upload that was cut at each might never end.
  if (context_.health.slowness == Slowness::kNetwork || (context_.is_slow(context_.self) && context_.is_only_busy))
    due_since_ = context_.now();
  if (!is_urgent && context_.host.is_busy(id_) && context_.now() - *due_since_ < kLongestDeferral) return;
  due_since_.reset();
  context_.host.on_event("shard_handed_on", id_, fmt::format("to member {}", second));
  yielded_ = context_.now();
  ended_by_owner_ = pledge().record.term;
  tenure_->close();
  on_tenure_changed();
}

Result<Record> Shard::propose(const Term& term, const std::map<MemberId, Holding>& votes) {
  if (!tenure_) {
    replica_.end_feed();
    if (!replica_.copy()->is_idle()) return fail("its copy is still being written");
    RM_ASSIGN(tenure_, Tenure::begin(context_, id_, *replica_.copy(), [this] { on_tenure_changed(); }));
  }
  if (tenure_->is_closed()) return fail("its store is closing");
  Record record{term, context_.self, 0, next_roster(),
                record_is_chosen() ? pledge().record.roster : pledge().record.former};
  const auto holding_of = [&](MemberId member) {
    return votes.contains(member) ? votes.at(member) : stance_of(member)->holding;
  };
  // After rules 11 and 13, best is one whose disk answers and that needs only the log's tail, then one that has a copy
  // or the room for one, then one that answers, then one that stays, then the order. A vote has been synced, so it
  // shows a disk that hangs before its member does. One that is no holder is mended with less reading.
  const auto merit = [&](MemberId member) {
    const Feed* feed = tenure_->feed_of(member);
    const bool is_quick =
        feed != nullptr ? feed->is_ready() && is_moving(member) : tenure_->can_continue(holding_of(member));
    const bool has_room =
        is_quick || (!context_.health_of(member).is_full &&
                     (holding_of(member).exists ||
                      has_room_for_copies(context_.heard(member)->free_bytes, tenure_->rough_bytes())));
    const bool reads_little =
        is_quick || (context_.is_staying(member) && !holding_of(member).counts_for(pledge().record));
    const bool is_across = context_.works_in_another_site(member);
    return std::tuple(holding().is_damaged && is_quick && !holding_of(member).is_damaged, !too_slow_.contains(member),
                      feed != nullptr ? is_fed_in_another_site(member) : is_across && is_quick,
                      !context_.health_of(member).is_stalled, is_quick, is_across, has_room, !context_.is_slow(member),
                      context_.is_prompt(member), reads_little, votes.contains(member),
                      order_.end() - std::ranges::find(order_, member));
  };
  for (const MemberId member : record.roster) {
    if (stance_of(member) == nullptr || context_.sites.is_witness(member)) continue;
    if (record.second == 0 || merit(member) > merit(record.second)) record.second = member;
  }
  if (record.second == 0 && record.roster.size() > 1) return fail("no other member can hold it");
  // The best may be passed over at every try, if its votes come late, and each try holds the shard up.
  const MemberId best = best_ready(record.roster);
  const bool is_passed_over = best != record.second && context_.is_prompt(best) && !votes.contains(best);
  choice_pause_ = is_passed_over ? std::clamp(2 * choice_pause_, kLeastChoicePause, kMostChoicePause) : Duration();
  next_choice_ = context_.now() + choice_pause_;

  tenure_->prepare(term, 0);
  for (const MemberId member : record.roster) {
    if (stance_of(member) == nullptr || tenure_->feed_of(member) != nullptr) continue;
    if (member == record.second || tenure_->can_continue(holding_of(member))) tenure_->feed(member, holding_of(member));
  }
  tenure_->prepare(term, record.second);
  replica_.stamp(term, tenure_->has_opened(), [this, term] {
    own_stamp_ = term;
    on_tenure_changed();
  });
  context_.on_news();
  return record;
}

void Shard::on_tenure_changed() {
  if (!tenure_) return;
  if (claim_ && claim_->term() == own_stamp_ && tenure_->second_is_stamped() && !tenure_->is_closed())
    claim_->on_copied();
  // After a handover, the second holder should have all that was written, so that this copy can go on from there.
  if (!tenure_->is_over()) return;
  if (yielded_) {
    yielded_ = context_.now();
    if (!tenure_->second_is_level() &&
        tenure_->feed_of(tenure_->second())->stalled_for() < kLongestLevellingStall + context_.slack)
      return;
  }
  // The tenure may be the caller.
  context_.post([this, ended = tenure_.get()] {
    if (tenure_.get() != ended || !tenure_->is_over()) return;
    tenure_.reset();
    context_.on_news();
  });
}

void Shard::on_won() {
  served_ = claim_->term();
  claim_.reset();
  problem_.clear();
  last_served_ = context_.now();
  ++context_.terms_begun;
  context_.host.on_event("term_begun", id_,
                         fmt::format("term {}, second holder {}", served_.number, tenure_->second()));
  tenure_->serve([this](const Error& error) {
    if (tenure_->was_short()) yielded_ = context_.now();
    (gives_way() || tenure_->was_short()) && !tenure_->disk_has_failed() ? resign() : context_.on_failure(error);
    context_.on_news();
  });
  context_.on_news();
}

void Shard::on_lost(const std::string& reason) {
  problem_ = reason;
  claim_.reset();
  next_claim_ = context_.now() + kLeastBackOff + Duration(context_.runtime.random().below(kMostBackOff.count()));
  context_.on_news();
}

void Shard::resign() {
  if (!tenure_ || tenure_->is_closed()) return;
  if (tenure_->is_open())
    context_.host.on_event("shard_closed", id_, problem_.empty() ? "a later term has begun" : problem_);
  for (const MemberId member : tenure_->fed()) tenure_->drop_feed(member);
  tenure_->close();
  on_tenure_changed();
}

}  // namespace relaymesh::group
