#pragma once

#include <filesystem>

#include "base/result.h"

namespace relaymesh {

/// Differs for a new folder under the same name, and so for a copy. A volume's snapshot keeps it.
Result<std::string> identity_of_folder(const std::filesystem::path& folder);

}  // namespace relaymesh
