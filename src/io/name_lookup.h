#pragma once

#include "io/address.h"
#include "io/event_loop.h"

namespace relaymesh::io {

/// Finds the addresses of `host:port`. A name is looked up on a thread of its own, so one that is slow delays no other
/// name, no disk and no exit.
class NameLookup {
 public:
  using Callback = std::function<void(Result<std::vector<SocketAddress>>)>;

  /// The callback runs on the loop, never inside this call nor after this is destroyed. It may destroy this.
  NameLookup(EventLoop& loop, const std::string& address, Callback callback);
  NameLookup(const NameLookup&) = delete;
  NameLookup& operator=(const NameLookup&) = delete;
  ~NameLookup();

 private:
  struct Mailbox;

  std::shared_ptr<Mailbox> mailbox_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
