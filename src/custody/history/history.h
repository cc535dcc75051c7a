#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/runtime.h"
#include "custody/history/slice.h"
#include "store/store.h"

namespace relaymesh::custody {

/// It keeps an archived entry's page in memory. For any other entry, it lasts until that is archived or removed.
using EntryPtr = std::shared_ptr<const Entry>;

/// A chain with its signed heads, of which only the newer part is in memory. The rest is *archived* in slices.
class History {
 public:
  /// How far past an entry its signed head lies, as a rule.
  static constexpr uint64_t kProofReach = 4 * kMostPageEntries;

  History(Shelf& shelf, const Checkpoint& base) : shelf_(&shelf), base_(base), expired_(base.seq), recent_(base) {}
  History(History&&) = default;
  /// Call `expire(last())` first, if it has bytes.
  History& operator=(History&&) = default;

  [[nodiscard]] Shelf& shelf() const { return *shelf_; }
  // base <= expired, archived <= last
  [[nodiscard]] const Checkpoint& base() const { return base_; }
  [[nodiscard]] uint64_t expired() const { return expired_; }
  [[nodiscard]] uint64_t archived() const { return recent_.base().seq; }
  [[nodiscard]] uint64_t last() const { return recent_.last(); }
  [[nodiscard]] uint64_t size() const { return last() - base_.seq; }
  [[nodiscard]] bool has(uint64_t seq) const { return seq > base_.seq && seq <= last(); }

  [[nodiscard]] Read<EntryPtr> at(uint64_t seq) const;
  /// For an entry that is not archived.
  [[nodiscard]] const Entry& recent(uint64_t seq) const { return recent_.at(seq); }
  [[nodiscard]] Read<BatchInfo> info(uint64_t seq) const;
  /// These three take the base's number too.
  [[nodiscard]] Read<Checkpoint> checkpoint(uint64_t seq) const;
  [[nodiscard]] Read<crypto::Digest> link(uint64_t seq) const;
  [[nodiscard]] Read<Head> head(uint64_t seq) const { return checkpoint(seq).map(&Checkpoint::head); }
  [[nodiscard]] Read<Stops> stops(uint64_t seq) const;
  /// Those in (after, through].
  [[nodiscard]] Read<StoppedRanges> stopped(uint64_t after, uint64_t through) const;
  /// The newest of any label that was appended to this object.
  [[nodiscard]] uint64_t appended_format() const { return appended_format_; }
  [[nodiscard]] uint64_t recent_detail_bytes() const { return recent_.detail_bytes(); }
  /// The checkpoints at `archived` and at `last`.
  [[nodiscard]] const Checkpoint& archive_end() const { return recent_.base(); }
  [[nodiscard]] Checkpoint end() const { return recent_.checkpoint(last()); }
  [[nodiscard]] Read<std::vector<ProofStep>> prove(uint64_t seq, uint64_t head) const;
  /// The newest entry with this id.
  [[nodiscard]] Read<std::optional<uint64_t>> find(std::string_view id) const;
  /// Of the entries in (after, through]. Their held bytes are right only if none has expired. They serve only to share
  /// out room, which a failed store has none of, so a page that cannot be read counts for nothing.
  [[nodiscard]] Sums sums(uint64_t after, uint64_t through) const;
  /// For an entry with no bytes: the same or a later one, with no bytes between them. It reads nothing.
  [[nodiscard]] uint64_t skip_names(uint64_t seq) const;
  /// Adds where those of them lie that would have to be read.
  void locate(uint64_t after, uint64_t through, std::vector<Stretch>& stretches) const;
  /// The same for `find`.
  void locate(std::string_view id, std::vector<Stretch>& stretches) const;

  /// For an archived entry: its page, and those before it in its slice. The latest first.
  [[nodiscard]] std::vector<PageInfo> pages_of_slice(uint64_t seq) const;

  /// The first at or after `seq`.
  [[nodiscard]] Read<std::optional<SignedHead>> head_over(uint64_t seq) const;
  /// The first for each number from `seq` on.
  [[nodiscard]] Read<std::vector<SignedHead>> heads_from(uint64_t seq, uint64_t through = kMaxSeq) const;
  /// Copies of those in (after, through].
  [[nodiscard]] Read<std::vector<Entry>> entries(uint64_t after, uint64_t through) const;
  /// The last at or before `seq`, which is not archived. Null if there is none.
  [[nodiscard]] const SignedHead* newest_head(uint64_t seq) const;

