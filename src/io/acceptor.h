#pragma once

#include "base/descriptor.h"
#include "base/result.h"
#include "io/address.h"
#include "io/event_loop.h"

namespace relaymesh::io {

/// The usual soft limit of 1,024 is there for `select`, and is far below what a server may hold.
void raise_descriptor_limit();

/// A listening TCP socket. `0.0.0.0` means every address, so it takes IPv6 too where the machine has that.
class Acceptor {
 public:
  using Callback = std::function<void(Descriptor socket)>;

  static Result<std::unique_ptr<Acceptor>> listen(EventLoop& loop, std::string_view address);
  Acceptor(EventLoop& loop, Descriptor socket);

  void start(Callback on_connection);
  /// `host:port`, as bound.
  [[nodiscard]] std::string address() const;

 private:
  void accept_some();
  [[nodiscard]] SocketAddress local() const;

  Descriptor socket_;
  Watch watch_;
  Timer pause_;
  Callback on_connection_;
  std::unique_ptr<Acceptor> twin_;  ///< For IPv6.
};

}  // namespace relaymesh::io
