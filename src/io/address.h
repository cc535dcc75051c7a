#pragma once

#include <string>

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

}  // namespace relaymesh::io
