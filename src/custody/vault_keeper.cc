#include "custody/vault_keeper.h"

#include "custody/receipt_run.h"

namespace relaymesh::custody {
namespace {

/// Each snapshot of the journal repeats the open volume, and each closed one takes memory. So they grow with the vault.
uint64_t enough_volume_bytes(const Vault& vault) {
  return std::clamp<uint64_t>(vault.bytes() / 32, 16 * 1024, store::kChunkBytes);
}

ReceiptCursor end_of(const Volume& volume) { return {volume.era, volume.last}; }

/// Reads the chunks that `bytes` still lacks.
void read_rest(Context& context, const Volume& volume, Bytes bytes, Reply<Bytes> reply) {
  if (bytes.size() == volume.bytes) return reply(std::move(bytes));
  context.store->read(volume.payload, bytes.size() / store::kChunkBytes,
                      [&context, volume, bytes, reply](const store::Pieces& pieces) mutable {
                        if (pieces.empty()) return reply(context.refuse_failed());
                        for (const Buffer& piece : pieces)
                          bytes.insert(bytes.end(), piece.view().begin(), piece.view().end());
                        read_rest(context, volume, std::move(bytes), reply);
                      });
}

}  // namespace

void read_volume(Context& context, const Volume& volume, Reply<Bytes> reply) {
  context.store->when_durable([&context, volume, reply = std::move(reply)] { read_rest(context, volume, {}, reply); });
}

void VaultKeeper::keep(uint64_t after, uint64_t through) const {
  if (context_->options.receipt_retention == Duration()) return;
  Vault& vault = book_->vault();
  while (after < through) {
    const ReceiptRun run = make_run(*book_, *notary_, after, std::min(through, after + kMostRunEntries), kMaxSeq);
    if (run.last == after) return;
    const uint64_t era = vault.era_after(after);
    if (era != vault.open_volume().era) close_volume();
    const Volume& open = vault.open_volume();
    Volume longer{era, run.last, std::min(open.earliest, run.earliest), std::max(open.latest, run.latest),
                  context_->clock()};
    const std::vector<Collection> last = collections_within(book_->collections(), run.last - 1, run.last);
    if (book_->side() == Side::kInbox && !last.empty()) {
      longer.collected_at = last.front().at;
      longer.added_at = std::max(longer.added_at, last.front().at + context_->options.names_kept_for());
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
  const auto is_wanted = [&](const Volume& volume) {
    return end_of(volume) > after && filter.meets(volume.earliest, volume.latest);
  };
  const auto volume =
      std::find_if(std::ranges::upper_bound(vault.volumes(), after, {}, end_of), vault.volumes().end(), is_wanted);
  if (volume != vault.volumes().end()) {
    const auto parse = [*this, after, end = end_of(*volume), filter, reply](const Outcome<Bytes>& bytes) {
      reply(bytes.and_then([&](const Bytes& runs) { return page_of(runs, after, end, filter); }));
    };
    return read_volume(*context_, *volume, parse);
  }
  if (!vault.open_bytes().empty() && is_wanted(vault.open_volume()))
    return reply(page_of(vault.open_bytes(), after, end_of(vault.open_volume()), filter));

  const uint64_t base = book_->chain().base().seq;
  after = std::max(after, ReceiptCursor{vault.era_after(base), base});
  const uint64_t last = std::min(book_->last(), signed_through);
  if (after.seq >= last) return reply(ReceiptPage{});
  const ReceiptRun run =
      make_run(*book_, *notary_, after.seq, std::min(last, after.seq + kMostRunEntries), signed_through);
  reply(run.last == after.seq ? ReceiptPage{} : page_of(run.bytes, after, {after.era, run.last}, filter));
}

Outcome<ReceiptPage> VaultKeeper::page_of(ByteView runs, ReceiptCursor after, ReceiptCursor end,
                                          const ReceiptFilter& filter) const {
  std::optional<std::vector<Receipt>> receipts = read_runs(runs, after.era == end.era ? after.seq : 0, filter);
  if (!receipts) return refuse(Refusal::Code::kDiskFailed, "the receipts through batch {} make no sense", end.seq);
  for (Receipt& receipt : *receipts) {
    receipt.from = context_->books->owner();
    receipt.to = book_->peer();
    if (book_->side() == Side::kInbox) std::swap(receipt.from, receipt.to);
  }
  if (receipts->size() == kMaxPageBatches) end.seq = receipts->back().seq;
  return ReceiptPage{std::move(*receipts), end};
}

}  // namespace relaymesh::custody
