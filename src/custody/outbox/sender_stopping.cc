// How a sender asks for a batch to be stopped, and learns which were. journal/outcomes.md has the rules.

#include "custody/outbox/sender.h"

namespace relaymesh::custody {
namespace {

/// A batch that has left is soon stored, and a new stream would only hold up the others.
constexpr Duration kRetractionPatience = 1s;
/// An agreement costs as much as a small batch. One that no reader waits for serves only after the receiver's next
/// start.
constexpr Duration kAgreementPace = 10s;
constexpr int kAgreementsAhead = 2;

}  // namespace

bool Sender::is_withdrawn(uint64_t seq) const {
  const Read<EntryPtr> entry = book_.chain().at(seq);
  return entry && (*entry)->label.fate == Fate::kWithdrawn && !unsynced_withdrawals_.contains(seq);
}

void Sender::withdraw(uint64_t seq) {
  if (book_.is_stopped(seq) || is_withdrawn(seq) || !unsynced_withdrawals_.insert(seq).second) return;
  std::ignore = book_.set_fate(seq, Fate::kWithdrawn);
  fork_is_stale_ = true;
  context_.store->when_durable(numbering_.guard([this, seq] {
    if (context_.failed()) return;
    unsynced_withdrawals_.erase(seq);
    retract(seq, "was withdrawn");
  }));
}

void Sender::doubt(uint64_t seq) {
  const uint64_t doubted = std::exchange(renumbered_through_, std::max(renumbered_through_, seq));
  if (!is_streaming()) return;
  const uint64_t begun = std::min(seq, link_->writer->last_begun());
  // Those before it are doubted too, unless they have been signed.
  const uint64_t spared = begun == seq ? 0 : std::max(doubted, link_->writer->last_signed());
  if (begun <= std::max(spared, link_->doubted_from_start) || !book_.chain().has(begun)) return;
  const Read<EntryPtr> entry = book_.chain().at(begun);
  if (entry && (*entry)->label.details.stop_terms()) retract(begun, "came into doubt");
}

void Sender::retract(uint64_t seq, std::string_view change) {
  if (!is_streaming() || link_->writer->last_begun() < seq) return;
  const auto retract_now = [this, seq, cause = fmt::format("batch {} {} on its way", seq, change)] {
    if (is_streaming() && seq > link_->progress.seq) reopen(cause);
  };
  if (seq > link_->writer->last_signed()) return retract_now();
  context_.runtime.schedule(context_.runtime.now() + kRetractionPatience, link_->lifetime.guard(retract_now));
}

void Sender::retract_dependants() {
  const auto look = [this, begun = link_->writer->last_begun()] {
    for (uint64_t seq = std::max(link_->progress.seq, book_.receipted()) + 1; is_streaming() && seq <= begun; ++seq) {
      const Read<EntryPtr> entry = book_.chain().at(seq);
      if (entry && book_.is_stopped(book_.predecessor((*entry)->label).value_or(0)))
        return reopen(fmt::format("batch {} is after one that was stopped", seq));
    }
  };
  context_.runtime.schedule(context_.runtime.now() + kRetractionPatience, link_->lifetime.guard(look));
}

void Sender::retract_expired() {
  // Only a batch that is part way, or a steady load of late ones would leave no stream long enough to deliver any.
  if (!is_streaming() || !link_->writer->is_within_batch()) return;
  const uint64_t seq = link_->writer->last_begun();
  const Read<EntryPtr> entry = book_.chain().at(seq);
  if (entry && (*entry)->label.details.stop_terms() && !brings_bytes(passage_of(seq, (*entry)->label)))
    retract(seq, "expired");
}

void Sender::reopen(const std::string& cause) {
  enter(Phase::kAborted);
  link_->writer.reset();
  link_->channel.reopen(cause);
}

Passage Sender::passage_of(uint64_t seq, const Label& label) const {
  if (is_stopped(label.fate)) return label.fate == Fate::kVoid ? Passage::kVoid : Passage::kInDoubt;
  if (seq <= book_.receipted()) return Passage::kStored;
  // Only a receiver that runs now has said that it lacks this batch.
  const bool may_have_been_read = seq <= std::max(offered_to_others_, renumbered_through_);
  if (is_withdrawn(seq) || book_.must_stop(label, signing_time(context_.runtime.wall_time())).value_or(false))
    return may_have_been_read ? Passage::kInDoubt : Passage::kVoid;
  return may_have_been_read ? Passage::kOfferedBefore : Passage::kFirst;
}

bool Sender::take_fates(const Progress& progress) {
  if (book_.label_format() < kStoppableLabels && progress.stops.last == 0) return true;
  const uint64_t receipted = book_.receipted();
  const Read<Stops> own = book_.chain().stops(progress.seq);
  if (!own) return false;
  if (*own == progress.stops) {
    // That ends the wishes that came too late.
    const auto set = [&](const StoppedRanges& ranges) { return set_fates(progress.seq, ranges); };
    return book_.chain().stopped(receipted, progress.seq).and_then(set).value_or(false);
  }
  ask_for_stops(progress, receipted, {});
  return false;
}

void Sender::ask_for_stops(const Progress& progress, uint64_t after, StoppedRanges ranges) {
  const uint64_t last = std::min(progress.stops.last, progress.seq);
  link_->is_asking_about_head = after < last;
  if (!link_->is_asking_about_head) {
    const Read<Stops> before = book_.chain().stops(book_.receipted());
    if (!before) return;
    if (stops_after(*before, ranges) != progress.stops) return correct_receiver(book_.receipted());
    if (set_fates(progress.seq, ranges).value_or(false)) take_stored(progress);
    return;
  }
  const StopsQuestion question{after, std::min(last, after + kMostBatchesInStopsQuestion)};
  const auto answered = [this, progress, question, ranges = std::move(ranges)](ByteView answer) mutable {
    if (!is_streaming()) return;
    Reader reader(answer);
    const uint64_t through = reader.varint(question.through);
    for (const StoppedRange& range : read_ranges(reader, question.after, through)) extend(ranges, range);
    if (!reader.ok() || through <= question.after) {
      lacks_outcomes_ = is_past_retention(question.after + 1);
      const std::string cause = unknown_outcome_cause(question.after + 1);
      return lacks_outcomes_ ? reopen(cause) : abort(cause);
    }
    ask_for_stops(progress, through, std::move(ranges));
    take_progress();
  };
  link_->channel.ask(encode(question), std::min<size_t>(16 + 4 * (question.through - after), protocol::kMaxAnswerBytes),
                     answered);
}

bool Sender::is_past_retention(uint64_t seq) const {
  const EntryPtr entry = book_.chain().has(seq) ? book_.chain().at(seq).value_or(nullptr) : nullptr;
  const std::optional<SigningTime> accepted = entry ? entry->label.details.accepted_at : std::nullopt;
  return accepted && *accepted <= signing_time(context_.runtime.wall_time() - context_.options.names_kept_for());
}

bool Sender::hides_outcomes(const Checkpoint& oldest) const {
  if (oldest.seq <= book_.receipted() || oldest.seq > link_->progress.mark.seq || !is_past_retention(oldest.seq))
    return false;
  return book_.chain().stops(oldest.seq).value_or(oldest.stops) != oldest.stops;
}

std::string Sender::unknown_outcome_cause(uint64_t seq) const {
  return fmt::format(
      "{} no longer knows whether batch {} was stopped, which this disk has as pending. The session goes on without "
      "that id once it is past batches.name_retention_seconds here",
      book_.peer(), seq);
}

Read<bool> Sender::set_fates(uint64_t through, const StoppedRanges& ranges) {
  for (uint64_t seq = book_.receipted() + 1; seq <= through; ++seq) {
    const Fate fate = fate_in(ranges, seq);
    RM_ASSIGN(const EntryPtr entry, book_.chain().at(seq));
    if (is_stopped(fate) && !entry->label.details.stop_terms()) {
      abort(fmt::format("{} says that it has stopped batch {}, which cannot be stopped", book_.peer(), seq));
      return false;
    }
    if (is_stopped(fate)) cross_off(seq, seq);
    RM_TRY(book_.set_fate(seq, fate));
  }
  return true;
}

bool Sender::take_dates(const Progress& progress) {
  if (book_.label_format() < kStoppableLabels || link_->dated_through >= progress.seq) return true;
  const auto is_misdated = [&](uint64_t seq) {
    const Read<EntryPtr> entry = book_.chain().at(seq);
    const std::optional<SigningTime> expiry = entry ? (*entry)->label.details.expires_at() : std::nullopt;
    return expiry && *expiry < progress.stored.time && !is_stopped((*entry)->label.fate);
  };
  const uint64_t after = std::max(book_.receipted(), link_->old_heads.empty() ? 0 : link_->old_heads.back().seq);
  uint64_t seq = after + 1;
  while (seq < progress.seq && !is_misdated(seq)) ++seq;
  if (seq >= progress.seq) return true;
  link_->is_asking_about_head = true;
  const auto answered = [this, progress, after](const std::optional<History>& theirs) {
    link_->survey.reset();
    if (!is_streaming()) return;
    link_->is_asking_about_head = false;
    link_->dated_through = progress.seq;
    if (theirs && theirs->end().head() == book_.chain().head(progress.seq)) {
      for (const SignedHead& head : theirs->heads_from(after + 1).value_or(std::vector<SignedHead>())) {
        if (head.seq < progress.seq) link_->old_heads.push_back(head);
      }
    }
    take_stored(progress);
    take_progress();
  };
  link_->survey.emplace(context_, notary_, link_->channel,
                        NameSurvey::Range{after, after, progress.seq, kWithinAnyTime}, answered);
  return false;
}

void Sender::note_fates(const History& theirs) {
  if (book_.label_format() < kStoppableLabels || theirs.last() > book_.last()) return;
  for (uint64_t seq = std::max(book_.receipted(), theirs.base().seq) + 1; seq <= theirs.last(); ++seq) {
    const Read<EntryPtr> entry = theirs.at(seq);
    if (!entry || (is_stopped((*entry)->label.fate) && !book_.set_fate(seq, (*entry)->label.fate))) return;
  }
}

std::optional<Agreement> Sender::agreement() const {
  if (book_.label_format() < kStoppableLabels) return std::nullopt;
  const uint64_t seq = std::min(receipted_, link_->progress.seq);
  // In a fork the receiver's batches may be others.
  if (!is_streaming() || !book_.chain().has(seq)) return Agreement{};
  return book_.chain()
      .stops(seq)
      .map([seq](const Stops& stops) {
        return Agreement{seq, stops};
      })
      .value_or(Agreement{});
}

void Sender::tell_agreement() {
  if (!is_streaming() || link_->agreeing || link_->agreed >= std::min(receipted_, link_->progress.seq)) return;
  const Instant now = context_.runtime.now();
  const bool may_be_withheld = link_->agreed < std::max(link_->head.head.seq, offered_to_others_);
  if (!may_be_withheld && link_->agreements_paced_until > now + kAgreementsAhead * kAgreementPace) return;
  const std::optional<Agreement> agreed = agreement();
  if (!agreed || agreed->seq == 0) return;
  if (!may_be_withheld) link_->agreements_paced_until = std::max(link_->agreements_paced_until, now) + kAgreementPace;
  link_->agreed = agreed->seq;
  link_->agreeing = true;
  link_->channel.ask(encode(Echo{.agreement = agreed}), 0, [this](ByteView) {
    link_->agreeing = false;
    tell_agreement();
  });
}

void Sender::correct_receiver(uint64_t through) {
  link_->is_asking_about_head = true;
  // It can differ only in the last batches that it took, whose heads the sender never heard.
  const uint64_t after = std::max(book_.chain().base().seq, through - std::min(through, kMostBatchesInStopsQuestion));
  link_->channel.ask(encode(StopsQuestion{after, through}), protocol::kMaxAnswerBytes, [=, this](ByteView answer) {
    if (is_in(Phase::kAborted)) return;
    Reader reader(answer);
    const uint64_t last = reader.varint(through);
    const StoppedRanges theirs = read_ranges(reader, after, last);
    const StoppedRanges ours =
        book_.chain().stopped(std::max(after, book_.chain().base().seq), last).value_or(StoppedRanges());
    std::vector<uint64_t> batches;
    for (uint64_t seq = after + 1; seq <= last; ++seq) {
      if (fate_in(ours, seq) == fate_in(theirs, seq)) continue;
      // The receiver drops a batch that it should have stored and all that follow, so they must be here to send again.
      const bool cuts = fate_in(ours, seq) == Fate::kStored;
      if (!cuts || (link_->progress.seq <= book_.last() && !book_.next_without_bytes(seq - 1))) batches.push_back(seq);
      if (cuts) break;
    }
    if (!batches.empty()) return send_corrections(std::move(batches));
    abort(fmt::format(
        "the disk of {} has stopped other batches than that bank has signed for. It must move its store aside, and is "
        "then refilled from here",
        book_.peer()));
  });
}

void Sender::send_corrections(std::vector<uint64_t> batches) {
  if (is_in(Phase::kAborted)) return;
  if (batches.empty()) return reopen("the receiver's disk had outcomes that its bank has since signed otherwise");
  const uint64_t seq = batches.back();
  batches.pop_back();
  const std::optional<Receipt> proof =
      book_.chain().has(seq) ? notary_.receipt(seq).value_or(std::nullopt) : std::nullopt;
  const Bytes question = proof ? encode(Correction{to_json(*proof)}) : Bytes();
  if (!proof || question.size() > protocol::kMaxQuestionBytes - protocol::kMaxLaneOverheadBytes)
    return abort(
        fmt::format("{} cannot be shown the outcome of batch {}, and must move its store aside", book_.peer(), seq));
  link_->channel.ask(question, 0, [this, batches = std::move(batches)](ByteView) { send_corrections(batches); });
}

}  // namespace relaymesh::custody
