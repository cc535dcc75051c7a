#pragma once

#include <netinet/in.h>

#include "base/descriptor.h"
#include "io/event_loop.h"
#include "lab/running/saboteur.h"

namespace relaymesh::lab {

/// Only a sender's host sees its plans, and the relays of a thinnest cut may be on any. So each host posts the plans
/// that attackers follow to the others, at each change and again every second, on the coordinator's unused link port.
class PlanPost {
 public:
  static Result<std::unique_ptr<PlanPost>> open(io::EventLoop& loop, const network::Network& network,
                                                const MeshOptions& options, Saboteur& saboteur);

  void follow(SessionIndex session) { followed_.try_emplace(session); }
  /// Of a sender on this host.
  void on_view(const SessionView& view);

 private:
  PlanPost(io::EventLoop& loop, const network::Network& network, Saboteur& saboteur, Descriptor socket,
           std::vector<sockaddr_in> others);
  void post(const SessionView& view) const;
  void repeat();
  void hear();

  const network::Network& network_;
  Saboteur& saboteur_;
  Descriptor socket_;
  std::vector<sockaddr_in> others_;
  std::map<SessionIndex, std::optional<SessionView>> followed_;
  io::Watch watch_;
  Timer timer_;
};

}  // namespace relaymesh::lab
