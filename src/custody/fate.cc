#include "custody/fate.h"

#include "base/codec_parts.h"
#include "custody/types.h"

namespace relaymesh::custody {
namespace {

/// It follows the kinds of hashed input in history/chain.cc.
constexpr uint8_t kHashedStop = 5;

}  // namespace

Stops Stops::then(uint64_t seq, Fate fate) const {
  Writer input;
  write(input.fixed(kHashedStop), *this);
  return {seq, crypto::sha256(input.varint(seq).varint(static_cast<uint8_t>(fate)).view())};
}

void extend(StoppedRanges& ranges, const StoppedRange& next) {
  if (!ranges.empty() && ranges.back().fate == next.fate && ranges.back().last() + 1 == next.first) {
    ranges.back().count += next.count;
  } else {
    ranges.push_back(next);
  }
}

Fate fate_in(const StoppedRanges& ranges, uint64_t seq) {
  const auto range = std::ranges::lower_bound(ranges, seq, {}, &StoppedRange::last);
  return range != ranges.end() && range->first <= seq ? range->fate : Fate::kStored;
}

size_t ranges_after(const StoppedRanges& ranges, uint64_t seq) {
  return ranges.end() - std::ranges::upper_bound(ranges, seq, {}, &StoppedRange::last);
}

StoppedRanges clip(const StoppedRanges& ranges, uint64_t after, uint64_t through) {
  const auto first = std::ranges::upper_bound(ranges, after, {}, &StoppedRange::last);
  const auto end = std::ranges::upper_bound(ranges, through, {}, &StoppedRange::first);
  if (after >= through || first >= end) return {};
  StoppedRanges part(first, end);
  part.back().count -= part.back().last() - std::min(part.back().last(), through);
  const uint64_t passed = std::max(part.front().first, after + 1) - part.front().first;
  part.front().first += passed;
  part.front().count -= passed;
  return part;
}

Stops stops_after(Stops before, const StoppedRanges& ranges) {
  for (const StoppedRange& range : ranges) {
    for (uint64_t seq = range.first; seq <= range.last(); ++seq) before = before.then(seq, range.fate);
  }
  return before;
}

void write(Writer& writer, const Stops& stops) { writer.varint(stops.last).raw(stops.hash); }

Stops read_stops(Reader& reader) { return {reader.varint(kMaxSeq), reader.array<sizeof(crypto::Digest)>()}; }

void write_ranges(Writer& writer, const StoppedRanges& ranges, uint64_t after) {
  write_list(writer, ranges, [&](Writer& out, const StoppedRange& range) {
    out.varint(range.first - std::exchange(after, range.last())).varint(range.count);
    out.varint(static_cast<uint8_t>(range.fate));
  });
}

StoppedRanges read_ranges(Reader& reader, uint64_t after, uint64_t through) {
  return read_list(reader, reader.remaining(), [&](Reader& in) {
    StoppedRange range{.first = after + in.varint(through - std::min(after, through))};
    range.count = in.varint(through + 1 - std::min(range.first, through + 1));
    range.fate = static_cast<Fate>(in.varint(static_cast<uint8_t>(Fate::kInDoubt)));
    if (in.require(range.first > after && range.count > 0 && is_stopped(range.fate))) after = range.last();
    return range;
  });
}

}  // namespace relaymesh::custody
