#include "custody/intake.h"

#include "custody/compression/frames.h"
#include "store/checksum.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kMostUnhashedBytes = 24 * 1024 * 1024;
/// Few enough that writing overlaps with hashing.
constexpr size_t kMostChunksInJob = 8;
/// Smaller pieces are joined, so that a trickle of bytes does not cost many times its size in memory.
constexpr size_t kLeastPieceBytes = 1024;

}  // namespace

std::optional<ShortSums> ShortSums::of(ByteView batch) {
  if (batch.size() > kInlineBytes) return std::nullopt;
  return ShortSums{crypto::sha256(batch), store::checksum(batch)};
}

void Intake::Hasher::run() {
  for (Chunk& chunk : chunks) {
    if (chunk.packed) {
      std::optional<Buffer> expanded = unpack(chunk.pieces, chunk.size, chunk.dictionary);
      broken |= !expanded;
      if (!expanded) return;
      chunk.pieces = {std::move(*expanded)};
    }
    for (const Buffer& piece : chunk.pieces) sha256.update(piece.view());
    chunk.checksum = store::checksum(chunk.pieces);
  }
}

Intake::Intake(StoreContext& context, bool keep, Task on_progress)
    : context_(context),
      on_progress_(std::move(on_progress)),
      payload_(keep ? context.store->new_payload() : nullptr) {}

Intake::~Intake() { context_.budgets().unhashed_bytes -= unhashed_bytes_; }

void Intake::resume(const InboxBook::Part& part) {
  for (const store::Extent& extent : std::span(part.payload->extents()).first(part.chunks)) payload_->add(extent);
  whole_chunks_ = part.chunks;
  midstate_ = part.midstate;
  bytes_ = stored_bytes_ = part.chunks * store::kChunkBytes;
  hasher_ = std::make_shared<Hasher>(Hasher{crypto::Sha256(midstate_, bytes_)});
  unread_chunks_ = part.chunks;
  read_back();
}

// The midstate vouches for the bytes that came, and not for those that are on the disk now.
void Intake::read_back() {
  const auto chunks =
      std::span(payload_->extents()).first(unread_chunks_).last(std::min(unread_chunks_, kMostChunksInJob));
  if (chunks.empty()) return;
  const auto damage = std::make_shared<std::optional<Error>>();
  context_.store->run_read(
      [damage, disk = context_.store->disk(),
       extents = std::vector(chunks.begin(), chunks.end())]() -> store::DiskStatus {
        const store::DiskResult<store::Pieces> read = store::read_each_chunk(*disk, extents);
        if (!read && read.error().is_shortage) return tl::unexpected(read.error());
        if (!read) *damage = read.error();
        return {};
      },
      lifetime_.guard([this, damage, count = chunks.size()](bool /*succeeded*/) {
        damage_ = *damage;
        if (!damage_) unread_chunks_ -= count;
        if (!damage_ && unread_chunks_ > 0) return read_back();
        const Task on_progress = on_progress_;
        on_progress();
      }),
      payload_);
}

void Intake::share(const Entry& entry) {
  if (payload_) {
    for (const store::Extent& extent : entry.payload->extents()) payload_->add(extent);
  }
  bytes_ = stored_bytes_ = entry.label.bytes;
  short_sha256_ = entry.label.sha256;
  ended_ = true;
}

void Intake::expect(uint64_t bytes) {
  expected_bytes_ = bytes;
  promise_.set(bytes - std::min(bytes, stored_bytes_));
}

void Intake::add(Buffer bytes) {
  bytes_ += bytes.size();
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), store::kChunkBytes - filling_.size);
    store::Pieces& pieces = filling_.pieces;
    pieces.push_back(bytes.slice(0, size));
    if (pieces.size() > 1 && size_of(std::span(pieces).last(2)) < kLeastPieceBytes) {
      pieces.end()[-2] = flatten(std::span(pieces).last(2));
      pieces.pop_back();
    }
    bytes = bytes.slice(size);
    filling_.size += size;
    if (filling_.size == store::kChunkBytes) enqueue(std::exchange(filling_, {}));
  }
  start();
}

void Intake::add_packed(store::Pieces frame, size_t size, Buffer dictionary) {
  RM_CHECK(filling_.size == 0);
  bytes_ += size;
  enqueue({.pieces = std::move(frame), .size = size, .packed = true, .dictionary = std::move(dictionary)});
  start();
}

void Intake::end(const std::optional<ShortSums>& sums) {
  if (std::exchange(ended_, true)) return;
  if (!hasher_ && filling_.size <= kInlineBytes) return store_short(sums);
  if (filling_.size > 0) enqueue(std::exchange(filling_, {}));
  start();
}

bool Intake::crowded() const { return unhashed_bytes_ > 0 && context_.budgets().unhashed_bytes > kMostUnhashedBytes; }

std::optional<crypto::Digest> Intake::take_sha256() {
  RM_CHECK(done());
  if (!hasher_) return short_sha256_;
  if (hasher_->broken) return std::nullopt;
  return hasher_->sha256.finish();
}

void Intake::store_short(std::optional<ShortSums> sums) {
  store::Pieces& pieces = filling_.pieces;
  if (pieces.size() != 1) pieces = {flatten(pieces)};
  const ByteView bytes = pieces.front().view();
  if (!sums) sums = ShortSums::of(bytes);
  RM_CHECK(sums.has_value());
  short_sha256_ = sums->sha256;
  stored_bytes_ = bytes.size();
  if (payload_ && !bytes.empty()) context_.store->put(*payload_, std::move(pieces), sums->checksum);
  filling_ = {};
  expect(expected_bytes_);
}

void Intake::enqueue(Chunk chunk) {
  if (!hasher_) hasher_ = std::make_shared<Hasher>();
  unhashed_bytes_ += chunk.size;
  context_.budgets().unhashed_bytes += chunk.size;
  queued_.push_back(std::move(chunk));
}

void Intake::start() {
  if (hashing_ || queued_.empty()) return;
  const auto taken = queued_.begin() + std::min(queued_.size(), kMostChunksInJob);
  hasher_->chunks.assign(std::move_iterator(queued_.begin()), std::move_iterator(taken));
  queued_.erase(queued_.begin(), taken);
  if (unhashed_bytes_ <= kInlineBytes) {
    hasher_->run();
    return store_hashed();
  }
  hashing_ = true;
  context_.runtime.offload(
      Work::kCompute, [hasher = hasher_] { hasher->run(); }, lifetime_.guard([this] {
        hashing_ = false;
        store_hashed();
        start();
        const Task on_progress = on_progress_;
        on_progress();
      }));
}

void Intake::store_hashed() {
  for (Chunk& chunk : hasher_->chunks) {
    unhashed_bytes_ -= chunk.size;
    context_.budgets().unhashed_bytes -= chunk.size;
    stored_bytes_ += chunk.size;
    if (payload_ && !hasher_->broken) context_.store->put(*payload_, std::move(chunk.pieces), chunk.checksum);
  }
  hasher_->chunks.clear();
  expect(expected_bytes_);
  if (hasher_->broken || stored_bytes_ % store::kChunkBytes != 0) return;
  whole_chunks_ = stored_bytes_ / store::kChunkBytes;
  midstate_ = hasher_->sha256.midstate();
}

}  // namespace relaymesh::custody
