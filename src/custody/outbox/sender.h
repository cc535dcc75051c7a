#pragma once

#include "custody/history/forgotten_names.h"
#include "custody/outbox/damage_search.h"
#include "custody/outbox/stream_writer.h"
#include "custody/recovery/fetcher.h"
#include "custody/recovery/reconciliation.h"
#include "custody/tide.h"
#include "custody/waiters.h"

namespace relaymesh::custody {

/// The sending side of one session, towards its receiver. On each channel it first brings the book into agreement
/// with the receiver's chain (sender_recovery.cc), then streams what is synced and records the signed heads.
/// sender_ending.cc has what it does as its channel leaves the map, and sender_stopping.cc how batches are stopped.
class Sender : public protocol::StreamSource {
 public:
  /// `on_news(seq)` follows a change for the batches through `seq`: a receipt, a new number, or a fork.
  /// `is_awaited` tells whether any request waits for that.
  Sender(StoreContext& context, OutboxBook& book, std::function<void(uint64_t seq)> on_news,
         std::function<bool()> is_awaited);

  void on_open(protocol::SendChannel& channel) override;
  void on_close() override;
  void on_refused(std::string_view cause) override { stats_.problem = fmt::format("the receiver says: {}", cause); }
  void on_room() override;
  void on_status(ByteView status) override;

  /// Follows every new map or key.
  void set_map_status(MapStatus map_status);
  [[nodiscard]] MapStatus map_status() const { return map_status_; }

  /// Whether the book is known to be as new as the receiver's, so that a batch may be numbered.
  [[nodiscard]] bool caught_up() const { return caught_up_ && !context_.displaced; }
  /// It has caught up, and the book holds all else that the comparison showed, but for `largest_batch`.
  [[nodiscard]] bool is_settled() const { return caught_up() && !forked() && withheld_through_ <= receipted_; }
  void take_as_settled(const LargestBatch& largest);
  /// As `caught_up`, though a failed disk may never hold what that showed.
  [[nodiscard]] bool has_compared() const { return is_streaming(); }
  [[nodiscard]] bool has_no_receiver() const {
    return map_status_ == MapStatus::kRemoved || map_status_ == MapStatus::kStranger;
  }
  /// After a start, a fork is found again from the receiver. If there is none, the book's word stands.
  [[nodiscard]] bool forked() const { return fork_ || (book_.forked() && has_no_receiver()); }
  /// By the last fork that was found, whether in this run or an earlier one.
  [[nodiscard]] bool is_in_doubt(uint64_t seq) const { return book_.forked() && seq > book_.doubted_after(); }
  /// It is forked only until the bank has sent some pending batches again.
  [[nodiscard]] bool awaits_bytes() const { return fork_ && fork_->ends_if_sent_again; }
  /// The receiver has later batches that this book lacks, which may have used its ids again.
  [[nodiscard]] bool forked_behind() const {
    return fork_ && fork_->receiver_seq > std::max(fork_->agreed_seq, book_.receipted());
  }
  /// The receiver had it at the start and withholds its receipt, which an earlier run may have shown.
  [[nodiscard]] bool may_have_had_receipt(uint64_t seq) const { return seq > receipted_ && seq <= withheld_through_; }
  /// With up to `most` of the batches in doubt that follow `after`.
  [[nodiscard]] std::optional<Fork> fork(uint64_t after = 0, size_t most = SIZE_MAX) const;
  /// As `Custody::perhaps_dropped`.
  [[nodiscard]] std::vector<std::string> perhaps_dropped(std::string_view id) const;
  [[nodiscard]] uint64_t durable() const { return durable_; }
  /// Of `durable`.
  Tide& tide() { return tide_; }
  /// The signed heads through this batch are synced. No later receipt is shown, since a crash could take it back.
  [[nodiscard]] uint64_t receipted() const { return receipted_; }
  /// Names through this one mean nothing any more. Those that were learned too late may have yet to leave the book.
  [[nodiscard]] uint64_t forgotten() const;
  /// That the receiver last said its disk could take.
  [[nodiscard]] const LargestBatch& largest_batch() const { return largest_batch_; }
  [[nodiscard]] const Notary& notary() const { return notary_; }
  [[nodiscard]] OutboxStats stats() const;

  /// The newest that a new batch may have. It may be too low unless `knows_label_format`.
  [[nodiscard]] uint64_t label_format() const;
  [[nodiscard]] bool knows_label_format() const { return receivers_epoch_.has_value(); }
  [[nodiscard]] uint64_t learned_through() const { return learned_through_; }
  [[nodiscard]] uint64_t receivers_label_format() const { return receivers_label_format_; }
  /// As the store's last owner heard it. It stands until the receiver answers.
  void presume_label_format(uint64_t format) { receivers_label_format_ = format; }
  [[nodiscard]] bool is_stoppable_by_map() const { return is_stoppable_by_map_; }
  /// For a pending batch that can be stopped. It counts from the next sync.
  void withdraw(uint64_t seq);
  [[nodiscard]] bool is_withdrawn(uint64_t seq) const;

