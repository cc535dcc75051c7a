#pragma once

#include "admin/measured_rates.h"

namespace relaymesh::cli {

/// Nothing unless the ledger was asked for.
using MeasuredRates = std::optional<std::vector<admin::MeasuredRate>>;

void print_study(const network::Network& network, const planner::Study& study, const MeasuredRates& measured);
/// The links, carriers, losses and suggestions, which `print_study` ends with.
void print_whole_network(const network::Network& network, const planner::Study& study);
void print_measured_rates(std::span<const admin::MeasuredRate> rates);
void print_study_json(const network::Network& network, const planner::Study& study, const MeasuredRates& measured);

}  // namespace relaymesh::cli
