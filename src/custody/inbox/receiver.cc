#include "custody/inbox/receiver.h"

#include "base/overloaded.h"
#include "base/too_old.h"
#include "custody/named_era.h"
#include "custody/room/room.h"

namespace relaymesh::custody {
namespace {

using protocol::Urgency;

/// Bounds the work on signatures that one sender can cause.
constexpr Duration kLeastSettleInterval = 2ms;
constexpr size_t kMostHeadQuestions = 16;
constexpr size_t kMostCheckedCursors = 16;
constexpr Duration kLongestKeptForSender = 366 * 24h;
constexpr int kMarkRepeats = 2;
/// A part whose sender has gone should not hold its room for ever.
constexpr Duration kPartLife = 24h;
/// Nor against a batch that needs it, for longer than a stream takes to start again.
constexpr Duration kPartPatience = 10s;

}  // namespace

Receiver::Link::Link(Receiver& receiver, protocol::ReceiveChannel& channel)
    : channel(channel),
      epoch(receiver.notary_.epoch()),
      last_at_open(receiver.book_.last()),
      tail(receiver.context_, receiver.book_, receiver.notary_,
           [this, &receiver] {
             receiver.on_taken({});
             reader.advance();
           }),
      reader(receiver.context_, receiver.book_, tail, channel,
             [&receiver](const Status& taken) { receiver.on_taken(taken); }) {}

Receiver::Receiver(StoreContext& context, InboxBook& book, Task on_change)
    : context_(context),
      book_(book),
      on_change_(std::move(on_change)),
      notary_(context, book),
      durable_(book.last()),
      durable_collected_(book.collected()),
      durable_collected_ahead_(book.collected_ahead()),
      answerer_(context, book, durable_),
      last_data_at_(context.runtime.now()),
      awaiting_echo_(context.runtime),
      signing_key_(notary_.public_key()),
      other_keys_through_(book.last()),
      commit_timer_(context.runtime, [this] { check_and_commit(); }),
      status_timer_(context.runtime, [this] { send_status(); }) {
  if (const std::optional<InboxBook::Certainty> stored = book.certainty();
      stored && !context.options.takes_over_live_store)
    book.set_certainty(InboxBook::Certainty{.ended_by = stored->ended_by});
  has_live_store_ = is_current_in_its_era();
  if (has_live_store_) vouched_through_ = durable_;
}

void Receiver::on_open(protocol::ReceiveChannel& channel) {
  link_ = std::make_unique<Link>(*this, channel);
  hurried_seq_ = 0;
  // If a refill was cut short, this channel may give its numbers to other batches.
  book_.set_senders_dates(collections_within(book_.senders_dates(), 0, book_.collected()));
  if (map_status_ == MapStatus::kStranger) abort(stranger_cause(book_.peer()));
}

void Receiver::on_close() {
  if (!link_) return;
  link_->aborted = true;
  settle();
  link_->reader.stop();
  link_.reset();
  answerer_.clear();
  commit();
}

void Receiver::on_data(Buffer bytes) {
  last_data_at_ = context_.runtime.now();
  if (link_) link_->reader.add(std::move(bytes));
}

void Receiver::set_map_status(MapStatus map_status) {
  map_status_ = map_status;
  take_ending();
  note_certainty();
  if (map_status == MapStatus::kStranger) abort(stranger_cause(book_.peer()));
  if (signing_key_ != notary_.public_key()) {
    signing_key_ = notary_.public_key();
    // The sender must hold a collection under the new key before the old one is revoked.
    other_keys_through_ = book_.last();
    progress_.reset();
    owe_status(Urgency::kUnasked);
  }
  on_change_();
}

void Receiver::take_as_settled() {
  has_all_ = !book_.forked();
  has_live_store_ = true;
  vouched_through_ = durable_;
  note_certainty();
}

void Receiver::note_cursor(const Cursor& cursor) {
  if (!full() || has_all_ || was_released(cursor)) return;
  cursor_ = cursor;
  owe_status(Urgency::kUrgent);
}

void Receiver::confirm(Reply<void> reply) {
  // No process can add to a session that is stopped.
  if (is_stopped()) return reply({});
  await_echo_from(context_.runtime.now(), [this, held = durable_, reply = std::move(reply)](bool was_echoed) {
    if (!was_echoed || !position_) return reply(context_.refuse_unconfirmed(book_.label()));
    // What only this process was sent, since the question, could be read nowhere before it.
    const uint64_t elsewhere = std::max(position_->offered, stored_by_others_);
    const bool stands = held >= (full() ? position_->receipted : elsewhere);
    if (stands && caught_up()) return reply({});
    auto refusal = context_.refuse_catching_up(book_.label());
    if (caught_up()) refusal.value().coming_seq = held + 1;
    reply(refusal);
  });
}

void Receiver::await_echo(std::function<void(bool)> done) {
  if (echoed_ >= challenges_) return await_echo_from(context_.runtime.now(), std::move(done));
  // The status with the open challenge may be lost, and none is repeated while nobody waits.
  owe_status(Urgency::kUrgent);
  await_echo_from(std::max(challenged_at_, heard_at()), std::move(done));
}

void Receiver::await_echo_from(Instant start, std::function<void(bool)> done) {
  awaiting_echo_.add(challenges_ + 1, std::max(context_.runtime.now(), start + kConfirmationPatience),
                     [this, challenge = challenges_ + 1, done = std::move(done)] { done(echoed_ >= challenge); });
  challenge();
}

bool Receiver::sender_lacks_turn() const {
  return position_ && !forked() && position_->turn != turn_ && position_->turn.number <= turn_.number;
}

void Receiver::show_turn(const CollectorTurn& turn) {
  if (std::exchange(turn_, turn) != turn && sender_lacks_turn()) owe_status(Urgency::kUrgent);
}

void Receiver::challenge() {
  if (awaiting_echo_.empty() || echoed_ < challenges_) return;
  ++challenges_;
  challenged_at_ = context_.runtime.now();
  owe_status(Urgency::kUrgent);
}

void Receiver::take_echo(const Echo& echo) {
  if (echo.agreement) {
    const uint64_t before = showable();
    take_agreement(*echo.agreement);
    if (showable() != before) notice_change();
  }
  if (position_ && sender_lacks_turn() && echo.kept_turn == turn_.number) {
    position_->turn = turn_;
    owe_status(Urgency::kRoutine);
    on_change_();
  }
  if (echo.challenge != challenges_ || link_->position_round == 0) return;
  echoed_ = challenges_;
  awaiting_echo_.wake(0, echoed_);
  challenge();
}

void Receiver::owe_status(Urgency urgency) {
  status_urgency_ = std::max(status_urgency_, urgency);
  status_timer_.set_within(0us);
}

void Receiver::retry_if_full() {
  if (full()) link_->reader.advance();
}

void Receiver::tick() {
  if (book_.part() && !link_ && context_.runtime.now() > last_data_at_ + kPartLife) book_.drop_part();
  retry_if_full();
  share_out_parts_room();
  if (link_ && link_->label_format) follow_label_format();
  // A status may be lost.
  if (!awaiting_echo_.empty() || (link_ && sender_lacks_turn())) owe_status(Urgency::kUrgent);
  if (was_full_ != full()) {
    was_full_ = full();
    using enum Event::Level;
    context_.on_event({was_full_ ? kWarning : kInfo, was_full_ ? "inbox_full" : "inbox_has_room", book_.label(),
                       was_full_ ? stats().problem : ""});
    owe_status(Urgency::kUnasked);
    on_change_();
  }
  // The sender refuses what could never fit here, so it must learn when much less does.
  if (progress_ && largest_batch(context_, Side::kInbox).now < progress_->largest_batch.now / 16 * 15) {
    owe_status(Urgency::kUnasked);
  }
}

void Receiver::share_out_parts_room() {
  const bool is_stalled = link_ && link_->reader.full();
  const bool is_idle = book_.part() && (is_stalled || context_.runtime.now() > last_data_at_ + kPartPatience);
  const uint64_t admitted = link_ ? link_->reader.admitted_bytes() : 0;
  if (idle_part_.offer(is_idle ? std::max(book_.part_bytes(), admitted) : 0)) {
    abort("the part of a batch that had come must be sent again, since the disk is too full for it beside another");
    book_.drop_part();
    idle_part_.offer(0);
    commit_timer_.set_within(0us);
  } else if (const uint64_t lacking = is_stalled ? link_->reader.shortfall() : 0; lacking > 0) {
    idle_part_.ask_for(lacking);
  }
}

void Receiver::on_taken(const Status& taken) {
  if (!taken) return abort(taken.error().message);
  // A record that leaves the tail empty has changed the book.
  if (!link_->tail.has_signature() && !link_->tail.empty()) return;
  const bool hurries = context_.is_instant(book_) || (link_->tail.awaited_seq() > book_.last() &&
                                                      hurried_seq_ <= durable_ && !link_->tail.is_settling());
  if (hurries) hurried_seq_ = link_->tail.awaited_seq();
  commit_timer_.set_by(std::max(context_.runtime.now(), settled_at_ + (hurries ? 0us : kLeastSettleInterval)));
}

void Receiver::check_and_commit() {
  if (!link_ || !link_->tail.has_signature()) return commit();
  if (link_->tail.is_settling()) return;
  settled_at_ = context_.runtime.now();
  link_->tail.settle_later([this, before = book_.last()](const Status& settled) {
    note_settled(before, settled);
    sync({});
    if (link_->tail.has_signature()) on_taken({});
  });
}

void Receiver::settle() {
  if (!link_ || !link_->tail.has_signature()) return;
  settled_at_ = context_.runtime.now();
  const uint64_t before = book_.last();
  note_settled(before, link_->tail.settle());
}

void Receiver::note_settled(uint64_t before, const Status& settled) {
  if (!settled) return abort(settled.error().message);
  stats_.problem.clear();
  for (uint64_t seq = before + 1; seq <= book_.last(); ++seq) {
    if (book_.is_stopped(seq)) continue;
    ++stats_.received_batches;
    stats_.received_bytes += book_.chain().recent(seq).label.bytes;
  }
}

void Receiver::apply_collected_ahead() {
  if (!link_ || link_->position_round == 0 || forked()) return;
  book_.collect(std::min(book_.collected_ahead(), book_.last()), context_.clock());
  if (book_.collected_ahead() <= book_.last()) book_.set_collected_ahead(0);
}

void Receiver::abort(const std::string& cause) {
  if (!link_ || std::exchange(link_->aborted, true)) return;
  ++stats_.refused_streams;
  stats_.problem = cause;
  context_.on_event({Event::Level::kError, "stream_refused", book_.label(), cause});
  link_->reader.stop();
  link_->head_questions.clear();
  answerer_.clear();
  link_->channel.abort(cause);
}

void Receiver::commit(Duration patience) {
  if (commit_timer_.armed() || (link_ && link_->tail.has_signature())) patience = {};
  settle();
  sync(patience);
}

void Receiver::sync(Duration patience) {
  apply_collected_ahead();
  commit_timer_.cancel();
  context_.store->when_durable(
      numbering_.guard([this, seq = book_.last(), collected = book_.collected(), ahead = book_.collected_ahead()] {
        if (context_.failed()) return;
        durable_collected_ahead_ = ahead;
        publish(seq, collected);
      }),
      patience);
  if (hurries_through(book_.last())) context_.store->hurry();
}

void Receiver::publish(uint64_t seq, uint64_t collected) {
  if (seq <= durable_ && collected <= durable_collected_) return;
  const bool is_awaited = seq > durable_ || (progress_ && progress_->withholds_receipts());
  const bool hurries = hurries_through(seq);
  durable_ = seq;
  durable_collected_ = collected;
  owe_status(hurries ? Urgency::kAwaited : is_awaited ? Urgency::kUrgent : Urgency::kRoutine);
  notice_change();
}

Read<Progress> Receiver::progress() {
  Progress next = progress_.value_or(Progress{});
  if (book_.first_unreadable()) {
    // Any head would vouch for that batch too.
    next.seq = durable_;
    next.stored = {};
  } else if (!progress_ || next.seq != durable_ || next.withholds_receipts()) {
    next.seq = durable_;
    RM_ASSIGN(const Head stored, book_.chain().head(durable_));
    next.stops = stored.stops;
    const SignedHead* head = book_.newest_head(durable_);
    const bool is_usable =
        head != nullptr && head->seq == durable_ &&
        (durable_ > other_keys_through_ || notary_.is_current(StatementKind::kStored, stored, head->stored));
    next.stored = is_usable ? head->stored : notary_.sign(StatementKind::kStored, stored);
    // So that this bank's own proofs outlast the revocation of its old key.
    if (!is_usable && head != nullptr && head->seq == book_.last()) book_.add_head({durable_, next.stored, head->sent});
  }
  if (next.mark.seq != durable_collected_) {
    RM_ASSIGN(const Head collected, book_.chain().head(durable_collected_));
    next.mark = {durable_collected_, notary_.sign(StatementKind::kCollected, collected)};
    link_->mark_repeats = kMarkRepeats;
  }
  next.largest_batch = largest_batch(context_, Side::kInbox);
  next.full = full();
  next.challenge = echoed_ < challenges_ ? challenges_ : 0;
  next.cursor = cursor_.seq > durable_ ? cursor_ : Cursor{};
  next.turn = link_->position_round > 0 && sender_lacks_turn() ? turn_ : CollectorTurn{};
  return progress_.emplace(next);
}

void Receiver::send_status() {
  if (!link_ || link_->aborted || !can_sign()) return;
  if (link_->label_format) follow_label_format();
  Read<Progress> status = progress();
  if (!status) return;
  if (link_->mark_repeats == 0) status->mark = {};
  if (link_->mark_repeats > 0 && status_urgency_ >= Urgency::kUrgent) --link_->mark_repeats;
  if (link_->has_format_changed) status->label_format = link_->label_format;
  link_->channel.set_status(encode(*status, link_->epoch), std::exchange(status_urgency_, Urgency::kRoutine));
}

void Receiver::follow_label_format() {
  const uint64_t format = context_.options.label_format();
  if (std::exchange(link_->label_format, format).value_or(format) == format) return;
  link_->has_format_changed = true;
  // Statuses are repeated while an echo is awaited.
  await_echo_from(context_.runtime.now(), [](bool /*was_echoed*/) {});
}

bool Receiver::caught_up() const {
  if (context_.displaced || showable() < durable_) return false;
  // A full inbox cannot catch up until its bank collects, and a bank may collect only once it has read to the end.
  const bool has_all_it_can = full() && position_ && !forked() && durable_ >= position_->receipted;
  return has_all_ || has_all_it_can;
}

bool Receiver::knows_collection() const {
  // With no position, only a briefing can have told it that it has all.
  if (!position_) return has_all_ && durable_collected_ >= durable_collected_ahead_;
  return durable_collected_ >= std::max(position_->collected, durable_collected_ahead_);
}

std::optional<uint64_t> Receiver::settled_collection() const {
  if (context_.displaced || !can_sign() || !missed_collection()) return std::nullopt;
  const bool will_go_on = awaited() > 0 && awaited() <= durable_collected_;
  return (is_stopped() && !will_go_on) || knows_collection() ? std::optional(durable_collected_) : std::nullopt;
}

Cursor Receiver::once_released() const {
  return went_back_ && position_ && !forked() ? position_->furthest() : Cursor{};
}

bool Receiver::was_released(const Cursor& cursor) const {
  const Cursor last = once_released();
  return cursor == last || (cursor.seq < last.seq && std::ranges::count(checked_cursors_, cursor) > 0);
}

bool Receiver::is_stopped() const {
  return forked() || map_status_ == MapStatus::kRemoved || map_status_ == MapStatus::kStranger;
}

void Receiver::notice_change() {
  has_all_ |= position_ && !position_->forked && durable_ >= position_->last;
  note_certainty();
  on_change_();
}

void Receiver::on_question(ByteView bytes, std::function<void(Bytes)> answer) {
  if (!link_ || link_->aborted) return;
  stats_.heard_at = context_.runtime.now();
  const std::optional<Question> question = decode_question(bytes);
  if (!question) return abort("a question came that this release cannot read");
  std::visit(Overloaded{[&](const HeadQuestion& head) { take_head_question(head, std::move(answer)); },
                        [&](const Position& position) {
                          if (position.is_too_old) return abort(fmt::format("{} {}", book_.peer(), kTooOld));
                          if (!position.forked) answer({});
                          take_position(position);
                          if (position.forked) answer_once_synced(std::move(answer));
                        },
                        [&](const Recall& recall) {
                          answer({});
                          answerer_.take_recall(recall);
                        },
                        [&](const Echo& echo) {
                          answer({});
                          take_echo(echo);
                        },
                        [&](const Dates& dates) {
                          answer({});
                          take_dates(dates);
                        },
                        [&](const Correction& correction) {
                          const Status taken = take_correction(correction);
                          taken ? answer_once_synced(std::move(answer)) : abort(taken.error().message);
                        },
                        [&](const auto& wanted) { answerer_.ask(wanted, std::move(answer)); }},
             *question);
}

void Receiver::answer_once_synced(std::function<void(Bytes)> answer) {
  context_.store->when_durable(link_->lifetime.guard([this, answer = std::move(answer)] {
    if (!context_.failed() && !link_->aborted) answer({});
  }));
}

void Receiver::take_head_question(const HeadQuestion& head, std::function<void(Bytes)> answer) {
  const std::optional<Firm> firm = book_.firm().follow(head.era, link_->channel.senders_key());
  if (!firm) return abort(with_era(book_.firm().era, fenced_cause(book_.peer())));
  // The answer waits until this is synced.
  book_.set_firm(*firm);
  // The sender will refuse that answer, and the transport does not say why.
  const std::optional<Era>& own = context_.options.era;
  fencing_era_ = own && own->number < head.receivers_era ? head.receivers_era : 0;
  if (own && own->fences && own->number > head.receivers_era) {
    // The sender has yet to hear of the takeover. Those left behind may have granted a lease on any batch so far.
    LeaseRecord lease = book_.lease();
    lease.lost_through = std::max(lease.lost_through, book_.last());
    book_.set_lease(std::move(lease));
  }
  keep_names_for_sender(head.names_kept_for);
  if (link_->head_questions.size() >= kMostHeadQuestions) return;
  link_->head_questions.emplace_back(
      [this, version = head.drop_list_version, answer = std::move(answer)](HeadAnswer given) {
        if (version && *version < book_.drop_list().version()) given.drop_list = book_.drop_list();
        answer(encode(given));
      });
  if (!link_->answering_heads) answer_heads();
}

void Receiver::keep_names_for_sender(Duration wanted) {
  const Duration covered = context_.options.names_kept_for() + context_.options.receipt_retention;
  book_.keep_names_longer(std::max(std::min(wanted, kLongestKeptForSender) - covered, Duration()));
}

void Receiver::take_dates(Dates dates) {
  // Once is all that a sender needs, and bounds what it can have written here.
  if (std::exchange(link_->has_dates, true)) return;
  for (Collection& collection : dates.collections) collection.at += context_.clock();
  book_.set_senders_dates(std::move(dates.collections));
  commit_timer_.set_within(0us);
}

void Receiver::answer_heads() {
  link_->answering_heads = !link_->head_questions.empty();
  if (!link_->answering_heads) return;
  // What an earlier channel left is synced first, so that the head is final until this channel's stream begins.
  commit();
  context_.store->when_durable(link_->lifetime.guard([this, count = link_->head_questions.size()] {
    if (context_.failed() || link_->aborted) return;
    if (can_sign()) {
      const Read<HeadAnswer> head = head_answer();
      if (!head) return;
      auto& questions = link_->head_questions;
      for (const auto& give : std::span(questions).first(count)) give(*head);
      questions.erase(questions.begin(), questions.begin() + count);
    }
    answer_heads();
  }));
}

Read<HeadAnswer> Receiver::head_answer() {
  HeadAnswer answer{.epoch = link_->epoch, .most_run_weight = StreamReader::most_run_weight(context_.options)};
  // Acknowledgements carry the last status, which would contradict this answer until the next tick.
  if (progress_ && progress_->full != full()) owe_status(Urgency::kUrgent);
  RM_ASSIGN(answer.progress, progress());
  follow_label_format();
  answer.progress.label_format = link_->label_format;
  answer.progress.abilities =
      kReadsProperties | abilities_for(context_.options.accepted_compression.of(book_.key().with));
  RM_ASSIGN(answer.head, book_.chain().head(durable_));
  if (const SignedHead* head = book_.newest_head(durable_); head != nullptr && head->seq == durable_) {
    answer.sent = head->sent;
  }
  if (const std::optional<InboxBook::Part>& part = book_.part()) answer.part = {part->check, part->chunks};
  answer.ahead = book_.collected_ahead() > 0 ? book_.ahead_chain() : once_released();
  answer.forks = book_.forks();
  answer.era = context_.options.era;
  return answer;
}

void Receiver::take_position(const Position& position) {
  if (position.round <= link_->position_round) return;
  if (std::exchange(link_->position_round, position.round) == 0) checked_cursors_.clear();
  if (stats_.problem.ends_with(kTooOld)) stats_.problem.clear();
  if (position.read.seq > 0) checked_cursors_.push_back(position.read);
  if (checked_cursors_.size() > kMostCheckedCursors) checked_cursors_.pop_front();
  // A sender that knows of no end sets no bound on what was collected after it. Later batches do not raise this one.
  const uint64_t bound = position_.value_or(Position{}).perhaps_collected.value_or(position.furthest().seq);
  position_ = position;
  bound_disputes(position);
  if (!position.perhaps_collected && ending_.version > 0) position_->perhaps_collected = bound;
  const bool is_behind = position.receipted > link_->last_at_open;
  went_back_ |= is_behind;
  stored_by_others_ = is_behind ? position.receipted : std::min(stored_by_others_, position.receipted);
  // Another process with this key has stored them meanwhile.
  if (lacks_receipted()) has_all_ = false;
  if (book_.forked() != position.forked || book_.forks() != position.forks) commit_timer_.set_within(0us);
  book_.set_forked(position.forked, position.forks);
  if (book_.set_drop_list(position.drop_list)) commit_timer_.set_within(0us);
  if (book_.collected_ahead() > 0 && !position.forked) {
    const Cursor furthest = position.furthest();
    book_.set_collected_ahead(position.has_ahead ? std::min(book_.collected_ahead(), furthest.seq) : 0, furthest);
    commit_timer_.set_within(0us);
  }
  notice_change();
}

InboxStats Receiver::stats() const {
  InboxStats stats = stats_;
  stats.catching_up = !caught_up();
  stats.isolated = context_.is_isolated();
  stats.forked = forked();
  stats.full = full();
  stats.last_seq = durable_;
  stats.heard_at = heard_at();
  stats.collected_seq = synced_collection();
  stats.awaited_seq = std::max(awaited(), missed_collection().value_or(0));
  stats.stored_bytes = book_.bytes().used();
  if (map_status_ == MapStatus::kStranger) stats.problem = stranger_cause(book_.peer());
  if (map_status_ == MapStatus::kRemoved && stats.catching_up) {
    stats.problem = "the session has left the map, so this gateway cannot learn whether its disk has all that was sent";
  }
  if (may_lack_batches()) stats.problem = doubt_of_end();
  if (const std::optional<uint64_t> lost = book_.first_unreadable()) {
    stats.problem = fmt::format(
        "this disk has lost the bytes of batch {}, so no receipt is given. Move the store aside for the sender to "
        "refill, or collect that batch if it was read before",
        *lost);
  }
  if (stats.full) stats.problem = "the inbox has no room for the next batch. Collect batches, or give it more space";
  stats.full_of_kept_names = link_ && link_->reader.full_of_names() && context_.options.receipt_retention == Duration();
  if (stats.full_of_kept_names) {
    stats.problem =
        "the inbox is full of names, which it must keep for their sender. Raise batches.max_names, or set "
        "batches.receipt_retention_seconds above 0";
  }
  if (fencing_era_ > 0) stats.problem = with_era(fencing_era_, fenced_cause(context_.books->owner()));
  return stats;
}

}  // namespace relaymesh::custody
