#pragma once

#include <filesystem>

#include "link/links.h"

namespace relaymesh::node {

/// The proofs in the node's `data_dir`, where each new one is written too. Blocks to read them. A file that is lost or
/// damaged is mended as members link again.
std::shared_ptr<io::GroupProofs> open_group_proofs(Runtime& runtime, const std::filesystem::path& data_dir);

}  // namespace relaymesh::node
