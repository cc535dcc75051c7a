#pragma once

#include <fmt/format.h>

#include <charconv>
#include <string>

// A refused member learns which era it must outrank from the words of the refusal, the only thing that it is sent.

namespace relaymesh::custody {

inline constexpr std::string_view kBeforeEra = "in era ";

/// The cause still ends as it did, which is how every release recognises it.
inline std::string with_era(uint64_t era, std::string_view cause) {
  return fmt::format("{}{}, {}", kBeforeEra, era, cause);
}

/// Zero if it names none, as a refusal by 0.7.0 does.
inline uint64_t era_named_in(std::string_view cause) {
  const size_t at = cause.find(kBeforeEra);
  uint64_t era = 0;
  if (at != std::string_view::npos)
    std::from_chars(cause.data() + at + kBeforeEra.size(), cause.data() + cause.size(), era);
  return era;
}

}  // namespace relaymesh::custody
