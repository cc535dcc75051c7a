#pragma once

#include "gateway/forwarding/router.h"

namespace relaymesh::gateway {

/// Puts a request that spans peers to every member that answers, and merges what they say of their own. Nothing more
/// happens once `lifetime` has ended.
void gather(Gateway& gateway, Router& router, const Lifetime& lifetime, Admitted request);

}  // namespace relaymesh::gateway
