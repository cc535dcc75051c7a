#pragma once

#include <chrono>
#include <optional>
#include <string_view>

namespace relaymesh::admin {

/// A day or a time that the operator wrote, widened to whole seconds, which is what pages and the history have.
struct Moment {
  std::chrono::sys_seconds from;
  /// The next midnight for a day. For a time, later than `from` only if that has a fraction.
  std::chrono::sys_seconds until;
  bool is_day = false;
};

/// Takes a day since 1970, or any time of RFC 3339. A time may leave out its seconds, and its offset if it is in UTC.
std::optional<Moment> parse_moment(std::string_view text);

}  // namespace relaymesh::admin
