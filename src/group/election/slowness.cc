#include "group/election/slowness.h"

#include <utility>

namespace relaymesh::group {
namespace {

constexpr Duration kComplaintAfter = 2s;
constexpr Duration kLeastProbation = 2s;
constexpr Duration kMostProbation = 10min;
constexpr int kProbationGrowth = 8;
constexpr Duration kForgivenAfter = 1h;

constexpr Duration kSlowSave = 250ms;
constexpr Duration kProbePause = 500ms;
/// A disk that hangs while it is idle, as a witness's is, would otherwise show that only once a site was lost.
constexpr Duration kLongestIdleWithSites = 2s;
/// A feed's whole window takes longer than this at 100 Mbit/s.
constexpr Duration kLongestWaitToSend = 500ms;
/// A whole copy fills any connection, though with a smaller window.
constexpr Duration kLongestWaitBesideCopies = 4s;

}  // namespace

void Complaint::note(bool is_seen, Instant now, bool is_excused) {
  seen_since_ = is_seen ? std::optional(seen_since_.value_or(now)) : std::nullopt;
  if (!seen_since_ || (!stands_ && (is_excused || now - *seen_since_ < kComplaintAfter))) {
    stands_ = stands_ && now - last_upheld_ < probation_;
    return;
  }
  if (!std::exchange(stands_, true)) {
    const Duration earned = now - last_upheld_ < kForgivenAfter ? kProbationGrowth * probation_ : Duration();
    probation_ = std::clamp(earned, kLeastProbation, kMostProbation);
  }
  last_upheld_ = now;
}

Slowness SlownessWatch::judge(Duration oldest_job, bool loads_another) {
  (loaded_ <<= 1)[0] = loads_another;
  watch_disk(oldest_job);
  watch_connections();
  return disk_.stands() ? Slowness::kDisk : has_slow_network() ? Slowness::kNetwork : Slowness::kNone;
}

/// It is compared with the slowest sound disk, since a busy shard loads several alike, and idle ones must not make
/// those look slow. Another site has such a disk too, so those of its own site, which may share its fault, are left
/// out.
bool SlownessWatch::is_outpaced(MemberId member, Duration least) const {
  const Duration own = context_.last_save_of(member);
  if (own <= least) return false;
  const auto is_sound = [&](MemberId other) {
    const Health health = context_.health_of(other);
    return other != member && (other == context_.self || context_.heard(other) != nullptr) &&
           health.slowness != Slowness::kDisk && !health.is_full;
  };
  // A site that is less slow still has the second holders, so a move would gain nothing.
  const bool leaves_site_out =
      own > kLongestSave && std::ranges::any_of(context_.listed, [&](MemberId other) {
        return is_sound(other) && context_.sites.are_apart(member, other) && context_.is_staying(other);
      });
  std::optional<Duration> slowest;
  for (const MemberId other : context_.listed) {
    if (is_sound(other) && (!leaves_site_out || context_.sites.are_apart(member, other)))
      slowest = std::max(slowest, std::optional(context_.last_save_of(other)));
  }
  return slowest && own > kSlowerBy * *slowest;
}

Members SlownessWatch::faltering() const {
  Members members;
  for (const MemberId member : context_.listed) {
    if (is_outpaced(member, kFalteringSave + context_.slack)) members.insert(member);
  }
  return members;
}

/// The members' jobs differ, and a follower's do not sync. So while any disk is in doubt, all time the same work.
void SlownessWatch::watch_disk(Duration oldest_job) {
  Duration longest = std::max(context_.book.save_time(), oldest_job);
  for (const MemberId member : context_.listed) longest = std::max(longest, context_.last_save_of(member));
  disk_.note(is_outpaced(context_.self, kSlowSave), context_.now(), is_only_busy());

  if (!context_.book.is_idle()) last_saving_ = context_.now();
  const Duration idle = context_.now() - last_saving_;
  const bool is_due =
      longest > kSlowSave ? idle >= kProbePause : !context_.sites.all().empty() && idle >= kLongestIdleWithSites;
  if (!is_due || context_.health.is_full) return;
  last_saving_ = context_.now();
  context_.book.save();
}

void SlownessWatch::watch_connections() {
  for (const auto& [member, other] : context_.others) {
    Complaint& complaint = connections_[member];
    const bool is_excused = context_.fills > 0 && !complaint.stands();
    const Duration longest = is_excused ? kLongestWaitBesideCopies : kLongestWaitToSend;
    complaint.note(context_.heard(member) != nullptr && context_.network.wait_to_send(member) > longest,
                   context_.now());
  }
}

Members SlownessWatch::clogged() const {
  Members members;
  for (const auto& [member, complaint] : connections_) {
    if (complaint.stands()) members.insert(member);
  }
  return members;
}

/// One clogged connection among several is the fault of its far end, and more are the sender's. Those to one other
/// site count as one, since they share the line to it.
bool SlownessWatch::has_slow_network() const {
  const Members far_ends = clogged();
  const bool is_one_line = std::ranges::all_of(far_ends, [&](MemberId member) {
    return context_.sites.are_apart(context_.self, member) && !context_.sites.are_apart(*far_ends.begin(), member);
  });
  return (far_ends.size() > 1 && !is_one_line) || std::ranges::any_of(context_.listed, [&](MemberId member) {
           const Heartbeat* said = context_.heard(member);
           return said != nullptr && said->heard.size() > 1 && said->clogged == Members{context_.self};
         });
}

}  // namespace relaymesh::group
