#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// The room that one arriving batch has been given, and has yet to fill. In a group it may fill that only once the
/// members' disks have granted all of it, so that no batch stops half way for another's sake.
class Promise {
 public:
  explicit Promise(StoreContext& context) : context_(context), commons_(*context.commons) {}
  Promise(const Promise&) = delete;
  Promise& operator=(const Promise&) = delete;
  ~Promise() { set(0); }

  void set(uint64_t bytes);
  /// Whether it is granted. Otherwise it has been asked for, and `StoreContext::awaiting_grant` says when to try again.
  bool obtain();
  /// For a small batch that cannot wait. It is taken from the reserve if need be.
  void take() { take_within(std::nullopt); }
  /// It has been asked for for so long that no room is on its way.
  [[nodiscard]] bool is_denied() const;

 private:
  bool take_within(std::optional<uint64_t> limit);
  void withdraw_request();

  StoreContext& context_;
  Commons& commons_;
  uint64_t bytes_ = 0;
  uint64_t granted_ = 0;  ///< Of those.
  std::optional<std::multiset<uint64_t>::iterator> request_;
  Instant asked_at_;
};

}  // namespace relaymesh::custody
