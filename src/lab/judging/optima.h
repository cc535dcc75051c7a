#pragma once

#include "lab/judging/cuts.h"

namespace relaymesh::lab {

/// For each session.
using Optima = std::vector<Optimum>;

/// The optimum of the relays and links that each set of failures leaves. A session that cannot meet the cut condition
/// without them still sends its whole surplus, so it keeps the optimum that it had.
///
/// Each set in `exact` costs as much as the run's own allocation. Those in `estimated` are allocated on stripes, which
/// can be a hundred times quicker, and recoding is taken to save each session the same share as with no fault.
std::map<Failures, Optima> optima_without(const network::Network& network, const Record& record,
                                          const std::set<Failures>& exact, const std::set<Failures>& estimated);

}  // namespace relaymesh::lab
