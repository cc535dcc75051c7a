#include "admin/coverage.h"

#include <fmt/format.h>

#include <algorithm>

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

bool is_of_member(const Mark& mark, uint32_t member) { return member == 0 || mark.place.member == member; }

class CoverageCheck {
 public:
  CoverageCheck(const BankPages& bank, Period period, WallTime now)
      : bank_(bank), period_(period), now_(std::chrono::floor<std::chrono::seconds>(now)) {
    window_ = period.span() & TimeSpan(period.first, now_);
    for (const Mark& mark : bank.marks) by_number_.emplace(std::pair(mark.place.series, mark.place.sequence), &mark);
  }

  Coverage run() && {
    find_covered_time();
    find_due_time();
    for (const Mark& mark : bank_.marks) check_number(mark);
    check_sightings();
    for (const auto& [member, due] : due_) list_gaps(member, due);
    return std::move(result_);
  }

 private:
  template <typename Test>
  [[nodiscard]] bool any_page(uint32_t member, Test test) const {
    return std::ranges::any_of(bank_.marks, [&](const Mark& mark) { return is_of_member(mark, member) && test(mark); });
  }

  [[nodiscard]] bool has_page_from(uint32_t member, WallTime time) const {
    return any_page(member, [&](const Mark& mark) { return mark.place.counted_from >= time; });
  }

