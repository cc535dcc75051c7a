#include "custody/history/vault_keeper.h"

namespace relaymesh::custody {
namespace {

/// Each snapshot of the journal repeats the open volume, and each closed one takes memory. So they grow with the vault.
uint64_t enough_volume_bytes(const Vault& vault) {
  return std::clamp<uint64_t>(vault.bytes() / 32, 16 * 1024, store::kChunkBytes);
}

Outcome<RunReceipts> sensible(std::optional<RunReceipts> read, uint64_t last) {
  if (!read) return refuse(Refusal::Code::kDiskFailed, "the receipts through batch {} make no sense", last);
  return std::move(*read);
}

}  // namespace

store::DiskResult<Bytes> read_chunks(store::Disk& disk, const Extents& extents) {
  Bytes bytes;
  for (const store::Extent& extent : extents) {
    RM_ASSIGN(const Buffer chunk, store::read_chunk(disk, extent));
    bytes.insert(bytes.end(), chunk.view().begin(), chunk.view().end());
  }
  return bytes;
}

void read_volume(StoreContext& context, const Volume& volume, const Reply<Bytes>& reply) {
  const auto runs = std::make_shared<store::DiskResult<Bytes>>();
  // No batch depends on a volume. Only a member's store fails, since another member's copy of it then takes over.
  const auto job = [runs, disk = context.store->disk(), extents = volume.payload->extents(),
                    is_members = context.options.is_member]() -> store::DiskStatus {
    *runs = read_chunks(*disk, extents);
    if (!*runs && (is_members || runs->error().is_shortage)) return tl::unexpected(runs->error());
    if (*runs && std::ranges::equal(**runs, kLostVolume))
      *runs = tl::unexpected<store::DiskError>(Error{"they were damaged before the group was made"});
    return {};
  };
  const auto done = [&context, runs, last = volume.last, reply](bool) {
    if (*runs) return reply(std::move(**runs));
    const std::string reason =
        fmt::format("the old receipts that end with batch {} cannot be read: {}", last, runs->error().message);
    context.on_event({.level = Event::Level::kError, .name = "store_damaged", .reason = reason});
    reply(refuse(Refusal::Code::kDiskFailed, "{}", reason));
  };
  context.store->when_durable(
      [&context, payload = volume.payload, job, done] { context.store->run_read(job, done, payload); });
}

void sift_volume(StoreContext& context, const Vault& vault, const Volume& volume, const RunQuery& query,
                 const Reply<RunReceipts>& reply) {
  const auto place = std::ranges::lower_bound(vault.volumes(), volume.end(), {}, &Volume::end);
  const uint64_t previous = place == vault.volumes().begin() ? 0 : std::prev(place)->last;
  const auto parse = [&context, previous, query, last = volume.last, reply](Outcome<Bytes> runs) {
    if (!runs) return reply(tl::unexpected(runs.error()));
    const auto read = std::make_shared<std::optional<RunReceipts>>();
    const auto job = [read, runs = std::move(*runs), previous, query] {
      *read = read_runs(runs, previous, query);
      return store::DiskStatus();
    };
    context.store->run_read(job, [read, last, reply](bool) { reply(sensible(std::move(*read), last)); });
  };
  volume.payload ? read_volume(context, volume, parse) : parse(vault.open_bytes());
}

void VaultKeeper::keep(uint64_t after, uint64_t through) const {
  if (context_->options.receipt_retention == Duration()) return;
  Vault& vault = book_->vault();
  while (after < through) {
    const auto made = make_run(*book_, *notary_, after, std::min(through, after + kMostRunEntries), kMaxSeq);
    if (!made) return vault.note_gap(made.error());
    const ReceiptRun& run = *made;
    if (run.last == after) return;
    const uint64_t era = vault.era_after(after);
    if (era != vault.open_volume().era) close_volume();
    const Volume& open = vault.open_volume();
    Volume longer{era, run.last, std::min(open.earliest, run.earliest), std::max(open.latest, run.latest),
                  std::max(open.added_at, context_->clock())};
    const std::vector<Collection> last = collections_within(book_->collections(), run.last - 1, run.last);
    if (book_->side() == Side::kInbox && !last.empty()) {
      longer.collected_at = last.front().at;
      const Duration due = last.front().at + context_->options.names_kept_for() + book_->names_longer();
      longer.added_at = std::max(longer.added_at, due);
    }
    vault.add(longer, run.bytes);
    // On a full disk the journal has room set aside, and the segments have none.
    if (vault.open_bytes().size() >= enough_volume_bytes(vault) && !context_->store->is_full()) close_volume();
    after = run.last;
  }
}

void VaultKeeper::close_volume() const {
  Vault& vault = book_->vault();
  if (vault.open_bytes().empty()) return;
  Volume volume = vault.open_volume();
  volume.bytes = vault.open_bytes().size();
  volume.payload = context_->store->put_lasting(Buffer::copy_of(vault.open_bytes()));
  vault.close(std::move(volume));
}

void VaultKeeper::read(ReceiptCursor after, const ReceiptFilter& filter, uint64_t signed_through,
                       Reply<ReceiptPage> reply) const {
  const Vault& vault = book_->vault();
  if (const Read<void>& whole = vault.check_whole(); !whole) return reply(tl::unexpected(whole.error()));
  auto closed = std::ranges::upper_bound(vault.volumes(), after, {}, &Volume::end);
  // A volume also tells of the gap before it, which may be in the period though none of its own receipts is.
  const auto is_wanted = [&](const Volume& volume) {
    const SigningTime since = closed == vault.volumes().begin() ? SigningTime() : std::prev(closed)->latest;
    return volume.end() > after && filter.meets(std::min(since, volume.earliest), volume.latest);
  };
  while (closed != vault.volumes().end() && !is_wanted(*closed)) ++closed;
  const bool is_open = closed == vault.volumes().end();
  if (is_open && (vault.open_bytes().empty() || !is_wanted(vault.open_volume())))
    return reply(read_kept(after, filter, signed_through));
  const Volume& volume = is_open ? vault.open_volume() : *closed;
  sift_volume(*context_, vault, volume, {after.era == volume.era ? after.seq : 0, filter},
              [*this, end = volume.end(), reply](Outcome<RunReceipts> read) {
                read ? reply(page_of(std::move(*read), end)) : reply(tl::unexpected(read.error()));
              });
}

Outcome<ReceiptPage> VaultKeeper::read_kept(ReceiptCursor after, const ReceiptFilter& filter,
                                            uint64_t signed_through) const {
  const uint64_t base = book_->chain().base().seq;
  after = std::max(after, ReceiptCursor{book_->vault().era_after(base), base});
  const uint64_t last = std::min(book_->last(), signed_through);
  ReceiptPage page;
  if (after.seq < last) {
    RM_ASSIGN(const ReceiptRun run,
              make_run(*book_, *notary_, after.seq, std::min(last, after.seq + kMostRunEntries), signed_through));
    RM_ASSIGN(RunReceipts read, sensible(read_runs(run.bytes, after.seq, {after.seq, filter}), run.last));
    if (run.last > after.seq) page = page_of(std::move(read), {after.era, run.last});
  }
  if (const Vault& vault = book_->vault(); vault.lacks_before(base) > 0) {
    RM_ASSIGN(const std::optional<SignedHead> next, book_->head_over(base + 1));
    const SigningTime since = vault.open_bytes().empty() && !vault.volumes().empty() ? vault.volumes().back().latest
                                                                                     : vault.open_volume().latest;
    page.has_gap = filter.meets(since, next ? next->stored.time : SigningTime::max());
  }
  return page;
}

ReceiptPage VaultKeeper::page_of(RunReceipts read, ReceiptCursor end) const {
  for (Receipt& receipt : read.receipts) {
    receipt.from = context_->books->owner();
    receipt.to = book_->peer();
    receipt.channel = book_->channel();
    if (book_->side() == Side::kInbox) std::swap(receipt.from, receipt.to);
  }
  if (read.receipts.size() == kMaxPageBatches) end.seq = read.receipts.back().seq;
  return {std::move(read.receipts), end, std::min(read.lacks_through, book_->chain().base().seq) > 0};
}

}  // namespace relaymesh::custody