  const Entry& append(Label label, store::PayloadPtr payload = nullptr);
  /// Both are for an entry that is not archived.
  void attach(uint64_t seq, store::PayloadPtr payload) { recent_.at(seq).payload = std::move(payload); }
  void set_fate(uint64_t seq, Fate fate) { recent_.set_fate(seq, fate); }
  /// Not before the newest. Of those for one number, the first and the last are kept.
  void add_head(const SignedHead& head);
  /// How many of the newest heads were stored after this time, and could be dropped.
  [[nodiscard]] size_t heads_since(SigningTime time) const;
  void drop_newest_heads(size_t count);
  /// Lets go of the entries' bytes.
  void expire(uint64_t through);
  /// Each drops the entries on one side of one of its checkpoints. Those that are forgotten have no bytes.
  void forget_through(const Checkpoint& checkpoint);
  void keep_through(const Checkpoint& checkpoint);

  [[nodiscard]] Draft draft(uint64_t through, size_t page_entries, std::span<const Draft> earlier = {}) const {
    return draft_slice(recent_, heads_, through, page_entries, earlier);
  }
  /// Of entries that are not archived.
  [[nodiscard]] Bytes duplicate(uint64_t after, uint64_t through) const {
    return draft_duplicate(recent_, after, through);
  }
  /// Of the slices that end in (after, through].
  void drop_duplicates(uint64_t after, uint64_t through);
  void drop_lost_duplicates(const store::Segments& segments);
  /// The first that has later entries than these, and could have a duplicate but has none. Null if there is none.
  [[nodiscard]] const Slice* next_to_duplicate(uint64_t collected) const;
  /// Damage that this meets does not fail the store, since nobody has needed those names yet.
  void duplicate_next(uint64_t collected, store::Store& store);
  /// A draft is good while this lasts.
  [[nodiscard]] const Lifetime& drafts() const { return drafts_; }
  void drop_drafts() { drafts_.renew(); }
  /// Its slice is synced, and has its files.
  const Slice& archive(Draft draft);

  // For the journal.
  [[nodiscard]] const std::deque<Slice>& slices() const { return slices_; }
  [[nodiscard]] const std::deque<SignedHead>& recent_heads() const { return heads_; }
  /// Takes the slice in place of the entries that it has and so many heads, or else after all that there are. Its pages
  /// are not read, since a later record may drop it, and the disk then need not have it.
  bool replay_slice(Slice slice, size_t heads, const Checkpoint& end);
  /// Blocks. Follows the last record.
  Status load_slices(store::Disk& disk);

 private:
  using Pages = std::deque<PageInfo>;

  /// The first that ends at or after `seq`.
  [[nodiscard]] Pages::const_iterator page_at(uint64_t seq) const;
  [[nodiscard]] Read<std::shared_ptr<Page>> load(const PageInfo& info) const { return shelf_->page(info, expired_); }
  /// Those that may have the id, the latest first.
  [[nodiscard]] std::vector<const PageInfo*> pages_with(std::string_view id) const;
  [[nodiscard]] Read<std::shared_ptr<const Chain>> chain_with(uint64_t seq) const;
  void release(PageInfo& info);
  /// Takes the recent entries in (after, through] out of the index.
  void unlist(uint64_t after, uint64_t through);
  void drop_archived(uint64_t through, size_t heads);
  /// Returns whether they follow on from the pages before.
  bool add_pages(const Slice& slice, ByteView summary);
  void index_pages();

  Shelf* shelf_;
  Checkpoint base_;
  uint64_t expired_;

  std::deque<Slice> slices_;
  /// Empty while the journal is read.
  Pages pages_;
  /// The number of the first, as the index knows it.
  uint64_t first_page_ = 0;
  IdIndex index_;
  /// The last id that the pages were found to lack. A new batch's is asked for several times in a row.
  mutable std::string unknown_id_;
  /// Of the last pages, which the index does not have yet.
  std::vector<IdIndex::Item> unindexed_;
  uint64_t unindexed_pages_ = 0;

  Chain recent_;
  uint64_t appended_format_ = kPlainLabels;
  std::deque<SignedHead> heads_;
  /// The keys point into the recent entries.
  boost::unordered_flat_map<std::string_view, uint64_t, std::hash<std::string_view>> seq_by_id_;
  /// Neighbours' proofs end alike, and most steps cost a hash or more.
  struct LastProof {
    crypto::Digest head_link{};
    std::vector<Chain::Stop> way;
    /// For each stop, how many steps come before its own.
    std::vector<size_t> starts;
    std::vector<ProofStep> steps;
  };
  mutable LastProof last_proof_;
  /// So do their lists of stopped batches, which may take every page to make. This is the last list that was long.
  struct LastStopped {
    uint64_t after = 0;
    /// Where it ends. They stand for the whole list, so it is good for as long as the chain has them.
    Stops end;
    StoppedRanges ranges;
  };
  mutable LastStopped last_stopped_;
  Lifetime drafts_;
};

/// Each has that number, or starts there.
Read<bool> agree_at(uint64_t seq, const History& a, const History& b);

}  // namespace relaymesh::custody
