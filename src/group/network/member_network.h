#pragma once

#include "group/network/group_settings.h"
#include "group/ports.h"
#include "node/membership.h"

namespace relaymesh::node {

/// A member's connections to the others of its bank. It calls each for what it sends, and is called for what it hears.
/// All of it is on the loop, since waking another thread costs more than most messages do (journal/group-cpu.md).
class MemberNetwork : public group::Network {
 public:
  /// These run on the loop, and never after the network is destroyed.
  struct Listener {
    std::function<void(group::MemberId from, const Buffer& message)> on_message;
    std::function<void(group::MemberId from)> on_hung_up;
  };

  /// It follows the membership's keys.
  static Result<std::unique_ptr<MemberNetwork>> listen(io::EventLoop& loop, const GroupSettings& settings,
                                                       Membership& membership);

  /// Begins to take calls.
  virtual void start(Listener listener) = 0;
  /// `host:port`, as bound.
  [[nodiscard]] virtual std::string address() const = 0;
};

}  // namespace relaymesh::node
