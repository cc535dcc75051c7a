#pragma once

#include "gateway/forwarding/tunnels.h"

namespace relaymesh::gateway {

/// A member of release 0.6.0 ignores expiries and properties, and checks the query only of a request that it is asked
/// itself. This gives the submission to pass to such a member, or nothing if it has been refused.
///
/// A body with such a part is refused as it passes, before that member has its end. An answer names the standard
/// headers that were left out.
std::optional<Admitted> screen_for_old_owner(Runtime& runtime, group::MemberId owner, const Admitted& request);

}  // namespace relaymesh::gateway
