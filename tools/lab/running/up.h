#pragma once

#include "base/result.h"
#include "lab/options.h"

namespace relaymesh::lab {

/// Leaves a supervisor and its nodes running, once they are ready. If this process ends sooner, so do they.
/// Call it before any thread is started.
Status bring_up(const std::filesystem::path& network_folder, const MeshOptions& options);

}  // namespace relaymesh::lab
