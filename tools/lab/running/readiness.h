#pragma once

#include "lab/running/mesh.h"

namespace relaymesh::lab {

/// Awaits the final allocation, then starts the nodes. Returns once their links are up, and every feasible session has
/// shaken hands and holds its advice. The result has each session's optimum.
Result<std::vector<Optimum>> make_ready(Mesh& mesh);

}  // namespace relaymesh::lab
