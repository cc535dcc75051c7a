#pragma once

#include "group/member.h"
#include "ledger/page.h"

namespace relaymesh::gateway {

/// The members that are known to run, each with its start.
inline node::Boots members_with_pages(const group::GroupReport& report) {
  node::Boots members;
  for (const group::MemberReport& member : report.members) {
    if (member.answers && !member.address.empty()) members[member.member] = member.boot;
  }
  return members;
}

/// Those that `bill` expects pages from.
inline std::set<uint32_t> listed_members(const group::GroupReport& report) {
  std::set<uint32_t> members;
  for (const group::MemberReport& member : report.members) {
    if (!member.address.empty()) members.insert(member.member);
  }
  return members;
}

}  // namespace relaymesh::gateway
