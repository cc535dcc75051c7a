#include "custody/recovery/store_check.h"

#include <future>
#include <variant>

#include "custody/books.h"

namespace relaymesh::custody {
namespace {

/// Checks one book's batches in turn, while later chunks are being read.
class BatchChecker {
 public:
  BatchChecker(store::Disk& disk, size_t readers, const Book& book, StoreReport& report)
      : disk_(disk), readers_(readers), book_(book), report_(report) {}

  void add(uint64_t seq, const Entry& entry) {
    const Extents& extents = entry.payload->extents();
    if (extents.size() == 1 && extents.front().size < kLeastThreadBytes) {
      small_.push_back(entry.info(seq));
      small_extents_.push_back(extents.front());
      if (small_.size() == kMostSmallBatches) read_small();
      return;
    }
    read_small();
    for (const store::Extent& extent : extents) {
      const bool is_worth_a_thread = readers_ > 1 && extent.size >= kLeastThreadBytes;
      const auto how = is_worth_a_thread ? std::launch::async | std::launch::deferred : std::launch::deferred;
      steps_.emplace_back(std::async(how, [this, extent] { return store::read_chunk(disk_, extent); }));
      catch_up(2 * readers_);
    }
    steps_.emplace_back(entry.info(seq));
    catch_up(2 * readers_);
  }

  void finish() {
    read_small();
    catch_up(0);
  }

 private:
  using Chunk = store::DiskResult<Buffer>;
  using Reading = std::future<Chunk>;
  static constexpr size_t kLeastThreadBytes = 64 * 1024;
  static constexpr size_t kMostSmallBatches = 128;

  /// Together, since a read for each would be most of the work. Only that tells which are damaged.
  void read_small() {
    const store::DiskResult<store::Pieces> chunks = store::read_each_chunk(disk_, small_extents_);
    for (size_t i = 0; i < small_.size(); ++i) {
      steps_.emplace_back(chunks ? Chunk((*chunks)[i]) : store::read_chunk(disk_, small_extents_[i]));
      steps_.emplace_back(std::move(small_[i]));
      catch_up(2 * readers_);
    }
    small_.clear();
    small_extents_.clear();
  }

  void catch_up(size_t steps_left) {
    for (; steps_.size() > steps_left; steps_.pop_front())
      std::visit([this](auto& step) { take(step); }, steps_.front());
  }

  void take(Reading& reading) { take(reading.get()); }

  void take(const Chunk& chunk) {
    if (chunk) sha256_.update(chunk->view());
    if (!chunk && fault_.empty()) fault_ = chunk.error().message;
  }

  void take(const BatchInfo& whole) {
    if (std::exchange(sha256_, {}).finish() != whole.sha256 && fault_.empty())
      fault_ = "its bytes do not have its SHA-256";
    if (!fault_.empty()) report_.damage.push_back({book_.side(), book_.label(), whole, std::exchange(fault_, {})});
  }

  store::Disk& disk_;
  size_t readers_;
  const Book& book_;
  StoreReport& report_;
  /// Each batch follows its chunks.
  std::deque<std::variant<Reading, Chunk, BatchInfo>> steps_;
  /// Batches of one short chunk that come after those, and are yet to be read.
  std::vector<BatchInfo> small_;
  Extents small_extents_;
  crypto::Sha256 sha256_;
  std::string fault_;
};

bool lies_within(const store::Payload& payload, const store::SegmentLengths& lengths) {
  return !lengths.empty() && std::ranges::all_of(payload.extents(), [&](const store::Extent& extent) {
    const auto found = lengths.find(extent.segment);
    return found != lengths.end() && extent.offset + extent.size <= found->second;
  });
}

Read<void> check_book(store::Disk& disk, size_t readers, const Book& book, const store::SegmentLengths& unread,
                      StoreReport& report) {
  const History& chain = book.chain();
  StoreReport::Session session{.side = book.side(),
                               .peer = book.label(),
                               .last_seq = book.last(),
                               .receipted_seq = book.receipted(),
                               .collected_seq = book.collected(),
                               .stored_bytes = book.bytes().used(),
                               .chain = chain.end().links[0]};
  BatchChecker checker(disk, readers, book, report);
  for (uint64_t seq = chain.base().seq + 1; seq <= book.last(); ++seq) {
    RM_ASSIGN(const EntryPtr entry, chain.at(seq));
    if (!entry->payload) continue;
    ++session.stored_batches;
    if (!lies_within(*entry->payload, unread)) checker.add(seq, *entry);
  }
  checker.finish();
  const auto check_chunks = [&](const store::Payload& payload, uint64_t seq, std::string_view what) {
    if (lies_within(payload, unread)) return;
    for (const store::Extent& extent : payload.extents()) {
      if (const auto chunk = store::read_chunk(disk, extent); !chunk)
        report.damage.push_back(
            {book.side(), book.label(), {.seq = seq}, fmt::format("{}: {}", what, chunk.error().message)});
    }
  };
  // Their parity has hidden any damage so far.
  for (const Slice& slice : chain.slices())
    check_chunks(*slice.payload, slice.last, "the names, still readable, that end with it");
  for (const Volume& volume : book.vault().volumes())
    check_chunks(*volume.payload, volume.last, "the old receipts that end with it");
  if (const auto* inbox = dynamic_cast<const InboxBook*>(&book); inbox != nullptr && inbox->part())
    check_chunks(*inbox->part()->payload, book.last() + 1, "the part that has come, which will be sent again");
  if (!book.is_remnant()) report.sessions.push_back(std::move(session));
  return {};
}

Result<StoreReport> check_books(store::Disk& disk, size_t readers, const Books& books,
                                const store::SegmentLengths& unread = {}) {
  StoreReport report{.owner = books.owner(), .torn = books.was_torn()};
  for (const Book& book : books.all()) {
    if (const Read<void> read = check_book(disk, readers, book, unread, report); !read)
      return fail("{}. {}", read.error().message, store::kDamageAdvice);
  }
  return report;
}

}  // namespace

Status verify_store(store::Disk& disk, const store::SegmentLengths& unread) {
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load(disk, std::make_shared<store::Segments>()));
  RM_ASSIGN(const StoreReport report, check_books(disk, 1, *books, unread));
  if (report.damage.empty()) return {};
  return fail("{}", report.damage.front().cause);
}

Result<StoreReport> check_store(store::Disk& disk, size_t readers) {
  RM_ASSIGN(const std::unique_ptr<Books> books, Books::load(disk, std::make_shared<store::Segments>()));
  if (books->owner().empty()) return fail("there is no {}. Name a gateway's data directory", disk.path_of("journal"));
  RM_ASSIGN(StoreReport report, check_books(disk, readers, *books));
  report.journal_damage = books->journal_damage();
  const Status surveyed = books->survey(disk);
  report.fault = surveyed ? books->loss() : surveyed.error();
  return report;
}

}  // namespace relaymesh::custody
