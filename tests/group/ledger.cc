#include "group/ledger.h"

#include <utility>

#include "base/codec.h"
#include "store/checksum.h"

namespace relaymesh::testing {
namespace {

constexpr size_t kEntryBytes = 1500;
constexpr size_t kEntriesPerFile = 16;
/// The bytes of older entries are given up.
constexpr size_t kKeptEntries = 40;
constexpr size_t kEntriesPerJournal = 25;
/// Its bytes stand in for those that were given up as damaged.
constexpr uint64_t kDropped = UINT64_MAX;

std::string file_of(size_t place) { return fmt::format("entries-{}", place / kEntriesPerFile); }
uint64_t offset_of(size_t place) { return place % kEntriesPerFile * kEntryBytes; }

Bytes bytes_of(uint64_t entry) {
  Bytes bytes(kEntryBytes);
  Random::from_seed(entry).fill(bytes);
  return bytes;
}

Bytes group_of(std::span<const uint64_t> entries) {
  Writer out;
  out.varint(entries.size());
  for (const uint64_t entry : entries) out.varint(entry);
  return out.take();
}

Result<std::vector<uint64_t>> read_entries(store::Disk& disk) {
  std::vector<uint64_t> entries;
  RM_ASSIGN(const store::JournalContents contents, store::read_journal(disk));
  for (const Buffer& group : contents.groups) {
    Reader in(group.view());
    for (size_t left = in.varint(); left > 0; --left) entries.push_back(in.varint());
  }
  return entries;
}

size_t first_kept(const std::vector<uint64_t>& entries) {
  return entries.size() - std::min(entries.size(), kKeptEntries);
}

Status check(store::Disk& disk, size_t place, uint64_t entry) {
  RM_ASSIGN(const Buffer read, disk.read_once(file_of(place), offset_of(place), kEntryBytes));
  const Bytes bytes = to_bytes(read.view());
  if (bytes != bytes_of(entry) && bytes != bytes_of(kDropped)) return fail("entry {} is damaged", place);
  return {};
}

}  // namespace

struct Ledger::Files {
  Status append(const std::vector<uint64_t>& added) {
    const size_t first = entries.size();
    // As in a store, only once the commit that let go of them has been confirmed.
    while (given_up < first_kept(entries)) give_up(given_up++);
    std::vector<store::FilePtr> written;
    for (const uint64_t entry : added) {
      const size_t place = entries.size();
      RM_ASSIGN(const store::FilePtr file,
                offset_of(place) == 0 ? disk->create(file_of(place)) : disk->open(file_of(place)));
      const Bytes bytes = bytes_of(entry);
      RM_TRY(file->write(offset_of(place), std::array{ByteView(bytes)}));
      written.push_back(file);
      if (offset_of(place) == 0) RM_TRY(disk->sync_names());
      entries.push_back(entry);
    }
    if (first / kEntriesPerJournal == entries.size() / kEntriesPerJournal) {
      RM_TRY(journal->append(group_of(added), *disk, written));
    } else {
      RM_TRY(disk->commit(written, {}));
      RM_TRY(rewrite_journal());
    }
    return {};
  }

  Status rewrite_journal() {
    RM_ASSIGN(journal, store::Journal::create(*disk, group_of(entries)));
    return {};
  }

  void give_up(size_t place) const {
    if (offset_of(place + 1) == 0) return void(disk->remove(file_of(place)));
    if (const auto file = disk->open(file_of(place))) (*file)->discard(offset_of(place), kEntryBytes);
  }

  store::DiskPtr disk;
  std::vector<uint64_t> entries;
  std::optional<store::Journal> journal;
  size_t given_up = 0;
};

Ledger::Ledger(Runtime& runtime, std::shared_ptr<Files> files)
    : runtime_(runtime), files_(std::move(files)), entries_(files_->entries) {}

Result<std::vector<uint64_t>> Ledger::read(store::Disk& disk) {
  RM_ASSIGN(std::vector<uint64_t> entries, read_entries(disk));
  for (size_t place = first_kept(entries); place < entries.size(); ++place) RM_TRY(check(disk, place, entries[place]));
  return entries;
}

group::Flaws Ledger::find_flaws(store::Disk& disk) {
  const auto entries = read_entries(disk);
  if (!entries) return {};
  group::Flaws flaws{.has_sound_records = true};
  for (size_t place = first_kept(*entries); place < entries->size(); ++place) {
    if (const uint64_t entry = (*entries)[place]; !check(disk, place, entry))
      flaws.chunks.push_back({file_of(place), offset_of(place), kEntryBytes, store::checksum(bytes_of(entry))});
  }
  return flaws;
}

Status Ledger::drop_flaws(store::Disk& disk) {
  for (const group::Flaw& flaw : find_flaws(disk).chunks) {
    RM_ASSIGN(const store::FilePtr file, disk.open(flaw.name) ? disk.open(flaw.name) : disk.create(flaw.name));
    RM_TRY(file->write(flaw.offset, std::array{ByteView(bytes_of(kDropped))}));
    RM_TRY(file->sync());
  }
  return {};
}

Result<std::unique_ptr<Ledger>> Ledger::open(Runtime& runtime, store::DiskPtr disk, bool reads_only_journal) {
  const auto files = std::make_shared<Files>(Files{std::move(disk)});
  RM_ASSIGN(files->entries, reads_only_journal ? read_entries(*files->disk) : read(*files->disk));
  files->given_up = first_kept(files->entries);
  if (auto resumed = store::Journal::resume(*files->disk)) files->journal = std::move(*resumed);
  if (!files->journal) RM_TRY(files->rewrite_journal());
  return std::unique_ptr<Ledger>(new Ledger(runtime, files));
}

void Ledger::append(uint64_t entry, std::function<void(size_t)> confirmed) {
  waiting_.emplace_back(entry, std::move(confirmed));
  commit();
}

void Ledger::commit() {
  if (waiting_.empty() || std::exchange(is_committing_, true)) return;
  const Waiting group = std::exchange(waiting_, {});
  std::vector<uint64_t> added;
  for (const auto& [entry, confirmed] : group) added.push_back(entry);
  const auto status = std::make_shared<Status>();
  runtime_.offload(
      Work::kDisk, [status, added, files = files_] { *status = files->append(added); }, lifetime_.guard([=, this] {
        if (!*status) return;
        for (const auto& [entry, confirmed] : group) {
          entries_.push_back(entry);
          confirmed(entries_.size() - 1);
        }
        is_committing_ = false;
        commit();
      }));
}

}  // namespace relaymesh::testing
