#pragma once

#include <string>

#include "base/codec.h"
#include "base/time.h"

namespace relaymesh::custody {

inline constexpr size_t kMaxCollectorNameBytes = 255;
inline constexpr Duration kLongestLeaseTerm = 1h;
/// So that every JSON library keeps a stamp, or a lease's number, exactly.
inline constexpr uint64_t kMostStamp = (uint64_t{1} << 53) - 1;

/// Batches that may have been handed over. A number says how far and not how often, so there is a stamp too.
struct Reach {
  uint64_t through = 0;
  uint64_t stamp = 0;

  bool operator==(const Reach&) const = default;
};

/// A collector's turn at handing over, which begins with the first claim of a lease. The sender keeps the latest, so
/// that it outlives the receiver's disk.
struct CollectorTurn {
  /// Zero if there has been none.
  uint64_t number = 0;
  /// As from `alias_of`.
  std::string alias;
  /// As that collector was told.
  Reach others;

  bool operator==(const CollectorTurn&) const = default;

  void write(Writer& out) const;
  static CollectorTurn read(Reader& in);
};

/// A collector's name may name a machine, so the other bank gets this instead. It is no valid name itself.
std::string alias_of(std::string_view collector);

/// What the collectors of an inbox's ended leases may have handed over to the bank.
struct HandedOver {
  /// The last collector that may have handed over anything. Its alias, if only the sender knew of it.
  std::string by;
  /// Its own word for how far, with its own stamp.
  Reach claimed;
  /// How far it could have come, while it has given no later word.
  uint64_t presumed = 0;
  /// Drawn whenever it may have handed over more, for the others to see.
  uint64_t stamp = 0;
  /// Of all those before it.
  Reach by_earlier;

  bool operator==(const HandedOver&) const = default;

  [[nodiscard]] Reach by_others_than(std::string_view collector) const;
  void add(const std::string& collector, Reach claim, uint64_t presumed_through, uint64_t new_stamp);
};

/// What an inbox stores of its collectors.
struct LeaseRecord {
  /// Of the latest lease. Zero if there has been none.
  uint64_t number = 0;
  std::string collector;
  /// How long its holder may be silent before another can take over. Zero once it is released.
  Duration term{};
  /// Whether the holder has promised to claim each batch before it hands that over.
  bool makes_claims = false;
  HandedOver handed;
  /// Under the latest lease.
  Reach claimed;
  /// This disk has gone back, and a lease that it no longer knows may have had the batches through this one.
  uint64_t lost_through = 0;

  CollectorTurn turn;
  /// Otherwise the next claim begins another.
  bool turn_runs = false;
  /// The last turn that the sender is known to have stored, and the one that it must have before any claim.
  uint64_t kept_turn = 0;
  uint64_t awaited_turn = 0;

  bool operator==(const LeaseRecord&) const = default;

  void write(Writer& out) const;
  static LeaseRecord read(Reader& in);
};

}  // namespace relaymesh::custody
