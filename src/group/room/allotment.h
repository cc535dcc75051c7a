#pragma once

#include <deque>
#include <map>

#include "group/types.h"
#include "store/shared_room.h"

namespace relaymesh::group {

/// Divides one disk's free space among the members that write to it, the *takers*. As in a receive window, each taker
/// gets a limit on the running total of bytes that it has taken. A taker may not have heard its newest limit yet, so
/// older limits count too, and together the takers cannot exceed the free space.
class Allotment {
 public:
  struct Taker {
    MemberId member = 0;
    uint64_t boot = 0;
    store::RoomUse use;
    uint64_t heard_round = 0;  ///< The taker no longer uses limits from before this round.
  };

  /// Begins a round, and sets each taker's limit. `room` is the free space, and must have been measured after every
  /// write that the takers report as done. Each taker gets a share in advance, which is taken back if a waiting batch
  /// needs the space. A waiting batch counts as fitting only if all of it fits.
  void allot(uint64_t room, std::vector<Taker> takers);

  [[nodiscard]] uint64_t round() const { return round_; }
  /// The member's newest limit. The member must have been a taker in the last round.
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
    std::deque<Limit> limits;  ///< Those that may still be in use, from oldest and highest to newest.
  };

  /// How many more bytes the taker could take under the highest limit that it may still be using.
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
