#include "custody/inbox/stored_download.h"

namespace relaymesh::custody {
namespace {

/// With one at a time, a large batch would wait on the disk and two wake-ups for every chunk.
constexpr size_t kChunksAhead = 6;
/// Past this many in the whole gateway, a download has only its next chunk.
constexpr size_t kChunksAheadOfAll = 64;

}  // namespace

StoredDownload::StoredDownload(StoreContext& context, const Book& book, const Entry& entry, uint64_t seq,
                               uint64_t durable)
    : context_(context), book_(book), durable_(durable), batches_{entry.info(seq)}, payload_(entry.payload) {}

void StoredDownload::extend(size_t most_batches, uint64_t most_bytes) {
  uint64_t bytes = info().bytes;
  // On a failed disk any later batch may be damaged, and would take this one with it.
  if (bytes > most_bytes || context_.failed()) return;
  const std::shared_ptr<store::Payload> all = context_.store->new_payload();
  for (const store::Extent& extent : payload_->extents()) all->add(extent);
  for (uint64_t seq = info().seq + 1; seq <= durable_ && batches_.size() < most_batches; ++seq) {
    // Whatever keeps a batch out is told to the reader that asks for it first.
    const EntryPtr entry = book_.chain().at(seq).value_or(nullptr);
    if (!entry || !entry->payload || book_.lacks_bytes(seq) || is_stopped(entry->label.fate) ||
        bytes + entry->label.bytes > most_bytes)
      break;
    bytes += entry->label.bytes;
    batches_.push_back(entry->info(seq));
    for (const store::Extent& extent : entry->payload->extents()) all->add(extent);
  }
  payload_ = all;
}

void StoredDownload::seek(uint64_t offset) {
  if (offset == 0) return;
  next_chunk_ = offset < info().bytes ? offset / store::kChunkBytes : payload_->extents().size();
  bytes_to_skip_ = offset % store::kChunkBytes;
}

void StoredDownload::next(Reply<Buffer> reply) {
  reply_ = std::move(reply);
  serve();
}

void StoredDownload::serve() {
  while (next_chunk_ < payload_->extents().size() &&
         loads_.size() < (context_.budgets().chunks_ahead < kChunksAheadOfAll ? kChunksAhead : 1)) {
    start_load();
  }
  if (!reply_ || (!loads_.empty() && !loads_.front().ready)) return;
  const Reply<Buffer> reply = std::exchange(reply_, nullptr);
  if (loads_.empty()) return reply(Buffer());
  store::Pieces& pieces = loads_.front().pieces;
  if (pieces.empty()) return reply(context_.refuse_failed());
  if (bytes_to_skip_ > 0) pieces = {flatten(pieces).slice(std::exchange(bytes_to_skip_, 0))};
  Buffer piece = std::move(pieces[next_piece_++]);
  if (next_piece_ == pieces.size()) {
    loads_.pop_front();
    --context_.budgets().chunks_ahead;
    next_piece_ = 0;
  }
  reply(std::move(piece));
}

void StoredDownload::start_load() {
  ++context_.budgets().chunks_ahead;
  Load& load = loads_.emplace_back();
  // Each of these leaves an empty piece in its place.
  Extents unread;
  const Extents& extents = payload_->extents();
  for (size_t bytes = 0; bytes < store::kChunkBytes && next_chunk_ < extents.size(); ++next_chunk_) {
    const store::Extent& extent = extents[next_chunk_];
    bytes += extent.size;
    store::Pieces recent = context_.store->take_recent(extent);
    if (recent.empty()) {
      unread.push_back(extent);
      load.pieces.emplace_back();
    }
    std::ranges::move(recent, std::back_inserter(load.pieces));
  }
  load.ready = unread.empty();
  if (load.ready) return;
  context_.store->read(payload_, std::move(unread), lifetime_.guard([this, &load](store::Pieces chunks) {
    if (chunks.empty()) load.pieces.clear();
    auto chunk = chunks.begin();
    for (Buffer& piece : load.pieces) {
      if (piece.empty()) piece = std::move(*chunk++);
    }
    load.ready = true;
    serve();
  }));
}

}  // namespace relaymesh::custody
