#pragma once

#include "group/network/group_settings.h"
#include "group/ports.h"
#include "io/event_loop.h"

namespace relaymesh::node {

/// A group's register, over the JSON form of etcd's v3 API. A call that its endpoint is slow to answer goes to the
/// next one too, and later calls start with whichever answered.
class EtcdRegister : public group::Register {
 public:
  static Result<std::unique_ptr<EtcdRegister>> create(io::EventLoop& loop, const EtcdSettings& settings) {
    return create(loop, loop, settings, 1500ms);
  }
  /// `clock` says when an endpoint is slow. A call that no endpoint has answered within `give_up_after` fails.
  static Result<std::unique_ptr<EtcdRegister>> create(io::EventLoop& loop, Runtime& clock, const EtcdSettings& settings,
                                                      Duration give_up_after);
};

}  // namespace relaymesh::node
