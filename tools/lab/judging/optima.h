#pragma once

#include "lab/judging/cuts.h"

namespace relaymesh::lab {

/// For each session.
using Optima = std::vector<Optimum>;

/// The optimum of the relays and links that each set of failures leaves, which takes an allocation for each. A session
/// that cannot meet the cut condition without them still sends its whole surplus. So it has the cheapest optimum that
/// takes back as few of them as it needs, or the one that it had if more than z of them are in its way.
std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& sets);

}  // namespace relaymesh::lab
