#include "base/utc_text.h"

#include <algorithm>
#include <cstdint>

namespace relaymesh {

// A receipt has three times, and formatting them by a pattern took as long as hashing a small batch.
UtcText utc_text(std::chrono::sys_time<std::chrono::milliseconds> time) {
  using Time = decltype(time);
  time = std::clamp<Time>(time, Time(), std::chrono::sys_days(std::chrono::year(10'000) / 1 / 1) - 1ms);
  const auto midnight = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(midnight);
  const std::chrono::hh_mm_ss clock(time - midnight);
  UtcText text;
  auto* out = text.begin();
  const auto put = [&out](int64_t number, int digits, char after) {
    for (int place = digits; place-- > 0; number /= 10) out[place] = static_cast<char>('0' + number % 10);
    out += digits;
    *out++ = after;
  };
  put(static_cast<int>(date.year()), 4, '-');
  put(static_cast<unsigned>(date.month()), 2, '-');
  put(static_cast<unsigned>(date.day()), 2, 'T');
  put(clock.hours().count(), 2, ':');
  put(clock.minutes().count(), 2, ':');
  put(clock.seconds().count(), 2, '.');
  put(clock.subseconds().count(), 3, 'Z');
  return text;
}

}  // namespace relaymesh