  /// Numbers and dates the batch, and sends it once it is synced.
  /// Unless it `ends_run`, another follows in the same call, and one commit serves both.
  void append(Label label, store::PayloadPtr payload, std::optional<uint64_t> sharing_key, bool ends_run = true);
  /// That batch, which may be the next to be appended, may have been offered under another number.
  void doubt(uint64_t seq);
  /// Gives back the bytes of an entry that lacks them, which may end a fork. `room` is kept until they count.
  void supply(uint64_t seq, store::PayloadPtr payload, std::shared_ptr<Reservation> room = nullptr);
  void resolve(std::set<std::string> resend, Reply<void> reply);

  /// Whether the receiver could have collected more, or have more space, than it has said.
  [[nodiscard]] bool may_have_news() const;
  /// Asks it, and runs the task on its answer or after a short wait.
  void refresh(Task task);
  /// The same, and tells whether the book then has all the collections that the receiver has.
  void learn_collection(std::function<void(bool)> done);
  /// As `Custody::confirm`.
  void confirm(Reply<void> reply);
  /// As `Custody::final_statement`.
  [[nodiscard]] Outcome<std::string> final_statement() const;
  void tick();

 private:
  struct Resolution {
    std::set<std::string> resend;
    Reply<void> reply;
  };

  enum class Phase : uint8_t {
    kAskingHead,
    /// It learns the kinship of the two chains.
    kComparing,
    kSurveying,
    /// It stays here while it waits for room, or for a fork to end.
    kDeciding,
    kStreaming,
    /// No other follows.
    kAborted,
  };

  [[nodiscard]] bool is_in(Phase phase) const { return link_ && link_->phase == phase; }
  void enter(Phase phase) {
    if (!is_in(Phase::kAborted)) link_->phase = phase;
  }
  [[nodiscard]] bool is_streaming() const { return is_in(Phase::kStreaming); }
  /// No receiver has a later batch of this book. It may have this one though no receipt has come.
  [[nodiscard]] uint64_t last_offered() const { return std::max(offered_, book_.receipted()); }
  void abort(const std::string& cause);
  void ask_head(std::function<void(const HeadAnswer&)> answered);
  void poll();
  void poll_if_awaited();
  [[nodiscard]] bool hurries(uint64_t seq) const { return seq == awaited_seq_ || context_.is_instant(book_); }
  [[nodiscard]] Duration oldest_pending_for() const;
  /// Has its signatures checked, and then offers it. One at a time, so that they keep their order.
  void check_next_status();
  void offer(const Progress& progress);
  /// Records the newest head and collection, if the map has a key for them.
  void take_progress();
  void take_stored(const Progress& progress);
  /// Whether the book now has the fates that this genuine head stands for. If not, it asks for them.
  bool take_fates(const Progress& progress);
  void ask_for_stops(const Progress& progress, uint64_t after, StoppedRanges ranges);
  /// By when it was accepted. A receiver cannot make this gateway forget a later id.
  [[nodiscard]] bool is_past_retention(uint64_t seq) const;
  /// Whether the receiver has stopped some pending batches before its oldest name, and they may be forgotten here too.
  [[nodiscard]] bool hides_outcomes(const Checkpoint& oldest) const;
  [[nodiscard]] std::string unknown_outcome_cause(uint64_t seq) const;
  /// Of all the pending batches through this one. False if the receiver had no right to stop one.
  Read<bool> set_fates(uint64_t through, const StoppedRanges& ranges);
  /// Whether this head may date the receipts that it gives. If it is later than a stored batch's expiry, the heads
  /// before it are fetched first.
  bool take_dates(const Progress& progress);
  /// They count only once the receiver's signature has been found to cover them.
  void note_fates(const History& theirs);
  /// The receiver's disk has other fates for some batches through this one than its bank has signed for. It is shown
  /// the proofs, and then the channel starts again.
  void correct_receiver(uint64_t through);
  void send_corrections(std::vector<uint64_t> batches);
  /// Of what is synced here and at the receiver. Nothing unless some batch could be stopped.
  [[nodiscard]] std::optional<Agreement> agreement() const;
  /// The receiver needs it to show those outcomes after a start.
  void tell_agreement();
  /// What the stream says of this batch is no longer true, so the channel starts again: at once if no signature covers
  /// the batch, and otherwise unless it is soon stored.
  void retract(uint64_t seq, std::string_view change);
  /// The receiver stops them itself, but only while it remembers the batches that they are after.
  void retract_dependants();
  void retract_expired();
  /// With no error.
  void reopen(const std::string& cause);
  [[nodiscard]] Passage passage_of(uint64_t seq, const Label& label) const;
  /// Of batches that have just got their receipts.
  void count(uint64_t bytes);
  void take_cursor(const Cursor& cursor);
  void take_challenge(uint64_t challenge);
  /// Syncs it, and then says so.
  void take_turn(const CollectorTurn& turn);
  void take_mark(const Mark& mark);
  /// Notes the channel's last end, and takes the marks in its tombstone.
  void take_ending();
  /// As `fork`, from the book alone.
  [[nodiscard]] Fork stored_fork(uint64_t after, size_t most) const;
  Signed sign(const Head& head);
  void start_stream();
  void tell_position();
  void tell_dates();
  /// Echoes and cursors wait for its answer, which also keeps the open questions few.
  void tell(const Question& news, uint64_t fork_steps = 0);
  void note_heard_forks(uint64_t steps);
  void tell_of_last_end(Position& position) const;
  void show_peer_epoch();
  /// Syncs the count, and then tells it. After a crash, a step that only the receiver had would pass for a missed one.
  void publish_forks();
  /// They are synced and sound.
  void attach(uint64_t seq, const store::PayloadPtr& payload);
  void list_missing();
  void cross_off(uint64_t first, uint64_t last);
  /// A count of zero tells the operator that two copies exist again, so it falls only once its cause is synced.
  void report_missing();
  /// Syncs the book, and then lets its new batches go and its new receipts show.
  void commit(Duration patience = {});
  /// Follows each batch's arrival, and says whether its client sends nothing more until it has the receipt.
  bool comes_in_turn();
  void send();
  void await_status();