  void find_covered_time() {
    for (const Mark& mark : bank_.marks) {
      const node::PagePlace& page = mark.place;
      if (page.member != 0) covered_[page.member] += time_counted(mark);
      // A member that has yet to join its group cannot say who else runs.
      if (!page.listed || !page.listed->empty()) covered_[0] += time_counted(mark);
    }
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
      const auto is_later = [&](const Mark& other) {
        return &other != &mark && other.place.counted_from >= page.counted_until;
      };
      if (page.end == node::PageEnd::kOpen && !any_page(page.member, is_later))
        due_[page.member] += TimeSpan(page.counted_until, whole_day(mark.day).upper()) & whole_day(mark.day);
    }
    due_[0] += bank_.in_session;
    if (lacks_lists) {
      result_.notes.push_back(fmt::format(
          "pages from before 0.5.0 do not list its group, so the members are taken to be {}", fmt::join(known, ", ")));
    }
  }

  /// A restored backup repeats numbers, so there may be several.
  [[nodiscard]] auto pages_before(const node::PagePlace& page) const {
    return by_number_.equal_range({page.series, page.sequence - 1});
  }

  /// The page before this one must be in hand if it is of the period. So must one that a wrong clock dated outside it.
  void check_number(const Mark& mark) {
    const node::PagePlace& page = mark.place;
    if (page.sequence <= 1) return;
    const auto [first, end] = pages_before(page);
    if (std::any_of(first, end, [&](const auto& before) { return period_.has(before.second->day); })) return;
    const auto is_earlier = [&](const Mark& other) {
      return other.place.series == page.series && other.place.sequence + 1 < page.sequence && period_.has(other.day) &&
             (other.day < mark.day || other.place.counted_from <= page.counted_from);
    };
    const bool is_misdated = !period_.has(page.previous_day) && period_.has(mark.day) && any_page(0, is_earlier);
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

  void check_sightings() {
    std::map<std::pair<uint32_t, node::Day>, WallTime> last_unaccounted;
    for (const Sighting& seen : bank_.sightings) {
      if (!period_.has(node::day_of(seen.time))) continue;
      // Pages are posted in order, so a later one shows that this one is not on its way.
      if (is_just_now(seen.time) && !has_page_from(seen.member, seen.time + 1s)) continue;
      if (any_page(seen.member, [&](const Mark& mark) { return accounts_for(mark, seen); })) continue;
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
    for (const Mark& mark : bank_.marks) {
      if (is_of_member(mark, member)) since = std::min(since, mark.place.counted_from);
    }
    return since <= known_to_run ? since : node::day_of(known_to_run);
  }

  /// A page of that time is missing. It may be of the whole gap that has the time, or else of the whole day.
  void doubt(uint32_t member, WallTime time) {
    const TimeSpans uncovered = TimeSpans(window_) - covered_[member];
    const auto gap = uncovered.find(time);
    const TimeSpan widest = gap != uncovered.end() ? *gap : whole_day(node::day_of(time));
    doubted_[member] += widest & window_ & TimeSpan(earliest_run(member, time), WallTime::max());
  }

  [[nodiscard]] bool is_just_now(WallTime time) const {
    return time >= now_ - kShortWhile && node::day_of(time) >= node::day_of(now_);
  }

  /// Whether the gateway is known to have run from another disk, or another state of this one, just before the page.
  [[nodiscard]] bool follows_a_lost_run(const node::PagePlace& page) const {
    return any_page(0, [&](const Mark& mark) {
      const node::PagePlace& other = mark.place;
      const bool is_same_series = other.series == page.series;
      if (!is_same_series && other.member != page.member) return false;
      // A peer's proof may come after the run's first page has closed.
      if (is_same_series && other.lost_disk_ran_at != WallTime() && other.run_started == page.run_started) return true;
      const bool began_between = page.previous_until <= other.counted_from && other.counted_from <= page.counted_from;
      return began_between && &other != &page && (!is_same_series || other.sequence == page.sequence);
    });
  }

  /// Whether the page's disk went straight on to it, from a page that is in hand just as that disk had it.
  [[nodiscard]] bool follows_a_restart(const node::PagePlace& page, TimeSpan gap) const {
    if (page.sequence <= 1 || !icl::contains(TimeSpan(page.previous_until, page.counted_from), gap) ||
        page.counted_from - page.previous_until > kShortWhile || follows_a_lost_run(page))
      return false;
    const auto [first, end] = pages_before(page);
    return std::any_of(first, end,
                       [&](const auto& before) { return before.second->place.counted_until == page.previous_until; });
  }

  [[nodiscard]] Gap::Kind kind_of(uint32_t member, TimeSpan gap, const TimeSpans& due) const {
    const auto ends_before = [&](const Mark& mark) { return mark.place.counted_until <= gap.lower(); };
    const auto is_first_start = [&](const Mark& mark) {
      const WallTime from = mark.place.counted_from;
      return mark.place.sequence == 1 && from >= gap.lower() && from - gap.lower() <= kShortWhile;
    };
    const auto is_last_stop = [&](const Mark& mark) {
      const WallTime until = mark.place.counted_until;
      return mark.place.end == node::PageEnd::kClosed && until <= gap.lower() && gap.upper() - until <= kShortWhile;
    };
    const auto is_restart = [&](const Mark& mark) { return follows_a_restart(mark.place, gap); };
    if (icl::intersects(doubted_.at(member), gap) || length_of(gap) > kShortWhile) return Gap::Kind::kNoPage;
    if (any_page(member, is_restart)) return Gap::Kind::kRestart;
    const bool follows_pages = any_page(member, ends_before);
    if (has_page_from(member, gap.upper()))
      return !follows_pages && any_page(member, is_first_start) ? Gap::Kind::kRestart : Gap::Kind::kNoPage;
    if (follows_pages && is_just_now(gap.lower())) return Gap::Kind::kNotYetPosted;
    const bool has_left = gap.upper() < window_.upper() && !icl::contains(due, gap.upper());
    return has_left && any_page(member, is_last_stop) ? Gap::Kind::kRestart : Gap::Kind::kNoPage;
  }

  void list_gaps(uint32_t member, const TimeSpans& due) {
    TimeSpans unknown = TimeSpans(window_) - (TimeSpans(window_) - due) - covered_[member];
    for (const auto& [stopped, times] : bank_.stops) {
      if (stopped == 0 || stopped == member) unknown -= times;
    }
    const TimeSpans lost = doubted_[member] - unknown;
    std::map<node::Day, Duration> restarting;
    for (const TimeSpan time : unknown) {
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
  std::multimap<std::pair<uint64_t, uint64_t>, const Mark*> by_number_;
  /// These three are by member, and zero is the bank as a whole.
  std::map<uint32_t, TimeSpans> due_;
  std::map<uint32_t, TimeSpans> covered_;
  std::map<uint32_t, TimeSpans> doubted_;
  Coverage result_;
};

}  // namespace

Coverage check_coverage(const BankPages& bank, Period period, WallTime now) {
  return CoverageCheck(bank, period, now).run();
}

std::string gateway_called(uint32_t member) { return member == 0 ? "it" : fmt::format("member {}", member); }

}  // namespace relaymesh::admin
