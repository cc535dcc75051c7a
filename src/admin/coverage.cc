#include "admin/coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/icl/split_interval_set.hpp>

namespace relaymesh::admin {
namespace {

namespace icl = boost::icl;
using Mark = BankPages::Mark;

/// Nothing for a page of format 1, which has no times, or for one that began on another day by a clock that stepped.
TimeSpan time_counted(const Mark& mark) {
  const node::PagePlace& page = mark.place;
  if (page.sequence == 0 || node::day_of(page.counted_from) != mark.day) return {};
  return TimeSpan(page.counted_from, page.counted_until) & whole_day(mark.day);
}

/// The pages of one member, or all of a bank's. It may post a thousand a day, so no question reads them all.
struct Track {
  std::multimap<WallTime, const Mark*> by_start;
  std::map<node::Day, std::vector<const Mark*>> by_day;
  std::set<WallTime> runs;
  /// When each first page of a series began, and when each closed page ended.
  std::set<WallTime> first_starts;
  std::set<WallTime> stops;
  WallTime first_end = WallTime::max();
  /// For each page that follows a restart, when it began, and when the one before it ended.
  std::multimap<WallTime, WallTime> restarts;
  TimeSpans covered;
  TimeSpans uncovered;

  void add(const Mark& mark) {
    const node::PagePlace& page = mark.place;
    by_start.emplace(page.counted_from, &mark);
    by_day[mark.day].push_back(&mark);
    if (page.sequence != 0 && page.run_started != WallTime()) runs.insert(page.run_started);
    if (page.sequence == 1) first_starts.insert(page.counted_from);
    if (page.end == node::PageEnd::kClosed) stops.insert(page.counted_until);
    first_end = std::min(first_end, page.counted_until);
  }

  [[nodiscard]] bool has_page_from(WallTime time, const Mark* besides = nullptr) const {
    return std::any_of(by_start.lower_bound(time), by_start.end(),
                       [&](const auto& entry) { return entry.second != besides; });
  }
};

/// Both ends are included.
bool has_time_between(const std::set<WallTime>& times, WallTime first, WallTime last) {
  const auto found = times.lower_bound(first);
  return found != times.end() && *found <= last;
}

class CoverageCheck {
 public:
  CoverageCheck(const BankPages& bank, Period period, WallTime now)
      : bank_(bank), period_(period), now_(std::chrono::floor<std::chrono::seconds>(now)) {
    window_ = period.span() & TimeSpan(period.first, now_);
    for (const Mark& mark : bank.marks) {
      const node::PagePlace& page = mark.place;
      tracks_[0].add(mark);
      if (page.member != 0) tracks_[page.member].add(mark);
      if (period.has(mark.day)) in_period_[{page.series, page.sequence}].push_back(&mark);
      ends_.emplace(page.series, page.sequence, page.counted_until);
      if (page.lost_disk_ran_at != WallTime()) runs_after_a_loss_.emplace(page.series, page.run_started);
    }
  }

  Coverage run() && {
    find_covered_time();
    find_due_time();
    find_restarts();
    doubted_[0] = bank_.spoilt & window_;
    for (const Mark& mark : bank_.marks) check_number(mark);
    check_sightings();
    for (const auto& [member, due] : due_) list_gaps(member, due);
    return std::move(result_);
  }

 private:
  [[nodiscard]] Track& track_of(uint32_t member) {
    const auto [entry, is_new] = tracks_.try_emplace(member);
    if (is_new) entry->second.uncovered = TimeSpans(window_);
    return entry->second;
  }

