#pragma once

#include "base/descriptor.h"
#include "base/result.h"
#include "io/event_loop.h"

namespace relaymesh::io {

/// A listening TCP socket.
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

  Descriptor socket_;
  Watch watch_;
  Timer pause_;
  Callback on_connection_;
};

}  // namespace relaymesh::io
