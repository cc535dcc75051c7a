#include "protocol/sending/admission.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace relaymesh::protocol {
namespace {

/// With fewer, one slow peer could hold back the rest. Each session has a throttle of its own for that.
constexpr size_t kLeastPeers = 3;
constexpr size_t kMostPeers = 9;
constexpr Duration kMemory = 4s;
/// It always admits what the declared rate sends in this time, and one generation.
constexpr Duration kLeastWindow = 100ms;
constexpr double kLeastWindowBytes = 512 << 10;
/// And a small generation of every second session, or a hub's would wait seconds for their turns.
constexpr double kLeastBytesOfASession = 64 << 10;
/// Slow sessions may fill the window for many seconds. One that has nothing in flight waits no longer than this.
constexpr Duration kLongestWait = 1s;

}  // namespace

bool Admission::Seat::take_turn(Progress progress) {
  std::list<Seat*>& queue = admission_.queue_;
  const Instant now = admission_.runtime_.now();
  const bool is_starved = progress.is_stopped && place_ && now >= joined_ + kLongestWait;
  if (progress.is_prompt || is_starved || (admission_.has_room() && (queue.empty() || queue.front() == this))) {
    leave_queue();
    return true;
  }
  if (!place_) {
    place_ = queue.insert(queue.end(), this);
    joined_ = now;
  }
  if (progress.is_stopped) timer_.set(joined_ + kLongestWait);
  return false;
}

void Admission::Seat::leave_queue() {
  if (!place_) return;
  timer_.cancel();
  admission_.queue_.erase(*std::exchange(place_, std::nullopt));
  admission_.call_next();
}

void Admission::Seat::set_load(uint64_t bytes) {
  admission_.load_bytes_ += bytes - std::exchange(load_bytes_, bytes);
  admission_.call_next();
}

void Admission::set_declared_mbps(double mbps, size_t sessions) {
  least_bytes_ = std::max({kLeastWindowBytes, mbps * 1e6 / 8 * to_seconds(kLeastWindow),
                           kLeastBytesOfASession * static_cast<double>(sessions)});
}

void Admission::call_next() {
  if (!queue_.empty() && has_room()) queue_.front()->on_turn_();
}

void Admission::on_transit(NodeId peer, const Transit& transit) {
  std::erase_if(samples_,
                [&](const Sample& old) { return old.peer == peer || old.transit.ended + kMemory < transit.sent; });
  if (samples_.size() == kMostPeers) samples_.pop_front();
  samples_.push_back({peer, transit});
  if (samples_.size() < kLeastPeers) return;
  std::vector current(samples_.begin(), samples_.end());
  const auto typical = current.begin() + static_cast<ptrdiff_t>(current.size() / 2);
  std::ranges::nth_element(current, typical, {},
                           [](const Sample& sample) { return Throttle::headroom(sample.transit); });
  throttle_.on_transit(typical->transit);
}

}  // namespace relaymesh::protocol
