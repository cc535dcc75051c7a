#include "custody/recovery/scrub.h"

namespace relaymesh::custody {
namespace {

/// A race with the store's writer does not end alike so many times, each from records that were just read.
constexpr int kReadingsToCondemn = 3;
constexpr int kMostReadings = 8;
/// What a name, and a small read, count for.
constexpr int64_t kNameBytes = 128;
constexpr int64_t kLeastReadBytes = store::kPageBytes;

}  // namespace

Status Scrub::step(uint64_t bytes) {
  bytes_left_ = static_cast<int64_t>(bytes);
  std::string fault;
  for (int readings = 0, alike = 0; readings < kMostReadings; ++readings) {
    Status read = read_on();
    if (read) break;
    alike = std::exchange(fault, read.error().message) == read.error().message ? alike + 1 : 1;
    if (alike == kReadingsToCondemn) return read;
    books_.reset();
  }
  return {};
}

Status Scrub::read_on() {
  if (!books_) {
    RM_ASSIGN(books_, Books::load(*disk_, std::make_shared<store::Segments>()));
  }
  if (const std::optional<Error>& damage = books_->journal_damage()) return tl::unexpected(*damage);
  for (; at_.book < books_->all().size(); at_ = {at_.book + 1}) {
    RM_ASSIGN(const bool has_ended, read_book(books_->all()[at_.book]));
    if (!has_ended) return {};
  }
  is_done_ = true;
  books_.reset();
  return {};
}

Result<bool> Scrub::read_book(const Book& book) {
  at_.through = std::min(at_.through, book.last());
  if (at_.seq <= book.chain().base().seq) std::tie(at_.seq, at_.chunk) = std::pair(book.chain().base().seq + 1, 0);
  for (; at_.seq <= at_.through; ++at_.seq, bytes_left_ -= kNameBytes) {
    RM_ASSIGN(const EntryPtr entry, book.chain().at(at_.seq));
    RM_ASSIGN(const bool has_ended, read_payload(entry->payload));
    if (!has_ended) return false;
  }
  // Their parity hides damage from a reader of names.
  for (; at_.slice < book.chain().slices().size(); ++at_.slice) {
    RM_ASSIGN(const bool has_ended, read_payload(book.chain().slices()[at_.slice].payload));
    if (!has_ended) return false;
  }
  for (; at_.volume < book.vault().volumes().size(); ++at_.volume) {
    RM_ASSIGN(const bool has_ended, read_payload(book.vault().volumes()[at_.volume].payload));
    if (!has_ended) return false;
  }
  return true;
}

Result<bool> Scrub::read_payload(const store::PayloadPtr& payload) {
  for (; bytes_left_ > 0; ++at_.chunk) {
    if (!payload || at_.chunk >= payload->extents().size()) {
      at_.chunk = 0;
      return true;
    }
    const store::Extent& extent = payload->extents()[at_.chunk];
    const store::DiskResult<Buffer> chunk = store::read_chunk(*disk_, extent);
    if (!chunk && chunk.error().is_shortage) break;
    RM_TRY(chunk);
    bytes_left_ -= std::max<int64_t>(extent.size, kLeastReadBytes);
  }
  return false;
}

}  // namespace relaymesh::custody
