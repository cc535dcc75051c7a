#pragma once

#include <gtest/gtest-spi.h>

#include <cstdint>
#include <functional>
#include <iostream>
#include <string_view>

namespace relaymesh {

/// `kByChance` is only for a bug that no known input shows.
enum class KnownBug { kAlways, kByChance };

/// Marks the checks of a bug that is still open, and shows in only some runs. Runs from 0 on are tried until one fails,
/// as one must, each time with `reason` in its message. Any other failure counts. Any change to the protocol reshuffles
/// the runs, so allow ten or more times as many as one failure takes. The known issues name each marked test.
inline void known_bug(std::string_view reason, uint64_t most_runs, const std::function<void(uint64_t run)>& checks,
                      KnownBug shows = KnownBug::kAlways) {
  bool shown = false;
  for (uint64_t run = 0; run < most_runs && !shown; ++run) {
    ::testing::TestPartResultArray results;
    {
      const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
      checks(run);
    }
    for (int index = 0; index < results.size(); ++index) {
      const ::testing::TestPartResult& result = results.GetTestPartResult(index);
      if (result.passed()) continue;
      if (std::string_view(result.message()).find(reason) == std::string_view::npos) {
        ADD_FAILURE() << "this is not the known bug: " << result;
      } else if (!shown) {
        std::cout << "expected failure in run " << run << ": " << result.message() << '\n';
      }
      shown = true;
    }
  }
  if (!shown && shows == KnownBug::kAlways) {
    ADD_FAILURE() << "the known bug did not show: if it is fixed, take the mark off";
  }
}

/// For a bug that shows in every run.
inline void known_bug(std::string_view reason, const std::function<void()>& checks) {
  known_bug(reason, 1, [&](uint64_t /*run*/) { checks(); });
}

}  // namespace relaymesh
