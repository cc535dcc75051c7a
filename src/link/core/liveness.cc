#include "link/core/liveness.h"

#include <algorithm>

#include "link/core/timing.h"
#include "wire/limits.h"

namespace relaymesh::io {
namespace {

constexpr Duration kKeepaliveTick = 2500ms;
constexpr Duration kFirstPingGap = 10ms;
/// So a path that comes back is soon found.
constexpr Duration kLongestPingGap = 200ms;
constexpr Duration kSilentAfter = 800ms;
/// A process that was paused itself has not asked often enough to judge.
constexpr int kLeastPingsForSilence = 7;
constexpr int kLeastPingsToGiveUp = 20;
constexpr Duration kRefusalSlack = 50ms;

}  // namespace

void Liveness::expect(Instant overdue) {
  if (overdue_) return;
  overdue_ = next_ping_ = overdue;
}

void Liveness::on_answer(std::optional<Instant> overdue, Instant now) {
  pings_ = refusals_ = 0;
  overdue_.reset();
  if (overdue) expect(std::max(*overdue, now + kFirstPingGap));
}

void Liveness::on_refused(Duration timeout, Instant now) {
  if (refusals_++ > 0) return;
  refusals_believed_ = now + timeout + kRefusalSlack;
  expect(now + timeout);
  next_ping_ = now;
}

void Liveness::on_ping(Duration timeout, Instant now) {
  if (!overdue_) return expect(now + timeout + kFirstPingGap);
  if (now < next_ping_) return;
  next_ping_ = now + std::min(kFirstPingGap * (1 << std::min(pings_++, 8)), kLongestPingGap);
  if (refusals_ > 0 && now < refusals_believed_) next_ping_ = std::min(next_ping_, refusals_believed_);
}

Instant Liveness::ping_at() const {
  const Instant keepalive = next_tick(heard_ + keepalive_, std::min(keepalive_, kKeepaliveTick), phase_);
  return overdue_ ? next_ping_ : keepalive;
}

Duration Liveness::silent_for(Instant now) const {
  return overdue_ ? std::max(std::min(now, read_until_) - *overdue_, Duration::zero()) : Duration::zero();
}

bool Liveness::silent(Instant now) const { return pings_ >= kLeastPingsForSilence && silent_for(now) >= kSilentAfter; }

bool Liveness::refused(Instant now) const {
  return refusals_ >= 2 && pings_ >= 3 && std::min(now, read_until_) >= refusals_believed_;
}

std::optional<std::string_view> Liveness::verdict(Instant now) const {
  if (refused(now)) return "nothing listens on its port";
  // Until then, what the link holds is still of use to a neighbour that was only paused.
  if (pings_ >= kLeastPingsToGiveUp && silent_for(now) >= wire::kLongestLateness) return "it has not answered for 30 s";
  return std::nullopt;
}

}  // namespace relaymesh::io
