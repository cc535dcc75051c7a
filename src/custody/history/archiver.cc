#include "custody/history/archiver.h"

namespace relaymesh::custody {
namespace {

/// A book with a smaller part of the names in memory would make slices too small to be worth their records.
constexpr uint64_t kMostBooksWorthTending = 256;
constexpr uint64_t kMostSlicesBehind = 4;
/// A process's stores share the first, and each has at least the second.
constexpr uint64_t kSlackWeight = 96 * 1024;
constexpr uint64_t kLeastSlackWeight = 32 * 1024;
/// Beyond this part of the slack, a round waits for no tick and may have several slices.
constexpr uint64_t kPartOfSlackToHurry = 4;
/// A review looks at every book.
constexpr Duration kReviewInterval = 50ms;
constexpr uint64_t kMostAsksBetweenReviews = 1024;

uint64_t weight_in_memory(const Book& book) {
  return weight_of_names(book.last() - book.chain().archived(), book.chain().recent_detail_bytes());
}

uint64_t weight_in_memory(const std::vector<Book*>& books) {
  uint64_t weight = 0;
  for (const Book* book : books) weight += weight_in_memory(*book);
  return weight;
}

}  // namespace

bool Archiver::may_write() const { return context_.check_disk() && !context_.store->is_full(); }

size_t Archiver::page_entries() const {
  return std::clamp<size_t>(context_.options.recent_names / 4, 2, kMostPageEntries);
}

uint64_t Archiver::slack() const { return std::max(kSlackWeight / context_.budgets().stores, kLeastSlackWeight); }

uint64_t Archiver::next_slice_end(const Book& book, uint64_t after) const {
  // The newest are the likeliest to be asked for.
  const uint64_t names = book.last() - book.chain().archived();
  const uint64_t wanted = std::min(book.last() - names / 4, after + slice_entries());
  // One whose bytes are being fetched back waits until a whole slice has them.
  return wanted > after && book.last_archivable(wanted) >= wanted ? wanted : 0;
}

void Archiver::tend_books() {
  review(0);
  for (const Task& task : std::exchange(waiting_, {})) task();
}

bool Archiver::holds_back(const Book& book) {
  if (++unreviewed_asks_ >= kMostAsksBetweenReviews || context_.runtime.now() >= next_review_)
    review(slack() / kPartOfSlackToHurry);
  return held_.contains(&book) && context_.check_disk();
}

void Archiver::review(uint64_t tolerated) {
  next_review_ = context_.runtime.now() + kReviewInterval;
  unreviewed_asks_ = 0;
  const uint64_t least_worth_tending = context_.options.recent_names / kMostBooksWorthTending;
  const uint64_t allowance = context_.options.recent_names / context_.budgets().stores;
  uint64_t total = 0;
  std::vector<Book*> books;
  for (Book& book : context_.books->all()) {
    total += weight_in_memory(book);
    if (weight_in_memory(book) > least_worth_tending) books.push_back(&book);
  }
  if (total <= allowance + tolerated || !may_write()) return;
  const uint64_t hurried = allowance + slack() / kPartOfSlackToHurry;
  // As a rule there is no need to look at the entries of every book.
  if (weight_in_memory(books) > hurried)
    std::erase_if(books, [this](const Book* book) { return next_slice_end(*book, book->chain().archived()) == 0; });
  const uint64_t archivable = weight_in_memory(books);
  if (round_.empty()) {
    std::ranges::stable_sort(books, std::greater(), [](const Book* book) { return weight_in_memory(*book); });
    start_round(books, std::min(less(archivable, hurried), slack()) / 2);
  }
  const uint64_t most = allowance + slack();
  for (const Book* book : books) {
    if (archivable > most && weight_in_memory(*book) > most / books.size()) held_.insert(book);
  }
}

void Archiver::start_round(const std::vector<Book*>& books, uint64_t weight) {
  uint64_t drafted = 0;
  for (Book* book : books) {
    uint64_t after = book->chain().archived();
    uint64_t through = next_slice_end(*book, after);
    if (through == 0) continue;
    Slices& slices = add_to_round(book->chain(), [book](Draft draft) { book->archive(std::move(draft)); });
    while (through > 0) {
      add_draft(slices, book->chain(), book->collected(), through);
      const Slice& slice = slices.drafts.back().slice;
      drafted += weight_of_names(slice.last - std::exchange(after, slice.last), slice.bytes);
      if (drafted > weight) return commit_round();
      through = next_slice_end(*book, after);
    }
  }
  if (!round_.empty()) commit_round();
}

void Archiver::tend(History& history, uint64_t through) {
  through = std::min(through, history.last());
  if (!round_.empty() || !may_write() || through < history.archived() + slice_entries()) return;
  Slices& slices = add_to_round(history, [&history](Draft draft) { history.archive(std::move(draft)); });
  add_draft(slices, history, through, through);
  commit_round();
}

bool Archiver::is_behind(const History& history, uint64_t through) const {
  return !round_.empty() &&
         std::min(through, history.last()) > history.archived() + kMostSlicesBehind * slice_entries();
}

bool Archiver::is_behind(const Book& book) const {
  return !context_.store->is_full() &&
         book.last() - book.chain().archived() > context_.options.recent_names + kMostSlicesBehind * slice_entries();
}

Archiver::Slices& Archiver::add_to_round(const History& history, std::function<void(Draft)> archive) {
  Slices& slices = round_.emplace_back(Slices{.archive = std::move(archive)});
  slices.commit = history.drafts().guard([&slices] {
    for (Draft& draft : slices.drafts) slices.archive(std::move(draft));
  });
  return slices;
}

void Archiver::add_draft(Slices& slices, const History& history, uint64_t collected, uint64_t through) {
  store::Store& store = *context_.store;
  const uint64_t after = slices.drafts.empty() ? history.archived() : slices.drafts.back().slice.last;
  Draft& draft = slices.drafts.emplace_back(history.draft(through, page_entries(), slices.drafts));
  draft.slice.payload = store.put_lasting(draft.bytes);
  if (collected < draft.slice.last && !context_.options.is_member) {
    const Bytes duplicate = history.duplicate(std::max(collected, after), draft.slice.last);
    draft.slice.duplicate = store.put_duplicate(Buffer::copy_of(duplicate));
  }
}

void Archiver::commit_round() {
  const auto files = std::make_shared<std::map<uint64_t, store::FilePtr>>();
  for (const Slices& slices : round_) {
    for (const Draft& draft : slices.drafts) {
      for (const store::Extent& extent : draft.slice.payload->extents()) (*files)[extent.segment];
    }
  }
  const auto open_files = [files, disk = context_.store->disk()]() -> store::DiskStatus {
    for (auto& [segment, file] : *files) {
      RM_ASSIGN(file, disk->open_to_read(store::segment_name(segment)));
    }
    return {};
  };
  const auto commit = [this, files] {
    const auto file_of = [&](uint64_t segment) { return files->at(segment); };
    for (Slices& slices : round_) {
      for (Draft& draft : slices.drafts) RM_CHECK(context_.books->shelf().open_files(draft.slice, file_of));
      slices.commit();
    }
  };
  context_.store->when_durable(lifetime_.guard([this, open_files, commit] {
    if (context_.failed()) return finish();
    context_.store->run_read(open_files, lifetime_.guard([this, commit](bool opened) {
      if (opened && !context_.failed()) commit();
      finish();
    }));
  }));
}

void Archiver::finish() {
  round_.clear();
  held_.clear();
  const Task on_idle = on_idle_;
  on_idle();
}

}  // namespace relaymesh::custody
