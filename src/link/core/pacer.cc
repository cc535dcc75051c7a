#include "link/core/pacer.h"

#include <utility>

namespace relaymesh::io {
namespace {

constexpr Duration kBurstTime = 3ms;
constexpr double kLeastBurstBytes = 1500;

/// A link with a backlog makes up for so much time without a processor. Or a node that runs every 10 ms would get a
/// third of its links' rates, and queue the rest.
constexpr Duration kLongestCatchUp = 16ms;
/// It remembers that until it has sent this many times as much.
constexpr double kCatchUpMemory = 16;
/// After trouble that such bursts may have caused.
constexpr Duration kNoCatchUpFor = 5s;

/// A reader is often away for milliseconds, so a link takes this long to fill its socket.
constexpr Duration kSocketTime = 8ms;
/// But it may always go this many times as fast as its mean rate, over about so long.
constexpr double kPaceOverLoad = 4;
constexpr Duration kLoadMemory = 300ms;

}  // namespace

Pacer::Pacer(double rate, size_t buffer_bytes)
    : buffer_bytes_(static_cast<double>(buffer_bytes)), allowance_(rate, burst_bytes(rate)) {}

double Pacer::bytes_in(Duration time, double rate) const {
  return std::max(std::min(rate * to_seconds(time), buffer_bytes_ / 3), kLeastBurstBytes);
}

double Pacer::burst_bytes(double rate) const { return bytes_in(kBurstTime, rate); }

double Pacer::most_late_bytes(double rate) const { return bytes_in(kLongestCatchUp, rate); }

void Pacer::update(Instant now, const Conditions& conditions) {
  const double burst = burst_bytes(conditions.rate);
  if (conditions.is_troubled && late_bytes_ > burst) catches_up_from_ = now + kNoCatchUpFor;
  const bool catches_up = conditions.has_backlog && !conditions.is_troubled && now >= catches_up_from_;

  load_bytes_ /= 1 + to_seconds(now - std::exchange(updated_, now)) / to_seconds(kLoadMemory);
  const double needed =
      std::max(buffer_bytes_ / to_seconds(kSocketTime), kPaceOverLoad * load_bytes_ / to_seconds(kLoadMemory));
  allowance_.reset(now, std::min(conditions.rate, needed), catches_up ? most_late_bytes(conditions.rate) : burst);
  late_bytes_ = std::max(late_bytes_, level(now) - burst);
}

void Pacer::spend(Instant now, double bytes) {
  allowance_.spend(now, bytes);
  load_bytes_ += bytes;
  late_bytes_ = std::max(late_bytes_ - bytes / kCatchUpMemory, 0.0);
}

}  // namespace relaymesh::io
