#include "admin/ledger_gaps.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

namespace relaymesh::admin {
namespace {

using node::Day;
using std::chrono::days;
using Mark = BankPages::Mark;

/// A running gateway signs its page twice a minute. The rest is for clocks that differ.
constexpr std::chrono::minutes kStaleAfter{5};

std::string time_of(WallTime time) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

/// One that was not closed may have gone on for a while after its last count.
bool is_of_time(const node::PagePlace& page, WallTime time) {
  const auto unsaved = page.end == node::PageEnd::kClosed ? 0min : kStaleAfter;
  return page.counted_from <= time && time - unsaved <= page.counted_until;
}

std::optional<uint64_t> own_boot(const node::PagePlace& page) {
  const auto found = page.boots.find(page.member);
  return found != page.boots.end() ? std::optional(found->second) : std::nullopt;
}

/// The pages of one `data_dir`, by sequence. A restored backup may repeat a number.
using Series = std::vector<Mark>;

class Audit {
 public:
  Audit(const BankPages& bank, Period period, WallTime now) : bank_(bank), period_(period), now_(now) {}

  Findings run(const std::set<Day>& days_with_pages) && {
    std::map<uint64_t, Series> all;
    for (const Mark& mark : bank_.marks) {
      accounted_[mark.day].insert(mark.place.member);
      if (mark.place.sequence > 0) all[mark.place.series].push_back(mark);
    }
    for (auto& [id, series] : all) {
      std::ranges::sort(series, {}, [](const Mark& mark) { return mark.place.sequence; });
      check_order(series);
      check_ends(series);
    }
    check_lost_disks();
    check_days(days_with_pages);
    check_members();
    check_members_disks();
    check_earlier_boots();
    check_last_pages();
    check_batches();
    return std::move(findings_);
  }

 private:
  void check_order(const Series& series) {
    uint64_t before = 0;
    for (const Mark& mark : series) {
      const Day previous = mark.place.previous_day;
      const uint64_t sequence = mark.place.sequence;
      for (Day day = std::max(previous + days(1), period_.first); day < mark.day && day <= period_.last;
           day += days(1)) {
        accounted_[day].insert(mark.place.member);
      }
      if (sequence > before + 1 && period_.has(previous)) {
        // Before the first page in hand, only the last one missing is known to be of the period.
        const uint64_t first = before > 0 ? before + 1 : sequence - 1;
        findings_.lacks.push_back(
            fmt::format("{} missing, up to number {} of {}",
                        first + 1 == sequence ? "a page is" : fmt::format("{} pages are", sequence - first),
                        sequence - 1, node::to_text(previous)));
      }
      before = sequence;
    }
  }

  void check_ends(const Series& series) {
    for (const Mark& mark : series) {
      if (!period_.has(mark.day) || mark.place.end != node::PageEnd::kOpen) continue;
      const WallTime end = mark.place.counted_until;
      // An empty disk or a backup went on, without all that this page has.
      const auto passes_it_by = [&](const Mark& other) {
        return other.place.member == mark.place.member && other.place.previous_until < end &&
               end < other.place.counted_until;
      };
      const bool is_last = std::ranges::none_of(series, [&](const Mark& other) {
        return other.place.sequence > mark.place.sequence && other.place.counted_until >= end;
      });
      if (std::ranges::any_of(bank_.marks, passes_it_by)) {
        findings_.notes.push_back(fmt::format("it lost its disk, and what it had counted after {}", time_of(end)));
      } else if (!is_last || end < now_ - kStaleAfter) {
        findings_.lacks.push_back(
            fmt::format("page {} has only its counts up to {}", mark.place.sequence, time_of(end)));
      }
    }
  }

  void check_lost_disks() {
    std::set<WallTime> times = bank_.lost_disks;
    for (const Mark& mark : bank_.marks) times.insert(mark.place.lost_disk_ran_at);
    for (const WallTime time : times) {
      const auto is_then = [&](const Mark& mark) { return is_of_time(mark.place, time); };
      // A lone gateway's page from between the period and that time shows by its number whatever the period lacks.
      const auto is_between = [&](const Mark& mark) {
        return mark.day > period_.last && mark.place.member == 0 && mark.place.sequence > 1 &&
               mark.place.previous_day <= period_.last && mark.place.lost_disk_ran_at < time &&
               mark.place.counted_until < time;
      };
      if (std::ranges::any_of(bank_.marks, is_between)) continue;
      if (time == WallTime() || node::day_of(time) < period_.first || std::ranges::any_of(bank_.marks, is_then))
        continue;
      findings_.lacks.push_back(
          fmt::format("it lost a disk that ran at {}, and no page is of that time", time_of(time)));
    }
  }

