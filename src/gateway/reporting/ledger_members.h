#pragma once

#include "group/member.h"
#include "ledger/page.h"

namespace relaymesh::gateway {

/// The members that are known to run, and so to have a ledger page for today. One that is only listed may have none.
inline node::Boots members_with_pages(const group::GroupReport& report) {
  node::Boots members;
  for (const group::MemberReport& member : report.members) {
    if (member.answers && !member.address.empty()) members[member.member] = member.boot;
  }
  return members;
}

}  // namespace relaymesh::gateway
