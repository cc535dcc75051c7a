#include "wire/limits.h"

namespace relaymesh::wire {

// Not in the header, so that the test of upgrades can link a later release from a few changed files.
const uint32_t kOldestVersion = 4;
const uint32_t kVersion = 5;

}  // namespace relaymesh::wire
