#include "protocol/hop/room.h"

#include "wire/limits.h"

namespace relaymesh::protocol {
namespace {

size_t room_of(double declared_mbps) {
  return kRoomCopies *
         std::min(allowance_bytes(declared_mbps) + bytes_in(kOverdraftTime, declared_mbps), wire::kMaxWindowBytes);
}

}  // namespace

uint64_t allowance_bytes(double declared_mbps) {
  return kLeastAllowanceBytes + bytes_in(kAllowanceTime, declared_mbps);
}

void Room::set(NodeId bank, Use& use, Use next) {
  if (next.excess_bytes() != use.excess_bytes()) excess_bytes_[bank] += next.excess_bytes() - use.excess_bytes();
  use = next;
}

void Room::add(const Flow& flow, size_t bytes) {
  Use& use = sessions_[{flow.from, flow.to}];
  // A bank may test a route to any node, and that is no session.
  const size_t room_bytes = flow.declared_mbps > 0 ? room_of(flow.declared_mbps) : 0;
  set(flow.from, use, {use.bytes + bytes, std::max(use.room_bytes, room_bytes)});
}

void Room::remove(Ends session, size_t bytes) {
  const auto found = sessions_.find(session);
  Use& use = found->second;
  set(session.first, use, {use.bytes - bytes, use.room_bytes});
  if (use.bytes == 0) sessions_.erase(found);
}

bool Room::is_exceeded_by(NodeId bank) const {
  const auto found = excess_bytes_.find(bank);
  return found != excess_bytes_.end() && found->second > kRoomCopies * kBurstBytes;
}

size_t Room::excess_bytes(Ends session) const {
  const auto found = sessions_.find(session);
  return found == sessions_.end() ? 0 : found->second.excess_bytes();
}

}  // namespace relaymesh::protocol