  /// Keeps in memory the entries that the next four are asked about as a channel starts. They are false for one that
  /// cannot be read, which must not pass for a fork.
  Read<void> pin_landmarks();
  [[nodiscard]] bool is_genuine(const Mark& mark) const;
  /// Whether the book has the receiver's genuine signature of all that it counts as collected.
  [[nodiscard]] bool has_mark() const;
  [[nodiscard]] bool is_on_our_chain(const Head& head) const;
  [[nodiscard]] bool is_on_our_chain(const Cursor& cursor) const;
  [[nodiscard]] ChainComparison comparison() const;
  [[nodiscard]] bool awaits_old_batches() const { return refill_obstacle(comparison()) == RefillObstacle::kOldBatches; }
  void compare();
  /// Each learns the kinship, and then calls `follow_comparison`.
  void look_in_own_vault();
  void ask_for_link(uint64_t seq);
  void follow_comparison();
  void ask_for_old_heads();
  void note_old_heads(const History& theirs);
  void survey(uint64_t after);
  [[nodiscard]] Read<Reconciliation> compare_with(History& theirs) const;
  void reconcile(History theirs, bool is_whole);
  /// These are about the names that a damaged vault kept from the last survey.
  [[nodiscard]] Duration hidden_collected_by() const;
  [[nodiscard]] std::string hidden_cause() const;
  [[nodiscard]] tl::unexpected<Refusal> refuse_hidden() const;
  void survey_again_if_due();
  void shed_and_reconcile(bool is_whole);
  void adopt_once_there_is_room(const Reconciliation& reconciliation, bool is_whole);
  void stop_after_survey(Fork fork, bool hides_names);
  void stop_at(Fork fork);
  /// Such a fork keeps no list. The first pending batch that lacks its bytes is in doubt, and so are all after it.
  static bool is_listed_by_book(const Fork& fork) { return fork.ends_if_sent_again && fork.in_doubt.empty(); }
  [[nodiscard]] std::vector<Doubt> doubts_of(const Fork& fork, uint64_t after, size_t most) const;
  [[nodiscard]] Read<Fork> fork_of_unsigned_head() const;
  /// Nothing is dropped before the receiver has heard of that, so that it can warn an older disk of this sender's.
  void announce_resolution();
  void resolve_if_heard();
  void finish_resolution(Reconciliation& reconciliation);
  void adopt(const Reconciliation& reconciliation, const std::set<std::string>& resend);

  StoreContext& context_;
  OutboxBook& book_;
  std::function<void(uint64_t)> on_news_;
  std::function<bool()> is_awaited_;
  Notary notary_;
  std::optional<Epoch> previous_epoch_ = book_.epoch();
  crypto::PublicKey signing_key_;
  OutboxStats stats_;
  MapStatus map_status_ = MapStatus::kOpen;

