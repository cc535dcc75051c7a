#include "custody/recovery/damage.h"

#include "custody/recovery/lost_names.h"
#include "custody/recovery/packer.h"

namespace relaymesh::custody {
namespace {

using Extents = std::vector<store::Extent>;

/// Returns whether there were any.
Result<bool> add_damaged(store::Disk& disk, const store::PayloadPtr& payload, Extents& damaged) {
  const size_t before = damaged.size();
  if (!payload) return false;
  for (const store::Extent& extent : payload->extents()) {
    const store::DiskResult<Buffer> chunk = store::read_chunk(disk, extent);
    if (!chunk && chunk.error().is_shortage) return tl::unexpected<Error>(chunk.error());
    if (!chunk) damaged.push_back(extent);
  }
  return damaged.size() > before;
}

struct BookDamage {
  /// The entry before the first slice that only its parity keeps readable.
  std::optional<uint64_t> names_after;
  std::vector<uint64_t> seqs;
  std::vector<size_t> volumes;
};

/// Adds all but the chunks of names to `damaged`.
Result<BookDamage> find_in(store::Disk& disk, const Book& book, Extents& damaged) {
  BookDamage found;
  for (uint64_t after = book.chain().base().seq; const Slice& slice : book.chain().slices()) {
    Extents of_names;
    RM_ASSIGN(const bool is_damaged, add_damaged(disk, slice.payload, of_names));
    if (is_damaged && !found.names_after) found.names_after = after;
    after = slice.last;
  }
  for (uint64_t seq = book.chain().base().seq + 1; seq <= book.last(); ++seq) {
    RM_ASSIGN(const EntryPtr entry, book.chain().at(seq));
    RM_ASSIGN(const bool is_damaged, add_damaged(disk, entry->payload, damaged));
    if (is_damaged) found.seqs.push_back(seq);
  }
  for (size_t place = 0; place < book.vault().volumes().size(); ++place) {
    RM_ASSIGN(const bool is_damaged, add_damaged(disk, book.vault().volumes()[place].payload, damaged));
    if (is_damaged) found.volumes.push_back(place);
  }
  return found;
}

Status find_in_batches(store::Disk& disk, Extents& damaged) {
  RM_ASSIGN(const std::unique_ptr<Books> books, load_without_lost_names(disk, std::make_shared<store::Segments>()));
  for (const Book& book : books->all()) RM_TRY(find_in(disk, book, damaged));
  return {};
}

Status find_in_names(store::Disk& disk, Extents& damaged) {
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load_journal(disk, std::make_shared<store::Segments>()));
  for (const Book& book : books->all()) {
    for (const Slice& slice : book.chain().slices()) RM_TRY(add_damaged(disk, slice.payload, damaged));
  }
  return {};
}

Status drop_from(Book& book, const BookDamage& damage, Packer& packer) {
  if (damage.names_after) RM_TRY(book.unarchive_after(*damage.names_after));
  for (const uint64_t seq : damage.seqs) {
    if (book.side() == Side::kOutbox || seq <= book.collected()) {
      RM_TRY(book.detach(seq));
      continue;
    }
    RM_ASSIGN(const Checkpoint before, book.chain().checkpoint(seq - 1));
    book.truncate(before);
    break;
  }
  // The sender sends a part again, and it may be of a batch that no longer comes next.
  if (auto* inbox = dynamic_cast<InboxBook*>(&book)) inbox->drop_part();
  for (const size_t place : damage.volumes) {
    const auto stand_in = std::make_shared<store::Payload>(packer.segments());
    RM_TRY(packer.put(0, *stand_in, kLostVolume));
    book.vault().lose(place, stand_in);
  }
  return {};
}

}  // namespace

DamagedChunks find_damaged_chunks(store::Disk& disk) {
  DamagedChunks found;
  found.has_sound_records = find_in_names(disk, found.extents) && find_in_batches(disk, found.extents);
  return found;
}

Status drop_damaged_bytes(store::Disk& disk) {
  Packer packer(disk, [](size_t) { return Status(); });
  RM_ASSIGN(const std::unique_ptr<Books> books, load_without_lost_names(disk, packer.segments()));
  RM_TRY(packer.segments()->survey(disk));
  for (Book& book : books->all()) {
    Extents damaged;
    RM_ASSIGN(const BookDamage damage, find_in(disk, book, damaged));
    RM_TRY(drop_from(book, damage, packer));
  }
  RM_TRY(packer.sync());
  RM_TRY(store::Journal::create(disk, books->snapshot()));
  return {};
}

}  // namespace relaymesh::custody
