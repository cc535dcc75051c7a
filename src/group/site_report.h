#pragma once

#include "group/context.h"
#include "group/election/directory.h"
#include "group/member.h"

namespace relaymesh::group {

std::vector<SiteReport> site_states(const MemberContext& context);

/// Fills in the report's sites and `site_problem`, from its shards.
void report_sites(const MemberContext& context, const Census& census, GroupReport& report);

}  // namespace relaymesh::group
