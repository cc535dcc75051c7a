#include "custody/room/promise.h"

namespace relaymesh::custody {

void Promise::set(uint64_t bytes) {
  if (bytes == bytes_) return;
  withdraw_request();
  context_.budgets().promised_bytes += bytes - std::exchange(bytes_, bytes);
  if (granted_ > bytes) commons_.granted_bytes -= std::exchange(granted_, bytes) - bytes;
}

bool Promise::obtain() {
  if (take_within(context_.grant.limit)) return true;
  if (request_) return false;
  request_ = commons_.requests.insert(bytes_ - granted_);
  asked_at_ = context_.runtime.now();
  commons_.ask_for_room();
  return false;
}

bool Promise::take_within(std::optional<uint64_t> limit) {
  const uint64_t lacking = bytes_ - granted_;
  if (lacking > 0 && commons_.ask_for_room) {
    Budgets& budgets = context_.budgets();
    const std::lock_guard lock(budgets.granting);
    if (limit && budgets.taken_bytes + lacking > std::min(*limit, context_.options.latest_limit())) return false;
    budgets.taken_bytes += lacking;
  }
  withdraw_request();
  granted_ = bytes_;
  commons_.taken_bytes += lacking;
  commons_.granted_bytes += lacking;
  return true;
}

bool Promise::is_denied() const {
  // Another member's copies take about 2 s to give their space back.
  constexpr Duration kPatience = 5s;
  return request_ && context_.runtime.now() > asked_at_ + kPatience;
}

void Promise::withdraw_request() {
  if (request_) commons_.requests.erase(*request_);
  request_.reset();
}

}  // namespace relaymesh::custody
