#pragma once

#include "admin/bill.h"

namespace relaymesh::admin {

/// A row for each contract: its commit, what `by_carrier` has used of it, and the month at that pace. `month_so_far` is
/// the share of the month that the bill covers.
std::string commits_csv(const network::Network& network, const Bill& by_carrier, double month_so_far);

}  // namespace relaymesh::admin
