#include "custody/books.h"

#include "custody/types.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kNamesKeptTag = 1;
constexpr size_t kMaxBankNameBytes = 1024;
constexpr Duration kClockInterval = 1min;
constexpr int kPartOfRunAtRisk = 4;
constexpr uint64_t kRoughEntryBytes = 192;

void write_open(Writer& writer, const Book& book) {
  if (!book.channel().empty()) {
    return write_record(writer, RecordKind::kOpenChannel, [&](Writer& fields) {
      fields.varint(static_cast<uint8_t>(book.side()))
          .text(book.peer())
          .text(book.channel())
          .varint(book.key().remnant);
    });
  }
  if (book.is_remnant()) {
    return write_record(writer, RecordKind::kOpenRemnant,
                        [&](Writer& fields) { fields.text(book.peer()).varint(book.key().remnant); });
  }
  write_record(writer, RecordKind::kOpen,
               [&](Writer& fields) { fields.varint(static_cast<uint8_t>(book.side())).text(book.peer()); });
}

void write_clock(Writer& writer, Duration clock, std::optional<Duration> names_kept_for) {
  write_record(writer, RecordKind::kClock, [&](Writer& fields) {
    fields.varint(clock.count());
    if (names_kept_for)
      write_extension(fields, kNamesKeptTag, [span = *names_kept_for](Writer& value) { value.varint(span.count()); });
  });
}

/// How long ago, at least, the last batch whose name is forgotten was accepted.
Duration least_age_of_forgotten(const Book& book, Duration clock, WallTime now) {
  const Duration by_names = book.collections().empty() ? Duration() : clock - book.collections().front().at;
  const Vault& vault = book.vault();
  SigningTime stored = vault.open_volume().latest;
  for (const Volume& volume : vault.volumes()) stored = std::max(stored, volume.latest);
  const SigningTime present = std::chrono::floor<SigningTime::duration>(now);
  if (vault.open_volume().last != book.chain().base().seq || stored <= SigningTime() || stored > present)
    return by_names;
  // Only half counts, since that is the receiver's clock.
  return std::max<Duration>(by_names, (present - stored) / 2);
}

/// A book's records, for a store in which it has another number.
void write_renumbered(Writer& writer, const Book& book, uint64_t number) {
  Writer own;
  book.write_snapshot(own);
  for (Reader records(own.view()); records.remaining() > 0;) {
    const auto kind = static_cast<RecordKind>(records.varint());
    Reader fields(records.blob(records.remaining()));
    fields.varint();
    write_record(writer, kind, [&](Writer& out) { out.varint(number).raw(fields.raw(fields.remaining())); });
  }
}

}  // namespace

Books::Books(std::shared_ptr<store::Segments> segments, std::shared_ptr<BothTotals> totals,
             std::shared_ptr<SharedBytes> shared)
    : shelf_(std::move(segments)),
      totals_(std::move(totals)),
      shared_bytes_(shared ? std::move(shared)
                           : std::make_shared<SharedBytes>(totals_->at(static_cast<size_t>(Side::kOutbox)))) {}

Result<std::unique_ptr<Books>> Books::load_journal(store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
                                                   std::shared_ptr<BothTotals> totals,
                                                   std::shared_ptr<SharedBytes> shared) {
  RM_ASSIGN(const store::JournalContents journal, store::read_journal(disk));
  auto books = std::make_unique<Books>(segments, std::move(totals), std::move(shared));
  books->was_torn_ = journal.torn;
  books->unproven_chunks_ = journal.unproven_chunks;
  books->journal_damage_ = journal.damage;
  books->hidden_end_ = journal.hidden_end;
  for (const Buffer& group : journal.groups) {
    Reader reader(group.view());
    while (reader.remaining() > 0) {
      const auto kind = static_cast<RecordKind>(reader.varint(UINT8_MAX));
      if (kind == RecordKind::kParts)
        return fail("the journals that {} names are missing. {}", disk.path_of("journal"), store::kDamageAdvice);
      if (journal.version == 1) {
        books->replay(kind, {.fields = reader, .has_extensions = false});
      } else {
        Reader fields(reader.blob(reader.remaining()));
        books->replay(kind, {.fields = fields});
        skip_extensions(fields);
        reader.require(fields.ok());
      }
      books->take_changes();
    }
    if (!reader.ok()) {
      return fail("{} holds a record that makes no sense. If a newer release wrote it, run that one. Otherwise: {}",
                  disk.path_of("journal"), store::kDamageAdvice);
    }
  }
  return books;
}

