#include "admin/stops.h"

#include "admin/moment.h"
#include "group/types.h"
#include "network/table.h"

namespace relaymesh::admin {
namespace {

/// A day alone is all of that day, and a time is an instant.
Result<TimeSpan> moment_in(const network::Row& row, std::string_view column) {
  // A `WallTime` ends in 2262.
  constexpr node::Day kTooLate = std::chrono::year(2200) / 1 / 1;
  const std::optional<Moment> moment = parse_moment(row.text(column));
  if (moment && moment->from < kTooLate) return TimeSpan(moment->from, moment->until);
  return row.fault("{} is '{:.40}'; write a time as 2027-01-31T18:00:00Z, or a day as 2027-01-31", column,
                   row.text(column));
}

}  // namespace

Result<StopsByBank> read_stops(const std::filesystem::path& path, const network::Network& network) {
  // The last two are those of `bill --unknown`, whose rows can be pasted in.
  const network::Columns columns{.required = {"bank", "from", "until"}, .optional = {"member", "kind", "most_dollars"}};
  RM_ASSIGN(const auto table, network::Table::read(path, columns));
  StopsByBank stops;
  for (const network::Row& row : table.rows()) {
    const std::optional<NodeId> bank = network.find_node(row.text("bank"));
    if (!bank || network.is_relay(*bank)) return row.fault("the map has no bank '{:.60}'", row.text("bank"));
    RM_ASSIGN(const uint64_t member, row.text("member").empty() ? 0 : row.whole_number("member", group::kMaxMembers));
    RM_ASSIGN(const TimeSpan from, moment_in(row, "from"));
    RM_ASSIGN(const TimeSpan until, moment_in(row, "until"));
    if (until.upper() <= from.lower()) return row.fault("until must be later than from");
    stops[*bank][static_cast<uint32_t>(member)] += TimeSpan(from.lower(), until.upper());
  }
  return stops;
}

}  // namespace relaymesh::admin
