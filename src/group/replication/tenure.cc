#include "group/replication/tenure.h"

#include <utility>

#include "group/replication/reading.h"

namespace relaymesh::group {
namespace {

/// The store's other jobs wait while the second holder is further behind than this.
constexpr uint64_t kMostUnconfirmedBytes = 16 << 20;
/// A follower that is further behind than this starts afresh.
constexpr uint64_t kMostLogBytes = 128 << 20;
constexpr uint64_t kMostMissedBytes = 32 << 20;
constexpr Duration kLongestAbsence = 60s;

}  // namespace

Result<std::unique_ptr<Tenure>> Tenure::begin(MemberContext& context, ShardId shard, Copy& copy, Task on_change) {
  RM_CHECK(copy.is_idle());
  std::unique_ptr<Tenure> tenure(new Tenure(context, shard, copy, std::move(on_change)));
  const Task ship = tenure->lifetime_.guard([self = tenure.get()] {
    self->gather();
    self->advance();
  });
  // The copy is finished, for its stamp, before the store opens.
  RM_ASSIGN(tenure->recorder_, Recorder::create_on(
                                   tenure->watch_, copy.log.tip(), copy.is_own_work(),
                                   [&host = context.host, ship] { host.post(ship); }, copy.position_file()));
  store::SegmentLengths closed;
  for (const auto& [name, file] : tenure->recorder_->contents().files) {
    if (const auto segment = store::segment_number(name)) closed[*segment] = store::kMaxSegmentBytes;
  }
  copy.synced = {std::move(closed), copy.log.tip()};
  copy.begin_tenure(context.runtime.random().next() | 1);
  return tenure;
}

Tenure::Tenure(MemberContext& context, ShardId shard, Copy& copy, Task on_change)
    : context_(context), copy_(copy), on_change_(std::move(on_change)), topic_{shard} {}

Tenure::~Tenure() {
  if (recorder_) close();
}

void Tenure::prepare(const Term& term, MemberId second) {
  is_serving_ = false;
  topic_.term = term;
  second_ = second;
  gather();
  advance();
}

void Tenure::serve(const std::function<void(const Error&)>& on_failure) {
  is_serving_ = true;
  if (state_ == State::kUnopened) {
    state_ = State::kLoading;
    if (copy_.is_damaged) copy_.briefing.clear();
    const auto on_opened = [this, on_failure, shortages = watch_->shortages()](const Status& opened) {
      if (opened) {
        state_ = State::kLoaded;
        gather();
        show();
        return context_.post(lifetime_.guard([this] { advance(); }));
      }
      was_short_ = watch_->shortages() > shortages;
      // That may close the tenure, whose feeds may be the caller.
      context_.post(lifetime_.guard([this, on_failure, error = opened.error()] {
        if (is_closed()) return;
        if (!was_short_) copy_.note_damage(topic_.shard, error);
        on_failure(error);
      }));
    };
    context_.host.open(topic_.shard, *this, recorder_, copy_.briefing, on_opened);
  }
  if (state_ != State::kLoading) show();
  advance();
}

void Tenure::show() {
  // Opening may have written, and the store takes all that it has read for synced.
  held_.emplace(state_ == State::kLoaded ? copy_.log.tip() : 0, [this, term = topic_.term] {
    if (term != topic_.term) return;
    state_ = State::kShown;
    context_.host.on_serving(topic_.shard, term);
    context_.on_news();
    std::ranges::move(std::exchange(being_checked_, {}), std::back_inserter(unchecked_));
    send_check();
  });
}

void Tenure::close() {
  brief();
  const State was = std::exchange(state_, State::kClosed);
  if (was == State::kClosed) return;
  is_serving_ = false;
  if (was != State::kUnopened) context_.host.close(topic_.shard);
  recorder_->close();
  held_.clear();
  answer_checks(std::exchange(being_checked_, {}), false);
  answer_checks(std::exchange(unchecked_, {}), false);
  gather();
  context_.on_news();
}

void Tenure::offload(Work kind, Task job, Task done) {
  if (kind == Work::kCompute) return context_.runtime.offload(kind, std::move(job), std::move(done));
  ++jobs_;
  const auto synced = std::make_shared<Position>();
  context_.runtime.offload(
      kind, [synced, recorder = recorder_, job = std::move(job)] { *synced = recorder->run_and_find_sync(job); },
      lifetime_.guard([this, synced, done = std::move(done)]() mutable { on_job_ended(*synced, std::move(done)); }));
}

void Tenure::on_job_ended(Position synced, Task done) {
  --jobs_;
  gather();
  if (const std::optional<Error> failure = recorder_->failure()) return context_.on_failure(*failure);
  if (synced > 0) brief();
  const Position tip = copy_.log.tip();
  if (!is_closed()) held_.emplace(std::max(synced, tip - std::min(tip, kMostUnconfirmedBytes)), std::move(done));
  advance();
}

void Tenure::gather() {
  Recorder::Taken taken = recorder_->take();
  copy_.note(std::move(taken.operations), taken.made, taken.marked, lifetime_.guard([this] { advance(); }));
}

void Tenure::brief() {
  if (!is_open()) return;
  copy_.briefing = context_.host.briefing(topic_.shard);
  for (auto& [member, feed] : feeds_) feed.brief();
}

Position Tenure::confirmed() const {
  return second_ == 0 ? copy_.settled() : std::min(copy_.settled(), feeds_.at(second_).applied().position);
}

void Tenure::advance() {
  const Feed* second = feed_of(second_);
  Position slowest = copy_.log.tip();
  uint64_t free_bytes = UINT64_MAX;
  uint64_t size_bytes = context_.smallest_disk_bytes();
  for (const auto& [member, feed] : feeds_) {
    slowest = std::min(slowest, feed.applied().position);
    if (!feed.applied().is_adopted) continue;
    free_bytes = std::min(free_bytes, feed.free_bytes());
    size_bytes = std::min(size_bytes, feed.applied().size_bytes);
  }
  recorder_->limit_space(free_bytes, size_bytes);
  // A follower is never ahead of the second holder, which can then bring it up from its log if it takes over.
  const Position followed = second != nullptr ? second->applied().position : second_ == 0 ? copy_.log.tip() : 0;
  for (auto& [member, feed] : feeds_) {
    // A part may differ because it has rotted here since it was verified.
    if (feed.has_just_compared()) has_opened() ? verify() : verify(feed.skipped());
    const Position end = member == second_ ? copy_.log.tip() : followed;
    const Adoption as_follower = is_serving_ ? Adoption::kAsFollower : Adoption::kNone;
    const bool is_in_doubt = feed.awaits_adoption() && (verifications_ > 0 || (copy_.is_damaged && !spreads_damage_));
    const Adoption wanted = is_in_doubt ? Adoption::kNone : member == second_ ? Adoption::kAsHolder : as_follower;
    if (!is_serving_ || !is_open() || !feed.can_wait(end, wanted)) feed.pump(end, slowest, wanted, is_in_doubt);
  }
  std::erase_if(absences_, [&](const auto& entry) {
    return copy_.log.tip() > entry.second.position + kMostMissedBytes || now() > entry.second.since + kLongestAbsence;
  });
  for (const auto& [member, absence] : absences_) slowest = std::min(slowest, absence.position);
  // Until it serves, there may be copies that it has yet to feed.
  if (is_open() && is_serving_) copy_.log.trim(slowest);

  while (is_serving_ && second_is_stamped() && !held_.empty() && held_.begin()->first <= confirmed()) {
    held_.extract(held_.begin()).mapped()();
  }
  if (!is_serving_) on_change_();
}

bool Tenure::can_continue(const Holding& holding) const {
  return holding.is_live && (!holding.is_damaged || copy_.is_damaged) && copy_.leads_on_from(holding.place);
}

void Tenure::verify(const store::SegmentLengths& unread) {
  const bool is_of_all = unread.empty();
  if (is_of_all && std::exchange(is_verifying_all_, true)) return;
  ++verifications_;
  verify_despite_shortages(context_, topic_.shard, recorder_, unread,
                           lifetime_.guard([this, is_of_all](const Status& verified) {
                             if (is_closed()) return;
                             --verifications_;
                             if (is_of_all) is_verifying_all_ = false;
                             if (is_of_all && verified) copy_.is_damaged = false;
                             if (!verified) copy_.note_damage(topic_.shard, verified.error());
                             advance();
                           }));
}

void Tenure::feed(MemberId member, const Holding& holding) {
  gather();
  feeds_.erase(member);
  absences_.erase(member);
  Feed::Start start{.is_serving = is_serving_};
  if (can_continue(holding)) {
    start.from = holding.place;
  } else if (!has_opened() && !copy_.is_damaged) {
    start.closed_since = context_.book.pledges.shards[topic_.shard].record.term;
  } else {
    verify();
  }
  feeds_.try_emplace(member, context_, topic_, copy_, recorder_, member, start, [this] {
    gather();
    advance();
  });
}

void Tenure::drop_feed(MemberId member) {
  const auto dropped = feeds_.extract(member);
  if (dropped && !dropped.mapped().awaits_adoption()) absences_[member] = {dropped.mapped().applied().position, now()};
}

const Feed* Tenure::feed_of(MemberId member) const {
  const auto feed = feeds_.find(member);
  return feed == feeds_.end() ? nullptr : &feed->second;
}

Members Tenure::fed() const {
  Members members;
  for (const auto& [member, feed] : feeds_) members.insert(member);
  return members;
}

bool Tenure::second_is_stamped() const {
  return second_ == 0 || (feeds_.contains(second_) && feeds_.at(second_).applied().stamp == topic_.term);
}

uint64_t Tenure::unapplied_bytes() const {
  uint64_t most = 0;
  for (const auto& [member, feed] : feeds_) most = std::max(most, feed.applied().is_adopted ? feed.lag() : 0);
  return most;
}

bool Tenure::second_is_level() const {
  return !feeds_.contains(second_) || feeds_.at(second_).applied().position == copy_.log.tip();
}

void Tenure::on_applied(MemberId from, const Applied& applied) {
  const auto feed = feeds_.find(from);
  if (feed == feeds_.end() || feed->second.id() != applied.feed) return;
  const bool is_first = feed->second.awaits_settled();
  const size_t skipped = feed->second.skipped().size();
  feed->second.on_applied(applied);
  // Rule 11: only what is not sent may go unread.
  if (is_first || feed->second.skipped().size() < skipped) has_opened() ? verify() : verify(feed->second.skipped());
  if (applied.size_bytes != UINT64_MAX) context_.others.at(from).disk_bytes = applied.size_bytes;
  advance();
}

void Tenure::tick() {
  brief();
  gather();
  if (const Status sound = is_open() ? context_.host.condition(topic_.shard) : Status(); !sound)
    copy_.note_damage(topic_.shard, sound.error());
  std::erase_if(feeds_, [&](const auto& feed) {
    const Position applied = feed.second.applied().position;
    return feed.first != second_ && copy_.log.tip() > applied + kMostLogBytes;
  });
  for (auto& [member, feed] : feeds_) feed.nudge();
  if (is_serving_ && !being_checked_.empty() && second_ != 0) context_.send(second_, Check{topic_, check_id_});
  advance();
}

void Tenure::confirm_owner(std::function<void(bool)> done) {
  if (is_closed()) return answer_checks({std::move(done)}, false);
  unchecked_.push_back(std::move(done));
  send_check();
}

void Tenure::send_check() {
  if (!is_serving_ || !is_open() || !being_checked_.empty() || unchecked_.empty()) return;
  if (second_ == 0) return answer_checks(std::exchange(unchecked_, {}), true);
  being_checked_ = std::exchange(unchecked_, {});
  context_.send(second_, Check{topic_, ++check_id_});
}

void Tenure::on_checked(MemberId from, const Checked& checked) {
  if (!is_serving_ || from != second_ || checked.topic.term != topic_.term || checked.id != check_id_) return;
  answer_checks(std::exchange(being_checked_, {}), true);
  send_check();
}

void Tenure::answer_checks(std::vector<std::function<void(bool)>> checks, bool is_owner) {
  if (checks.empty()) return;
  // The store may have closed by then, and a request must not be let through to it.
  const auto is_still_open = std::make_shared<bool>();
  auto look = lifetime_.guard([this, is_still_open] { *is_still_open = is_open(); });
  context_.post([checks = std::move(checks), is_owner, is_still_open, look]() mutable {
    look();
    for (const auto& done : checks) done(is_owner && *is_still_open);
  });
}

}  // namespace relaymesh::group
