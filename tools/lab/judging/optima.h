#pragma once

#include "lab/judging/cuts.h"

namespace relaymesh::lab {

/// For each session.
using Optima = std::vector<Optimum>;

/// The optimum of the relays and links that each set of failures leaves, which takes an allocation for each. A session
/// that cannot meet the cut condition without them still sends its whole surplus, so it keeps the optimum that it had.
std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& sets);

}  // namespace relaymesh::lab