  void check_days(const std::set<Day>& days_with_pages) {
    const auto earliest = std::ranges::min_element(
        bank_.marks, {}, [](const Mark& mark) { return std::pair(mark.day, mark.place.sequence); });
    const auto is_due = [&](Day day) {
      if (!bank_.in_session || !bank_.in_session->has(day)) return false;
      if (earliest == bank_.marks.end()) return true;
      if (day > earliest->day || earliest->place.sequence > 1) return true;
      return earliest->place.sequence == 0 && days_with_pages.contains(day);
    };
    name_days("it", [&](Day day) {
      // A restored backup's word that the gateway was stopped is worth less than a peer's that it ran.
      if (bank_.seen_by_peers.contains(day)) return std::ranges::count(bank_.marks, day, &Mark::day) == 0;
      return !accounted_.contains(day) && is_due(day);
    });
  }

  void check_members() {
    std::map<uint32_t, std::set<Day>> listed;
    for (const Mark& mark : bank_.marks) {
      for (const auto& [member, since] : mark.place.members) listed[member].insert(mark.day);
    }
    for (const auto& entry : listed) {
      name_days(fmt::format("member {}", entry.first),
                [&](Day day) { return entry.second.contains(day) && !accounted_.at(day).contains(entry.first); });
    }
  }

  /// A member on a new disk is refilled by its group, so only the others know that it ran before.
  void check_members_disks() {
    std::map<uint32_t, WallTime> first_heard;
    std::map<uint32_t, WallTime> first_counted;
    const auto lower = [](std::map<uint32_t, WallTime>& times, uint32_t member, WallTime time) {
      WallTime& earliest = times.try_emplace(member, time).first->second;
      earliest = std::min(earliest, time);
    };
    for (const Mark& mark : bank_.marks) {
      if (!period_.has(mark.day)) continue;
      lower(first_counted, mark.place.member, mark.place.counted_from);
      for (const auto& [member, since] : mark.place.members) lower(first_heard, member, since);
    }
    for (const auto& [member, heard] : first_heard) {
      if (first_counted.contains(member) && heard < first_counted[member] - kStaleAfter)
        findings_.lacks.push_back(fmt::format("member {} ran at {}, before its first page", member, time_of(heard)));
    }
  }

  /// A member saves a page as it starts, so every run that another has heard has pages up to its end. The numbers show
  /// no gap if an empty disk or a backup went on in place of the disk that had them.
  void check_earlier_boots() {
    std::map<std::pair<uint32_t, uint64_t>, WallTime> counted;
    for (const auto& [day, place] : bank_.marks) {
      const std::optional<uint64_t> boot = own_boot(place);
      if (!boot) continue;
      WallTime& until = counted[{place.member, *boot}];
      until = std::max(until, place.counted_until);
    }
    // By the others' clocks if they heard it, since the member's own may differ.
    std::map<uint32_t, WallTime> last_ends;
    for (const auto& [run, until] : counted) {
      const auto heard = bank_.boots_heard.find(run);
      WallTime& end = last_ends[run.first];
      end = std::max(end, heard != bank_.boots_heard.end() ? heard->second : until);
    }
    for (const auto& [run, heard] : bank_.boots_heard) {
      const auto& [member, boot] = run;
      if (boot == 0 || heard >= last_ends[member] || counted[run] >= heard - kStaleAfter) continue;
      findings_.lacks.push_back(fmt::format("member {} ran at {}, on a disk that it has lost", member, time_of(heard)));
    }
  }

  /// A closed page says nothing of a later run, so only those that heard that run know of it.
  void check_last_pages() {
    for (const auto& [member, heard] : bank_.last_heard) {
      const Mark* last = nullptr;
      for (const Mark& mark : bank_.marks) {
        if (member != 0 && mark.place.member != member) continue;
        if (last == nullptr || mark.place.counted_until > last->place.counted_until) last = &mark;
      }
      if (last == nullptr || last->place.end == node::PageEnd::kOpen) continue;
      const bool lacks_short_run = member == 0 ? lacks_last_run(*last) : lacks_last_boot(*last, heard);
      if (last->place.counted_until >= heard - kStaleAfter && !lacks_short_run) continue;
      findings_.lacks.push_back(fmt::format("{} ran at {}, after its last page",
                                            member == 0 ? "it" : fmt::format("member {}", member), time_of(heard)));
    }
  }

