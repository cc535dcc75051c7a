#pragma once

#include "base/token_bucket.h"
#include "link/commons.h"

namespace relaymesh::io {

/// Hands one socket's datagrams to the kernel: by a link thread while they come fast, and else at once. None waits for
/// a thread for long enough to look like a queue on the path.
class Outlet {
 public:
  Outlet(LinkCommons& commons, std::shared_ptr<UdpSocket> socket);

  void send(const Datagrams& datagrams);

 private:
  struct Queue;

  [[nodiscard]] bool find_thread();

  LinkCommons& commons_;
  std::shared_ptr<UdpSocket> socket_;
  TokenBucket usual_rate_;
  Instant fast_until_;
  Instant shuns_thread_until_;
  EventLoop* far_loop_ = nullptr;
  std::shared_ptr<Queue> queue_;
};

}  // namespace relaymesh::io
