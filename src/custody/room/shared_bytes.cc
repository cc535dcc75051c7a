#include "custody/room/shared_bytes.h"

namespace relaymesh::custody {

SharedBytes::Hold::Hold(SharedBytes& all, uint64_t key, uint64_t bytes) : all_(all), key_(key), bytes_(bytes) {
  count(1, 0);
}

SharedBytes::Hold::~Hold() { count(-1, is_collected_ ? -1 : 0); }

void SharedBytes::Hold::collect() {
  if (!std::exchange(is_collected_, true)) count(0, 1);
}

void SharedBytes::Hold::count(int64_t holders, int64_t collected) {
  const std::lock_guard lock(all_.mutex_);
  Holders& now = all_.by_key_[key_];
  const Excess before = now.excess(bytes_);
  now = {now.all + holders, now.collected + collected};
  const Excess after = now.excess(bytes_);
  if (now.all == 0) all_.by_key_.erase(key_);
  all_.excess_.bytes += after.bytes - before.bytes;
  all_.totals_.bytes -= after.bytes - before.bytes;
  all_.excess_.retained_bytes += after.retained_bytes - before.retained_bytes;
  all_.totals_.retained_bytes -= after.retained_bytes - before.retained_bytes;
}

}  // namespace relaymesh::custody
