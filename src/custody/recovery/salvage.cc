#include "custody/recovery/salvage.h"

#include "custody/books.h"
#include "custody/history/vault_keeper.h"

namespace relaymesh::custody {
namespace {

constexpr const char* kDraftName = ".unfinished";

std::string for_file_name(std::string_view peer) {
  std::string name;
  for (const char c : peer) name += c == '/' ? "%2F" : c == '%' ? "%25" : std::string(1, c);
  return name;
}

/// For one book. Its calls fail only if the folder does.
class Salvager {
 public:
  Salvager(store::Disk& from, store::Disk& folder, const Book& book, const std::function<void(const Salvaged&)>& report)
      : from_(from),
        folder_(folder),
        book_(book),
        report_(report),
        done_(book.is_remnant() ? book.expired() : book.collected()) {}

  Status run() {
    for (const Slice& slice : book_.chain().slices()) {
      if (slice.last > done_) RM_TRY(take_slice(slice));
    }
    while (done_ < book_.last()) RM_TRY(take_next(book_.chain().recent(done_ + 1)));
    return {};
  }

 private:
  Status take_slice(Slice slice) {
    const auto pages = book_.chain().shelf().open_pages(from_, slice);
    if (!pages) return take_duplicate(slice, slice.last, pages.error());
    for (const PageSummary& page : *pages)
      RM_TRY(take_page(page.info, std::min(page.info.after + page.info.entries, slice.last)));
    return take_duplicate(slice, slice.last, {"their names make no sense"});
  }

  Status take_page(const PageInfo& info, uint64_t through) {
    if (through <= done_ || info.after > done_) return {};
    const auto page = book_.chain().shelf().page(info, done_);
    if (!page) return take_duplicate(*info.slice, through, page.error());
    while (done_ < through) RM_TRY(take_next((*page)->chain.at(done_ + 1)));
    return {};
  }

  std::optional<Chain> read_duplicate(const Slice& slice) {
    if (!slice.duplicate) return std::nullopt;
    const store::DiskResult<Bytes> bytes = read_chunks(from_, slice.duplicate->extents());
    return bytes ? parse_duplicate(*bytes, book_.chain().shelf().segments()) : std::nullopt;
  }

  /// For the entries through `seq`, which the slice itself could not give.
  Status take_duplicate(const Slice& slice, uint64_t seq, const Error& cause) {
    if (const std::optional<Chain> entries = seq > done_ ? read_duplicate(slice) : std::nullopt) {
      while (done_ < seq && entries->has(done_ + 1)) RM_TRY(take_next(entries->at(done_ + 1)));
    }
    if (seq > done_) report_({book_.side(), book_.key().with, done_ + 1, seq, {}, tl::unexpected(cause)});
    done_ = std::max(done_, seq);
    return {};
  }

  Status take_next(const Entry& entry) {
    const uint64_t seq = ++done_;
    const auto end = [&](Result<std::string> file) {
      report_({book_.side(), book_.key().with, seq, seq, entry.label, std::move(file), seq <= book_.receipted(),
               entry.info(seq).chain});
      return Status();
    };
    if (!entry.payload && book_.is_remnant()) return {};
    // Whoever sent or imported it from here would deliver what the banks have agreed is not delivered.
    if (is_stopped(entry.label.fate) && seq <= book_.receipted()) return {};
    if (!entry.payload) return end(fail("only the receiver had its bytes"));
    RM_ASSIGN(const store::FilePtr draft, folder_.create(kDraftName));
    uint64_t offset = 0;
    for (const store::Extent& extent : entry.payload->extents()) {
      const store::DiskResult<Buffer> chunk = store::read_chunk(from_, extent);
      if (!chunk) {
        RM_TRY(folder_.remove(kDraftName));
        return end(tl::unexpected<Error>(chunk.error()));
      }
      RM_TRY(draft->write(offset, std::array{chunk->view()}));
      offset += extent.size;
    }
    RM_TRY(draft->sync());
    const std::string name =
        fmt::format("{}-{}-{:012}", book_.side() == Side::kOutbox ? "to" : "from", for_file_name(book_.label()), seq);
    RM_TRY(folder_.rename(kDraftName, name));
    return end(name);
  }

  store::Disk& from_;
  store::Disk& folder_;
  const Book& book_;
  const std::function<void(const Salvaged&)>& report_;
  uint64_t done_;
};

}  // namespace

Status salvage(store::Disk& from, store::Disk& folder, const std::function<void(const Salvaged&)>& report,
               Salvage wanted) {
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load_journal(from, std::make_shared<store::Segments>()));
  if (books->owner().empty()) return fail("there is no {}. Name a gateway's data directory", from.path_of("journal"));
  for (const Book& book : books->all()) {
    if (book.is_remnant() == (wanted == Salvage::kSetAside)) RM_TRY(Salvager(from, folder, book, report).run());
  }
  RM_TRY(folder.sync_names());
  if (const std::optional<Error>& hidden = books->hidden_end())
    return fail("batches from the last moments before a power loss may be missing: {}", hidden->message);
  return {};
}

}  // namespace relaymesh::custody
