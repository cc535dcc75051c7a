#include "custody/history/archiver.h"

namespace relaymesh::custody {
namespace {

/// A book with a smaller part of the names in memory would make slices too small to be worth their records.
constexpr uint64_t kMostBooksWorthTending = 256;
constexpr uint64_t kMostSlicesBehind = 4;

uint64_t recent_names(const Book& book) { return book.last() - book.chain().archived(); }

/// What they take of the memory, counted in names with no properties.
uint64_t weight_in_memory(const Book& book) {
  constexpr uint64_t kPlainNameBytes = 300;
  return recent_names(book) + book.chain().recent_detail_bytes() / kPlainNameBytes;
}

}  // namespace

bool Archiver::may_start() const { return !draft_ && context_.check_disk() && !context_.store->is_full(); }

size_t Archiver::page_entries() const {
  return std::clamp<size_t>(context_.options.recent_names / 4, 2, kMostPageEntries);
}

void Archiver::tend_books() {
  const uint64_t most = context_.options.recent_names;
  uint64_t total = 0;
  std::vector<Book*> books;
  for (Book& book : context_.books->all()) {
    total += weight_in_memory(book);
    if (weight_in_memory(book) > most / kMostBooksWorthTending) books.push_back(&book);
  }
  if (!may_start() || total <= most / context_.budgets().stores) return;
  std::ranges::stable_sort(books, std::greater(), [](const Book* book) { return weight_in_memory(*book); });
  for (Book* book : books) {
    // The newest are the likeliest to be asked for.
    const uint64_t wanted = std::min(recent_names(*book) - recent_names(*book) / 4, slice_entries());
    const uint64_t first = book->chain().archived();
    const uint64_t through = book->last_archivable(first + wanted);
    // One whose bytes are being fetched back waits until a whole slice has them.
    if (through < first + wanted) continue;
    return start(book->chain(), book->collected(), through, [book](Draft draft) { book->archive(std::move(draft)); });
  }
}

void Archiver::tend(History& history, uint64_t through) {
  through = std::min(through, history.last());
  if (!may_start() || through < history.archived() + slice_entries()) return;
  start(history, through, through, [&history](Draft draft) { history.archive(std::move(draft)); });
}

bool Archiver::is_behind(const History& history, uint64_t through) const {
  return draft_ && std::min(through, history.last()) > history.archived() + kMostSlicesBehind * slice_entries();
}

bool Archiver::is_behind(const Book& book) const {
  return !context_.store->is_full() &&
         recent_names(book) > context_.options.recent_names + kMostSlicesBehind * slice_entries();
}

void Archiver::start(const History& history, uint64_t collected, uint64_t through, std::function<void(Draft)> archive) {
  store::Store& store = *context_.store;
  Draft& draft = draft_.emplace(history.draft(through, page_entries()));
  draft.slice.payload = store.put_lasting(draft.bytes);
  if (collected < draft.slice.last && !context_.options.is_member) {
    const Bytes duplicate = history.duplicate(std::max(collected, history.archived()), draft.slice.last);
    draft.slice.duplicate = store.put_duplicate(Buffer::copy_of(duplicate));
  }

  const auto files = std::make_shared<std::map<uint64_t, store::FilePtr>>();
  for (const store::Extent& extent : draft.slice.payload->extents()) (*files)[extent.segment];
  const auto open_files = [files, disk = store.disk()]() -> store::DiskStatus {
    for (auto& [segment, file] : *files) {
      RM_ASSIGN(file, disk->open_to_read(store::segment_name(segment)));
    }
    return {};
  };
  const Task commit = history.drafts().guard([this, &draft, files, archive = std::move(archive)] {
    RM_CHECK(context_.books->shelf().open_files(draft.slice, [&](uint64_t segment) { return files->at(segment); }));
    archive(std::move(draft));
  });
  store.when_durable(lifetime_.guard([this, open_files, commit] {
    if (context_.failed()) return finish();
    context_.store->run_read(open_files, lifetime_.guard([this, commit](bool opened) {
      if (opened && !context_.failed()) commit();
      finish();
    }));
  }));
}

void Archiver::finish() {
  draft_.reset();
  const Task on_idle = on_idle_;
  on_idle();
}

}  // namespace relaymesh::custody
