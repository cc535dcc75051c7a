#include "link/dialler.h"

#include <gtest/gtest.h>

namespace relaymesh::io {
namespace {

/// A session must accept batches within 2 s of a repair, and a bank may be the only end that can dial.
TEST(Dialler, TriesWithinASecondHoweverLongTheOutage) {
  for (uint32_t failures = 0; failures < 200'000; ++failures) ASSERT_LT(dial_backoff(failures), 1s) << failures;
}

}  // namespace
}  // namespace relaymesh::io
