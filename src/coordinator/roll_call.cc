#include "coordinator/roll_call.h"

#include <utility>

namespace relaymesh::coordinator {

void RollCall::ask(std::span<const NodeId> relays, Then then) {
  next_.awaited.insert(relays.begin(), relays.end());
  next_.askers.push_back(std::move(then));
  if (current_.askers.empty()) begin_timer_.set(std::max(runtime_.now(), rests_until_));
}

void RollCall::on_new_poll(NodeId node) {
  if (current_.called.erase(node) == 0) return;
  current_.awaited.erase(node);
  current_.present.insert(node);
  if (current_.awaited.empty()) finish_timer_.set_after(0s);
}

bool RollCall::should_end_poll(NodeId node) {
  if (!current_.awaited.contains(node)) return false;
  current_.called.insert(node);
  return true;
}

void RollCall::begin() {
  current_ = std::exchange(next_, {});
  rests_until_ = runtime_.now() + kLeastGap;
  finish_timer_.set_after(current_.awaited.empty() ? Duration{} : kPatience);
  wake_polls_();
}

void RollCall::finish() {
  const Round round = std::exchange(current_, {});
  if (!next_.askers.empty()) begin_timer_.set(std::max(runtime_.now(), rests_until_));
  for (const Then& then : round.askers) then(round.present);
}

}  // namespace relaymesh::coordinator
