#include "ledger/page.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "ledger/steady_calendar.h"

namespace relaymesh::node {
namespace {

TEST(LedgerPageTest, OpensFormat1) {
  Writer old;
  old.varint(20'000).fixed(uint64_t{7}).varint(1).varint(0).varint(2).real(0.25).text("oak").varint(900).varint(5);
  const LedgerPage page = decode_ledger_page(old.view()).value();
  EXPECT_EQ(to_text(page.day), "2024-10-04");
  EXPECT_EQ(page.place.sequence, 0);
  EXPECT_EQ(page.lines.at({NodeId{0}, NodeId{2}, 0.25, "oak"}).bytes, 900);
}

TEST(LedgerPageTest, RefusesALineThatIsThereTwice) {
  const auto opens = [](const std::vector<int>& links_to) {
    Writer page;
    page.varint(20'000).fixed(uint64_t{7}).varint(links_to.size());
    int bytes = 0;
    for (const int to : links_to) page.varint(0).varint(to).real(0.25).text("oak").varint(++bytes).varint(0);
    return decode_ledger_page(page.view()).has_value();
  };
  EXPECT_TRUE(opens({2, 3, 4}));
  EXPECT_FALSE(opens({2, 2, 4}));
  EXPECT_FALSE(opens({2, 3, 2}));
}

TEST(LedgerPageTest, KeepsEveryField) {
  const Day day(std::chrono::days(20'000));
  LedgerPage page{day,
                  7,
                  {},
                  {8,
                   9,
                   day - std::chrono::days(2),
                   3,
                   PageEnd::kClosed,
                   day + 1h,
                   day,
                   {{1, day + 1s}, {3, day + 2s}},
                   day + 3s,
                   day + 4s},
                  11,
                  {{NodeId{1}, 70}},
                  {{{NodeId{4}, day + 5s}}, {{1, day + 6s}}}};
  for (const uint16_t peer : {1, 4})
    page.lines[{NodeId{0}, NodeId{2}, 0.25, "oak", NodeId{peer}}] = {90, 5, 95U + peer};
  page.place.listed = {1, 3, 32};
  page.last_heard.earlier_runs = {{NodeId{4}, day + 7us}, {NodeId{4}, day + 8us}};
  const LedgerPage read = decode_ledger_page(encode(page)).value();
  EXPECT_EQ(read.lines.at({NodeId{0}, NodeId{2}, 0.25, "oak", NodeId{4}}).ip_bytes, 99);
  EXPECT_EQ(read.total_bytes(), 180);
  EXPECT_EQ(read.payload_bytes, page.payload_bytes);
  EXPECT_EQ(read.last_heard, page.last_heard);
  EXPECT_EQ(read.map_version, 11);
  EXPECT_EQ(read.place.listed, page.place.listed);
  const PagePlace& place = read.place;
  EXPECT_EQ(std::tuple(place.counted_from, place.lost_disk_ran_at), std::tuple(day + 3s, day + 4s));
  EXPECT_EQ(std::tie(place.previous_until, place.members), std::tie(page.place.previous_until, page.place.members));
  EXPECT_EQ(std::tuple(place.series, place.sequence, place.previous_day, place.member, place.end, place.counted_until),
            std::tuple(8, 9, page.place.previous_day, 3, PageEnd::kClosed, day + 1h));
}

struct SteadyCalendarTest : ::testing::Test {
  /// How far the calendar is from the true time, after this long with the clocks this far from it.
  Duration error_after(Duration span, Duration own, std::optional<Duration> witness) {
    Duration error{};
    for (const Instant end = now + span; now < end; now += 1s) {
      const WallTime truth(now.time_since_epoch() + 500'000h);
      error = calendar.read(now, truth + own, witness ? std::optional(truth + *witness) : std::nullopt) - truth;
    }
    return error;
  }

  SteadyCalendar calendar;
  Instant now;
};

TEST_F(SteadyCalendarTest, IgnoresAPassingStepOfEitherClockOrBoth) {
  EXPECT_EQ(error_after(5s, 0s, 0s), 0s);
  for (const Duration step : {Duration(9'000h), Duration(-48h)}) {
    EXPECT_EQ(error_after(30s, step, 0s), 0s);
    EXPECT_EQ(error_after(5s, 0s, step), 0s);
    EXPECT_EQ(error_after(5s, 0s, 0s), 0s);
    EXPECT_EQ(error_after(30s, step, step), 0s);
    EXPECT_EQ(error_after(5s, 0s, 0s), 0s);
  }
  EXPECT_EQ(error_after(2h, 48h, 0s), 0s);
}

TEST_F(SteadyCalendarTest, FollowsAClockThatIsPutRight) {
  EXPECT_EQ(error_after(5s, 48h, 0s), 48h);
  EXPECT_EQ(error_after(1s, 0s, 0s), 0s);
}

TEST_F(SteadyCalendarTest, FollowsALastingStepWithNoWitness) {
  EXPECT_EQ(error_after(5s, 48h, std::nullopt), 48h);
  EXPECT_EQ(error_after(11min, 0s, std::nullopt), 0s);
}

}  // namespace
}  // namespace relaymesh::node
