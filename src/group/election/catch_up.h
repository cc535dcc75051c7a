#pragma once

#include "group/context.h"

namespace relaymesh::group {

/// Rule 5. A member that starts cannot tell whether its disk is old, so it takes the highest promise and record that
/// any other member has had since then. If it must wait for more, this changes nothing and says for what.
Status catch_up(MemberContext& context, uint64_t boot);

}  // namespace relaymesh::group
