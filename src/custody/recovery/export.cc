#include "custody/recovery/export.h"

#include "custody/books.h"
#include "custody/history/vault_keeper.h"
#include "custody/parts.h"
#include "custody/recovery/packer.h"

namespace relaymesh::custody {
namespace {

Result<store::PayloadPtr> copy_payload(store::Disk& from, const store::PayloadPtr& payload, Packer& packer) {
  if (!payload) return nullptr;
  auto copy = std::make_shared<store::Payload>(packer.segments());
  for (const store::Extent& extent : payload->extents()) {
    RM_ASSIGN(const Buffer chunk, store::read_chunk(from, extent));
    RM_TRY(packer.put(0, *copy, chunk.view()));
  }
  return copy;
}

/// No batch depends on a volume, so a damaged one does not stop the copy. Its readers must still learn that it is lost.
Result<Volume> copy_volume(store::Disk& from, Volume volume, Packer& packer) {
  const store::DiskResult<Bytes> runs = read_chunks(from, volume.payload->extents());
  if (!runs && runs.error().is_shortage) return tl::unexpected(runs.error());
  const ByteView bytes = runs ? ByteView(*runs) : ByteView(kLostVolume);
  const auto copy = std::make_shared<store::Payload>(packer.segments());
  for (size_t offset = 0; offset < bytes.size(); offset += store::kChunkBytes)
    RM_TRY(packer.put(0, *copy, bytes.subspan(offset, std::min(store::kChunkBytes, bytes.size() - offset))));
  volume.bytes = bytes.size();
  volume.payload = copy;
  return volume;
}

/// Whether the book has only grown and aged since the copy was level with it.
bool goes_on_from(const Book& book, const Book& copy) {
  // The fates of the copy's pending batches are yet to be read.
  const uint64_t level = book.label_format() >= kStoppableLabels ? copy.receipted() : copy.last();
  return book.chain().base().seq <= level && copy.last() <= book.last() &&
         book.chain().link(copy.last()) == copy.chain().end().links[0] && book.collected() >= copy.collected() &&
         book.receipted() >= copy.receipted() && book.vault().open_volume().era == copy.vault().open_volume().era;
}

/// The vault is copied only here. Names that the book forgets later stay in the copy, which will forget them itself.
Status begin_book(store::Disk& from, const Book& book, Book& copy, Packer& packer) {
  copy.rebase(book.chain().base());
  for (const Volume& volume : book.vault().volumes()) {
    RM_ASSIGN(Volume copied, copy_volume(from, volume, packer));
    copy.vault().close(std::move(copied));
  }
  copy.vault().add(book.vault().open_volume(), book.vault().open_bytes());
  return {};
}

/// Gives the entries that the copy already has the fates, the bytes and the heads that they have gained.
Status revisit_entries(store::Disk& from, const Book& book, Book& copy, Packer& packer) {
  const uint64_t base = book.chain().base().seq;
  for (uint64_t seq = copy.receipted() + 1; book.label_format() >= kStoppableLabels && seq <= copy.last(); ++seq) {
    RM_ASSIGN(const EntryPtr entry, book.chain().at(seq));
    RM_TRY(copy.set_fate(seq, entry->label.fate));
  }
  for (auto seq = copy.next_without_bytes(base); seq; seq = copy.next_without_bytes(*seq)) {
    RM_ASSIGN(const EntryPtr entry, book.chain().at(*seq));
    RM_ASSIGN(store::PayloadPtr payload, copy_payload(from, entry->payload, packer));
    if (payload) copy.attach(*seq, std::move(payload));
  }
  for (uint64_t seq = std::max(copy.receipted(), base); seq < copy.last(); seq = copy.receipted()) {
    RM_ASSIGN(const std::optional<SignedHead> head, book.head_over(seq + 1));
    if (!head || head->seq > copy.last()) break;
    copy.add_head(*head);
  }
  return {};
}

/// By their keys, the copies of bytes that several outboxes have.
using SharedCopies = std::map<uint64_t, store::PayloadPtr>;

Status extend_book(store::Disk& from, const Book& book, Book& copy, Books& books, Packer& packer,
                   SharedCopies& shared) {
  const auto* outbox = dynamic_cast<const OutboxBook*>(&book);
  while (copy.last() < book.last()) {
    RM_ASSIGN(const EntryPtr entry, book.chain().at(copy.last() + 1));
    const std::optional<uint64_t> key = outbox != nullptr ? outbox->sharing_key(copy.last() + 1) : std::nullopt;
    store::PayloadPtr payload = key ? shared[*key] : nullptr;
    if (!payload) {
      RM_ASSIGN(payload, copy_payload(from, entry->payload, packer));
    }
    if (key) shared[*key] = payload;
    copy.append(entry->label, std::move(payload));
    RM_ASSIGN(const std::optional<SignedHead> head, book.head_over(copy.last()));
    if (head && head->seq == copy.last()) copy.add_head(*head);
    if (copy.last() <= book.chain().archived() &&
        copy.last() - copy.chain().archived() >= kMostSlicePages * kMostPageEntries) {
      RM_TRY(packer.archive(copy, copy.last()));
    }
    books.take_changes();
  }
  copy.collect(book.chain().base().seq, copy.last_collected_at());
  copy.copy_marks(book);
  books.take_changes();
  return {};
}

}  // namespace

class Export::Target {
 public:
  Target(store::DiskPtr disk, Watcher watcher) : disk_(std::move(disk)), watcher_(std::move(watcher)) {}

