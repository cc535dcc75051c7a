// How a sender comes to agree with its receiver at the start of a channel. It takes over no history but what its own
// signature covers, unless its operator says so.

#include "custody/outbox/sender.h"
#include "custody/receipts/receipt.h"
#include "custody/room/room.h"

namespace relaymesh::custody {
namespace {

using Code = Refusal::Code;

/// Until their bytes are fetched back they are in memory whole.
constexpr uint64_t kMostUncollectedNames = 16'000'000;
/// The receiver's clock may run a little slower than this one.
constexpr Duration kLeastSurveyInterval = 10s;

Outcome<void> check_resend(const Fork& fork, std::set<std::string> resend) {
  for (const Doubt& doubt : fork.in_doubt) {
    if (doubt.can_resend) resend.erase(doubt.batch.id);
  }
  if (resend.empty()) return {};
  return refuse(Code::kInvalid, "{:?} is not a batch in doubt that can be sent again", *resend.begin());
}

/// The ids of the batches in doubt that are stopped, or must be. A resolution keeps them, even with no bytes. Dropped,
/// they would be forgotten, and would stop neither their own repeats nor the batches that are after them.
std::set<std::string> stopped_in(const Fork& fork, const Book& book, WallTime now) {
  std::set<std::string> ids;
  for (const Doubt& doubt : fork.in_doubt) {
    const std::optional<StopTerms> terms = doubt.batch.details.stop_terms();
    // An id stands for the latest batch that has it.
    ids.erase(doubt.batch.id);
    if (!terms || doubt.had_receipt) continue;
    if (doubt.batch.fate != Fate::kStored || ids.contains(terms->after) ||
        book.must_stop({.details = doubt.batch.details}, signing_time(now)).value_or(false))
      ids.insert(doubt.batch.id);
  }
  return ids;
}

std::set<std::string> both(std::set<std::string> some, const std::set<std::string>& more) {
  some.insert(more.begin(), more.end());
  return some;
}

bool awaits_only_old_batches(const ChainComparison& chains) {
  return refill_obstacle(chains) == RefillObstacle::kOldBatches && !chains.ours.lacks_bytes &&
         !chains.ours.may_have_dropped;
}

void explain(const ChainComparison& chains, Fork& fork) {
  const RefillObstacle obstacle = refill_obstacle(chains);
  if (obstacle == RefillObstacle::kNoMark) {
    fork.reason =
        "the receiver has lost batches that were collected, and its signature of that is missing or under a "
        "revoked key";
  } else if (awaits_only_old_batches(chains)) {
    fork.ends_by_itself = true;
    fork.reason = fmt::format(
        "the receiver's disk is older than the names kept here, and holds uncollected batches. The session goes on by "
        "itself once the receiving bank has collected through {}",
        chains.theirs.last);
  } else if (obstacle == RefillObstacle::kOldBatches) {
    fork.reason = fmt::format(
        "the receiver's disk is older than the names kept here, so its bank must first collect through {}. Also, {}",
        chains.theirs.last,
        chains.ours.may_have_dropped ? "this disk is from before an earlier fork was resolved"
                                     : "the bytes of a batch that it lacks are not here either");
  }
}

}  // namespace

Read<void> Sender::pin_landmarks() {
  for (const uint64_t seq : {link_->head.head.seq, link_->head.ahead.seq, book_.mark().seq, book_.receipted()}) {
    if (!book_.chain().has(seq) || seq >= book_.chain().archived()) continue;
    RM_ASSIGN(link_->landmarks.emplace_back(), book_.chain().at(seq));
  }
  return {};
}

bool Sender::is_genuine(const Mark& mark) const {
  const Read<Head> head = book_.chain().head(mark.seq);
  return head && notary_.is_genuine(StatementKind::kCollected, *head, mark.collected);
}

bool Sender::has_mark() const {
  const Mark& mark = book_.mark();
  return mark.seq > 0 && mark.seq == book_.collected() && is_genuine(mark);
}

bool Sender::is_on_our_chain(const Head& head) const {
  return head.seq >= book_.chain().base().seq && head.seq <= book_.last() && book_.chain().head(head.seq) == head;
}

bool Sender::is_on_our_chain(const Cursor& cursor) const {
  return book_.chain().has(cursor.seq) && book_.chain().link(cursor.seq) == cursor.link;
}

ChainComparison Sender::comparison() const {
  const Head& head = link_->head.head;
  const std::optional<Signed>& sent = link_->head.sent;
  return {.ours = {.base = book_.chain().base().seq,
                   .collected = book_.collected(),
                   .receipted = book_.receipted(),
                   .last = book_.last(),
                   .can_restore_mark = head.seq < book_.collected() && has_mark(),
                   .lacks_bytes = book_.next_without_bytes(head.seq).has_value(),
                   .may_have_dropped = book_.has_missed_fork() && book_.last() > std::max(head.seq, book_.collected()),
                   .lacks_outcomes = lacks_outcomes_},
          .theirs = {.last = head.seq,
                     .collected = link_->progress.mark.seq,
                     .is_empty = head == context_.books->start_of(book_.key()).head(),
                     .is_on_our_chain = is_on_our_chain(head),
                     .is_signed = sent.has_value(),
                     .is_of_disks_epoch = sent && sent->epoch == book_.epoch(),
                     .is_of_this_epoch = sent && sent->epoch == notary_.epoch()},
          .kinship = link_->kinship,
          .has_asked_for_old_heads = link_->asked_for_old_heads};
}

void Sender::compare() {
  if (!pin_landmarks()) return;
  const Head& head = link_->head.head;
  std::optional<Signed>& sent = link_->head.sent;
  if (sent && !notary_.is_genuine(StatementKind::kSent, head, *sent)) sent.reset();
  if (head.seq <= book_.receipted() && is_on_our_chain(head) && !link_->head.progress.withholds_receipts() &&
      book_.chain().stops(head.seq) != head.stops)
    return correct_receiver(head.seq);
  const bool missed_one = link_->head.forks.value_or(ForkCount{}).resolved_at > book_.forks().steps;
  if (missed_one) book_.note_unlisted_drops(std::max<uint64_t>(head.seq, 1));
  if (missed_one) book_.note_missed_fork();
  link_->kinship = evident_kinship(comparison());
  follow_comparison();
}

void Sender::look_in_own_vault() {
  link_->forgotten.emplace(context_, book_).find(link_->head.head.seq, Duration(), [this](const Chain* stretch) {
    const Head& head = link_->head.head;
    link_->kinship = {.differs = stretch != nullptr && stretch->has(head.seq) && stretch->head(head.seq) != head};
    follow_comparison();
  });
}

void Sender::ask_for_link(uint64_t seq) {
  const auto answered = [this, seq](ByteView bytes) {
    const std::optional<NamesAnswer> answer = decode_names_answer(bytes);
    const bool is_shown = answer && answer->start.seq == seq && seq >= book_.chain().base().seq;
    const Read<crypto::Digest> link = is_shown ? book_.chain().link(seq) : crypto::Digest{};
    if (!link) return;
    const bool is_same = is_shown && answer->start.links[0] == *link;
    // Pending batches may have got other numbers, or none.
    if (!is_same && seq > book_.receipted() && book_.receipted() > 0) return ask_for_link(book_.receipted());
    link_->kinship = {.same_through = is_same ? seq : 0, .differs = is_shown && !is_same && seq <= book_.receipted()};
    follow_comparison();
  };
  link_->channel.ask(encode(NamesQuestion{seq, seq, kWithinAnyTime}), kMaxRecordBytes, answered);
}

void Sender::follow_comparison() {
  if (is_in(Phase::kAborted)) return;
  if (link_->kinship) enter(Phase::kDeciding);
  switch (step_from_head(comparison())) {
    case StepFromHead::kLookInVault:
      return look_in_own_vault();
    case StepFromHead::kAskForOldHeads:
      return ask_for_old_heads();
    case StepFromHead::kStream:
      return start_stream();
    case StepFromHead::kAskForLink:
      caught_up_ = false;
      return ask_for_link(book_.last());
    case StepFromHead::kSurveyPending:
      return survey(book_.receipted());
    case StepFromHead::kSurveyAll:
      return survey(0);
    case StepFromHead::kForkAsUnsigned:
      caught_up_ = false;
      if (const Read<Fork> fork = fork_of_unsigned_head()) stop_at(*fork);
  }
}

void Sender::ask_for_old_heads() {
  link_->asked_for_old_heads = true;
  const Head& head = link_->head.head;
  enter(Phase::kSurveying);
  link_->survey.emplace(context_, notary_, link_->channel,
                        NameSurvey::Range{book_.receipted(), head.seq, head.seq, kWithinAnyTime},
                        [this](const std::optional<History>& theirs) {
                          link_->survey.reset();
                          enter(Phase::kDeciding);
                          lacks_outcomes_ = theirs && hides_outcomes(theirs->base());
                          if (theirs && !lacks_outcomes_) note_old_heads(*theirs);
                          follow_comparison();
                        });
}

void Sender::note_old_heads(const History& theirs) {
  if (theirs.end().head() != link_->head.head) return;
  note_fates(theirs);
  const uint64_t first = std::max(book_.receipted(), theirs.base().seq) + 1;
  if (const auto heads = theirs.heads_from(first)) std::ranges::copy(*heads, std::back_inserter(link_->old_heads));
}

Read<Fork> Sender::fork_of_unsigned_head() const {
  Fork fork{.reason =
                "the receiver shows batches that this bank never signed, or signed only with a key that is revoked, "
                "or before release 0.3.0. Resolving makes this bank sign them: check them with your own records first",
            .receiver_seq = link_->head.head.seq};
  for (uint64_t seq = book_.receipted() + 1; seq <= book_.last(); ++seq) {
    RM_ASSIGN(BatchInfo batch, book_.chain().info(seq));
    fork.in_doubt.push_back({.batch = std::move(batch), .can_resend = !book_.lacks_bytes(seq)});
  }
  return fork;
}

void Sender::survey(uint64_t after) {
  caught_up_ = false;
  const uint64_t through = link_->head.head.seq;
  const uint64_t earliest = through - std::min(through, most_names(context_, book_));
  const uint64_t collected = std::min(through, link_->progress.mark.seq);
  if (std::max(earliest, through - std::min(through, kMostUncollectedNames)) > std::max(after, collected)) {
    return abort(
        "the receiver has more uncollected batches than batches.max_names has room for at the sender, or than 16 "
        "million");
  }
  link_->survey_again_at = Duration::max();
  link_->surveyed_at = context_.clock();
  enter(Phase::kSurveying);
  link_->survey.emplace(
      context_, notary_, link_->channel,
      NameSurvey::Range{std::max(after, earliest), collected, through, context_.options.names_kept_for()},
      [this, is_whole = after <= earliest](std::optional<History> theirs) {
        link_->their_collections = link_->survey->collections();
        if (link_->kinship) link_->kinship->hidden_through = link_->survey->hidden_through();
        link_->survey.reset();
        enter(Phase::kDeciding);
        if (!theirs || theirs->end().head() != link_->head.head) {
          return abort("the receiver's names do not lead to its head");
        }
        if (lacks_outcomes_ && theirs->base().seq <= book_.last() && !hides_outcomes(theirs->base())) {
          lacks_outcomes_ = false;
          return abort(unknown_outcome_cause(book_.receipted() + 1));
        }
        reconcile(std::move(*theirs), is_whole);
      });
}

Read<Reconciliation> Sender::compare_with(History& theirs) const {
  return Reconciliation::of(book_, theirs, comparison());
}

void Sender::reconcile(History theirs, bool is_whole) {
  link_->theirs.emplace(std::move(theirs));
  // Only a stoppable channel has a bound on its backlog. The rest must not sort theirs, and have no need to.
  if (book_.label_format() < kStoppableLabels && !link_->resolution && lacks_only_pending_bytes(comparison())) {
    const uint64_t head = link_->head.head.seq;
    return stop_at(
        {.reason = std::string(kSendItAgain), .agreed_seq = head, .receiver_seq = head, .ends_if_sent_again = true});
  }
  Read<Reconciliation> compared = compare_with(*link_->theirs);
  if (!compared) return;
  Reconciliation& reconciliation = *compared;
  std::optional<Fork> fork = reconciliation.fork();
  const Findings findings{.is_whole = is_whole,
                          .doubts_receipts = reconciliation.doubts_receipts(),
                          .is_fork = fork.has_value(),
                          .is_resolved = link_->resolution && link_->heard_forks >= book_.forks().steps};
  switch (step_from_survey(comparison(), findings)) {
    case StepFromSurvey::kResolve:
      return finish_resolution(reconciliation);
    case StepFromSurvey::kStream:
      return start_stream();
    case StepFromSurvey::kSurveyAll:
      link_->theirs.reset();
      return survey(0);
    case StepFromSurvey::kFork:
      return stop_after_survey(std::move(fork).value_or(Fork{}), reconciliation.hides_names());
    case StepFromSurvey::kAdopt:
      return adopt_once_there_is_room(reconciliation, is_whole);
  }
}

void Sender::stop_after_survey(Fork fork, bool hides_names) {
  if (hides_names) {
    const Duration due = hidden_collected_by() + context_.options.names_kept_for();
    link_->survey_again_at = std::max(due, context_.clock() + kLeastSurveyInterval);
    fork.reason += (fork.reason.empty() ? "" : ". Also, ") + hidden_cause();
  }
  stop_at(std::move(fork));
}

void Sender::adopt_once_there_is_room(const Reconciliation& reconciliation, bool is_whole) {
  if (reconciliation.replaces() && book_.shed(link_->theirs->base().seq)) return shed_and_reconcile(is_whole);
  if (!make_room_for_learned_names(context_, link_->theirs->size())) {
    stats_.problem =
        fmt::format("the disk is too full for the names that this gateway must learn from {}", book_.peer());
    context_.runtime.schedule(context_.runtime.now() + kRoomRetryInterval, link_->lifetime.guard([this, is_whole] {
      if (!is_in(Phase::kAborted) && link_->theirs) reconcile(std::move(*link_->theirs), is_whole);
    }));
    return;
  }
  adopt(reconciliation, {});
}

Duration Sender::hidden_collected_by() const {
  const std::vector<Collection>& dates = link_->their_collections;
  const auto next =
      std::ranges::lower_bound(dates, link_->kinship.value_or(Kinship{}).hidden_through, {}, &Collection::seq);
  return next != dates.end() ? next->at : link_->surveyed_at;
}

std::string Sender::hidden_cause() const {
  const WallTime collected_by = context_.runtime.wall_time() - (context_.clock() - hidden_collected_by());
  return fmt::format(
      "the receiver's vault is damaged, so the ids of the batches through {} cannot be learned, and a repeat of one "
      "could not be told from a new batch. They were collected by {}, and the session waits until they are past "
      "batches.name_retention_seconds here",
      link_->kinship.value_or(Kinship{}).hidden_through,
      to_text(std::chrono::ceil<std::chrono::seconds>(collected_by)));
}

tl::unexpected<Refusal> Sender::refuse_hidden() const {
  return refuse(Code::kForked, "the fork cannot be resolved yet: {}", hidden_cause());
}

void Sender::survey_again_if_due() {
  if (context_.clock() < link_->survey_again_at || !is_in(Phase::kDeciding)) return;
  link_->theirs.reset();
  survey(0);
}

void Sender::shed_and_reconcile(bool is_whole) {
  context_.runtime.schedule(context_.runtime.now() + 1ms, link_->lifetime.guard([this, is_whole] {
    if (is_in(Phase::kAborted) || !link_->theirs) return;
    if (book_.shed(link_->theirs->base().seq)) return shed_and_reconcile(is_whole);
    reconcile(std::move(*link_->theirs), is_whole);
  }));
}

void Sender::stop_at(Fork fork) {
  explain(comparison(), fork);
  link_->forked_for_old_batches = awaits_old_batches();
  if (!fork_ || fork_->reason != fork.reason) {
    context_.on_event({Event::Level::kError, "session_forked", book_.label(), fork.reason});
  }
  ForkCount forks = book_.forks().joined(link_->head.forks.value_or(ForkCount{}));
  if (!fork_) ++forks.steps;
  book_.set_forked(true, forks);
  const std::vector<Doubt> first = doubts_of(fork, 0, 1);
  book_.set_doubted_after(first.empty() || fork.ends_by_itself ? book_.last() : first.front().batch.seq - 1);
  link_->has_forked = true;
  fork_ = std::move(fork);
  fork_is_stale_ = false;
  fork_expired_ = book_.expired();
  commit();
  publish_forks();
  on_news_(kMaxSeq);
}

std::optional<Fork> Sender::fork(uint64_t after, size_t most) const {
  if (!fork_) return forked() ? std::optional(stored_fork(after, most)) : std::nullopt;
  if (link_ && link_->kinship && awaits_only_old_batches(comparison()))
    return Fork{.reason = fork_->reason, .receiver_seq = fork_->receiver_seq, .ends_by_itself = true};
  if (link_ && link_->theirs && !is_listed_by_book(*fork_) && (fork_is_stale_ || fork_expired_ != book_.expired())) {
    fork_is_stale_ = false;
    fork_expired_ = book_.expired();
    const Read<Reconciliation> reconciliation = compare_with(*link_->theirs);
    if (std::optional<Fork> now = reconciliation ? reconciliation->fork() : std::nullopt)
      fork_->in_doubt = std::move(now->in_doubt);
  }
  return Fork{fork_->reason,         fork_->agreed_seq,        fork_->receiver_seq, doubts_of(*fork_, after, most),
              fork_->ends_by_itself, fork_->ends_if_sent_again};
}

std::vector<Doubt> Sender::doubts_of(const Fork& fork, uint64_t after, size_t most) const {
  if (!is_listed_by_book(fork)) {
    const std::vector<Doubt>& all = fork.in_doubt;
    const auto first = std::ranges::upper_bound(all, after, {}, [](const Doubt& doubt) { return doubt.batch.seq; });
    return {first, first + std::min<size_t>(most, all.end() - first)};
  }
  std::vector<Doubt> doubts;
  uint64_t seq = std::max(after, book_.next_without_bytes(fork.agreed_seq).value_or(book_.last() + 1) - 1);
  while (seq < book_.last() && doubts.size() < most) {
    Read<BatchInfo> batch = book_.chain().info(++seq);
    if (!batch) break;
    doubts.push_back({.batch = std::move(*batch), .can_resend = !book_.lacks_bytes(seq)});
  }
  return doubts;
}

std::vector<std::string> Sender::perhaps_dropped(std::string_view id) const {
  if (book_.unlisted_drops_through() <= forgotten()) return {};
  if (book_.has_unknown_drops(forgotten())) return {""};
  return book_.drop_list().prefixes_of(id, forgotten());
}

void Sender::resolve(std::set<std::string> resend, Reply<void> reply) {
  const std::optional<Fork> listed = fork();
  if (!listed && !caught_up()) return reply(context_.refuse_catching_up(book_.label()));
  if (!listed) return reply(refuse(Code::kInvalid, "the session to {} has no fork to resolve", book_.label()));
  if (has_no_receiver())
    return reply(refuse(Code::kForked, "the fork can be resolved only once the map has that session again"));
  if (!is_in(Phase::kDeciding) || link_->resolution || context_.displaced) {
    return reply(context_.refuse_catching_up(book_.label()));
  }
  // The receiver's own signature shows that its chain went further than it now says.
  if (awaits_old_batches()) return reply(refuse(Code::kForked, "there is nothing to resolve: {}", listed->reason));
  if (const Outcome<void> writable = context_.check_disk(); !writable) return reply(writable);
  if (const Outcome<void> valid = check_resend(*listed, resend); !valid) return reply(valid);
  const std::set<std::string> kept = both(resend, stopped_in(*listed, book_, context_.runtime.wall_time()));
  book_.set_drop_list(book_.drop_list().with(*listed, kept, forgotten()));
  link_->resolution = {std::move(resend), std::move(reply)};
  announce_resolution();
}

void Sender::announce_resolution() {
  book_.set_forked(true, ForkCount::resolving(book_.forks().steps + 1));
  publish_forks();
  const auto give_up = [this, steps = book_.forks().steps] {
    if (book_.forks().steps != steps || link_->heard_forks >= steps) return;
    if (const std::optional<Resolution> unheard = std::exchange(link_->resolution, std::nullopt))
      unheard->reply(refuse(Code::kCatchingUp, "the fork cannot be resolved while {} does not answer", book_.peer()));
  };
  context_.runtime.schedule(context_.runtime.now() + kConfirmationPatience, link_->lifetime.guard(give_up));
  // A count that a receiver has driven to its limit rises no more.
  resolve_if_heard();
}

void Sender::resolve_if_heard() {
  if (!link_->resolution || link_->heard_forks < book_.forks().steps || is_in(Phase::kSurveying)) return;
  const std::optional<Fork> listed = fork();
  if (listed && !link_->theirs) return survey(0);
  auto [resend, reply] = std::exchange(link_->resolution, std::nullopt).value_or(Resolution{});
  if (!listed) return reply(refuse(Code::kInvalid, "the session to {} has no fork to resolve", book_.label()));
  if (const Outcome<void> valid = check_resend(*listed, resend); !valid) return reply(valid);
  const Read<Reconciliation> reconciliation = compare_with(*link_->theirs);
  if (!reconciliation) return reply(tl::unexpected(reconciliation.error()));
  if (reconciliation->hides_names()) return reply(refuse_hidden());
  adopt(*reconciliation, resend);
  context_.reply_when_durable(std::move(reply));
}

void Sender::finish_resolution(Reconciliation& reconciliation) {
  Resolution resolution = std::exchange(link_->resolution, std::nullopt).value_or(Resolution{});
  if (reconciliation.hides_names()) {
    link_->theirs.reset();
    return resolution.reply(refuse_hidden());
  }
  if (reconciliation.doubts_receipts()) {
    stop_at(reconciliation.fork().value_or(Fork{}));
    return resolution.reply(refuse(Code::kForked,
                                   "the chain of {} also contradicts receipts, so more batches are in doubt. List the "
                                   "fork again",
                                   book_.peer()));
  }
  reconciliation.doubt_all();
  adopt(reconciliation, resolution.resend);
  context_.reply_when_durable(std::move(resolution.reply));
}

void Sender::adopt(const Reconciliation& reconciliation, const std::set<std::string>& resend) {
  const bool uses_up_theirs = reconciliation.replaces();
  // With no batch from after the last end, this disk cannot tell which of the receiver's came before it.
  if (const OutboxBook::LastEnd end = book_.last_end(); end.version > 0 && book_.last() <= end.sent)
    book_.set_last_end({end.version, std::max(end.sent, link_->head.head.seq)});
  // More may have come into doubt since the announcement.
  const Fork doubts = reconciliation.has_doubts() ? reconciliation.fork().value_or(Fork{}) : Fork{};
  const std::set<std::string> stopped = stopped_in(doubts, book_, context_.runtime.wall_time());
  const std::set<std::string> kept = both(resend, stopped);
  if (reconciliation.has_doubts()) book_.set_drop_list(book_.drop_list().with(doubts, kept, forgotten()));
  const Read<uint64_t> agreed = reconciliation.adopt(book_, *context_.store, kept);
  if (!agreed) return;
  for (const std::string& id : stopped) {
    const uint64_t seq = book_.find(id).value_or(std::nullopt).value_or(0);
    if (seq > link_->head.head.seq && !book_.is_stopped(seq)) std::ignore = book_.set_fate(seq, Fate::kInDoubt);
  }
  durable_ = std::min(durable_, *agreed);
  tide_.fall_to(durable_);
  if (uses_up_theirs) link_->theirs.reset();
  receipted_ = std::min({receipted_, durable_, book_.receipted()});
  offered_ = learned_through_ = offered_to_others_ = link_->head.head.seq;
  if (const std::optional<Signed>& sent = link_->head.sent) {
    stats_.lost_disk_ran_at =
        std::min(sent->time, std::chrono::floor<SigningTime::duration>(context_.runtime.wall_time()));
  }
  link_->kinship.emplace();
  lacks_outcomes_ = false;
  numbering_.renew();
  unsynced_withdrawals_.clear();
  renumbered_through_ = book_.last();
  ++adoptions_;
  notary_.renew_epoch();
  previous_epoch_.reset();
  if (reconciliation.has_doubts()) {
    // A copy of the disk may have been taken since the announcement.
    book_.set_forked(false, ForkCount::resolving(book_.forks().steps + 1));
    show_peer_epoch();
    publish_forks();
  }
  start_stream();
  // So that nothing looks through names alone for bytes to let go of.
  if (book_.retained_bytes().used() == 0) book_.expire(std::min(book_.collected(), book_.chain().archived()));
  const uint64_t most = most_names(context_, book_) + (book_.last() - link_->head.head.seq);
  if (book_.names().used() > most) book_.forget_oldest(book_.names().used() - most);
  commit();
}

}  // namespace relaymesh::custody
