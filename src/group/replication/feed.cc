#include "group/replication/feed.h"

#include <cstring>
#include <numeric>
#include <utility>

namespace relaymesh::group {
namespace {

constexpr uint64_t kWindowBytes = 8 << 20;
constexpr uint64_t kFillingWindowBytes = 2 << 20;
constexpr uint64_t kShipmentBytes = 256 * 1024;
constexpr Duration kRoomInterval = 3s;
/// Space that other owners give back counts as on its way for 1.5 s more, and by then a store's measure must show it.
constexpr Duration kTightRoomInterval = 500ms;
constexpr uint64_t kTightBytes = 1 << 30;
/// Each shipment wakes four threads, so operations that nothing waits for are gathered for up to this long.
constexpr Duration kLongestLag = 500ms;

/// The pages that are not all zero, so that holes stay holes. A file's last page is kept too, as it gives the size.
std::vector<Operation> without_holes(const Recorder::Part& part) {
  const Buffer& bytes = part.write.bytes;
  std::vector<Operation> writes;
  for (size_t begin = 0, at = 0; at < bytes.size();) {
    const size_t size = std::min<size_t>(store::kPageBytes, bytes.size() - at);
    const bool is_zero = std::memcmp(bytes.data() + at, store::kZeroPage.data(), size) == 0;
    const bool ends_file = part.is_last && at + size == bytes.size();
    const bool begins_run = begin == at;
    at += size;
    if (is_zero && !ends_file) {
      begin = at;
      continue;
    }
    if (begins_run) writes.emplace_back(part.write).offset += begin;
    writes.back().bytes = bytes.slice(begin, at - begin);
  }
  return writes;
}

}  // namespace

Feed::Feed(MemberContext& context, const Topic& topic, Copy& source, std::shared_ptr<Recorder> recorder, MemberId to,
           const Start& start, Task on_part_read)
    : context_(context),
      topic_(topic),
      source_(source),
      recorder_(std::move(recorder)),
      to_(to),
      on_part_read_(std::move(on_part_read)),
      id_(context.runtime.random().next()),
      reads_(context.runtime, context.on_failure),
      awaits_adoption_(!start.from),
      awaits_settled_(start.closed_since) {
  Shipment first{.tenure = source.place().tenure};
  if (start.from) {
    first.from = *start.from;
  } else {
    ++context.fills;
    first.may_mend = true;
    first.voids_old_copy = start.is_serving;
    first.closed_since = start.closed_since;
    first.synced_at = source.synced.position();
    const Recorder::Contents contents = recorder_->contents();
    first.from.position = contents.position;
    for (const auto& [name, file] : contents.files) {
      first.filling.push_back(
          {.kind = Operation::Kind::kCreate, .name = name, .offset = length_of(source.synced.lengths(), name)});
      fill_.add(file);
    }
  }
  shipped_ = applied_.position = first.from.position;
  ship(std::move(first));
}

void Feed::ship(Shipment shipment) {
  shipment.topic = topic_;
  shipment.feed = id_;
  shipment.serial = serial_++;
  if (briefing_ != source_.briefing) shipment.briefing = briefing_ = source_.briefing;
  if (!shipment.operations.empty()) last_carried_ = context_.now();
  Parcel parcel = encode(std::move(shipment));
  last_shipped_ = context_.now();
  if (unapplied_.empty()) progressed_ = last_shipped_;
  unapplied_.push_back(size_of(parcel.pieces));
  context_.network.send(to_, std::move(parcel));
}

void Feed::end_fill() {
  if (!std::exchange(awaits_adoption_, false)) return;
  --context_.fills;
  context_.on_news();
}

bool Feed::can_wait(Position end, Adoption wanted) const {
  const bool is_holder = wanted == Adoption::kAsHolder;
  if (stamp_ != (is_holder ? topic_.term : Term{}) || (is_holder && source_.log.last_mark() > shipped_)) return false;
  return end < shipped_ + (is_holder ? kShipmentBytes / 4 : kShipmentBytes) &&
         context_.now() < last_carried_ + kLongestLag;
}

uint64_t Feed::unapplied_bytes() const { return std::accumulate(unapplied_.begin(), unapplied_.end(), uint64_t{0}); }

void Feed::pump(Position end, Position keep_from, Adoption wanted, bool source_is_in_doubt) {
  // A part that is being read will belong at the recorder's present position, or a later one.
  if (!reads_.is_idle() || awaits_settled_) return;
  if (awaits_adoption_) end = reading_ ? reading_->part.position : source_.log.tip();
  while (shipped_ < std::min(end, source_.log.tip()) && unapplied_bytes() < kWindowBytes) {
    ship({.operations = source_.log.take(shipped_, std::min(end, shipped_ + kShipmentBytes)), .keep_from = keep_from});
  }
  if (shipped_ < end) return;
  if (reading_) {
    ship_reading();
    return pump(end, keep_from, wanted, source_is_in_doubt);
  }
  if (!fill_.is_done()) {
    // A comparison clears what differs, which may be the only sound bytes.
    if (source_is_in_doubt && (applied_.shipments == 0 || applied_.is_mending)) return;
    if (const auto next = fill_.next(); next && unapplied_bytes() < kFillingWindowBytes) read(*next);
    return;
  }
  // A part may hold the effect of later operations. Those that have ended must be in the copy before it is used.
  if (awaits_adoption_ && shipped_ < recorder_->contents().position) return;
  const Term stamp = wanted == Adoption::kAsHolder ? topic_.term : Term{};
  if (wanted == Adoption::kNone || std::exchange(stamp_, stamp) == stamp) return;
  end_fill();
  ship({.adoption = wanted, .is_damaged = source_.is_damaged});
}

void Feed::read(const Fill::Read& next) {
  const auto reading = std::make_shared<Reading>(Reading{next});
  reads_.add(
      [reading, next, recorder = recorder_]() -> store::DiskStatus {
        RM_ASSIGN(reading->part, recorder->read_part(next.file, next.offset, next.most_bytes()));
        if (next.is_to_compare && !reading->part.write.name.empty())
          reading->comparison = comparison_of(reading->part.write, reading->part.is_last);
        return {};
      },
      [this, reading] {
        reading_ = reading;
        on_part_read_();
      });
}

void Feed::ship_reading() {
  const std::shared_ptr<Reading> reading = std::exchange(reading_, nullptr);
  fill_.on_read(reading->read, reading->part, serial_);
  if (reading->comparison) {
    ship({.comparison = std::move(reading->comparison)});
  } else if (std::vector<Operation> writes = without_holes(reading->part); !writes.empty()) {
    ship({.filling = std::move(writes)});
  }
  progressed_ = context_.now();
}

void Feed::brief() {
  if (briefing_ != source_.briefing) ship({});
}

void Feed::nudge() {
  // A store that finds no room writes nothing, and so would never hear that there is more.
  const Duration interval = applied_.free_bytes < kTightBytes ? kTightRoomInterval : kRoomInterval;
  const bool may_have_other_room = applied_.is_adopted && context_.now() > last_shipped_ + interval;
  if (unapplied_.empty() ? may_have_other_room : stalled_for() >= kHeartbeatInterval) ship({});
}

void Feed::on_applied(const Applied& applied) {
  if (applied.shipments < applied_.shipments || applied.shipments > serial_) return;
  if (applied.shipments > applied_.shipments) progressed_ = context_.now();
  while (unapplied_.size() > serial_ - applied.shipments) unapplied_.pop_front();
  applied_ = applied;
  if (std::exchange(awaits_settled_, false)) fill_.skip(recorder_->contents(), applied.settled);
  fill_.hear(applied.is_mending, applied.differences);
  if (applied.is_adopted && !has_closed_in_) review_lap();
}

// Each lap carries what was written during the one before, so the laps shrink while the line has room to spare.
void Feed::review_lap() {
  const Instant now = context_.now();
  has_closed_in_ = lag() <= kShipmentBytes / 4;
  if (!lap_) lap_ = {source_.log.tip(), now};
  if (has_closed_in_ || applied_.position < lap_->end) return;
  const Duration took = now - lap_->began;
  has_closed_in_ = took <= kLongestLag || took + took / 8 >= lap_->last_took;
  lap_ = {source_.log.tip(), now, took};
}

bool Feed::is_ready() const { return applied_.is_adopted && lag() <= 4 * kWindowBytes; }

bool Feed::is_loaded() const { return applied_.is_adopted && lag() >= kShipmentBytes; }

uint64_t Feed::lag() const { return source_.log.tip() - std::min(source_.log.tip(), applied_.position); }

uint64_t Feed::free_bytes() const { return applied_.free_bytes - std::min(applied_.free_bytes, lag()); }

Duration Feed::stalled_for() const { return unapplied_.empty() ? Duration() : context_.now() - progressed_; }

}  // namespace relaymesh::group
