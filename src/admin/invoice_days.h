#pragma once

#include <span>

#include "admin/period.h"
#include "network/table.h"

namespace relaymesh::admin {

/// How to read 01/02/2027.
enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

/// The `day` of each row, as spreadsheets write days. All must be within the period. Where the order of day and month
/// is not given, only one order may make that so.
Result<std::vector<node::Day>> read_days(std::span<const network::Row> rows, Period period, DateOrder order);

}  // namespace relaymesh::admin
