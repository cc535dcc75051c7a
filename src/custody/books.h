#pragma once

#include <boost/ptr_container/ptr_deque.hpp>

#include "custody/inbox/inbox_book.h"
#include "custody/outbox/outbox_book.h"
#include "store/store.h"

namespace relaymesh::custody {

/// Every book of one gateway: the state that its journal keeps.
class Books : public store::Journaled {
 public:
  /// Blocks. An empty directory gives books with no owner. `totals` may count other stores' books too. Stores that
  /// share their segments share `shared`, which is of those totals.
  static Result<std::unique_ptr<Books>> load(store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
                                             std::shared_ptr<BothTotals> totals = std::make_shared<BothTotals>(),
                                             std::shared_ptr<SharedBytes> shared = nullptr);

  /// The same without the archived names. Of an archived entry, such books can give nothing but its slice.
  static Result<std::unique_ptr<Books>> load_journal(
      store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
      std::shared_ptr<BothTotals> totals = std::make_shared<BothTotals>(),
      std::shared_ptr<SharedBytes> shared = nullptr);
  /// Records that rebuild, as one store, the picked books of these. All have one owner, and the same time.
  static Bytes snapshot_of(std::span<const Books* const> stores, const std::function<bool(const Book&)>& picks);

  Books(std::shared_ptr<store::Segments> segments, std::shared_ptr<BothTotals> totals,
        std::shared_ptr<SharedBytes> shared = nullptr);

  Shelf& shelf() { return shelf_; }
  [[nodiscard]] const Shelf& shelf() const { return shelf_; }
  [[nodiscard]] const std::string& owner() const { return owner_; }
  /// Comes before the first book is opened and the first snapshot is taken.
  void set_owner(std::string owner) { owner_ = std::move(owner); }
  [[nodiscard]] bool was_torn() const { return was_torn_; }
  /// What was wrong with one of the journal's files, which the other made good.
  [[nodiscard]] const std::optional<Error>& journal_damage() const { return journal_damage_; }
  /// As in `store::JournalContents`. `load` refuses such a store.
  [[nodiscard]] const std::optional<Error>& hidden_end() const { return hidden_end_; }

  /// Blocks. Surveys the segments, and has each book note what it has lost.
  Status survey(store::Disk& disk);
  /// The second half of that.
  void note_losses();
  /// The first segment that was found missing or short, unless nothing was lost with those.
  [[nodiscard]] const std::optional<Error>& loss() const { return loss_; }
  /// What the archived names and the vaults take of the segments.
  [[nodiscard]] uint64_t lasting_bytes() const;

  /// Opens it if it is new. The reference lasts.
  Book& book(const BookKey& key);
  OutboxBook& outbox(const PeerChannel& to) { return static_cast<OutboxBook&>(book({Side::kOutbox, to})); }
  InboxBook& inbox(const PeerChannel& from) { return static_cast<InboxBook&>(book({Side::kInbox, from})); }
  /// Where that book's chain begins.
  [[nodiscard]] Checkpoint start_of(const BookKey& key) const;
  /// Null if it was never opened.
  [[nodiscard]] const Book* find(const BookKey& key) const;
  [[nodiscard]] const boost::ptr_deque<Book>& all() const { return books_; }
  boost::ptr_deque<Book>& all() { return books_; }
  [[nodiscard]] const SharedBytes& shared_bytes() const { return *shared_bytes_; }
  [[nodiscard]] const Totals& totals(Side side) const { return totals_->at(static_cast<size_t>(side)); }

  /// How long gateways have run on this store, as far as it has been noted. Retention counts in this time, so
  /// no step of a clock can shorten it.
  [[nodiscard]] Duration clock() const { return clock_; }
  /// For how long after its collection every name has been kept, given the present setting, which may have been raised.
  [[nodiscard]] Duration names_kept_for(Duration now, Duration setting) const;
  /// An earlier release did not record its setting, which may have been lower. Its store claims only what it shows.
  void infer_names_kept_for(WallTime now);
  /// Before it is opened.
  void advance_clock(Duration to) { clock_at_start_ = clock_ = std::max(clock_, to); }
  void copy_clock(const Books& other) {
    clock_ = other.clock_;
    names_kept_for_ = other.names_kept_for_;
  }
  /// The books of all channels of this one's session, itself included.
  [[nodiscard]] std::vector<const Book*> session_of(const Book& book) const;
  /// Notes the time, and lets go of what has been kept long enough. Returns whether more is due at once.
  bool age(Duration now, Duration retention, Duration name_retention);

  Bytes take_changes() override { return std::exchange(changes_, {}).take(); }
  [[nodiscard]] Bytes snapshot() const override;
  [[nodiscard]] uint64_t rough_snapshot_bytes() const override;
  [[nodiscard]] std::span<const store::Extent> unproven_chunks() const override { return unproven_chunks_; }

 private:
  void replay(RecordKind kind, RecordReader record);

  Shelf shelf_;
  std::string owner_;
  bool was_torn_ = false;
  Extents unproven_chunks_;
  std::optional<Error> journal_damage_;
  std::optional<Error> hidden_end_;
  std::optional<Error> loss_;
  Duration clock_{};
  /// As of `clock_`. Nothing in a new store, or an earlier release's that has forgotten no name.
  std::optional<Duration> names_kept_for_;
  Duration clock_at_start_{};
  Writer changes_;
  std::shared_ptr<BothTotals> totals_;
  std::shared_ptr<SharedBytes> shared_bytes_;
  boost::ptr_deque<Book> books_;
  std::map<BookKey, Book*> by_key_;
};

}  // namespace relaymesh::custody
