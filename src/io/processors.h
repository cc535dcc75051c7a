#pragma once

#include <filesystem>

#include "base/threads.h"

namespace relaymesh::io {

/// `usable_processors`, or the processors' worth of time that this thread's control group of version 2 allows, if that
/// is less.
size_t granted_processors(const std::filesystem::path& own_groups = "/proc/self/cgroup",
                          const std::filesystem::path& root = "/sys/fs/cgroup");

}  // namespace relaymesh::io
