#include "io/links/core/liveness.h"

#include <algorithm>
#include <utility>

#include "io/links/core/timing.h"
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
/// No chance loss takes so many, which span 0.3 s.
constexpr int kLeastPingsForStall = 6;
/// After a stall the neighbour is asked this often, until it has answered for long enough: at first, for longer than a
/// time slice. That grows with each stall that comes before it is up, and more slowly with others that are brief.
constexpr Duration kSteadyPingGap = 100ms;
constexpr Duration kLeastSteady = 30ms;
constexpr Duration kMostSteady = 1s;
constexpr Duration kBriefStall = 2s;
constexpr Duration kStallMemory = 20s;
/// A neighbour that runs, and gets no answer, pings more often than this.
constexpr Duration kLongestRunningGap = 300ms;

}  // namespace

void Liveness::expect(Instant overdue) {
  if (overdue_) return;
  overdue_ = next_ping_ = overdue;
}

void Liveness::on_heard(Instant now) {
  if (now - std::exchange(heard_, now) > kLongestRunningGap) running_since_ = now;
  // It is not short of a processor, so the path to it is cut.
  if (now - running_since_ >= kMostSteady) steady_at_.reset();
}

void Liveness::on_stall_ended(Duration lasted, Instant now) {
  const bool is_one_of_several = lasted < kBriefStall && now < stall_ended_ + kStallMemory;
  steady_after_ = std::clamp((stutters() ? 8 : is_one_of_several ? 2 : 0) * steady_after_, kLeastSteady, kMostSteady);
  steady_at_ = now + steady_after_;
  stall_ended_ = now;
}

void Liveness::on_answer(std::optional<Instant> overdue, Answer answer, Instant now) {
  if (pings_ >= kLeastPingsForStall) stall_ = silent_for(now);
  if (stall_ && answer == Answer::kToAPing) on_stall_ended(*stall_, now);
  if (answer != Answer::kOfAnyAge) stall_.reset();
  if (pings_ == 0 && steady_at_ <= now) steady_at_.reset();
  steady_ping_ = stutters() ? std::min(steady_ping_, now + std::min(kSteadyPingGap, steady_after_)) : Instant::max();
  pings_ = refusals_ = 0;
  running_since_ = now;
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
  if (now >= steady_ping_) steady_ping_ = Instant::max();
  if (!overdue_) return expect(now + timeout + kFirstPingGap);
  if (now < next_ping_) return;
  next_ping_ = now + std::min(kFirstPingGap * (1 << std::min(pings_++, 8)), kLongestPingGap);
  if (refusals_ > 0 && now < refusals_believed_) next_ping_ = std::min(next_ping_, refusals_believed_);
}

Instant Liveness::ping_at() const {
  const Instant keepalive = next_tick(heard_ + keepalive_, std::min(keepalive_, kKeepaliveTick), phase_);
  return std::min(steady_ping_, overdue_ ? next_ping_ : keepalive);
}

Duration Liveness::silent_for(Instant now) const {
  return overdue_ ? std::max(std::min(now, read_until_) - *overdue_, Duration::zero()) : Duration::zero();
}

bool Liveness::silent(Instant now) const { return pings_ >= kLeastPingsForSilence && silent_for(now) >= kSilentAfter; }

std::optional<std::string_view> Liveness::verdict(Instant now) const {
  if (refusals_ >= 2 && pings_ >= 3 && std::min(now, read_until_) >= refusals_believed_)
    return "nothing listens on its port";
  // Until then, what the link holds is still of use to a neighbour that was only paused.
  if (pings_ >= kLeastPingsToGiveUp && silent_for(now) >= wire::kLongestLateness) return "it has not answered for 30 s";
  return std::nullopt;
}

}  // namespace relaymesh::io