  void find_covered_time() {
    for (const Mark& mark : bank_.marks) {
      const node::PagePlace& page = mark.place;
      if (page.member != 0) tracks_[page.member].covered += time_counted(mark);
      // A member that has yet to join its group cannot say who else runs.
      if (!page.listed || !page.listed->empty()) tracks_[0].covered += time_counted(mark);
    }
    // A crash loses a second's counts. Times are whole seconds, so the next run's page may seem to cover it.
    for (const Mark& mark : bank_.marks) {
      const node::PagePlace& page = mark.place;
      if (page.sequence != 0 && page.end != node::PageEnd::kClosed && node::day_of(page.counted_from) == mark.day)
        tracks_[page.member].covered -= TimeSpan(page.counted_until, page.counted_until + 1s);
    }
    for (auto& [member, track] : tracks_) track.uncovered = TimeSpans(window_) - track.covered;
  }

  /// The bank is due while it has a session, and each member while a page lists it.
  void find_due_time() {
    std::set<uint32_t> known;
    for (const Mark& mark : bank_.marks) {
      if (mark.place.member != 0) known.insert(mark.place.member);
      for (const auto& [member, since] : mark.place.members) known.insert(member);
      if (mark.place.listed) known.insert(mark.place.listed->begin(), mark.place.listed->end());
    }
    bool lacks_lists = false;
    for (const Mark& mark : bank_.marks) {
      const node::PagePlace& page = mark.place;
      if (page.member != 0) {
        for (const uint32_t member : page.listed ? *page.listed : known) due_[member] += time_counted(mark);
        lacks_lists |= !page.listed && period_.has(mark.day);
      }
      // It may have gone on, since a gateway takes a map some time after that is signed.
      if (page.end == node::PageEnd::kOpen && !track_of(page.member).has_page_from(page.counted_until, &mark))
        due_[page.member] += TimeSpan(page.counted_until, whole_day(mark.day).upper()) & whole_day(mark.day);
    }
    due_[0] += bank_.in_session;
    if (lacks_lists) {
      result_.notes.push_back(fmt::format(
          "pages from before 0.5.0 do not list its group, so the members are taken to be {}", fmt::join(known, ", ")));
    }
  }

  /// The page before this one must be in hand if it is of the period. So must one that a wrong clock dated outside it.
  void check_number(const Mark& mark) {
    const node::PagePlace& page = mark.place;
    if (page.sequence <= 1) return;
    if (in_period_.contains({page.series, page.sequence - 1})) return;
    const auto has_earlier = [&](const auto& number) {
      return std::ranges::any_of(number.second, [&](const Mark* other) {
        return other->day < mark.day || other->place.counted_from <= page.counted_from;
      });
    };
    const bool is_misdated = !period_.has(page.previous_day) && period_.has(mark.day) &&
                             std::any_of(in_period_.lower_bound({page.series, 0}),
                                         in_period_.lower_bound({page.series, page.sequence - 1}), has_earlier);
    if (!is_misdated && !period_.has(page.previous_day)) return;
    const std::string day = node::to_text(page.previous_day);
    result_.lost_pages.push_back(
        is_misdated ? fmt::format("a wrong clock dated its page {} outside the period, on {}", page.sequence - 1, day)
                    : fmt::format("pages are missing, up to number {} of {}", page.sequence - 1, day));
    // The time just before it, unless that is another day's.
    const TimeSpan its_day = whole_day(is_misdated ? mark.day : page.previous_day);
    doubt(page.member, std::clamp<WallTime>(page.counted_from - 1s, its_day.lower(), its_day.upper() - 1s));
  }

  [[nodiscard]] static bool accounts_for(const Mark& mark, const Sighting& seen) {
    const node::PagePlace& page = mark.place;
    if (page.sequence == 0) return mark.day == node::day_of(seen.time);
    if (seen.run_started && page.run_started != WallTime()) return page.run_started == *seen.run_started;
    // A page with neither boots nor a list is too old to name its start.
    const auto own_boot = page.boots.find(page.member);
    if (seen.boot && (own_boot != page.boots.end() ? own_boot->second != *seen.boot : page.listed.has_value()))
      return false;
    if (seen.bytes_for && page.end == node::PageEnd::kClosed && !mark.peers.contains(*seen.bytes_for)) return false;
    const Duration slack = seen.is_by_own_clock ? 0min : kShortWhile;
    // A crash loses the last second.
    const Duration unsaved = page.end == node::PageEnd::kClosed ? 0min : kShortWhile;
    return page.counted_from <= seen.time + slack && seen.time - std::max(slack, unsaved) <= page.counted_until;
  }

