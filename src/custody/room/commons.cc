#include "custody/room/commons.h"

namespace relaymesh::custody {

std::shared_ptr<Budgets> make_budgets() { return std::make_shared<Budgets>(); }

std::shared_ptr<Commons> make_commons(Task ask_for_room) {
  auto commons = std::make_shared<Commons>(make_budgets());
  commons->ask_for_room = std::move(ask_for_room);
  return commons;
}

std::shared_ptr<Commons> make_commons(std::shared_ptr<Budgets> budgets, std::function<void(Task)> post,
                                      Task ask_for_room) {
  auto commons = std::make_shared<Commons>(std::move(budgets));
  commons->has_other_loops = true;
  commons->ask_for_room = std::move(ask_for_room);
  const std::lock_guard lock(commons->budgets->mutex);
  commons->budgets->loops[commons.get()] = {commons, std::move(post)};
  return commons;
}

uint64_t taken_bytes(Budgets& budgets) {
  const std::lock_guard lock(budgets.granting);
  return budgets.taken_bytes;
}

Commons::~Commons() {
  const std::lock_guard lock(budgets->mutex);
  budgets->changes_of_loops += budgets->loops.erase(this);
}

void Commons::publish(const LoopFindings& own) const {
  const std::lock_guard lock(budgets->mutex);
  budgets->loops.at(this).findings = own;
  ++budgets->changes_of_loops;
}

const LoopFindings& Commons::elsewhere() {
  if (changes_seen_ == budgets->changes_of_loops) return elsewhere_;
  const std::lock_guard lock(budgets->mutex);
  changes_seen_ = budgets->changes_of_loops;
  elsewhere_ = {};
  for (const auto& [other, loop] : budgets->loops) {
    if (other == this) continue;
    elsewhere_.receives |= loop.findings.receives;
    elsewhere_.lasting_bytes += loop.findings.lasting_bytes;
    elsewhere_.large_first_batches += loop.findings.large_first_batches;
    for (size_t side = 0; side < elsewhere_.oldest_copy.size(); ++side)
      elsewhere_.oldest_copy.at(side) = std::min(elsewhere_.oldest_copy.at(side), loop.findings.oldest_copy.at(side));
  }
  return elsewhere_;
}

bool Commons::post_to_oldest(Side side, const std::set<const Commons*>& passed,
                             const std::function<void(Commons&)>& task) const {
  const auto age = [side](const Budgets::Loop& loop) {
    return loop.findings.oldest_copy.at(static_cast<size_t>(side));
  };
  const std::lock_guard lock(budgets->mutex);
  const Budgets::Loop* oldest = nullptr;
  for (const auto& [commons, loop] : budgets->loops) {
    if (!passed.contains(commons) && (oldest == nullptr || age(loop) < age(*oldest))) oldest = &loop;
  }
  if (oldest == nullptr) return false;
  oldest->post([weak = oldest->commons, task] {
    if (const std::shared_ptr<Commons> commons = weak.lock()) task(*commons);
  });
  return true;
}

}  // namespace relaymesh::custody
