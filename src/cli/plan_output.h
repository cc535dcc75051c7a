#pragma once

#include "planner/study.h"

namespace relaymesh::cli {

void print_study(const network::Network& network, const planner::Study& study);
void print_study_json(const network::Network& network, const planner::Study& study);

}  // namespace relaymesh::cli
