#include "group/replication/fill.h"

namespace relaymesh::group {

void Fill::skip(const Recorder::Contents& contents, const store::SegmentLengths& settled) {
  uncompared_.clear();
  for (const auto& [name, file] : contents.files) {
    const uint64_t length = length_of(settled, name) / kPartBytes * kPartBytes;
    uncompared_.push_back({file, length});
    if (const auto segment = store::segment_number(name); segment && length > 0) {
      skipped_[*segment] = length;
      skipped_numbers_[file] = *segment;
    }
  }
}

void Fill::hear(bool is_mending, std::span<const Difference> differences) {
  if (!is_mending && !all_.empty()) {
    uncompared_.clear();
    asked_.clear();
    unsent_ = all_;
  }
  all_.clear();
  for (const Difference& difference : differences) {
    if (const auto answered = asked_.extract(difference.serial)) want(answered.mapped(), difference);
  }
}

void Fill::want(const Stretch& compared, const Difference& difference) {
  const auto follows_on = [&] { return !unsent_.empty() && unsent_.back().file == compared.file; };
  if (difference.lacks_whole_file) {
    while (follows_on()) unsent_.pop_back();
    if (const auto number = skipped_numbers_.extract(compared.file)) skipped_.erase(number.mapped());
    return unsent_.push_back({compared.file});
  }
  for (size_t part = 0; part < kPartsPerComparison; ++part) {
    if ((difference.parts >> part & 1) == 0) continue;
    const uint64_t offset = compared.offset + part * kPartBytes;
    if (!follows_on() || unsent_.back().end != offset) unsent_.push_back({compared.file, offset});
    unsent_.back().end = offset + kPartBytes;
  }
}

std::optional<Fill::Read> Fill::next() const {
  if (asked_.size() == kMostComparisons) return std::nullopt;
  if (!uncompared_.empty()) return Read{uncompared_.front().file, uncompared_.front().offset, true};
  if (!asked_.empty() || unsent_.empty()) return std::nullopt;
  return Read{unsent_.front().file, unsent_.front().offset};
}

void Fill::on_read(const Read& read, const Recorder::Part& part, uint64_t serial) {
  std::deque<Stretch>& left = read.is_to_compare ? uncompared_ : unsent_;
  // The first answer came meanwhile, and called the comparisons off.
  if (left.empty()) return;
  Stretch& stretch = left.front();
  if (read.is_to_compare && !part.write.name.empty()) asked_[serial] = stretch;
  stretch.offset += part.write.bytes.size();
  if (part.is_last || stretch.offset >= stretch.end) left.pop_front();
}

}  // namespace relaymesh::group
