// What a receiver can be sure of once its channel has left the map. There is no sender to ask, so it goes by what its
// own disk saw, and by the statements in the tombstone. Whatever those leave open is in doubt.

#include "custody/inbox/receiver.h"

namespace relaymesh::custody {

void Receiver::take_ending() {
  ending_ = ending_of(context_, book_);
  if (is_behind_its_end() && std::exchange(has_all_, false)) {
    // Another process went on while this one slept, so what this one has heard or seen since its start is out of date.
    was_settled_ = false;
    position_.reset();
    book_.set_certainty(InboxBook::Certainty{});
  }
  for (const Mark& mark : ending_.marks()) {
    if (mark.seq <= book_.collected() || mark.seq > durable_) continue;
    const Read<Head> head = book_.chain().head(mark.seq);
    if (!head || !notary_.is_genuine(StatementKind::kCollected, *head, mark.collected)) continue;
    proved_collected_ = mark.seq;
    book_.collect(mark.seq, context_.clock());
    commit();
  }
}

bool Receiver::is_current_in_its_era() const {
  const std::optional<Era>& era = context_.options.era;
  const std::optional<InboxBook::Certainty>& stored = book_.certainty();
  return era && stored && stored->era != 0 && stored->era == era->number;
}

void Receiver::note_certainty() {
  const std::optional<InboxBook::Certainty> stored = book_.certainty();
  InboxBook::Certainty next = stored.value_or(InboxBook::Certainty{});
  was_settled_ |= is_settled();
  if (is_settled()) next.era = context_.options.era.value_or(Era{}).number;
  if (!has_left_the_map()) {
    if (!stored && !position_ && !is_settled() && book_.last() == 0) return;
    next.ended_by = 0;
    if (is_settled()) book_.set_settled_after_end(ending_.version);
  } else if (!caught_up() && !is_current_in_its_era()) {
    return;
  } else if (!has_seen_its_end()) {
    next.ended_by = context_.map->version;
  }
  // Another member may take over at any moment.
  if (next.era != stored.value_or(InboxBook::Certainty{}).era) commit_timer_.set_within(0us);
  book_.set_certainty(next);
}

bool Receiver::has_seen_its_end() const {
  return book_.certainty().value_or(InboxBook::Certainty{}).ended_by >= std::max<uint64_t>(ending_.version, 1);
}

bool Receiver::is_behind_its_end() const {
  return has_left_the_map() && !ending_.statements.empty() && ending_.statements.front().last > durable_;
}

bool Receiver::may_lack_batches() const {
  if (!has_left_the_map() || caught_up() || has_seen_its_end()) return false;
  if (!ending_.statements.empty()) {
    const network::FinalStatement& statement = ending_.statements.front();
    return statement.last > std::max(durable_, statement.collected);
  }
  if (book_.certainty()) return true;
  // A disk of 0.4.1 that saw an end did not record which. One with no batch may be from before the channel began.
  return ending_.version > 0 && (ending_.is_repeated || durable_ == 0);
}

std::optional<uint64_t> Receiver::missed_collection() const {
  if (proved_collected_ > durable_collected_) return std::nullopt;
  const bool is_sure = was_settled_ || is_current_in_its_era();
  uint64_t missed = has_left_the_map() && !is_sure && !knows_collection() ? durable_ : 0;
  if (position_ && position_->unsigned_collected.contains(book_.channel()))
    missed = std::max(missed, std::min(position_->unsigned_collected.at(book_.channel()), durable_));
  // It covers those that a refill has yet to bring, since a collector asks only once.
  const bool has_served_since = ending_.version > 0 && book_.settled_after_end() >= ending_.version;
  if (position_ && !is_sure && !has_served_since) {
    const uint64_t released = is_stopped() ? durable_ : position_->furthest().seq;
    missed = std::max(missed, std::min(position_->perhaps_collected.value_or(0), released));
  }
  return missed > durable_collected_ ? missed : 0;
}

std::string Receiver::doubt_of_end() const {
  const std::string known = ending_.statements.empty()
                                ? "no statement says how far it went"
                                : fmt::format("it went on to batch {}", ending_.statements.front().last);
  return fmt::format(
      "the session from {} has left the map, this disk has it through batch {}, and {}. Ask the operator to bring it "
      "back, or compare receipts with that bank and run `relaymesh statement from {} --through LAST`",
      book_.label(), durable_, known, book_.key().with.arguments());
}

void Receiver::final_statement(std::optional<uint64_t> through, Reply<std::string> reply) {
  using enum Refusal::Code;
  if (!has_left_the_map()) {
    return reply(refuse(kInvalid, "the session from {} is still in the map, so only its sender knows its last batch",
                        book_.label()));
  }
  if (context_.displaced) return reply(context_.refuse_catching_up(book_.label()));
  if (const Outcome<void> writable = context_.check_disk(); !writable) return reply(tl::unexpected(writable.error()));
  if (!through && may_lack_batches()) return reply(refuse(kCatchingUp, "{}", doubt_of_end()));
  // The numbers may be right and the outcomes wrong, and a statement ends the doubt about both.
  if (!through && showable() < durable_) {
    return reply(refuse(kCatchingUp,
                        "the session from {} left the map before it confirmed the outcome of batch {} to this disk. "
                        "Ask the operator to bring it back. Or check that the sender has the same outcome as this "
                        "disk for each batch from there on, and run `relaymesh statement from {} --through LAST`",
                        book_.label(), showable() + 1, book_.key().with.arguments()));
  }
  if (through && *through < durable_) {
    return reply(
        refuse(kInvalid, "this disk has batch {} from {}, so {} was not the last", durable_, book_.label(), *through));
  }
  if (through && !ending_.statements.empty() && *through < ending_.statements.front().last) {
    return reply(refuse(kInvalid,
                        "a statement in the map says that the session from {} went on to batch {}. Give that number "
                        "once this bank has, or gives up, the batches through it",
                        book_.label(), ending_.statements.front().last));
  }
  // Batches past this disk's count only if a statement shows them as collected.
  const uint64_t stated = ending_.statements.empty() ? 0 : ending_.statements.front().collected;
  const uint64_t last = through.value_or(std::max(stated, durable_));
  const uint64_t collected = last > durable_ ? last : durable_collected_;
  std::string statement =
      sign_final_statement(context_, book_, {context_.map->version, last, collected}, mark_at(durable_collected_));
  book_.set_certainty(
      InboxBook::Certainty{context_.map->version, book_.certainty().value_or(InboxBook::Certainty{}).era});
  context_.reply_when_durable([this, statement = std::move(statement), reply = std::move(reply)](Outcome<void> synced) {
    on_change_();
    reply(synced.map([&] { return statement; }));
  });
}

Mark Receiver::mark_at(uint64_t seq) const {
  if (seq > durable_collected_ || !book_.chain().has(seq) || book_.forked()) return {};
  const Read<Head> head = book_.chain().head(seq);
  return head ? Mark{seq, notary_.sign(StatementKind::kCollected, *head)} : Mark{};
}

}  // namespace relaymesh::custody
