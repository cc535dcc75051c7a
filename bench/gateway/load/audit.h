#pragma once

#include "job.h"

namespace relaymesh::load {

/// Checks that the inboxes hold each accepted batch under the number that its answer gave, and nothing else, and that
/// each receipt is sound and names its batch's bytes. It takes every core, so it is for after the run.
Status audit(const Job& job, std::vector<Exchange>& exchanges, const Inboxes& inboxes);

}  // namespace relaymesh::load
