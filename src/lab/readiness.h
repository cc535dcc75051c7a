#pragma once

#include "lab/mesh.h"

namespace relaymesh::lab {

/// Returns once this host's links are up, the allocation is final, and every feasible session has shaken hands
/// and holds its advice. The result has each session's optimum.
Result<std::vector<Optimum>> wait_until_ready(Mesh& mesh);

}  // namespace relaymesh::lab