  /// Members that are cut off from the rest and from the coordinator are known only to the peers that they serve.
  void check_batches() {
    std::map<Day, WallTime> uncounted;
    for (const auto& [day_and_peer, time] : bank_.batches_seen) {
      const Day day = day_and_peer.first;
      const auto may_lack_them = [&, &time = time](const Mark& mark) {
        const node::PagePlace& page = mark.place;
        return page.end != node::PageEnd::kClosed && is_of_time(page, time) && page.counted_until < time + kStaleAfter;
      };
      // A day with no page at all is named as that.
      if (period_.has(day) && !bank_.peers_counted.contains(day_and_peer) &&
          std::ranges::count(bank_.marks, day, &Mark::day) > 0 && std::ranges::none_of(bank_.marks, may_lack_them))
        uncounted[day] = std::max(uncounted[day], time);
    }
    for (const auto& [day, time] : uncounted) {
      if (time < now_ - kStaleAfter)
        findings_.lacks.push_back(fmt::format("it sent batches at {} that no page counts", time_of(time)));
    }
  }

  /// Starts are all by the bank's own clock, so they need no slack. A run has as long to post as an open page has.
  [[nodiscard]] bool lacks_last_run(const Mark& last) const {
    const auto is_earlier = [&](const Mark& mark) { return mark.place.run_started < bank_.last_run; };
    return last.place.run_started != WallTime() && bank_.last_run < now_ - kStaleAfter &&
           std::ranges::all_of(bank_.marks, is_earlier);
  }

  /// Boots have no order, so a page from well after `heard` is taken for a later run's, which would show a gap itself.
  [[nodiscard]] bool lacks_last_boot(const Mark& last, WallTime heard) const {
    const uint32_t member = last.place.member;
    const auto boot = bank_.last_boots.find(member);
    if (boot == bank_.last_boots.end() || !last.place.boots.contains(member)) return false;
    const auto is_its_page = [&](const Mark& mark) {
      return mark.place.member == member && own_boot(mark.place) == boot->second;
    };
    return heard < now_ - kStaleAfter && last.place.counted_until < heard + kStaleAfter &&
           std::ranges::none_of(bank_.marks, is_its_page);
  }

  void name_days(const std::string& who, const std::function<bool(Day)>& is_lacking) {
    std::vector<Period> runs;
    for (Day day = period_.first; day <= std::min(period_.last, node::day_of(now_)); day += days(1)) {
      if (!is_lacking(day)) continue;
      if (runs.empty() || runs.back().last + days(1) != day) runs.push_back({day, day});
      runs.back().last = day;
    }
    for (const Period run : runs) findings_.lacks.push_back(who + " has no page for " + to_text(run));
  }

  const BankPages& bank_;
  Period period_;
  WallTime now_;
  /// The members that have a page for the day, or were stopped.
  std::map<Day, std::set<uint32_t>> accounted_;
  Findings findings_;
};

}  // namespace

void BankPages::note_members(const node::LedgerPage& page) {
  const auto hear = [&](const node::HeardBoot& heard) {
    if (heard.member == page.place.member) return;
    WallTime& until = boots_heard[{heard.member, heard.boot}];
    until = std::max(until, heard.until);
  };
  std::ranges::for_each(page.last_heard.earlier_boots, hear);
  for (const auto& [member, time] : page.last_heard.members) {
    if (page.place.boots.contains(member)) hear({member, page.place.boots.at(member), time});
    if (time < last_heard[member]) continue;
    last_heard[member] = time;
    last_boots.erase(member);
    if (page.place.boots.contains(member)) last_boots[member] = page.place.boots.at(member);
  }
}

void BankPages::note_at_work(WallTime time) {
  last_heard[0] = std::max(last_heard[0], time);
  if (!node::is_near_midnight(time)) seen_by_peers.insert(node::day_of(time));
}

void BankPages::note_batches(NodeId peer, WallTime time) {
  WallTime& last = batches_seen[{node::day_of(time), peer}];
  last = std::max(last, time);
}

std::string to_text(Period period) {
  return node::to_text(period.first) + (period.last > period.first ? " to " + node::to_text(period.last) : "");
}

Findings find_gaps(const BankPages& bank, Period period, WallTime now, const std::set<Day>& days_with_pages) {
  return Audit(bank, period, now).run(days_with_pages);
}

}  // namespace relaymesh::admin
