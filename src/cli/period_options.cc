#include "cli/period_options.h"

namespace relaymesh::cli {
namespace {

constexpr std::chrono::days kLongestPeriod{366};

Result<node::Day> day_in(std::string_view option, const std::string& text, node::Day fallback) {
  if (text.empty()) return fallback;
  if (const auto day = node::parse_day(text)) return *day;
  return fail("{} is '{}'; write a day as YYYY-MM-DD", option, text);
}

}  // namespace

WallTime wall_time() { return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now()); }

void PeriodOptions::add_options(CLI::App& command) {
  command.add_option("--from", from_, "The first day, as YYYY-MM-DD in UTC. Default: the month's first");
  command.add_option("--to", to_, "The last day. Default: today");
}

Result<admin::Period> PeriodOptions::resolve() const {
  RM_ASSIGN(const node::Day last, day_in("--to", to_, node::day_of(wall_time())));
  const std::chrono::year_month_day date(last);
  RM_ASSIGN(const node::Day first, day_in("--from", from_, date.year() / date.month() / 1));
  if (first > last)
    return fail("the period starts on {}, after it ends on {}", node::to_text(first), node::to_text(last));
  if (last - first >= kLongestPeriod) return fail("a period may have {} days at most", kLongestPeriod.count());
  return admin::Period{first, last};
}

}  // namespace relaymesh::cli
