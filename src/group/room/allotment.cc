#include "group/room/allotment.h"

namespace relaymesh::group {

uint64_t Allotment::credit_of(const Taker& taker) {
  Account& account = accounts_[taker.member];
  if (account.boot != taker.boot) account = {taker.boot};
  while (!account.limits.empty() && account.limits.front().round < taker.heard_round) account.limits.pop_front();
  return account.limits.empty() ? 0 : less(account.limits.front().bytes, taker.use.taken);
}

void Allotment::allot(uint64_t room, std::vector<Taker> takers) {
  ++round_;
  for (const Taker& taker : takers) room = less(room, taker.use.unwritten);
  spare_ = room;
  unmet_ = 0;
  // Every disk chooses alike, or two batches could each be granted a part of the disks that they need.
  std::ranges::sort(takers, {}, [](const Taker& taker) { return std::pair(taker.use.asked, taker.member); });
  for (Taker& taker : takers) {
    room = less(room, credit_of(taker));
    if (taker.use.asked > spare_ && unmet_ == 0) unmet_ = taker.use.asked;
    if (taker.use.asked > spare_) taker.use.asked = 0;
    spare_ -= taker.use.asked;
  }
  for (const Taker& taker : takers) {
    // Half is kept back, so that most requests are met with nothing taken from the others.
    const uint64_t wanted = taker.use.asked + spare_ / 2 / takers.size();
    const uint64_t had = credit_of(taker);
    const uint64_t credit = std::min(wanted, had + room);
    room -= less(credit, had);
    std::deque<Limit>& limits = accounts_.at(taker.member).limits;
    while (!limits.empty() && limits.back().bytes <= taker.use.taken + credit) limits.pop_back();
    limits.push_back({round_, taker.use.taken + credit});
  }
}

uint64_t level_within(std::vector<uint64_t> amounts, uint64_t total) {
  std::ranges::sort(amounts, std::greater());
  for (; !amounts.empty(); amounts.pop_back()) {
    if (amounts.back() > total / amounts.size()) return total / amounts.size();
    total -= amounts.back();
  }
  return UINT64_MAX;
}

}  // namespace relaymesh::group
