#include "store/pool.h"

#include <utility>

#include "store/shared_room.h"

namespace relaymesh::store {
namespace {

constexpr Duration kSpareLife = 10s;
/// With less room than this, all unused space is given back at once.
constexpr uint64_t kRoomForSparesBytes = uint64_t{1} << 30;
/// Most segments empty whole if they are given a little time.
constexpr Duration kHoleInterval = 30s;

uint64_t beyond(uint64_t amount, uint64_t part) { return amount - std::min(amount, part); }

}  // namespace

uint64_t reserve_bytes(uint64_t journal_bytes) {
  return std::max(kReserveBytes, kReserveBytes / 2 + 2 * journal_bytes);
}

uint64_t Pool::unwritten_bytes() const {
  // It is read first, so that it is never the greater.
  const uint64_t written = written_bytes_;
  return put_bytes_ - written;
}

uint64_t Pool::unclaimed_bytes() const { return beyond(free_bytes_, unwritten_bytes()); }

uint64_t Pool::room_bytes() const {
  return beyond(unclaimed_bytes() + returning_bytes(), reserve_bytes(journal_bytes_));
}

void Pool::note_opening(Instant now, uint64_t free_bytes) {
  note_free_bytes(free_bytes);
  const std::lock_guard lock(mutex_);
  holes_due_ = now + kHoleInterval;
}

bool Pool::join_sweep(size_t store, Instant now) {
  const std::lock_guard lock(mutex_);
  if (!awaited_.empty()) return awaited_.contains(store);
  using enum Segments::Sweep;
  const bool holes = now >= holes_due_;
  if (holes) holes_due_ = now + kHoleInterval;
  const bool is_short = unclaimed_bytes() < kRoomForSparesBytes + returning_bytes();
  garbage_ = segments_->take_garbage(is_short ? kEverything : holes ? kOldHoles : kSegments);
  bytes_being_removed_ += garbage_.bytes;
  for (size_t one = 0; one < stores_; ++one) awaited_.insert(one);
  return true;
}

Garbage Pool::finish_sweep(size_t store, Instant now) {
  const std::lock_guard lock(mutex_);
  awaited_.erase(store);
  if (!awaited_.empty()) return {};
  sort_spares(garbage_, now);
  return std::exchange(garbage_, {});
}

void Pool::sort_spares(Garbage& garbage, Instant now) {
  for (const uint64_t segment : garbage.full_segments) spares_.push_back({segment, now});
  const uint64_t put_bytes = put_bytes_;
  const bool idle = std::exchange(put_bytes_at_sweep_, put_bytes) == put_bytes;
  const bool wanted = !idle && room_bytes() > kRoomForSparesBytes;
  while (!spares_.empty() && (!wanted || now >= spares_.front().since + kSpareLife)) {
    garbage.segments.push_back(spares_.front().segment);
    spares_.pop_front();
  }
}

std::optional<uint64_t> Pool::take_spare() {
  const std::lock_guard lock(mutex_);
  if (spares_.empty()) return std::nullopt;
  // The newest, or all that a backlog left would take turns, and none would grow old.
  const uint64_t segment = spares_.back().segment;
  spares_.pop_back();
  return segment;
}

}  // namespace relaymesh::store
