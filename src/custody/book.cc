#include "custody/book.h"

namespace relaymesh::custody {
namespace {

/// Archived entries are read to find their bytes, which must not hold up the loop.
constexpr uint64_t kMostExpiredAtOnce = 2048;
/// Each is read too, for its receipt, whose signatures may have to be checked.
constexpr uint64_t kMostForgottenAtOnce = 512;
constexpr size_t kMostCollections = 2048;
/// Thinning them lengthens a retention by at most this part.
constexpr int kPartOfAgeToThin = 32;

}  // namespace

Book::Book(uint64_t number, BookKey key, History history, Writer& changes, Totals& totals)
    : number_(number),
      key_(std::move(key)),
      changes_(changes),
      bytes_(totals.bytes),
      retained_bytes_(totals.retained_bytes),
      extra_bytes_(totals.extra_bytes),
      names_(totals.names),
      padding_(totals.padding),
      retained_padding_(totals.retained_padding),
      sessions_(totals.sessions),
      history_(std::move(history)) {
  if (!is_remnant()) sessions_.add(1);
}

uint64_t Book::label_format() const {
  if (stored_format_ > 0) return stored_format_;
  if (history_.size() == 0) return kPlainLabels;
  if (const crypto::Digest link = history_.end().links[0]; link != known_format_.first) {
    if (const Read<EntryPtr> entry = history_.at(last()))
      known_format_ = {link, (*entry)->label.details.empty() ? kPlainLabels : kDatedLabels};
  }
  return known_format_.second;
}

void Book::raise_label_format(uint64_t format) {
  if (format <= std::max(stored_format_, kDatedLabels)) return;
  stored_format_ = format;
  write_seq(changes_, RecordKind::kLabelFormat, format);
}

bool Book::is_stopped(uint64_t seq) const {
  return history_.has(seq) && history_.stops(seq).value_or(Stops{}).last == seq;
}

Read<bool> Book::must_stop(const Label& label, SigningTime now) const {
  const std::optional<StopTerms> terms = label.details.stop_terms();
  if (!terms) return false;
  if (terms->expires_at && now >= *terms->expires_at) return true;
  return predecessor(label).map([this](uint64_t seq) { return is_stopped(seq); });
}

Read<uint64_t> Book::predecessor(const Label& label) const {
  const std::optional<StopTerms> terms = label.details.stop_terms();
  if (!terms || terms->after.empty()) return 0;
  return find(terms->after).map([](std::optional<uint64_t> seq) { return seq.value_or(0); });
}

Read<void> Book::set_fate(uint64_t seq, Fate fate) {
  RM_ASSIGN(const EntryPtr entry, history_.at(seq));
  if (entry->label.fate == fate) return {};
  if (seq <= history_.archived()) RM_TRY(unarchive(seq));
  history_.set_fate(seq, fate);
  write_own(changes_, RecordKind::kFate,
            [&](Writer& fields) { fields.varint(seq).varint(static_cast<uint8_t>(fate)); });
  return {};
}

uint64_t Book::receipted() const {
  const SignedHead* head = newest_head();
  return head != nullptr ? head->seq : history_.base().seq;
}

Duration Book::retained_since() const {
  if (forked_) return Duration(kMaxSeq);
  return std::ranges::upper_bound(collections_, expired(), {}, &Collection::seq)->at;
}

bool Book::lacks_bytes(uint64_t seq) const {
  return seq > collected() &&
         (unreadable_.contains(seq) || (seq > history_.archived() && !history_.recent(seq).payload)) &&
         !is_stopped(seq);
}

std::optional<uint64_t> Book::next_without_bytes(uint64_t seq, uint64_t through) const {
  const auto unreadable = std::find_if(unreadable_.upper_bound(std::max(seq, collected())), unreadable_.end(),
                                       [this](uint64_t one) { return !is_stopped(one); });
  if (unreadable != unreadable_.end() && *unreadable <= std::min(through, history_.archived())) return *unreadable;
  for (seq = std::max({seq, collected(), history_.archived()}) + 1; seq <= std::min(through, last()); ++seq) {
    if (lacks_bytes(seq)) return seq;
  }
  return std::nullopt;
}

uint64_t Book::last_archivable(uint64_t most) const {
  // A slice cannot be changed, and a pending batch's fate can.
  if (stored_format_ >= kStoppableLabels) most = std::min(most, receipted());
  return next_without_bytes(0, most).value_or(most + 1) - 1;
}

void Book::copy_marks(const Book& other) {
  set_firm(other.firm_);
  raise_label_format(other.stored_format_);
  if (const SignedHead* head = other.newest_head()) add_head(*head);
  for (const Collection& collection : other.collections_) collect(collection.seq, collection.at);
  expire(other.expired());
  has_missed_fork_ = other.has_missed_fork_;
  set_forked(other.forked_, other.forks_);
  set_doubted_after(other.doubted_after_);
  set_drop_list(other.drop_list_);
}

void Book::set_firm(Firm firm) {
  if (firm == firm_) return;
  firm_ = std::move(firm);
  write_firm(changes_);
}

Status Book::load_slices(store::Disk& disk) {
  RM_TRY(history_.load_slices(disk));
  recount();
  return {};
}

void Book::recount() {
  const Sums held = history_.sums(expired(), last());
  held_.set(held.held_bytes);
  disk_bytes_ = held.disk_bytes;
  const Sums retained = history_.sums(expired(), collected());
  retained_.set(retained.held_bytes);
  retained_disk_bytes_ = retained.disk_bytes;
  extra_.set(less(held.extra_bytes, retained.extra_bytes));
  count_padding();
  listed_.set(history_.size());
}

void Book::count_held(const Entry& entry) {
  if (!entry.payload) return;
  held_.set(held_.amount() + entry.label.bytes);
  disk_bytes_ += store::disk_bytes_of(entry.payload->extents());
  count_padding();
}

void Book::count_padding() {
  padding_.change(padding_.used(), disk_bytes_ - std::min(disk_bytes_, held_.amount()));
  const uint64_t retained = retained_disk_bytes_ - std::min(retained_disk_bytes_, retained_.amount());
  retained_padding_.change(retained_padding_.used(), std::min(padding_.used(), retained));
}

void Book::announce_dropping(uint64_t after, uint64_t through) const {
  if (on_dropping_) on_dropping_(after, std::min(through, receipted()));
}

void Book::replace(History history) {
  const uint64_t seq = receipted();
  const bool continues = on_dropping_ && history.has(seq) && agree_at(seq, history, history_).value_or(false);
  announce_dropping(history_.base().seq, continues ? history.base().seq : seq);
  history_.expire(last());
  raise_label_format(history.base().stops.last > 0 ? kStoppableLabels : history.appended_format());
  history_ = std::move(history);
  history_.drop_drafts();
  unreadable_.clear();
  collections_.clear();
  write_history(changes_);
  recount();
}

void Book::append(Label label, store::PayloadPtr payload) {
  const Entry& entry = history_.append(std::move(label), std::move(payload));
  raise_label_format(history_.appended_format());
  write_append(changes_, entry);
  count_held(entry);
  extra_.set(extra_.amount() + extra_bytes_of(entry.label.details.more.size()));
  listed_.set(history_.size());
}

void Book::attach(uint64_t seq, store::PayloadPtr payload) {
  if (seq <= history_.archived() && !unarchive(seq)) return;
  unreadable_.erase(seq);
  const store::PayloadPtr replaced = history_.recent(seq).payload;
  history_.attach(seq, std::move(payload));
  write_attach(changes_, seq);
  if (!replaced) return count_held(history_.recent(seq));
  history_.drop_drafts();
  if (seq <= collected()) return recount();
  disk_bytes_ +=
      store::disk_bytes_of(history_.recent(seq).payload->extents()) - store::disk_bytes_of(replaced->extents());
  count_padding();
}

Read<void> Book::unarchive_after(uint64_t seq) {
  const uint64_t was_expired = expired();
  RM_TRY(unarchive(seq + 1));
  expire(was_expired);
  return {};
}

Read<void> Book::detach(uint64_t seq) {
  if (seq <= history_.archived()) RM_TRY(unarchive(seq));
  history_.attach(seq, nullptr);
  recount();
  return {};
}

bool Book::note_losses(const store::Segments& segments) {
  history_.drop_lost_duplicates(segments);
  bool has_losses = false;
  const auto is_lost = [&](const store::PayloadPtr& payload) {
    const bool lost = payload && segments.has_lost(payload->extents());
    has_losses = has_losses || lost;
    return lost;
  };
  for (uint64_t seq = expired() + 1; seq <= last(); ++seq) {
    const Read<EntryPtr> entry = history_.at(seq);
    has_losses = has_losses || !entry;
    if (entry && is_lost((*entry)->payload) && seq > collected()) note_unreadable(seq);
  }
  return has_losses || std::ranges::any_of(vault_.volumes(), is_lost, &Volume::payload);
}

std::optional<uint64_t> Book::first_unreadable() const {
  const auto first = unreadable_.upper_bound(collected());
  return first != unreadable_.end() ? std::optional(*first) : std::nullopt;
}

Read<void> Book::unarchive(uint64_t first) {
  RM_ASSIGN(std::vector<Entry> entries, history_.entries(first - 1, last()));
  RM_ASSIGN(std::vector<SignedHead> heads, history_.heads_from(first));
  // The last number may have been signed twice.
  if (!heads.empty()) heads.push_back(*newest_head());
  RM_ASSIGN(const Checkpoint before, history_.checkpoint(first - 1));
  write_cut(changes_, RecordKind::kTruncate, before);
  history_.keep_through(before);
  for (Entry& entry : entries)
    write_append(changes_, history_.append(std::move(entry.label), std::move(entry.payload)));
  for (const SignedHead& head : heads) {
    write_head(changes_, head);
    history_.add_head(head);
  }
  recount();
  return {};
}

void Book::truncate(const Checkpoint& last) {
  announce_dropping(last.seq, kMaxSeq);
  write_cut(changes_, RecordKind::kTruncate, last);
  history_.keep_through(last);
  unreadable_.erase(unreadable_.upper_bound(last.seq), unreadable_.end());
  const auto beyond = std::ranges::lower_bound(collections_, last.seq, {}, &Collection::seq);
  if (beyond != collections_.end()) {
    beyond->seq = last.seq;
    collections_.erase(history_.size() == 0 ? beyond : beyond + 1, collections_.end());
    history_.drop_duplicates(0, last.seq);
  }
  recount();
}

void Book::add_head(const SignedHead& head) {
  write_head(changes_, head);
  history_.add_head(head);
}

void Book::drop_heads(size_t count) {
  write_seq(changes_, RecordKind::kDropHeads, count);
  history_.drop_newest_heads(count);
}

void Book::archive(Draft draft) {
  const size_t heads = draft.heads;
  if (draft.slice.last <= collected()) draft.slice.duplicate.reset();
  write_slice(changes_, history_.archive(std::move(draft)), heads, std::nullopt);
}

void Book::collect(uint64_t through, Duration at) {
  if (through <= collected()) return;
  history_.drop_duplicates(collected(), through);
  const Sums sums = history_.sums(collected(), through);
  retained_.set(retained_.amount() + sums.held_bytes);
  retained_disk_bytes_ += sums.disk_bytes;
  extra_.set(less(extra_.amount(), sums.extra_bytes));
  count_padding();
  while (!collections_.empty() && collections_.back().at / 1s >= at / 1s) collections_.pop_back();
  collections_.push_back({through, at});
  write_collection(changes_, collections_.back());
  if (collections_.size() > kMostCollections) thin_collections(at);
}

void Book::thin_collections(Duration now) {
  std::deque<Collection> kept{collections_.front()};
  // The batches of one that goes count as collected with the next.
  for (size_t i = 1; i + 1 < collections_.size(); ++i) {
    const Duration next = collections_[i + 1].at;
    if (next - kept.back().at > (now - next) / kPartOfAgeToThin) kept.push_back(collections_[i]);
  }
  kept.push_back(collections_.back());
  collections_ = std::move(kept);
}

void Book::set_forked(bool forked, ForkCount forks) {
  has_missed_fork_ = has_missed_fork_ && forked;
  forks = forks_.joined({std::min(forks.steps, kMaxSeq), std::min(forks.resolved_at, kMaxSeq)});
  if (forked_ == forked && forks_ == forks) return;
  forked_ = forked;
  forks_ = forks;
  write_forked(changes_);
}

bool Book::set_drop_list(const DropList& list) {
  if (list.version() <= drop_list_.version()) return false;
  drop_list_ = list;
  write_forked(changes_);
  return true;
}

void Book::set_doubted_after(uint64_t seq) {
  if (std::exchange(doubted_after_, seq) != seq) write_forked(changes_);
}

uint64_t Book::collected_by(Duration time) const {
  if (forked_) return 0;
  const auto later = std::ranges::upper_bound(collections_, time, {}, &Collection::at);
  return later == collections_.begin() ? 0 : std::prev(later)->seq;
}

uint64_t Book::last_forgettable() const {
  if (names_held_ || history_.size() == 0) return 0;
  if (is_remnant()) return collected();
  // The last name stays, so that the next batch can always be put after it.
  // So does one with no receipt yet for the vault, as in an inbox of version 1.
  return std::min({collected(), last() - 1, receipted()});
}

uint64_t Book::last_name_due(Duration time) const {
  return std::min(is_remnant() ? expired() : collected_by(time - names_longer()), last_forgettable());
}

bool Book::age(Duration bytes_collected_by, Duration names_collected_by) {
  const uint64_t due = collected_by(bytes_collected_by);
  expire(std::min(due, expired() + kMostExpiredAtOnce));
  const uint64_t through = std::min(last_name_due(names_collected_by), expired());
  const uint64_t base = history_.base().seq;
  if (through > base && !forget_through(std::min(through, base + kMostForgottenAtOnce))) return false;
  return expired() < due || history_.base().seq < through;
}

bool Book::locate_ageing(Duration bytes_collected_by, Duration names_collected_by,
                         std::vector<Stretch>& stretches) const {
  const uint64_t due = collected_by(bytes_collected_by);
  const uint64_t through = std::min(due, expired() + kMostExpiredAtOnce);
  history_.locate(expired(), through, stretches);
  const uint64_t base = history_.base().seq;
  const uint64_t names_due = std::min(last_name_due(names_collected_by), std::max(through, expired()));
  if (names_due > base)
    history_.locate(base, std::min(names_due, base + kMostForgottenAtOnce) + History::kProofReach, stretches);
  return through < due || names_due > base + kMostForgottenAtOnce;
}

bool Book::shed(uint64_t names_through) {
  if (collected() > expired() + kMostExpiredAtOnce) {
    expire(expired() + kMostExpiredAtOnce);
    return true;
  }
  return std::min(names_through, last_forgettable()) > history_.base().seq + kMostForgottenAtOnce &&
         forget_oldest(kMostForgottenAtOnce);
}

void Book::expire_oldest() {
  uint64_t seq = expired() + 1;
  while (seq < collected() && history_.sums(seq - 1, seq).held_bytes == 0)
    seq = std::min(history_.skip_names(seq) + 1, collected());
  expire(seq);
}

bool Book::forget_oldest(uint64_t count) {
  const uint64_t through = std::min(history_.base().seq + count, last_forgettable());
  if (through <= history_.base().seq) return false;
  expire(through);
  return forget_through(through);
}

bool Book::forget_through(uint64_t seq) {
  const Read<Checkpoint> through =
      last_that_stops_none(seq).and_then([this](uint64_t last) { return history_.checkpoint(last); });
  if (through && through->seq > history_.base().seq) forget(*through);
  return through && through->seq == seq;
}

Read<uint64_t> Book::last_that_stops_none(uint64_t through) const {
  // A batch can be stopped by one that was pending with it.
  const uint64_t latest = std::min(last(), through + kMaxPendingStoppable);
  if (label_format() < kStoppableLabels || receipted() >= latest) return through;
  RM_ASSIGN(const Stops stops, history_.stops(through));
  for (uint64_t seq = receipted() + 1; stops.last > history_.base().seq && seq <= latest; ++seq) {
    RM_ASSIGN(const EntryPtr entry, history_.at(seq));
    RM_ASSIGN(const uint64_t earlier, predecessor(entry->label));
    if (is_stopped(earlier)) through = std::min(through, earlier - 1);
  }
  return through;
}

void Book::expire(uint64_t through) {
  if (through <= expired()) return;
  write_seq(changes_, RecordKind::kExpire, through);
  const Sums sums = through == collected() ? Sums{.held_bytes = retained_.amount(), .disk_bytes = retained_disk_bytes_}
                                           : history_.sums(expired(), through);
  held_.set(held_.amount() - sums.held_bytes);
  retained_.set(retained_.amount() - sums.held_bytes);
  disk_bytes_ -= sums.disk_bytes;
  retained_disk_bytes_ -= sums.disk_bytes;
  count_padding();
  history_.expire(through);
}

void Book::forget(const Checkpoint& through) {
  announce_dropping(history_.base().seq, through.seq);
  write_cut(changes_, RecordKind::kForget, through);
  history_.forget_through(through);
  listed_.set(history_.size());
  while (!collections_.empty() && collections_.front().seq <= through.seq) collections_.pop_front();
}

}  // namespace relaymesh::custody
