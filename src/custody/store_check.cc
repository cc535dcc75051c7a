#include "custody/store_check.h"

#include "custody/books.h"

namespace relaymesh::custody {
namespace {

Status check_bytes(store::Disk& disk, const Entry& entry) {
  crypto::Sha256 sha256;
  for (const store::Extent& extent : entry.payload->extents()) {
    RM_ASSIGN(const Buffer chunk, store::read_chunk(disk, extent));
    sha256.update(chunk.view());
  }
  if (sha256.finish() != entry.label.sha256) return fail("its bytes do not have its SHA-256");
  return {};
}

void check_book(store::Disk& disk, const Book& book, StoreReport& report) {
  const Chain& chain = book.chain();
  StoreReport::Session session{.side = book.side(),
                               .peer = book.peer(),
                               .last_seq = book.last(),
                               .receipted_seq = book.receipted(),
                               .collected_seq = book.collected(),
                               .stored_bytes = book.bytes().used(),
                               .chain = chain.link(book.last())};
  for (uint64_t seq = chain.base().seq + 1; seq <= book.last(); ++seq) {
    if (!chain.at(seq).payload) continue;
    ++session.stored_batches;
    if (const Status sound = check_bytes(disk, chain.at(seq)); !sound) {
      report.damage.push_back({book.side(), book.peer(), chain.info(seq), sound.error().message});
    }
  }
  report.sessions.push_back(std::move(session));
}

}  // namespace

Result<StoreReport> check_store(store::Disk& disk) {
  const auto segments = std::make_shared<store::Segments>();
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load(disk, segments));
  if (books->owner().empty()) return fail("there is no {}. Name a gateway's data directory", disk.path_of("journal"));
  RM_TRY(segments->survey(disk));
  StoreReport report{.owner = books->owner(), .torn = books->was_torn()};
  for (const Book& book : books->all()) check_book(disk, book, report);
  return report;
}

}  // namespace relaymesh::custody
