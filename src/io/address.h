#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace relaymesh::io {

struct HostPort {
  std::string host;  ///< A name or an address, without brackets.
  uint16_t port = 0;
};

/// Reads `host:port` or `[v6 address]:port`.
Result<HostPort> parse_host_port(std::string_view text);

/// Whether `host:port` can be reached from this machine only.
bool is_loopback(std::string_view address);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  /// `host:port`.
  [[nodiscard]] std::string text() const;
};

enum class Lookup : uint8_t {
  kNumericOnly,
  kNames,  ///< May block.
};

/// At least one address for `host:port`.
Result<std::vector<SocketAddress>> resolve(std::string_view address, Lookup lookup);

}  // namespace relaymesh::io
