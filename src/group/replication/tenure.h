#pragma once

#include "group/replication/feed.h"
#include "group/replication/shortage_watch.h"

namespace relaymesh::group {

/// One spell in which this member writes a shard's copy and feeds the others. It lasts through any terms that only
/// change the second holder or the roster. It is the runtime of the shard's store, and holds back the end of each job
/// that synced until both holders have (rule 1).
class Tenure final : public Runtime {
 public:
  /// `on_change` follows whatever may let a claim or a handover go on.
  static Result<std::unique_ptr<Tenure>> begin(MemberContext& context, ShardId shard, Copy& copy, Task on_change);
  ~Tenure() override;

  /// Nothing more is confirmed until `serve`. Shipments carry the new term, and `second` is asked to take its stamp.
  void prepare(const Term& term, MemberId second);
  void suspend() { is_serving_ = false; }
  /// The term's record is chosen. Opens the store if it is not open. One that does not open counts as damaged, and
  /// `on_failure` follows.
  void serve(const std::function<void(const Error&)>& on_failure);
  /// That failed after a shortage, which says nothing of the copy.
  [[nodiscard]] bool was_short() const { return was_short_; }
  /// Closes the store. The jobs that are under way end, and the feeds ship what they did.
  void close();

  /// Whether that copy can go on from the log.
  [[nodiscard]] bool can_continue(const Holding& holding) const;
  /// As if each file were a full segment.
  [[nodiscard]] uint64_t rough_bytes() const { return recorder_->contents().files.size() * store::kMaxSegmentBytes; }
  /// Starts a feed, in place of any that the member has. A whole copy is adopted only once all that it may be sent has
  /// been verified.
  void feed(MemberId member, const Holding& holding);
  /// A damaged copy may be passed on only while no sound one is to be had.
  void let_damage_spread(bool may) { spreads_damage_ = may; }
  /// The log is kept for a while from where that copy was, so that a short absence costs no whole copy.
  void drop_feed(MemberId member);
  [[nodiscard]] const Feed* feed_of(MemberId member) const;
  [[nodiscard]] Members fed() const;

  void confirm_owner(std::function<void(bool)> done);
  void on_applied(MemberId from, const Applied& applied);
  void on_checked(MemberId from, const Checked& checked);
  /// Repeats what may have been lost, and drops feeds that are too far behind.
  void tick();

  [[nodiscard]] const Term& term() const { return topic_.term; }
  [[nodiscard]] MemberId second() const { return second_; }
  [[nodiscard]] bool second_is_stamped() const;
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] bool has_opened() const { return state_ != State::kUnopened; }
  [[nodiscard]] bool is_open() const { return state_ == State::kShown; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  /// Closed, with no job left, so the copy may be put to other use.
  [[nodiscard]] bool is_over() const { return is_closed() && jobs_ == 0; }
  [[nodiscard]] bool second_is_level() const;
  /// What the store has written, and its slowest copy has not.
  [[nodiscard]] uint64_t unapplied_bytes() const;
  [[nodiscard]] bool disk_has_failed() const { return recorder_->failure().has_value(); }

  [[nodiscard]] Instant now() const override { return context_.now(); }
  [[nodiscard]] WallTime wall_time() const override { return context_.runtime.wall_time(); }
  Random& random() override { return context_.runtime.random(); }
  TimerId schedule(Instant when, Task task) override { return context_.runtime.schedule(when, std::move(task)); }
  void cancel(TimerId id) override { context_.runtime.cancel(id); }
  void offload(Work kind, Task job, Task done) override;

 private:
  enum class State : uint8_t { kUnopened, kLoading, kLoaded, kShown, kClosed };

  Tenure(MemberContext& context, ShardId shard, Copy& copy, Task on_change);
  /// Once both holders have all that opening wrote.
  void show();
  void on_job_ended(Position synced, Task done);
  /// Brings the log level with the recorder.
  void gather();
  /// Keeps the other copies' briefings up with the store's.
  void brief();
  void advance();
  void verify(const store::SegmentLengths& unread = {});
  [[nodiscard]] Position confirmed() const;
  void send_check();
  void answer_checks(std::vector<std::function<void(bool)>> checks, bool is_owner);

  MemberContext& context_;
  Copy& copy_;
  std::shared_ptr<ShortageWatch> watch_ = std::make_shared<ShortageWatch>(copy_.folder());
  bool was_short_ = false;
  std::shared_ptr<Recorder> recorder_;
  Task on_change_;
  Topic topic_;
  MemberId second_ = 0;
  State state_ = State::kUnopened;
  bool is_serving_ = false;
  size_t verifications_ = 0;
  bool is_verifying_all_ = false;
  bool spreads_damage_ = false;
  std::map<MemberId, Feed> feeds_;
  struct Absence {
    Position position = 0;
    Instant since;
  };
  std::map<MemberId, Absence> absences_;

  size_t jobs_ = 0;
  std::multimap<Position, Task> held_;

  uint64_t check_id_ = 0;
  std::vector<std::function<void(bool)>> being_checked_;
  std::vector<std::function<void(bool)>> unchecked_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