Result<std::unique_ptr<Books>> Books::load(store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
                                           std::shared_ptr<BothTotals> totals, std::shared_ptr<SharedBytes> shared) {
  RM_ASSIGN(std::unique_ptr<Books> books, load_journal(disk, segments, std::move(totals), std::move(shared)));
  if (const std::optional<Error>& hidden = books->hidden_end_)
    return fail("{}. {}", hidden->message, store::kDamageAdvice);
  const auto failure = std::make_shared<std::optional<Error>>();
  books->shelf_.on_failure([failure](const Error& error) { *failure = error; });
  for (Book& book : books->books_) {
    RM_TRY(book.load_slices(disk));
    books->clock_ = std::max(books->clock_, book.last_collected_at());
  }
  books->clock_at_start_ = books->clock_;
  if (const std::optional<Error>& error = *failure) return fail("{}. {}", error->message, store::kDamageAdvice);
  return books;
}

Status Books::survey(store::Disk& disk) {
  return shelf_.segments()->survey(disk).map([this] { note_losses(); });
}

void Books::note_losses() {
  const store::Segments& segments = *shelf_.segments();
  if (!segments.loss()) return;
  // A page of names holds the places of all its batches, even of those that have since expired or moved.
  for (Book& book : books_) {
    if (book.note_losses(segments)) loss_ = segments.loss();
  }
}

uint64_t Books::lasting_bytes() const {
  uint64_t bytes = 0;
  for (const Book& book : books_) {
    bytes += book.vault().bytes();
    for (const Slice& slice : book.chain().slices()) bytes += slice.bytes;
  }
  return bytes;
}

void Books::replay(RecordKind kind, RecordReader record) {
  Reader& reader = record.fields;
  if (kind == RecordKind::kOwner) {
    owner_ = reader.text(kMaxBankNameBytes);
  } else if (kind == RecordKind::kClock) {
    clock_ = Duration(reader.varint(kMaxSeq));
    record.read_extensions([&](uint64_t tag, Reader& value) {
      if (tag == kNamesKeptTag) names_kept_for_ = Duration(value.varint(kMaxSeq));
    });
  } else if (kind == RecordKind::kOpen) {
    const auto side = static_cast<Side>(reader.varint(1));
    book({side, std::string(reader.text(kMaxBankNameBytes))});
  } else if (kind == RecordKind::kOpenChannel) {
    BookKey key{static_cast<Side>(reader.varint(1)), std::string(reader.text(kMaxBankNameBytes))};
    key.with.channel = reader.text(kMaxChannelNameBytes);
    key.remnant = reader.varint();
    if (reader.require(is_channel_name(key.with.channel))) book(key);
  } else if (kind == RecordKind::kOpenRemnant) {
    book({Side::kInbox, std::string(reader.text(kMaxBankNameBytes)), reader.varint()});
  } else if (const uint64_t number = reader.varint(); reader.require(number < books_.size())) {
    books_[number].replay(kind, record);
  }
}

const Book* Books::find(const BookKey& key) const {
  const auto found = by_key_.find(key);
  return found != by_key_.end() ? found->second : nullptr;
}

std::vector<const Book*> Books::session_of(const Book& book) const {
  std::vector<const Book*> books;
  for (auto next = by_key_.lower_bound({book.side(), book.peer()}); next != by_key_.end(); ++next) {
    if (next->first.side != book.side() || next->first.with.peer != book.peer()) break;
    if (!next->second->is_remnant()) books.push_back(next->second);
  }
  return books;
}

