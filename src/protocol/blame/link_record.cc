#include "protocol/blame/link_record.h"

#include <utility>

#include "protocol/back_off.h"

namespace relaymesh::protocol {
namespace {

/// Each doubles with every strike.
constexpr Duration kProbationAfterOutage = 500ms;
constexpr Duration kProbation = 2s;
constexpr Duration kLongestProbation = 60s;
/// For a link that was only out or slow. The surplus covers that, and the bill must be steady 5 s after a fault.
constexpr Duration kLongestMildProbation = 4s;
/// Longer than any message that a bank sent before it went down is likely to be on its way.
constexpr Duration kProofOfLife = 300ms;
/// Once a bank is back, its links that were down may each wait out a dial's back-off.
constexpr Duration kReturnTime = 900ms;
/// Between tests that are further apart it may have worked unseen.
constexpr Duration kMostTestGap = 4s;
/// How long a link may go on failing after the cause has gone: one that is down must dial, and one that still
/// acknowledges may have a backlog to repair.
constexpr Duration kTimeToDial = 300ms;
constexpr Duration kTimeToCatchUp = 3s;
/// Two sightings of slowness count if they are this far apart: not one audit's, and not unrelated.
constexpr Duration kSlowLeastGap = 100ms;
constexpr Duration kSlowMostGap = 3s;
/// A late answer is remembered for this long, and for as long again as it was late, up to this.
constexpr Duration kMostLag = 1s;

}  // namespace

LinkState LinkRecord::state(Instant now) const {
  if (is_failing()) return awaits_bank_since_ ? LinkState::kSuspect : LinkState::kClosed;
  return now < probation_until_ ? LinkState::kProbation : LinkState::kGood;
}

Duration LinkRecord::lag(Instant now) const { return now < answered_late_ + kMostLag + lag_ ? lag_ : Duration{}; }

bool LinkRecord::is_overflowing(Instant now) const { return is_too_narrow() && now - overflowed_ < kSlowMostGap; }

bool LinkRecord::is_newly_silent(Instant now) const {
  return gravest_fault() == LinkFault::kSilent && !is_reported() && now < since_ + kTimeToCatchUp;
}

void LinkRecord::begin_failing(Instant since, Instant now) {
  if (is_failing()) return;
  since_ = since;
  awaits_bank_since_ = ends_at_a_bank_ ? std::optional(now) : std::nullopt;
  ++strikes_;
}

void LinkRecord::put_on_probation(Duration first_time, bool may_be_long, Instant now) {
  probation_until_ =
      now + doubled(first_time, std::max(strikes_, 1U) - 1, may_be_long ? kLongestProbation : kLongestMildProbation);
  grave_until_ = std::min(probation_until_, now + kLongestMildProbation);
}

bool LinkRecord::on_failure(LinkFault fault, wire::NextLink seen, Instant sent, Instant now) {
  broke_ = std::max(broke_, sent);
  if (sent <= tested_) return false;
  begin_failing(sent, now);
  since_ = std::min(since_, sent);
  if (!is_outage(fault)) awaits_bank_since_.reset();
  if (!fails_tests_ || !is_outage(fault)) down_.reset();
  if (ends_at_a_bank_ && fault == LinkFault::kDown && !down_) down_ = Down{now};
  if (!fails_tests_) {
    wrong_.reset();
    unanswered_since_.reset();
    proved_.reset();
  }
  if (!is_outage(fault) && wrong_ != LinkFault::kCorrupt) wrong_ = fault;
  if (sent > failed_ + kMostTestGap) unanswered_since_.reset();
  if (is_outage(fault) && !unanswered_since_) unanswered_since_ = now;
  seen_out_ = fault == LinkFault::kDown || seen == wire::NextLink::kSilent;
  unacknowledged_tests_ = seen == wire::NextLink::kUp && fault != LinkFault::kDown ? 0 : unacknowledged_tests() + 1;
  failed_ = sent;
  has_failed_twice_ = fails_tests_;
  fails_tests_ = true;
  fault_ = fault;
  tested_ = sent;
  const Instant moment = fault == LinkFault::kDown ? sent - kTimeToDial : sent;
  const bool is_hard =
      fault != LinkFault::kSilent && (!down_ || (down_->bank_alive && moment >= *down_->bank_alive + kReturnTime));
  const bool may_be_stall = !is_hard && sent < *unanswered_since_ + kLongestStall;
  const bool may_be_bank = is_outage(fault) && (awaits_bank_since_ || moment < excused_until_);
  if (!may_be_stall && !may_be_bank) proved_ = {proved_ ? proved_->from : now, moment};
  return true;
}

bool LinkRecord::on_answer(Instant sent, Instant now) {
  answered_ = std::max(answered_, sent);
  if (!is_failing()) return false;
  const bool was_proved = end_outage();
  return (fails_tests_ && !wrong_ && seen_out_ && on_pass(sent, now)) || was_proved;
}

bool LinkRecord::on_catching_up(Instant now) {
  on_backlog(now);
  moved_ = now;
  return end_outage();
}

bool LinkRecord::end_outage() {
  unanswered_since_.reset();
  down_.reset();
  return fails_tests_ && !wrong_ && std::exchange(proved_, std::nullopt).has_value();
}

bool LinkRecord::on_pass(Instant sent, Instant now) {
  if (sent <= tested_) return false;
  tested_ = sent;
  const LinkState before = state(now);
  const bool was_wrong = is_proved_wrong();
  fails_tests_ = false;
  // An end that has restarted may never take its report back.
  if (sent > reported_) reported_by_from_ = reported_by_to_ = false;
  if (before == LinkState::kClosed && !is_failing())
    put_on_probation(was_wrong ? kProbation : kProbationAfterOutage, was_wrong || is_too_narrow(), now);
  return before != state(now) || is_reported();
}

bool LinkRecord::on_progress() { return fault_ == LinkFault::kSilent && !seen_out_ && end_outage(); }

bool LinkRecord::on_late_answer(Duration lag, Instant now) {
  lag_ = std::min(lag, 2 * kMostLag);
  answered_late_ = now;
  return withdraw_silence();
}

bool LinkRecord::withdraw_silence() {
  if (!fails_tests_ || fault_ != LinkFault::kSilent) return false;
  fails_tests_ = false;
  if (!is_reported()) --strikes_;
  return true;
}

bool LinkRecord::on_slowness(bool overflows, Instant now) {
  if (is_failing()) return false;
  if (now - slowed_ > kSlowMostGap) overflows_ = 0;
  if (overflows && now - std::exchange(overflowed_, now) >= kSlowLeastGap) ++overflows_;
  if (now - slowed_ < kSlowLeastGap) return overflows;
  if (now - std::exchange(slowed_, now) > kSlowMostGap) return false;
  ++strikes_;
  put_on_probation(kProbation, is_too_narrow(), now);
  return true;
}

void LinkRecord::on_report(bool by_sending_end, bool is_down, Instant now) {
  const bool was_closed = state(now) == LinkState::kClosed;
  if (is_down) {
    begin_failing(now, now);
    reported_ = now;
  }
  (by_sending_end ? reported_by_from_ : reported_by_to_) = is_down;
  if (was_closed && !is_failing()) put_on_probation(kProbationAfterOutage, is_too_narrow(), now);
}

bool LinkRecord::on_bank_heard(Instant asked, Instant now) {
  if (down_ && !down_->bank_alive && asked >= down_->found) down_->bank_alive = asked;
  if (!is_failing() || !awaits_bank_since_ || now < *awaits_bank_since_ + kProofOfLife) return false;
  close(now);
  return true;
}

void LinkRecord::close(Instant now) {
  if (!std::exchange(awaits_bank_since_, std::nullopt)) return;
  unanswered_since_.reset();
  excused_until_ = now + kReturnTime;
}

void LinkRecord::excuse(Instant now) {
  excused_until_ = now + kReturnTime;
  // If its sending end says that the bank has gone on acknowledging, the bank may only have been out of reach.
  if (is_proved_wrong() || (fails_tests_ && unacknowledged_tests_ == 0)) return;
  fails_tests_ = false;
  strikes_ = 0;
  probation_until_ = grave_until_ = {};
  since_ = tested_ = now;
  awaits_bank_since_ = now;
}

Instant LinkRecord::next_change(Instant now) const {
  if (grave_until_ > now) return grave_until_;
  if (probation_until_ > now) return probation_until_;
  return (is_failing() ? now : std::max({probation_until_, slowed_, tested_, answered_late_})) + kLongestProbation / 2;
}

}  // namespace relaymesh::protocol
