#pragma once

#include <array>
#include <map>

#include "base/channel_id.h"

namespace relaymesh::custody {

/// Each saves more than the one before, and lets sizes on the wire reveal more. See journal/compression.md.
enum class Compression : uint8_t {
  kNone,
  /// Only XML's markup is matched, and never a value.
  kMarkup,
  /// zstd on all text. It is off, since an outsider who writes part of a batch can then test guesses about the rest.
  /// Turn it on where no batch mixes outsiders' text with secrets.
  kFull,
};
inline constexpr std::array<std::string_view, 3> kCompressionNames{"none", "markup", "full"};

/// What a bank has chosen for one direction.
struct CompressionChoice {
  Compression usual = Compression::kNone;
  /// By `PEER@CHANNEL`, `@CHANNEL` or `PEER`, of which the first that is here counts.
  std::map<std::string, Compression> exceptions;

  [[nodiscard]] Compression of(const PeerChannel& with) const {
    for (const std::string& key : {with.peer + "@" + with.channel, "@" + with.channel, with.peer}) {
      if (const auto found = exceptions.find(key); found != exceptions.end()) return found->second;
    }
    return usual;
  }
};

}  // namespace relaymesh::custody
