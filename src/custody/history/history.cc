#include "custody/history/history.h"

#include "store/journal.h"

namespace relaymesh::custody {
namespace {

void add_sums(Sums& sums, const Chain& chain, uint64_t after, uint64_t through) {
  for (uint64_t seq = std::max(after, chain.base().seq) + 1; seq <= std::min(through, chain.last()); ++seq) {
    const Entry& entry = chain.at(seq);
    sums.bytes += entry.label.bytes;
    sums.extra_bytes += extra_bytes_of(entry.label.details.more.size());
    if (!entry.payload) continue;
    sums.held_bytes += entry.label.bytes;
    sums.disk_bytes += store::disk_bytes_of(entry.payload->extents());
  }
}

void drop_bytes(Chain& chain, uint64_t after, uint64_t through) {
  for (uint64_t seq = std::max(after, chain.base().seq) + 1; seq <= std::min(through, chain.last()); ++seq) {
    chain.at(seq).payload.reset();
  }
}

}  // namespace

History::Pages::const_iterator History::page_at(uint64_t seq) const {
  return seq > archived() ? pages_.end() : std::ranges::lower_bound(pages_, seq, {}, &PageInfo::last);
}

Read<std::shared_ptr<const Chain>> History::chain_with(uint64_t seq) const {
  RM_CHECK(has(seq));
  if (seq > archived()) return std::shared_ptr<const Chain>(std::shared_ptr<void>(), &recent_);
  RM_ASSIGN(const std::shared_ptr<Page> page, load(*page_at(seq)));
  return std::shared_ptr<const Chain>(page, &page->chain);
}

Read<EntryPtr> History::at(uint64_t seq) const {
  RM_ASSIGN(const auto chain, chain_with(seq));
  return EntryPtr(chain, &chain->at(seq));
}

Read<BatchInfo> History::info(uint64_t seq) const {
  RM_ASSIGN(const EntryPtr entry, at(seq));
  return entry->info(seq);
}

Read<std::vector<Entry>> History::entries(uint64_t after, uint64_t through) const {
  std::vector<Entry> entries;
  for (uint64_t seq = after + 1; seq <= through; ++seq) {
    RM_ASSIGN(const EntryPtr entry, at(seq));
    entries.push_back(*entry);
  }
  return entries;
}

Read<Checkpoint> History::checkpoint(uint64_t seq) const {
  if (seq == base_.seq) return base_;
  if (seq == archived()) return archive_end();
  RM_ASSIGN(const auto chain, chain_with(seq));
  return chain->checkpoint(seq);
}

Read<crypto::Digest> History::link(uint64_t seq) const {
  if (seq > archived()) return recent_.link(seq);
  RM_ASSIGN(const Checkpoint found, checkpoint(seq));
  return found.links[0];
}

Read<Stops> History::stops(uint64_t seq) const {
  if (seq == base_.seq) return base_.stops;
  // A chain that has had none reads nothing for this.
  if (seq >= archived() || archive_end().stops.last <= seq) return recent_.stops(seq);
  RM_ASSIGN(const auto chain, chain_with(seq));
  return chain->stops(seq);
}

Read<StoppedRanges> History::stopped(uint64_t after, uint64_t through) const {
  constexpr uint64_t kLongWay = 4096;
  RM_ASSIGN(const Stops latest, stops(std::max(through, base_.seq)));
  const uint64_t start = after;
  const bool is_long = after + kLongWay < latest.last;
  StoppedRanges ranges;
  if (const LastStopped& known = last_stopped_; is_long && known.after <= after && after < known.end.last &&
                                                has(known.end.last) && stops(known.end.last) == known.end) {
    ranges = clip(known.ranges, after, latest.last);
    if (latest.last <= known.end.last) return ranges;
    after = known.end.last;
  }
  while (after < latest.last && after < through) {
    RM_ASSIGN(const auto chain, chain_with(after + 1));
    const uint64_t end = std::min(latest.last, after < archived() ? page_at(after + 1)->last() : last());
    for (const StoppedRange& range : chain->stopped(std::exchange(after, end), end)) extend(ranges, range);
  }
  if (is_long) last_stopped_ = {start, latest, ranges};
  return ranges;
}

Read<std::vector<ProofStep>> History::prove(uint64_t seq, uint64_t head) const {
  LastProof proof{.way = Chain::way(seq, head)};
  RM_ASSIGN(proof.head_link, link(head));
  const LastProof& last = last_proof_;
  const size_t shared =
      last.head_link != proof.head_link
          ? 0
          : std::mismatch(proof.way.rbegin(), proof.way.rend(), last.way.rbegin(), last.way.rend()).first -
                proof.way.rbegin();
  proof.starts.reserve(proof.way.size());
  proof.steps.reserve(proof.way.size() + 2 * kChainLevels);
  for (const Chain::Stop& stop : std::span(proof.way).first(proof.way.size() - shared)) {
    RM_ASSIGN(const auto chain, chain_with(stop.seq));
    proof.starts.push_back(proof.steps.size());
    chain->add_steps(stop, proof.steps);
  }
  if (const std::span<const size_t> starts = std::span(last.starts).last(shared); shared > 0) {
    for (const size_t start : starts) proof.starts.push_back(proof.steps.size() + start - starts.front());
    proof.steps.insert(proof.steps.end(), last.steps.begin() + starts.front(), last.steps.end());
  }
  last_proof_ = std::move(proof);
  return last_proof_.steps;
}

std::vector<const PageInfo*> History::pages_with(std::string_view id) const {
  std::vector<const PageInfo*> pages;
  if (pages_.empty() || id == unknown_id_) return pages;
  for (const uint64_t number : index_.pages_with(IdIndex::key_of(id))) {
    if (number >= first_page_ && number - first_page_ < pages_.size()) pages.push_back(&pages_[number - first_page_]);
  }
  if (pages.empty()) unknown_id_ = id;
  return pages;
}

Read<std::optional<uint64_t>> History::find(std::string_view id) const {
  if (const auto found = seq_by_id_.find(id); found != seq_by_id_.end()) return found->second;
  for (const PageInfo* info : pages_with(id)) {
    RM_ASSIGN(const std::shared_ptr<Page> page, load(*info));
    for (uint64_t seq = info->last(); seq > std::max(info->after, base_.seq); --seq) {
      if (page->chain.at(seq).label.id == id) return seq;
    }
  }
  unknown_id_ = id;
  return std::nullopt;
}

void History::locate(std::string_view id, std::vector<Stretch>& stretches) const {
  if (id.empty() || seq_by_id_.contains(id)) return;
  for (const PageInfo* info : pages_with(id)) locate(info->after, info->last() + kProofReach, stretches);
}

Sums History::sums(uint64_t after, uint64_t through) const {
  Sums sums;
  if (after >= through) return sums;
  for (auto page = page_at(after + 1); page != pages_.end() && page->after < through; ++page) {
    if (page->after >= after && page->last() <= through && page->kept == page->entries) {
      sums.bytes += page->sums.bytes;
      sums.held_bytes += page->sums.held_bytes;
      sums.disk_bytes += page->sums.disk_bytes;
      sums.extra_bytes += page->sums.extra_bytes;
    } else if (const auto loaded = load(*page)) {
      const uint64_t extra_before = sums.extra_bytes;
      add_sums(sums, (*loaded)->chain, after, std::min(through, page->last()));
      if (page->sums.extra_bytes == 0) sums.extra_bytes = extra_before;
    }
  }
  add_sums(sums, recent_, after, through);
  return sums;
}

uint64_t History::skip_names(uint64_t seq) const {
  // The last such page may end in empty batches, which count no bytes either.
  for (auto page = page_at(seq); page != pages_.end() && page->sums.bytes > 0 && page->sums.held_bytes == 0; ++page)
    seq = std::max(seq, page->after);
  return seq;
}

void History::locate(uint64_t after, uint64_t through, std::vector<Stretch>& stretches) const {
  for (auto page = page_at(after + 1); after < through && page != pages_.end() && page->after < through; ++page) {
    if (!page->cached.expired()) continue;
    std::ranges::move(stretches_of(*page->slice, page->offset, page->size), std::back_inserter(stretches));
  }
}

std::vector<PageInfo> History::pages_of_slice(uint64_t seq) const {
  const auto last = std::make_reverse_iterator(std::next(page_at(seq)));
  return {last, std::find_if(last, pages_.rend(), [&](const PageInfo& page) { return page.slice != last->slice; })};
}

Read<std::optional<SignedHead>> History::head_over(uint64_t seq) const {
  // A head lies in its own entry's page, or in a later one if it came after that was archived.
  const bool is_recent = !heads_.empty() && heads_.front().seq < seq;
  for (auto page = page_at(seq); !is_recent && page != pages_.end(); ++page) {
    if (page->last_head < seq) continue;
    RM_ASSIGN(const std::shared_ptr<Page> loaded, load(*page));
    const std::vector<SignedHead>& heads = loaded->heads;
    const auto head = std::ranges::lower_bound(heads, seq, {}, &SignedHead::seq);
    if (head != heads.end() && head->seq <= page->last()) return *head;
  }
  const auto head = std::ranges::lower_bound(heads_, seq, {}, &SignedHead::seq);
  return head != heads_.end() ? std::optional(*head) : std::nullopt;
}

Read<std::vector<SignedHead>> History::heads_from(uint64_t seq, uint64_t through) const {
  std::vector<SignedHead> heads;
  for (; seq <= through; seq = heads.back().seq + 1) {
    RM_ASSIGN(const std::optional<SignedHead> head, head_over(seq));
    if (!head || head->seq > through) break;
    heads.push_back(*head);
  }
  return heads;
}

const SignedHead* History::newest_head(uint64_t seq) const {
  const auto later = std::ranges::upper_bound(heads_, seq, {}, &SignedHead::seq);
  return later != heads_.begin() ? &*std::prev(later) : nullptr;
}

const Entry& History::append(Label label, store::PayloadPtr payload) {
  appended_format_ = std::max(appended_format_, label.details.format());
  Entry& entry = recent_.append(std::move(label));
  entry.payload = std::move(payload);
  // A receiver may remember a name that its sender forgot and used again. The newer use counts.
  while (!seq_by_id_.emplace(entry.label.id, last()).second) seq_by_id_.erase(entry.label.id);
  return entry;
}

void History::add_head(const SignedHead& head) {
  if (heads_.size() >= 2 && heads_.end()[-2].seq == head.seq) heads_.pop_back();
  heads_.push_back(head);
}

size_t History::heads_since(SigningTime time) const {
  // The one that an archiving left in memory stays.
  const size_t most = heads_.size() - std::min<size_t>(heads_.size(), slices_.empty() ? 0 : 1);
  size_t count = 0;
  while (count < most && heads_[heads_.size() - 1 - count].stored.time > time) ++count;
  return count;
}

void History::drop_newest_heads(size_t count) {
  heads_.resize(heads_.size() - count);
  drop_drafts();
}

void History::release(PageInfo& info) {
  if (info.holds && info.sums.held_bytes > 0) {
    for (const store::Extent& range : shelf_->ranges(info).value_or(Extents())) shelf_->segments()->release(range);
  }
  info.holds = false;
  if (const std::shared_ptr<Page> page = info.cached.lock()) drop_bytes(page->chain, 0, kMaxSeq);
}

void History::expire(uint64_t through) {
  if (through <= expired_) return;
  for (auto page = pages_.begin() + (page_at(expired_ + 1) - pages_.begin()); page != pages_.end(); ++page) {
    if (page->last() > through) {
      if (const std::shared_ptr<Page> cached = page->cached.lock()) drop_bytes(cached->chain, expired_, through);
      break;
    }
    release(*page);
  }
  drop_bytes(recent_, expired_, through);
  expired_ = through;
}

void History::unlist(uint64_t after, uint64_t through) {
  for (uint64_t seq = after + 1; seq <= through; ++seq) {
    const auto listed = seq_by_id_.find(recent_.at(seq).label.id);
    if (listed != seq_by_id_.end() && listed->second == seq) seq_by_id_.erase(listed);
  }
}

void History::drop_archived(uint64_t through, size_t heads) {
  unlist(archived(), through);
  recent_.forget_through(through);
  heads_.erase(heads_.begin(), heads_.begin() + heads);
  drop_drafts();
}

void History::forget_through(const Checkpoint& checkpoint) {
  const uint64_t seq = checkpoint.seq;
  expire(seq);
  base_ = checkpoint;
  for (; !pages_.empty() && pages_.front().last() <= seq; ++first_page_) pages_.pop_front();
  index_.drop_before(first_page_);
  while (!slices_.empty() && slices_.front().last <= seq) slices_.pop_front();
  const size_t heads = std::ranges::lower_bound(heads_, seq, {}, &SignedHead::seq) - heads_.begin();
  if (seq > archived() || heads > 0) drop_archived(std::max(seq, archived()), heads);
}

void History::keep_through(const Checkpoint& checkpoint) {
  const uint64_t seq = checkpoint.seq;
  drop_drafts();
  while (!heads_.empty() && heads_.back().seq > seq) heads_.pop_back();
  unlist(std::max(seq, archived()), last());
  if (seq >= archived()) {
    recent_.keep_through(seq);
  } else {
    for (; !pages_.empty() && std::max(pages_.back().after, base_.seq) >= seq; pages_.pop_back())
      release(pages_.back());
    if (!pages_.empty()) pages_.back().kept = seq - pages_.back().after;
    if (!pages_.empty() && seq <= expired_) release(pages_.back());
    while (!slices_.empty() && (slices_.size() >= 2 ? slices_.end()[-2].last : base_.seq) >= seq) slices_.pop_back();
    if (!slices_.empty()) slices_.back().last = seq;
    recent_ = Chain(checkpoint);
  }
  expired_ = std::min(expired_, seq);
}

const Slice& History::archive(Draft draft) {
  const Slice& slice = slices_.emplace_back(std::move(draft.slice));
  RM_CHECK(add_pages(slice, draft.bytes.view().last(slice.summary_bytes)));
  index_pages();
  drop_archived(slice.last, draft.heads);
  return slice;
}

void History::drop_duplicates(uint64_t after, uint64_t through) {
  auto slice = std::ranges::upper_bound(slices_, after, {}, &Slice::last);
  for (; slice != slices_.end() && slice->last <= through; ++slice) slice->duplicate.reset();
}

void History::drop_lost_duplicates(const store::Segments& segments) {
  for (Slice& slice : slices_) {
    if (slice.duplicate && segments.has_lost(slice.duplicate->extents())) slice.duplicate.reset();
  }
}

const Slice* History::next_to_duplicate(uint64_t collected) const {
  const auto found = std::find_if(std::ranges::upper_bound(slices_, collected, {}, &Slice::last), slices_.end(),
                                  [](const Slice& slice) { return !slice.duplicate && !slice.is_damaged; });
  return found != slices_.end() ? &*found : nullptr;
}

void History::duplicate_next(uint64_t collected, store::Store& store) {
  const Slice* next = next_to_duplicate(collected);
  if (next == nullptr) return;
  const auto slice = std::ranges::lower_bound(slices_, next->last, {}, &Slice::last);
  const uint64_t after = slice == slices_.begin() ? collected : std::max(collected, std::prev(slice)->last);
  Shelf unheeded(shelf_->segments());
  Chain entries(Checkpoint{.seq = after});
  for (auto info = page_at(after + 1); entries.last() < slice->last; ++info) {
    const Read<std::shared_ptr<Page>> page = unheeded.page(*info, expired_);
    slice->is_damaged = !page;
    if (!page) return;
    if (entries.last() == after) entries = Chain((*page)->chain.checkpoint(after));
    while (entries.last() < info->last()) {
      const Entry& entry = (*page)->chain.at(entries.last() + 1);
      entries.append(entry.label).payload = entry.payload;
    }
  }
  slice->duplicate = store.put_duplicate(Buffer::copy_of(draft_duplicate(entries, after, slice->last)));
}

bool History::replay_slice(Slice slice, size_t heads, const Checkpoint& end) {
  if (slice.last <= archived() || heads > heads_.size() || (slice.last > last() && recent_.size() > 0)) return false;
  if (slice.last <= last()) {
    drop_archived(slice.last, heads);
  } else {
    recent_ = Chain({.seq = slice.last, .links = end.links, .stops = end.stops});
  }
  slices_.push_back(std::move(slice));
  return true;
}

bool History::add_pages(const Slice& slice, ByteView summary) {
  for (PageSummary& page : parse_summary(summary).value_or(std::vector<PageSummary>())) {
    PageInfo& info = page.info;
    if (info.after >= slice.last || info.last() <= base_.seq) continue;
    if (pages_.empty() ? info.after > base_.seq : info.after != pages_.back().last()) return false;
    info.kept = std::min(info.last(), slice.last) - info.after;
    info.slice = &slice;
    info.holds = info.last() > expired_;
    for (const store::Extent& range : info.holds ? page.ranges : Extents()) shelf_->segments()->hold(range);
    for (const uint64_t key : page.keys) unindexed_.push_back({key, unindexed_pages_});
    pages_.push_back(std::move(info));
    if (++unindexed_pages_ == IdIndex::kMostPagesInRun) index_pages();
  }
  return !pages_.empty() && pages_.back().last() == slice.last;
}

void History::index_pages() {
  unknown_id_.clear();
  const uint64_t pages = std::exchange(unindexed_pages_, 0);
  index_.add(first_page_ + pages_.size() - pages, pages, std::exchange(unindexed_, {}));
}

Status History::load_slices(store::Disk& disk) {
  const auto load_slice = [&](Slice& slice) -> Status {
    RM_TRY(
        shelf_->open_files(slice, [&](uint64_t segment) { return disk.open_to_read(store::segment_name(segment)); }));
    RM_ASSIGN(const Bytes summary,
              Shelf::read(slice, slice.bytes - slice.summary_bytes, slice.summary_bytes, slice.summary_checksum));
    if (!add_pages(slice, summary)) return fail("the names through batch {} make no sense", slice.last);
    return {};
  };
  for (Slice& slice : slices_) {
    if (const Status loaded = load_slice(slice); !loaded)
      return fail("{}. {}", loaded.error().message, store::kDamageAdvice);
  }
  index_pages();
  return {};
}

Read<bool> agree_at(uint64_t seq, const History& a, const History& b) {
  RM_ASSIGN(const crypto::Digest in_a, a.link(seq));
  RM_ASSIGN(const crypto::Digest in_b, b.link(seq));
  return in_a == in_b;
}

}  // namespace relaymesh::custody
