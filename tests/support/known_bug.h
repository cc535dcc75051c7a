#pragma once

#include <gtest/gtest-spi.h>

#include <functional>
#include <iostream>
#include <string_view>

namespace relaymesh {

enum class KnownBug { kAlways, kByChance };

/// Marks the checks of a bug that is still open. They must fail, each with `reason` in its message. Any other failure
/// counts, and so does a pass, unless the bug shows by chance. The known issues name each marked test.
inline void known_bug(std::string_view reason, const std::function<void()>& checks,
                      KnownBug shows = KnownBug::kAlways) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
    checks();
  }
  bool shown = false;
  for (int index = 0; index < results.size(); ++index) {
    const ::testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.passed()) continue;
    if (std::string_view(result.message()).find(reason) == std::string_view::npos) {
      ADD_FAILURE() << "this is not the known bug: " << result;
    } else if (!shown) {
      std::cout << "expected failure: " << result.message() << '\n';
    }
    shown = true;
  }
  if (!shown && shows == KnownBug::kAlways) {
    ADD_FAILURE() << "the known bug did not show: if it is fixed, take the mark off";
  }
}

}  // namespace relaymesh
