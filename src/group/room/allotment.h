#pragma once

#include <deque>
#include <map>

#include "group/types.h"
#include "store/shared_room.h"

namespace relaymesh::group {

/// Hands out one disk's room, as a receive window is: each member gets a limit on all that it will ever have taken.
/// Whichever of its recent limits each member goes by, they cannot together take more than the room.
class Allotment {
 public:
  struct Taker {
    MemberId member = 0;
    uint64_t boot = 0;
    store::RoomUse use;
    uint64_t heard_round = 0;  ///< It goes by no limit of an earlier round.
  };

  /// Begins a round. `room` must have been measured after whatever the takers count as written. Each gets a standing
  /// share, which is taken back if a batch needs it, and a batch that waits gets all that it asks or nothing.
  void allot(uint64_t room, std::vector<Taker> takers);

  [[nodiscard]] uint64_t round() const { return round_; }
  /// For one of the last round's takers.
  [[nodiscard]] uint64_t limit_of(MemberId member) const { return accounts_.at(member).limits.back().bytes; }
  /// What is left once every batch that fits has been written.
  [[nodiscard]] uint64_t spare() const { return spare_; }
  /// The smallest request that does not fit, or zero.
  [[nodiscard]] uint64_t unmet() const { return unmet_; }

 private:
  struct Limit {
    uint64_t round = 0;
    uint64_t bytes = 0;
  };
  struct Account {
    uint64_t boot = 0;
    std::deque<Limit> limits;  ///< Each is higher than all later ones.
  };

  /// What it may still take by the limits that it has been sent.
  uint64_t credit_of(const Taker& taker);

  std::map<MemberId, Account> accounts_;
  uint64_t round_ = 0;
  uint64_t spare_ = 0;
  uint64_t unmet_ = 0;
};

/// The highest cap on each of the amounts that keeps their sum within `total`.
uint64_t level_within(std::vector<uint64_t> amounts, uint64_t total);

constexpr uint64_t less(uint64_t amount, uint64_t part) { return amount - std::min(amount, part); }

}  // namespace relaymesh::group
