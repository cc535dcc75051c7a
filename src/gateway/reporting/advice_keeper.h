#pragma once

#include <deque>

#include "node/background_writer.h"
#include "node/membership.h"
#include "node/messages.h"

namespace relaymesh::node {

/// Hands the coordinator's advice to the workers, and keeps on disk the last that passed certification whole.
class AdviceKeeper {
 public:
  /// As `protocol::Endpoint::advise`. The reply may come inside the call.
  using Advise = std::function<void(const planner::Advice&, std::function<void(Status)>)>;

  /// Starts with the advice on disk. `gone_through` runs whenever the workers have been given all of a message.
  AdviceKeeper(Runtime& runtime, const Membership& membership, Advise advise, Task gone_through);

  /// Advice for another map waits, since that map may be on its way.
  Status offer(Buffer bytes);
  void on_map_changed();

  [[nodiscard]] uint64_t offered_tag() const { return offered_tag_; }
  [[nodiscard]] uint64_t gone_through_tag() const { return gone_through_tag_; }
  [[nodiscard]] uint64_t refusals() const { return refusals_; }

 private:
  /// Returns whether the message is for this map.
  Result<bool> start(const Buffer& bytes);
  /// One session for each turn of the loop, since certifying them all would hold up the data.
  void advise_next();

  const Membership& membership_;
  Advise advise_;
  Task gone_through_;
  std::filesystem::path path_;
  crypto::Digest planning_digest_{};
  Buffer kept_;
  Buffer early_;
  Buffer in_hand_;
  std::deque<planner::Advice> left_in_hand_;
  bool faultless_ = true;
  uint64_t offered_tag_ = 0;
  uint64_t gone_through_tag_ = 0;
  uint64_t refusals_ = 0;
  BackgroundWriter writer_;
  Timer timer_;
  bool is_going_through_ = false;
  /// Of the message in hand.
  Lifetime asking_;
};

}  // namespace relaymesh::node
