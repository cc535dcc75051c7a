#include "protocol/sending/admission.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace relaymesh::protocol {
namespace {

/// With fewer, one slow peer could hold back the rest. Each session has a window of its own for that.
constexpr size_t kLeastPeers = 3;
constexpr size_t kMostPeers = 9;
constexpr Duration kMemory = 4s;
/// The window always holds what the declared rate sends in this time, and one generation.
constexpr Duration kLeastWindow = 100ms;
constexpr double kLeastWindowBytes = 512 << 10;

}  // namespace

bool Admission::Seat::take_turn() {
  std::list<Seat*>& queue = admission_.queue_;
  if (admission_.has_room() && (queue.empty() || queue.front() == this)) {
    leave_queue();
    return true;
  }
  if (std::ranges::count(queue, this) == 0) queue.push_back(this);
  return false;
}

void Admission::Seat::leave_queue() {
  if (admission_.queue_.remove(this) > 0) admission_.call_next();
}

void Admission::Seat::set_load(uint64_t bytes) {
  admission_.load_bytes_ += bytes - std::exchange(load_bytes_, bytes);
  admission_.call_next();
}

void Admission::set_declared_mbps(double mbps) {
  window_.set_least_bytes(std::max(kLeastWindowBytes, mbps * 1e6 / 8 * to_seconds(kLeastWindow)));
}

void Admission::call_next() {
  if (!queue_.empty() && has_room()) queue_.front()->on_turn_();
}

void Admission::on_delay(NodeId peer, Delay delay, Instant now) {
  std::erase_if(samples_, [&](const Sample& old) { return old.peer == peer || now - old.taken > kMemory; });
  if (samples_.size() == kMostPeers) samples_.pop_front();
  samples_.push_back({peer, delay, now});

  std::vector<Sample> current;
  std::ranges::copy_if(samples_, std::back_inserter(current),
                       [&](const Sample& sample) { return sample.delay.sent >= window_.narrowed_at(); });
  // A prompt answer needs no other to bear it out, or a gateway that has few peers left would keep its limit.
  if (current.size() < kLeastPeers) {
    if (delay.queued > Window::kTarget || delay.sent < window_.narrowed_at()) return;
    current = {samples_.back()};
  }
  const auto typical = current.begin() + static_cast<ptrdiff_t>((current.size() - 1) / 2);
  std::ranges::nth_element(current, typical, {}, [](const Sample& sample) { return sample.delay.queued; });
  window_.on_delay({typical->delay.sent + (now - typical->taken), typical->delay.queued, true}, load_bytes_, now);
  call_next();
}

}  // namespace relaymesh::protocol
