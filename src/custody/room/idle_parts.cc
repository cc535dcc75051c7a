#include "custody/room/idle_parts.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace relaymesh::custody {

bool IdleParts::Seat::offer(uint64_t bytes) {
  if (std::exchange(offered_, bytes) == 0 && bytes == 0) return false;
  const std::lock_guard lock(all_.mutex_);
  Part& part = all_.parts_[this];
  part.bytes = bytes;
  if (bytes > 0) return part.must_go;
  all_.parts_.erase(this);
  return false;
}

void IdleParts::Seat::ask_for(uint64_t bytes) {
  const std::lock_guard lock(all_.mutex_);
  std::vector<Part*> others;
  for (auto& [seat, part] : all_.parts_) {
    if (part.must_go) return;
    if (seat != this) others.push_back(&part);
  }
  std::ranges::sort(others, {}, &Part::bytes);
  size_t count = 0;
  for (uint64_t freed = 0; freed < bytes; freed += others[count++]->bytes) {
    if (count == others.size()) return;
  }
  while (count > 0) others[--count]->must_go = true;
}

}  // namespace relaymesh::custody
