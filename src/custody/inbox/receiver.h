#pragma once

#include "custody/inbox/stream_reader.h"
#include "custody/recovery/answerer.h"
#include "custody/recovery/ending.h"
#include "custody/tide.h"
#include "custody/waiters.h"

namespace relaymesh::custody {

/// The receiving side of one session, towards its sender: adds what arrives signed to the book, signs for what is
/// synced, and answers questions. receiver_ending.cc has what it knows once its channel has left the map, and
/// receiver_outcomes.cc which outcomes it may show.
class Receiver : public protocol::StreamSink {
 public:
  /// `on_change` follows every change that a reader may be waiting for.
  Receiver(StoreContext& context, InboxBook& book, Task on_change);

  void on_open(protocol::ReceiveChannel& channel) override;
  void on_close() override;
  void on_data(Buffer bytes) override;
  void on_question(ByteView question, std::function<void(Bytes)> answer) override;

  /// Follows every new map or key.
  void set_map_status(MapStatus map_status);

  /// Batches through this one are synced.
  [[nodiscard]] uint64_t durable() const { return durable_; }
  /// Those that the bank may be shown. Another disk may have given the rest other outcomes.
  [[nodiscard]] uint64_t showable() const;
  /// The staff's word that this disk is no old one.
  void vouch_for_outcomes();
  /// Whether the store comes from an owner that had caught up and served until now, so that it cannot be an old one.
  [[nodiscard]] bool has_live_store() const { return has_live_store_; }
  [[nodiscard]] uint64_t synced_collection() const { return std::max(durable_collected_, durable_collected_ahead_); }
  /// Of that.
  Tide& tide() { return tide_; }
  /// Whether all that the sender had when this gateway first heard from it is here.
  [[nodiscard]] bool has_all() const { return has_all_ && !context_.displaced; }
  /// Whether it may say that there is nothing newer: it has all, or all with a receipt and can take no more.
  [[nodiscard]] bool caught_up() const;
  /// It has all, may show all, and knows how far its bank has collected.
  [[nodiscard]] bool is_settled() const {
    return has_all() && showable() == durable_ && !forked() && knows_collection() && missed_collection() == 0;
  }
  void take_as_settled();
  [[nodiscard]] bool forked() const { return position_ && position_->forked; }
  /// Whether the sender has receipts for batches past those that are here.
  [[nodiscard]] bool lacks_receipted() const { return position_ && position_->receipted > durable_; }
  /// The last batch that is collected. Nothing while the sender may yet show that the bank had collected more, or less.
  [[nodiscard]] std::optional<uint64_t> settled_collection() const;
  /// No stream brings back a lost mark out of the map, or under a revoked key. This is then the last batch that
  /// the bank may have collected on a later disk, or zero. Nothing while a statement's mark is being synced.
  [[nodiscard]] std::optional<uint64_t> missed_collection() const;
  /// If this disk is known to have lost batches, the last that the bank can have read before. Otherwise zero.
  [[nodiscard]] Cursor once_released() const;
  /// Whether the cursor is among those batches, by the sender's word.
  [[nodiscard]] bool was_released(const Cursor& cursor) const;
  /// Whether waiting would teach it nothing, so that the bank must be given what is here.
  [[nodiscard]] bool is_stopped() const;
  [[nodiscard]] bool has_left_the_map() const { return map_status_ == MapStatus::kRemoved; }
  /// Whether it has left the map, and this disk may lack an uncollected batch that has a receipt.
  [[nodiscard]] bool may_lack_batches() const;
  /// The sender's last in this run. Its turn is kept up to date.
  [[nodiscard]] const std::optional<Position>& position() const { return position_; }
  [[nodiscard]] bool has_link() const { return link_ != nullptr; }
  [[nodiscard]] Instant heard_at() const { return std::max(last_data_at_, stats_.heard_at); }
  [[nodiscard]] const Notary& notary() const { return notary_; }
  [[nodiscard]] InboxStats stats() const;

  /// Syncs the book's changes, and tells the sender. `patience` is the store's.
  void commit(Duration patience = {});
  /// Has the sender check it, which may show that this disk went back.
  void note_cursor(const Cursor& cursor);
  /// Has the sender store it. It is synced here.
  void show_turn(const CollectorTurn& turn);
  /// Tells whether the sender has answered a new challenge in time. One that has let the last go unanswered, and has
  /// been silent since, is not waited for again, since a collector may ask about many inboxes in turn.
  void await_echo(std::function<void(bool)> done);
  /// As `Custody::confirm`.
  void confirm(Reply<void> reply);
  /// As `Custody::final_statement`.
  void final_statement(std::optional<uint64_t> through, Reply<std::string> reply);
  void retry_if_full();
  void tick();

