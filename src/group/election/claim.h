#pragma once

#include "group/context.h"

namespace relaymesh::group {

/// What the register holds for a shard.
struct Entry {
  Term latest;
  Record record;
  /// Of the group that wrote it. One from before 0.3.3 has none, and may be any group's.
  std::optional<std::string> identity;
};

/// One try at a new term for a shard, by rules 3 and 6 to 9. Only a holder tries, and only from its own copy.
class TermClaim {
 public:
  /// The shard. Any of these calls may be the claim's last.
  class Claimant {
   public:
    virtual ~Claimant() = default;
    [[nodiscard]] virtual Pledge& pledge() const = 0;
    [[nodiscard]] virtual Holding holding() const = 0;
    /// It is a holder in the latest record, and its copy counts.
    [[nodiscard]] virtual bool may_follow_record() const = 0;
    /// Takes a later record.
    virtual void learn(const Record& record) = 0;
    /// The votes are in, and its own copy will do. Returns the new record, whose holders then take their copies.
    virtual Result<Record> propose(const Term& term, const std::map<MemberId, Holding>& votes) = 0;
    /// These two destroy the claim.
    virtual void on_won() = 0;
    virtual void on_lost(const std::string& reason) = 0;
  };

  /// Its number will be above `least`. A planned claim follows a term that its owner chose to end, so it has no rival
  /// for the register to order. If the register fails it, it goes on as if that had been emptied.
  TermClaim(MemberContext& context, ShardId shard, Claimant& claimant, uint64_t least, bool is_planned);

  [[nodiscard]] const Term& term() const { return topic_.term; }
  [[nodiscard]] bool has_number() const { return topic_.term != Term{}; }
  [[nodiscard]] bool is_copying() const { return phase_ == Phase::kCopying; }

  void on_vote(MemberId from, const Vote& vote);
  /// Both holders have the copy and its stamp on disk.
  void on_copied();
  void on_noted(MemberId from, const Noted& noted);
  /// Repeats what may have been lost, and gives up in time.
  void tick();

 private:
  enum class Phase : uint8_t { kNumbering, kCanvassing, kCopying, kRecording, kAnnouncing };

  void enter(Phase phase);
  /// The call may be made several times, and its first outcome counts.
  void call_register(Task call);
  void take_number(Register::Value found, uint64_t least);
  void swap_entry(Entry entry, Task done);
  bool heed(const Status& from_register);
  void ask_the_rest();
  void count_votes();
  /// A member there has a live copy and a disk that could vote in time, and none such has voted.
  [[nodiscard]] bool awaits_another_site() const;
  void count_notes();
  /// For one phase.
  [[nodiscard]] Duration patience() const;

  MemberContext& context_;
  Claimant& claimant_;
  Topic topic_;
  std::string key_;
  bool is_planned_;
  bool skips_register_ = false;
  Task unanswered_;  ///< A call to the register, which ends each in its own time.
  Instant called_;
  Phase phase_ = Phase::kNumbering;
  Instant entered_;
  Register::Value in_register_;
  std::map<MemberId, Holding> votes_;
  Record record_;
  Members noted_;
  Lifetime calls_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
