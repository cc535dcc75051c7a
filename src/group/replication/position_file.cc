#include "group/replication/position_file.h"

#include "base/codec.h"
#include "store/checksum.h"

namespace relaymesh::group {
namespace {

const std::string kMarkName = "position";
/// The position and its complement, in one of two sectors by turns, so that a write that fails leaves the one before.
constexpr size_t kMarkBytes = 16;
constexpr size_t kWitnessBytes = 24;
constexpr size_t kMarkSpacing = 4096;

std::array<std::optional<Position>, 2> read_marks(store::Disk& copy) {
  std::array<std::optional<Position>, 2> marks;
  for (size_t slot = 0; slot < marks.size(); ++slot) {
    const auto bytes = copy.read_once(kMarkName, slot * kMarkSpacing, kMarkBytes);
    Reader in(bytes ? bytes->view() : ByteView());
    if (const auto position = in.fixed<Position>(); in.fixed<Position>() == ~position) marks[slot] = position;
  }
  return marks;
}

/// Follows a position. 0.4.0 would leave it behind a later one.
Bytes witness_of(Position position, const store::JournalTip& tip) {
  Writer out;
  out.fixed(tip.salt).fixed(tip.bytes);
  return out.fixed(store::checksum(out.view(), position)).take();
}

}  // namespace

std::optional<Position> PositionFile::read(store::Disk& copy) { return std::ranges::max(read_marks(copy)); }

std::optional<PositionFile::Found> PositionFile::find() {
  const std::lock_guard lock(mutex_);
  const auto marks = read_marks(*copy_);
  const std::optional<Position> latest = std::ranges::max(marks);
  if (!latest) return std::nullopt;
  const size_t slot = latest == marks[0] ? 0 : 1;
  next_slot_ = 1 - slot;
  exists_ = true;
  const Buffer bytes = copy_->read_once(kMarkName, slot * kMarkSpacing + kMarkBytes, kWitnessBytes).value_or(Buffer());
  Reader in(bytes.view());
  const store::JournalTip tip{in.fixed<uint64_t>(), in.fixed<uint64_t>()};
  return Found{*latest,
               std::ranges::equal(bytes.view(), witness_of(*latest, tip)) && store::has_gone_back_from(*store_, tip)};
}

store::DiskStatus PositionFile::mark(Position position, std::span<const store::FilePtr> files,
                                     std::vector<store::Write> writes, uint64_t journal_bytes) {
  const std::lock_guard lock(mutex_);
  std::optional<store::JournalTip> tip = store::read_journal_tip(*store_);
  if (tip) tip->bytes = std::max(tip->bytes, journal_bytes);
  return commit(tip, std::max(position, marked_), files, std::move(writes));
}

store::DiskStatus PositionFile::seal(Position position) {
  const std::lock_guard lock(mutex_);
  if (!exists_) {
    RM_ASSIGN(file_, copy_->create(kMarkName));
  }
  exists_ = true;
  has_synced_a_name_ = false;
  return commit(store::read_journal_tip(*store_), std::max(position, marked_), {}, {});
}

store::DiskStatus PositionFile::start_again(Position position) {
  const std::lock_guard lock(mutex_);
  RM_TRY(commit(std::nullopt, position, {}, {}));
  return commit(std::nullopt, position, {}, {});
}

store::DiskStatus PositionFile::commit(const std::optional<store::JournalTip>& tip, Position position,
                                       std::span<const store::FilePtr> files, std::vector<store::Write> writes) {
  if (!file_) {
    RM_ASSIGN(file_, copy_->open(kMarkName));
  }
  // So that no power loss leaves a position with no files, which would pass for a store that was removed.
  // Nor one that vouches for a journal whose name was not yet synced.
  if (!has_synced_a_name_ || (tip && tip->salt != named_salt_)) RM_TRY(copy_->sync_names());
  has_synced_a_name_ = position > 0;
  if (tip) named_salt_ = tip->salt;
  Writer out;
  out.fixed(position).fixed(~position).raw(tip ? witness_of(position, *tip) : Bytes(kWitnessBytes));
  writes.push_back({file_, next_slot_ * kMarkSpacing, {out.view()}});
  RM_TRY(copy_->commit(files, writes));
  next_slot_ = 1 - next_slot_;
  marked_ = position;
  return {};
}

}  // namespace relaymesh::group