  [[nodiscard]] static bool accounts_for(const Track& track, const Sighting& seen) {
    if (seen.run_started && track.runs.contains(*seen.run_started)) return true;
    return std::any_of(track.by_day.lower_bound(node::day_of(seen.time - kShortWhile)),
                       track.by_day.upper_bound(node::day_of(seen.time + kShortWhile)), [&](const auto& day) {
                         return std::ranges::any_of(day.second,
                                                    [&](const Mark* mark) { return accounts_for(*mark, seen); });
                       });
  }

  void check_sightings() {
    std::map<std::pair<uint32_t, node::Day>, WallTime> last_unaccounted;
    for (const Sighting& seen : bank_.sightings) {
      if (!period_.has(node::day_of(seen.time))) continue;
      // Pages are posted in order, so a later one shows that this one is not on its way.
      if (is_just_now(seen.time) && !track_of(seen.member).has_page_from(seen.time + 1s)) continue;
      if (accounts_for(track_of(seen.member), seen)) continue;
      if (seen.witness) result_.witnesses.insert(*seen.witness);
      WallTime& last = last_unaccounted[{seen.member, node::day_of(seen.time)}];
      last = std::max(last, seen.time);
      doubt(seen.member, seen.time);
    }
    for (const auto& [whose, time] : last_unaccounted) {
      result_.lost_pages.push_back(
          fmt::format("{} ran at {}, and no page is of that run", gateway_called(whose.first), node::to_text(time)));
    }
  }

  /// A gateway may go on under an old map, but it cannot begin before it is first due or has a page.
  [[nodiscard]] WallTime earliest_run(uint32_t member, WallTime known_to_run) {
    WallTime since = due_[member].empty() ? WallTime::max() : icl::lower(due_[member]);
    if (const auto& starts = track_of(member).by_start; !starts.empty()) since = std::min(since, starts.begin()->first);
    return since <= known_to_run ? since : node::day_of(known_to_run);
  }

  /// A page of that time is missing. It may be of the whole gap that has the time, or else of the whole day.
  void doubt(uint32_t member, WallTime time) {
    const TimeSpans& uncovered = track_of(member).uncovered;
    const auto gap = uncovered.find(time);
    const TimeSpan widest = gap != uncovered.end() ? *gap : whole_day(node::day_of(time));
    doubted_[member] += widest & window_ & TimeSpan(earliest_run(member, time), WallTime::max());
  }

  [[nodiscard]] bool is_just_now(WallTime time) const {
    return time >= now_ - kShortWhile && node::day_of(time) >= node::day_of(now_);
  }

  /// Whether the gateway is known to have run from another disk, or another state of this one, just before the page.
  [[nodiscard]] bool follows_a_lost_run(const node::PagePlace& page) const {
    // A peer's proof may come after the run's first page has closed.
    if (runs_after_a_loss_.contains({page.series, page.run_started})) return true;
    const auto& starts = tracks_.at(0).by_start;
    return std::any_of(
        starts.lower_bound(page.previous_until), starts.upper_bound(page.counted_from), [&](const auto& entry) {
          const node::PagePlace& other = entry.second->place;
          return &other != &page &&
                 (other.series == page.series ? other.sequence == page.sequence : other.member == page.member);
        });
  }

  /// Finds each page that its disk went straight on to, from a page that is in hand just as that disk had it.
  void find_restarts() {
    for (const Mark& mark : bank_.marks) {
      const node::PagePlace& page = mark.place;
      if (page.sequence <= 1 || page.counted_from < page.previous_until ||
          page.counted_from - page.previous_until > kShortWhile ||
          !ends_.contains({page.series, page.sequence - 1, page.previous_until}) || follows_a_lost_run(page))
        continue;
      const WallTime covers_from = std::max(page.counted_from, page.previous_until + 1s);
      for (const uint32_t member : std::set{0U, page.member})
        tracks_[member].restarts.emplace(covers_from, page.previous_until);
    }
  }

