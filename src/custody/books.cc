#include "custody/books.h"

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMaxBankNameBytes = 1024;
constexpr Duration kClockInterval = 1min;
constexpr uint64_t kRoughEntryBytes = 128;

Writer& record(Writer& writer, RecordKind kind) { return writer.fixed(static_cast<uint8_t>(kind)); }

void write_open(Writer& writer, const Book& book) {
  record(writer, RecordKind::kOpen).varint(static_cast<uint8_t>(book.side())).text(book.peer());
}

}  // namespace

Result<std::unique_ptr<Books>> Books::load(store::Disk& disk, const std::shared_ptr<store::Segments>& segments) {
  RM_ASSIGN(const store::JournalContents journal, store::read_journal(disk));
  auto books = std::make_unique<Books>();
  books->was_torn_ = journal.torn;
  for (const Buffer& group : journal.groups) {
    Reader reader(group.view());
    while (reader.remaining() > 0) {
      books->replay(reader, segments);
      books->take_changes();
    }
    if (!reader.ok()) {
      return fail("{} holds a record that makes no sense. {}", disk.path_of("journal"), store::kDamageAdvice);
    }
  }
  for (const Book& book : books->books_) books->clock_ = std::max(books->clock_, book.last_collected_at());
  return books;
}

void Books::replay(Reader& reader, const std::shared_ptr<store::Segments>& segments) {
  const auto kind = static_cast<RecordKind>(reader.fixed<uint8_t>());
  if (kind == RecordKind::kOwner) {
    owner_ = reader.text(kMaxBankNameBytes);
  } else if (kind == RecordKind::kClock) {
    clock_ = Duration(reader.varint(kMaxSeq));
  } else if (kind == RecordKind::kOpen) {
    const auto side = static_cast<Side>(reader.varint(1));
    book(side, std::string(reader.text(kMaxBankNameBytes)));
  } else if (const uint64_t number = reader.varint(); reader.require(number < books_.size())) {
    books_[number].replay(kind, reader, segments);
  }
}

Book& Books::book(Side side, const std::string& peer) {
  for (Book& book : books_) {
    if (book.side() == side && book.peer() == peer) return book;
  }
  const Checkpoint first = side == Side::kOutbox ? Checkpoint::first(owner_, peer) : Checkpoint::first(peer, owner_);
  Book& book = books_.emplace_back(books_.size(), side, peer, first, changes_, totals_[static_cast<size_t>(side)]);
  write_open(changes_, book);
  return book;
}

void Books::age(Duration now, Duration retention, Duration name_retention) {
  if (now >= clock_ + kClockInterval) {
    clock_ = now;
    record(changes_, RecordKind::kClock).varint(now.count());
  }
  for (Book& book : books_) book.age(now - retention, now - name_retention);
}

Bytes Books::snapshot() const {
  Writer writer;
  record(writer, RecordKind::kOwner).text(owner_);
  record(writer, RecordKind::kClock).varint(clock_.count());
  for (const Book& book : books_) {
    write_open(writer, book);
    book.write_snapshot(writer);
  }
  return writer.take();
}

uint64_t Books::rough_snapshot_bytes() const { return (totals_[0].names + totals_[1].names) * kRoughEntryBytes; }

}  // namespace relaymesh::custody