  Status pass(store::Disk& from, const Books& source, const std::vector<const Book*>& books) {
    const auto goes_on = [&](const Book* book) {
      const Book* copy = books_->find(book->key());
      return copy == nullptr || goes_on_from(*book, *copy);
    };
    if (!std::exchange(is_sound_, false) || !std::ranges::all_of(books, goes_on)) RM_TRY(start_afresh());
    books_->set_owner(source.owner());
    books_->copy_clock(source);
    for (const Book* book : books) {
      const auto prepare = books_->find(book->key()) == nullptr ? begin_book : revisit_entries;
      Book& copy = books_->book(book->key());
      RM_TRY(prepare(from, *book, copy, *packer_));
      RM_TRY(extend_book(from, *book, copy, *books_, *packer_, shared_));
    }
    RM_TRY(packer_->sync());
    is_sound_ = true;
    return {};
  }

  Status finish() {
    if (!books_ || books_->all().empty()) return {};
    RM_CHECK(is_sound_);
    RM_TRY(store::Journal::create(*disk_, books_->snapshot()));
    return {};
  }

 private:
  Status start_afresh() {
    shared_.clear();
    books_.reset();
    RM_ASSIGN(const std::vector<std::string> names, disk_->list());
    for (const std::string& name : names) RM_TRY(disk_->remove(name));
    packer_.emplace(*disk_, watcher_);
    RM_ASSIGN(books_, Books::load(*disk_, packer_->segments()));
    return {};
  }

  store::DiskPtr disk_;
  Watcher watcher_;
  std::optional<Packer> packer_;
  std::unique_ptr<Books> books_;
  SharedCopies shared_;
  bool is_sound_ = false;  ///< The last pass ended well.
};

Export::Export() = default;
Export::Export(Export&&) noexcept = default;
Export& Export::operator=(Export&&) noexcept = default;
Export::~Export() = default;

Result<Export> Export::begin(std::vector<store::DiskPtr> to, Watcher watcher) {
  Export made;
  for (store::DiskPtr& disk : to) {
    RM_ASSIGN(const std::vector<std::string> names, disk->list());
    if (!names.empty()) return fail("{} is in the way of a new store", disk->path_of(names.front()));
    made.targets_.push_back(std::make_unique<Target>(std::move(disk), watcher));
  }
  return made;
}

Status Export::pass(store::Disk& from, const Route& route) {
  RM_ASSIGN(const StoreParts parts, read_parts(from));
  RM_TRY(parts.check_present(from));
  // They last no longer than this call, so they need not own the folder.
  const std::vector<store::DiskPtr> disks = parts.disks({store::DiskPtr(), &from});
  const auto segments = std::make_shared<store::Segments>();
  std::vector<std::unique_ptr<Books>> sources;
  std::vector<std::vector<const Book*>> books(targets_.size());
  for (const store::DiskPtr& disk : disks) {
    RM_ASSIGN(sources.emplace_back(), Books::load(*disk, segments));
    for (const Book& book : sources.back()->all()) {
      RM_ASSIGN(const std::optional<size_t> place, route(book.peer()));
      if (place) books.at(*place).push_back(&book);
    }
  }
  const std::unique_ptr<Books>& source = *std::ranges::max_element(sources, {}, &Books::clock);
  for (size_t place = 0; place < targets_.size(); ++place) {
    if (!books[place].empty()) RM_TRY(targets_[place]->pass(from, *source, books[place]));
  }
  return {};
}

Status Export::finish() {
  for (const auto& target : targets_) RM_TRY(target->finish());
  return {};
}

}  // namespace relaymesh::custody