Duration Books::names_kept_for(Duration now, Duration setting) const {
  return std::min(setting, names_kept_for_.value_or(setting) + std::max(now - clock_, Duration()));
}

void Books::infer_names_kept_for(WallTime now) {
  if (names_kept_for_) return;
  for (const Book& book : books_) {
    if (book.side() != Side::kOutbox || book.chain().base().seq == 0) continue;
    names_kept_for_ = std::min(names_kept_for_.value_or(Duration::max()), least_age_of_forgotten(book, clock_, now));
  }
}

Checkpoint Books::start_of(const BookKey& key) const {
  const auto& [peer, channel] = key.with;
  return key.side == Side::kOutbox ? Checkpoint::first(owner_, peer, channel)
                                   : Checkpoint::first(peer, owner_, channel);
}

Book& Books::book(const BookKey& key) {
  if (const auto found = by_key_.find(key); found != by_key_.end()) return *found->second;
  const Checkpoint first = start_of(key);
  Totals& totals = totals_->at(static_cast<size_t>(key.side));
  if (key.side == Side::kOutbox) {
    books_.push_back(
        std::make_unique<OutboxBook>(books_.size(), key, History(shelf_, first), changes_, totals, *shared_bytes_));
  } else {
    books_.push_back(std::make_unique<InboxBook>(books_.size(), key, History(shelf_, first), changes_, totals));
  }
  Book& book = books_.back();
  by_key_.emplace(key, &book);
  write_open(changes_, book);
  return book;
}

bool Books::age(Duration now, Duration retention, Duration name_retention) {
  // A short run must count too, or a gateway that keeps being restarted would never let go of anything.
  const bool has_collected =
      std::ranges::any_of(books_, [](const Book& book) { return book.collected() > book.chain().base().seq; });
  const Duration interval = has_collected
                                ? std::clamp<Duration>((now - clock_at_start_) / kPartOfRunAtRisk, 1s, kClockInterval)
                                : kClockInterval;
  if (now >= clock_ + interval || name_retention < names_kept_for_) {
    names_kept_for_ = names_kept_for(now, name_retention);
    clock_ = now;
    write_clock(changes_, now, names_kept_for_);
  }
  return std::ranges::any_of(books_, [&](Book& book) { return book.age(now - retention, now - name_retention); });
}

Bytes Books::snapshot() const {
  Writer writer;
  write_record(writer, RecordKind::kOwner, [&](Writer& fields) { fields.text(owner_); });
  write_clock(writer, clock_, names_kept_for_);
  for (const Book& book : books_) {
    write_open(writer, book);
    book.write_snapshot(writer);
  }
  return writer.take();
}

Bytes Books::snapshot_of(std::span<const Books* const> stores, const std::function<bool(const Book&)>& picks) {
  std::optional<Duration> names_kept_for;
  for (const Books* store : stores) {
    if (const auto span = store->names_kept_for_) names_kept_for = std::min(*span, names_kept_for.value_or(*span));
  }
  Writer writer;
  write_record(writer, RecordKind::kOwner, [&](Writer& fields) { fields.text(stores.front()->owner_); });
  write_clock(writer, stores.front()->clock_, names_kept_for);
  uint64_t number = 0;
  for (const Books* store : stores) {
    for (const Book& book : store->books_) {
      if (!picks(book)) continue;
      write_open(writer, book);
      write_renumbered(writer, book, number++);
    }
  }
  return writer.take();
}

uint64_t Books::rough_snapshot_bytes() const {
  uint64_t names = 0;
  uint64_t receipt_bytes = 0;
  for (const Book& book : books_) {
    names += book.last() - book.chain().archived() + book.chain().slices().size() + book.vault().volumes().size();
    receipt_bytes += book.vault().open_bytes().size();
  }
  return names * kRoughEntryBytes + receipt_bytes;
}

}  // namespace relaymesh::custody
