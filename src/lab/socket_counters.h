#pragma once

#include <mutex>
#include <set>
#include <unordered_map>

#include "base/result.h"
#include "lab/layout.h"

namespace relaymesh::lab {

/// The kernel's own count of the bytes, both ways, on the link connections that this host's nodes accepted. It
/// asks through sock_diag, from outside the nodes, so it shares nothing with the meters. Thread-safe.
class SocketCounters {
 public:
  SocketCounters(const std::string& host, const Layout& layout);

  /// The total so far. A connection that has closed counts as far as the last call saw it.
  Result<uint64_t> read();

 private:
  void count(ByteView message);

  uint32_t address_ = 0;
  std::set<uint16_t> ports_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, uint64_t> counted_;  ///< By the socket's cookie.
  uint64_t total_ = 0;
};

}  // namespace relaymesh::lab
