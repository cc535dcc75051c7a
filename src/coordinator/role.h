#pragma once

#include <filesystem>

#include "base/result.h"
#include "io/event_loop.h"

namespace relaymesh::coordinator {

/// Runs a coordinator on the loop, from its settings file, until SIGINT or SIGTERM.
Status run(io::EventLoop& loop, const std::filesystem::path& settings_file);

}  // namespace relaymesh::coordinator