  bool caught_up_ = false;
  /// As in `ChainComparison`, until the book has adopted the receiver's chain.
  bool lacks_outcomes_ = false;
  uint64_t withheld_through_ = 0;
  ForkCount synced_forks_ = book_.forks();
  CollectorTurn synced_turn_ = book_.turn();
  /// The uncollected batches that only the receiver holds.
  std::set<uint64_t> missing_;
  mutable std::optional<Fork> fork_;
  /// The bank has supplied bytes since it was listed.
  mutable bool fork_is_stale_ = false;
  /// The book's `expired` as it was listed. Collected copies may give way to other sessions' batches.
  mutable uint64_t fork_expired_ = 0;
  DamageSearch damage_search_{context_, book_, [this] { fork_is_stale_ = true; }};
  uint64_t durable_;
  Tide tide_{durable_};
  uint64_t receipted_;
  /// The last batch that may ever have been signed.
  uint64_t offered_;
  /// Names the run of the receiver that answered last. Other runs were offered no more than `offered_to_others_`.
  std::optional<Epoch> receivers_epoch_;
  uint64_t offered_to_others_ = 0;
  /// Batches through this one got their receipts on another disk, which counted their bytes.
  uint64_t learned_through_ = 0;
  LargestBatch largest_batch_;
  /// As the receiver last said.
  uint64_t receivers_label_format_ = kPlainLabels;
  bool is_stoppable_by_map_ = false;
  /// A receiver must not act on a wish that a crash here could take back.
  std::set<uint64_t> unsynced_withdrawals_;
  /// Pending batches through this one may have been offered under other numbers.
  uint64_t renumbered_through_ = 0;
  /// When a receipt that a request waited for was last given, and how many batches in a row have followed one at once.
  Instant answered_at_ = Instant::min();
  uint64_t batches_in_turn_ = 0;
  /// The last batch that skips the batching delay, on every disk or link. See journal/awaited-batches.md.
  uint64_t awaited_seq_ = 0;
  ReceiptWaits waits_;
  WallTime started_ = context_.runtime.wall_time();
  /// Renewed when batches are renumbered.
  Lifetime numbering_;
  /// Gathers all that one sync made durable.
  Timer send_timer_;
  /// By the number of the poll that they wait for.
  Waiters awaiting_poll_;
  uint64_t polls_ = 0;
  uint64_t answered_poll_ = 0;
  /// How often the book has taken on the receiver's chain.
  uint64_t adoptions_ = 0;

  /// All that lasts only as long as one channel.
  struct Link {
    protocol::SendChannel& channel;
    Phase phase = Phase::kAskingHead;
    /// Where the stream begins.
    HeadAnswer head;
    /// The newest, until the head has come and it can be read.
    Bytes early_status;
    std::optional<Progress> next_status;
    bool is_checking_status = false;
    /// About the outcomes or the dates under a head. No later head is looked at meanwhile.
    bool is_asking_about_head = false;
    uint64_t dated_through = 0;
    /// The stream has had no batch through this one as a first offer.
    uint64_t doubted_from_start = 0;
    Progress progress;
    /// The signatures that have been looked at under this map.
    Progress checked;
    /// This bank's signatures that the receiver has not yet answered with its own, by rising number.
    std::deque<std::pair<uint64_t, Signed>> sent;
    uint64_t round = 0;
    bool has_forked = false;
    bool forked_for_old_batches = false;
    /// The steps of the count that the receiver has.
    uint64_t heard_forks = 0;
    /// As far as the receiving bank has shown that it read.
    uint64_t read_through = 0;
    /// The last that it showed.
    Cursor read;
    size_t open_positions = 0;
    uint64_t echoed = 0;
    bool echoing = false;
    /// The last agreement that was told, and whether it has yet to be answered.
    uint64_t agreed = 0;
    bool agreeing = false;
    /// When the agreements so far would all have been told, at their steady pace.
    Instant agreements_paced_until;
    std::vector<EntryPtr> landmarks;
    /// Nothing while it is being learned.
    std::optional<Kinship> kinship;
    std::optional<ForgottenNames> forgotten;
    std::optional<NameSurvey> survey;
    /// By the books' clock. The next is due once the names that this one could not learn are past their retention.
    Duration surveyed_at{};
    Duration survey_again_at = Duration::max();
    /// Kept while there is a fork, unless this bank never signed it.
    std::optional<History> theirs;
    /// Of `theirs`, until the book has adopted that and holds its mark.
    std::vector<Collection> their_collections;
    bool asked_for_old_heads = false;
    /// Those that the book lacks. They go in just before the receiver's newest.
    std::vector<SignedHead> old_heads;
    /// Waits for the receiver to hear of it, and for the survey of a chain that this bank never signed.
    std::optional<Resolution> resolution;
    std::optional<StreamWriter> writer;
    std::optional<Fetcher> fetcher;
    bool polling = false;
    bool poll_is_overdue = false;
    Instant next_poll;
    Duration poll_interval{};
    Lifetime lifetime;
  };
  std::unique_ptr<Link> link_;
};

}  // namespace relaymesh::custody
