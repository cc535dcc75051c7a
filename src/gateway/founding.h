#pragma once

#include "custody/waiters.h"
#include "gateway/control.h"
#include "group/founding/founding.h"

namespace relaymesh::gateway {

/// Makes a lone gateway the first member of its group while it serves. Its store is copied in passes, each shorter than
/// the last. The final one is made with the store closed, and the requests of that moment wait and are made again.
class Founding {
 public:
  /// The API's.
  struct Requests {
    /// From now on each request is kept, so that it can be made again.
    Task keep;
    std::function<bool()> can_all_be_repeated;
    /// A download would be cut, or a collector told to ask again.
    std::function<bool()> would_disturb;
    /// They must let go of the lone store.
    Task withdraw;
    /// The gateway has a group.
    Task join;
  };

  Founding(Control& control, Requests requests);

  /// Begins, unless it is under way. `answer` comes when it has ended, or after `wait` with the bytes copied so far. A
  /// failure leaves the gateway as it was, and is told once.
  using Answer = std::function<void(Result<std::optional<uint64_t>> copied_bytes)>;
  void ask(const std::vector<group::Listing>& listings, Duration wait, Answer answer);
  /// The process is about to end, and must not wait for a pass.
  void abandon();

 private:
  Status begin(const std::vector<group::Listing>& listings);
  void offload(std::function<Status()> job, std::function<void(Status)> done);
  void make_pass();
  void on_pass(const Status& copied, Duration took);
  void look_for_a_lull();
  void end(const Status& outcome);
  void tell(Instant deadline, const Answer& answer);

  Control& control_;
  const Gateway& gateway_ = control_.front();
  Requests requests_;
  std::vector<group::Listing> listings_;
  node::GroupSettings settings_;
  std::shared_ptr<node::GroupDraft> draft_;  ///< While it is under way.
  std::optional<Status> outcome_;
  int failed_passes_ = 0;
  Duration last_pass_took_ = Duration::max();
  Instant last_pass_ended_;
  std::optional<Instant> ready_since_;
  Timer lull_timer_;
  custody::Waiters waiters_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