 private:
  [[nodiscard]] bool full() const { return link_ && (link_->reader.full() || link_->tail.lacks_room()); }
  [[nodiscard]] uint64_t awaited() const { return position_ && forked() ? position_->awaited : 0; }
  [[nodiscard]] bool knows_collection() const;
  [[nodiscard]] bool sender_lacks_turn() const;
  /// Reads the tombstone, and collects what a mark in it proves to be collected.
  void take_ending();
  /// Stores what `may_lack_batches` and `missed_collection` may rely on after a restart.
  void note_certainty();
  [[nodiscard]] bool is_current_in_its_era() const;
  /// Whether this disk had all by the latest end, or its staff have said that it lacks nothing.
  [[nodiscard]] bool has_seen_its_end() const;
  /// Whether it has left the map, and a statement names a later batch than this disk has.
  [[nodiscard]] bool is_behind_its_end() const;
  [[nodiscard]] std::string doubt_of_end() const;
  /// Empty unless that batch's collection is synced.
  [[nodiscard]] Mark mark_at(uint64_t seq) const;
  [[nodiscard]] bool hurries_through(uint64_t seq) const {
    return seq > durable_ && (context_.is_instant(book_) || (hurried_seq_ > durable_ && hurried_seq_ <= seq));
  }
  /// Drops its part if another inbox needs that room, or else asks the others for theirs.
  void share_out_parts_room();
  void on_taken(const Status& taken);
  /// As `commit`, once the signatures have been seen to off the loop.
  void check_and_commit();
  void settle();
  void note_settled(uint64_t last_before, const Status& settled);
  void sync(Duration patience);
  /// Marks the batches that the bank collected before they came again, once the sender has said that they are those.
  void apply_collected_ahead();
  void abort(const std::string& cause);
  void publish(uint64_t seq, uint64_t collected);
  /// False while the book has skipped or forgotten past what is synced. A commit will follow.
  [[nodiscard]] bool can_sign() const { return durable_collected_ >= book_.chain().base().seq; }
  Read<Progress> progress();
  void send_status();
  /// Tells the sender if this bank's format is no longer the one stated, though nothing else may be on its way.
  void follow_label_format();
  void owe_status(protocol::Urgency urgency);
  /// For as long as the vault would not.
  void keep_names_for_sender(Duration wanted);
  /// A backup may hold a decision that the sender never heard, and that a later disk of this bank's made otherwise.
  Status take_correction(const Correction& correction);
  void take_agreement(const Agreement& agreement);
  /// Learns from a position which outcomes must wait for the sender.
  void bound_disputes(const Position& position);
  void take_dates(Dates dates);
  /// The sender may drop batches on that answer, so no crash here may take the count of forks back.
  void answer_once_synced(std::function<void(Bytes)> answer);
  void answer_heads();
  void take_head_question(const HeadQuestion& head, std::function<void(Bytes)> answer);
  [[nodiscard]] Read<HeadAnswer> head_answer();
  void take_position(const Position& position);
  /// Its patience counts from `start`.
  void await_echo_from(Instant start, std::function<void(bool)> done);
  void challenge();
  void take_echo(const Echo& echo);
  void notice_change();

  StoreContext& context_;
  InboxBook& book_;
  Task on_change_;
  Notary notary_;
  InboxStats stats_;
  MapStatus map_status_ = MapStatus::kOpen;
  Ending ending_;
  /// By a mark in it.
  uint64_t proved_collected_ = 0;

  uint64_t durable_;
  /// Renewed when the book is cut back, since a sync that began before that says nothing of the batches to come.
  Lifetime numbering_;
  bool has_live_store_ = false;
  /// By the last owner or the staff, or as collected long ago.
  uint64_t vouched_through_ = 0;
  /// No other disk can have had a later batch. Nothing until the sender is heard.
  std::optional<uint64_t> disputable_through_;
  uint64_t durable_at_start_ = durable_;
  Tide tide_;
  /// That of the last run that skips the batching delay. Only one at a time does, whatever the sender says.
  uint64_t hurried_seq_ = 0;
  uint64_t durable_collected_;
  uint64_t durable_collected_ahead_;
  bool has_all_ = false;
  /// Since it was, no other disk can have had a collection.
  bool was_settled_ = false;
  bool went_back_ = false;
  /// The last batch whose receipt another process may have given.
  uint64_t stored_by_others_ = 0;
  bool was_full_ = false;
  /// The sender has heard of a takeover that left this member behind.
  uint64_t fencing_era_ = 0;  ///< The later one that the sender knows of, if any.
  std::optional<Position> position_;
  CollectorTurn turn_ = book_.lease().turn;
  Cursor cursor_;
  /// The last few that the sender of `position_` found on its chain, since a bank may have several readers.
  std::deque<Cursor> checked_cursors_;
  Answerer answerer_;
  Instant last_data_at_;
  IdleParts::Seat idle_part_{context_.budgets().idle_parts};

  /// By the number of the challenge that they wait for. One is open at a time.
  Waiters awaiting_echo_;
  uint64_t challenges_ = 0;
  Instant challenged_at_;
  uint64_t echoed_ = 0;

  /// As last signed, with `signing_key_`.
  std::optional<Progress> progress_;
  crypto::PublicKey signing_key_;
  /// The book's heads through this one may be signed with another key.
  uint64_t other_keys_through_;

  /// All that lasts only as long as one channel.
  struct Link {
    Link(Receiver& receiver, protocol::ReceiveChannel& channel);

    protocol::ReceiveChannel& channel;
    Epoch epoch;
    uint64_t last_at_open;
    Tail tail;
    StreamReader reader;
    uint64_t position_round = 0;
    std::vector<std::function<void(HeadAnswer)>> head_questions;
    /// How many more urgent statuses should carry the mark, since any one may be skipped.
    int mark_repeats = 0;
    /// As last stated. Once it has changed every status has it, since the sender may miss any one status or answer.
    std::optional<uint64_t> label_format;
    bool has_format_changed = false;
    bool answering_heads = false;
    bool has_dates = false;
    bool aborted = false;
    Lifetime lifetime;
  };
  std::unique_ptr<Link> link_;

  // Each gathers what happens in a moment, so that it costs one signature.
  Timer commit_timer_;
  Instant settled_at_;
  Timer status_timer_;
  protocol::Urgency status_urgency_ = protocol::Urgency::kRoutine;
};

}  // namespace relaymesh::custody
