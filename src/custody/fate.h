#pragma once

#include <vector>

#include "base/codec.h"
#include "crypto/hash.h"

// What becomes of a batch that can expire or be withdrawn. The sender has signed the chain before the receiver decides,
// so the chain cannot hold it. The receiver signs a second running hash instead: see journal/outcomes.md.

namespace relaymesh::custody {

/// The numbers are stored and hashed. At a sender, it counts only once the batch has a signed head.
enum class Fate : uint8_t {
  kStored,
  /// Its bytes were never released, and never will be.
  kVoid,
  /// They never will be again, but may have been from a disk that is lost.
  kInDoubt,
  /// Only for a pending batch in a spool: its bank has asked for it to be stopped.
  kWithdrawn,
};

constexpr bool is_stopped(Fate fate) { return fate == Fate::kVoid || fate == Fate::kInDoubt; }
constexpr std::string_view name_of(Fate fate) {
  return fate == Fate::kVoid ? "void" : fate == Fate::kInDoubt ? "in_doubt" : "stored";
}

/// Stands for all the batches that were stopped, up to some place in a chain.
struct Stops {
  /// Zero if there are none.
  uint64_t last = 0;
  crypto::Digest hash{};

  bool operator==(const Stops&) const = default;
  /// With one more.
  [[nodiscard]] Stops then(uint64_t seq, Fate fate) const;
};

/// Consecutive batches that were stopped in the same way.
struct StoppedRange {
  uint64_t first = 0;
  uint64_t count = 0;
  Fate fate = Fate::kVoid;

  bool operator==(const StoppedRange&) const = default;
  [[nodiscard]] uint64_t last() const { return first + count - 1; }
};
/// Rising.
using StoppedRanges = std::vector<StoppedRange>;

/// Adds a range that follows them all, as a part of the last if it can be.
void extend(StoppedRanges& ranges, const StoppedRange& next);
Fate fate_in(const StoppedRanges& ranges, uint64_t seq);
/// What they have of the batches in (after, through].
StoppedRanges clip(const StoppedRanges& ranges, uint64_t after, uint64_t through = UINT64_MAX);
/// How many of them end past that batch.
size_t ranges_after(const StoppedRanges& ranges, uint64_t seq);
/// It takes a hash for each batch.
Stops stops_after(Stops before, const StoppedRanges& ranges);

void write(Writer& writer, const Stops& stops);
Stops read_stops(Reader& reader);
/// They lie in (after, through].
void write_ranges(Writer& writer, const StoppedRanges& ranges, uint64_t after);
StoppedRanges read_ranges(Reader& reader, uint64_t after, uint64_t through);

}  // namespace relaymesh::custody
