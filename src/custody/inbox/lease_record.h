#pragma once

#include <string>

#include "base/codec.h"
#include "base/time.h"

namespace relaymesh::custody {

inline constexpr size_t kMaxCollectorNameBytes = 255;
inline constexpr Duration kLongestLeaseTerm = 1h;

/// What the collectors of an inbox's ended leases may have handed over to the bank.
struct HandedOver {
  /// The last collector that may have handed over anything.
  std::string by;
  /// Its own word for how far.
  uint64_t claimed = 0;
  /// How far it could have come, while it has given no later word.
  uint64_t presumed = 0;
  /// How far all those before it may have come.
  uint64_t by_earlier = 0;

  bool operator==(const HandedOver&) const = default;

  [[nodiscard]] uint64_t by_others_than(std::string_view collector) const;
  void add(const std::string& collector, uint64_t claimed_through, uint64_t presumed_through);
};

/// What an inbox stores of its collectors. It changes only when a lease is taken or released.
struct LeaseRecord {
  /// Of the latest lease. Zero if there has been none.
  uint64_t number = 0;
  std::string collector;
  /// How long its holder may be silent before another can take over. Zero once it is released.
  Duration term{};
  /// Whether the holder has promised to claim each batch before it hands that over.
  bool makes_claims = false;
  HandedOver handed;

  bool operator==(const LeaseRecord&) const = default;

  void write(Writer& out) const;
  static LeaseRecord read(Reader& in);
};

}  // namespace relaymesh::custody
