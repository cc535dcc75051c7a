#pragma once

#include "group/election/claim.h"
#include "group/member.h"
#include "group/replication/repair.h"
#include "group/replication/replica.h"
#include "group/replication/tenure.h"
#include "group/room/steward.h"

namespace relaymesh::group {

/// One member's part in one shard. It votes and holds a copy for others, and may claim the shard and own it. All that
/// decides when to do so rests on heartbeats, and costs only time if it is wrong.
class Shard final : private TermClaim::Claimant {
 public:
  Shard(MemberContext& context, ShardId id);

  /// These come only once the member has caught up.
  void on_message(MemberId from, Message message);
  void learn(const Record& record) override;
  /// Repeats what may have been lost.
  void tick();
  /// Before each review. `order` is the members' order for this shard, and the rest is as in `DeadEnds`.
  void arrange(const std::vector<MemberId>& order, const Members& passed_over);
  /// Only in a calm is a shard moved to even the load.
  void review(bool is_calm);
  /// Until the next `review` or message.
  void stop();
  /// After that: nothing more is being written to its copy.
  [[nodiscard]] bool is_at_rest() const {
    return !tenure_ && (replica_.copy() == nullptr || replica_.copy()->is_idle());
  }
  /// Its copy may be changed only while it is at rest.
  Replica& replica() { return replica_; }

  void confirm_owner(std::function<void(bool)> done);
  [[nodiscard]] Stance stance() const;
  [[nodiscard]] std::optional<MemberId> owner() const;
  [[nodiscard]] bool serves_in_touch() const {
    return tenure_ && tenure_->is_open() && tenure_->is_serving() && context_.is_prompt(tenure_->second());
  }
  /// It owns the shard, and the second holder is at work on a backlog of its writes.
  [[nodiscard]] bool loads_second_holder() const {
    const Feed* feed = tenure_ ? tenure_->feed_of(tenure_->second()) : nullptr;
    return feed != nullptr && feed->is_loaded();
  }
  [[nodiscard]] bool is_held() const { return tenure_ || pledge().record.is_held_by(context_.self); }
  /// How much of a copy is batches. Nothing while no owner can say.
  [[nodiscard]] std::optional<uint64_t> batch_bytes() const;
  [[nodiscard]] uint64_t last_batch_bytes() const { return last_batch_bytes_; }
  /// Of the batches, if that member should have a copy and has none.
  [[nodiscard]] uint64_t bytes_lacked_by(MemberId member) const;
  /// This member serves it, and would begin its first copy in another site if it were making no others.
  [[nodiscard]] bool is_due_in_another_site() const;
  [[nodiscard]] Steward::Stake stake() const;
  [[nodiscard]] ShardReport report() const;

 private:
  // Answering others, in shard.cc.
  [[nodiscard]] Pledge& pledge() const override { return replica_.pledge(); }
  [[nodiscard]] Holding holding() const override { return replica_.holding(); }
  /// Raises the promise to the term, or refuses it (rule 3).
  bool admit(MemberId from, const Topic& topic);
  void promise(const Term& term);
  void save_and_answer(MemberId to, const Topic& topic, std::function<Message()> answer);
  void on_refused(const Refused& refused);
  void on_broken(MemberId from, const Broken& broken);

  // Owning, in shard_owning.cc.
  [[nodiscard]] bool may_follow_record() const override;
  Result<Record> propose(const Term& term, const std::map<MemberId, Holding>& votes) override;
  void on_won() override;
  void on_lost(const std::string& reason) override;
  void on_tenure_changed();
  void resign();
  /// For which the store stays open with no term.
  [[nodiscard]] Duration longest_suspension() const;
  /// Its copy is damaged, and the other holder's is not known to be.
  [[nodiscard]] bool gives_way() const;
  /// The other holder is known to have no sound one. Its silence does not show that (rule 11).
  [[nodiscard]] bool has_the_last_copy() const;
  /// Its own copy is damaged, and a follower's is ready and not known to be.
  [[nodiscard]] bool has_sounder_follower() const;
  /// For a damaged copy: the other holder is silent, and the next one needs a copy that must not be made from this.
  [[nodiscard]] bool is_held_up_by_damage() const;
  /// A damaged copy that has no sound holder to give way to asks each other copy for those bytes. Only after that may
  /// the last copy pass its damage on. Returns whether the asking is under way, with the store closed.
  bool review_repair();
  /// For one that should have a copy.
  [[nodiscard]] bool awaits_feed(MemberId member) const;
  /// It has a feed that has not stalled.
  [[nodiscard]] bool is_moving(MemberId member, Duration grace = {}) const;
  void review_feeds();
  void review_term(bool is_calm);
  /// The second holder is first in the order, or is the way to one in this site who is.
  [[nodiscard]] bool second_leads_to_first() const;
  [[nodiscard]] bool should_take_over() const;
  /// The silent owner may only be paused, and a claim would have to begin its long work on a copy again.
  [[nodiscard]] bool is_worth_awaiting(MemberId owner) const;
  /// By their last writes of the pledges.
  [[nodiscard]] bool is_far_slower(MemberId member, MemberId other) const;
  /// Another member's claim is under way. It ends by itself, while two that overtake each other might never.
  [[nodiscard]] bool has_rival() const;
  /// Those who should have a copy each have one that is ready.
  [[nodiscard]] bool has_wanted_copies() const;
  /// It is in another site that does not count as lost, so no member of this one may be chosen before it (rule 13).
  [[nodiscard]] bool is_fed_in_another_site(MemberId member) const;
  [[nodiscard]] bool second_will_do() const;
  /// A follower that could be second holder at once, or else the present one.
  [[nodiscard]] MemberId best_ready(const Members& roster) const;
  /// This tenure has served in the latest record's term.
  [[nodiscard]] bool record_is_chosen() const { return tenure_ && pledge().record.term == served_; }
  [[nodiscard]] Members next_roster() const;
  [[nodiscard]] const Stance* stance_of(MemberId member) const;

  MemberContext& context_;
  ShardId id_;
  Replica replica_;
  std::unique_ptr<Tenure> tenure_;
  std::unique_ptr<TermClaim> claim_;
  std::unique_ptr<Repair> repair_;
  Members donors_;         ///< For the repair that is due, or under way.
  Members former_donors_;  ///< Since its copy was last sound.
  std::vector<MemberId> order_;
  bool is_passed_over_ = false;
  Members stand_ins_;  ///< Followers that are wanted only while another ails or is absent.
  Members too_slow_;   ///< They stalled as second holder, or would have, and have been slow ever since.
  uint64_t last_batch_bytes_ = 0;
  Term served_;     ///< The last term that this member won.
  Term own_stamp_;  ///< The last that it stamped its own copy with, on disk.
  /// The last that its owner chose to end, however many claims it takes to follow it.
  std::optional<Term> ended_by_owner_;
  uint64_t highest_refusal_ = 0;
  Instant last_served_;  ///< By anyone, as far as it has heard.
  Instant next_claim_;
  Instant next_choice_;  ///< Of a second holder, while the present one will do.
  Duration choice_pause_{};
  std::optional<Instant> due_since_;  ///< A handover, which waits while the host is busy.
  std::optional<Instant> yielded_;
  std::string problem_;
};

}  // namespace relaymesh::group
