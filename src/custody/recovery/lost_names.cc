#include "custody/recovery/lost_names.h"

namespace relaymesh::custody {
namespace {

/// The least run of a book's entries that has all those whose names cannot be read.
struct Gap {
  Checkpoint before;
  uint64_t last = 0;
  /// All that follow it, from the last collected one on.
  std::vector<Entry> later;
};

/// For a book whose slices are not yet loaded.
class GapFinder {
 public:
  explicit GapFinder(const Book& book) : book_(book), sound_(book.chain().base()), seen_(sound_.seq) {}

  /// Fails only in a shortage.
  Result<std::optional<Gap>> run(store::Disk& disk) {
    for (Slice slice : book_.chain().slices()) {
      const store::DiskResult<std::vector<PageSummary>> pages = book_.chain().shelf().open_pages(disk, slice);
      if (!pages && pages.error().is_shortage) return tl::unexpected<Error>(pages.error());
      for (const PageSummary& page : pages.value_or(std::vector<PageSummary>()))
        take_page(page.info, std::min(page.info.after + page.info.entries, slice.last));
      lose_through(slice.last);
    }
    while (seen_ < book_.last()) take_next(book_.chain().recent(seen_ + 1));
    return std::move(gap_);
  }

 private:
  void take_page(const PageInfo& info, uint64_t through) {
    if (through <= seen_ || info.after > seen_) return;
    const auto page = book_.chain().shelf().page(info, book_.collected());
    if (!page) return lose_through(through);
    if (!gap_) sound_ = (*page)->chain.checkpoint(through);
    while (seen_ < through) take_next((*page)->chain.at(seen_ + 1));
  }

  void take_next(const Entry& entry) {
    if (++seen_ >= book_.collected() && gap_ && book_.side() == Side::kOutbox) gap_->later.push_back(entry);
  }

  void lose_through(uint64_t seq) {
    if (seq <= seen_) return;
    seen_ = seq;
    gap_ = {sound_, seq};
  }

  const Book& book_;
  Checkpoint sound_;
  uint64_t seen_;
  std::optional<Gap> gap_;
};

void go_back(InboxBook& book, const Gap& gap) {
  if (!book.is_remnant() && book.collected() > gap.before.seq && book.collected_ahead() == 0)
    book.set_collected_ahead(book.collected(), {book.last(), book.chain().end().links[0]});
  book.drop_part();
  book.truncate(gap.before);
}

void go_back(OutboxBook& book, Gap& gap) {
  // Otherwise they might pass a lost batch that was never delivered.
  if (book.receipted() <= gap.last) gap.later.clear();
  // A peer that has this one has all before it. At any other, its lack of bytes stops the session.
  if (!gap.later.empty()) gap.later.front().payload = nullptr;
  book.truncate(gap.before);
  for (Entry& entry : gap.later) book.append(std::move(entry.label), std::move(entry.payload));
  // An epoch has one chain, and this is now another.
  if (book.epoch()) book.set_epoch({}, 0);
}

}  // namespace

Result<std::unique_ptr<Books>> load_without_lost_names(store::Disk& disk,
                                                       const std::shared_ptr<store::Segments>& segments) {
  RM_ASSIGN(std::unique_ptr<Books> books, Books::load_journal(disk, segments));
  for (Book& book : books->all()) {
    RM_ASSIGN(std::optional<Gap> gap, GapFinder(book).run(disk));
    if (gap && book.side() == Side::kInbox) go_back(dynamic_cast<InboxBook&>(book), *gap);
    if (gap && book.side() == Side::kOutbox) go_back(dynamic_cast<OutboxBook&>(book), *gap);
    RM_TRY(book.load_slices(disk));
  }
  return books;
}

}  // namespace relaymesh::custody