  [[nodiscard]] Gap::Kind kind_of(uint32_t member, TimeSpan gap, const TimeSpans& due) const {
    if (icl::intersects(doubted_.at(member), gap) || length_of(gap) > kShortWhile) return Gap::Kind::kNoPage;
    const Track& track = tracks_.at(member);
    const WallTime soon = gap.lower() + kShortWhile;
    if (std::any_of(track.restarts.lower_bound(gap.upper()), track.restarts.upper_bound(soon),
                    [&](const auto& restart) { return restart.second <= gap.lower(); }))
      return Gap::Kind::kRestart;
    const bool follows_pages = track.first_end <= gap.lower();
    if (track.has_page_from(gap.upper())) {
      const bool is_first_start = !follows_pages && has_time_between(track.first_starts, gap.lower(), soon);
      return is_first_start ? Gap::Kind::kRestart : Gap::Kind::kNoPage;
    }
    if (follows_pages && is_just_now(gap.lower())) return Gap::Kind::kNotYetPosted;
    const bool has_left = gap.upper() < window_.upper() && !icl::contains(due, gap.upper());
    const bool is_last_stop = has_left && has_time_between(track.stops, gap.upper() - kShortWhile, gap.lower());
    return is_last_stop ? Gap::Kind::kRestart : Gap::Kind::kNoPage;
  }

  void list_gaps(uint32_t member, const TimeSpans& due) {
    TimeSpans unknown = track_of(member).uncovered & due;
    for (const auto& [stopped, times] : bank_.stops) {
      if (stopped == 0 || stopped == member) unknown -= times;
    }
    const TimeSpans lost = doubted_[member] - unknown;
    std::map<node::Day, Duration> restarting;
    // The second of a crash stays apart from a stop that follows it, so that declaring the stop leaves it.
    icl::split_interval_set<WallTime, std::less, TimeSpan> pieces(unknown);
    for (const auto& [covers_from, crashed] : tracks_.at(member).restarts) {
      if (covers_from == crashed + 1s) pieces += unknown & TimeSpan(crashed, covers_from);
    }
    for (const TimeSpan time : pieces) {
      Gap& gap = result_.gaps.emplace_back(Gap{member, time, kind_of(member, time, due)});
      if (gap.kind == Gap::Kind::kRestart && (restarting[node::day_of(time.lower())] += length_of(time)) > kShortWhile)
        gap.kind = Gap::Kind::kNoPage;
    }
    for (const TimeSpan time : lost) result_.gaps.push_back({member, time, Gap::Kind::kLostPage});
  }

  const BankPages& bank_;
  Period period_;
  WallTime now_;
  /// The part of the period that has passed.
  TimeSpan window_;
  /// By series and number. A restored backup repeats numbers, so there may be several.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<const Mark*>> in_period_;
  /// Each page's series, number and `counted_until`.
  std::set<std::tuple<uint64_t, uint64_t, WallTime>> ends_;
  /// The series and `run_started` of each run that knows of a lost disk.
  std::set<std::pair<uint64_t, WallTime>> runs_after_a_loss_;
  /// These three are by member, and zero is the bank as a whole.
  std::map<uint32_t, Track> tracks_;
  std::map<uint32_t, TimeSpans> due_;
  std::map<uint32_t, TimeSpans> doubted_;
  Coverage result_;
};

}  // namespace

Coverage check_coverage(const BankPages& bank, Period period, WallTime now) {
  return CoverageCheck(bank, period, now).run();
}

std::string gateway_called(uint32_t member) { return member == 0 ? "it" : fmt::format("member {}", member); }

}  // namespace relaymesh::admin
