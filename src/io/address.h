#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/bytes.h"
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

  /// Of IPv4 or IPv6.
  static SocketAddress of(const sockaddr& address);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  /// `host:port`.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] int family() const { return storage.ss_family; }
  /// The IP address. One of IPv4 has its four bytes, even if it is written as one of IPv6.
  [[nodiscard]] ByteView host() const;
  [[nodiscard]] uint16_t port() const;
  [[nodiscard]] bool is_wildcard() const;
  /// Whether an interface of this machine has its host.
  [[nodiscard]] bool is_own() const;
  [[nodiscard]] SocketAddress with_port(uint16_t port) const;

  bool operator==(const SocketAddress& other) const { return port() == other.port() && same_host(other); }
  [[nodiscard]] bool same_host(const SocketAddress& other) const;
};

enum class Lookup : uint8_t {
  kNumericOnly,
  kNames,  ///< May block.
};

/// At least one address for `host:port`.
Result<std::vector<SocketAddress>> resolve(std::string_view address, Lookup lookup);

}  // namespace relaymesh::io
