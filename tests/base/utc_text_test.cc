#include "base/utc_text.h"

#include <fmt/chrono.h>
#include <gtest/gtest.h>

namespace relaymesh {
namespace {

TEST(UtcText, AgreesWithTheCLibraryUpToTheYear9999) {
  constexpr int64_t kLast = 253'402'300'799'999;
  for (int64_t ms = 0; ms <= kLast; ms = ms == kLast ? kLast + 1 : std::min(kLast, ms + 7'654'321'987)) {
    const UtcText text = utc_text(WallTime(ms * 1ms));
    ASSERT_EQ(std::string(text.begin(), text.end()), fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000));
  }
}

}  // namespace
}  // namespace relaymesh
