#include "lab/judging/spells.h"

#include <gtest/gtest.h>

#include "lab/banks/payload.h"

namespace relaymesh::lab {
namespace {

TEST(Peaks, FindsTheHighestOfEveryRun) {
  for (std::vector<double> values; values.size() < 20; values.push_back(noise(1, values.size()) % 50)) {
    const Peaks peaks(values);
    for (size_t first = 0; first < values.size(); ++first) {
      for (size_t end = first + 1; end <= values.size(); ++end) {
        EXPECT_EQ(peaks.highest(first, end), *std::max_element(values.begin() + first, values.begin() + end));
      }
    }
    EXPECT_LT(peaks.highest(0, 0), -kNever);
  }
}

TEST(Spells, AsksOfExactlyThoseThatOverlap) {
  std::vector<Spell> given;
  for (uint32_t place = 0; place < 300; ++place) {
    const double from_ms = noise(1, place) % 200;
    given.push_back({.place = place, .from_ms = from_ms});
    if (place % 50 != 0) given.back().until_ms = from_ms + static_cast<double>(noise(2, place) % 10);
  }
  const Spells spells(given);
  for (int from_ms = -5; from_ms < 220; ++from_ms) {
    for (const int until_ms : {from_ms, from_ms + 1, from_ms + 30}) {
      std::multiset<uint32_t> expected;
      for (const Spell& spell : given) {
        if (spell.from_ms <= until_ms && spell.until_ms >= from_ms) expected.insert(spell.place);
      }
      std::multiset<uint32_t> asked;
      EXPECT_FALSE(spells.any_during(from_ms, until_ms, [&](const Spell& spell) {
        asked.insert(spell.place);
        return false;
      }));
      EXPECT_EQ(asked, expected);
      EXPECT_EQ(spells.any_during(from_ms, until_ms, [](const Spell&) { return true; }), !expected.empty());
    }
  }
}

}  // namespace
}  // namespace relaymesh::lab
