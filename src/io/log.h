#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <string>

// One line of `key=value` pairs on stderr for each event, from any thread:
//
//   log_warning("link_down", {{"neighbour", name}, {"reason", reason}});
//
// Each event name may have a burst of lines, then one a second. The next line counts those left out.
// It never waits for a reader. Lines that find a pipe full are lost, and the next that fits counts them.

namespace relaymesh::io {

struct LogField {
  template <typename T>
  LogField(std::string_view key, const T& value) : key(key), value(fmt::format("{}", value)) {}

  std::string_view key;
  std::string value;
};

using LogFields = std::initializer_list<LogField>;

/// The event is a fixed name, never a peer's or a user's text.
void log_info(std::string_view event, LogFields fields = {});
void log_warning(std::string_view event, LogFields fields = {});
void log_error(std::string_view event, LogFields fields = {});

}  // namespace relaymesh::io
