#pragma once

#include "group/member.h"

namespace relaymesh::gateway {

/// The members that are known to run, and so to have a ledger page for today. One that is only listed may have none.
inline std::vector<uint32_t> members_with_pages(const group::GroupReport& report) {
  std::vector<uint32_t> members;
  for (const group::MemberReport& member : report.members) {
    if (member.answers && !member.address.empty()) members.push_back(member.member);
  }
  return members;
}

}  // namespace relaymesh::gateway
