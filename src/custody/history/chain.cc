#include "custody/history/chain.h"

namespace relaymesh::custody {
namespace {

/// Keeps the kinds of hashed input apart.
enum class Hashed : uint8_t { kSession, kBatch, kJoin, kNamedBatch, kDetails };

constexpr uint64_t stride(size_t level) { return uint64_t{1} << (3 * level); }

/// Where a label's id would have its length, this and more stand for details of so many bytes, which come first.
constexpr uint64_t kDetailsFollow = kMaxIdBytes + 1;
/// Above those, this and a fate come before all else.
constexpr uint64_t kFateComesFirst = kDetailsFollow + kMaxDetailsBytes;
/// Is added to a checkpoint's number if its stops follow. Earlier releases refuse both.
constexpr uint64_t kStopsFollow = kMaxSeq + 1;

void write_bare(Writer& writer, const Label& label) { writer.text(label.id).varint(label.bytes).raw(label.sha256); }

}  // namespace

size_t levels_at(uint64_t seq) {
  size_t levels = 1;
  while (levels < kChainLevels && seq % stride(levels) == 0) ++levels;
  return levels;
}

Checkpoint Checkpoint::first(std::string_view from, std::string_view to, std::string_view channel) {
  Writer input;
  input.fixed(static_cast<uint8_t>(Hashed::kSession)).text(from).text(to);
  if (!channel.empty()) input.text(channel);
  Checkpoint checkpoint;
  checkpoint.links.fill(crypto::sha256(input.view()));
  return checkpoint;
}

Head Checkpoint::head() const {
  std::array<uint8_t, (kChainLevels - 1) * sizeof(crypto::Digest)> others{};
  auto* out = others.data();
  for (const crypto::Digest& link : std::span(links).subspan(1)) out = std::ranges::copy(link, out).out;
  return {.seq = seq, .link = links[0], .other_links = crypto::sha256(others), .stops = stops};
}

void write(Writer& writer, const Details& details) {
  writer.varint(details.accepted_at.value_or(SigningTime()).time_since_epoch().count()).raw(details.more);
}

Details read_details(Reader& reader) {
  const SigningTime::duration since_1970(reader.varint(kLatestSigningTime.time_since_epoch().count()));
  return {SigningTime(since_1970), to_bytes(reader.rest())};
}

void write_without_name(Writer& writer, const Label& label) {
  if (label.fate != Fate::kStored) writer.varint(kFateComesFirst + static_cast<uint8_t>(label.fate));
  if (!label.details.empty()) {
    Writer details;
    write(details, label.details);
    writer.varint(kDetailsFollow + details.view().size()).raw(details.view());
  }
  write_bare(writer, label);
}

void write(Writer& writer, const Checkpoint& checkpoint) {
  writer.varint(checkpoint.seq + (checkpoint.stops.last > 0 ? kStopsFollow : 0));
  for (const crypto::Digest& link : checkpoint.links) writer.raw(link);
  if (checkpoint.stops.last > 0) write(writer, checkpoint.stops);
}

Label read_without_name(Reader& reader) {
  Label label;
  uint64_t length = reader.varint(kFateComesFirst + static_cast<uint8_t>(Fate::kWithdrawn));
  if (length > kFateComesFirst) {
    label.fate = static_cast<Fate>(length - kFateComesFirst);
    length = reader.varint(kFateComesFirst);
  }
  if (length >= kDetailsFollow) {
    Reader details(reader.raw(length - kDetailsFollow));
    label.details = read_details(details);
    reader.require(details.ok());
    length = reader.varint(kMaxIdBytes);
  }
  label.id = as_text(reader.raw(length));
  label.bytes = reader.varint(kMaxBatchBytes);
  label.sha256 = reader.array<32>();
  return label;
}

Duration read_clock(Reader& reader) {
  const Duration time(static_cast<int64_t>(reader.varint()));
  return reader.require(time >= -Duration(kMaxSeq) && time <= Duration(kMaxSeq)) ? time : Duration();
}

Checkpoint read_checkpoint(Reader& reader) {
  const uint64_t number = reader.varint(kStopsFollow + kMaxSeq);
  Checkpoint checkpoint{.seq = number % kStopsFollow};
  for (crypto::Digest& link : checkpoint.links) link = reader.array<32>();
  if (number >= kStopsFollow) checkpoint.stops = read_stops(reader);
  reader.require(checkpoint.stops.last <= checkpoint.seq);
  return checkpoint;
}

crypto::Digest batch_digest(uint64_t seq, const Label& label) {
  Writer input;
  input.fixed(static_cast<uint8_t>(label.name.empty() ? Hashed::kBatch : Hashed::kNamedBatch)).varint(seq);
  write_bare(input, label);
  if (!label.name.empty()) input.text(label.name);
  return crypto::sha256(input.view());
}

crypto::Digest details_digest(const Details& details) {
  // Neighbours mostly have only a time, and the same.
  thread_local std::pair<std::optional<SigningTime>, crypto::Digest> last;
  const bool is_only_a_time = details.accepted_at && details.more.empty();
  if (is_only_a_time && details.accepted_at == last.first) return last.second;
  Writer input;
  write(input.fixed(static_cast<uint8_t>(Hashed::kDetails)), details);
  const crypto::Digest digest = crypto::sha256(input.view());
  if (is_only_a_time) last = {details.accepted_at, digest};
  return digest;
}

crypto::Digest join(const crypto::Digest& left, const crypto::Digest& right) {
  std::array<uint8_t, 65> input{static_cast<uint8_t>(Hashed::kJoin)};
  std::ranges::copy(right, std::ranges::copy(left, input.begin() + 1).out);
  return crypto::sha256(input);
}

static crypto::Digest leaf_of(uint64_t seq, const Label& label) {
  const crypto::Digest digest = batch_digest(seq, label);
  return label.details.empty() ? digest : join(details_digest(label.details), digest);
}

const crypto::Digest& Chain::at_level(uint64_t seq, size_t level) const {
  RM_CHECK(seq >= base_.seq);
  const uint64_t multiple = seq - seq % stride(level);
  return multiple > base_.seq ? at(multiple).chain : base_.links[level];
}

crypto::Digest Chain::fold(uint64_t seq, crypto::Digest hash, size_t levels) const {
  for (size_t level = 0; level < levels; ++level) hash = join(at_level(seq - 1, level), hash);
  return hash;
}

const Stops& Chain::stops(uint64_t seq) const {
  const auto later = std::ranges::upper_bound(stops_, seq, {}, &Stops::last);
  return later == stops_.begin() ? base_.stops : *std::prev(later);
}

StoppedRanges Chain::stopped(uint64_t after, uint64_t through) const {
  StoppedRanges ranges;
  for (auto next = std::ranges::upper_bound(stops_, after, {}, &Stops::last);
       next != stops_.end() && next->last <= through; ++next) {
    extend(ranges, {next->last, 1, at(next->last).label.fate});
  }
  return ranges;
}

Checkpoint Chain::checkpoint(uint64_t seq) const {
  Checkpoint checkpoint{.seq = seq, .stops = stops(seq)};
  for (size_t level = 0; level < kChainLevels; ++level) checkpoint.links[level] = at_level(seq, level);
  return checkpoint;
}

crypto::Digest Chain::next_link(const Label& label) const {
  return fold(last() + 1, leaf_of(last() + 1, label), levels_at(last() + 1));
}

Entry& Chain::append(Label label) {
  const crypto::Digest leaf = leaf_of(last() + 1, label);
  const crypto::Digest chain = fold(last() + 1, leaf, levels_at(last() + 1));
  if (is_stopped(label.fate)) stops_.push_back(stops(last()).then(last() + 1, label.fate));
  detail_bytes_ += label.details.more.size();
  return entries_.emplace_back(Entry{.label = std::move(label), .chain = chain, .leaf = leaf});
}

void Chain::set_fate(uint64_t seq, Fate fate) {
  const Fate before = std::exchange(at(seq).label.fate, fate);
  if (!is_stopped(before) && !is_stopped(fate)) return;
  auto next = std::ranges::lower_bound(stops_, seq, {}, &Stops::last);
  if (is_stopped(before)) next = stops_.erase(next);
  if (is_stopped(fate)) next = stops_.insert(next, {seq});
  for (; next != stops_.end(); ++next) *next = stops(next->last - 1).then(next->last, at(next->last).label.fate);
}

void Chain::keep_through(uint64_t seq) {
  for (; last() > seq; entries_.pop_back()) detail_bytes_ -= entries_.back().label.details.more.size();
  stops_.erase(std::ranges::upper_bound(stops_, seq, {}, &Stops::last), stops_.end());
}

void Chain::forget_through(uint64_t seq) {
  const Checkpoint base = checkpoint(seq);
  for (; base_.seq < seq; ++base_.seq, entries_.pop_front())
    detail_bytes_ -= entries_.front().label.details.more.size();
  stops_.erase(stops_.begin(), std::ranges::upper_bound(stops_, seq, {}, &Stops::last));
  base_ = base;
}

std::vector<ProofStep> Chain::prove(uint64_t seq, uint64_t head) const {
  std::vector<ProofStep> proof;
  for (const Stop& stop : way(seq, head)) add_steps(stop, proof);
  return proof;
}

std::vector<Chain::Stop> Chain::way(uint64_t seq, uint64_t head) {
  std::vector<Stop> stops;
  stops.reserve(std::min<uint64_t>(head - seq + 1, 32));
  stops.push_back({seq});
  while (seq < head) {
    size_t level = levels_at(seq) - 1;
    while (seq + stride(level) > head) --level;
    seq += stride(level);
    stops.push_back({seq, level});
  }
  return stops;
}

void Chain::add_steps(const Stop& stop, std::vector<ProofStep>& proof) const {
  const Label& label = at(stop.seq).label;
  if (stop.level) {
    proof.push_back({.on_left = false, .hash = fold(stop.seq, at(stop.seq).leaf, *stop.level)});
  } else if (!label.details.empty()) {
    proof.push_back({.on_left = true, .hash = details_digest(label.details)});
  }
  for (size_t level = stop.level ? *stop.level + 1 : 0; level < levels_at(stop.seq); ++level)
    proof.push_back({.on_left = true, .hash = at_level(stop.seq - 1, level)});
}

}  // namespace relaymesh::custody
